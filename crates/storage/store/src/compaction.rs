//! Rewrites ragged extents: what is left of partly overwritten pieces, and writes of under a block.
//!
//! Whole pieces are never moved, since their space is reused where it lies. But a ragged extent pins
//! more than it holds, and without this a volume of tiny writes would take many times its size, on
//! the disk and in memory. A sweep of the leaves finds them, so there is no map from place to owner.
//!
//! Short gaps are filled with zeroes, which no trim will come back for. So the next rewrite of those
//! sectors leaves out the zeroes that no longer lie between data.

use std::collections::BTreeMap;

use bytes::Bytes;
use parvol_io::Disk;
use parvol_types::Index;

use crate::index::{LeafExtents, LeafKey};
use crate::layout::{BLOCK_SECTORS, Extent, Extents, Span, byte_range, sector_bytes};
use crate::reads::Answer;
use crate::{ReadId, Store};

/// A patch takes no extent of a piece that begins this far after its own start.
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
    /// The blocks of their pieces, less those that the other extents of those pieces will need.
    freed_blocks: u64,
}

impl Patch {
    /// The first in a leaf from a sector on.
    fn find(key: LeafKey, leaf: &LeafExtents, from: u32, has_parent: bool) -> Option<Self> {
        let mut extents = leaf.within(from..key.span().end).skip_while(|extent| extent.waste() == 0);
        let mut patch = Self { leaf: key, extents: [extents.next()?][..].into(), freed_blocks: 0 };
        let most_gap = if has_parent && !planted!(CompactionFillsGaps) { 0 } else { BLOCK_SECTORS - 1 };
        while let Some(extent) = extents.next().filter(|&extent| patch.takes(extent, most_gap)) {
            patch.extents.push(extent);
        }
        let mut pieces = patch.extents.clone();
        pieces.sort_unstable_by_key(|extent| extent.piece);
        pieces.dedup_by_key(|extent| extent.piece);
        patch.freed_blocks =
            pieces.into_iter().map(|extent| patch.share_of_piece(leaf, extent, most_gap)).sum();
        Some(patch)
    }

    /// A piece is freed only when all its extents have been rewritten, so the others' blocks come off its own.
    fn share_of_piece(&self, leaf: &LeafExtents, extent: Extent, most_gap: u32) -> u64 {
        let others: Vec<_> =
            leaf.parts_of_piece(extent).filter(|part| !self.span().contains(&part.start)).collect();
        let patches = others.chunk_by(|a, b| b.start - a.end() <= most_gap);
        let spans: Vec<_> = patches.map(|parts| parts[0].start..parts[parts.len() - 1].end()).collect();
        u64::from(extent.piece.run().len).saturating_sub(blocks_of(&spans))
    }

    fn span(&self) -> Span {
        self.extents[0].start..self.extents[self.extents.len() - 1].end()
    }

    fn takes(&self, extent: Extent, most_gap: u32) -> bool {
        let span = self.span();
        extent.waste() > 0
            && extent.start - span.end <= most_gap
            && extent.origin() < span.start + PATCH_SECTORS
    }

    fn blocks(&self) -> u64 {
        blocks_of(&[self.span()])
    }

    fn waste(&self) -> u64 {
        self.extents.iter().map(|extent| extent.waste()).sum()
    }

    /// Whether it is worth reading. A short rest of a piece may be only the zeroes that filled a gap.
    fn may_gain(&self) -> bool {
        let may_be_filler = |extent: &Extent| !extent.is_whole() && u32::from(extent.len) < BLOCK_SECTORS;
        self.gains(self.blocks()) || self.extents.iter().all(may_be_filler)
    }

    /// The parts of its payload to keep: all but the zeroes at its ends, and stretches of them that are as
    /// long as a block.
    fn data_spans(&self, payload: &[u8]) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        let sectors = self.span().zip(payload.chunks(sector_bytes(1)));
        for (sector, _) in sectors.filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0)) {
            match spans.last_mut().filter(|last| sector - last.end < BLOCK_SECTORS) {
                Some(last) => last.end = sector + 1,
                None => spans.push(sector..sector + 1),
            }
        }
        spans
    }

    /// Whether to have it in this many blocks saves space, or saves extents and costs no space.
    fn gains(&self, blocks: u64) -> bool {
        blocks <= self.freed_blocks && blocks < self.freed_blocks.max(self.extents.len() as u64)
    }
}

