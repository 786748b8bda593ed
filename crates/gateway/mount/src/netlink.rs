//! One request and its reply through generic netlink.

use std::io;

use rustix::io::retry_on_intr;
use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};

const REQUEST_AND_ACK: u16 = 1 | 4;
const ERROR_OR_ACK: u16 = 2;
const NESTED: u16 = 1 << 15;
const HEADER_BYTES: usize = 16;
/// Of the generic header that follows it, and of an attribute's. Everything is aligned to this.
const WORD: usize = 4;

const CONTROLLER: u16 = 16;
const GET_FAMILY: u8 = 3;
const FAMILY_ID: u16 = 1;
const FAMILY_NAME: u16 = 2;

/// The body of a message.
#[derive(Default)]
pub struct Attributes(Vec<u8>);

impl Attributes {
    pub fn with(mut self, kind: u16, value: impl AsRef<[u8]>) -> Self {
        let value = value.as_ref();
        self.0.extend([(WORD + value.len()) as u16, kind].map(u16::to_ne_bytes).as_flattened());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(WORD), 0);
        self
    }

    pub fn with_nested(self, kind: u16, inner: Self) -> Self {
        self.with(kind | NESTED, inner.0)
    }

    pub fn get<const N: usize>(&self, kind: u16) -> io::Result<[u8; N]> {
        let mut at = 0;
        while field(&self.0, at + 2)? != kind.to_ne_bytes() {
            at += usize::from(u16::from_ne_bytes(field(&self.0, at)?)).max(1).next_multiple_of(WORD);
        }
        field(&self.0, at + WORD)
    }
}

/// Gives the reply, which is empty if the command has none.
pub fn call(family: &str, command: u8, request: Attributes) -> io::Result<Attributes> {
    exchange(look_up(family)?, command, request)
}

/// A family's id, if this network namespace has it.
pub fn look_up(family: &str) -> io::Result<u16> {
    let name = Attributes::default().with(FAMILY_NAME, format!("{family}\0"));
    exchange(CONTROLLER, GET_FAMILY, name)?.get(FAMILY_ID).map(u16::from_ne_bytes)
}

fn exchange(family: u16, command: u8, Attributes(body): Attributes) -> io::Result<Attributes> {
    let socket =
        socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, Some(netlink::GENERIC))?;
    let (length, sequence_and_port, version) = ((HEADER_BYTES + WORD + body.len()) as u32, [0; 8], 1);
    let header = [&length.to_ne_bytes()[..], &family.to_ne_bytes(), &REQUEST_AND_ACK.to_ne_bytes()].concat();
    let request = [&header[..], &sequence_and_port, &[command, version, 0, 0], &body].concat();
    rustix::io::write(&socket, &request)?;
    // A reply comes before the acknowledgement.
    let mut buffer = [0; 4096];
    let length = retry_on_intr(|| rustix::io::read(&socket, &mut buffer))?;
    let reply = &buffer[..length];
    let first_word = field(reply, HEADER_BYTES)?;
    if field(reply, WORD)? != ERROR_OR_ACK.to_ne_bytes() {
        return Ok(Attributes(reply[HEADER_BYTES + WORD..].to_vec()));
    }
    match i32::from_ne_bytes(first_word) {
        0 => Ok(Attributes::default()),
        error => Err(io::Error::from_raw_os_error(-error)),
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> io::Result<[u8; N]> {
    let found = bytes.get(at..).and_then(<[u8]>::first_chunk).copied();
    found.ok_or_else(|| io::Error::other("the kernel's reply lacks a field"))
}
