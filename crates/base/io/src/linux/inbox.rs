//! The memory that connections receive into.
//!
//! All of a process's connections take turns at the end of one block, and an inbox is a view of its
//! part. So an idle connection holds nothing, and a message is used where the kernel put it.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::os::fd::OwnedFd;

use bytes::BytesMut;
use parvol_types::limits::{RECEIVE_BLOCK_BYTES, RECEIVE_BLOCKS};
use rustix::io::Result;
use rustix::net::RecvFlags;

/// An inbox longer than this grows in memory of its own, rather than being moved again and again.
const MOVE_BYTES: usize = 64 << 10;

/// What one read from a socket gave.
pub struct Received {
    /// Zero at the end of the stream.
    pub bytes: usize,
    /// Whether the socket may hold more.
    pub more: bool,
}

#[derive(Default)]
pub struct Blocks {
    /// The unused end of the present block.
    free: BytesMut,
    /// Earlier blocks, oldest first. Fresh memory would cost a page fault for every 4 KiB.
    used: VecDeque<BytesMut>,
}

impl Blocks {
    /// Appends up to `most` bytes from the socket, to an inbox that may grow by `room` in all.
    pub fn receive(
        &mut self,
        socket: &OwnedFd,
        inbox: &mut BytesMut,
        room: usize,
        most: usize,
    ) -> Result<Received> {
        if inbox.len() > MOVE_BYTES {
            if inbox.len() == inbox.capacity() {
                inbox.reserve(room.max(inbox.len()));
            }
            return append(socket, inbox, room.min(most));
        }
        self.make_room();
        if inbox.as_ptr_range().end != self.free.as_ptr() {
            self.free.extend_from_slice(&std::mem::take(inbox));
        }
        let received = append(socket, &mut self.free, room.min(most));
        inbox.unsplit(self.free.split());
        received
    }

    fn make_room(&mut self) {
        // Going back to the block's start whenever nobody uses it keeps light traffic in the cache.
        if self.free.try_reclaim(RECEIVE_BLOCK_BYTES) || self.free.capacity() >= 2 * MOVE_BYTES {
            return;
        }
        let unused = self.used.iter_mut().position(|block| block.try_reclaim(RECEIVE_BLOCK_BYTES));
        let next = unused.and_then(|index| self.used.remove(index));
        let next = next.unwrap_or_else(|| BytesMut::with_capacity(RECEIVE_BLOCK_BYTES));
        if self.used.len() == RECEIVE_BLOCKS {
            self.used.pop_front();
        }
        self.used.push_back(std::mem::replace(&mut self.free, next));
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
