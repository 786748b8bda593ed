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

const MOST_AHEAD_BLOCKS: u64 = GIB / BLOCK_BYTES;
const MOST_SPREAD: u64 = 3;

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

    /// Adds a step if `room` is short. While there is capacity it also trades space for speed: scattered
    /// free space takes more writes, so then the file may grow to a few times what is used.
    pub fn turn(&mut self, room: u64, space: &Space, device: &mut Device<impl Disk>, now: Time) {
        let wanted = self.wanted_blocks();
        if self.just_refused.take() > 0 {
            self.lately_refused = Some((wanted, now));
        }
        self.lately_refused.take_if(|(blocks, when)| *blocks <= room || now - *when >= MEMORY);
        let used = space.total() - room;
        let goal = self.least_room + (used / 8).min(MOST_AHEAD_BLOCKS);
        let scattered = space.roomy() < self.least_room && space.total() < MOST_SPREAD * used;
        let resting = self.starved && now - self.asked_at < REST;
        if (room >= wanted + goal && !scattered)
            || space.total() >= self.capacity
            || self.in_flight.is_some()
            || resting
        {
            return;
        }
        // A long write holds up the log appends behind it, so steps are short unless they fall behind.
        let pressed = room < wanted + goal / 2 && !self.starved;
        let step = u64::from(SEGMENT_BLOCKS) * if pressed { 4 } else { 1 };
        let run = Run { start: space.total() as u32, len: step.min(self.capacity - space.total()) as u32 };
        device.submit(zeroes_op(run), Purpose::Growth, Some(now));
        self.in_flight = Some(run);
        self.asked_at = now;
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
