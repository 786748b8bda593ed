//! Which backups of a volume exist, as the names of their records say.
//!
//! Records are only added, as long as the volume has a backup that is not deleted. So two listings in a row that are
//! equal show the state at one instant, although neither is atomic. That is all that creating and deleting agree by.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

use crate::format::{BackupId, Manifest, Record, Start, decode_record, encode_record};
use crate::{Error, Name, Objects};

const RECORD_BYTES: u64 = 1 << 20;
/// How often anything is tried again because another process has changed the catalog.
pub(crate) const TRIES: usize = 50;

pub(crate) fn get_record<T: DeserializeOwned>(objects: &dyn Objects, path: &str) -> Result<T, Error> {
    decode_record(path, &objects.get(path, RECORD_BYTES)?)
}

/// One backup, and the records that it has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub name: Name,
    pub id: BackupId,
    pub has_start: bool,
    pub has_manifest: bool,
    pub is_deleted: bool,
}

impl Entry {
    pub fn new(name: Name, id: BackupId) -> Self {
        Self { name, id, has_start: false, has_manifest: false, is_deleted: false }
    }

    /// Only then may a new backup use its objects.
    pub fn is_complete(&self) -> bool {
        self.has_start && self.has_manifest && !self.is_deleted
    }

    pub fn start(&self, objects: &dyn Objects) -> Result<Start, Error> {
        self.get(objects, Record::Start)
    }

    pub fn manifest(&self, objects: &dyn Objects) -> Result<Manifest, Error> {
        self.get(objects, Record::Manifest)
    }

    /// What it was started with, by its latest record.
    pub fn describe(&self, objects: &dyn Objects) -> Result<Start, Error> {
        if self.has_manifest { Ok(self.manifest(objects)?.start) } else { self.start(objects) }
    }

    fn get<T: DeserializeOwned>(&self, objects: &dyn Objects, record: Record) -> Result<T, Error> {
        get_record(objects, &record.path(&self.name, self.id))
    }

    pub fn put_start(&self, objects: &dyn Objects, start: &Start) -> Result<(), Error> {
        let path = Record::Start.path(&self.name, self.id);
        objects.put(&path, encode_record(&path, start.snapshot.wrapped_key.is_some(), start))
    }

    /// Two processes may be finishing one backup. The first manifest counts, since others may already rely on it.
    pub fn put_manifest(&self, objects: &dyn Objects, manifest: &Manifest) -> Result<(), Error> {
        let path = Record::Manifest.path(&self.name, self.id);
        objects.put_if_absent(
            &path,
            encode_record(&path, manifest.start.snapshot.wrapped_key.is_some(), manifest),
        )
    }

    pub fn mark_deleted(&self, objects: &dyn Objects) -> Result<(), Error> {
        let existing = if self.has_start { Record::Start } else { Record::Manifest };
        objects.put_marker(&Record::Deleted.path(&self.name, self.id), &existing.path(&self.name, self.id))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Catalog {
    entries: BTreeMap<BackupId, Entry>,
}

impl Catalog {
    /// The state at some instant during the call.
    pub fn read(objects: &dyn Objects, volume: &str) -> Result<Self, Error> {
        let mut last = Self::list(objects, volume)?;
        for _ in 0..TRIES {
            let next = Self::list(objects, volume)?;
            if next == last {
                return Ok(next);
            }
            last = next;
        }
        Err(Error::Unsettled(volume.into()))
    }

    fn list(objects: &dyn Objects, volume: &str) -> Result<Self, Error> {
        let (files, mut entries) = (objects.list(&Record::directory(volume))?.files, BTreeMap::new());
        for (name, id, record) in files.iter().filter_map(|(file, _)| Record::parse(volume, file)) {
            let entry = entries.entry(id).or_insert_with(|| Entry::new(name.clone(), id));
            // A record that was copied to another name must not speak for the original.
            if entry.name != name {
                return Err(Error::Damaged(record.path(&name, id)));
            }
            match record {
                Record::Start => entry.has_start = true,
                Record::Manifest => entry.has_manifest = true,
                Record::Deleted => entry.is_deleted = true,
            }
        }
        Ok(Self { entries })
    }

    pub fn get(&self, id: BackupId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub fn is_deleted(&self, id: BackupId) -> bool {
        self.get(id).is_some_and(|entry| entry.is_deleted)
    }

    /// Those that are not deleted, finished or not.
    pub fn live(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| !entry.is_deleted)
    }

    pub fn deleted(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| entry.is_deleted)
    }

    /// There are several if they were started at once, or if one could not be resumed. All that finish are of one snapshot.
    pub fn named<'a>(&'a self, name: &'a Name) -> impl Iterator<Item = &'a Entry> {
        self.live().filter(move |entry| entry.name == *name)
    }

    /// Fails if a later release has written a backup here, since its rules are unknown.
    pub fn check_version(&self, objects: &dyn Objects) -> Result<(), Error> {
        self.live().try_for_each(|entry| crate::error::unless_lost(entry.describe(objects)).map(drop))
    }
}
