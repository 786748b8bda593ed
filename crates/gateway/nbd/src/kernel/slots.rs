//! Each request from its first byte to the last of its reply, in memory that outlives the process.
//!
//! The first page counts the bytes that have been received and sent. Each slot says where its request and its reply
//! lie in those two streams, so the counts show how much of each has passed.
//!
//! A newer program takes over an older one's slots, so changing this needs a new version of the mount's protocol.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{Ordering, compiler_fence};

use parvol_gateway::kernel::{self, FreeSlots};
use parvol_io::{ByteCount, SharedMemory};
use parvol_types::limits::MAX_REQUEST_BYTES;

use crate::parse::{self, COMMAND_BYTES, Command, Verb};
use crate::reply::SIMPLE_HEAD_BYTES;

/// The driver's depth on one connection, and one more in which to notice the connection's end.
const SLOTS: usize = 128 + 1;
const SLOT_BYTES: usize = DATA + MAX_REQUEST_BYTES as usize;
pub const MEMORY_BYTES: usize = FIRST_SLOT + SLOTS * SLOT_BYTES;

// Offsets in the memory, which begins with the count of received bytes.
const SENT: usize = 128;
const FIRST_SLOT: usize = 4096;

// Offsets in a slot. A write's data and a read's share their place.
const STATE: usize = 0;
const REQUEST_START: usize = 8;
const REPLY_START: usize = 16;
const REPLY_END: usize = 24;
const COMMAND: usize = 32;
const REPLY: usize = DATA - SIMPLE_HEAD_BYTES;
const DATA: usize = 128;

// A slot's states.
const FREE: u8 = 0;
const HAS_REQUEST: u8 = 1;
const HAS_REPLY: u8 = 2;

/// Also gives the whole requests that have no reply, oldest first.
pub fn open(socket: Arc<OwnedFd>, file: &OwnedFd) -> io::Result<(Intake, Replies, Vec<Slot>)> {
    let mut memory = SharedMemory::map(file, MEMORY_BYTES)?;
    memory.make_resident(0..FIRST_SLOT);
    let (received, sent) = (memory.split_to(SENT), memory.split_to(FIRST_SLOT - SENT));
    let mut all = Vec::from_iter((0..SLOTS).map(|_| Slot(memory.split_to(SLOT_BYTES))));
    let mut in_state = |state, order| {
        let mut found = Vec::from_iter(all.extract_if(.., |slot| slot.0[STATE] == state));
        found.sort_by_key(|slot| slot.position(order));
        found
    };
    let free = FreeSlots::new(in_state(FREE, REQUEST_START));
    let mut replies = Replies { sent, free: free.clone(), leaving: in_state(HAS_REPLY, REPLY_START).into() };
    replies.release_sent();
    let mut unanswered = in_state(HAS_REQUEST, REQUEST_START);
    let mut intake = Intake { socket, received, free, arriving: None };
    intake.arriving = unanswered.pop_if(|last| !matches!(intake.missing(last), Ok(None)));
    Ok((intake, replies, unanswered))
}

/// The memory of one request and its reply.
#[derive(Debug)]
pub struct Slot(SharedMemory);

impl kernel::Slot for Slot {
    fn data(&self) -> &[u8] {
        &self.0[DATA..][..self.checked_command().data_bytes as usize]
    }
}

impl Slot {
    /// That of a request which has been received.
    pub(super) fn checked_command(&self) -> Command {
        self.command().expect("it was checked when it arrived")
    }

    /// Fails for one that ends the connection.
    fn command(&self) -> io::Result<Command> {
        let command = parse::command(&self.0[COMMAND..]).ok().flatten();
        command
            .filter(|it| it.verb != Some(Verb::Disconnect) && u64::from(it.data_bytes) <= MAX_REQUEST_BYTES)
            .ok_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }

    /// The process can be killed at any instruction, so no other store may move past this one.
    fn set_state(&mut self, state: u8) {
        compiler_fence(Ordering::SeqCst);
        self.0[STATE] = state;
        compiler_fence(Ordering::SeqCst);
    }

    fn position(&self, field: usize) -> u64 {
        read_u64(&self.0[field..])
    }

    fn set_position(&mut self, field: usize, position: u64) {
        self.0[field..][..size_of::<u64>()].copy_from_slice(&position.to_ne_bytes());
    }
}

/// Reads the stream of requests into free slots.
pub struct Intake {
    socket: Arc<OwnedFd>,
    received: SharedMemory,
    free: FreeSlots<Slot>,
    /// The slot whose request has not all arrived.
    arriving: Option<Slot>,
}

