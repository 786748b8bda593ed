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
use std::sync::atomic::{Ordering, compiler_fence};

use parvol_io::{ByteCount, SharedMemory};
use parvol_types::limits::MAX_REQUEST_BYTES;

use crate::parse::{self, COMMAND_BYTES, Command, Verb};
use crate::reply::SIMPLE_HEAD_BYTES;

/// The driver's depth on one connection, and one more in which to notice the connection's end.
const SLOTS: usize = 128 + 1;
const SLOT_BYTES: usize = DATA + MAX_REQUEST_BYTES as usize;
pub const MEMORY_BYTES: usize = FIRST_SLOT + SLOTS * SLOT_BYTES;

// Offsets in the memory.
const RECEIVED: usize = 0;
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

/// The right to use the slot at this offset.
#[derive(Debug)]
pub struct Slot(usize);

pub struct Slots {
    memory: SharedMemory,
    /// The last to be freed is the next to be used, so that slots which are never needed take no memory.
    free: Vec<Slot>,
    /// The one whose request has not all arrived.
    arriving: Option<Slot>,
    /// Those whose replies have not all been sent, in the stream's order.
    leaving: VecDeque<Slot>,
}

impl Slots {
    /// Also gives the whole requests that have no reply, oldest first.
    pub fn open(file: &OwnedFd) -> io::Result<(Self, Vec<Slot>)> {
        let mut memory = SharedMemory::map(file, MEMORY_BYTES)?;
        memory.make_resident(0..FIRST_SLOT);
        let mut slots = Self { memory, free: Vec::new(), arriving: None, leaving: VecDeque::new() };
        slots.free = slots.in_state(FREE, REQUEST_START);
        slots.leaving = slots.in_state(HAS_REPLY, REPLY_START).into();
        slots.release_sent();
        let mut unanswered = slots.in_state(HAS_REQUEST, REQUEST_START);
        slots.arriving = unanswered.pop_if(|last| !matches!(slots.missing(last), Ok(None)));
        Ok((slots, unanswered))
    }

    pub fn has_room(&self) -> bool {
        self.arriving.is_some() || !self.free.is_empty()
    }

    /// Reads until a request is whole. There must be [room](Self::has_room).
    pub fn receive(&mut self, socket: &OwnedFd) -> io::Result<Slot> {
        let slot = self.arriving.take().unwrap_or_else(|| {
            let (slot, start) =
                (self.free.pop().expect("the caller has checked for room"), self.count(RECEIVED));
            self.set_position(&slot, REQUEST_START, start);
            self.set_state(&slot, HAS_REQUEST);
            slot
        });
        if let Err(error) = self.fill(&slot, socket) {
            self.arriving = Some(slot);
            return Err(error);
        }
        Ok(slot)
    }

    /// A request that has been received, and its data.
    pub fn request(&self, slot: &Slot) -> (Command, &[u8]) {
        let command = self.command(slot).expect("it was checked when it arrived");
        (command, &self.memory[slot.0 + DATA..][..command.data_bytes as usize])
    }

    /// Only a request that has no data may be answered with some.
    pub fn queue_reply(&mut self, slot: Slot, head: [u8; SIMPLE_HEAD_BYTES], data: &[u8]) {
        let queued = self.leaving.back().map(|last| self.position(last, REPLY_END));
        let start = queued.unwrap_or_else(|| self.count(SENT));
        let bytes = &mut self.memory[slot.0..][..SLOT_BYTES];
        bytes[REPLY..DATA].copy_from_slice(&head);
        bytes[DATA..][..data.len()].copy_from_slice(data);
        self.set_position(&slot, REPLY_START, start);
        self.set_position(&slot, REPLY_END, start + (head.len() + data.len()) as u64);
        self.set_state(&slot, HAS_REPLY);
        self.leaving.push_back(slot);
    }

    pub fn has_unsent_replies(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Sends what the socket takes.
    pub fn send_replies(&mut self, socket: &OwnedFd) {
        if self.leaving.is_empty() {
            return;
        }
        let sent = self.count(SENT);
        let (counts, slots) = self.memory.split_at_mut(FIRST_SLOT);
        let unsent = |slot: &Slot| {
            let bytes = &slots[slot.0 - FIRST_SLOT..];
            let (start, end) = (read_u64(&bytes[REPLY_START..]), read_u64(&bytes[REPLY_END..]));
            IoSlice::new(&bytes[REPLY..][sent.saturating_sub(start) as usize..(end - start) as usize])
        };
        let parts: Vec<_> = self.leaving.iter().map(unsent).collect();
        match ByteCount::at(&mut counts[SENT..]).send(socket, &parts) {
            // The connection has ended, which the next read shows.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => self.release_through(u64::MAX),
            _ => self.release_sent(),
        }
    }

    fn fill(&mut self, slot: &Slot, socket: &OwnedFd) -> io::Result<()> {
        while let Some(missing) = self.missing(slot)? {
            let (counts, bytes) = self.memory.split_at_mut(slot.0);
            if ByteCount::at(&mut counts[RECEIVED..]).receive(socket, &mut bytes[missing])? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Where in the slot the next bytes of its request belong, unless all have arrived.
    fn missing(&mut self, slot: &Slot) -> io::Result<Option<Range<usize>>> {
        let arrived = (self.count(RECEIVED) - self.position(slot, REQUEST_START)) as usize;
        let missing = match arrived.checked_sub(COMMAND_BYTES) {
            None => COMMAND + arrived..COMMAND + COMMAND_BYTES,
            Some(data) => DATA + data..DATA + self.command(slot)?.data_bytes as usize,
        };
        Ok(Some(missing).filter(|missing| !missing.is_empty()))
    }

    /// Fails for one that ends the connection.
    fn command(&self, slot: &Slot) -> io::Result<Command> {
        let command = parse::command(&self.memory[slot.0 + COMMAND..]).ok().flatten();
        command
            .filter(|it| it.verb != Some(Verb::Disconnect) && u64::from(it.data_bytes) <= MAX_REQUEST_BYTES)
            .ok_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }

    fn release_sent(&mut self) {
        let sent = self.count(SENT);
        self.release_through(sent);
    }

    fn release_through(&mut self, position: u64) {
        while self.leaving.front().is_some_and(|first| self.position(first, REPLY_END) <= position)
            && let Some(slot) = self.leaving.pop_front()
        {
            self.set_state(&slot, FREE);
            self.free.push(slot);
        }
    }

    fn in_state(&self, state: u8, order: usize) -> Vec<Slot> {
        let all = (0..SLOTS).map(|index| Slot(FIRST_SLOT + index * SLOT_BYTES));
        let mut found: Vec<_> = all.filter(|slot| self.memory[slot.0 + STATE] == state).collect();
        found.sort_by_key(|slot| self.position(slot, order));
        found
    }

    /// The process can be killed at any instruction, so no other store may move past this one.
    fn set_state(&mut self, slot: &Slot, state: u8) {
        compiler_fence(Ordering::SeqCst);
        self.memory[slot.0 + STATE] = state;
        compiler_fence(Ordering::SeqCst);
    }

    fn count(&mut self, direction: usize) -> u64 {
        ByteCount::at(&mut self.memory[direction..]).get()
    }

    fn position(&self, slot: &Slot, field: usize) -> u64 {
        read_u64(&self.memory[slot.0 + field..])
    }

    fn set_position(&mut self, slot: &Slot, field: usize, position: u64) {
        self.memory[slot.0 + field..][..size_of::<u64>()].copy_from_slice(&position.to_ne_bytes());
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
