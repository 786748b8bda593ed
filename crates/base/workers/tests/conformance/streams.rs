//! What the NBD server relies on as well, to order its clients.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use parvol_io::{Conn, Net, NetEvent, Remote};
use parvol_wire::{self as wire, Payload};
use tempfile::TempDir;

use crate::rig::{Rig, encode, hello, in_every_mode, random_payload};

fn with_unix_client(test: impl Fn(&mut Rig, UnixStream, Conn)) {
    in_every_mode(|rig| {
        if rig.tls {
            return;
        }
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("socket");
        rig.callee.reactor.net().listen_unix(&path).unwrap();
        let mut client = UnixStream::connect(path).unwrap();
        client.write_all(&wire::encode_head(&hello(), &Payload::EMPTY)).unwrap();
        rig.until(|rig| !rig.callee.events.is_empty());
        let conn = rig.callee.events[0].conn();
        rig.until(|rig| wire::receive_hello(&mut rig.callee.net(), conn).unwrap().is_some());
        rig.callee.net().allow_half_close(conn);
        rig.callee.start_reading(conn);
        rig.turns(2);
        test(rig, client, conn);
    });
}

#[test]
fn input_is_known_of_as_soon_as_it_has_been_sent() {
    with_unix_client(|rig, mut client, conn| {
        for n in 0..50 {
            assert!(!rig.callee.net().has_unread_input(conn));
            rig.turns(2);
            client.write_all(&encode(n, &Payload::EMPTY)).unwrap();
            (0..n * 20).for_each(|_| std::thread::yield_now());
            assert!(rig.callee.net().has_unread_input(conn));
            rig.until(|rig| rig.callee.frames.pop().is_some());
        }
    });
}

#[test]
fn a_hang_up_is_known_in_the_next_turn_and_loses_no_message() {
    with_unix_client(|rig, mut client, conn| {
        client.write_all(&encode(1, &random_payload(10_000)).repeat(15)).unwrap();
        drop(client);
        rig.callee.turn();
        assert_eq!(rig.callee.net().remote(conn), Remote::Gone);
        rig.until(|rig| rig.callee.events.contains(&NetEvent::Closed(conn)));
        assert_eq!(rig.callee.frames.len(), 15);
    });
}

#[test]
fn a_half_closed_connection_is_finished_only_after_its_messages_and_is_still_answered() {
    with_unix_client(|rig, mut client, conn| {
        client.write_all(&encode(1, &random_payload(10_000)).repeat(15)).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        rig.callee.turn();
        assert_ne!(rig.callee.net().remote(conn), Remote::Open);
        rig.until(|rig| rig.callee.finished_after.is_some());
        assert_eq!(rig.callee.finished_after, Some(15));
        rig.callee.net().send_copy(conn, b"done");
        rig.callee.net().close(conn);
        let mut answer = Vec::new();
        client.read_to_end(&mut answer).unwrap();
        assert_eq!(answer, b"done");
    });
}
