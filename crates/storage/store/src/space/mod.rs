//! Which blocks are in use, and which free ones are best to write next.
//!
//! A disk charges for each operation, so a batch should be one write. New data therefore goes into
//! the longest runs of free blocks. Short gaps are left alone until they have grown together.
//!
//! The end of the file may be *fresh*: allocated and never written. A synced write there also
//! commits the file system's own journal, which a long write can afford and a log append cannot.

mod counts;
mod growth;
mod max_tree;
mod pool;
mod reserved_space;
mod reuse;
mod sparse_array;

use std::collections::{BTreeSet, VecDeque};

pub use self::counts::{Counts, WORD_BLOCKS};
pub use self::growth::Growth;
use self::max_tree::MaxTree;
pub use self::pool::Pool;
pub use self::reserved_space::ReservedSpace;
pub use self::reuse::HeaderReuse;
use crate::layout::{PIECE_BLOCKS, Run, SEGMENT_BLOCKS};
use crate::record::Position;

/// Bounds the work of one turn of the event loop.
const RELEASES_PER_TURN: usize = 256;
/// A turn frees this many runs, and more only in proportion to a long queue. Every commit of the journal
/// frees hundreds, and a log append must not wait for them all.
const LEAST_RELEASES_PER_TURN: usize = 16;
/// While there is fresh space, this many written, empty segments are kept for short writes.
const READY_SEGMENTS: u32 = 8;

/// What a claim is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteSize {
    /// Log appends and metadata, which should avoid fresh space.
    #[default]
    Short,
    Long,
}

/// A block is free when nothing pins it: no entry, leaf, journal page, read, write or [`Pool`].
#[derive(Default)]
pub struct Space {
    pins: Counts,
    total: u32,
    /// The blocks from here on are fresh.
    written: u32,
    releases: VecDeque<(Position, Run)>,
    /// See [`Self::released_blocks`].
    released_blocks: u64,
    /// For each segment, its longest run of free blocks that are not fresh.
    longest: MaxTree,
    /// The segments for which that is out of date.
    stale: BTreeSet<u32>,
    empty_segments: u32,
}

impl Space {
    /// Everything that is in use must be counted in `pins`, and lie before `written`.
    pub fn new(pins: Counts, written: u32, total: u32) -> Self {
        let mut space = Self { pins, total, written, ..Self::default() };
        (0..written.div_ceil(SEGMENT_BLOCKS)).for_each(|segment| space.measure(segment));
        space
    }

    pub fn total(&self) -> u64 {
        self.total.into()
    }

    pub fn written(&self) -> u32 {
        self.written
    }

    pub fn free(&self) -> u64 {
        self.total() - self.pins.used()
    }

    /// Whether so little is free that runs of free blocks are short.
    pub fn is_tight(&self) -> bool {
        self.free() < self.total() / 3
    }

    /// Adds free blocks at the end. They are fresh unless `are_written` and none before them is.
    pub fn grow_to(&mut self, total: u32, are_written: bool) {
        if are_written && self.written == self.total {
            self.stale.extend(self.written / SEGMENT_BLOCKS..total.div_ceil(SEGMENT_BLOCKS));
            self.written = total;
        }
        self.total = total;
    }

    pub fn pin(&mut self, run: Run) {
        // A block that is already in use changes no run of free blocks.
        let used = self.pins.used();
        self.pins.add(run);
        if self.pins.used() > used {
            self.note_change(run);
        }
    }

    /// Pins a block that may lie beyond what the journal knows to be written, or allocated.
    pub fn pin_written(&mut self, block: u32) {
        self.stale.extend(self.written / SEGMENT_BLOCKS..=block / SEGMENT_BLOCKS);
        self.written = self.written.max(block + 1);
        self.total = self.total.max(self.written);
        self.pin(Run::block(block));
    }

    pub fn is_free(&self, block: u32) -> bool {
        self.pins.get(block) == 0
    }

    pub fn unpin(&mut self, run: Run) {
        if self.pins.subtract(run) > 0 {
            self.note_change(run);
        }
    }

    /// The state has dropped a reference, but a crash may bring it back until `position` is durable.
    pub fn release(&mut self, run: Run, position: Position) {
        let position = if planted!(ReuseBeforeDurable) { Position(0) } else { position };
        self.releases.push_back((position, run));
        self.released_blocks += u64::from(run.len);
    }

    /// At most how many blocks will be freed by what has been released since the last [`Self::note_commit`].
    pub fn released_blocks(&self) -> u64 {
        self.released_blocks
    }

