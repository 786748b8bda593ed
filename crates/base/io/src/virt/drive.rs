//! A virtual drive, and the faults that can be done to it.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use parvol_types::Time;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::medium::{Medium, overlap, overlay, tear};
use super::{Clock, Image, Latency};
use crate::{Buffer, Completion, Disk, DiskOp};

/// How a drive behaves.
#[derive(Clone, Copy, Debug)]
pub struct DriveConfig {
    /// The unit of alignment and of tearing.
    pub sector_bytes: u64,
    /// Of each operation, drawn independently, so that they finish in any order.
    pub latency: Latency,
    /// A write that would grow the file past this gets ENOSPC.
    pub room_bytes: u64,
}

impl Default for DriveConfig {
    fn default() -> Self {
        let latency = Latency::micros(30, 300).with_tail(0.02, Duration::from_millis(3));
        Self { sector_bytes: 512, latency, room_bytes: u64::MAX }
    }
}

/// Which operations get EIO.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Every read.
    Reads,
    /// Every write. Any of its sectors may land.
    Writes,
    /// Every sync and synced write. What was not durable may be lost.
    Syncs,
    /// Every write, below a cache that keeps it. Reads see it until power is lost, and no sync makes it durable.
    Writeback,
    /// Reads that touch these bytes, until they are written again.
    BadSectors(Range<u64>),
}

/// What a drive has done, so that a test can show that it reached its case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveCounts {
    /// Operations finished, well or badly.
    pub completions: u64,
    /// Operations that failed.
    pub errors: u64,
    /// Bytes read.
    pub read_bytes: u64,
    /// Bytes written.
    pub written_bytes: u64,
    /// Crashes and power losses that lost at least a sector.
    pub losses: u64,
}

#[derive(Clone)]
struct Flying {
    token: u64,
    op: DiskOp,
    /// The writes that had landed on submission: all that a sync covers.
    writes_before: u64,
}

struct State {
    config: DriveConfig,
    clock: Clock,
    rng: ChaCha8Rng,
    medium: Medium,
    flying: BTreeMap<(Time, u64), Flying>,
    submitted: u64,
    done: VecDeque<Completion>,
    /// A task takes no time, but its completion is an event like any other.
    has_run_task: bool,
    /// Counts openings, to tell the present handle from a dead process's.
    opening: u64,
    powered: bool,
    completions_until_power_loss: Option<u64>,
    stalled: bool,
    reads_hang: bool,
    allocations_hang: bool,
    bytes_per_second: Option<u64>,
    /// When a drive with limited bandwidth will have transferred all that has been submitted.
    busy_until: Time,
    can_allocate: bool,
    failures: Vec<Failure>,
    counts: DriveCounts,
}

/// A drive's part of a snapshot of a running machine: its contents, and the operations under way.
pub struct SuspendedDrive {
    medium: Medium,
    flying: BTreeMap<(Time, u64), Flying>,
    done: VecDeque<Completion>,
}

/// The hardware. Clones are the same drive.
#[derive(Clone)]
pub struct Drive(Rc<RefCell<State>>);

impl Drive {
    pub(super) fn new(config: DriveConfig, clock: Clock, rng: ChaCha8Rng) -> Self {
        Self(Rc::new(RefCell::new(State {
            config,
            clock,
            rng,
            medium: Medium::default(),
            flying: BTreeMap::new(),
            submitted: 0,
            done: VecDeque::new(),
            has_run_task: false,
            opening: 0,
            powered: true,
            completions_until_power_loss: None,
            stalled: false,
            reads_hang: false,
            allocations_hang: false,
            bytes_per_second: None,
            busy_until: Time::default(),
            can_allocate: true,
            failures: Vec::new(),
            counts: DriveCounts::default(),
        })))
    }

    /// A new process's handle. The last process has crashed if it had not yet, and power is back.
    pub fn open(&self) -> VirtDisk {
        let mut state = self.0.borrow_mut();
        state.interrupt();
        state.done.clear();
        state.opening += 1;
        state.powered = true;
        VirtDisk { drive: self.clone(), opening: state.opening }
    }

    /// Keeps any subset of the sectors that are not durable. Every operation then fails until the
    /// next [`Self::open`].
    pub fn lose_power(&self) {
        self.0.borrow_mut().lose_power();
    }

    /// Loses power in place of finishing the operation after the next `completions`. This reaches
    /// into code that blocks in [`Disk::wait`]. `None` calls it off.
    pub fn lose_power_after(&self, completions: Option<u64>) {
        self.0.borrow_mut().completions_until_power_loss = completions;
    }

