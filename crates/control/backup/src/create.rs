//! Makes a backup: its start record, its data, and last its manifest. Three rules hold however many processes take part.
//!
//! - It succeeds only when it has seen every object of the backup stored.
//! - Before it completes a backup or succeeds, the repository has the key that the volume has then.
//! - It deletes an unfinished backup only when a complete one stands in for it. Another process may be finishing any
//!   backup at any moment, even one that this process started.

use parvol_types::WrappedKey;
use tracing::warn;

use crate::catalog::{Catalog, Entry, TRIES};
use crate::collect::collect;
use crate::error::unless_lost;
use crate::format::{BackupId, Manifest, Record, Start};
use crate::upload::upload;
use crate::{Backup, Description, Error, Name, Objects, Progress, Snapshot, keys};

/// A backup that is complete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Created {
    /// The backup with which it shares what had not changed.
    pub base: Option<Name>,
    /// How much data it holds.
    pub data_bytes: u64,
    /// How much of that it stored itself, after compression.
    pub stored_bytes: u64,
    /// Whether it was complete before the call.
    pub existed: bool,
}

pub(crate) fn create(
    objects: &dyn Objects,
    name: &Name,
    snapshot: &impl Snapshot,
    is_full: bool,
    progress: &Progress,
) -> Result<Created, Error> {
    let earlier = if is_full { Vec::new() } else { snapshot.earlier() };
    let creation = Creation { objects, name, snapshot: snapshot.describe(), is_full };
    let (catalog, unfinished) = creation.begin(&earlier)?;
    let Some((entry, start)) = unfinished else {
        creation.keep_keys(snapshot)?;
        let created = creation.confirm(&catalog, None)?.expect("it has a manifest");
        return Ok(Created { existed: true, ..created });
    };
    let base = start.base.and_then(|base| catalog.get(base));
    let mut manifest = upload(objects, &entry, start, base, snapshot, progress)?;
    manifest.start.snapshot.wrapped_key = creation.keep_keys(snapshot)?;
    creation.finish(&Backup { objects, entry, manifest })
}

struct Creation<'a> {
    objects: &'a dyn Objects,
    name: &'a Name,
    snapshot: Description,
    is_full: bool,
}