    pub fn note_commit(&mut self) {
        self.released_blocks = 0;
    }

    /// How many releases have yet to free their blocks.
    pub fn pending_releases(&self) -> usize {
        self.releases.len()
    }

    /// Whether [`Self::reclaim`] has work to do.
    pub fn can_reclaim(&self, durable: Position) -> bool {
        self.releases.front().is_some_and(|&(position, _)| position <= durable)
    }

    /// Unpins some of what no crash can bring back.
    pub fn reclaim(&mut self, durable: Position) {
        for _ in 0..(self.releases.len() / 64).clamp(LEAST_RELEASES_PER_TURN, RELEASES_PER_TURN) {
            let Some(&(_, run)) = self.releases.front().filter(|(position, _)| *position <= durable) else {
                break;
            };
            self.releases.pop_front();
            self.unpin(run);
        }
        self.measure_stale();
    }

    /// Pins about `most` free blocks, or fewer, all in one segment.
    pub fn claim(&mut self, most: u32, size: WriteSize) -> Vec<Run> {
        self.measure_stale();
        let longest = u32::from(self.longest.max());
        let prefers_fresh = match size {
            WriteSize::Short => longest < PIECE_BLOCKS,
            WriteSize::Long => self.empty_segments <= READY_SEGMENTS,
        };
        if prefers_fresh && self.written < self.total {
            return vec![self.claim_fresh(most.max(PIECE_BLOCKS))];
        }
        let wanted = longest.min(most.max(PIECE_BLOCKS));
        if wanted == 0 {
            return Vec::new();
        }
        // Runs that are nearly as long come too, since recovery has to search each segment that is used.
        let least = if wanted < PIECE_BLOCKS {
            1
        } else {
            (wanted * 2 / 3).next_multiple_of(PIECE_BLOCKS).min(wanted)
        };
        let segment = self.longest.first_at_least(wanted as u16) as u32;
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

    /// The segments from which claims of `most` blocks would come, in that order, if the file grew to `file_blocks`.
    pub fn next_segments(&self, most: u32, file_blocks: u32) -> impl Iterator<Item = u32> {
        let wanted = self.longest.max().clamp(1, most as u16);
        (0..file_blocks.div_ceil(SEGMENT_BLOCKS)).filter(move |&segment| {
            segment >= self.written / SEGMENT_BLOCKS || self.longest.get(segment as usize) >= wanted
        })
    }

    /// Pins the first fresh blocks, of which there must be some, up to the end of their segment.
    pub fn claim_fresh(&mut self, most: u32) -> Run {
        let len = most.min(self.total - self.written).min(SEGMENT_BLOCKS - self.written % SEGMENT_BLOCKS);
        let run = Run { start: self.written, len };
        self.written = run.end();
        self.pin(run);
        run
    }

    /// Whether fresh space should be zeroed, so that short writes have somewhere to go.
    pub fn wants_zeroing(&self) -> bool {
        self.written < self.total && self.empty_segments < READY_SEGMENTS / 2
    }

    fn note_change(&mut self, run: Run) {
        self.stale.extend(run.segment()..=(run.end() - 1) / SEGMENT_BLOCKS);
    }

    /// The runs of free blocks in a segment, without the fresh ones.
    fn gaps(&self, segment: u32) -> impl Iterator<Item = Run> {
        let (mut block, end) = (segment * SEGMENT_BLOCKS, self.written.min((segment + 1) * SEGMENT_BLOCKS));
        let skip = move |mut block: u32, is_used: bool| {
            while block < end {
                let word = self.pins.word((block / WORD_BLOCKS) as usize);
                let others = (if is_used { !word } else { word }) >> (block % WORD_BLOCKS);
                if others != 0 {
                    return end.min(block + others.trailing_zeros());
                }
                block = (block + 1).next_multiple_of(WORD_BLOCKS);
            }
            end
        };
        std::iter::from_fn(move || {
            let start = skip(block, true);
            block = skip(start, false);
            (start < block).then_some(Run { start, len: block - start })
        })
    }

    fn measure_stale(&mut self) {
        while let Some(segment) = self.stale.pop_first() {
            self.measure(segment);
        }
    }

    fn measure(&mut self, segment: u32) {
        let longest = self.gaps(segment).map(|gap| gap.len).max().unwrap_or(0);
        let old = self.longest.set(segment as usize, longest as u16);
        self.empty_segments += u32::from(longest == SEGMENT_BLOCKS);
        self.empty_segments -= u32::from(u32::from(old) == SEGMENT_BLOCKS);
    }
}
