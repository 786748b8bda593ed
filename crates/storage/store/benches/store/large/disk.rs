//! A block device of any size over an [`Image`], and the clock that goes with it.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::Write;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use parvol_io::{Completion, DirectDisk, Disk, DiskOp, Reactor};
use parvol_types::Time;
use parvol_types::limits::{GIB, MIB};
use rand::RngCore;

use super::image::Image;

/// Of every operation, while time is simulated.
const LATENCY: Duration = Duration::from_micros(150);
const FOLD_BYTES: u64 = 2 * GIB;
const LONGEST_OP_BYTES: u64 = 8 * MIB;

/// A real file that is sent each operation at its offset modulo `FOLD_BYTES`. It gives timing only.
pub struct FoldedFile {
    reactor: Reactor,
    disk: DirectDisk,
    /// The offset of each read in flight, before folding.
    reads: HashMap<u64, u64>,
}

impl FoldedFile {
    pub fn create(path: &Path) -> Self {
        let (mut file, mut noise) =
            (std::fs::File::create(path).unwrap(), vec![0; LONGEST_OP_BYTES as usize]);
        rand::rng().fill_bytes(&mut noise);
        (0..=FOLD_BYTES / LONGEST_OP_BYTES).for_each(|_| file.write_all(&noise).unwrap());
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let mut reactor = Reactor::new().unwrap();
        let disk = reactor.open_disk(path).unwrap();
        std::fs::remove_file(path).unwrap();
        Self { reactor, disk, reads: HashMap::new() }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub reads: u64,
    pub read_bytes: u64,
    /// With syncs.
    pub writes: u64,
    pub written_bytes: u64,
    pub superblocks: u64,
}

pub struct Hardware {
    pub image: Image,
    pub traffic: Traffic,
    /// Whether to lose the next superblock and all that follows it, as a crash just then would.
    pub stops_at_superblock: bool,
    pub is_stopped: bool,
    size_bytes: u64,
    /// Without it, time is simulated.
    file: Option<FoldedFile>,
    /// The simulated time, or how far that is ahead of the real time.
    clock: Duration,
    flying: VecDeque<(Time, u64, DiskOp)>,
    done: VecDeque<Completion>,
}

impl Hardware {
    pub fn new(image: Image, size_bytes: u64) -> Self {
        Self {
            image,
            traffic: Traffic::default(),
            stops_at_superblock: false,
            is_stopped: false,
            size_bytes,
            file: None,
            clock: Duration::ZERO,
            flying: VecDeque::new(),
            done: VecDeque::new(),
        }
    }

    pub fn now(&self) -> Time {
        self.file.as_ref().map_or(Time::default(), |_| parvol_io::now()) + self.clock
    }

    /// Goes from simulated to real time, or back. Nothing may be in flight on a file.
    pub fn swap_file(&mut self, file: Option<FoldedFile>) -> Option<FoldedFile> {
        while self.finish_next() {}
        self.clock = self.now() - Time::default();
        std::mem::replace(&mut self.file, file)
    }

    /// Forgets the operations of a store that is gone.
    pub fn restart(&mut self) {
        while self.file.as_mut().and_then(|file| file.disk.wait()).is_some() {}
        (self.stops_at_superblock, self.is_stopped) = (false, false);
        self.flying.clear();
        self.done.clear();
    }

    /// Ends a turn that took `busy`, and waits for an operation to end or for `deadline`.
    pub fn sleep(&mut self, busy: Duration, deadline: Time, may_copy: bool) {
        if let Some(file) = &mut self.file {
            if may_copy {
                file.disk.hurry();
                self.image.copy_pending(4);
            }
            let deadline = deadline.nanos.saturating_sub(self.clock.as_nanos() as u64);
            return file.reactor.wait(Some(Time { nanos: deadline }));
        }
        let wake = self.flying.front().map_or(deadline, |flying| deadline.min(flying.0));
        self.clock = wake.max(self.now() + busy) - Time::default();
        while self.flying.front().is_some_and(|flying| flying.0 <= self.now()) {
            self.finish_next();
        }
        self.image.copy_pending(usize::MAX);
    }

    fn finish_next(&mut self) -> bool {
        let Some((_, token, mut op)) = self.flying.pop_front() else { return false };
        self.store(&op);
        if let DiskOp::Read { offset, buffer } = &mut op {
            self.image.read(*offset, buffer);
        }
        let buffer = if let DiskOp::Read { buffer, .. } = op { Some(buffer) } else { None };
        self.done.extend((!self.is_stopped).then_some(Completion { token, result: Ok(buffer) }));
        true
    }

    fn store(&mut self, op: &DiskOp) {
        match op {
            DiskOp::Read { buffer, .. } => {
                self.traffic.reads += 1;
                self.traffic.read_bytes += buffer.len() as u64;
            }
            DiskOp::Write { offset, bytes, .. } => {
                let is_superblock = bytes[..16].windows(8).any(|magic| magic == b"parvolst");
                self.is_stopped |= is_superblock && self.stops_at_superblock;
                self.traffic.superblocks += u64::from(is_superblock);
                self.traffic.writes += 1;
                self.traffic.written_bytes += bytes.len() as u64;
                if !self.is_stopped {
                    self.image.write(*offset, bytes);
                }
            }
            DiskOp::Sync => self.traffic.writes += 1,
            DiskOp::Allocate { .. } => unreachable!("a device does not grow"),
        }
    }

    /// Puts the image's bytes in the place of those that the file gave.
    fn unfold(&mut self, mut completion: Completion) -> Completion {
        let offset = self.file.as_mut().and_then(|file| file.reads.remove(&completion.token));
        if let (Some(offset), Ok(Some(buffer))) = (offset, &mut completion.result) {
            self.image.read(offset, buffer);
        }
        completion
    }
}

#[derive(Clone)]
pub struct LargeDisk(pub Rc<RefCell<Hardware>>);

impl Disk for LargeDisk {
    fn sector_bytes(&self) -> u64 {
        4096
    }

    fn size_bytes(&self) -> u64 {
        self.0.borrow().size_bytes
    }

    fn is_device(&self) -> bool {
        true
    }

    fn available_bytes(&self) -> u64 {
        0
    }

    fn submit(&mut self, token: u64, mut op: DiskOp) {
        let hardware = &mut *self.0.borrow_mut();
        if hardware.file.is_none() {
            return hardware.flying.push_back((hardware.now() + LATENCY, token, op));
        }
        hardware.store(&op);
        let file = hardware.file.as_mut().unwrap();
        if let DiskOp::Read { offset, .. } = op {
            file.reads.insert(token, offset);
        }
        if let DiskOp::Read { offset, .. } | DiskOp::Write { offset, .. } = &mut op {
            *offset %= FOLD_BYTES;
        }
        file.disk.submit(token, op);
    }

    fn hurry(&mut self) {
        self.0.borrow_mut().file.iter_mut().for_each(|file| file.disk.hurry());
    }

    fn poll(&mut self) -> Option<Completion> {
        let hardware = &mut *self.0.borrow_mut();
        hardware
            .done
            .pop_front()
            .or_else(|| hardware.file.as_mut()?.disk.poll().map(|it| hardware.unfold(it)))
    }

    fn wait(&mut self) -> Option<Completion> {
        let hardware = &mut *self.0.borrow_mut();
        if hardware.done.is_empty() {
            hardware.finish_next();
        }
        hardware
            .done
            .pop_front()
            .or_else(|| hardware.file.as_mut()?.disk.wait().map(|it| hardware.unfold(it)))
    }
}
