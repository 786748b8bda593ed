//! Keeps the journal short by repeating the state in it, a slice with each commit.
//!
//! When a sweep has repeated everything, the pages before it are not needed. A sweep starts when the
//! journal is twice the size of the state, so its cost follows the rate of change, not the size of
//! the index, and replay reads at most a few times what it must.

use std::ops::Bound::{Excluded, Unbounded};

use parvol_io::Disk;
use parvol_types::{ChunkId, EntryId, Index, Time};
use serde::{Deserialize, Serialize};

use crate::device::{Device, Purpose};
use crate::journal::Journal;
use crate::layout::{BLOCK_BYTES, CHUNK_SECTORS, Extents, blocks_for};
use crate::page::Link;
use crate::record::{Entry, Position, Record};
use crate::space::Space;
use crate::state::{Chunk, State};
use crate::superblock::{COPIES, Superblock};

const LEAST_SLICE_BYTES: u64 = 64 << 10;
const EXTENTS_PER_RECORD: usize = 256;

/// What a sweep will repeat next. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    Node,
    ChunkAfter(Option<ChunkId>),
    EntryAfter(ChunkId, Option<EntryId>),
    ZeroedFrom(ChunkId, u32),
    ExtentsFrom(ChunkId, u32),
    Done,
}

/// Follows each slice, so that a node that keeps crashing still finishes its sweep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
    requested: bool,
    last_slice_bytes: u64,
}

/// How many pages the journal may have beyond twice the state, so that a small state is not swept all
/// the time.
fn slack_pages(space: &Space) -> u64 {
    (space.total() / 128).clamp(16, 2048)
}

impl Checkpoints {
    /// For a new disk, whose superblock follows its first commit.
    pub fn unpublished(superblock: Superblock) -> Self {
        Self { phase: Phase::Swept(superblock), ..Self::resume(superblock, None) }
    }

    pub fn resume(published: Superblock, progress: Option<Progress>) -> Self {
        let phase = progress.map_or(Phase::Idle, Phase::Sweeping);
        Self { published, phase, requested: false, last_slice_bytes: 0 }
    }

    pub fn request(&mut self) {
        self.requested = true;
    }

    /// Whether a commit is needed just to get a sweep started.
    pub fn wants_commit(&self) -> bool {
        self.requested && matches!(self.phase, Phase::Idle)
    }

    /// The free blocks that the journal may need. At its longest it holds twice the state, then a
    /// sweep, and half as much again that came in meanwhile.
    pub fn reserve_blocks(&self, state: &State, journal: &Journal, space: &Space) -> u64 {
        let longest = 4 * blocks_for(state.totals.checkpoint_bytes) + 2 * slack_pages(space);
        let spare = (space.total() / 32).clamp(160, 16384);
        (2 * longest).saturating_sub(journal.blocks()) + 2 * blocks_for(journal.backlog_bytes()) + spare
    }

    /// Queues a slice for the next commit, now that one of `pages` has started.
    pub fn sweep(&mut self, pages: usize, state: &State, journal: &mut Journal, space: &Space) {
        if matches!(self.phase, Phase::Idle) && (self.requested || is_due(state, journal, space)) {
            self.requested = false;
            self.last_slice_bytes = 0;
            self.phase = Phase::Sweeping(Progress { start: journal.tail(), cursor: Cursor::Node });
        }
        let Phase::Sweeping(progress) = &mut self.phase else { return };
        let others_bytes = (pages as u64 * BLOCK_BYTES).saturating_sub(self.last_slice_bytes);
        let before = journal.backlog_bytes();
        let goal = before + LEAST_SLICE_BYTES.max(2 * others_bytes);
        while progress.cursor != Cursor::Done && journal.backlog_bytes() < goal {
            let (record, cursor) = step(progress.cursor, state);
            record.inspect(|record| _ = journal.push(record));
            progress.cursor = cursor;
        }
        self.last_slice_bytes = journal.backlog_bytes() - before;
        let whole_at = journal.push(&Record::Checkpoint(*progress));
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
        if let Phase::Publishing { superblock, copy, in_flight: in_flight @ false } = &mut self.phase {
            device.submit(superblock.write_op(*copy), Purpose::Superblock, Some(now));
            *in_flight = true;
        }
    }