impl kernel::Intake for Intake {
    type Slot = Slot;

    fn has_room(&self) -> bool {
        self.arriving.is_some() || !self.free.lock().is_empty()
    }

    /// Reads until a request is whole.
    fn receive(&mut self) -> io::Result<Slot> {
        let mut slot = self.arriving.take().unwrap_or_else(|| {
            let mut slot = self.free.lock().pop().expect("the caller has checked for room");
            slot.set_position(REQUEST_START, ByteCount::at(&mut self.received).get());
            slot.set_state(HAS_REQUEST);
            slot
        });
        if let Err(error) = self.fill(&mut slot) {
            self.arriving = Some(slot);
            return Err(error);
        }
        Ok(slot)
    }
}

impl Intake {
    fn fill(&mut self, slot: &mut Slot) -> io::Result<()> {
        while let Some(missing) = self.missing(slot)? {
            if ByteCount::at(&mut self.received).receive(&self.socket, &mut slot.0[missing])? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Where in the slot the next bytes of its request belong, unless all have arrived.
    fn missing(&mut self, slot: &Slot) -> io::Result<Option<Range<usize>>> {
        let arrived = (ByteCount::at(&mut self.received).get() - slot.position(REQUEST_START)) as usize;
        let missing = match arrived.checked_sub(COMMAND_BYTES) {
            None => COMMAND + arrived..COMMAND + COMMAND_BYTES,
            Some(data) => DATA + data..DATA + slot.command()?.data_bytes as usize,
        };
        Ok(Some(missing).filter(|missing| !missing.is_empty()))
    }
}

/// The stream of replies.
pub struct Replies {
    sent: SharedMemory,
    free: FreeSlots<Slot>,
    /// The slots whose replies have not all been sent, in the stream's order.
    leaving: VecDeque<Slot>,
}

impl Replies {
    /// Only a request that has no data may be answered with some.
    pub fn queue(&mut self, mut slot: Slot, head: [u8; SIMPLE_HEAD_BYTES], data: &[u8]) {
        let queued = self.leaving.back().map(|last| last.position(REPLY_END));
        let start = queued.unwrap_or_else(|| self.sent_bytes());
        slot.0[REPLY..DATA].copy_from_slice(&head);
        slot.0[DATA..][..data.len()].copy_from_slice(data);
        slot.set_position(REPLY_START, start);
        slot.set_position(REPLY_END, start + (head.len() + data.len()) as u64);
        slot.set_state(HAS_REPLY);
        self.leaving.push_back(slot);
    }

    pub fn has_unsent(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Sends what the socket takes.
    pub fn send(&mut self, socket: &OwnedFd) {
        if self.leaving.is_empty() {
            return;
        }
        let sent = self.sent_bytes();
        let parts = Vec::from_iter(self.leaving.iter().map(|slot| {
            let (start, end) = (slot.position(REPLY_START), slot.position(REPLY_END));
            IoSlice::new(&slot.0[REPLY..][sent.saturating_sub(start) as usize..(end - start) as usize])
        }));
        match ByteCount::at(&mut self.sent).send(socket, &parts) {
            // The connection has ended, which the next read shows.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => self.release_through(u64::MAX),
            _ => self.release_sent(),
        }
    }

    fn release_sent(&mut self) {
        let sent = self.sent_bytes();
        self.release_through(sent);
    }

    fn release_through(&mut self, position: u64) {
        while self.leaving.front().is_some_and(|first| first.position(REPLY_END) <= position)
            && let Some(mut slot) = self.leaving.pop_front()
        {
            slot.set_state(FREE);
            self.free.lock().push(slot);
        }
    }

    fn sent_bytes(&mut self) -> u64 {
        ByteCount::at(&mut self.sent).get()
    }
}

/// The part of the stream from the oldest unanswered request to the one that the server waits for. Any process may ask at
/// any time.
pub fn backlog(requests: &File) -> io::Result<Range<u64>> {
    let (mut oldest, mut newest, mut head) = (u64::MAX, 0, [0; REPLY_START]);
    for index in 0..SLOTS {
        requests.read_exact_at(&mut head, (FIRST_SLOT + index * SLOT_BYTES) as u64)?;
        let start = read_u64(&head[REQUEST_START..]);
        newest = newest.max(start);
        if head[STATE] == HAS_REQUEST {
            oldest = oldest.min(start);
        }
    }
    Ok(oldest.min(newest)..newest)
}

fn read_u64(bytes: &[u8]) -> u64 {
    u64::from_ne_bytes(*bytes.first_chunk().expect("a slot is longer than its fields"))
}
