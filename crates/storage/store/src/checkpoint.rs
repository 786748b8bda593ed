//! Keeps the journal short by repeating the state in it, a slice at a time.
//!
//! When a sweep has repeated everything, the pages before it are not needed. A sweep starts when the
//! journal is twice the size of the state, or has grown by a fixed amount, and advances in step with
//! other records. So its cost follows the rate of change, not the size of the index.

use parvol_io::Disk;
use parvol_types::Time;
use parvol_types::limits::JOURNAL_BACKLOG_BYTES;
use parvol_types::version::Level;

use crate::device::{Device, Purpose};
use crate::journal::Journal;
use crate::layout::{BLOCK_BYTES, blocks_for};
use crate::page::Link;
use crate::record::{Position, Record, encode};
use crate::space::Space;
use crate::state::State;
use crate::superblock::{COPIES, Superblock};
use crate::sweep::Cursor;

/// A sweep adds this many bytes to the journal for each byte of other records.
const PACE: u64 = 3;
/// The same on a store that [is cramped](is_cramped).
const CRAMPED_PACE: u64 = 16;
/// The reserve holds this many bytes for each byte of state: both copies of a journal that is four times as long.
pub const RESERVE_FACTOR: u64 = 8;
/// A sweep adds at least this much to each commit.
const LEAST_COMMIT_BYTES: u64 = 32 << 10;
/// What it adds in one turn of the event loop, unless it is far behind.
const SLICE_BYTES: u64 = 2 << 10;
/// The most that the journal grows between sweeps, which bounds the time that a restart takes.
const MOST_GROWTH_PAGES: u64 = 8192;
/// Allowances beyond this, which are those of 128 replicas, stand in for the journal's slack.
const LARGE_ALLOWANCE_PAGES: u64 = 512;

/// Comes with each slice, so that a node that keeps crashing still finishes its sweep.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub start: Link,
    pub cursor: Cursor,
}

enum Phase {
    Idle,
    Sweeping(Progress),
    /// The superblock is to be written once the journal is durable up to its `whole_at`.
    Swept(Superblock),
    /// The copies are written in turn, so that power loss can tear only one.
    Publishing {
        superblock: Superblock,
        copy: usize,
        in_flight: bool,
    },
}

pub struct Checkpoints {
    published: Superblock,
    phase: Phase,
    /// What the superblocks are to say once no sweep is under way.
    wanted_level: Level,
    requested: bool,
    /// How much the sweep has yet to add, and the journal's length when that was worked out.
    owed_bytes: u64,
    counted_bytes: u64,
}

/// How many pages the journal may have beyond twice the state, so that a small state is not swept all
/// the time.
fn slack_pages(space: &Space) -> u64 {
    (space.total() / 128).clamp(16, 2048)
}

/// The part of that slack which has room of its own in the reserve. With many chunks the rest fits in what their states
/// leave of their allowances, and [shrinks](is_due) if they use those up.
fn reserved_slack_pages(allowed_bytes: u64, space: &Space) -> u64 {
    slack_pages(space).saturating_sub(blocks_for(allowed_bytes).saturating_sub(LARGE_ALLOWANCE_PAGES))
}

/// The part of the reserve that does not depend on the state.
fn spare_blocks(space: &Space) -> u64 {
    (space.total() / 32).clamp(160, 16384)
}

/// How many bytes of records may wait to be written, if `room_blocks` are free beyond the reserve.
///
/// A sweep's slices wait behind them, so each can come to be in the journal's two mirrors for two sweeps. Half
/// of the spare blocks covers that on a full disk.
pub fn backlog_limit_bytes(space: &Space, room_blocks: u64) -> u64 {
    ((spare_blocks(space) / 2 + room_blocks) / 4 * BLOCK_BYTES).min(JOURNAL_BACKLOG_BYTES)
}

/// About how much of the reserve is there for this many bytes of state.
pub fn reserve_blocks_for(state_bytes: u64) -> u64 {
    RESERVE_FACTOR * state_bytes / BLOCK_BYTES
}

/// How much of the reserve must stay free when a trim adds to the state.
pub fn trim_floor_blocks(reserve_blocks: u64) -> u64 {
    reserve_blocks / 3 * 2
}

