//! The stored records as a whole. Each has a checksum, and the head has one over all of them, so a
//! record that is damaged, missing or older than the rest is noticed when they are loaded.

use std::collections::BTreeMap;

use parvol_types::ClusterId;

use super::schema::{self, HEAD, Head, STATE};
use super::{Entry, MetadataStore, Op, StoreError, Transaction};
use crate::cluster::Change;

/// What is in the store, as last read or written.
pub struct Stored {
    head: Head,
    /// The store's revision of the head. A store that was restored under a running manager has another.
    guard: u64,
    checksums: BTreeMap<String, u64>,
}

/// The head and the records, read and not yet checked.
pub struct Scan(Option<Entry>, Vec<Entry>);

impl Scan {
    pub fn read(store: &dyn MetadataStore) -> Result<Self, StoreError> {
        Ok(Self(store.get(HEAD)?, store.scan(STATE)?))
    }

    /// Gives the records in the order in which they are applied.
    pub fn check(self, cluster: ClusterId) -> Result<(Stored, Vec<Change>), StoreError> {
        let Self(head, entries) = self;
        let changes = entries.iter().map(schema::decode).collect::<Result<_, _>>()?;
        let mut stored = Stored::empty(cluster, 0, head.as_ref().map_or(0, |head| head.revision));
        entries.iter().for_each(|entry| stored.put(&entry.key, &entry.value));
        let expected = match &head {
            Some(head) => schema::decode(head)?,
            None => Head { cluster, revision: 0, digest: 0 },
        };
        if (expected.cluster, expected.digest) != (cluster, stored.head.digest) {
            return Err(StoreError::damaged("some records are missing or do not belong together"));
        }
        stored.head = expected;
        Ok((stored, changes))
    }
}

impl Stored {
    pub fn empty(cluster: ClusterId, revision: u64, guard: u64) -> Self {
        Self { head: Head { cluster, revision, digest: 0 }, guard, checksums: BTreeMap::new() }
    }

    pub fn revision(&self) -> u64 {
        self.head.revision
    }

    /// Stores one decision, if `manager_lock` and the head are unchanged, and gives its revision. After any other
    /// result this no longer describes the store.
    pub fn commit(
        &mut self,
        store: &dyn MetadataStore,
        manager_lock: (String, u64),
        changes: &[Change],
    ) -> Result<Option<u64>, StoreError> {
        let mut ops = self.stage(changes);
        self.head.revision += 1;
        ops.push(schema::put(HEAD.into(), &self.head));
        let guards = vec![manager_lock, (HEAD.into(), self.guard)];
        let Some(guard) = store.commit(&Transaction { guards, ops })? else { return Ok(None) };
        self.guard = guard;
        Ok(Some(self.head.revision))
    }

    /// Counts changes as stored, and gives the steps that store them. The head follows with the next commit.
    pub fn stage(&mut self, changes: &[Change]) -> Vec<Op> {
        let ops = schema::ops(changes);
        for op in &ops {
            match op {
                Op::Put(key, value) => self.put(key, value),
                Op::Clear(prefix) => self.clear(prefix),
            }
        }
        ops
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        // Not the record's own CRC: that is linear, so equal changes to two records would cancel out.
        let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, value);
        let checksum = u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"));
        self.head.digest ^= checksum ^ self.checksums.insert(key.to_owned(), checksum).unwrap_or(0);
    }

    fn clear(&mut self, prefix: &str) {
        let under = self.checksums.range(prefix.to_owned()..super::prefix_end(prefix));
        for key in under.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.head.digest ^= self.checksums.remove(&key).expect("it was just listed");
        }
    }
}
