//! Memory that outlives this process.
#![allow(unsafe_code)]

use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mlock, mmap, munmap};

const SMALLEST_PAGE_BYTES: usize = 4096;

/// A mapped file, such as one from `memfd_create`, or a part of one. Processes use it in turn and never at once.
#[derive(Debug)]
pub struct SharedMemory {
    part: NonNull<[u8]>,
    mapping: Arc<Mapping>,
}

#[derive(Debug)]
struct Mapping(NonNull<[u8]>);

// SAFETY: a mapping belongs to no thread, and its bytes are reached only through its parts.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}
// SAFETY: no two parts overlap, so each is like a `Box<[u8]>`.
unsafe impl Send for SharedMemory {}
// SAFETY: as above.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Maps all of a file, which must have this length.
    pub fn map(file: impl AsFd, len: usize) -> io::Result<Self> {
        if rustix::fs::fstat(&file)?.st_size as u64 != len as u64 {
            return Err(io::Error::other("the shared memory has an unexpected size"));
        }
        // SAFETY: the kernel chooses an address that nothing else uses.
        let start = unsafe {
            mmap(ptr::null_mut(), len, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, file, 0)
        }?;
        let start = NonNull::new(start.cast()).expect("the kernel maps nothing at address zero");
        let part = NonNull::slice_from_raw_parts(start, len);
        Ok(Self { part, mapping: Arc::new(Mapping(part)) })
    }

    /// Gives up its first bytes as a part of their own, which another thread can use.
    pub fn split_to(&mut self, len: usize) -> Self {
        let (first, rest) = self.split_at_mut(len);
        let (first, rest) = (first.into(), rest.into());
        self.part = rest;
        Self { part: first, mapping: self.mapping.clone() }
    }

    /// Maps the pages of a range for writing now, and keeps them out of swap if this process may.
    pub fn make_resident(&mut self, range: Range<usize>) {
        let bytes = &mut self[range];
        // SAFETY: the range is mapped, and locking does not change what it holds.
        let _ = unsafe { mlock(bytes.as_mut_ptr().cast(), bytes.len()) };
        for byte in bytes.iter_mut().step_by(SMALLEST_PAGE_BYTES) {
            let value = *byte;
            // SAFETY: the pointer comes from a reference.
            unsafe { ptr::write_volatile(byte, value) };
        }
    }
}

impl Deref for SharedMemory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: it is mapped until it is dropped, and no other process uses it meanwhile.
        unsafe { self.part.as_ref() }
    }
}

impl DerefMut for SharedMemory {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { self.part.as_mut() }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference to it is left.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), self.0.len()) };
    }
}

/// A number that several processes use at once. They share it by passing its descriptor.
#[derive(Debug)]
pub struct SharedWord {
    file: OwnedFd,
    memory: SharedMemory,
}

impl SharedWord {
    /// It begins as zero.
    pub fn new() -> io::Result<Self> {
        let file = memfd_create("parvol-word", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, size_of::<u64>() as u64)?;
        Self::map(file)
    }

    /// Takes the descriptor of another process's.
    pub fn map(file: OwnedFd) -> io::Result<Self> {
        Ok(Self { memory: SharedMemory::map(&file, size_of::<u64>())?, file })
    }
}

impl Deref for SharedWord {
    type Target = AtomicU64;

    fn deref(&self) -> &AtomicU64 {
        // SAFETY: a mapping is aligned to a page, this one has the size of the number, and it lasts as long as `self`.
        unsafe { self.memory.part.cast().as_ref() }
    }
}

impl AsFd for SharedWord {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
