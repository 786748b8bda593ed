//! Removes the objects that only deleted backups use.
//!
//! A backup uses its own objects and some of its base's, and goes on only if it saw the base alive after its own start
//! was recorded. So at any instant, all that present and future backups can ever use of what exists is what is used by
//! the finished backups, and by the bases of the unfinished ones. Anything else that a deleted backup wrote is garbage
//! for good, however late it is removed.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::catalog::{Catalog, Entry, TRIES};
use crate::data::Directory;
use crate::format::{Object, Record, Table};
use crate::workers::for_each_segment;
use crate::{Error, Name, Objects};

/// Gives the bytes that it has freed.
pub(crate) fn collect(objects: &dyn Objects, volume: &str) -> Result<u64, Error> {
    let (mut catalog, freed) = (Catalog::read(objects, volume)?, AtomicU64::new(0));
    for _ in 0..TRIES {
        match (Collection { objects, volume, catalog: &catalog, freed: &freed }).run() {
            // Another process may have deleted a backup that this one took for alive.
            Err(error @ Error::UnknownNeeds { .. }) => {
                let earlier = std::mem::replace(&mut catalog, Catalog::read(objects, volume)?);
                if earlier == catalog {
                    return Err(error);
                }
            }
            result => return result.map(|()| freed.into_inner()),
        }
    }
    Err(Error::Unsettled(volume.into()))
}

/// What a backup that is not deleted may use of other backups' objects.
struct Needs<'a> {
    name: &'a Name,
    table_object: Object,
    table: Table,
}

struct Collection<'a> {
    objects: &'a dyn Objects,
    volume: &'a str,
    catalog: &'a Catalog,
    freed: &'a AtomicU64,
}

impl Collection<'_> {
    fn run(&self) -> Result<(), Error> {
        let mut needs = Vec::new();
        for entry in self.catalog.live() {
            needs.extend(self.needs_of(entry).map_err(|reason| unknown_needs(&entry.name, reason))?);
        }
        for_each_segment(Directory::segments(self.objects, self.volume)?.into_iter(), |segment| {
            let directory = Directory::of_segment(self.objects, self.volume, segment);
            self.sweep(&directory, |garbage| {
                let mut seen = BTreeSet::new();
                for Needs { name, table, .. } in &needs {
                    let Some(&index) = table.indexes.get(&segment).filter(|&&it| seen.insert(it)) else {
                        continue;
                    };
                    let packs =
                        directory.get_index(index).map_err(|reason| unknown_needs(name, reason))?.packs;
                    packs
                        .iter()
                        .map(|pack| pack.object)
                        .chain([index])
                        .for_each(|used| _ = garbage.remove(&used));
                }
                Ok(())
            })
        })?;
        self.sweep(&Directory::of_tables(self.objects, self.volume), |garbage| {
            needs.iter().for_each(|needs| _ = garbage.remove(&needs.table_object));
            Ok(())
        })?;
        if self.catalog.live().next().is_none() {
            // No backup can descend from these any more, so their records need not be seen again.
            for record in Record::ALL {
                self.objects
                    .delete(self.catalog.deleted().map(|it| record.path(&it.name, it.id)).collect())?;
            }
        }
        Ok(())
    }

    fn needs_of<'a>(&self, entry: &'a Entry) -> Result<Option<Needs<'a>>, Error> {
        let finished = if entry.has_manifest {
            Some(entry)
        } else {
            entry.start(self.objects)?.base.and_then(|base| self.catalog.get(base))
        };
        let Some(finished) = finished else { return Ok(None) };
        let table_object = finished.manifest(self.objects)?.table;
        let table = Directory::of_tables(self.objects, self.volume).get_table(table_object)?;
        Ok(Some(Needs { name: &entry.name, table_object, table }))
    }

    /// Removes the objects of deleted backups, but for those that `spare` takes off the list.
    fn sweep(
        &self,
        directory: &Directory,
        spare: impl Fn(&mut crate::data::Present) -> Result<(), Error>,
    ) -> Result<(), Error> {
        directory.delete_partial(|writer| self.catalog.is_deleted(writer));
        let mut garbage = directory.list()?;
        garbage.retain(|object, _| self.catalog.is_deleted(object.writer));
        if !garbage.is_empty() {
            spare(&mut garbage)?;
            directory.delete(garbage.keys().copied())?;
            self.freed.fetch_add(garbage.values().sum(), Ordering::Relaxed);
        }
        Ok(())
    }
}

fn unknown_needs(name: &Name, reason: Error) -> Error {
    if reason.is_loss() { Error::UnknownNeeds { name: name.clone(), reason: reason.into() } } else { reason }
}
