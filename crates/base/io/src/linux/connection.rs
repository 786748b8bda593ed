//! One socket, what waits on either side of it, and what is known of its readiness.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::BytesMut;
use parvol_types::limits::{INBOX_BYTES, RECEIVE_BLOCK_BYTES, SHORT_TRANSFER_BYTES, SOCKET_TURN_BYTES};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;

use super::inbox::{Blocks, Received};
use super::io_budget::{self, IoBudget};
use super::outbox::Outbox;
use crate::{Conn, Framing, NetEvent, Remote};

pub const READABLE: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);

#[derive(Default)]
pub struct Connection {
    pub id: u64,
    /// `None` once `Closed` is on its way to the owner.
    pub socket: Option<Arc<OwnedFd>>,
    /// Keeps the socket open while another thread has it, since epoll forgets the hang-up of one that is closed.
    pub _lent_socket: Option<Arc<OwnedFd>>,
    pub inbox: BytesMut,
    pub expected_bytes: usize,
    /// What it received last was part of a message that has a block of its own.
    pub brings_long: bool,
    pub outbox: Outbox,
    /// The socket may hold bytes, and epoll will not say so again.
    pub readable: bool,
    /// It is in `Sockets::active`.
    pub active: bool,
    /// The peer has finished or failed, so read on until the socket says which.
    pub hung_up: bool,
    /// The end of its input does not close it. This is withdrawn once the peer is known to be gone.
    pub may_half_close: bool,
    pub has_received_all: bool,
    /// A send failed. What has arrived is still delivered.
    pub broken: bool,
    /// Waiting for room in the socket.
    pub blocked: bool,
    /// It is in `Sockets::unflushed`.
    pub unflushed: bool,
    /// A flush has left bytes behind, so the owner is owed `Drained`.
    pub behind: bool,
    /// What it received last was bulk, as the next is likely to be.
    pub brings_bulk: bool,
    /// None of its transfers count as bulk.
    pub is_urgent: bool,
    /// We made it, so its owner can make another.
    pub dialled: bool,
    /// It is in `Sockets::watched`.
    pub watched: bool,
    pub framing: Option<Framing>,
    pub is_paused: bool,
    /// See [`Sockets::take_streaming`](super::Sockets::take_streaming).
    pub streamed_bytes: usize,
}

impl Connection {
    fn room(&self) -> usize {
        self.expected_bytes.max(INBOX_BYTES).saturating_sub(self.inbox.len())
    }

    pub fn mark_readable(&mut self, active: &mut Vec<Conn>) {
        self.readable = self.socket.is_some();
        if !std::mem::replace(&mut self.active, true) {
            active.push(Conn(self.id));
        }
    }

    pub fn mark_unflushed(&mut self, unflushed: &mut VecDeque<Conn>) {
        if !std::mem::replace(&mut self.unflushed, true) {
            unflushed.push_back(Conn(self.id));
        }
    }

    pub fn remote(&self) -> Remote {
        match self.hung_up {
            false => Remote::Open,
            true if self.broken || !self.may_half_close => Remote::Gone,
            true if self.has_received_all => Remote::Finished,
            true => Remote::HalfClosed,
        }
    }

    /// Whether a transfer of this length waits for its share of a turn.
    pub fn is_bulk(&self, bytes: usize) -> bool {
        !self.is_urgent && io_budget::is_bulk(bytes)
    }

    pub fn can_receive(&self) -> bool {
        self.readable && !self.is_paused && self.room() > 0
    }

    pub fn note_transfer(&mut self, bytes: usize) {
        if self.is_bulk(bytes) {
            self.streamed_bytes += bytes;
        }
    }

    pub fn stays_active(&mut self) -> bool {
        if self.inbox.is_empty() {
            self.inbox = BytesMut::new();
            self.active = self.readable;
        }
        self.active
    }

    pub fn receive(&mut self, blocks: &mut Blocks, io_budget: &mut IoBudget) -> Option<NetEvent> {
        let room = self.room();
        let socket = self.socket.as_ref().filter(|_| self.can_receive())?;
        // The next is likely to be long too, and what is read before its length is known must then be copied.
        let awaits_long = self.expected_bytes > RECEIVE_BLOCK_BYTES;
        let was_long = std::mem::replace(&mut self.brings_long, awaits_long);
        let room = if was_long && !awaits_long { room.min(2 * SHORT_TRANSFER_BYTES) } else { room };
        let most = if self.is_urgent { SOCKET_TURN_BYTES } else { io_budget.turn_bytes() };
        match blocks.receive(socket, &mut self.inbox, room, most) {
            Ok(Received { bytes: bytes @ 1.., more }) => {
                io_budget.note(bytes, self.brings_bulk);
                io_budget.has_urgent_input |= self.is_urgent;
                self.brings_bulk = self.is_bulk(bytes) || self.brings_bulk && more;
                self.note_transfer(bytes);
                self.readable = more || self.hung_up;
                Some(NetEvent::Received(Conn(self.id)))
            }
            Ok(_) if self.may_half_close && !self.broken => {
                (self.readable, self.hung_up) = (false, true);
                (!std::mem::replace(&mut self.has_received_all, true))
                    .then_some(NetEvent::Received(Conn(self.id)))
            }
            Err(Errno::AGAIN) if !self.broken => {
                self.readable = false;
                None
            }
            _ => {
                (self.socket, self.readable) = (None, false);
                Some(NetEvent::Closed(Conn(self.id)))
            }
        }
    }

    pub fn send(&mut self, epoll: &OwnedFd, turn_bytes: usize) -> Result<(), Errno> {
        let Some(socket) = &self.socket else { return Ok(()) };
        // With room for the headers that passing on a turn's worth adds.
        let is_full = match self.outbox.send(socket, 2 * turn_bytes) {
            Err(Errno::AGAIN) => true,
            result => result?,
        };
        // Room is asked about only when it is awaited, since a Unix socket reports it on every read
        // by the peer.
        if std::mem::replace(&mut self.blocked, is_full) || is_full {
            let interest = if is_full { READABLE | EventFlags::OUT } else { READABLE };
            epoll::modify(epoll, socket, EventData::new_u64(self.id), interest)?;
        }
        Ok(())
    }
}
