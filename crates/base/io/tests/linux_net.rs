//! The reactor on real sockets.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parvol_io::NetEvent::{Accepted, Closed, Drained, Received};
use parvol_io::{Conn, Net, NetEvent, Polling, Reactor, now};
use parvol_types::limits::INBOX_BYTES;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One that always sleeps, so that a lost wake-up is not hidden by polling.
fn reactor() -> Reactor {
    let mut reactor = Reactor::new().unwrap();
    reactor.set_polling(Polling::Never);
    reactor
}

fn wait(reactor: &mut Reactor) {
    let deadline = now() + Duration::from_secs(60);
    reactor.wait(Some(deadline));
    assert!(now() < deadline, "nothing happened");
}

fn next(reactor: &mut Reactor) -> NetEvent {
    loop {
        match reactor.net().poll() {
            Some(event) => return event,
            None => wait(reactor),
        }
    }
}

fn accepted(reactor: &mut Reactor) -> (TcpStream, Conn) {
    let address = reactor.net().listen_tcp("127.0.0.1:0".parse().unwrap()).unwrap();
    let peer = TcpStream::connect(address).unwrap();
    let Accepted(conn) = next(reactor) else { panic!("not accepted") };
    assert_eq!(reactor.net().peer_address(conn), peer.local_addr().ok());
    (peer, conn)
}

fn noise(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill(&mut bytes[..]);
    bytes.into()
}

/// Streams share the receive blocks, and are consumed in pieces of every size that are kept to the
/// end, so any block used again too early shows.
#[test]
fn interleaved_streams_arrive_intact() {
    const LEN: usize = 12 << 20;
    let (mut reactor, mut rng) = (reactor(), ChaCha8Rng::seed_from_u64(0));
    let address = reactor.net().listen_tcp("127.0.0.1:0".parse().unwrap()).unwrap();
    let size = |rng: &mut ChaCha8Rng| {
        let bits = rng.random_range(0..=21);
        rng.random_range(1..=1usize << bits)
    };
    let sent = noise(LEN);
    for _ in 0..4 {
        let (conn, mut rest) = (reactor.net().connect(address), sent.clone());
        while !rest.is_empty() {
            let piece = rest.split_to((size(&mut rng) / 64).min(rest.len()));
            if rng.random() { reactor.net().send(conn, piece) } else { reactor.net().send_copy(conn, &piece) }
        }
    }
    let mut streams = std::collections::BTreeMap::new();
    let (mut kept, mut total) = (Vec::new(), 0);
    while total < 4 * LEN {
        let Received(conn) = next(&mut reactor) else { continue };
        let (offset, wanted) = streams.entry(conn).or_insert((0, 1));
        let inbox = reactor.net().inbox(conn).unwrap();
        while *offset < LEN && inbox.len() >= *wanted {
            let piece = inbox.split_to(*wanted).freeze();
            assert!(piece == sent[*offset..][..*wanted]);
            kept.extend(rng.random_bool(0.05).then_some((*offset, piece)));
            (*offset, total) = (*offset + *wanted, total + *wanted);
            *wanted = size(&mut rng).min(LEN - *offset);
        }
        reactor.net().expect(conn, *wanted);
    }
    assert!(kept.iter().all(|(offset, piece)| sent[*offset..].starts_with(piece)));
}

#[test]
fn a_full_inbox_pauses_and_the_close_follows_the_last_byte() {
    let mut reactor = reactor();
    let (mut peer, conn) = accepted(&mut reactor);
    let sender = std::thread::spawn(move || peer.write_all(&noise(INBOX_BYTES + 1000)).unwrap());
    while reactor.net().inbox(conn).unwrap().len() < INBOX_BYTES {
        assert_eq!(next(&mut reactor), Received(conn));
    }
    sender.join().unwrap();
    reactor.wait(Some(now() + Duration::from_millis(20)));
    assert_eq!(reactor.net().poll(), None);
    assert_eq!(reactor.net().inbox(conn).unwrap().len(), INBOX_BYTES);

    reactor.net().inbox(conn).unwrap().advance(INBOX_BYTES);
    while reactor.net().inbox(conn).unwrap().len() < 1000 {
        assert_eq!(next(&mut reactor), Received(conn));
    }
    assert_eq!(next(&mut reactor), Closed(conn));
    assert!(reactor.net().inbox(conn).is_none());
}

