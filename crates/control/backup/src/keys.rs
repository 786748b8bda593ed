//! The wrappings of data keys. A backup's records never change, so after a `rekey` it opens by a wrapping that came later.
//!
//! Each of those has a *key record* of its own, which belongs to no backup and no volume's name, and is never removed.

use std::cmp::Reverse;
use std::iter;
use std::sync::Mutex;

use parvol_types::WrappedKey;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::catalog::{Catalog, Entry, get_record};
use crate::error::unless_lost;
use crate::format::{KEY_SUFFIX, KEYS_DIRECTORY, encode_record};
use crate::workers::for_each_segment;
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
    /// Its own wrapping, and those in the key records of its data key. The first is the latest that its own volume had.
    pub fn wrapped_keys(&self) -> Result<Vec<WrappedKey>, Error> {
        self.wrapped_keys_with(&[])
    }

    /// The same, and those in the records of all backups, also deleted ones and those under other names. It reads every
    /// record there is, and finds more only if release 0.4.0 wrote it, or a key record is lost.
    pub fn search_wrapped_keys(&self) -> Result<Vec<WrappedKey>, Error> {
        let (objects, snapshots) = (self.objects, Mutex::new(Vec::new()));
        let search = |volume: &str| {
            let catalog = Catalog::read(objects, volume)?;
            for_each_segment(catalog.live().chain(catalog.deleted()), |entry| {
                let found = described(objects, iter::once(entry))?;
                snapshots.lock().expect("no panic").extend(found);
                Ok(())
            })
        };
        for volume in Repository::new(objects).volumes()? {
            if let Err(error) = search(&volume) {
                warn!("cannot look for its keys among the backups of {volume}: {error}");
            }
        }
        self.wrapped_keys_with(&snapshots.into_inner().expect("no panic"))
    }

    fn wrapped_keys_with(&self, snapshots: &[Description]) -> Result<Vec<WrappedKey>, Error> {
        let Some(own) = KeyRecord::of(self.snapshot()) else { return Ok(Vec::new()) };
        let mut records =
            Vec::from_iter(iter::once(self.snapshot()).chain(snapshots).filter_map(KeyRecord::of));
        for read in self.key_records()? {
            match read {
                Err(loss) if loss.is_loss() => warn!("a key may no longer open this backup: {loss}"),
                read => records.push(read?),
            }
        }
        records.retain(|it| it.wrapped_key.id == own.wrapped_key.id);
        records
            .sort_by_cached_key(|it| (it.volume != own.volume, Reverse(it.wrapped_key.revision), it.path()));
        records.dedup();
        Ok(records.into_iter().map(|it| it.wrapped_key).collect())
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
}
