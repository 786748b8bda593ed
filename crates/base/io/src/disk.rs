//! One file or device, written directly.

use std::io;
use std::ops::DerefMut;

use bytes::Bytes;

use crate::Buffer;

/// Work for a disk. Offsets, lengths and addresses are aligned to [`Disk::sector_bytes`].
#[derive(Clone, Debug)]
pub enum DiskOp {
    /// Fills the buffer.
    Read {
        /// Where from.
        offset: u64,
        /// Comes back in the completion.
        buffer: Buffer,
    },
    /// Writes the bytes, growing the file if need be. Until it is durable, power loss may keep any
    /// subset of its sectors.
    Write {
        /// Where to.
        offset: u64,
        /// A view of a [`Buffer`], made with [`Bytes::from_owner`].
        bytes: Bytes,
        /// Whether it is durable when it completes. If not, it is after a later `Sync`.
        sync: bool,
    },
    /// Makes room for later writes, growing the file if need be. New space reads as zeroes. A file
    /// system that cannot do this fails with [`io::ErrorKind::Unsupported`].
    Allocate {
        /// The first byte.
        offset: u64,
        /// How many bytes.
        len: u64,
    },
    /// Makes durable every write and allocation that had completed when this was submitted.
    Sync,
}

impl DiskOp {
    /// Crashes on what direct I/O would refuse, since that is a bug in the caller.
    pub(crate) fn assert_aligned(&self, sector_bytes: u64) {
        let (offset, memory): (_, &[u8]) = match self {
            Self::Read { offset, buffer } => (*offset, buffer),
            Self::Write { offset, bytes, .. } => (*offset, bytes),
            Self::Allocate { .. } | Self::Sync => return,
        };
        let (address, len) = (memory.as_ptr().addr() as u64, memory.len() as u64);
        assert!(
            len > 0 && (offset | len | address).is_multiple_of(sector_bytes),
            "unaligned disk operation: {len} bytes at offset {offset}, address {address:#x}"
        );
    }
}

/// Whether an operation failed only for lack of space, which is no fault of the disk.
pub fn is_out_of_space(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull, WriteZero};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge | WriteZero)
}

/// The end of one [`DiskOp`].
#[derive(Debug)]
pub struct Completion {
    /// As submitted.
    pub token: u64,
    /// The buffer, for a read. A short transfer is an error.
    pub result: io::Result<Option<Buffer>>,
}

impl Clone for Completion {
    fn clone(&self) -> Self {
        let copy = |error: &io::Error| {
            error.raw_os_error().map_or_else(|| error.kind().into(), io::Error::from_raw_os_error)
        };
        Self { token: self.token, result: self.result.as_ref().cloned().map_err(copy) }
    }
}

/// Work that needs only a processor, and may run on any thread.
pub type Task<T = ()> = Box<dyn FnOnce() -> T + Send>;

/// One file or device. Operations in flight complete in any order.
pub trait Disk {
    /// The unit of direct I/O: 512 or 4096.
    fn sector_bytes(&self) -> u64;

    /// The present size.
    fn size_bytes(&self) -> u64;

    /// Whether it is a block device, which has all its space from the start and cannot grow.
    fn is_device(&self) -> bool {
        false
    }

    /// How much its file system has free, or zero if that is unknown. It may take a system call.
    fn available_bytes(&self) -> u64;

    /// Starts an operation, at the latest when the event loop next turns.
    fn submit(&mut self, token: u64, op: DiskOp);

    /// Submits the writes that `prepare` makes, each with its token. None is urgent, so another thread may prepare them.
    fn submit_prepared(&mut self, prepare: Task<Vec<(u64, DiskOp)>>) {
        prepare().into_iter().for_each(|(token, op)| self.submit(token, op));
    }

    /// Runs a task, on another thread if there is one. Returns whether a completion follows. If not, it has run.
    fn offload(&mut self, _token: u64, task: Task) -> bool {
        task();
        false
    }

    /// Starts what has been submitted now, ahead of whatever else the loop has queued.
    fn hurry(&mut self) {}

    /// Like [`Self::hurry`], but long writes do not wait for their share of a turn either.
    fn hurry_writes(&mut self) {}

    /// A finished operation, if there is one.
    fn poll(&mut self) -> Option<Completion>;

    /// Blocks for a finished operation, or gives `None` if none is in flight. For start-up and
    /// shutdown only.
    fn wait(&mut self) -> Option<Completion>;
}

impl<P: DerefMut<Target: Disk>> Disk for P {
    fn sector_bytes(&self) -> u64 {
        (**self).sector_bytes()
    }

    fn size_bytes(&self) -> u64 {
        (**self).size_bytes()
    }

    fn is_device(&self) -> bool {
        (**self).is_device()
    }

    fn available_bytes(&self) -> u64 {
        (**self).available_bytes()
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        (**self).submit(token, op);
    }

    fn submit_prepared(&mut self, prepare: Task<Vec<(u64, DiskOp)>>) {
        (**self).submit_prepared(prepare);
    }

    fn offload(&mut self, token: u64, task: Task) -> bool {
        (**self).offload(token, task)
    }

    fn hurry(&mut self) {
        (**self).hurry();
    }

    fn hurry_writes(&mut self) {
        (**self).hurry_writes();
    }

    fn poll(&mut self) -> Option<Completion> {
        (**self).poll()
    }

    fn wait(&mut self) -> Option<Completion> {
        (**self).wait()
    }
}
