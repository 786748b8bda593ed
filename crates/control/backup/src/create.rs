//! Makes a backup: its start record, the packs and the index of each segment, its table, and last its manifest.

use std::sync::Mutex;

use parvol_types::Range;
use tracing::warn;

use crate::catalog::{Catalog, Entry, TRIES};
use crate::collect::collect;
use crate::data::{Directory, Present};
use crate::error::unless_lost;
use crate::format::{
    BLOCK_BYTES, BackupId, Extent, Index, Kind, Manifest, Object, Pack, SEGMENT_BYTES, Start, Table,
    segment_range,
};
use crate::plan::Plan;
use crate::workers::{Workers, for_each_segment};
use crate::{Description, Error, Name, Objects, Progress, Snapshot, source};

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
    let (entry, start, base) = begin(objects, name, &snapshot.describe(), &earlier)?;
    let manifest = if entry.has_manifest {
        entry.manifest(objects)?
    } else {
        let base =
            base.as_ref().map(|base| Base::read(objects, base)).map(unless_lost).transpose()?.flatten();
        let workers = Workers::start(progress)?;
        let manifest = Upload { objects, entry: &entry, snapshot, base, workers }.run(start)?;
        finish(objects, &entry, &manifest)?;
        manifest
    };
    let Manifest { data_bytes, stored_bytes, .. } = manifest;
    Ok(Created { base: base.map(|base| base.name), data_bytes, stored_bytes, existed: entry.has_manifest })
}

/// Gives a backup that is complete, or one whose base was seen to exist *after* its own start record was written.
/// Whoever deletes that base then sees the record, and keeps the base's objects.
fn begin(
    objects: &dyn Objects,
    name: &Name,
    snapshot: &Description,
    earlier: &[String],
) -> Result<(Entry, Start, Option<Entry>), Error> {
    let mut own: Option<Entry> = None;
    for _ in 0..TRIES {
        let catalog = Catalog::read(objects, name.volume())?;
        if own.as_ref().is_some_and(|own| catalog.named(name).all(|entry| entry.id != own.id)) {
            return Err(Error::DeletedMeanwhile(name.clone()));
        }
        let described = catalog.named(name).map(|entry| Ok((entry.clone(), entry.describe(objects)?)));
        let mut namesakes = match described.collect::<Result<Vec<_>, Error>>() {
            // It has been deleted since the listing.
            Err(Error::Missing(_)) => continue,
            namesakes => namesakes?,
        };
        let is_taken = namesakes.iter().any(|(_, start)| start.snapshot.identity != snapshot.identity);
        let is_overtaken = |own: &Entry| namesakes.iter().any(|(it, _)| it.has_manifest && it.id != own.id);
        // Another process may have finished it, and others may rely on it by now.
        if let Some(own) = own.take_if(|own| is_taken || is_overtaken(own))
            && catalog.get(own.id).is_some_and(|own| !own.has_manifest)
        {
            own.mark_deleted(objects)?;
        }
        if is_taken {
            return Err(Error::NameTaken(name.clone()));
        }
        // Of those that were started at once, all take the same.
        namesakes.sort_by_key(|(entry, _)| (!entry.has_manifest, entry.id));
        let Some((entry, start)) = namesakes.into_iter().next() else {
            let base = choose_base(objects, &catalog, earlier)?;
            let entry = own.insert(Entry::new(name.clone(), BackupId(rand::random())));
            entry.put_start(objects, &Start { snapshot: snapshot.clone(), base })?;
            continue;
        };
        let base = start.base.and_then(|base| catalog.get(base)).cloned();
        if entry.has_manifest || start.base.is_none() || base.as_ref().is_some_and(Entry::may_be_base) {
            return Ok((entry, start, base));
        }
        // Its base may have been deleted before it started.
        entry.mark_deleted(objects)?;
        own.take_if(|own| own.id == entry.id);
    }
    Err(Error::Unsettled(name.volume().into()))
}

/// The backup of the closest snapshot that has one. It fails if a later release has written any.
fn choose_base(
    objects: &dyn Objects,
    catalog: &Catalog,
    earlier: &[String],
) -> Result<Option<BackupId>, Error> {
    let mut candidates = Vec::new();
    for entry in catalog.live() {
        let Some(start) = unless_lost(entry.describe(objects))?.filter(|_| entry.may_be_base()) else {
            continue;
        };
        let distance = earlier.iter().position(|identity| *identity == start.snapshot.identity);
        candidates.extend(distance.map(|distance| (distance, entry.id)));
    }
    Ok(candidates.into_iter().min().map(|(_, id)| id))
}

fn finish(objects: &dyn Objects, entry: &Entry, manifest: &Manifest) -> Result<(), Error> {
    entry.put_manifest(objects, manifest)?;
    let catalog = Catalog::read(objects, entry.name.volume())?;
    let is_kept = catalog.get(entry.id).is_some_and(Entry::may_be_base);
    // A twin that was started at once would hold on to its base for ever.
    let twins = catalog.named(&entry.name).filter(|twin| is_kept && !twin.has_manifest);
    let unneeded: Vec<_> = twins.chain((!is_kept).then_some(entry)).collect();
    unneeded.iter().try_for_each(|entry| entry.mark_deleted(objects))?;
    if (!unneeded.is_empty() || manifest.start.base.is_some_and(|base| catalog.is_deleted(base)))
        && let Err(error) = collect(objects, entry.name.volume())
    {
        warn!("the space of deleted backups stays in use until the next deletion: {error}");
    }
    if is_kept { Ok(()) } else { Err(Error::DeletedMeanwhile(entry.name.clone())) }
}

