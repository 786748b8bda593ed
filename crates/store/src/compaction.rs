//! Rewrites ragged extents: what is left of partly overwritten pieces, and writes of under a block.
//!
//! Whole pieces are never moved, since their space is reused where it lies. But a ragged extent pins
//! more than it holds, and without this a volume of tiny writes would take many times its size, on
//! the disk and in memory. A sweep of the leaves finds them, so there is no map from place to owner.

use std::collections::BTreeMap;

use parvol_io::{Disk, Witness};
use parvol_types::Index;

use crate::index::{LeafExtents, LeafKey};
use crate::layout::{BLOCK_SECTORS, Extent, Extents, Span, blocks_for, byte_range};
use crate::reads::Answer;
use crate::{ReadId, Store};

/// A patch takes no more extents once it is this long.
const PATCH_SECTORS: u32 = 128;
const PATCHES_IN_FLIGHT: usize = 8;
/// It yields to installs, and never queues much that the journal would have to wait for.
const BACKLOG_BYTES: u64 = 256 << 10;
const STEPS_PER_TURN: usize = 32;

/// Ragged extents of one leaf that become one payload. Gaps of under a block between them are filled
/// with zeroes, unless the layer has a parent, which shows through them.
struct Patch {
    leaf: LeafKey,
    extents: Extents,
}

impl Patch {
    /// The first in a leaf from a sector on.
    fn find(key: LeafKey, leaf: &LeafExtents, from: u32, has_parent: bool) -> Option<Self> {
        let mut extents = leaf.within(from..key.span().end).skip_while(|extent| extent.waste() == 0);
        let mut patch = Self { leaf: key, extents: [extents.next()?][..].into() };
        let most_gap = if has_parent && !planted!(CompactionFillsGaps) { 0 } else { BLOCK_SECTORS - 1 };
        while let Some(extent) = extents.next().filter(|&extent| patch.takes(extent, most_gap)) {
            patch.extents.push(extent);
        }
        Some(patch)
    }

    fn span(&self) -> Span {
        self.extents[0].start..self.extents[self.extents.len() - 1].end()
    }

    fn takes(&self, extent: Extent, most_gap: u32) -> bool {
        let span = self.span();
        extent.waste() > 0 && extent.start - span.end <= most_gap && span.len() < PATCH_SECTORS as usize
    }

    fn blocks(&self) -> u64 {
        blocks_for(byte_range(self.span()).len)
    }

    fn waste(&self) -> u64 {
        self.extents.iter().map(|extent| extent.waste()).sum()
    }

    /// Whether it would take fewer blocks, or has more extents than blocks.
    fn gains(&self) -> bool {
        let mut runs: Vec<_> = self.extents.iter().map(|extent| extent.piece.run()).collect();
        runs.sort_unstable();
        runs.dedup();
        let pinned: u64 = runs.iter().map(|run| u64::from(run.len)).sum();
        self.blocks() < pinned.max(self.extents.len() as u64)
    }
}

#[derive(Default)]
pub struct Compaction {
    /// The leaf and the sector at which the sweep goes on, if there is one.
    cursor: Option<(LeafKey, u32)>,
    reading: BTreeMap<ReadId, Patch>,
    /// The waste that the last sweep could do nothing about, which must not start another.
    stubborn: u64,
    pub moved_bytes: u64,
}

impl<D: Disk, W: Witness> Store<D, W> {
    /// Whether a sweep can go on at once.
    pub(crate) fn can_compact(&self) -> bool {
        self.compaction.cursor.is_some_and(|(key, _)| !self.paging.is_loading(key))
            && self.compaction.reading.len() < PATCHES_IN_FLIGHT
            && self.lanes.background_bytes() < BACKLOG_BYTES
            && self.lanes.may_start_bulk()
            && self.may_borrow((2 * PATCH_SECTORS / BLOCK_SECTORS).into())
    }

    pub(crate) fn compact(&mut self) {
        // A patch whose leaf has been evicted is dropped, and the next sweep would only read it again.
        self.compaction.reading.values().for_each(|patch| self.state.index.keep_cached(patch.leaf));
        if self.compaction.cursor.is_none() && self.compaction.reading.is_empty() {
            let waste_sectors = self.state.index.totals().waste_sectors;
            self.compaction.stubborn = self.compaction.stubborn.min(waste_sectors);
            let waste = (waste_sectors - self.compaction.stubborn) / u64::from(BLOCK_SECTORS);
            // Waste that is left alone for a while is often overwritten, so wait until it matters.
            let (total, used) = (self.space.total(), self.space.total() - self.space.free());
            let left = self.room_blocks() + self.growth.limit_blocks(&self.space) - total;
            if waste > (used / 3).min(left).max(total / 256) {
                (self.compaction.cursor, self.compaction.stubborn) = (Some(Default::default()), 0);
            }
        }
        for _ in 0..STEPS_PER_TURN {
            if !self.can_compact() {
                break;
            }
            match self.next_patch() {
                Some(patch) if patch.gains() => self.read_patch(patch),
                Some(patch) => self.compaction.stubborn += patch.waste(),
                None => {}
            }
        }
    }

    /// Looks in one leaf.
    fn next_patch(&mut self) -> Option<Patch> {
        let (from, sector) = self.compaction.cursor.take()?;
        let (key, leaf) = self.state.index.leaf_from(from)?;
        self.compaction.cursor = Some((LeafKey { first: key.span().end, ..key }, 0));
        if leaf.occupancy.waste_sectors == 0 || self.state.index.layer(key.layer).is_orphan {
            return None;
        }
        let sector = if key == from { sector } else { 0 };
        let has_parent = self.state.index.parent(key.layer).is_some();
        let Some(extents) = self.settle_leaf(key) else {
            self.compaction.cursor = Some((key, sector));
            self.load(key);
            return None;
        };
        let patch = Patch::find(key, extents, sector, has_parent)?;
        self.compaction.cursor = Some((key, patch.span().end));
        Some(patch)
    }

    /// Takes the answer to a read if it is for a patch, and otherwise gives it back.
    pub(crate) fn offer_to_compaction(&mut self, id: ReadId, answer: Answer) -> Option<Answer> {
        let Some(patch) = self.compaction.reading.remove(&id) else { return Some(answer) };
        let is_same = |leaf: &LeafExtents| leaf.within(patch.span()).eq(patch.extents.iter().copied());
        let unchanged = !self.state.index.layer(patch.leaf.layer).is_orphan
            && self.settle_leaf(patch.leaf).is_some_and(is_same);
        match answer {
            Ok(payload) if unchanged && !self.failed && self.may_borrow(patch.blocks()) => {
                self.compaction.moved_bytes += payload.len() as u64;
                // Each new extent inherits the stamps of those that it replaces.
                self.put_in_background(patch.leaf.layer, byte_range(patch.span()).offset, &payload, Index(0));
            }
            Ok(_) => {}
            // Damage stays where it is, and so stays damage.
            Err(_) => self.compaction.stubborn += patch.waste(),
        }
        None
    }

    fn read_patch(&mut self, patch: Patch) {
        let (id, range, extents) = (self.reads.next_id(), byte_range(patch.span()), patch.extents.clone());
        self.compaction.reading.insert(id, patch);
        self.start_read(id, range, extents);
    }

    /// Half of the reserve is lent to compaction and to the index, which soon give back more (C11).
    pub(crate) fn may_borrow(&self, blocks: u64) -> bool {
        self.free_blocks() >= self.reserve_blocks() / 2 + blocks
    }
}
