//! What a client leaves behind does not undo what its successor does (C3).

mod hung_up;
mod one_writer;
mod shared;

use std::time::Duration;

use parvol_io::{Conn, Net};
use parvol_types::limits::{GATEWAY_REQUESTS, INBOX_BYTES, MIB, NBD_REPLY_BYTES, NBD_REQUESTS};

use crate::rig::*;
use crate::script::{CHUNK, NODES};

const SECOND: Duration = Duration::from_secs(1);
const EPERM: u32 = 1;
const LIMIT: u64 = NBD_REQUESTS as u64;
const OLD: u8 = 0x11;
/// What `prove_alive` writes.
const NEW: u8 = 0xA5;

/// Writes of this many bytes in all, away from the sectors that the tests look at.
fn filler(bytes: usize) -> Vec<u8> {
    write(u64::MAX, 2 * CHUNK, bytes as u32, OLD)
}

/// Uses up the connection's requests with writes to chunk 1, which has no leader.
fn stall(rig: &mut Rig, conn: Conn) {
    rig.script.leaders[1] = None;
    (0..LIMIT).for_each(|at| rig.send(conn, &write(u64::MAX, CHUNK + at * 512, 512, OLD)));
    rig.pass(SECOND);
}

fn end_stall(rig: &mut Rig) {
    rig.script.leaders[1] = Some(NODES[1]);
    rig.pass(5 * SECOND);
}

/// The error of the command with this cookie. No reply before it may carry data.
fn error_of(rig: &mut Rig, conn: Conn, cookie: u64) -> u32 {
    loop {
        match rig.reply(conn) {
            (found, error) if found == cookie => return error,
            (_, error) => assert_eq!(error, 0),
        }
    }
}

/// The cookies and errors of the replies that have come, none of which may carry data.
fn replies(rig: &mut Rig, conn: Conn) -> Vec<(u64, u32)> {
    let count = rig.clients.inbox(conn).unwrap().len() / 16;
    (0..count).map(|_| rig.reply(conn)).collect()
}
