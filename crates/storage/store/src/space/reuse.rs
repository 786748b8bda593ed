//! Puts a log append on the block that an earlier append's header had.
//!
//! A header is needed only until the journal describes its batch and all with lower numbers. Between two
//! payloads that stay, its block would then be a gap that no page fits, so each 4 KiB of a database's log
//! would cost 8 KiB of useful space.
//! Where space is short, the header therefore follows its payload, and the free blocks behind it are kept. A
//! later append starts on the header's block, so the run fills up with payloads alone.

use std::collections::VecDeque;

use super::{Pool, Space};
use crate::layout::{Run, SEGMENT_BLOCKS};

/// The most free blocks that are kept behind a header.
const MOST_KEPT_BLOCKS: u32 = 31;
/// Each run may be in a segment of its own, and recovery searches only so many.
const MOST_RUNS: usize = 32;

/// Runs that start with a header. They come from the reserved space, and every commit must go on naming them.
#[derive(Default)]
pub struct HeaderReuse {
    /// Each with the number of its header's batch.
    waiting: VecDeque<(u64, Run)>,
    /// Without the headers.
    waiting_blocks: u64,
    ready: Pool,
}

impl HeaderReuse {
    /// Keeps the header at `block` and some of `cursor`, if that follows it.
    pub fn keep(&mut self, block: u32, number: u64, cursor: &mut Run, space: &mut Space) {
        let follows = cursor.start == block + 1 && cursor.segment() == Run::block(block).segment();
        if follows && cursor.len > 0 && self.runs().count() < MOST_RUNS {
            let kept = cursor.take(MOST_KEPT_BLOCKS);
            space.pin(Run::block(block));
            self.waiting.push_back((number, Run { start: block, len: 1 + kept.len }));
            self.waiting_blocks += u64::from(kept.len);
        }
    }

    /// A run of at least this length whose header is no longer needed. Its pin passes to the caller.
    /// Shorter ones on the way are freed.
    pub fn next_run(&mut self, least_blocks: u32, space: &mut Space) -> Option<Run> {
        loop {
            let run = self.ready.take(SEGMENT_BLOCKS)?;
            if run.len >= least_blocks {
                return Some(run);
            }
            space.unpin(run);
        }
    }

    /// Recovery reads the header of every batch from `first_batch` on, so only earlier ones are free.
    pub fn committed(&mut self, first_batch: u64) {
        while let Some(&(_, run)) = self.waiting.front().filter(|(number, _)| *number < first_batch) {
            self.waiting.pop_front();
            self.waiting_blocks -= u64::from(run.len - 1);
            self.ready.add([run]);
        }
    }

    /// The blocks that [`Self::surrender`] would free.
    pub fn blocks(&self) -> u64 {
        self.waiting_blocks + self.ready.blocks()
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.waiting.iter().map(|&(_, run)| run).chain(self.ready.runs())
    }

    pub fn surrender(&mut self, space: &mut Space) {
        std::mem::take(self).runs().for_each(|run| space.unpin(run));
    }
}
