//! As much of an NBD client as a load needs: `NBD_OPT_GO`, then pipelined requests with simple replies.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::str::FromStr;

use rustix::net::{Shutdown, shutdown};

use crate::SECTOR_BYTES;
use crate::history::{Request, Verb};

const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const FIXED_NEWSTYLE_NO_ZEROES: u32 = 0b11;
const CAN_MULTI_CONN: u16 = 1 << 8;
const OPT_GO: u32 = 7;
const REP_ACK: u32 = 1;
const REP_INFO: u32 = 3;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;

pub const EPERM: u32 = 1;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;
pub const EIO: u32 = 5;

/// Where an export is: `nbd://HOST:PORT/NAME` or `nbd+unix:///NAME?socket=PATH`.
#[derive(Clone, Debug)]
pub struct Address {
    export: String,
    endpoint: Endpoint,
}

#[derive(Clone, Debug)]
enum Endpoint {
    Tcp(String),
    Unix(PathBuf),
}

impl FromStr for Address {
    type Err = io::Error;

    fn from_str(uri: &str) -> io::Result<Self> {
        let tcp = || {
            let (host, export) = uri.strip_prefix("nbd://")?.split_once('/')?;
            Some(Self { export: export.into(), endpoint: Endpoint::Tcp(host.into()) })
        };
        let unix = || {
            let (export, path) = uri.strip_prefix("nbd+unix:///")?.split_once("?socket=")?;
            Some(Self { export: export.into(), endpoint: Endpoint::Unix(path.into()) })
        };
        let advice = "write nbd://HOST:PORT/NAME or nbd+unix:///NAME?socket=PATH";
        tcp().or_else(unix).ok_or_else(|| io::Error::other(advice))
    }
}

/// One thread may send while another receives.
pub struct Connection {
    socket: File,
    /// The size of the export.
    pub sectors: u64,
    /// Whether several connections may change the export at once.
    pub is_shared: bool,
}

impl Connection {
    /// Connects, and completes the handshake.
    pub fn open(address: &Address) -> io::Result<Self> {
        let socket = match &address.endpoint {
            Endpoint::Unix(path) => OwnedFd::from(UnixStream::connect(path)?),
            Endpoint::Tcp(host) => {
                let stream = TcpStream::connect(host)?;
                stream.set_nodelay(true)?;
                stream.into()
            }
        };
        let mut connection = Self { socket: socket.into(), sectors: 0, is_shared: false };
        let (bytes, flags) = connection.negotiate(&address.export)?;
        connection.sectors = bytes / SECTOR_BYTES as u64;
        connection.is_shared = flags & CAN_MULTI_CONN != 0;
        Ok(connection)
    }

    /// Gives the size of the export in bytes, and its flags.
    fn negotiate(&self, export: &str) -> io::Result<(u64, u16)> {
        expect(self.take::<18>()?[8..16] == *OPTION_MAGIC, "the greeting is not NBD's")?;
        let length = export.len() as u32;
        let go: [&[u8]; _] = [
            &FIXED_NEWSTYLE_NO_ZEROES.to_be_bytes(),
            OPTION_MAGIC,
            &OPT_GO.to_be_bytes(),
            &(length + 6).to_be_bytes(),
            &length.to_be_bytes(),
            export.as_bytes(),
            &[0, 0],
        ];
        self.send(&go.concat())?;
        let mut info = None;
        loop {
            self.take::<12>()?;
            let (kind, length) = (u32::from_be_bytes(self.take()?), u32::from_be_bytes(self.take()?));
            let mut body = Vec::new();
            (&self.socket).take(length.into()).read_to_end(&mut body)?;
            match (kind, body.as_slice()) {
                (REP_ACK, _) => return info.ok_or_else(|| io::Error::other("the export has no size")),
                (REP_INFO, [0, 0, bytes @ .., high, low]) => {
                    let flags = u16::from_be_bytes([*high, *low]);
                    info = bytes.first_chunk().map(|&bytes| (u64::from_be_bytes(bytes), flags));
                }
                _ => expect(kind == REP_INFO, "the export was refused")?,
            }
        }
    }

    /// Blocks until the socket has taken all of it.
    pub fn send(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.socket).write_all(bytes)
    }

    /// The cookie and the error number of the next reply. A read that succeeded has its data next.
    pub fn receive(&self) -> io::Result<(u64, u32)> {
        let reply = u128::from_be_bytes(self.take()?);
        expect((reply >> 96) as u32 == REPLY_MAGIC, "a reply is not a simple one")?;
        Ok((reply as u64, (reply >> 64) as u32))
    }

    /// The data that follows the reply to a read.
    pub fn receive_data(&self, data: &mut [u8]) -> io::Result<()> {
        (&self.socket).read_exact(data)
    }

    /// Wakes whoever is sending or receiving.
    pub fn close(&self) {
        shutdown(&self.socket, Shutdown::Both).ok();
    }

    fn take<const N: usize>(&self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.receive_data(&mut bytes).map(|()| bytes)
    }
}

pub fn header(cookie: u64, Request(verb, span): &Request) -> Vec<u8> {
    let command = match verb {
        Verb::Read => 0,
        Verb::Write => 1,
        Verb::Trim => 4,
        Verb::Zero => 6,
    };
    let bytes = |sectors| sectors * SECTOR_BYTES as u64;
    raw_header(command, cookie, bytes(span.start), bytes(span.end - span.start) as u32)
}

/// A request without its data. The upper half of `command` holds its flags.
pub fn raw_header(command: u32, cookie: u64, offset_bytes: u64, length_bytes: u32) -> Vec<u8> {
    let fields: [&[u8]; _] = [
        &REQUEST_MAGIC.to_be_bytes(),
        &command.to_be_bytes(),
        &cookie.to_be_bytes(),
        &offset_bytes.to_be_bytes(),
        &length_bytes.to_be_bytes(),
    ];
    fields.concat()
}

fn expect(condition: bool, otherwise: &'static str) -> io::Result<()> {
    condition.then_some(()).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, otherwise))
}
