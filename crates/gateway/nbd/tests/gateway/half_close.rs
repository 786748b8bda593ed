//! A client may shut its connection down for sending, and then wait for its replies.

use std::time::Duration;

use parvol_io::{Conn, Net};
use parvol_types::limits::{GATEWAY_REQUESTS, NBD_CONNECTIONS, NBD_REQUESTS};

use crate::rig::*;
use crate::script::{CHUNK, NODES};

const SECOND: Duration = Duration::from_secs(1);
const ESHUTDOWN: u32 = 108;
const LIMIT: u64 = NBD_REQUESTS as u64;

/// Fills the connection with reads of chunk 1, which has no leader, sends `rest` and half-closes it.
fn half_close_behind_reads(rig: &mut Rig, conn: Conn, rest: &[u8]) {
    rig.script.leaders[1] = None;
    (0..LIMIT).for_each(|cookie| rig.send(conn, &command(0, READ, cookie, CHUNK, 512)));
    rig.send(conn, rest);
    rig.until(|rig| {
        rig.clients.flush();
        rig.clients.unsent_bytes(conn) == 0
    });
    rig.clients.half_close(conn);
    rig.pass(SECOND);
}

/// Lets the reads end, and gives the errors of the commands after them, which have the next cookies.
fn later_errors(rig: &mut Rig, conn: Conn, count: u64) -> Vec<u32> {
    rig.script.leaders[1] = Some(NODES[1]);
    let mut errors = vec![u32::MAX; count as usize];
    rig.clients.expect(conn, usize::MAX);
    rig.until(|rig| rig.clients.inbox(conn).unwrap().len() as u64 == LIMIT * (16 + 512) + count * 16);
    let mut replies = &rig.clients.inbox(conn).unwrap()[..];
    while let Some((head, rest)) = replies.split_first_chunk::<16>() {
        let later = u64::from_be_bytes(head[8..].try_into().unwrap()).checked_sub(LIMIT);
        if let Some(at) = later {
            errors[at as usize] = u32::from_be_bytes(head[4..8].try_into().unwrap());
        }
        replies = if later.is_some() { rest } else { &rest[512..] };
    }
    errors
}

#[test]
fn commands_that_wait_for_room_at_a_half_close_are_served() {
    for goodbye in [command(0, DISCONNECT, 0, 0, 0), Vec::new(), write(0, 0, 512, 9)[..100].to_vec()] {
        let mut rig = Rig::new(1);
        let (conn, other) = (rig.connect(), rig.connect());
        let writes = (0..100).flat_map(|at| write(LIMIT + at, at * 512, 512, 7));
        half_close_behind_reads(&mut rig, conn, &writes.chain(goodbye).collect::<Vec<_>>());
        assert_eq!(later_errors(&mut rig, conn, 100), [0; 100]);
        rig.until(|rig| rig.connections() == 1);
        (0..100).for_each(|at| rig.assert_holds(other, at * 512, 7));
    }
}

#[test]
fn a_write_that_waits_at_a_half_close_does_not_undo_a_later_one() {
    let mut rig = Rig::shared(1);
    let conn = rig.connect();
    half_close_behind_reads(
        &mut rig,
        conn,
        &[write(LIMIT, 0, 512, 7), write(LIMIT + 1, 512, 512, 7)].concat(),
    );
    let successor = rig.connect();
    rig.prove_alive(successor, 0);
    assert_eq!(later_errors(&mut rig, conn, 2), [ESHUTDOWN; 2]);
    rig.assert_holds(successor, 0, 0xA5);
    rig.assert_holds(successor, 512, 0);
}

#[test]
fn clients_that_have_hung_up_give_their_room_to_one_that_has_not() {
    let mut rig = Rig::new(1);
    for _ in 0..GATEWAY_REQUESTS / NBD_REQUESTS {
        let conn = rig.connect();
        half_close_behind_reads(&mut rig, conn, &[]);
    }
    let live = rig.connect();
    rig.prove_alive(live, 0);
}

#[test]
fn a_client_that_has_hung_up_gives_its_place_to_a_newcomer() {
    let mut rig = Rig::new(1);
    let clients: Vec<_> = (0..NBD_CONNECTIONS).map(|_| rig.connect()).collect();
    half_close_behind_reads(&mut rig, clients[0], &[]);
    let newcomer = rig.connect();
    rig.prove_alive(newcomer, 0);
}
