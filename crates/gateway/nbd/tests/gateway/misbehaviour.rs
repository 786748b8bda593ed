//! A client that is wrong, greedy, slow or gone harms only itself (C15).

use std::time::Duration;

use parvol_gateway::FrontEnd;
use parvol_io::Net;
use parvol_types::Epoch;
use parvol_types::limits::{
    MIB, NBD_CONNECTIONS, NBD_OPTION_BYTES, NBD_REPLY_BYTES, NBD_REQUESTS, NBD_UNAUTHENTICATED_CONNECTIONS,
};
use parvol_wire::RequestBody;

use crate::rig::*;
use crate::script::{CHUNK, NODES};

const SECOND: Duration = Duration::from_secs(1);
const ERROR: u32 = 1 << 31;

#[test]
fn a_bad_command_gets_its_error_and_the_connection_lives_on() {
    let mut rig = Rig::new(1);
    let conn = rig.connect();
    let end = 3 * CHUNK;
    for (bytes, error) in [
        (command(0, 99, 7, 0, 512), 22),
        (command(1 << 9, READ, 7, 0, 512), 22),
        (command(0, READ, 7, 0, 0), 22),
        (command(0, READ, 7, 0, u32::MAX - 511), 22),
        (command(0, READ, 7, u64::MAX - 511, 1024), 22),
        (command(0, 4, 7, end, 512), 22),
        (command(0, 6, 7, end, 512), 28),
        (command(0, 7, 7, 0, 512), 22),
        ([command(1 << 9, WRITE, 7, 0, 512), vec![1; 512]].concat(), 22),
        (write(7, 1, 512, 1), 22),
        (write(7, end - 512, 1024, 1), 28),
        (write(7, 0, 33 << 20, 1), 22),
    ] {
        rig.send(conn, &bytes);
        assert_eq!(rig.reply(conn), (7, error), "{:?}", &bytes[..28]);
    }
    assert!(
        rig.script.log.iter().all(|it| matches!(it.request.ask, RequestBody::Fence(_) | RequestBody::Ping))
    );
    rig.prove_alive(conn, 0);
}

#[test]
fn a_bad_option_gets_its_error_and_the_handshake_goes_on() {
    let mut rig = Rig::new(1);
    let conn = rig.dial();
    rig.send(conn, &FLAGS);
    rig.take(conn, GREETING_BYTES);
    for (bytes, kind) in [
        (option(5, b""), ERROR | 1),
        (option(3, b"x"), ERROR | 3),
        (option(GO, b"\xff\xff\xff\xffdisk\0\0"), ERROR | 3),
        (option(10, b"\0\0\0\0\xff\xff\xff\xff"), ERROR | 3),
        (option(10, b"\0\0\0\0\0\0\0\0"), ERROR | 3),
        (option(GO, b"\0\0\0\x05other\0\0"), ERROR | 6),
        (option(GO, &vec![0; NBD_OPTION_BYTES as usize + 1]), ERROR | 9),
        (option(GO, b"\0\0\0\x04disk\0\0"), 3),
    ] {
        rig.send(conn, &bytes);
        assert_eq!(rig.option_reply(conn), kind);
    }
    while rig.option_reply(conn) != 1 {}
    rig.prove_alive(conn, 0);
}

#[test]
fn a_client_that_reads_nothing_is_owed_a_bounded_amount() {
    let mut rig = Rig::new(1);
    let (slow, other) = (rig.connect(), rig.connect());
    (0..150).for_each(|cookie| rig.send(slow, &command(0, READ, cookie, 0, MIB as u32)));
    rig.pass(SECOND);
    let reads =
        rig.script.log.iter().filter(|it| matches!(it.request.ask, RequestBody::Read { .. })).count() as u64;
    assert!((1..NBD_REPLY_BYTES / MIB + 8).contains(&reads), "{reads}");
    rig.prove_alive(other, 0);
    for _ in 0..150 {
        assert_eq!(rig.reply(slow).1, 0);
        rig.take(slow, MIB as usize);
    }
}

#[test]
fn a_client_that_floods_a_stalled_chunk_is_pushed_back() {
    let mut rig = Rig::shared(1);
    let (flood, other) = (rig.connect(), rig.connect());
    rig.prove_alive(other, 0);
    rig.script.leaders[1] = None;
    let writes = 5 * NBD_REQUESTS as u64;
    (0..writes).for_each(|cookie| rig.send(flood, &write(cookie, CHUNK + cookie * 4096, 4096, 1)));
    rig.pass(SECOND);
    assert!(rig.clients.unsent_bytes(flood) > 0);
    rig.prove_alive(other, 0);
    rig.script.leaders[1] = Some(NODES[1]);
    (0..writes).for_each(|_| assert_eq!(rig.reply(flood).1, 0));
}

