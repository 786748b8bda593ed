//! Removes the objects that only deleted backups use.
//!
//! A backup uses its own objects and some of its base's, and goes on only if it saw the base alive after its own start
//! was recorded. So at any instant, all that present and future backups can ever use of what exists is what is used by
//! the finished backups, and by the bases of the unfinished ones. Anything else that a deleted backup wrote is garbage
//! for good, however late it is removed.
//!
//! Nothing is removed because something was *not* seen. An object is garbage only by its writer's `deleted` record, and a
//! table whose writer has no such record keeps all that it uses.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::catalog::{Catalog, Entry, TRIES};
use crate::data::Directory;
use crate::format::{Kind, Object, Record, Table};
use crate::workers::for_each_segment;
use crate::{Error, Objects, keys};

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

/// Who keeps the objects of a table.
#[derive(Clone, Copy)]
enum User<'a> {
    /// A backup that is not deleted. If it is unfinished, the table is its base's.
    Backup(&'a Entry),
    /// No manifest that was read names the table. One may yet, if the storage lets a late one replace the first.
    Unknown,
}

impl User<'_> {
    fn unknown_needs(self, reason: Error) -> Error {
        match self {
            Self::Backup(entry) if reason.is_loss() => {
                Error::UnknownNeeds { name: entry.name.clone(), reason: reason.into() }
            }
            _ => reason,
        }
    }
}

/// What a backup that is not deleted may use of other backups' objects.
struct Needs<'a> {
    user: User<'a>,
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
        let needs = self.needs()?;
        self.sweep_all(&needs)?;
        if self.catalog.live().next().is_none() && needs.is_empty() {
            // What a listing or a removal has missed could never be collected without the records.
            self.sweep_all(&needs)?;
            keys::keep_all(self.objects, self.catalog.deleted())?;
            self.remove_records()?;
        }
        Ok(())
    }

    fn sweep_all(&self, needs: &[Needs]) -> Result<(), Error> {
        for_each_segment(Directory::segments(self.objects, self.volume)?.into_iter(), |segment| {
            let directory = Directory::of_segment(self.objects, self.volume, segment);
            self.sweep(&directory, |garbage| {
                let mut seen = BTreeSet::new();
                for Needs { user, table, .. } in needs {
                    let Some(&index) = table.indexes.get(&segment).filter(|&&it| seen.insert(it)) else {
                        continue;
                    };
                    let packs = self
                        .read(*user, &directory, index, |it| directory.get_index(it))?
                        .unwrap_or_default()
                        .packs;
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
        })
    }

    /// No backup can descend from the deleted ones any more, so their records need not be seen again. But one without a
    /// manifest may still be running, and only its `deleted` record says that what it writes is garbage.
    fn remove_records(&self) -> Result<(), Error> {
        Record::ALL.into_iter().try_for_each(|record| {
            let goes = |it: &&Entry| if record == Record::Start { it.has_start } else { it.has_manifest };
            self.objects
                .delete(self.catalog.deleted().filter(goes).map(|it| record.path(&it.name, it.id)).collect())
        })
    }

    fn needs(&self) -> Result<Vec<Needs<'_>>, Error> {
        let (directory, mut tables) = (Directory::of_tables(self.objects, self.volume), Vec::new());
        for entry in self.catalog.live() {
            let user = User::Backup(entry);
            tables.extend(
                self.table_of(entry).map_err(|reason| user.unknown_needs(reason))?.map(|it| (user, it)),
            );
        }
        let named = BTreeSet::from_iter(tables.iter().map(|&(_, table)| table));
        let is_unknown = |it: &Object| {
            it.kind == Kind::Table && !self.catalog.is_deleted(it.writer) && !named.contains(it)
        };
        tables.extend(directory.list()?.into_keys().filter(is_unknown).map(|it| (User::Unknown, it)));
        let mut needs = Vec::new();
        for (user, table_object) in tables {
            let table = self.read(user, &directory, table_object, |it| directory.get_table(it))?;
            needs.extend(table.map(|table| Needs { user, table_object, table }));
        }
        Ok(needs)
    }

    /// Reads a table or an index. Gives `None` for one that was rightly collected: an unfinished backup that started
    /// after the deletion of its base never goes on. If the catalog has changed, the backup may have finished instead.
    fn read<T>(
        &self,
        user: User,
        directory: &Directory,
        object: Object,
        get: impl Fn(Object) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let may_be_gone = || -> Result<bool, Error> {
            let User::Backup(entry) = user else { return Ok(true) };
            Ok(!entry.has_manifest && Catalog::read(self.objects, self.volume)? == *self.catalog)
        };
        match get(object) {
            Err(Error::Missing(_)) if !directory.list()?.contains_key(&object) && may_be_gone()? => Ok(None),
            read => read.map(Some).map_err(|reason| user.unknown_needs(reason)),
        }
    }

    /// A finished backup's own table, or else that of its base.
    fn table_of(&self, entry: &Entry) -> Result<Option<Object>, Error> {
        let finished = if entry.has_manifest {
            Some(entry)
        } else {
            let base = entry.start(self.objects)?.base.and_then(|base| self.catalog.get(base));
            base.filter(|base| base.has_manifest || !base.is_deleted)
        };
        finished.map(|finished| Ok(finished.manifest(self.objects)?.table)).transpose()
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
            let sizes = garbage.into_values().filter(|&bytes| bytes != crate::Listing::UNKNOWN_SIZE);
            self.freed.fetch_add(sizes.sum(), Ordering::Relaxed);
        }
        Ok(())
    }
}