#[test]
fn a_long_message_is_moved_a_few_times_at_most() {
    let mut reactor = reactor();
    let (mut peer, conn) = accepted(&mut reactor);
    let sent = noise(32 << 20);
    let copy = sent.clone();
    reactor.net().expect(conn, sent.len());
    std::thread::spawn(move || peer.write_all(&copy).unwrap());
    let mut places = std::collections::BTreeSet::new();
    while reactor.net().inbox(conn).unwrap().len() < sent.len() {
        assert_eq!(next(&mut reactor), Received(conn));
        places.insert(reactor.net().inbox(conn).unwrap().as_ptr());
    }
    assert!(places.len() <= 3, "{places:?}");
    assert!(*reactor.net().inbox(conn).unwrap() == sent);
}

#[test]
fn a_short_message_leaves_at_once_however_much_bulk_was_queued_before() {
    let mut reactor = reactor();
    let [bulk, other, short] = [(); 3].map(|()| accepted(&mut reactor));
    reactor.net().send(bulk.1, noise(1 << 20));
    reactor.net().send(other.1, noise(16 << 10));
    reactor.net().send(short.1, noise(4096));
    reactor.net().flush();
    assert_eq!([other.1, short.1].map(|conn| reactor.net().unsent_bytes(conn)), [16 << 10, 0]);
    assert_eq!(next(&mut reactor), Drained(other.1));
}

#[test]
fn a_backlog_ends_in_drained() {
    let mut reactor = reactor();
    let (mut peer, conn) = accepted(&mut reactor);
    let sent = noise(32 << 20);
    reactor.net().send(conn, sent.clone());
    reactor.net().flush();
    assert!(reactor.net().unsent_bytes(conn) > 0);
    let reader = std::thread::spawn(move || {
        let mut got = Vec::new();
        peer.read_to_end(&mut got).unwrap();
        got
    });
    assert_eq!(next(&mut reactor), Drained(conn));
    assert_eq!(reactor.net().unsent_bytes(conn), 0);
    reactor.net().close(conn);
    assert!(reader.join().unwrap() == sent);
}

#[test]
fn a_peer_that_dies_under_a_backlog_is_closed() {
    let mut reactor = reactor();
    let (peer, conn) = accepted(&mut reactor);
    reactor.net().send(conn, noise(32 << 20));
    reactor.net().flush();
    drop(peer);
    assert_eq!(next(&mut reactor), Closed(conn));
}

#[test]
fn a_failed_connect_is_closed_and_its_name_is_not_used_again() {
    let mut reactor = reactor();
    let dead = TcpListener::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let first = reactor.net().connect(dead);
    reactor.net().send_copy(first, b"x");
    assert_eq!(next(&mut reactor), Closed(first));
    let second = reactor.net().connect(dead);
    assert_ne!(first, second);
    reactor.net().close(first);
    assert_eq!(next(&mut reactor), Closed(second));
}

#[test]
fn a_unix_listener_replaces_only_a_dead_socket() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut reactor) = (directory.path().join("socket"), reactor());
    std::fs::write(&path, "precious").unwrap();
    assert!(reactor.net().listen_unix(&path).is_err());
    std::fs::remove_file(&path).unwrap();
    let other = UnixListener::bind(&path).unwrap();
    assert!(reactor.net().listen_unix(&path).is_err());
    drop(other);
    reactor.net().listen_unix(&path).unwrap();

    let mut peer = UnixStream::connect(&path).unwrap();
    let Accepted(conn) = next(&mut reactor) else { panic!("not accepted") };
    reactor.net().send_copy(conn, b"last words");
    reactor.net().close(conn);
    let mut got = String::new();
    peer.read_to_string(&mut got).unwrap();
    assert_eq!(got, "last words");
    drop(reactor);
    assert!(!path.exists());
}

#[test]
fn no_wake_is_lost() {
    let mut reactor = reactor();
    let (waker, (ask, asked)) = (reactor.waker(), std::sync::mpsc::channel());
    std::thread::spawn(move || asked.iter().for_each(|()| waker.wake()));
    for _ in 0..2000 {
        ask.send(()).unwrap();
        wait(&mut reactor);
    }
}

#[test]
fn a_quiet_wait_lasts_until_its_deadline() {
    let deadline = now() + Duration::from_millis(5);
    Reactor::new().unwrap().wait(Some(deadline));
    assert!(now() >= deadline);
}

/// Bug 2862. A turn that takes longer than the one here only accepts more.
#[test]
fn a_loop_whose_turns_are_long_accepts_more_in_each() {
    let mut reactor = reactor();
    let address = reactor.net().listen_tcp("127.0.0.1:0".parse().unwrap()).unwrap();
    reactor.wait(Some(now()));
    std::thread::sleep(Duration::from_millis(120));
    reactor.wait(Some(now()));
    let _callers = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    wait(&mut reactor);
    let accepted = std::iter::from_fn(|| reactor.net().poll()).count();
    assert!((5..=32).contains(&accepted), "it accepted {accepted}");
}
