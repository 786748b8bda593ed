//! Serves the kernel's NBD driver on a socket that outlives the gateway (C23).
//!
//! The driver never sees a gateway end. The next one goes on at the very byte where the last stopped, in both directions.

mod slots;

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::rc::Rc;

use parvol_client::Reply;
use parvol_gateway::kernel::{self, Connection, Kind};
use parvol_types::Range;
use parvol_types::limits::NBD_REPLY_BYTES;
use rustix::io::Errno;

pub use self::slots::backlog;
use self::slots::{Slot, Slots};
use crate::handshake::{HAS_FLAGS, SEND_TRIM, SEND_WRITE_ZEROES};
use crate::parse::Verb;
use crate::reply;

/// What the driver is told in place of a handshake. Without flush and FUA, the device is write-through (C1).
pub const TRANSMISSION_FLAGS: u16 = HAS_FLAGS | SEND_TRIM | SEND_WRITE_ZEROES;

/// A new connection, and the driver's end of it.
pub fn socket_pair() -> io::Result<(Connection, OwnedFd)> {
    let (ours, drivers) = UnixStream::pair()?;
    // If this is refused, large replies take several turns.
    rustix::net::sockopt::set_socket_send_buffer_size_force(&ours, NBD_REPLY_BYTES as usize).ok();
    Ok((Connection::new(ours.into(), slots::MEMORY_BYTES)?, drivers.into()))
}

/// The transmission phase, with simple replies.
pub struct Session {
    socket: Rc<OwnedFd>,
    slots: Slots,
}

impl kernel::Session for Session {
    type Slot = Slot;

    fn open(connection: Connection) -> io::Result<(Self, Vec<Slot>)> {
        let (slots, unanswered) = Slots::open(&connection.requests)?;
        Ok((Self { socket: Rc::new(connection.device), slots }, unanswered))
    }

    fn device(&self) -> Rc<OwnedFd> {
        self.socket.clone()
    }

    fn has_room(&self) -> bool {
        self.slots.has_room()
    }

    fn receive(&mut self) -> io::Result<Slot> {
        self.slots.receive(&self.socket)
    }

    fn decode(&mut self, slot: Slot, _: u64) -> Option<(Slot, Kind, Range)> {
        let command = self.slots.request(&slot).0;
        let kind = match command.verb {
            Some(Verb::Read) => Kind::Read,
            Some(Verb::Write) => Kind::Write,
            Some(Verb::Trim | Verb::WriteZeroes) => Kind::Trim,
            other => {
                self.answer(
                    slot,
                    if other == Some(Verb::Flush) { Ok(Reply::Done) } else { Err(Errno::INVAL) },
                );
                return None;
            }
        };
        Some((slot, kind, command.range()))
    }

    fn data(&self, slot: &Slot) -> &[u8] {
        self.slots.request(slot).1
    }

    fn answer(&mut self, slot: Slot, result: Result<Reply, Errno>) {
        let error = result.as_ref().err().map_or(0, |error| error.raw_os_error() as u32);
        let head = reply::simple_head(&self.slots.request(&slot).0, error);
        self.slots.queue_reply(slot, head, if let Ok(Reply::Data(data)) = &result { data } else { &[] });
    }

    fn flush(&mut self) {
        self.slots.send_replies(&self.socket);
    }

    fn has_unsent_replies(&self) -> bool {
        self.slots.has_unsent_replies()
    }
}
