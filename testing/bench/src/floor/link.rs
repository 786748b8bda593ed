//! A connection of the floor. NBD write requests go down it unchanged, and their cookies come back.

use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;

use anyhow::{Result, ensure};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use zerocopy::big_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, KnownLayout};

/// The longest write that is accepted.
pub const WRITE_BYTES: usize = 1 << 20;
const INBOX_BYTES: usize = 8 * WRITE_BYTES;
/// Little enough that the next hop starts on it while the rest arrives.
const RECEIVE_BYTES: usize = 128 << 10;

const NBD_CMD_WRITE: u16 = 1;
const NBD_CMD_DISC: u16 = 2;

/// The client's name for a request.
pub type Cookie = [u8; 8];

#[derive(Debug, thiserror::Error)]
#[error("the other end has left")]
pub struct Closed;

#[derive(FromBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Request {
    _magic: U32,
    _flags: U16,
    command: U16,
    cookie: Cookie,
    offset: U64,
    len: U32,
}

/// A write that has arrived in full.
pub struct Write {
    pub cookie: Cookie,
    pub offset: u64,
    /// With its header.
    pub len: usize,
}

pub struct Link {
    socket: OwnedFd,
    inbox: Vec<u8>,
    /// What has arrived and is not consumed lies between these.
    start: usize,
    end: usize,
}

impl Link {
    pub fn new(socket: impl Into<OwnedFd>) -> Self {
        Self { socket: socket.into(), inbox: vec![0; INBOX_BYTES], start: 0, end: 0 }
    }

    /// Both ends of a connection over loopback.
    pub fn tcp_pair() -> Result<(Self, Self)> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (near, (far, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        Ok((Self::new(near), Self::new(far)))
    }

    /// Blocks until the socket has taken all of it.
    pub fn send(&self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let sent = rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL).map_err(|_| Closed)?;
            bytes = &bytes[sent..];
        }
        Ok(())
    }

    /// Adds what has arrived to the inbox, without blocking, and gives those new bytes.
    pub fn receive(&mut self) -> Result<&[u8]> {
        if self.start == self.end || self.start > INBOX_BYTES / 2 {
            self.inbox.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let room = &mut self.inbox[self.end..INBOX_BYTES.min(self.end + RECEIVE_BYTES)];
        if room.is_empty() {
            return Ok(&[]);
        }
        let len = match rustix::net::recv(&self.socket, &mut *room, RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => 0,
            Ok((0, _)) | Err(_) => return Err(Closed.into()),
            Ok((len, _)) => len,
        };
        self.end += len;
        Ok(&room[..len])
    }

    /// The write that begins so many bytes into the inbox, once all of it is there.
    pub fn write_at(&self, skipped: usize) -> Result<Option<Write>> {
        let Ok((request, data)) = Request::ref_from_prefix(&self.inbox[self.start + skipped..self.end])
        else {
            return Ok(None);
        };
        let len = request.len.get() as usize;
        ensure!(request.command != NBD_CMD_DISC, Closed);
        ensure!(
            request.command == NBD_CMD_WRITE && len <= WRITE_BYTES,
            "it takes only writes of up to 1 MiB"
        );
        Ok((data.len() >= len).then_some(Write {
            cookie: request.cookie,
            offset: request.offset.get(),
            len: size_of::<Request>() + len,
        }))
    }

    pub fn consume(&mut self, len: usize) -> &[u8] {
        self.start += len;
        &self.inbox[self.start - len..self.start]
    }

    /// Receives and consumes acknowledgments.
    pub fn receive_cookies(&mut self) -> Result<&[Cookie]> {
        self.receive()?;
        let whole = (self.end - self.start) / size_of::<Cookie>() * size_of::<Cookie>();
        Ok(self.consume(whole).as_chunks().0)
    }
}
