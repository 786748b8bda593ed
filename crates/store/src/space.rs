//! Which blocks are in use, and which free ones are best to write next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::layout::{PIECE_BLOCKS, Run, SEGMENT_BLOCKS};
use crate::record::Position;

/// Bounds the work of one turn of the event loop, even after a whole chunk is removed.
const RELEASES_PER_TURN: usize = 2048;
/// A turn takes on this many, and more only in proportion to a long queue. Every commit of the journal
/// frees hundreds, and a log append must not wait for them all.
const RELEASES_AT_LEISURE: usize = 16;

/// Is told what the state refers to.
pub trait Pins {
    fn pin(&mut self, run: Run);

    /// The state has dropped a reference, but a crash may bring it back until `position` is durable.
    fn release(&mut self, run: Run, position: Position);
}

/// For replay, whose references are counted once, at the end.
pub struct Uncounted;

impl Pins for Uncounted {
    fn pin(&mut self, _: Run) {}

    fn release(&mut self, _: Run, _: Position) {}
}

/// A block is free when nothing pins it: no entry, extent, journal page, read, write or [`Pool`].
#[derive(Default)]
pub struct Space {
    pins: Vec<u8>,
    /// The pins beyond what a byte can count.
    more_pins: BTreeMap<u32, u32>,
    free: u64,
    releases: VecDeque<(Position, Run)>,
    /// For each segment: 0 if it is full, else one more than the number of whole pieces that it can take.
    ranks: Vec<u8>,
    ranked: BTreeSet<(u8, Reverse<u32>)>,
    stale_ranks: BTreeSet<u32>,
    /// How many whole pieces all segments can take.
    pieces: u64,
}

impl Space {
    pub fn total(&self) -> u64 {
        self.pins.len() as u64
    }

    pub fn free(&self) -> u64 {
        self.free
    }

    /// About how many free blocks are in gaps too short for a whole piece.
    pub fn slivers(&self) -> u64 {
        self.free.saturating_sub(self.pieces * u64::from(PIECE_BLOCKS))
    }

    /// Adds free blocks at the end.
    pub fn grow_to(&mut self, blocks: u32) {
        let old = self.pins.len() as u32;
        if blocks as usize > self.pins.capacity() {
            // Doubling would cost a byte for each block of a second disk.
            self.pins.reserve_exact((blocks - old).max(old / 16) as usize);
        }
        self.pins.resize(blocks as usize, 0);
        self.free += u64::from(blocks - old);
        self.ranks.resize(blocks.div_ceil(SEGMENT_BLOCKS) as usize, 0);
        self.stale_ranks.extend(old / SEGMENT_BLOCKS..self.ranks.len() as u32);
    }

    pub fn unpin(&mut self, run: Run) {
        for block in run.start..run.end() {
            let pins = &mut self.pins[block as usize];
            if *pins == u8::MAX
                && let Some(more) = self.more_pins.remove(&block)
            {
                self.more_pins.extend((more > 1).then(|| (block, more - 1)));
                continue;
            }
            *pins = pins.checked_sub(1).expect("a block is unpinned only as often as it was pinned");
            if *pins == 0 {
                self.free += 1;
                self.stale_ranks.insert(block / SEGMENT_BLOCKS);
            }
        }
    }

    /// Whether [`Self::reclaim`] has work to do.
    pub fn can_reclaim(&self, durable: Position) -> bool {
        self.releases.front().is_some_and(|&(position, _)| position <= durable)
    }

    /// Unpins some of what no crash can bring back.
    pub fn reclaim(&mut self, durable: Position) {
        for _ in 0..(self.releases.len() / 256).clamp(RELEASES_AT_LEISURE, RELEASES_PER_TURN) {
            let Some(&(_, run)) = self.releases.front().filter(|_| self.can_reclaim(durable)) else { break };
            self.releases.pop_front();
            self.unpin(run);
        }
        if self.releases.is_empty() {
            self.releases.shrink_to(RELEASES_PER_TURN);
        }
        self.rank();
    }

