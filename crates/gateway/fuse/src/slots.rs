//! The unanswered requests, in memory that outlives the process.
//!
//! The kernel hands out each request once. It is read straight into a slot, so at no moment does only this process
//! know of it. A slot holds:
//!
//! | Bytes | |
//! |---|---|
//! | 0 to 8 | the request's place in the order of arrival |
//! | from 8 | the request as the kernel wrote it, with a write's data. An opcode of zero marks a free slot |
//! | from 128 | a read's reply, while it is being sent |
//!
//! A newer program takes over an older one's slots, so changing this needs a new version of the mount's protocol.
//!
//! A slot is locked in memory before it is used. If the kernel met a page fault while it copied a request or a reply
//! for a process that was being killed, it would fail that request.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;

use parvol_io::SharedMemory;
use parvol_types::limits::{FUSE_REQUEST_BYTES, FUSE_REQUESTS};
use zerocopy::FromBytes;

use crate::abi::InHeader;

const REQUEST_AT: usize = size_of::<u64>();
const REPLY_AT: usize = 128;
const SLOT_BYTES: usize = FUSE_REQUEST_BYTES + 4096;
pub const MEMORY_BYTES: usize = FUSE_REQUESTS * SLOT_BYTES;

/// The right to use one slot.
#[derive(Debug)]
pub struct Slot {
    start: usize,
    is_locked: bool,
}

pub struct Slots {
    memory: SharedMemory,
    /// The last to be freed is the next to be used, so that slots which are never needed take no memory.
    free: Vec<Slot>,
    next_place: u64,
}

impl Slots {
    /// Also gives the slots that the last process left in use, oldest first.
    pub fn open(file: &OwnedFd) -> io::Result<(Self, Vec<Slot>)> {
        let mut slots =
            Self { memory: SharedMemory::map(file, MEMORY_BYTES)?, free: Vec::new(), next_place: 0 };
        let all = (0..FUSE_REQUESTS).rev().map(|index| Slot { start: index * SLOT_BYTES, is_locked: false });
        let (free, mut used): (Vec<_>, Vec<_>) = all.partition(|slot| slots.request(slot).0.opcode == 0);
        used.sort_by_key(|slot| slots.place(slot));
        used.iter_mut().for_each(|slot| slots.lock(slot));
        slots.next_place = used.last().map_or(0, |last| slots.place(last) + 1);
        slots.free = free;
        Ok((slots, used))
    }

    pub fn has_room(&self) -> bool {
        !self.free.is_empty()
    }

    /// Has `read` put the next request in a slot. There must be [room](Self::has_room).
    pub fn fill(&mut self, read: impl FnOnce(&mut [u8]) -> io::Result<usize>) -> io::Result<Slot> {
        let mut slot = self.free.pop().expect("the caller has checked for room");
        self.lock(&mut slot);
        let (place, request) = self.memory[slot.start..][..SLOT_BYTES].split_at_mut(REQUEST_AT);
        place.copy_from_slice(&self.next_place.to_ne_bytes());
        if let Err(error) = read(request) {
            self.release(slot);
            return Err(error);
        }
        self.next_place += 1;
        Ok(slot)
    }

    /// A request's header, and all of the slot that follows it.
    pub fn request(&self, slot: &Slot) -> (InHeader, &[u8]) {
        split(&self.memory[slot.start..][REQUEST_AT..SLOT_BYTES])
    }

    /// Where a read's reply can be put together.
    pub fn reply_buffer(&mut self, slot: &Slot) -> &mut [u8] {
        &mut self.memory[slot.start..][REPLY_AT..SLOT_BYTES]
    }

    /// Forgets a request, after it has been answered.
    pub fn release(&mut self, slot: Slot) {
        self.memory[slot.start + REQUEST_AT + offset_of!(InHeader, opcode)..][..size_of::<u32>()].fill(0);
        self.free.push(slot);
    }

    fn place(&self, slot: &Slot) -> u64 {
        split(&self.memory[slot.start..]).0
    }

    fn lock(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.is_locked, true) {
            self.memory.make_resident(slot.start..slot.start + SLOT_BYTES);
        }
    }
}

/// Takes a structure from the start of a part of a slot.
pub fn split<T: FromBytes>(bytes: &[u8]) -> (T, &[u8]) {
    T::read_from_prefix(bytes).expect("a slot is longer than any request's headers")
}