#[test]
fn half_a_write_changes_nothing_and_blocks_nobody() {
    let mut rig = Rig::new(1);
    let (half, other) = (rig.connect(), rig.connect());
    rig.send(half, &write(1, 0, 8192, 1)[..5000]);
    rig.pass(SECOND);
    rig.prove_alive(other, 0);
    rig.clients.close(half);
    rig.until(|rig| rig.connections() == 1);
    rig.send(other, &command(0, READ, 3, 512, 512));
    assert_eq!((rig.reply(other), &rig.take(other, 512)[..]), ((3, 0), &[0; 512][..]));
}

#[test]
fn a_disconnect_waits_for_the_replies_and_a_vanished_clients_write_keeps_its_place() {
    let mut rig = Rig::shared(1);
    let (polite, rude, other) = (rig.connect(), rig.connect(), rig.connect());
    rig.script.leaders[0] = None;
    rig.send(polite, &[write(1, 512, 512, 1), command(0, DISCONNECT, 2, 0, 0)].concat());
    rig.send(rude, &write(1, 0, 512, 2));
    rig.clients.close(rude);
    rig.pass(SECOND);
    assert_eq!(rig.connections(), 2);
    rig.script.leaders[0] = Some(NODES[0]);
    rig.prove_alive(other, 0);
    assert_eq!(rig.reply(polite), (1, 0));
    rig.until(|rig| rig.connections() == 1);
}

#[test]
fn silent_strangers_are_limited_and_lose_their_places() {
    let mut rig = Rig::shared(1);
    let client = rig.connect();
    (0..2 * NBD_UNAUTHENTICATED_CONNECTIONS).for_each(|_| _ = rig.dial());
    rig.pass(SECOND);
    assert_eq!(rig.connections(), 1 + NBD_UNAUTHENTICATED_CONNECTIONS);
    let newcomer = rig.connect();
    rig.prove_alive(newcomer, 0);
    rig.until(|rig| rig.connections() == 2);
    rig.prove_alive(client, 0);
    assert_eq!(rig.gateway.deadline(), None);
}

#[test]
fn a_full_gateway_turns_newcomers_away_and_keeps_its_clients() {
    let mut rig = Rig::new(1);
    let clients: Vec<_> = (0..NBD_CONNECTIONS).map(|n| rig.connect_to(&format!("disk/{n}"))).collect();
    let late = rig.dial();
    rig.send(late, &[&FLAGS[..], &option(GO, &[0; 6])].concat());
    rig.pass(SECOND);
    assert_eq!(rig.connections(), NBD_CONNECTIONS);
    clients.into_iter().for_each(|client| rig.prove_alive(client, 0));
}

#[test]
fn a_fenced_gateway_tells_old_clients_and_new_ones() {
    let mut rig = Rig::new(1);
    let conn = rig.connect();
    rig.prove_alive(conn, 0);
    rig.script.chunks[0].epoch = Epoch::new(2);
    for bytes in [write(7, 0, 512, 1), command(0, READ, 7, CHUNK, 512), command(0, FLUSH, 7, 0, 0)] {
        rig.send(conn, &bytes);
        assert_eq!(rig.reply(conn), (7, 1));
    }
    let late = rig.dial();
    rig.send(late, &[&FLAGS[..], &option(GO, &[0; 6])].concat());
    rig.take(late, GREETING_BYTES);
    assert_eq!(rig.option_reply(late), ERROR | 7);
}

#[test]
fn shutting_down_answers_what_has_begun_and_leaves_the_rest_to_be_repeated() {
    let mut rig = Rig::new(1);
    let conn = rig.connect();
    rig.script.leaders[0] = None;
    rig.send(conn, &write(1, 0, 512, 1));
    rig.pass(SECOND);
    rig.gateway.front_end.shut_down();
    rig.send(conn, &write(2, CHUNK, 512, 1));
    rig.pass(SECOND);
    assert!(!rig.gateway.is_idle(&rig.gateway_net));
    rig.script.leaders[0] = Some(NODES[0]);
    assert_eq!(rig.reply(conn), (1, 0));
    assert!(rig.gateway.is_idle(&rig.gateway_net));
    rig.pass(SECOND);
    assert!(rig.clients.inbox(conn).unwrap().is_empty());
}

#[test]
fn a_manager_that_never_answers_keeps_no_client_out() {
    let mut rig = Rig::new(1);
    rig.answers_size_queries = false;
    for _ in 0..2 {
        let conn = rig.connect();
        rig.prove_alive(conn, 0);
    }
}
