//! A file or block device, opened for direct I/O.

use std::cell::RefCell;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::rc::Rc;

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use super::OpenError;
use super::allocation::{self, AllocationError};
use super::lock::open_exclusive;
use super::ring::Ring;
use super::volatile::memory_file_system;
use crate::{ALIGN_BYTES, Completion, Disk, DiskOp, Task};

/// A real disk, from [`Reactor::open_disk`](super::Reactor::open_disk). Dropping it waits for what
/// the kernel has in flight.
pub struct DirectDisk {
    pub(super) ring: Rc<RefCell<Ring>>,
    sector_bytes: u64,
    is_device: bool,
}

impl DirectDisk {
    pub(super) fn open(path: &Path) -> Result<Self, OpenError> {
        let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
        let is_device = path.metadata().is_ok_and(|it| it.file_type().is_block_device());
        let in_memory =
            !is_device && memory_file_system(if path.exists() { path } else { directory }).is_some();
        let flags = match (is_device, in_memory) {
            // On a device, this refuses one that is mounted.
            (true, _) => OFlags::DIRECT | OFlags::EXCL,
            (_, false) => OFlags::DIRECT | OFlags::CREATE,
            (_, true) => OFlags::CREATE,
        };
        let mut file = open_exclusive(path, flags | OFlags::NOCTTY)?;
        let sector_bytes = if in_memory {
            512
        } else {
            direct_alignment(&file).ok_or_else(|| OpenError::NoDirectIo(path.to_owned()))?
        };
        // The file itself is left for its user to sync. The kernel reports a lost write only to the first who asks.
        if !is_device {
            sync_ancestors(path).map_err(OpenError::at(directory))?;
        }
        let size_bytes = file.seek(SeekFrom::End(0)).map_err(OpenError::at(path))?;
        let ring = Ring::new(file, size_bytes, in_memory).map_err(OpenError::NoIoUring)?;
        Ok(Self { ring: Rc::new(RefCell::new(ring)), sector_bytes, is_device })
    }

    /// Describes the open file or device, wherever its path leads by now.
    pub fn metadata(&self) -> std::io::Result<std::fs::Metadata> {
        self.ring.borrow().file().metadata()
    }

    /// Blocks to allocate whatever a copy has left out of the file or shares with another.
    pub fn restore_allocation(&self) -> Result<(), AllocationError> {
        if self.is_device { Ok(()) } else { allocation::restore(self.ring.borrow().file()) }
    }

    /// Keeps one descriptor, such as a lock, open until this disk is closed and none of its writes is in flight.
    /// That can be long after the process has exited or been killed.
    pub fn keep_open(&mut self, fd: OwnedFd) -> std::io::Result<()> {
        self.ring.borrow_mut().keep_open(fd)
    }

    /// Empties a file. Nothing may be in flight.
    pub fn truncate(&mut self) -> std::io::Result<()> {
        self.ring.borrow_mut().truncate()
    }
}

/// `None` where the kernel would quietly use the page cache instead.
fn direct_alignment(file: &File) -> Option<u64> {
    match rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN) {
        Ok(stat) if stat.stx_mask & StatxFlags::DIOALIGN.bits() != 0 => {
            match stat.stx_dio_offset_align.max(stat.stx_dio_mem_align) as usize {
                1..=512 => Some(512),
                513..=ALIGN_BYTES => Some(ALIGN_BYTES as u64),
                _ => None,
            }
        }
        _ => Some(ALIGN_BYTES as u64),
    }
}

/// Makes the file's name durable, and the names of the directories that may be as new as it is.
fn sync_ancestors(path: &Path) -> std::io::Result<()> {
    let path = path.canonicalize()?;
    let mut directories = path.ancestors().skip(1).map(|directory| File::open(directory)?.sync_all());
    directories.next().transpose()?;
    // One that we may not read, or that cannot be synced, is not one that we have just made.
    directories.for_each(drop);
    Ok(())
}

impl Disk for DirectDisk {
    fn sector_bytes(&self) -> u64 {
        self.sector_bytes
    }

    fn size_bytes(&self) -> u64 {
        self.ring.borrow().size_bytes()
    }

    fn is_device(&self) -> bool {
        self.is_device
    }

    fn available_bytes(&self) -> u64 {
        if self.is_device { 0 } else { self.ring.borrow().available_bytes() }
    }

    fn submit(&mut self, token: u64, op: DiskOp) {
        op.assert_aligned(self.sector_bytes);
        self.ring.borrow_mut().queue(token, op);
    }

    fn submit_prepared(&mut self, prepare: Task<Vec<(u64, DiskOp)>>) {
        let sector_bytes = self.sector_bytes;
        self.ring.borrow_mut().queue_prepared(move || {
            prepare().into_iter().inspect(move |(_, op)| op.assert_aligned(sector_bytes))
        });
    }

    fn offload(&mut self, token: u64, task: Task) -> bool {
        self.ring.borrow_mut().offload(token, task);
        true
    }

    fn hurry(&mut self) {
        self.ring.borrow_mut().turn();
    }

    fn hurry_writes(&mut self) {
        self.ring.borrow_mut().admit_all_writes();
        self.hurry();
    }

    fn poll(&mut self) -> Option<Completion> {
        self.ring.borrow_mut().poll()
    }

    fn wait(&mut self) -> Option<Completion> {
        self.ring.borrow_mut().wait()
    }
}