/// The free blocks that the journal may need. At its longest it holds twice the state, then a
/// sweep, and half as much again that came in meanwhile.
fn reserve_blocks(state_bytes: u64, allowed_bytes: u64, journal_blocks: u64, space: &Space) -> u64 {
    let longest_blocks =
        RESERVE_FACTOR * blocks_for(state_bytes) + 4 * reserved_slack_pages(allowed_bytes, space);
    longest_blocks.saturating_sub(journal_blocks) + spare_blocks(space)
}

/// Whether so little is free that the journal should be as short as it can. The state can grow on a full disk,
/// where the reserve cannot.
fn is_cramped(state: &State, space: &Space) -> bool {
    space.free() < 4 * blocks_for(state.checkpoint_bytes()) + 64
}

impl Checkpoints {
    /// For a new disk, whose superblock follows its first commit.
    pub fn unpublished(superblock: Superblock) -> Self {
        Self { phase: Phase::Swept(superblock), ..Self::resume(superblock, None) }
    }

    pub fn resume(published: Superblock, progress: Option<Progress>) -> Self {
        let phase = progress.map_or(Phase::Idle, Phase::Sweeping);
        Self {
            published,
            phase,
            wanted_level: published.level,
            requested: false,
            owed_bytes: 0,
            counted_bytes: 0,
        }
    }

    pub fn request(&mut self) {
        self.requested = true;
    }

    pub fn level(&self) -> Level {
        self.published.level
    }

    pub fn raise_level(&mut self, level: Level) {
        self.wanted_level = self.wanted_level.max(level);
    }

    /// Whether a commit is needed just to get a sweep started.
    pub fn wants_commit(&self) -> bool {
        self.requested && matches!(self.phase, Phase::Idle)
    }

    /// Whether a sweep is durable, and only the superblock has yet to say so.
    pub fn is_publishing(&self) -> bool {
        matches!(self.phase, Phase::Publishing { .. })
    }

    /// The free blocks that the journal may need, also for the records that wait.
    pub fn reserve_blocks(&self, state: &State, journal: &Journal, space: &Space) -> u64 {
        reserve_blocks(state.charged_bytes(), state.allowed_bytes(), journal.blocks(), space)
            + 2 * blocks_for(journal.backlog_bytes())
    }

    /// Drops any sweep that is under way, and queues a whole one for the next commit.
    pub fn sweep_at_once(&mut self, state: &State, journal: &mut Journal, space: &Space) {
        self.phase = Phase::Sweeping(Progress { start: journal.tail(), cursor: Cursor::Node });
        while matches!(self.phase, Phase::Sweeping(_)) {
            self.owed_bytes = LEAST_COMMIT_BYTES;
            self.sweep(state, journal, space);
        }
    }

    /// A commit has started. A sweep begins if one is due, and is given its share of the next commit.
    pub fn plan(&mut self, state: &State, journal: &Journal, space: &Space) {
        if matches!(self.phase, Phase::Idle) && (self.requested || is_due(state, journal, space)) {
            (self.requested, self.owed_bytes, self.counted_bytes) = (false, 0, journal.pushed_bytes());
            self.phase = Phase::Sweeping(Progress { start: journal.tail(), cursor: Cursor::Node });
        }
        self.owed_bytes = self.owed_bytes.max(LEAST_COMMIT_BYTES);
    }

    /// Whether [`Self::sweep`] has work to do.
    pub fn is_behind(&self) -> bool {
        matches!(self.phase, Phase::Sweeping(_)) && self.owed_bytes >= SLICE_BYTES
    }

    /// Queues a slice of the state, if the sweep owes one.
    pub fn sweep(&mut self, state: &State, journal: &mut Journal, space: &Space) {
        let before = journal.pushed_bytes();
        let others_bytes = before - std::mem::replace(&mut self.counted_bytes, before);
        let Phase::Sweeping(progress) = &mut self.phase else { return };
        // What it queues counts as backlog, and so holds the other records back.
        let (pace, turns) = if is_cramped(state, space) { (CRAMPED_PACE, 1) } else { (PACE, 8) };
        self.owed_bytes += pace * others_bytes;
        if self.owed_bytes < SLICE_BYTES {
            return;
        }
        let goal = SLICE_BYTES.max(self.owed_bytes / turns) as usize;
        let mut records = Vec::with_capacity(2 * SLICE_BYTES as usize);
        while progress.cursor != Cursor::Done && records.len() < goal {
            let (record, cursor) = progress.cursor.step(state);
            record.inspect(|record| encode(record, &mut records));
            progress.cursor = cursor;
        }
        let whole_at = journal.push(&Record::Checkpoint { progress: *progress, records: records.into() });
        self.counted_bytes = journal.pushed_bytes();
        self.owed_bytes = self.owed_bytes.saturating_sub(self.counted_bytes - before);
        if progress.cursor == Cursor::Done {
            self.phase = Phase::Swept(Superblock { start: progress.start, whole_at, ..self.published });
        }
    }