    /// Pins about `most` free blocks, or fewer, in the segment that has the most room for pieces.
    /// Gaps too short for a whole piece are left to grow, until there are no others.
    pub fn claim(&mut self, most: u32) -> Vec<Run> {
        self.rank();
        let Some(&(rank, Reverse(segment))) = self.ranked.last() else { return Vec::new() };
        let least = if rank > 1 { PIECE_BLOCKS } else { 1 };
        let mut left = most;
        let mut runs = Vec::new();
        for mut gap in self.gaps(segment).filter(|gap| gap.len >= least) {
            let run = gap.take(left.max(least));
            runs.push(run);
            left = left.saturating_sub(run.len);
            if left == 0 {
                break;
            }
        }
        runs.iter().for_each(|&run| self.pin(run));
        runs
    }

    fn gaps(&self, segment: u32) -> impl Iterator<Item = Run> {
        let mut start = segment * SEGMENT_BLOCKS;
        let end = self.pins.len().min((start + SEGMENT_BLOCKS) as usize);
        self.pins[start as usize..end].chunk_by(|a, b| (*a == 0) == (*b == 0)).filter_map(move |alike| {
            let run = Run { start, len: alike.len() as u32 };
            start = run.end();
            (alike[0] == 0).then_some(run)
        })
    }

    fn rank(&mut self) {
        while let Some(segment) = self.stale_ranks.pop_first() {
            let pieces = self.gaps(segment).map(|gap| (gap.len / PIECE_BLOCKS) as u8).reduce(|a, b| a + b);
            let rank = pieces.map_or(0, |pieces| pieces + 1);
            let old = std::mem::replace(&mut self.ranks[segment as usize], rank);
            if old != rank {
                self.pieces += u64::from(rank.saturating_sub(1));
                self.pieces -= u64::from(old.saturating_sub(1));
                self.ranked.remove(&(old, Reverse(segment)));
                self.ranked.extend((rank > 0).then_some((rank, Reverse(segment))));
            }
        }
    }
}

impl Pins for Space {
    fn pin(&mut self, run: Run) {
        let mut stale = None;
        for block in run.start..run.end() {
            let pins = &mut self.pins[block as usize];
            if *pins == 0 {
                self.free -= 1;
                let segment = block / SEGMENT_BLOCKS;
                if stale.replace(segment) != Some(segment) {
                    self.stale_ranks.insert(segment);
                }
            }
            match pins.checked_add(1) {
                Some(more) => *pins = more,
                None => *self.more_pins.entry(block).or_default() += 1,
            }
        }
    }

    fn release(&mut self, run: Run, position: Position) {
        self.releases.push_back((position, run));
    }
}

/// Claimed blocks that one writer will use in order, so that its writes join up.
#[derive(Default)]
pub struct Pool {
    runs: VecDeque<Run>,
    blocks: u64,
}

impl Pool {
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().copied()
    }

    pub fn add(&mut self, runs: impl IntoIterator<Item = Run>) {
        for run in runs {
            self.blocks += u64::from(run.len);
            self.runs.push_back(run);
        }
    }

    /// Up to `blocks` of the first run. Their pin passes to the caller.
    pub fn take(&mut self, blocks: u32) -> Option<Run> {
        let first = self.runs.front_mut()?;
        let run = first.take(blocks);
        if first.len == 0 {
            self.runs.pop_front();
        }
        self.blocks -= u64::from(run.len);
        Some(run)
    }

    /// Like [`Self::take`], but an empty pool first claims up to `most`, or less if space is short.
    pub fn take_or_claim(&mut self, blocks: u32, most: u32, space: &mut Space) -> Option<Run> {
        if self.runs.is_empty() {
            self.add(space.claim((space.free() / 16).clamp(1, most.into()) as u32));
        }
        self.take(blocks)
    }

    pub fn surrender(&mut self, space: &mut Space) {
        std::mem::take(self).runs.into_iter().for_each(|run| space.unpin(run));
    }
}
