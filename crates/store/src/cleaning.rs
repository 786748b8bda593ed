//! A trial: keeps segments empty by moving their live pieces, so that every batch is one write.
//!
//! The owners of a segment's pieces are remembered in memory only, which is enough to measure it.
//! Survivors go to the background lane, apart from new writes.

use std::collections::BTreeMap;

use parvol_io::{Disk, Witness};
use parvol_types::{Index, Range};

use crate::index::{LEAF_SECTORS, LayerId, LeafKey};
use crate::layout::{Extent, Extents, SEGMENT_BLOCKS, byte_range, sector_bytes};
use crate::reads::Answer;
use crate::{ReadId, Store};

const EMPTY_SEGMENTS: u32 = 128;
const VICTIMS_IN_FLIGHT: usize = 4;
const CANDIDATES: u32 = 256;

#[derive(Default)]
pub struct Cleaning {
    /// For each segment, where its pieces were put, and the count of puts when the last was.
    owners: BTreeMap<u32, (Vec<(LayerId, Extent)>, u64)>,
    puts: u64,
    next_candidate: u32,
    reading: BTreeMap<ReadId, Vec<(LayerId, Extent)>>,
}

impl Cleaning {
    pub fn note_put(&mut self, layer: LayerId, extents: &Extents) {
        for &extent in extents {
            self.puts += 1;
            let (owners, last) = self.owners.entry(extent.piece.run().segment()).or_default();
            owners.push((layer, extent));
            *last = self.puts;
        }
    }
}

impl<D: Disk, W: Witness> Store<D, W> {
    fn is_live(&mut self, layer: LayerId, extent: Extent) -> bool {
        let key = LeafKey { layer, first: extent.start - extent.start % LEAF_SECTORS };
        let is_it = |found: Extent| found.piece == extent.piece && found.is_whole();
        self.settle_leaf(key).is_some_and(|leaf| leaf.within(extent.span()).any(is_it))
    }

    pub(crate) fn clean(&mut self) {
        let is_short = self.space.empty_segments() < EMPTY_SEGMENTS
            && u64::from(self.space.written()) == self.space.total();
        if !is_short
            || self.space.total() < self.growth.limit_blocks(&self.space)
            || self.cleaning.reading.len() >= VICTIMS_IN_FLIGHT
            || self.lanes.background_bytes() > 1 << 20
            || !self.lanes.may_start_bulk()
            || !self.may_borrow(1024)
        {
            return;
        }
        // The cost and benefit of the log-structured file system, over a sample of the segments.
        let (segments, first) = (self.space.written() / SEGMENT_BLOCKS, self.cleaning.next_candidate);
        self.cleaning.next_candidate = (first + CANDIDATES) % segments;
        let score = |segment: u32| {
            let age = self.cleaning.puts - self.cleaning.owners.get(&segment)?.1;
            let used = u64::from(self.space.used_in(segment));
            (used > 0 && age > 4096).then(|| ((256 - used) * age.isqrt() * 256 / (256 + used), segment))
        };
        let Some((_, victim)) = (first..first + CANDIDATES).filter_map(|at| score(at % segments)).max()
        else {
            return;
        };
        let (mut live, _) = self.cleaning.owners.remove(&victim).expect("it has a score");
        live.retain(|&(layer, extent)| self.is_live(layer, extent));
        let mut end = 0;
        let packed = live.iter().map(|&(_, extent)| {
            end += u32::from(extent.len);
            Extent { start: end - u32::from(extent.len), ..extent }
        });
        let packed: Extents = packed.collect();
        let id = self.reads.next_id();
        self.cleaning.reading.insert(id, live);
        self.start_read(id, Range::new(0, sector_bytes(end) as u64), packed);
    }

    pub(crate) fn offer_to_cleaning(&mut self, id: ReadId, answer: Answer) -> Option<Answer> {
        let Some(live) = self.cleaning.reading.remove(&id) else { return Some(answer) };
        let mut bytes = answer.ok()?;
        for (layer, extent) in live {
            let payload = bytes.split_to(sector_bytes(extent.len.into()));
            if self.is_live(layer, extent) {
                self.put_in_background(layer, byte_range(extent.span()).offset, &payload, Index(0));
            }
        }
        None
    }
}
