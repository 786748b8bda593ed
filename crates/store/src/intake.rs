//! Free space that the journal has named in advance, so that recovery knows where to look for batches.

use parvol_types::limits::{INTAKE_BYTES, INTAKE_SEGMENTS};

use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS};
use crate::space::{Pool, Space};

/// Less than this is not worth a commit.
const LEAST_REFILL_BLOCKS: u64 = 16;

#[derive(Default)]
pub struct Intake {
    /// Named by the last durable commit, and by any in flight.
    named: Pool,
    /// Usable once the next commit to finish has done so.
    coming: Pool,
}

impl Intake {
    pub fn blocks(&self) -> u64 {
        self.named.blocks() + self.coming.blocks()
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.named.runs().chain(self.coming.runs())
    }

    pub fn next_run(&mut self) -> Option<Run> {
        self.named.take(SEGMENT_BLOCKS)
    }

    /// Whether it should be refilled now, and not with the next commit that is due anyway. `spare` is
    /// the free space beyond the reserve.
    pub fn is_low(&self, spare: u64) -> bool {
        self.blocks() < self.goal(spare) / 2 && self.shortfall(spare) > 0
    }

    /// Claims space for the commit that is about to start to name, beside `segments` that it must
    /// name already. True if it got any.
    pub fn refill(&mut self, spare: u64, segments: usize, space: &mut Space) -> bool {
        let goal = self.coming.blocks() + self.shortfall(spare);
        for _ in segments..INTAKE_SEGMENTS {
            if self.coming.blocks() >= goal {
                break;
            }
            // A whole segment if it can be spared, since writes join up only within a run.
            self.coming.add(space.claim((spare / 4).min(SEGMENT_BLOCKS.into()) as u32));
        }
        self.coming.blocks() > 0
    }

    pub fn committed(&mut self) {
        self.named.add(std::mem::take(&mut self.coming).runs());
    }

    pub fn surrender(&mut self, space: &mut Space) {
        self.named.surrender(space);
        self.coming.surrender(space);
    }

    fn goal(&self, spare: u64) -> u64 {
        ((spare + self.blocks()) / 3).min(INTAKE_BYTES / BLOCK_BYTES)
    }

    fn shortfall(&self, spare: u64) -> u64 {
        Some(self.goal(spare).saturating_sub(self.blocks()))
            .filter(|&n| n >= LEAST_REFILL_BLOCKS)
            .unwrap_or(0)
    }
}
