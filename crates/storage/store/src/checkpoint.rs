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
/// It adds at least this much to each commit.
const LEAST_COMMIT_BYTES: u64 = 32 << 10;
/// What it adds in one turn of the event loop, unless it is far behind.
const SLICE_BYTES: u64 = 2 << 10;
/// The most that the journal grows between sweeps, which bounds the time that a restart takes.
const MOST_GROWTH_PAGES: u64 = 8192;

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
    8 * state_bytes / BLOCK_BYTES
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

    /// The free blocks that the journal may need. At its longest it holds twice the state, then a
    /// sweep, and half as much again that came in meanwhile.
    pub fn reserve_blocks(&self, state: &State, journal: &Journal, space: &Space) -> u64 {
        let state_bytes = state.checkpoint_bytes() + state.unused_allowance_bytes();
        let longest = 4 * blocks_for(state_bytes) + 2 * slack_pages(space);
        (2 * longest).saturating_sub(journal.blocks())
            + 2 * blocks_for(journal.backlog_bytes())
            + spare_blocks(space)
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
    pub fn sweep(&mut self, state: &State, journal: &mut Journal) {
        let before = journal.pushed_bytes();
        let others_bytes = before - std::mem::replace(&mut self.counted_bytes, before);
        let Phase::Sweeping(progress) = &mut self.phase else { return };
        self.owed_bytes += PACE * others_bytes;
        if self.owed_bytes < SLICE_BYTES {
            return;
        }
        let goal = SLICE_BYTES.max(self.owed_bytes / 8) as usize;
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
    // The state can grow on a full disk, where the reserve cannot. Sweeping sooner needs less room.
    let cramped = space.free() < 4 * state_pages + 64;
    let after_sweep = state_pages + state_pages / PACE;
    let growth = (2 * state_pages - after_sweep + slack_pages(space)).min(MOST_GROWTH_PAGES);
    journal.pages() > after_sweep + if cramped { 8 } else { growth }
}