fn blocks_of(spans: &[Span]) -> u64 {
    spans.iter().map(|span| (span.len() as u64).div_ceil(BLOCK_SECTORS.into())).sum()
}

#[derive(Default)]
pub struct Compaction {
    /// The leaf and the sector at which the sweep goes on, if there is one.
    cursor: Option<(LeafKey, u32)>,
    reading: BTreeMap<ReadId, Patch>,
    /// How much of all the waste ever made has had its sweep. What that left must not start another.
    swept_sectors: u64,
    pub moved_bytes: u64,
}

impl<D: Disk> Store<D> {
    /// Whether a sweep can go on at once.
    pub(crate) fn can_compact(&self) -> bool {
        self.compaction.cursor.is_some_and(|(key, _)| !self.paging.is_loading(key))
            && self.compaction.reading.len() < PATCHES_IN_FLIGHT
            && self.write_queues.background_bytes() < BACKLOG_BYTES
            && self.write_queues.may_start_bulk()
            && self.may_borrow((2 * PATCH_SECTORS / BLOCK_SECTORS).into())
    }

    pub(crate) fn compact(&mut self) {
        // A patch whose leaf has been evicted is dropped, and the next sweep would only read it again.
        self.compaction.reading.values().for_each(|patch| self.state.index.keep_cached(patch.leaf));
        if self.compaction.cursor.is_none() && self.compaction.reading.is_empty() {
            let made = self.state.index.waste_sectors_made();
            let waste_sectors =
                self.state.index.totals().waste_sectors.min(made - self.compaction.swept_sectors);
            let waste = waste_sectors / u64::from(BLOCK_SECTORS);
            // Waste that is left alone for a while is often overwritten, so wait until it matters.
            let (total, used) = (self.space.total(), self.space.total() - self.space.free());
            if waste > (used / 3).min(self.writable_blocks()).max(total / 256) {
                (self.compaction.cursor, self.compaction.swept_sectors) = (Some(Default::default()), made);
            }
        }
        for _ in 0..STEPS_PER_TURN {
            if !self.can_compact() {
                break;
            }
            if let Some(patch) = self.next_patch().filter(Patch::may_gain) {
                self.read_patch(patch);
            }
        }
    }

    /// Looks in one leaf.
    fn next_patch(&mut self) -> Option<Patch> {
        let (from, sector) = self.compaction.cursor.take()?;
        let (key, leaf) = self.state.index.leaf_from(from)?;
        self.compaction.cursor = Some((LeafKey { first: key.span().end, ..key }, 0));
        if leaf.occupancy.waste_sectors == 0
            || leaf.failed_reads > 0
            || self.state.index.layer(key.layer).is_orphan
        {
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
                self.rewrite(&patch, &payload);
            }
            // It is left for another sweep.
            Ok(_) => {
                self.compaction.swept_sectors = self.compaction.swept_sectors.saturating_sub(patch.waste())
            }
            // Damage stays where it is, and so stays damage.
            Err(_) => {}
        }
        None
    }

    fn rewrite(&mut self, patch: &Patch, payload: &Bytes) {
        let (layer, whole) = (patch.leaf.layer, patch.span());
        // Above a parent no gap was filled, and zeroes hide what the parent holds.
        let has_parent = self.state.index.parent(layer).is_some();
        let spans = if has_parent { vec![whole.clone()] } else { patch.data_spans(payload) };
        if !patch.gains(blocks_of(&spans)) {
            return;
        }
        let mut done = whole.start;
        for span in spans.into_iter().chain(std::iter::once(whole.end..whole.end)) {
            if done < span.start {
                self.zero_layer(layer, done..span.start, Index(0));
            }
            done = span.end;
            let part =
                payload.slice(sector_bytes(span.start - whole.start)..sector_bytes(span.end - whole.start));
            if !part.is_empty() {
                self.compaction.moved_bytes += part.len() as u64;
                // Each new extent inherits the stamps of those that it replaces.
                self.put_in_background(layer, byte_range(span).offset, &part, Index(0));
            }
        }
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
