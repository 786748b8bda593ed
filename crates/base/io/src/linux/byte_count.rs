//! Counts the bytes of a stream in a way that stays exact if the process is killed at any instruction.
#![allow(unsafe_code)]

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};

/// Set in [`ByteCount::earlier`] while the length in the message has to be added.
const ADD_LAST: u64 = 1 << 63;

/// How much has passed through a socket in one direction. It lives in [`SharedMemory`](crate::SharedMemory), and
/// zeroes are a count of zero.
///
/// A process that is killed as `recv` returns never learns how much it took. `recvmmsg` and `sendmmsg` also write
/// their result to memory, where the next process finds it.
#[repr(C)]
pub struct ByteCount {
    earlier: AtomicU64,
    last: libc::mmsghdr,
}

impl ByteCount {
    /// The count at the start of `memory`, which must be [resident](crate::SharedMemory::make_resident): a page fault
    /// can fail in a process that is being killed.
    pub fn at(memory: &mut [u8]) -> &mut Self {
        let count = memory.as_mut_ptr().cast::<Self>();
        assert!(memory.len() >= size_of::<Self>() && count.is_aligned());
        // SAFETY: it fits and is aligned. Any bytes are a valid value, and its pointers are set before each use.
        unsafe { &mut *count }
    }

    /// The bytes so far.
    pub fn get(&self) -> u64 {
        let earlier = self.earlier.load(Ordering::Relaxed);
        if earlier & ADD_LAST == 0 { earlier } else { earlier - ADD_LAST + u64::from(self.last.msg_len) }
    }

    /// Does not block. Gives zero at the end of the stream.
    pub fn receive(&mut self, socket: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
        let mut part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        self.prepare(&raw mut part, 1);
        let socket = socket.as_fd().as_raw_fd();
        // SAFETY: the message names only `buffer`.
        let result = unsafe {
            libc::recvmmsg(socket, &raw mut self.last, 1, libc::MSG_DONTWAIT as _, ptr::null_mut())
        };
        self.moved(result)
    }

    /// Does not block.
    pub fn send(&mut self, socket: impl AsFd, parts: &[IoSlice]) -> io::Result<usize> {
        self.prepare(parts.as_ptr().cast_mut().cast(), parts.len());
        let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
        // SAFETY: the message names only `parts`, which have the layout of `iovec` and are only read.
        let result = unsafe { libc::sendmmsg(socket.as_fd().as_raw_fd(), &raw mut self.last, 1, flags as _) };
        self.moved(result)
    }

    /// [`Self::get`] gives the same after each step.
    fn prepare(&mut self, parts: *mut libc::iovec, len: usize) {
        let count = self.get();
        self.earlier.store(count, Ordering::Relaxed);
        compiler_fence(Ordering::SeqCst);
        self.last.msg_len = 0;
        compiler_fence(Ordering::SeqCst);
        self.earlier.store(count | ADD_LAST, Ordering::Relaxed);
        let header = &mut self.last.msg_hdr;
        (header.msg_name, header.msg_namelen) = (ptr::null_mut(), 0);
        (header.msg_control, header.msg_controllen) = (ptr::null_mut(), 0);
        (header.msg_iov, header.msg_iovlen) = (parts, len as _);
    }

    fn moved(&self, result: libc::c_int) -> io::Result<usize> {
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(self.last.msg_len as usize) }
    }
}
