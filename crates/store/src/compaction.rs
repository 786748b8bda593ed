//! Rewrites ragged extents: what is left of partly overwritten pieces, and writes of under a block.
//!
//! Whole pieces are never moved, since their space is reused where it lies. But a ragged extent pins
//! more than it holds, and without this a volume of tiny writes would take many times its size, on
//! the disk and in memory. A sweep of the maps finds them, so there is no map from place to owner.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use parvol_io::{Disk, Witness};
use parvol_types::{ChunkId, Index};

use crate::layout::{BLOCK_SECTORS, CHUNK_SECTORS, Extent, Extents, Span, blocks_for, byte_range};
use crate::leaf::LEAF_SECTORS;
use crate::reads::Answer;
use crate::state::State;
use crate::{ReadId, Store};

/// A patch takes no more extents once it is this long.
const PATCH_SECTORS: u32 = 128;
const PATCHES_IN_FLIGHT: usize = 8;
/// It yields to installs, and never queues much that the journal would have to wait for.
const BACKLOG_BYTES: u64 = 256 << 10;
const EXTENTS_PER_TURN: usize = 1024;

/// Ragged extents that become one payload. Gaps of under a block between them are filled with zeroes.
struct Patch {
    chunk: ChunkId,
    extents: Extents,
}

impl Patch {
    fn span(&self) -> Span {
        self.extents[0].start..self.extents[self.extents.len() - 1].end()
    }

    fn takes(&self, extent: Extent) -> bool {
        let span = self.span();
        extent.waste() > 0 && extent.start - span.end < BLOCK_SECTORS && span.len() < PATCH_SECTORS as usize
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
        // The border of a leaf would cut it again.
        let uncut = self.extents.iter().skip(1).filter(|extent| !extent.start.is_multiple_of(LEAF_SECTORS));
        self.blocks() < pinned.max(1 + uncut.count() as u64)
    }
}

#[derive(Default)]
pub struct Compaction {
    /// Where the sweep goes on, if there is one.
    cursor: Option<(ChunkId, u32)>,
    reading: BTreeMap<ReadId, Patch>,
    /// The waste that the last sweep could do nothing about, which must not start another.
    stubborn: u64,
    pub moved_bytes: u64,
}

impl Compaction {
    /// The next patch, if there is one nearby. Counts the extents looked at in `work`.
    fn next_patch(&mut self, state: &State, work: &mut usize) -> Option<Patch> {
        let (chunk, from) = self.cursor?;
        let mut extents = state.map(chunk).extents(from..CHUNK_SECTORS);
        *work += 1;
        while let Some(first) = extents.next() {
            *work += 1;
            self.cursor = Some((chunk, first.end()));
            if first.waste() > 0 {
                let mut patch = Patch { chunk, extents: [first][..].into() };
                while let Some(extent) = extents.next().filter(|&extent| patch.takes(extent)) {
                    patch.extents.push(extent);
                }
                *work += patch.extents.len() + 8;
                self.cursor = Some((chunk, patch.span().end));
                return Some(patch);
            }
            if *work >= EXTENTS_PER_TURN {
                return None;
            }
        }
        self.cursor = state.chunks.range((Excluded(chunk), Unbounded)).next().map(|(&next, _)| (next, 0));
        None
    }
}

impl<D: Disk, W: Witness> Store<D, W> {
    /// Whether a sweep can go on at once.
    pub(crate) fn can_compact(&self) -> bool {
        self.compaction.cursor.is_some()
            && self.compaction.reading.len() < PATCHES_IN_FLIGHT
            && self.lanes.background_bytes() < BACKLOG_BYTES
            && self.may_borrow((2 * PATCH_SECTORS / BLOCK_SECTORS).into())
    }

    pub(crate) fn compact(&mut self) {
        if self.compaction.cursor.is_none() && self.compaction.reading.is_empty() {
            self.compaction.stubborn = self.compaction.stubborn.min(self.state.totals.waste_sectors);
            let waste =
                (self.state.totals.waste_sectors - self.compaction.stubborn) / u64::from(BLOCK_SECTORS);
            // Waste that is left alone for a while is often overwritten, so wait until it matters.
            let limit = self.growth.limit_blocks(&self.space);
            let left = self.room_blocks() + limit - self.space.total();
            if waste > (self.space.total() / 4).min(left).max(self.space.total() / 256) {
                self.compaction.cursor = self.state.chunks.keys().next().map(|&chunk| (chunk, 0));
                self.compaction.stubborn = 0;
            }
        }
        let mut work = 0;
        while work < EXTENTS_PER_TURN && self.can_compact() {
            match self.compaction.next_patch(&self.state, &mut work) {
                Some(patch) if patch.gains() => self.read_patch(patch),
                Some(patch) => self.compaction.stubborn += patch.waste(),
                None => {}
            }
        }
    }

    /// Takes the answer to a read if it is for a patch, and otherwise gives it back.
    pub(crate) fn offer_to_compaction(&mut self, id: ReadId, answer: Answer) -> Option<Answer> {
        let Some(patch) = self.compaction.reading.remove(&id) else { return Some(answer) };
        let unchanged = self.state.map(patch.chunk).extents(patch.span()).eq(patch.extents.iter().copied());
        match answer {
            Ok(payload) if unchanged && !self.failed && self.may_borrow(patch.blocks()) => {
                self.compaction.moved_bytes += payload.len() as u64;
                // Each new extent inherits the stamps of those that it replaces.
                self.put_in_background(patch.chunk, byte_range(patch.span()).offset, &payload, Index(0));
            }
            Ok(_) => {}
            // Damage stays where it is, and so stays damage.
            Err(_) => self.compaction.stubborn += patch.waste(),
        }
        None
    }

    fn read_patch(&mut self, patch: Patch) {
        let (range, extents) = (byte_range(patch.span()), patch.extents.clone());
        let (id, answer) = self.reads.start(range, extents, &self.lanes, &mut self.space, &mut self.device);
        self.compaction.reading.insert(id, patch);
        answer.map(|answer| self.offer_to_compaction(id, answer));
    }

    /// Half of the reserve is lent to compaction, which soon gives back more (C11).
    fn may_borrow(&self, blocks: u64) -> bool {
        self.free_blocks() >= self.reserve_blocks() / 2 + blocks
    }
}
