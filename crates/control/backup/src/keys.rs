//! The wrappings of data keys. A backup's records never change, so after a `rekey` it opens by a wrapping that came later.
//!
//! Each of those has a *key record* of its own, which belongs to no backup and no volume's name, and is never removed.

use parvol_types::WrappedKey;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::catalog::{Catalog, Entry, get_record};
use crate::error::unless_lost;
use crate::format::{KEY_SUFFIX, KEYS_DIRECTORY, encode_record};
use crate::{Backup, Description, Error, Objects, Repository};

/// A key that a volume has had.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRecord {
    /// See [`Description::volume_identity`]. Copies of a volume share its data key, and each counts its own revisions.
    volume: String,
    wrapped_key: WrappedKey,
}

impl KeyRecord {
    fn of(snapshot: &Description) -> Option<Self> {
        Some(Self { volume: snapshot.volume_identity().into(), wrapped_key: snapshot.wrapped_key.clone()? })
    }

    fn path(&self) -> String {
        let WrappedKey { id, revision, sealed } = &self.wrapped_key;
        let hash = blake3::hash(format!("{}\n{sealed}", self.volume).as_bytes());
        format!("{KEYS_DIRECTORY}/{id}/{revision}.{hash}{KEY_SUFFIX}")
    }
}

/// Sees that a snapshot's wrapping is stored for good. A first one needs no record, since no backup has an earlier one.
pub(crate) fn keep(objects: &dyn Objects, snapshot: &Description) -> Result<(), Error> {
    let is_needed = |it: &KeyRecord| it.wrapped_key.revision > 0 && it.wrapped_key.is_well_formed();
    let Some(record) = KeyRecord::of(snapshot).filter(is_needed) else { return Ok(()) };
    let path = record.path();
    let (read, bytes) = (|| get_record::<KeyRecord>(objects, &path), encode_record(&path, true, &record));
    match read() {
        Ok(_) => return objects.sync(path.rsplit_once('/').expect("it is in a directory").0),
        // This may use the room that is left for deletions, which call it too.
        Err(Error::Missing(_)) => objects.put_if_absent(&path, bytes)?,
        Err(Error::Damaged(_)) => objects.put(&path, bytes)?,
        Err(error) => return Err(error),
    }
    let lost = || Error::Storage {
        verb: "write",
        object: path.clone(),
        reason: "the storage has not kept it".into(),
    };
    unless_lost(read())?.map(drop).ok_or_else(lost)
}

/// For backups whose records are about to be removed. Those of release 0.4.0 have no key records.
pub(crate) fn keep_all<'a>(
    objects: &dyn Objects,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<(), Error> {
    let mut snapshots = described(objects, entries)?;
    snapshots.sort_by_cached_key(|it| KeyRecord::of(it).map(|it| it.path()));
    snapshots.dedup_by_key(|it| KeyRecord::of(it));
    snapshots.iter().try_for_each(|snapshot| keep(objects, snapshot))
}

/// What each of their records says, but for those that are lost or of a later release.
fn described<'a>(
    objects: &dyn Objects,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<Vec<Description>, Error> {
    let mut snapshots = Vec::new();
    for entry in entries {
        let start = entry.has_start.then(|| entry.start(objects));
        let manifest = entry.has_manifest.then(|| Ok(entry.manifest(objects)?.start));
        for read in start.into_iter().chain(manifest).filter(|it| !matches!(it, Err(Error::Newer { .. }))) {
            snapshots.extend(unless_lost(read)?.map(|it| it.snapshot));
        }
    }
    Ok(snapshots)
}

impl Backup<'_> {
    /// The wrappings of its data key that are quickly found. The first is the latest that its own volume is known to have had.
    pub fn wrapped_keys(&self) -> Result<Vec<WrappedKey>, Error> {
        let Some(own) = KeyRecord::of(self.snapshot()) else { return Ok(Vec::new()) };
        let mut records = vec![own.clone()];
        for read in self.key_records()? {
            match read {
                Err(loss) if loss.is_loss() => warn!("a key may no longer open this backup: {loss}"),
                read => records.push(read?),
            }
        }
        let catalog = Catalog::read(self.objects, self.entry.name.volume())?;
        records.extend(described(self.objects, catalog.live())?.iter().filter_map(KeyRecord::of));
        records.sort_by_key(|it| (it.volume != own.volume, std::cmp::Reverse(it.wrapped_key.revision)));
        Ok(self.distinct_wrappings(records))
    }

    /// The wrappings of its data key in the records of all backups, also deleted ones and those under other names. It reads
    /// every record there is, and finds more than [`Self::wrapped_keys`] only if release 0.4.0 wrote it, or a key record is lost.
    pub fn search_wrapped_keys(&self) -> Result<Vec<WrappedKey>, Error> {
        let (objects, mut snapshots) = (self.objects, vec![self.snapshot().clone()]);
        for volume in Repository::new(objects).volumes()? {
            match Catalog::read(objects, &volume)
                .and_then(|it| described(objects, it.live().chain(it.deleted())))
            {
                Ok(found) => snapshots.extend(found),
                Err(error) => warn!("cannot look for the key among the backups of {volume}: {error}"),
            }
        }
        Ok(self.distinct_wrappings(snapshots.iter().filter_map(KeyRecord::of)))
    }

    /// The result of reading each key record of its data key.
    pub(crate) fn key_records(&self) -> Result<Vec<Result<KeyRecord, Error>>, Error> {
        let Some(key) = self.snapshot().wrapped_key.as_ref().filter(|it| it.is_well_formed()) else {
            return Ok(Vec::new());
        };
        let directory = format!("{KEYS_DIRECTORY}/{}", key.id);
        let files = self.objects.list(&directory)?.files.into_iter().filter(|it| it.0.ends_with(KEY_SUFFIX));
        Ok(files.map(|(file, _)| get_record(self.objects, &format!("{directory}/{file}"))).collect())
    }

    fn distinct_wrappings(&self, records: impl IntoIterator<Item = KeyRecord>) -> Vec<WrappedKey> {
        let (id, mut keys) = (self.snapshot().wrapped_key.as_ref().map(|it| &it.id), Vec::new());
        for KeyRecord { wrapped_key, .. } in records {
            if id == Some(&wrapped_key.id) && !keys.contains(&wrapped_key) {
                keys.push(wrapped_key);
            }
        }
        keys
    }
}