    /// False from a power loss until the next [`Self::open`].
    pub fn is_powered(&self) -> bool {
        self.0.borrow().powered
    }

    /// What reads would see now, without the writes in flight.
    pub fn snapshot(&self) -> Image {
        self.0.borrow().medium.image()
    }

    /// Turns the drive off and replaces its contents. `Image::default()` wipes it.
    pub fn restore(&self, image: &Image) {
        self.lose_power();
        self.0.borrow_mut().medium = Medium::holding(image.clone());
    }

    /// Takes the drive's part of a snapshot of the running machine. The drive goes on.
    pub fn suspend(&self) -> SuspendedDrive {
        let state = self.0.borrow();
        SuspendedDrive {
            medium: state.medium.clone(),
            flying: state.flying.clone(),
            done: state.done.clone(),
        }
    }

    /// Sets the drive back, and gives the handle of the process that was using it then.
    pub fn resume(&self, suspended: &SuspendedDrive) -> VirtDisk {
        let (disk, SuspendedDrive { medium, flying, done }) = (self.open(), suspended);
        let state = &mut *self.0.borrow_mut();
        (state.medium, state.flying, state.done) = (medium.clone(), flying.clone(), done.clone());
        disk
    }

    /// Silently replaces bytes.
    pub fn damage(&self, offset: u64, bytes: &[u8]) {
        self.0.borrow_mut().medium.damage(offset, bytes);
    }

    /// Silently flips one bit, 0 to 7, of one byte.
    pub fn flip_bit(&self, offset: u64, bit: u32) {
        let mut byte = [0];
        self.0.borrow().medium.read(offset, &mut byte);
        self.damage(offset, &[byte[0] ^ (1 << bit)]);
    }

    /// Makes operations fail until [`Self::heal`], including those in flight.
    pub fn fail(&self, failure: Failure) {
        self.0.borrow_mut().failures.push(failure);
    }

    /// While stalled nothing finishes, except in [`Disk::wait`], which could never return otherwise.
    pub fn stall(&self, stalled: bool) {
        self.0.borrow_mut().stalled = stalled;
    }

    /// Like [`Self::stall`], for reads alone.
    pub fn hang_reads(&self, hanging: bool) {
        self.0.borrow_mut().reads_hang = hanging;
    }

    /// The same for allocations.
    pub fn hang_allocations(&self, hanging: bool) {
        self.0.borrow_mut().allocations_hang = hanging;
    }

    /// Makes later reads and writes queue for one channel of this speed, in the order of submission.
    /// Their latency comes on top. `None` lifts the limit.
    pub fn set_bytes_per_second(&self, bytes_per_second: Option<u64>) {
        self.0.borrow_mut().bytes_per_second = bytes_per_second;
    }

    /// Ends every failure, stall and hang. Latency and bandwidth stay as they are.
    pub fn heal(&self) {
        self.stall(false);
        self.hang_reads(false);
        self.hang_allocations(false);
        self.0.borrow_mut().failures.clear();
    }

    /// Changes the latency of later operations.
    pub fn set_latency(&self, latency: Latency) {
        self.0.borrow_mut().config.latency = latency;
    }

    /// Changes how far the file can grow.
    pub fn set_room_bytes(&self, room_bytes: u64) {
        self.0.borrow_mut().config.room_bytes = room_bytes;
    }

    /// Says whether its file system can allocate space without writing it.
    pub fn set_can_allocate(&self, can_allocate: bool) {
        self.0.borrow_mut().can_allocate = can_allocate;
    }

    /// The size of the file.
    pub fn size_bytes(&self) -> u64 {
        self.0.borrow().medium.size_bytes()
    }

    /// Whether a finished operation waits to be polled.
    pub fn has_news(&self) -> bool {
        !self.0.borrow().done.is_empty()
    }

    /// How many operations are in flight.
    pub fn in_flight(&self) -> usize {
        self.0.borrow().flying.len()
    }

    /// The length of the reads among them.
    pub fn reading_bytes(&self) -> u64 {
        let bytes = |flying: &Flying| match &flying.op {
            DiskOp::Read { buffer, .. } => buffer.len() as u64,
            _ => 0,
        };
        self.0.borrow().flying.values().map(bytes).sum()
    }

    /// What it has done so far.
    pub fn counts(&self) -> DriveCounts {
        self.0.borrow().counts
    }

