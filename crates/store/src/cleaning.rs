//! The other way of winning space back, for comparison: write only to empty segments, and make more
//! by moving what is live out of the emptiest. `PARVOL_STORE_CLEANING=1` turns it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use parvol_io::{Disk, Witness};
use parvol_types::{ChunkId, Index};

use crate::layout::{CHUNK_SECTORS, Extent, Extents, byte_range, sector_bytes};
use crate::reads::Answer;
use crate::{ReadId, Store};

pub static ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("PARVOL_STORE_CLEANING").is_some());

/// Numbers of empty segments: below the first payloads wait, and below the second cleaning runs.
pub const LEAST_EMPTY: usize = 16;
const ENOUGH_EMPTY: usize = 48;
const VICTIMS: usize = 32;

type Live = Vec<(ChunkId, Extent)>;

#[derive(Default)]
pub struct Cleaning {
    waiting: BTreeMap<u32, Live>,
    reading: BTreeMap<ReadId, (u32, Live)>,
    /// Segments that will be empty once the journal has caught up.
    moved: BTreeMap<u32, crate::record::Position>,
}

impl<D: Disk, W: Witness> Store<D, W> {
    pub(crate) fn clean(&mut self) {
        let durable = self.journal.durable();
        let cleaning = &mut self.cleaning;
        cleaning.moved.retain(|_, position| *position > durable);
        let coming = self.space.empty_segments() + cleaning.moved.len() + cleaning.reading.len();
        if !*ENABLED || coming >= ENOUGH_EMPTY || self.space.total() < self.growth.limit_blocks(&self.space) {
            return;
        }
        if cleaning.waiting.is_empty() {
            let mut busy: BTreeSet<u32> = self.lanes.segments_after(durable).into_iter().collect();
            busy.extend(cleaning.moved.keys().chain(cleaning.reading.values().map(|(segment, _)| segment)));
            busy.extend(self.journal.segments().chain([0]));
            let victims: BTreeSet<u32> =
                self.space.emptiest().filter(|it| !busy.contains(it)).take(VICTIMS).collect();
            for (&id, chunk) in &self.state.chunks {
                for extent in chunk.map.extents(0..CHUNK_SECTORS) {
                    if victims.contains(&extent.piece.run().segment()) {
                        cleaning.waiting.entry(extent.piece.run().segment()).or_default().push((id, extent));
                    }
                }
            }
        }
        while self.cleaning.reading.len() < 4
            && self.lanes.background_bytes() < 2 << 20
            && let Some((segment, live)) = self.cleaning.waiting.pop_first()
        {
            // One read of the segment, with its live extents laid end to end.
            let live: Live = live.into_iter().filter(|it| self.is_live(it)).collect();
            let mut end = 0;
            let packed = live.iter().map(|&(_, extent)| {
                end += u32::from(extent.len);
                Extent { start: end - u32::from(extent.len), ..extent }
            });
            let packed: Extents = packed.collect();
            let (id, answer) =
                self.reads.start(byte_range(0..end), packed, &self.lanes, &mut self.space, &mut self.device);
            self.cleaning.reading.insert(id, (segment, live));
            answer.map(|answer| self.offer_to_cleaning(id, answer));
        }
    }

    pub(crate) fn offer_to_cleaning(&mut self, id: ReadId, answer: Answer) -> Option<Answer> {
        let Some((segment, live)) = self.cleaning.reading.remove(&id) else { return Some(answer) };
        let mut bytes = answer.ok()?;
        for (chunk, extent) in live {
            let payload = bytes.split_to(sector_bytes(extent.len.into()));
            if self.is_live(&(chunk, extent)) {
                self.put_in_background(chunk, byte_range(extent.span()).offset, &payload, Index(0));
            }
        }
        self.cleaning.moved.insert(segment, self.journal.issued());
        self.journal.hurry();
        None
    }

    fn is_live(&self, &(chunk, extent): &(ChunkId, Extent)) -> bool {
        self.state.map(chunk).extents(extent.span()).eq([extent])
    }
}
