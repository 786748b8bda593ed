//! Free space that the journal has named in advance, so that recovery knows where to look for batches.

use parvol_types::limits::{RESERVED_SPACE_BYTES, RESERVED_SPACE_SEGMENTS};

use super::{Pool, Space, WriteSize};
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS};

/// Less than this is not worth a commit.
const LEAST_REFILL_BLOCKS: u64 = 16;
/// Short writes get this fraction of the reserved space.
const SHORT_DIVISOR: u64 = 8;

/// The reserved space of one size of write.
#[derive(Default)]
struct Share {
    /// Named by the last durable commit, and by any in flight.
    named: Pool,
    /// Usable once the next commit to finish has done so.
    coming: Pool,
    /// Half of what it had after the last refill. Short runs may keep that far below its goal.
    low_blocks: u64,
}

impl Share {
    fn blocks(&self) -> u64 {
        self.named.blocks() + self.coming.blocks()
    }

    fn runs(&self) -> impl Iterator<Item = Run> {
        self.named.runs().chain(self.coming.runs())
    }

    /// How many claims its runs came from, counting neighbours in one segment as one.
    fn segments(&self) -> usize {
        let mut last = None;
        self.runs().filter(|run| last.replace(run.segment()) != Some(run.segment())).count()
    }
}

#[derive(Default)]
pub struct ReservedSpace {
    /// Indexed by [`WriteSize`].
    shares: [Share; 2],
    last_goal: u64,
}

impl ReservedSpace {
    pub fn blocks(&self) -> u64 {
        self.shares.iter().map(Share::blocks).sum()
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.shares.iter().flat_map(Share::runs)
    }

    /// A short write may take from the share of long ones.
    pub fn next_run(&mut self, size: WriteSize) -> Option<Run> {
        self.shares[size as usize..].iter_mut().find_map(|share| share.named.take(SEGMENT_BLOCKS))
    }

    /// Whether [`Self::next_run`] would give one.
    pub fn has_run(&self, size: WriteSize) -> bool {
        self.shares[size as usize..].iter().any(|share| share.named.blocks() > 0)
    }

    /// Whether it should be refilled now, and not with the next commit that is due anyway. `spare` is
    /// the free space beyond the reserve.
    pub fn is_low(&self, spare: u64) -> bool {
        self.shares.iter().any(|share| share.blocks() < share.low_blocks)
            || self.goal(spare) > 2 * self.last_goal + LEAST_REFILL_BLOCKS
    }

    fn goal(&self, spare: u64) -> u64 {
        ((spare + self.blocks()) / 3).min(RESERVED_SPACE_BYTES / BLOCK_BYTES)
    }

    /// Claims space for the commit that is about to start to name, beside `segments` that it must
    /// name already. `spare` is the free space beyond the reserve. True if it got any.
    pub fn refill(&mut self, spare: u64, mut segments: usize, space: &mut Space) -> bool {
        let goal = self.goal(spare);
        self.last_goal = goal;
        let short_goal = (goal / SHORT_DIVISOR).max(4 * LEAST_REFILL_BLOCKS).min(goal / 2);
        let goals = [(WriteSize::Short, short_goal), (WriteSize::Long, goal - short_goal)];
        // One share may be above its goal, since the goals fall as the disk fills.
        let mut shortfall = goal.saturating_sub(self.blocks());
        for (share, (size, goal)) in self.shares.iter_mut().zip(goals) {
            let (before, most) = (share.blocks(), goal.min(share.blocks() + shortfall));
            let most_segments = RESERVED_SPACE_SEGMENTS.min(match size {
                WriteSize::Short => {
                    segments
                        + (RESERVED_SPACE_SEGMENTS / SHORT_DIVISOR as usize).saturating_sub(share.segments())
                }
                WriteSize::Long => RESERVED_SPACE_SEGMENTS,
            });
            while segments < most_segments && share.blocks() + LEAST_REFILL_BLOCKS <= most {
                // A whole segment if it can be spared, since writes join up only within a run.
                share.coming.add(
                    space.claim((goal / 4).clamp(LEAST_REFILL_BLOCKS, SEGMENT_BLOCKS.into()) as u32, size),
                );
                segments += 1;
            }
            shortfall = shortfall.saturating_sub(share.blocks() - before);
            share.low_blocks = share.blocks() / 2;
        }
        self.shares.iter().any(|share| share.coming.blocks() > 0)
    }

    pub fn committed(&mut self) {
        self.shares.iter_mut().for_each(|share| share.named.add(std::mem::take(&mut share.coming).runs()));
    }

    pub fn surrender(&mut self, space: &mut Space) {
        for mut share in std::mem::take(self).shares {
            share.named.surrender(space);
            share.coming.surrender(space);
        }
    }
}