    pub(super) fn next_event(&self) -> Option<Time> {
        let state = self.0.borrow();
        if state.has_run_task {
            return Some(state.clock.get());
        }
        let (due, _) = state.next_to_finish().filter(|_| !state.stalled)?;
        Some(state.clock.get().max(due))
    }

    pub(super) fn run(&self) {
        let now = self.0.borrow().clock.get();
        self.0.borrow_mut().has_run_task = false;
        while self.next_event() == Some(now) {
            self.0.borrow_mut().finish_next();
        }
    }
}

impl State {
    fn next_to_finish(&self) -> Option<(Time, u64)> {
        let hangs = |flying: &Flying| match flying.op {
            DiskOp::Read { .. } => self.reads_hang,
            DiskOp::Allocate { .. } => self.allocations_hang,
            DiskOp::Write { .. } | DiskOp::Sync => false,
        };
        self.flying.iter().find(|(_, flying)| !hangs(flying)).map(|(&key, _)| key)
    }

    /// Queues an operation for the drive's bandwidth, and returns when its bytes have been transferred.
    fn transfer(&mut self, op: &DiskOp) -> Time {
        let now = self.clock.get();
        let Some(bytes_per_second) = self.bytes_per_second else { return now };
        let bytes = match op {
            DiskOp::Read { buffer, .. } => buffer.len(),
            DiskOp::Write { bytes, .. } => bytes.len(),
            DiskOp::Allocate { .. } | DiskOp::Sync => 0,
        };
        let takes = Duration::from_nanos(bytes as u64 * 1_000_000_000 / bytes_per_second);
        self.busy_until = self.busy_until.max(now) + takes;
        self.busy_until
    }

    /// Finishes an operation that hangs only if nothing else is in flight, for [`Disk::wait`].
    fn finish_next(&mut self) {
        let Some(key) = self.next_to_finish().or(self.flying.keys().next().copied()) else { return };
        match &mut self.completions_until_power_loss {
            Some(0) => return self.lose_power(),
            Some(left) => *left -= 1,
            None => {}
        }
        let Flying { token, op, writes_before } = self.flying.remove(&key).expect("it was just seen");
        let result = match op {
            DiskOp::Read { offset, buffer } => self.read(offset, buffer).map(Some),
            DiskOp::Write { offset, bytes, sync } => self.write(offset, bytes, sync).map(|()| None),
            DiskOp::Allocate { offset, len } => self.allocate(offset + len).map(|()| None),
            DiskOp::Sync => self.sync(writes_before).map(|()| None),
        };
        self.counts.completions += 1;
        self.counts.errors += u64::from(result.is_err());
        self.done.push_back(Completion { token, result });
    }

    fn read(&mut self, offset: u64, mut buffer: Buffer) -> io::Result<Buffer> {
        let span = offset..offset + buffer.len() as u64;
        if span.end > self.medium.size_bytes() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if self.failures.iter().any(|failure| *failure == Failure::Reads || is_bad_within(failure, &span)) {
            return Err(eio());
        }
        self.medium.read(offset, &mut buffer);
        // A read that races a write sees any part of it.
        for flying in self.flying.values() {
            if let DiskOp::Write { offset: at, bytes, .. } = &flying.op
                && !overlap(span.clone(), *at..at + bytes.len() as u64).is_empty()
            {
                for part in tear(bytes.len(), self.config.sector_bytes as usize, &mut self.rng) {
                    overlay(offset, &mut buffer, at + part.start as u64, &bytes[part]);
                }
            }
        }
        self.counts.read_bytes += buffer.len() as u64;
        Ok(buffer)
    }

    fn write(&mut self, offset: u64, bytes: Bytes, sync: bool) -> io::Result<()> {
        let span = offset..offset + bytes.len() as u64;
        if !self.has_room(span.end) {
            return Err(io::Error::from_raw_os_error(ENOSPC));
        }
        if self.failures.contains(&Failure::Writeback) {
            self.medium.write_to_cache_only(offset, bytes);
            return Err(eio());
        }
        if self.failures.contains(&Failure::Writes) || (sync && self.failures.contains(&Failure::Syncs)) {
            self.write_some(offset, &bytes);
            return Err(eio());
        }
        self.failures.retain(|failure| !is_bad_within(failure, &span));
        self.counts.written_bytes += bytes.len() as u64;
        self.medium.write(offset, bytes, sync);
        Ok(())
    }

