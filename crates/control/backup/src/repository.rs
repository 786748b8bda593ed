//! The backups under one URL.

use serde::Serialize;

use crate::catalog::{Catalog, Entry};
use crate::collect::collect;
use crate::format::{Manifest, Record};
use crate::{Created, Description, Error, Name, Objects, Progress, Snapshot, create};

/// The backups of any number of volumes, in one directory or under one prefix of a bucket.
#[derive(Clone, Copy)]
pub struct Repository<'a> {
    pub(crate) objects: &'a dyn Objects,
}

/// A finished backup, to be restored or verified.
pub struct Backup<'a> {
    pub(crate) objects: &'a dyn Objects,
    pub(crate) entry: Entry,
    pub(crate) manifest: Manifest,
}

/// What a backup's records say of it. Only [`Backup::verify`] reads the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It can be restored.
    Complete,
    /// It is running, or was interrupted.
    Unfinished,
    /// One of its records is missing or cannot be read.
    Damaged,
    /// A later release wrote it.
    Newer,
}

/// One line of the list of backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// `VOLUME@SNAPSHOT`.
    pub name: Name,
    /// What its records say.
    pub state: State,
    /// When the snapshot was taken, in seconds since 1970.
    pub taken_at: Option<u64>,
    /// The volume's size.
    pub size: Option<u64>,
    /// How much data a restore writes.
    pub data_bytes: Option<u64>,
    /// What it added to the repository, after compression.
    pub stored_bytes: Option<u64>,
    /// The id of its data key, if it is encrypted.
    pub key_id: Option<String>,
}

/// A backup is gone. Its space may not be.
#[derive(Debug)]
pub struct Deleted {
    /// The size of the objects that were removed, or why some are left for the next deletion.
    pub freed_bytes: Result<u64, Error>,
}

impl<'a> Repository<'a> {
    /// Reads nothing yet.
    pub fn new(objects: &'a dyn Objects) -> Self {
        Self { objects }
    }

    /// Backs a snapshot up, or finishes an interrupted backup of it. Unless `is_full`, it uploads only what has changed
    /// since the closest earlier snapshot that has a backup under the same volume name.
    pub fn create(
        &self,
        name: &Name,
        snapshot: &impl Snapshot,
        is_full: bool,
        progress: &Progress,
    ) -> Result<Created, Error> {
        create::create(self.objects, name, snapshot, is_full, progress)
    }

    /// Reads a backup's manifest.
    pub fn open(&self, name: &Name) -> Result<Backup<'a>, Error> {
        let catalog = Catalog::read(self.objects, name.volume())?;
        Backup::find(self.objects, &catalog, name)?.ok_or_else(|| match catalog.named(name).next() {
            None => Error::NotFound(name.clone()),
            Some(_) => Error::Unfinished(name.clone()),
        })
    }

    /// Every backup that is not deleted, by volume and then by age.
    pub fn list(&self) -> Result<Vec<Summary>, Error> {
        let mut summaries = Vec::new();
        for volume in self.volumes()? {
            for entry in Catalog::read(self.objects, &volume)?.live() {
                summaries.push(self.summarise(entry)?);
            }
        }
        summaries.sort_by_cached_key(|it| (it.name.volume().to_owned(), it.taken_at, it.name.clone()));
        Ok(summaries)
    }

    /// The names under which there are backups, or have been.
    pub(crate) fn volumes(&self) -> Result<Vec<String>, Error> {
        let mut names = self.objects.list("")?.directories;
        names.retain(|name| parvol_api::check_name(name).is_ok());
        Ok(names)
    }

    fn summarise(&self, entry: &Entry) -> Result<Summary, Error> {
        let read = if entry.has_manifest {
            entry.manifest(self.objects).map(|it| (it.start, Some((it.data_bytes, it.stored_bytes))))
        } else {
            entry.start(self.objects).map(|start| (start, None))
        };
        let (state, snapshot, sizes) = match read {
            Ok((start, None)) => (State::Unfinished, Some(start.snapshot), None),
            Ok((start, sizes)) if !entry.is_complete() => (State::Damaged, Some(start.snapshot), sizes),
            Ok((start, sizes)) => (State::Complete, Some(start.snapshot), sizes),
            Err(Error::Newer { .. }) => (State::Newer, None, None),
            Err(error) if error.is_loss() => (State::Damaged, None, None),
            Err(error) => return Err(error),
        };
        let key_id = snapshot.as_ref().and_then(|it| Some(it.wrapped_key.as_ref()?.id.clone()));
        let (taken_at, size) = snapshot.map(|it| (it.taken_at, it.size_bytes)).unzip();
        let (data_bytes, stored_bytes) = sizes.unzip();
        Ok(Summary { name: entry.name.clone(), state, taken_at, size, data_bytes, stored_bytes, key_id })
    }

    /// Deletes a backup, finished or not, and removes the objects that no other one needs.
    /// Repeating a deletion that was interrupted removes the rest.
    pub fn delete(&self, name: &Name) -> Result<Deleted, Error> {
        let catalog = Catalog::read(self.objects, name.volume())?;
        if !catalog.live().chain(catalog.deleted()).any(|entry| entry.name == *name) {
            return Err(Error::NotFound(name.clone()));
        }
        catalog.check_version(self.objects)?;
        self.delete_entries(name.volume(), &Vec::from_iter(catalog.named(name).cloned()))
    }

    pub(crate) fn delete_entries(&self, volume: &str, entries: &[Entry]) -> Result<Deleted, Error> {
        entries.iter().try_for_each(|entry| entry.mark_deleted(self.objects))?;
        let catalog = Catalog::read(self.objects, volume)?;
        if let Some(entry) = catalog.live().find(|live| entries.iter().any(|it| it.id == live.id)) {
            let (object, reason) =
                (Record::Deleted.path(&entry.name, entry.id), "the storage has not kept it");
            return Err(Error::Storage { verb: "write", object, reason: reason.into() });
        }
        Ok(Deleted { freed_bytes: collect(self.objects, volume) })
    }
}

impl<'a> Backup<'a> {
    pub(crate) fn read(objects: &'a dyn Objects, entry: &Entry) -> Result<Self, Error> {
        Ok(Self { objects, manifest: entry.manifest(objects)?, entry: entry.clone() })
    }

    /// The finished backup that a name stands for. Of several, a full one shares no damage with other backups.
    pub(crate) fn find(
        objects: &'a dyn Objects,
        catalog: &Catalog,
        name: &Name,
    ) -> Result<Option<Self>, Error> {
        let finished = catalog.named(name).filter(|entry| entry.has_manifest);
        let rank = |read: &Result<Self, Error>| match read {
            Ok(backup) => Some((false, !backup.entry.has_start, backup.manifest.start.base.is_some())),
            // A lost manifest comes last. One that could not be read may be the best, so that error comes first.
            Err(error) => error.is_loss().then_some((true, true, true)),
        };
        finished.map(|entry| Self::read(objects, entry)).min_by_key(rank).transpose()
    }

    /// How much data a restore writes.
    pub fn data_bytes(&self) -> u64 {
        self.manifest.data_bytes
    }

    /// The snapshot that it was made of.
    pub fn snapshot(&self) -> &Description {
        &self.manifest.start.snapshot
    }
}