    pub fn committed(&mut self, durable: Position) {
        if let Phase::Swept(superblock) = self.phase
            && superblock.whole_at <= durable
        {
            self.phase = Phase::Publishing { superblock, copy: 0, in_flight: false };
        }
    }

    pub fn publish(&mut self, device: &mut Device<impl Disk>, now: Time) {
        if self.wanted_level > self.published.level && matches!(self.phase, Phase::Idle) {
            let superblock = Superblock { level: self.wanted_level, ..self.published };
            self.phase = Phase::Publishing { superblock, copy: 0, in_flight: false };
        }
        if let Phase::Publishing { superblock, copy, in_flight: in_flight @ false } = &mut self.phase {
            device.submit(superblock.write_op(*copy), Purpose::Superblock, Some(now));
            *in_flight = true;
        }
    }

    pub fn written(&mut self, journal: &mut Journal, space: &mut Space) {
        let Phase::Publishing { superblock, copy, .. } = self.phase else {
            unreachable!("a superblock is written only while publishing")
        };
        if copy + 1 < COPIES.len() {
            self.phase = Phase::Publishing { superblock, copy: copy + 1, in_flight: false };
        } else {
            journal.trim(superblock.start, space);
            self.published = superblock;
            self.phase = Phase::Idle;
        }
    }
}

fn is_due(state: &State, journal: &Journal, space: &Space) -> bool {
    let state_pages = blocks_for(state.checkpoint_bytes());
    let after_sweep = state_pages + state_pages / PACE;
    let unused_pages = blocks_for(state.charged_bytes()) - state_pages;
    let slack = slack_pages(space).min(reserved_slack_pages(state.allowed_bytes(), space) + 2 * unused_pages);
    let growth = (2 * state_pages - after_sweep + slack).min(MOST_GROWTH_PAGES);
    journal.pages() > after_sweep + if is_cramped(state, space) { 8 } else { growth }
}

#[cfg(test)]
mod tests {
    use parvol_types::limits::{
        GIB, MAX_CHUNK_SNAPSHOTS, MAX_RECORD_BYTES, MAX_SNAPSHOTS, MIB, REPLICA_METADATA_BYTES,
    };

    use super::*;
    use crate::index::PARENT_BYTES;
    use crate::state::HIDDEN_LEAF_BYTES;

    /// Two thin volumes of 2 TB have every leaf in some number of layers, and trims have used all that they may. Then
    /// comes all that nobody pays for: each of 400 replicas gets the most snapshots, and the longest list of them.
    #[test]
    fn a_checkpoint_fits_a_full_store_of_4_tb_with_any_number_of_snapshots() {
        let space = Space::new(Default::default(), 0, (4096 * GIB / BLOCK_BYTES) as u32);
        let unpaid_bytes = 400 * (MAX_CHUNK_SNAPSHOTS as u64 * PARENT_BYTES + MAX_RECORD_BYTES as u64);
        for layers in 1..=MAX_SNAPSHOTS as u64 + 1 {
            let index_bytes = layers * (4096 * GIB / (4 * MIB)) * HIDDEN_LEAF_BYTES;
            let allowed_bytes = 400 * REPLICA_METADATA_BYTES;
            let state_bytes = index_bytes + allowed_bytes;
            let journal_blocks = 2 * blocks_for(state_bytes + state_bytes / PACE);
            let free_blocks =
                trim_floor_blocks(reserve_blocks(state_bytes, allowed_bytes, journal_blocks, &space));
            let sweep_blocks =
                2 * blocks_for((state_bytes + unpaid_bytes) * (CRAMPED_PACE + 1) / CRAMPED_PACE);
            assert!(sweep_blocks < free_blocks, "{layers} layers: {sweep_blocks} of {free_blocks}");
        }
    }
}
