//! The bytes that a connection has yet to send.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::os::fd::OwnedFd;

use bytes::{Buf, Bytes, BytesMut};
use parvol_types::limits::SOCKET_TURN_BYTES;
use rustix::io::Result;
use rustix::net::{SendAncillaryBuffer, SendFlags};

use crate::{Conn, Net};

/// The most pieces in one system call.
const PIECES: usize = 128;
/// An empty outbox keeps room for this many copied bytes, and for this many pieces.
const KEPT_BYTES: usize = 2048;
const KEPT_PIECES: usize = 32;

enum Piece {
    /// The next so many of `Outbox::copied`.
    Copied(usize),
    Shared(Bytes),
}

/// Queued bytes, in order.
#[derive(Default)]
pub struct Outbox {
    pieces: VecDeque<Piece>,
    copied: BytesMut,
    /// Whether `copied` has outgrown what is kept. Its capacity does not tell once it has advanced.
    grown: bool,
    len: usize,
}

impl Outbox {
    /// How many bytes it holds.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Takes its bytes, and leaves room for as many again.
    pub fn take(&mut self) -> Self {
        // The C library tidies its whole heap for a request of 1 KiB or more, and most turns send one short frame.
        let (pieces, copied) =
            (VecDeque::with_capacity(self.pieces.len()), BytesMut::with_capacity(2 * self.copied.len()));
        std::mem::replace(self, Self { pieces, copied, ..Self::default() })
    }

    /// Moves its bytes to the end of a connection's queue.
    pub fn queue_on(self, net: &mut impl Net, conn: Conn) {
        let mut copied = &self.copied[..];
        for piece in self.pieces {
            match piece {
                Piece::Copied(len) => {
                    net.send_copy(conn, copied.split_off(..len).expect("pieces account for what is copied"))
                }
                Piece::Shared(bytes) => net.send(conn, bytes),
            }
        }
    }

    /// See [`Net::send_copy`].
    pub fn push_copy(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        self.copied.extend_from_slice(bytes);
        self.grown |= self.copied.capacity() > KEPT_BYTES;
        match self.pieces.back_mut() {
            Some(Piece::Copied(len)) => *len += bytes.len(),
            _ => self.pieces.push_back(Piece::Copied(bytes.len())),
        }
    }

    /// See [`Net::send`].
    pub fn push(&mut self, bytes: Bytes) {
        self.len += bytes.len();
        self.pieces.push_back(Piece::Shared(bytes));
    }

    /// Sends until it is empty, the socket is full, or `most` bytes have gone. True if it is full.
    pub(super) fn send(&mut self, socket: &OwnedFd, most: usize) -> Result<bool> {
        let rest = self.len.saturating_sub(most);
        while self.len > rest {
            let mut slices = [IoSlice::new(&[]); PIECES];
            let (count, offered) = self.gather(&mut slices, SOCKET_TURN_BYTES.min(self.len - rest));
            let sent = match &slices[..count] {
                [one] => rustix::net::send(socket, one, SendFlags::NOSIGNAL),
                all => rustix::net::sendmsg(
                    socket,
                    all,
                    &mut SendAncillaryBuffer::default(),
                    SendFlags::NOSIGNAL,
                ),
            }?;
            self.advance(sent);
            if sent < offered {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tells how many slices it filled, and with how many bytes.
    fn gather<'a>(&'a self, slices: &mut [IoSlice<'a>], most: usize) -> (usize, usize) {
        let (mut copied, mut count, mut total) = (&self.copied[..], 0, 0);
        for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
            let bytes = match piece {
                Piece::Copied(len) => copied.split_off(..*len).expect("pieces account for what is copied"),
                Piece::Shared(bytes) => bytes,
            };
            *slice = IoSlice::new(&bytes[..bytes.len().min(most - total)]);
            count += 1;
            total += slice.len();
            if total == most {
                break;
            }
        }
        (count, total)
    }

    fn advance(&mut self, mut sent: usize) {
        self.len -= sent;
        while sent > 0 {
            let (taken, left) = match self.pieces.front_mut().expect("pieces account for what was sent") {
                Piece::Copied(len) => {
                    let taken = sent.min(*len);
                    self.copied.advance(taken);
                    *len -= taken;
                    (taken, *len)
                }
                Piece::Shared(bytes) => {
                    let taken = sent.min(bytes.len());
                    bytes.advance(taken);
                    (taken, bytes.len())
                }
            };
            sent -= taken;
            if left == 0 {
                self.pieces.pop_front();
            }
        }
        if self.len == 0 && (self.grown || self.pieces.capacity() > KEPT_PIECES) {
            *self = Self::default();
        }
    }
}
