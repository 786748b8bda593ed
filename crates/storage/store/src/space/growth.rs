//! Extends the file ahead of need, and zeroes a little of the new space for short writes.
//!
//! Free space is what makes long runs of free blocks, so the file is kept at several times the size
//! of its data, up to the capacity. The space is allocated, not written.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use parvol_io::{Disk, DiskOp, is_out_of_space};
use parvol_types::Time;
use parvol_types::limits::{GIB, MIB};

use super::Space;
use crate::device::{Device, Purpose, zeroes_op};
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS};
use crate::margins::FILE_TAIL_BYTES;

/// How long to leave a full file system alone.
const REST: Duration = Duration::from_secs(1);
/// How long a refused payload is expected to come back. It outlasts a rest.
const MEMORY: Duration = Duration::from_secs(2);

/// The file's size in multiples of what it holds, where the file system has the room. The journal's reserve comes on
/// top, and counts once: it is free space, so it breaks up no run.
const SPREAD: u64 = 3;
/// A reserve above this comes from having many replicas, and says nothing of how fast data may arrive.
const LARGE_RESERVE_BLOCKS: u64 = 16 * MIB / BLOCK_BYTES;
/// Allocation holds up the file's other writes, for a time that grows with its length.
const MOST_STEP_BLOCKS: u64 = GIB / BLOCK_BYTES;
/// Zeroes are written a quarter of a segment at a time, so that a log append waits little for them.
const ZEROING_BLOCKS: u32 = SEGMENT_BLOCKS / 4;

#[derive(Clone, Copy)]
enum Step {
    Allocating(Run),
    /// The new size must be durable before the journal names it.
    Syncing(Run),
    /// Growth on a file system that cannot allocate.
    Extending(Run),
    Zeroing(Run),
}

pub struct Growth {
    capacity: u64,
    pub initial: u64,
    /// Room that the file is to have beside its margin.
    pub kept: u64,
    /// The largest payload refused since the last turn, and lately.
    just_refused: Cell<u64>,
    lately_refused: Option<(u64, Time)>,
    in_flight: Option<Step>,
    can_allocate: bool,
    /// Halved whenever the file system refuses a step.
    most_step: u64,
    /// Set while the file system is out of space.
    starved: bool,
    /// When the last step of growth began.
    asked_at: Time,
    /// When to ask again whether the file system has room to spare.
    spread_at: Time,
    /// The file's size together with its file system's free space, and when to read that again.
    attainable: u64,
    measure_at: Time,
}

impl Growth {
    /// Both in blocks.
    pub fn new(capacity: u64, initial: u64) -> Self {
        Self {
            capacity,
            initial,
            kept: 0,
            just_refused: Cell::new(0),
            lately_refused: None,
            in_flight: None,
            can_allocate: true,
            most_step: MOST_STEP_BLOCKS,
            starved: false,
            asked_at: Time::default(),
            spread_at: Time::default(),
            attainable: u64::MAX,
            measure_at: Time::default(),
        }
    }

    pub fn refused(&self, blocks: u64) {
        self.just_refused.set(self.just_refused.get().max(blocks));
    }

    pub fn wanted_blocks(&self) -> u64 {
        self.just_refused.get().max(self.lately_refused.map_or(0, |(blocks, _)| blocks))
    }

    /// How large the file can get, as far as is known.
    pub fn limit_blocks(&self, space: &Space) -> u64 {
        if self.starved { space.total() } else { self.capacity.max(space.total()) }
    }

    /// The same, if its file system gains no free space. That is a forecast: only a refusal limits the store.
    pub fn attainable_blocks(&self, space: &Space) -> u64 {
        self.attainable.clamp(space.total(), self.limit_blocks(space))
    }

    /// Whether it counts on growth although its file system shows no room for one more segment.
    pub fn expects_refusal(&self, space: &Space, disk: &impl Disk) -> bool {
        space.total() < self.limit_blocks(space)
            && disk.available_bytes() / BLOCK_BYTES < SEGMENT_BLOCKS.into()
    }

    pub fn is_allocating(&self) -> bool {
        matches!(self.in_flight, Some(Step::Allocating(_)))
    }

    /// When to ask a file system that was full again.
    pub fn deadline(&self) -> Option<Time> {
        (self.starved && self.in_flight.is_none() && self.lately_refused.is_some())
            .then(|| self.asked_at + REST)
    }

    /// Starts the next step, if any is needed. Payloads may use the `free` blocks but for the `reserve`, and
    /// `may_write` says whether bulk writes may start now.
    pub fn turn(
        &mut self,
        free: u64,
        reserve: u64,
        may_write: bool,
        space: &mut Space,
        device: &mut Device<impl Disk>,
        now: Time,
    ) {
        let (room, wanted) = (free.saturating_sub(reserve), self.wanted_blocks());
        if self.just_refused.take() > 0 {
            self.lately_refused = Some((wanted, now));
        }
        self.lately_refused.take_if(|(blocks, when)| *blocks <= room || now - *when >= MEMORY);
        if self.in_flight.is_some() {
            return;
        }
        if space.total() < self.capacity && self.measure_at <= now {
            self.attainable = space.total() + device.disk.available_bytes() / BLOCK_BYTES;
            self.measure_at = now + REST;
        }
        let resting = self.starved && now - self.asked_at < REST;
        let shortfall = if resting {
            0
        } else {
            self.shortfall(free, room, wanted + self.kept, space, &device.disk, now)
        };
        if shortfall > 0 {
            self.asked_at = now;
            self.grow(shortfall, space, device, now);
        } else if may_write && space.wants_zeroing() {
            let run = space.claim_fresh(SEGMENT_BLOCKS);
            self.start(Step::Zeroing(run), device, now);
        }
    }

