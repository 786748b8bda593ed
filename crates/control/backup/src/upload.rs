//! Uploads the packs and the index of each segment of a backup, and then its table.

use std::sync::Mutex;

use parvol_types::Range;

use crate::catalog::Entry;
use crate::data::{Directory, Present};
use crate::error::unless_lost;
use crate::format::{
    BLOCK_BYTES, Extent, Index, Kind, Manifest, Object, Pack, SEGMENT_BYTES, Start, Table, segment_range,
};
use crate::plan::Plan;
use crate::workers::{Workers, for_each_segment};
use crate::{Error, Objects, Progress, Snapshot, source};

/// Gives the manifest, which it does not write. It skips what an earlier run has uploaded.
pub(crate) fn upload(
    objects: &dyn Objects,
    entry: &Entry,
    start: Start,
    base: Option<&Entry>,
    snapshot: &impl Snapshot,
    progress: &Progress,
) -> Result<Manifest, Error> {
    let base = base.map(|base| unless_lost(Base::read(objects, base))).transpose()?.flatten();
    Upload { objects, entry, snapshot, base, workers: Workers::start(progress)? }.run(start)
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
