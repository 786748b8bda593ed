//! The memory that connections receive into.
//!
//! All of a thread's connections take turns at the end of one block, and an inbox is a view of its
//! part. So an idle connection holds nothing, and a message is used where the kernel put it.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::os::fd::OwnedFd;

use bytes::BytesMut;
use parvol_types::limits::{KEPT_RECEIVE_BYTES, RECEIVE_BLOCK_BYTES};
use rustix::io::Result;
use rustix::mm::{Advice, madvise};
use rustix::net::RecvFlags;

/// An inbox longer than this grows in a block of its own, rather than being moved again and again.
const MOVE_BYTES: usize = 64 << 10;

/// What one read from a socket gave.
pub struct Received {
    /// Zero at the end of the stream.
    pub bytes: usize,
    /// Whether the socket may hold more.
    pub more: bool,
}

/// The memory of one thread's inboxes.
pub struct Blocks {
    /// The unused end of the present block.
    free: BytesMut,
    /// The ends of earlier blocks with their whole sizes, oldest first. Fresh memory would cost a page fault
    /// for every 4 KiB.
    used: VecDeque<(BytesMut, usize)>,
    used_bytes: usize,
    /// How much of that is kept.
    pub kept_bytes: usize,
}

impl Default for Blocks {
    fn default() -> Self {
        Self { free: BytesMut::new(), used: VecDeque::new(), used_bytes: 0, kept_bytes: KEPT_RECEIVE_BYTES }
    }
}

impl Blocks {
    /// Appends up to `most` bytes from the socket, to an inbox that may grow by `room` in all.
    pub(super) fn receive(
        &mut self,
        socket: &OwnedFd,
        inbox: &mut BytesMut,
        room: usize,
        most: usize,
    ) -> Result<Received> {
        self.fill(inbox, 1, room, |to| append(socket, to, room.min(most)))
    }

    /// Appends a copy of `bytes`, to an inbox that is expected to grow by `room` in all.
    pub fn extend(&mut self, inbox: &mut BytesMut, room: usize, bytes: &[u8]) {
        for part in bytes.chunks(MOVE_BYTES) {
            self.fill(inbox, part.len(), room + MOVE_BYTES, |to| to.extend_from_slice(part));
        }
    }

    /// Lets `append` add to an inbox in place. It is given room for at least `least` bytes, of at most [`MOVE_BYTES`].
    fn fill<T>(
        &mut self,
        inbox: &mut BytesMut,
        least: usize,
        room: usize,
        append: impl FnOnce(&mut BytesMut) -> T,
    ) -> T {
        let is_last = inbox.as_ptr_range().end == self.free.as_ptr();
        if inbox.len() <= MOVE_BYTES && (room <= RECEIVE_BLOCK_BYTES || inbox.is_empty()) {
            self.make_room();
            if inbox.as_ptr_range().end != self.free.as_ptr() {
                self.free.extend_from_slice(&std::mem::take(inbox));
            }
        } else if !is_last || self.free.capacity() < room {
            // A short inbox is cheap to move, so it gets room for its whole message at once.
            let needed = if inbox.len() <= MOVE_BYTES { room } else { least };
            if inbox.capacity() - inbox.len() < needed {
                let size = (inbox.len() + room.max(inbox.len())).next_multiple_of(RECEIVE_BLOCK_BYTES);
                let mut block = self.take(size);
                self.keep(block.split_off(block.capacity()), size);
                block.extend_from_slice(inbox);
                *inbox = block;
            }
            return append(inbox);
        }
        let result = append(&mut self.free);
        inbox.unsplit(self.free.split());
        result
    }

    fn make_room(&mut self) {
        // Going back to the block's start whenever nobody uses it keeps light traffic in the cache.
        if !self.free.try_reclaim(RECEIVE_BLOCK_BYTES) && self.free.capacity() < 2 * MOVE_BYTES {
            let next = self.take(RECEIVE_BLOCK_BYTES);
            let end = std::mem::replace(&mut self.free, next);
            self.keep(end, RECEIVE_BLOCK_BYTES);
        }
    }

    /// An empty block. The newest that nobody uses is the likeliest to be in a cache.
    fn take(&mut self, size: usize) -> BytesMut {
        let unused =
            self.used.iter_mut().rposition(|(block, its_size)| *its_size == size && block.try_reclaim(size));
        let Some((block, _)) = unused.and_then(|at| self.used.remove(at)) else {
            return BytesMut::with_capacity(size);
        };
        self.used_bytes -= size;
        block
    }

    fn keep(&mut self, end: BytesMut, size: usize) {
        if size > self.kept_bytes {
            return;
        }
        self.used.push_back((end, size));
        self.used_bytes += size;
        while self.used_bytes > self.kept_bytes {
            self.used_bytes -= self.used.pop_front().expect("the sizes add up").1;
        }
    }
}

impl Drop for Blocks {
    /// The allocator would keep tens of megabytes of a worker that has ended.
    fn drop(&mut self) {
        /// No machine has larger pages.
        const PAGE_BYTES: usize = 64 << 10;
        for (block, size) in &mut self.used {
            if block.try_reclaim(*size) {
                let memory = block.spare_capacity_mut();
                let start = memory.as_ptr().align_offset(PAGE_BYTES);
                let pages = &mut memory[start..];
                let len = pages.len() / PAGE_BYTES * PAGE_BYTES;
                // SAFETY: these whole pages lie within a block that nothing else refers to, and hold no value.
                let _ = unsafe { madvise(pages.as_mut_ptr().cast(), len, Advice::LinuxDontNeed) };
            }
        }
    }
}

fn append(socket: &OwnedFd, to: &mut BytesMut, most: usize) -> Result<Received> {
    let spare = to.spare_capacity_mut();
    let asked = most.min(spare.len());
    let ((filled, _), _) = rustix::net::recv(socket, &mut spare[..asked], RecvFlags::empty())?;
    let bytes = filled.len();
    // SAFETY: the kernel has just filled that many bytes at the start of the spare capacity.
    unsafe { to.set_len(to.len() + bytes) };
    Ok(Received { bytes, more: bytes == asked })
}
