//! The stored records as a whole. Each has a checksum, and the head has one over all of them, so a
//! record that is damaged, missing or older than the rest is noticed when they are loaded.

use std::collections::BTreeMap;

use parvol_types::ClusterId;

use super::schema::{self, HEAD, Head, LEVEL, STATE};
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
        schema::check_level(entries.iter().find(|entry| entry.key == LEVEL))?;
        let changes = entries.iter().map(schema::decode).collect::<Result<_, _>>()?;
        let mut stored = Stored::empty(cluster, 0, head.as_ref().map_or(0, |head| head.revision));
        entries.iter().for_each(|entry| _ = stored.set(&entry.key, Some(checksum(&entry.value))));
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

    /// Stores one decision, if `manager_lock` and the head are unchanged, and gives its revision. After
    /// [`StoreError::Refused`] this is as it was, and after any other result it no longer describes the store.
    pub fn commit(
        &mut self,
        store: &dyn MetadataStore,
        manager_lock: (String, u64),
        changes: &[Change],
    ) -> Result<Option<u64>, StoreError> {
        let (mut ops, head) = (schema::ops(changes), self.head.clone());
        let replaced = self.apply(&ops);
        self.head.revision += u64::from(changes.is_empty() || changes.iter().any(Change::is_decision));
        ops.push(schema::put(HEAD.into(), &self.head));
        let guards = vec![manager_lock, (HEAD.into(), self.guard)];
        let committed = store.commit(&Transaction { guards, ops });
        if let Err(StoreError::Refused(_)) = committed {
            replaced.into_iter().rev().for_each(|(key, checksum)| _ = self.set(&key, checksum));
            self.head = head;
        }
        let Some(guard) = committed? else { return Ok(None) };
        self.guard = guard;
        Ok(Some(self.head.revision))
    }

    /// Counts changes as stored, and gives the steps that store them. The head follows with the next commit.
    pub fn stage(&mut self, changes: &[Change]) -> Vec<Op> {
        let ops = schema::ops(changes);
        self.apply(&ops);
        ops
    }

    /// Gives each key that it has changed, with its checksum before.
    fn apply(&mut self, ops: &[Op]) -> Vec<(String, Option<u64>)> {
        let mut replaced = Vec::new();
        for op in ops {
            match op {
                Op::Put(key, value) => replaced.push((key.clone(), self.set(key, Some(checksum(value))))),
                Op::Clear(prefix) => {
                    let under = self.checksums.range(prefix.clone()..super::prefix_end(prefix));
                    for key in Vec::from_iter(under.map(|(key, _)| key.clone())) {
                        replaced.push((key.clone(), self.set(&key, None)));
                    }
                }
            }
        }
        replaced
    }

    /// Gives the checksum that it replaces. A key that is absent has none.
    fn set(&mut self, key: &str, checksum: Option<u64>) -> Option<u64> {
        let before = match checksum {
            Some(checksum) => self.checksums.insert(key.to_owned(), checksum),
            None => self.checksums.remove(key),
        };
        self.head.digest ^= checksum.unwrap_or(0) ^ before.unwrap_or(0);
        before
    }
}

/// Not the record's own CRC: that is linear, so equal changes to two records would cancel out.
fn checksum(value: &[u8]) -> u64 {
    let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, value);
    u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"))
}
