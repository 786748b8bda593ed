//! Byte streams that never block.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use parvol_types::access::{CredentialId, Principal};
use parvol_types::{NodeId, TrafficClass};
use smallvec::SmallVec;

use crate::TcpProbe;

/// One connection. A later one is greater. Calls that name a closed one do nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Conn(pub u64);

/// News of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NetEvent {
    /// Someone connected to a listener of this process.
    Accepted(Conn),
    /// The inbox has grown, or [will grow no more](Remote::Finished).
    Received(Conn),
    /// Everything queued has left, after a flush that left some behind.
    Drained(Conn),
    /// It failed, was refused, or was closed by the other end. Follows any last `Received`.
    /// Once this has been polled the connection is gone, with its inbox.
    Closed(Conn),
}

impl NetEvent {
    /// The connection that it is about.
    pub fn conn(self) -> Conn {
        let (Self::Accepted(conn) | Self::Received(conn) | Self::Drained(conn) | Self::Closed(conn)) = self;
        conn
    }
}

/// The state of a connection's other end. The middle two need [`Net::allow_half_close`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    /// It may send more.
    Open,
    /// It will send no more, but may still receive.
    HalfClosed,
    /// The same, and all that it sent has reached the inbox.
    Finished,
    /// It has closed or failed.
    Gone,
}

/// Something that the other end of a connection will show again if it reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerIdentity {
    /// On a Unix socket.
    Process {
        /// It is used again after the process has ended, and is 0 outside our PID namespace.
        pid: i32,
        /// What tells it from others with that id.
        instance: u64,
    },
    /// Under TLS.
    Credential(CredentialId),
}

/// What the front of a stream of messages holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scan {
    /// An intact message of this length.
    Whole(usize),
    /// The beginning of one. Nothing more can be said until the stream is this long.
    Needs(usize),
}

/// Delimits and checks the first message of a stream. `None` leaves it to the connection's owner, because it is
/// damaged, too long or not understood.
pub type Framing = fn(&[u8]) -> Option<Scan>;

/// Hashes of a message that its receiver will need. Empty if they have not been computed.
pub type Digest = SmallVec<[u64; 2]>;

/// Hashes a whole message on the thread that has received it, while it is still in that processor's cache.
pub type Digester = Arc<dyn Fn(&[u8]) -> Digest + Send + Sync>;

/// A process's connections. Encryption belongs below this seam.
pub trait Net {
    /// Starts to connect. Bytes may be queued at once, and a failure arrives as `Closed`.
    fn connect(&mut self, address: SocketAddr) -> Conn;

    /// The same, to a node. Under TLS no byte passes unless that very node answers.
    fn connect_node(&mut self, _node: NodeId, address: SocketAddr) -> Conn {
        self.connect(address)
    }

    /// What the other end has proved. Under TLS that is settled before its first byte is shown.
    fn principal(&self, _conn: Conn) -> Principal {
        Principal::Unchecked
    }

    /// `None` over plain TCP. This takes several system calls, and must come before [`Self::set_framing`].
    fn peer_identity(&self, _conn: Conn) -> Option<PeerIdentity> {
        None
    }

    /// `None` unless it is a real TCP connection. This too must come before [`Self::set_framing`].
    fn probe(&self, _conn: Conn) -> Option<TcpProbe> {
        None
    }

    /// Answers a [`Principal::Unauthenticated`] that has asked in the clear for TLS. What is queued still
    /// leaves in the clear, and what is in the inbox is taken for the start of the handshake.
    fn start_tls(&mut self, _conn: Conn) {}

    /// Says what a connection carries from now on. An urgent one is served first, in both directions.
    /// Otherwise only its short transfers are.
    fn set_class(&mut self, _conn: Conn, _class: TrafficClass) {}

    /// Says that the inbox begins with a message, and that only whole ones will be taken from it. Another thread may
    /// then move the connection's bytes. `None` withdraws that, and must come in the turn in which a part of a message is taken.
    fn set_framing(&mut self, _conn: Conn, _framing: Option<Framing>) {}

    /// Whether the inbox now holds only whole messages that have passed the connection's [`Framing`].
    fn is_scanned(&self, _conn: Conn) -> bool {
        false
    }

    /// The digest of the message that has just been taken from the inbox.
    fn take_digest(&mut self, _conn: Conn) -> Digest {
        Digest::new()
    }

    /// Queues a copy of a few bytes. What is queued leaves together, on `flush`.
    fn send_copy(&mut self, conn: Conn, bytes: &[u8]);

    /// Queues bytes without copying them.
    fn send(&mut self, conn: Conn, bytes: Bytes);

    /// Hands what is queued to the sockets, though much may take several turns. The event loop also
    /// does so each time it turns.
    fn flush(&mut self);

    /// How many queued bytes the socket has not taken. The caller bounds this.
    fn unsent_bytes(&self, conn: Conn) -> usize;

    /// Whether queued bytes wait for the socket, and are not merely passing between threads.
    fn is_backed_up(&self, conn: Conn) -> bool {
        self.unsent_bytes(conn) > 0
    }

    /// The bytes received and not yet consumed. The caller splits off what it uses.
    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut>;

    /// Receiving pauses while the inbox is full, which is how a slow consumer pushes back. It is
    /// full at a modest default size, or at `bytes` if that is more: say so to await a long message.
    /// It holds until the next call.
    fn expect(&mut self, conn: Conn, bytes: usize);

    /// Whether bytes have arrived that have yet to reach the inbox. This may take a system call.
    fn has_unread_input(&mut self, conn: Conn) -> bool;

    /// What the other end is known to have done. `Closed` does not come while the inbox is full.
    fn remote(&self, conn: Conn) -> Remote;

    /// Makes [`Self::remote`] show every hang-up that has reached this machine, so that none is missed which came
    /// before something that is now in an inbox. No inbox grows. This may take a system call.
    fn refresh_remotes(&mut self) {}

    /// From now on, a connection that the other end shuts down for sending stays open for replies, and
    /// its owner must close it. Over TCP a full close looks the same, until something is sent.
    fn allow_half_close(&mut self, conn: Conn);

    /// Sends what the socket takes at once, then closes. No event follows.
    fn close(&mut self, conn: Conn);

    /// The next piece of news.
    fn poll(&mut self) -> Option<NetEvent>;
}
