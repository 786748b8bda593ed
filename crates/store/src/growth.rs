//! Extends the file with written zeroes ahead of need. A synced write to space that was never written
//! also syncs the file system's own journal, and takes several times as long.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use parvol_io::{Buffer, Disk, DiskOp};
use parvol_types::Time;
use parvol_types::limits::GIB;

use crate::device::{Device, Purpose};
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS};
use crate::space::Space;

/// How long to leave a full file system alone.
const REST: Duration = Duration::from_secs(1);
/// How long a refused payload is expected to come back. It outlasts a rest.
const MEMORY: Duration = Duration::from_secs(2);
/// How long after a log append the disk counts as free of them.
const QUIET_AFTER: Duration = Duration::from_millis(100);

const MOST_AHEAD_BLOCKS: u64 = GIB / BLOCK_BYTES;
/// A file this many times the size of what is used makes do with its slivers.
const MOST_SPREAD: u64 = 2;

pub struct Growth {
    capacity: u64,
    least_room: u64,
    /// The largest payload refused since the last turn, and lately.
    just_refused: Cell<u64>,
    lately_refused: Option<(u64, Time)>,
    in_flight: Option<Run>,
    /// Set while the file system is out of space, with the time at which it was last asked.
    starved: bool,
    asked_at: Time,
    quiet_at: Time,
}

pub fn zeroes_op(run: Run) -> DiskOp {
    DiskOp::Write {
        offset: run.offset_bytes(),
        bytes: Bytes::from_owner(Buffer::zeroed(run.len_bytes())),
        sync: true,
    }
}

impl Growth {
    /// Both in blocks.
    pub fn new(capacity: u64, initial: u64) -> Self {
        Self {
            capacity,
            least_room: initial / 2,
            just_refused: Cell::new(0),
            lately_refused: None,
            in_flight: None,
            starved: false,
            asked_at: Time::default(),
            quiet_at: Time::default(),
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

    /// When to ask a file system that was full again.
    pub fn deadline(&self) -> Option<Time> {
        (self.starved && self.in_flight.is_none() && self.lately_refused.is_some())
            .then(|| self.asked_at + REST)
    }

    /// A log append is on its way to the disk, and more are likely to follow.
    pub fn note_append(&mut self, now: Time) {
        self.quiet_at = now + QUIET_AFTER;
    }

    /// Adds a step if `room` is short. Slivers are no room for pages, so they do not count. The second
    /// half of the goal can wait for a time when no log append would be held up.
    pub fn turn(&mut self, room: u64, space: &Space, device: &mut Device<impl Disk>, now: Time) {
        let wanted = self.wanted_blocks();
        if self.just_refused.take() > 0 {
            self.lately_refused = Some((wanted, now));
        }
        self.lately_refused.take_if(|(blocks, when)| *blocks <= room || now - *when >= MEMORY);
        let used = space.total() - room;
        let goal = self.least_room + (used / 4).min(MOST_AHEAD_BLOCKS);
        let room =
            if space.total() < MOST_SPREAD * used { room.saturating_sub(space.slivers()) } else { room };
        let is_short = room < wanted + goal / 2;
        let resting = self.starved && now - self.asked_at < REST;
        let is_wanted = is_short || room < wanted + goal && now >= self.quiet_at;
        if !is_wanted || space.total() >= self.capacity || self.in_flight.is_some() || resting {
            return;
        }
        // A long write holds up the log appends behind it, so steps are short unless they fall behind.
        let pressed = is_short && !self.starved;
        let step = u64::from(SEGMENT_BLOCKS) * if pressed { 4 } else { 1 };
        let run = Run { start: space.total() as u32, len: step.min(self.capacity - space.total()) as u32 };
        device.submit(zeroes_op(run), Purpose::Growth, Some(now));
        self.in_flight = Some(run);
        self.asked_at = now;
    }

    /// Adds a step, blocking until it is written. Returns whether the file has grown.
    pub fn grow_and_wait(&mut self, space: &mut Space, device: &mut Device<impl Disk>) -> io::Result<bool> {
        let len = self.limit_blocks(space).saturating_sub(space.total()).min(SEGMENT_BLOCKS.into()) as u32;
        if len == 0 {
            return Ok(false);
        }
        let run = *self.in_flight.insert(Run { start: space.total() as u32, len });
        self.written(device.run(zeroes_op(run)).map(drop), space)?;
        Ok(!self.starved)
    }

    /// A full file system is no fault of the disk, and nothing was promised about the new space.
    pub fn written(&mut self, result: io::Result<()>, space: &mut Space) -> io::Result<()> {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull, WriteZero};
        let run = self.in_flight.take().expect("a step is in flight");
        match result {
            Ok(()) => {
                self.starved = false;
                space.grow_to(run.end());
            }
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | WriteZero) => {
                self.starved = true;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