struct Base {
    identity: String,
    table: Table,
}

impl Base {
    fn read(objects: &dyn Objects, entry: &Entry) -> Result<Self, Error> {
        let manifest = entry.manifest(objects)?;
        let table = Directory::of_tables(objects, entry.name.volume()).get_table(manifest.table)?;
        Ok(Self { identity: manifest.start.snapshot.identity, table })
    }
}

struct Upload<'a, S> {
    objects: &'a dyn Objects,
    entry: &'a Entry,
    snapshot: &'a S,
    base: Option<Base>,
    workers: Workers<'a>,
}

impl<S: Snapshot> Upload<'_, S> {
    fn run(&self, start: Start) -> Result<Manifest, Error> {
        let (id, totals) = (self.entry.id, Mutex::new((Table::default(), 0, 0)));
        for_each_segment(0..self.snapshot.size_bytes().div_ceil(SEGMENT_BYTES) as u32, |number| {
            let Some((object, index)) = self.segment(number)? else { return Ok(()) };
            let (table, data_bytes, stored_bytes) = &mut *totals.lock().expect("no panic");
            table.indexes.insert(number, object);
            for pack in index.packs {
                *data_bytes += u64::from(pack.used_blocks()) * BLOCK_BYTES;
                *stored_bytes += if pack.object.writer == id { u64::from(pack.stored_bytes) } else { 0 };
            }
            Ok(())
        })?;
        let (table, data_bytes, stored_bytes) = totals.into_inner().expect("no panic");
        let tables = Directory::of_tables(self.objects, self.entry.name.volume());
        let (table, _) = tables.put(id, Kind::Table, &table.encode(), &Present::new())?;
        Ok(Manifest { start, table, data_bytes, stored_bytes })
    }

    /// Gives its index, unless it has no data.
    fn segment(&self, number: u32) -> Result<Option<(Object, Index)>, Error> {
        let segment = segment_range(number, self.snapshot.size_bytes());
        let allocated = source::all_allocated(self.snapshot, segment)?;
        if allocated.is_empty() {
            self.workers.progress.cover(segment.len);
            return Ok(None);
        }
        let directory = Directory::of_segment(self.objects, self.entry.name.volume(), number);
        let present = directory.list()?;
        let is_present = |pack: &Pack| present.get(&pack.object) == Some(&u64::from(pack.stored_bytes));
        for &object in present.keys().filter(|it| it.writer == self.entry.id && it.kind == Kind::Index) {
            let index = unless_lost(directory.get_index(object))?;
            if let Some(index) = index.filter(|index| index.packs.iter().all(is_present)) {
                self.workers.progress.cover(segment.len);
                return Ok(Some((object, index)));
            }
        }
        let (base, changed) = self.compare(&directory, number, segment)?.unzip();
        // What the base has lost is uploaded again.
        let base_packs = base.iter().flat_map(|(_, index)| &index.packs).filter(|pack| is_present(pack));
        let plan = Plan::new(
            segment,
            &allocated,
            &changed.unwrap_or_default(),
            &Vec::from_iter(base_packs.cloned()),
        );
        let upload = |batch: &Vec<Range>| self.pack(&directory, segment, batch, &present);
        let mut index = Index { packs: plan.kept };
        index.packs.extend(self.workers.run(segment, &source::batches(plan.uploads), upload)?);
        match base {
            Some((object, same)) if same == index => Ok(Some((object, index))),
            _ => Ok(Some((
                directory.put(self.entry.id, Kind::Index, &index.encode(), &Present::new())?.0,
                index,
            ))),
        }
    }

    /// The base's index of a segment and what has changed since, if both can be had.
    #[expect(clippy::type_complexity)]
    fn compare(
        &self,
        directory: &Directory,
        number: u32,
        segment: Range,
    ) -> Result<Option<((Object, Index), Vec<Range>)>, Error> {
        let Some(base) = &self.base else { return Ok(None) };
        let Some(&object) = base.table.indexes.get(&number) else { return Ok(None) };
        let Some(index) = unless_lost(directory.get_index(object))? else { return Ok(None) };
        let changed = source::all_extents(segment, |rest| self.snapshot.changed_since(&base.identity, rest))?;
        Ok(changed.map(|changed| ((object, index), changed)))
    }

    fn pack(
        &self,
        directory: &Directory,
        segment: Range,
        batch: &[Range],
        present: &Present,
    ) -> Result<Pack, Error> {
        let within = |range: &Range| Range::new(range.offset, range.end().min(segment.end()) - range.offset);
        let mut raw = source::read(self.snapshot, &Vec::from_iter(batch.iter().map(within)))?.concat();
        self.workers.progress.transfer(raw.len() as u64);
        raw.resize(raw.len().next_multiple_of(BLOCK_BYTES as usize), 0);
        let (object, stored_bytes) = directory.put(self.entry.id, Kind::Pack, &raw, present)?;
        let mut pack = Pack { object, stored_bytes, blocks: 0, extents: Vec::new() };
        for range in batch {
            let [in_segment, blocks] =
                [range.offset - segment.offset, range.len].map(|it| (it / BLOCK_BYTES) as u32);
            pack.extents.push(Extent { in_segment, in_pack: pack.blocks, blocks });
            pack.blocks += blocks;
        }
        Ok(pack)
    }
}
