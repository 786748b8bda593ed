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
use std::sync::Arc;

use parvol_gateway::kernel::{self, FreeSlots};
use parvol_io::SharedMemory;
use parvol_types::limits::{FUSE_REQUEST_BYTES, FUSE_REQUESTS};
use zerocopy::FromBytes;

use crate::abi::{self, InHeader, TransferIn};

const REQUEST_AT: usize = size_of::<u64>();
const REPLY_AT: usize = 128;
const SLOT_BYTES: usize = FUSE_REQUEST_BYTES + 4096;
pub const MEMORY_BYTES: usize = FUSE_REQUESTS * SLOT_BYTES;

/// The memory of one request.
#[derive(Debug)]
pub struct Slot {
    memory: SharedMemory,
    is_locked: bool,
}

impl kernel::Slot for Slot {
    fn data(&self) -> &[u8] {
        let (header, body) = self.message();
        let (transfer, data) = split::<TransferIn>(body);
        if header.opcode == abi::WRITE { &data[..transfer.size as usize] } else { &[] }
    }
}

impl Slot {
    /// A request's header, and all of the slot that follows it.
    pub(crate) fn message(&self) -> (InHeader, &[u8]) {
        split(&self.memory[REQUEST_AT..])
    }

    /// Where a read's reply can be put together.
    pub(crate) fn reply_buffer(&mut self) -> &mut [u8] {
        &mut self.memory[REPLY_AT..]
    }

    /// Forgets a request, after it has been answered.
    pub(crate) fn release(mut self, free: &FreeSlots<Self>) {
        self.memory[REQUEST_AT + offset_of!(InHeader, opcode)..][..size_of::<u32>()].fill(0);
        free.lock().push(self);
    }

    fn place(&self) -> u64 {
        split(&self.memory).0
    }

    fn lock(&mut self) {
        if !std::mem::replace(&mut self.is_locked, true) {
            self.memory.make_resident(0..SLOT_BYTES);
        }
    }
}

/// Reads requests into free slots.
pub struct Intake {
    device: Arc<OwnedFd>,
    pub(crate) free: FreeSlots<Slot>,
    next_place: u64,
}

impl Intake {
    /// Also gives the slots that the last process left in use, oldest first.
    pub(crate) fn open(device: Arc<OwnedFd>, file: &OwnedFd) -> io::Result<(Self, Vec<Slot>)> {
        let mut memory = SharedMemory::map(file, MEMORY_BYTES)?;
        let all = (0..FUSE_REQUESTS).map(|_| Slot { memory: memory.split_to(SLOT_BYTES), is_locked: false });
        let (mut free, mut used): (Vec<_>, Vec<_>) = all.partition(|slot| slot.message().0.opcode == 0);
        free.reverse();
        used.sort_by_key(Slot::place);
        used.iter_mut().for_each(Slot::lock);
        let next_place = used.last().map_or(0, |last| last.place() + 1);
        Ok((Self { device, free: FreeSlots::new(free), next_place }, used))
    }
}

impl kernel::Intake for Intake {
    type Slot = Slot;

    fn has_room(&self) -> bool {
        !self.free.lock().is_empty()
    }

    fn receive(&mut self) -> io::Result<Slot> {
        let mut slot = self.free.lock().pop().expect("the caller has checked for room");
        slot.lock();
        let (place, request) = slot.memory.split_at_mut(REQUEST_AT);
        place.copy_from_slice(&self.next_place.to_ne_bytes());
        if let Err(error) = rustix::io::retry_on_intr(|| rustix::io::read(&*self.device, &mut *request)) {
            slot.release(&self.free);
            return Err(error.into());
        }
        self.next_place += 1;
        Ok(slot)
    }
}

/// Takes a structure from the start of a part of a slot.
pub fn split<T: FromBytes>(bytes: &[u8]) -> (T, &[u8]) {
    T::read_from_prefix(bytes).expect("a slot is longer than any request's headers")
}
