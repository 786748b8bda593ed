//! Blocks that are claimed and not yet used.

use std::collections::VecDeque;

use super::{Space, WriteSize};
use crate::layout::Run;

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
    pub fn take_or_claim(
        &mut self,
        blocks: u32,
        most: u32,
        size: WriteSize,
        space: &mut Space,
    ) -> Option<Run> {
        if self.runs.is_empty() {
            self.add(space.claim((space.free() / 16).clamp(1, most.into()) as u32, size));
        }
        self.take(blocks)
    }

    pub fn surrender(&mut self, space: &mut Space) {
        std::mem::take(self).runs.into_iter().for_each(|run| space.unpin(run));
    }
}