    /// Starts to add about this many blocks. There must be capacity for some.
    pub fn grow(&mut self, blocks: u64, space: &Space, device: &mut Device<impl Disk>, now: Time) {
        let most = if self.can_allocate { self.most_step } else { self.most_step.min(SEGMENT_BLOCKS.into()) };
        let len = blocks.next_multiple_of(SEGMENT_BLOCKS.into()).min(most).min(self.capacity - space.total());
        let run = Run { start: space.total() as u32, len: len as u32 };
        self.start(if self.can_allocate { Step::Allocating(run) } else { Step::Extending(run) }, device, now);
    }

    /// How many blocks to add. So that it grows in few steps, the file waits until half of its margin
    /// is used, or until it is below `SPREAD` less a half times what it holds.
    fn shortfall(
        &mut self,
        free: u64,
        room: u64,
        wanted: u64,
        space: &Space,
        disk: &impl Disk,
        now: Time,
    ) -> u64 {
        let (total, used) = (space.total(), space.total() - room);
        if total >= self.capacity {
            return 0;
        }
        let (held, reserve) = (total - free, free - room);
        // The reserve alone makes such a file several times the size of its contents.
        let is_mostly_reserve = reserve > LARGE_RESERVE_BLOCKS.max((SPREAD - 1) * held);
        let margin = self.initial / 2 + if is_mostly_reserve { 0 } else { used / 4 };
        if room < wanted + margin / 2 {
            return wanted + margin - room;
        }
        let spread = used + (SPREAD - 1) * held;
        let wants_spread = self.can_allocate && !is_mostly_reserve && total < spread - held / 2;
        if !(wants_spread || self.starved) || now < self.spread_at {
            return 0;
        }
        // Space that only buys speed is not taken from a file system that others may be short of.
        if disk.available_bytes() / BLOCK_BYTES < (self.capacity - total).min(4 * total) {
            self.spread_at = now + REST;
            return 0;
        }
        // Only a step that succeeds shows that a file system is no longer full, and restores the capacity.
        if self.starved { SEGMENT_BLOCKS.into() } else { spread - total }
    }

    fn start(&mut self, step: Step, device: &mut Device<impl Disk>, now: Time) {
        // What was the last margin becomes blocks, so it is the file's new end that has to be made.
        let new_end = |run: Run| run.offset_bytes() + FILE_TAIL_BYTES;
        let op = match step {
            Step::Allocating(run) => DiskOp::Allocate { offset: new_end(run), len: run.len_bytes() as u64 },
            Step::Syncing(_) => DiskOp::Sync,
            Step::Extending(run) => zeroes_op(new_end(run), run.len_bytes() as u64),
            Step::Zeroing(run) => {
                zeroes_op(run.offset_bytes(), u64::from(run.len.min(ZEROING_BLOCKS)) * BLOCK_BYTES)
            }
        };
        device.submit(op, Purpose::Growth, Some(now));
        self.in_flight = Some(step);
    }

    /// Takes the end of a step. A full file system is no fault of the disk, and nothing was promised
    /// about the new space.
    pub fn finished(
        &mut self,
        result: io::Result<()>,
        space: &mut Space,
        device: &mut Device<impl Disk>,
        now: Time,
    ) -> io::Result<()> {
        let step = self.in_flight.take().expect("a step is in flight");
        match (step, &result) {
            (Step::Allocating(run), Ok(())) => self.start(Step::Syncing(run), device, now),
            (Step::Allocating(_), Err(error)) if error.kind() == io::ErrorKind::Unsupported => {
                self.can_allocate = false
            }
            (Step::Syncing(run) | Step::Extending(run), Ok(())) => {
                (self.starved, self.most_step) = (false, (2 * self.most_step).min(MOST_STEP_BLOCKS));
                space.grow_to(run.end(), matches!(step, Step::Extending(_)));
            }
            (Step::Allocating(run) | Step::Extending(run), Err(error)) if is_out_of_space(error) => {
                self.starved = run.len <= SEGMENT_BLOCKS;
                self.most_step =
                    u64::from(run.len / 2).next_multiple_of(SEGMENT_BLOCKS.into()).max(SEGMENT_BLOCKS.into());
            }
            (Step::Zeroing(mut run), Ok(())) => {
                space.unpin(run.take(ZEROING_BLOCKS));
                if run.len > 0 {
                    self.start(Step::Zeroing(run), device, now);
                }
            }
            (_, Err(_)) => return result,
        }
        Ok(())
    }
}
