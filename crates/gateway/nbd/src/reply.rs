//! Replies of the transmission phase. Each is a single chunk, so no read is ever fragmented.

use bytes::{BufMut, Bytes};
use parvol_client::{Failure, Reply};
use parvol_io::{Conn, Net};
use parvol_types::Range;
use parvol_types::limits::{MIB, SMALL_WRITE_BYTES};

use crate::handshake::ALLOCATION_ID;
use crate::parse::{Command, Verb};

pub(crate) const SIMPLE_HEAD_BYTES: usize = 16;
const SIMPLE_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_MAGIC: u32 = 0x668e_33ef;
const DONE: u16 = 1;
const OFFSET_DATA: u16 = 1;
const BLOCK_STATUS: u16 = 5;
const ERROR: u16 = 1 << 15 | 1;
const WRITTEN: u32 = 0;
const HOLE_OF_ZEROES: u32 = 0b11;

const EPERM: u32 = 1;
const EIO: u32 = 5;
const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;
const ESHUTDOWN: u32 = 108;

/// Why a command failed. A client with structured replies is told the sentence too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Volume(#[from] Failure),
    #[error("the command or one of its flags is unknown, or was not negotiated")]
    Unknown,
    #[error("a newer connection has written to this volume; reconnect to write, or attach it with --shared")]
    NewerWriter,
    #[error(
        "this client looks like one that was replaced as the writer; to write, restart it with the export VOLUME/NAME and a new NAME"
    )]
    ReplacedClient,
    #[error("the gateway cannot keep its file of clients; its log says why")]
    Unrecorded,
    /// The change waits, so this is never sent.
    #[error("the gateway is storing its file of clients")]
    Recording,
    #[error(
        "another connection wrote while this change waited; repeat it, or attach the volume with --shared"
    )]
    Overtaken,
    #[error("this connection has hung up, and another was served while this change waited")]
    HungUp,
}

impl Error {
    /// Only `EIO` leaves it open whether anything changed.
    fn number(self, command: &Command) -> u32 {
        match self {
            Self::Volume(Failure::BeyondEnd)
                if matches!(command.verb, Some(Verb::Write | Verb::WriteZeroes)) =>
            {
                ENOSPC
            }
            Self::Volume(Failure::Blocked { certain: true }) => ENOSPC,
            Self::Volume(Failure::BeyondEnd | Failure::Malformed) | Self::Unknown => EINVAL,
            Self::Volume(Failure::Fenced { certain: true } | Failure::ReadOnly)
            | Self::NewerWriter
            | Self::ReplacedClient
            | Self::Unrecorded
            | Self::Recording
            | Self::Overtaken => EPERM,
            Self::Volume(_) => EIO,
            Self::HungUp => ESHUTDOWN,
        }
    }
}

pub(crate) fn send(
    net: &mut impl Net,
    conn: Conn,
    structured: bool,
    command: &Command,
    result: Result<Reply, Error>,
) {
    match result {
        Ok(Reply::Done) => simple(net, conn, command, 0),
        Ok(Reply::Data(data)) => {
            if structured {
                chunk(net, conn, command, OFFSET_DATA, &command.offset.to_be_bytes(), data.len());
            } else {
                simple(net, conn, command, 0);
            }
            send_data(net, conn, data);
        }
        Ok(Reply::Extents { written, through }) => {
            let mut body = ALLOCATION_ID.to_be_bytes().to_vec();
            let most = if command.verb == Some(Verb::BlockStatus { one: true }) { 1 } else { usize::MAX };
            for (len, state) in descriptors(command.offset, &written, through).into_iter().take(most) {
                body.put_u32(len);
                body.put_u32(state);
            }
            chunk(net, conn, command, BLOCK_STATUS, &body, 0);
        }
        Err(error) if structured => {
            let (number, message) = (error.number(command), error.to_string());
            let body = [&number.to_be_bytes()[..], &(message.len() as u16).to_be_bytes(), message.as_bytes()];
            chunk(net, conn, command, ERROR, &body.concat(), 0);
        }
        Err(error) => simple(net, conn, command, error.number(command)),
    }
}

fn simple(net: &mut impl Net, conn: Conn, command: &Command, error: u32) {
    net.send_copy(conn, &simple_head(command, error));
}

pub(crate) fn simple_head(command: &Command, error: u32) -> [u8; SIMPLE_HEAD_BYTES] {
    let mut head = [0; SIMPLE_HEAD_BYTES];
    let mut rest = &mut head[..];
    rest.put_u32(SIMPLE_MAGIC);
    rest.put_u32(error);
    rest.put_u64(command.cookie);
    head
}

/// `more_bytes` of the chunk's body are left to the caller.
fn chunk(net: &mut impl Net, conn: Conn, command: &Command, kind: u16, body: &[u8], more_bytes: usize) {
    let mut head = [0; 20];
    let mut rest = &mut head[..];
    rest.put_u32(STRUCTURED_MAGIC);
    rest.put_u16(DONE);
    rest.put_u16(kind);
    rest.put_u64(command.cookie);
    rest.put_u32((body.len() + more_bytes) as u32);
    net.send_copy(conn, &head);
    net.send_copy(conn, body);
}

/// Data that was read is a slice of a receive buffer, and keeps all of that alive while it is queued.
/// So it is copied if it is small, or if the client is slow to take it.
fn send_data(net: &mut impl Net, conn: Conn, data: Bytes) {
    let len = data.len() as u64;
    if len <= SMALL_WRITE_BYTES || (len < MIB && net.unsent_bytes(conn) as u64 > MIB) {
        net.send_copy(conn, &data);
    } else {
        net.send(conn, data);
    }
}

/// The length and state of each run from `start` to `through`. No two neighbours are alike.
fn descriptors(start: u64, written: &[Range], through: u64) -> Vec<(u32, u32)> {
    let ends = written.iter().flat_map(|range| [(range.offset, HOLE_OF_ZEROES), (range.end(), WRITTEN)]);
    let (mut runs, mut at) = (Vec::<(u32, u32)>::new(), start);
    for (end, state) in ends.chain([(through, HOLE_OF_ZEROES)]) {
        let len = u32::try_from(end - at).expect("it lies within a command");
        at = end;
        match runs.last_mut() {
            Some((last_len, last_state)) if *last_state == state => *last_len += len,
            _ if len > 0 => runs.push((len, state)),
            _ => {}
        }
    }
    runs
}