    /// Like a write of zeroes to the last sector, it is durable only after a sync.
    fn allocate(&mut self, end: u64) -> io::Result<()> {
        let sector_bytes = self.config.sector_bytes;
        if !self.can_allocate {
            Err(io::ErrorKind::Unsupported.into())
        } else if end <= self.medium.size_bytes() {
            Ok(())
        } else {
            self.write(end - sector_bytes, vec![0; sector_bytes as usize].into(), false)
        }
    }

    fn sync(&mut self, writes: u64) -> io::Result<()> {
        if self.failures.contains(&Failure::Syncs) {
            self.medium.lose_cache(self.config.sector_bytes as usize, &mut self.rng);
            return Err(eio());
        }
        self.medium.sync(writes);
        Ok(())
    }

    fn has_room(&self, end: u64) -> bool {
        end <= self.config.room_bytes.max(self.medium.size_bytes())
    }

    /// Lands any part of a write, not durably. True if some was lost.
    fn write_some(&mut self, offset: u64, bytes: &Bytes) -> bool {
        let mut landed = 0;
        for part in tear(bytes.len(), self.config.sector_bytes as usize, &mut self.rng) {
            landed += part.len();
            self.medium.write(offset + part.start as u64, bytes.slice(part), false);
        }
        landed < bytes.len()
    }

    /// Ends what is in flight. What lands is visible yet not durable, even of a synced write: a
    /// process that reads it after a crash must sync before it relies on it.
    fn interrupt(&mut self) {
        let mut lost = false;
        self.busy_until = Time::default();
        for Flying { token, op, .. } in std::mem::take(&mut self.flying).into_values() {
            if let DiskOp::Write { offset, bytes, .. } = op
                && self.has_room(offset + bytes.len() as u64)
            {
                lost |= self.write_some(offset, &bytes);
            }
            self.done.push_back(Completion { token, result: Err(eio()) });
        }
        self.counts.losses += u64::from(lost);
    }

    fn lose_power(&mut self) {
        self.interrupt();
        let lost = self.medium.lose_cache(self.config.sector_bytes as usize, &mut self.rng);
        self.counts.losses += u64::from(lost);
        self.powered = false;
        self.completions_until_power_loss = None;
    }
}

const EIO: i32 = 5;
const ENOSPC: i32 = 28;

fn eio() -> io::Error {
    io::Error::from_raw_os_error(EIO)
}

fn is_bad_within(failure: &Failure, span: &Range<u64>) -> bool {
    matches!(failure, Failure::BadSectors(bad) if !overlap(bad.clone(), span.clone()).is_empty())
}

/// A process's handle on a [`Drive`]. Dropping it is a crash: any part of the writes in flight lands.
pub struct VirtDisk {
    drive: Drive,
    opening: u64,
}

impl VirtDisk {
    fn state(&self) -> RefMut<'_, State> {
        let state = self.drive.0.borrow_mut();
        assert_eq!(state.opening, self.opening, "a process used a drive that another has opened since");
        state
    }
}

impl Disk for VirtDisk {
    fn sector_bytes(&self) -> u64 {
        self.state().config.sector_bytes
    }

    fn size_bytes(&self) -> u64 {
        self.state().medium.size_bytes()
    }

    fn available_bytes(&self) -> u64 {
        let state = self.state();
        state.config.room_bytes.saturating_sub(state.medium.size_bytes())
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        let state = &mut *self.state();
        op.assert_aligned(state.config.sector_bytes);
        if !state.powered {
            return state.done.push_back(Completion { token, result: Err(eio()) });
        }
        let due = state.transfer(&op) + state.config.latency.draw(&mut state.rng);
        // Operations due at one instant must not finish in the order given either.
        let order = u64::from(state.rng.random::<u16>()) << 48 | state.submitted;
        state.submitted += 1;
        state.flying.insert((due, order), Flying { token, op, writes_before: state.medium.writes() });
    }

    fn offload(&mut self, token: u64, task: crate::Task) -> bool {
        task();
        self.state().done.push_back(Completion { token, result: Ok(None) });
        self.state().has_run_task = true;
        true
    }

    fn poll(&mut self) -> Option<Completion> {
        let mut state = self.state();
        state.has_run_task &= state.done.len() > 1;
        state.done.pop_front()
    }

    /// Takes no virtual time, since the clock is everyone's.
    fn wait(&mut self) -> Option<Completion> {
        let mut state = self.state();
        if state.done.is_empty() {
            state.finish_next();
        }
        state.done.pop_front()
    }
}

impl Drop for VirtDisk {
    fn drop(&mut self) {
        let mut state = self.drive.0.borrow_mut();
        if state.opening == self.opening {
            state.interrupt();
        }
    }
}