    /// Blocks to set [`Superblock::mark_issued`] on the disk. Nothing else may be in flight.
    pub fn note_mark_issued(&self, device: &mut Device<impl Disk>) -> std::io::Result<()> {
        let superblock = Superblock { mark_issued: true, ..self.published };
        (0..COPIES.len()).try_for_each(|copy| device.run(superblock.write_op(copy)))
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
    let state_pages = blocks_for(state.totals.checkpoint_bytes);
    // The state can grow on a full disk, where the reserve cannot. Sweeping sooner needs less room.
    let cramped = space.free() < 4 * state_pages + 64;
    let most = if cramped { state_pages + state_pages / 4 + 8 } else { 2 * state_pages + slack_pages(space) };
    journal.pages() > most
}

/// The record at `cursor`, if there is one, and the cursor after it.
fn step(cursor: Cursor, state: &State) -> (Option<Record>, Cursor) {
    match cursor {
        Cursor::Done => (None, Cursor::Done),
        Cursor::Node => {
            (state.node.clone().map(|state| Record::Save { chunk: None, state }), Cursor::ChunkAfter(None))
        }
        Cursor::ChunkAfter(last) => {
            match state.chunks.range((last.map_or(Unbounded, Excluded), Unbounded)).next() {
                Some((&id, chunk)) => (
                    Some(Record::Save { chunk: Some(id), state: chunk.state.clone() }),
                    Cursor::EntryAfter(id, None),
                ),
                None => (None, Cursor::Done),
            }
        }
        Cursor::EntryAfter(id, _) | Cursor::ZeroedFrom(id, _) | Cursor::ExtentsFrom(id, _) => {
            let stepped = state.chunks.get(&id).and_then(|chunk| step_within(cursor, chunk));
            stepped.unwrap_or((None, Cursor::ChunkAfter(Some(id))))
        }
    }
}

/// Like [`step`], or `None` at the end of the chunk.
fn step_within(cursor: Cursor, within: &Chunk) -> Option<(Option<Record>, Cursor)> {
    Some(match cursor {
        Cursor::EntryAfter(chunk, last) => {
            match within.held.range((last.map_or(Unbounded, Excluded), Unbounded)).next() {
                Some((&id, held)) => {
                    let entry = Entry { chunk, id, header: held.header.clone(), pieces: held.pieces.clone() };
                    (Some(Record::Hold(entry)), Cursor::EntryAfter(chunk, Some(id)))
                }
                None => (None, Cursor::ZeroedFrom(chunk, 0)),
            }
        }
        Cursor::ZeroedFrom(chunk, from) => {
            match within.map.zeroed.within(from..CHUNK_SECTORS).find(|&(_, stamp)| stamp > Index(0)) {
                Some((span, stamp)) => {
                    let cursor = Cursor::ZeroedFrom(chunk, span.end);
                    (Some(Record::Zeroed { chunk, span, stamp }), cursor)
                }
                None => (None, Cursor::ExtentsFrom(chunk, 0)),
            }
        }
        Cursor::ExtentsFrom(chunk, from) => {
            let span = from.min(CHUNK_SECTORS)..CHUNK_SECTORS;
            let extents: Extents = within.map.extents(span).take(EXTENTS_PER_RECORD).collect();
            let cursor = Cursor::ExtentsFrom(chunk, extents.last()?.end());
            (Some(Record::Put { chunk, extents }), cursor)
        }
        Cursor::Node | Cursor::ChunkAfter(_) | Cursor::Done => return None,
    })
}
