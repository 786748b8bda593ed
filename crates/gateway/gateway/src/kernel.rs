//! Serves this machine's kernel through a connection that outlives the gateway (C23). FUSE and the NBD driver differ
//! only in their [`Session`].
//!
//! | Module | What it does |
//! |---|---|
//! | `server` | keeps the order of the requests, on the event loop |
//! | `input` | reads them, on a thread of its own while the loop is overloaded |
//! | `answers` | the thread that answers them then, but for those that a database waits for |
//! | `overlay` | takes the writes to a mounted snapshot |
//! | `scratch` | serves a local file in place of a volume |

mod answers;
mod input;
mod overlay;
mod scratch;
mod server;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use parvol_client::{Reply, Request};
use parvol_types::Range;
use rustix::fs::MemfdFlags;
use rustix::io::Errno;

pub use self::overlay::Overlay;
pub use self::scratch::{fail_requests, serve_scratch_disk};
pub use self::server::Server;

/// The kernel's requests wait while any process has a copy of `device`.
///
/// Only one process at a time may serve it.
#[derive(Debug)]
pub struct Connection {
    /// An open `/dev/fuse` or a socket, which does not block.
    pub device: OwnedFd,
    /// A file in memory with the requests that have been read from `device` and not answered.
    pub requests: OwnedFd,
}

impl Connection {
    /// One that nobody has served yet. Only the part of `memory_bytes` that is used takes room.
    pub fn new(device: OwnedFd, memory_bytes: usize) -> io::Result<Self> {
        let requests = rustix::fs::memfd_create("parvol-requests", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&requests, memory_bytes as u64)?;
        Ok(Self { device, requests })
    }

    /// Another handle to the same connection.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { device: self.device.try_clone()?, requests: self.requests.try_clone()? })
    }
}

/// What the kernel can ask of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its bytes.
    Read,
    /// That it hold the request's [data](Slot::data).
    Write,
    /// That it hold zeroes.
    Trim,
}

/// The protocol of a [`Connection`]. All its state is in the connection, so another process can take over at any moment.
pub trait Session: Sized + Send + 'static {
    /// Holds a request that has been received and not answered.
    type Slot: Slot;
    /// The half that receives requests.
    type Intake: Intake<Slot = Self::Slot>;

    /// Also gives the requests that the last server left unanswered, oldest first.
    fn open(connection: Connection) -> io::Result<(Self, Self::Intake, Vec<Self::Slot>)>;

    /// The connection's, to wait for.
    fn device(&self) -> Arc<OwnedFd>;

    /// Gives what a request asks of a disk of this size. One that asks nothing of it is answered here.
    fn decode(&mut self, slot: Self::Slot, size_bytes: u64) -> Option<(Self::Slot, Kind, Range)>;

    /// Answers a request that was [decoded](Self::decode). No later server repeats it.
    fn answer(&mut self, slot: Self::Slot, result: Result<Reply, Errno>);

    /// Sends the answers that it has held back, as far as the kernel takes them.
    fn flush(&mut self) {}

    /// Whether it needs another [flush](Self::flush).
    fn has_unsent_replies(&self) -> bool {
        false
    }

    /// A session for another thread to answer with, if each answer is a system call of its own and needs no flush.
    fn for_another_thread(&self) -> Option<Self> {
        None
    }
}

/// Receives a [`Session`]'s requests, on any one thread.
pub trait Intake: Send + 'static {
    /// The session's.
    type Slot: Slot;

    /// Whether it can [receive](Self::receive) another request.
    fn has_room(&self) -> bool;

    /// Takes the next request. Any error but `WouldBlock` means that the connection has ended.
    fn receive(&mut self) -> io::Result<Self::Slot>;
}

/// A request, in the connection's memory.
pub trait Slot: Send + 'static {
    /// It is empty for all but a write.
    fn data(&self) -> &[u8];

    /// The request as it was [decoded](Session::decode), with a copy of its data.
    fn request(&self, kind: Kind, range: Range) -> Request {
        match kind {
            Kind::Read => Request::Read(range),
            Kind::Write => Request::Write { offset: range.offset, data: Bytes::copy_from_slice(self.data()) },
            Kind::Trim => Request::Zero(range),
        }
    }
}

/// The slots that a [`Session`] has given back to its [`Intake`].
///
/// The last to be freed is the next to be used, so that slots which are never needed take no memory.
pub struct FreeSlots<T>(Arc<Mutex<Vec<T>>>);

impl<T> Clone for FreeSlots<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> FreeSlots<T> {
    /// The last of these is used first.
    pub fn new(slots: Vec<T>) -> Self {
        Self(Arc::new(Mutex::new(slots)))
    }

    /// Another thread may be waiting, so hold it only to push or to pop.
    pub fn lock(&self) -> MutexGuard<'_, Vec<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