impl Creation<'_> {
    /// Gives the backup to upload, unless one of this name has a manifest. Its base was seen to exist *after* its start
    /// record was written. Whoever deletes that base then sees the record, and keeps the base's objects.
    fn begin(&self, earlier: &[String]) -> Result<(Catalog, Option<(Entry, Start)>), Error> {
        let (objects, name, mut own) = (self.objects, self.name, None);
        for _ in 0..TRIES {
            let catalog = Catalog::read(objects, name.volume())?;
            catalog.check_version(objects)?;
            if catalog.named(name).any(|entry| entry.has_manifest) {
                return Ok((catalog, None));
            } else if own.is_some_and(|own| catalog.is_deleted(own)) {
                return Err(Error::DeletedMeanwhile(name.clone()));
            }
            let started = catalog.named(name).map(|entry| Ok((entry.clone(), entry.start(objects)?)));
            let namesakes = match started.collect::<Result<Vec<_>, Error>>() {
                // It has been deleted since the listing.
                Err(Error::Missing(_)) => continue,
                namesakes => namesakes.map_err(|error| self.broken(error))?,
            };
            if namesakes.iter().any(|(_, start)| start.snapshot.identity != self.snapshot.identity) {
                return Err(Error::NameTaken(name.clone()));
            }
            // A base that is deleted may have been collected before the backup started.
            let may_use = |base| !self.is_full && catalog.get(base).is_some_and(Entry::is_complete);
            // They are in the order of their ids, so processes that started at once all take the same.
            if let Some(found) = namesakes.into_iter().find(|(_, start)| start.base.is_none_or(may_use)) {
                return Ok((catalog, Some(found)));
            }
            let start =
                Start { snapshot: self.snapshot.clone(), base: choose_base(objects, &catalog, earlier)? };
            Entry::new(name.clone(), *own.insert(BackupId(rand::random()))).put_start(objects, &start)?;
        }
        Err(Error::Unsettled(name.volume().into()))
    }

    /// Stores the key that the volume had when this process began, and any that it has been given since. Gives the later.
    fn keep_keys(&self, snapshot: &impl Snapshot) -> Result<Option<WrappedKey>, Error> {
        let Some(first) = &self.snapshot.wrapped_key else { return Ok(None) };
        keys::keep(self.objects, &self.snapshot)?;
        let Some(later) =
            snapshot.present_key().filter(|it| it.id == first.id && it.revision > first.revision)
        else {
            return Ok(Some(first.clone()));
        };
        keys::keep(self.objects, &Description { wrapped_key: Some(later.clone()), ..self.snapshot.clone() })?;
        Ok(Some(later))
    }

    /// Writes the manifest of what has been uploaded, if all of that is there.
    fn finish(&self, uploaded: &Backup) -> Result<Created, Error> {
        let Backup { objects, ref entry, ref manifest } = *uploaded;
        let loss = match uploaded.check_stored() {
            Ok(()) => entry.put_manifest(objects, manifest).map(|()| None)?,
            // It may have been deleted, or overtaken by another process.
            Err(loss) if loss.is_loss() => Some(loss),
            Err(error) => return Err(error),
        };
        let catalog = Catalog::read(objects, self.name.volume())?;
        // Another process may have finished it, and a deletion may then have removed all of its records.
        let is_forgotten = catalog.get(entry.id).is_none_or(|it| !it.has_start)
            && matches!(entry.start(objects), Err(Error::Missing(_)));
        if is_forgotten || catalog.is_deleted(entry.id) {
            entry.mark_deleted(objects)?;
            self.collect();
            let stand_in = self.confirm(&Catalog::read(objects, self.name.volume())?, None)?;
            return stand_in.ok_or_else(|| Error::DeletedMeanwhile(self.name.clone()));
        }
        let confirmed = self.confirm(&catalog, loss.is_none().then_some(manifest));
        if matches!(confirmed, Err(Error::Broken { .. }))
            && Catalog::read(objects, self.name.volume())?.named(self.name).count() == 0
        {
            return Err(Error::DeletedMeanwhile(self.name.clone()));
        }
        confirmed?.ok_or_else(|| {
            let reason = loss.unwrap_or_else(|| Error::Missing(Record::Manifest.path(self.name, entry.id)));
            Error::NotStored { name: self.name.clone(), reason: reason.into() }
        })
    }

    /// The only way to success: the backup that a restore would read is what was asked for, and is stored.
    /// `None` if there is no such backup. The objects of the manifest `checked` have just been seen.
    fn confirm(&self, catalog: &Catalog, checked: Option<&Manifest>) -> Result<Option<Created>, Error> {
        let Some(backup) =
            Backup::find(self.objects, catalog, self.name).map_err(|error| self.broken(error))?
        else {
            return Ok(None);
        };
        if checked != Some(&backup.manifest) {
            backup.check_stored().map_err(|error| self.broken(error))?;
        }
        let Manifest { start, data_bytes, stored_bytes, .. } = backup.manifest;
        self.delete_namesakes_of(&start, catalog)?;
        if start.snapshot.identity != self.snapshot.identity {
            return Err(Error::NameTaken(self.name.clone()));
        } else if self.is_full && start.base.is_some() {
            return Err(Error::NotFull(self.name.clone()));
        }
        let base = start.base.and_then(|base| catalog.get(base)).map(|base| base.name.clone());
        Ok(Some(Created { base, data_bytes, stored_bytes, existed: false }))
    }

    /// Deletes the unfinished namesakes of a complete backup, which would hold on to their bases for ever.
    fn delete_namesakes_of(&self, complete: &Start, catalog: &Catalog) -> Result<(), Error> {
        let mut has_garbage = complete.base.is_some_and(|base| catalog.is_deleted(base));
        for namesake in catalog.named(self.name).filter(|entry| !entry.has_manifest) {
            // An increment does not stand in for a full backup of the same snapshot.
            let is_needless =
                |start: Start| start.base.is_some() || start.snapshot.identity != complete.snapshot.identity;
            if complete.base.is_none() || unless_lost(namesake.start(self.objects))?.is_some_and(is_needless)
            {
                namesake.mark_deleted(self.objects)?;
                has_garbage = true;
            }
        }
        if has_garbage {
            self.collect();
        }
        Ok(())
    }

    fn broken(&self, reason: Error) -> Error {
        if reason.is_loss() {
            Error::Broken { name: self.name.clone(), reason: reason.into() }
        } else {
            reason
        }
    }

    fn collect(&self) {
        if let Err(error) = collect(self.objects, self.name.volume()) {
            warn!("the space of deleted backups stays in use until the next deletion: {error}");
        }
    }
}

/// The backup of the closest snapshot that has one. Of twins it is the full one, which a restore reads too.
fn choose_base(
    objects: &dyn Objects,
    catalog: &Catalog,
    earlier: &[String],
) -> Result<Option<BackupId>, Error> {
    let mut candidates = Vec::new();
    for entry in catalog.live().filter(|entry| entry.is_complete()) {
        let Some(start) = unless_lost(entry.describe(objects))? else { continue };
        let distance = earlier.iter().position(|identity| *identity == start.snapshot.identity);
        candidates.extend(distance.map(|distance| (distance, start.base.is_some(), entry.id)));
    }
    Ok(candidates.into_iter().min().map(|(.., id)| id))
}
