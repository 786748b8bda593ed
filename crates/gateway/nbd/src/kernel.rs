//! Serves the kernel's NBD driver on a socket that outlives the gateway (C23).
//!
//! The driver never sees a gateway end. The next one goes on at the very byte where the last stopped, in both directions.

mod slots;

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use parvol_client::Reply;
use parvol_gateway::kernel::{self, Connection, Kind};
use parvol_types::Range;
use parvol_types::limits::NBD_REPLY_BYTES;
use rustix::io::Errno;

pub use self::slots::backlog;
use self::slots::{Intake, Replies, Slot};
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
    socket: Arc<OwnedFd>,
    replies: Replies,
}

impl kernel::Session for Session {
    type Slot = Slot;
    type Intake = Intake;

    fn open(connection: Connection) -> io::Result<(Self, Intake, Vec<Slot>)> {
        let socket = Arc::new(connection.device);
        let (intake, replies, unanswered) = slots::open(socket.clone(), &connection.requests)?;
        Ok((Self { socket, replies }, intake, unanswered))
    }

    fn device(&self) -> Arc<OwnedFd> {
        self.socket.clone()
    }

    fn decode(&mut self, slot: Slot, _: u64) -> Option<(Slot, Kind, Range)> {
        let command = slot.checked_command();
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

    fn answer(&mut self, slot: Slot, result: Result<Reply, Errno>) {
        let error = result.as_ref().err().map_or(0, |error| error.raw_os_error() as u32);
        let head = reply::simple_head(&slot.checked_command(), error);
        self.replies.queue(slot, head, if let Ok(Reply::Data(data)) = &result { data } else { &[] });
    }

    fn flush(&mut self) {
        self.replies.send(&self.socket);
    }

    fn has_unsent_replies(&self) -> bool {
        self.replies.has_unsent()
    }
}
