//! Two shields over real sockets: the seam's promises hold under TLS.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parvol_io::{Conn, Net, NetEvent, Reactor, now};
use parvol_testbed::rng;
use parvol_tls::{Authority, Callers, Credential, FileError, Role, Terms, TlsTransport};
use parvol_types::NodeId;
use parvol_types::access::Principal;
use parvol_types::limits::{INBOX_BYTES, SEAL_BYTES};
use rand::{Rng, RngCore};
use tempfile::TempDir;

const RECORD_BYTES: usize = 16 << 10;

struct End {
    reactor: Reactor,
    tls_transport: TlsTransport,
    events: Vec<NetEvent>,
}

impl End {
    fn new(authority: &Authority, id: u32) -> Self {
        let dir = TempDir::new().unwrap();
        authority.issue(&terms(Role::node(NodeId(id)), &[]), dir.path()).unwrap();
        let tls_transport =
            TlsTransport::new(Some(Credential::load(dir.path()).unwrap()), None, Callers::Cluster);
        Self { reactor: Reactor::new().unwrap(), tls_transport, events: Vec::new() }
    }

    fn net(&mut self) -> impl Net {
        self.tls_transport.over(self.reactor.net())
    }

    fn turn(&mut self) {
        self.tls_transport.wait(&mut self.reactor, Some(now()));
        let mut net = self.tls_transport.over(self.reactor.net());
        self.events.extend(std::iter::from_fn(|| net.poll()));
    }
}

fn terms(role: Role, hosts: &[&str]) -> Terms {
    let hosts = hosts.iter().map(|&host| host.into()).collect();
    Terms { role, name: None, hosts, expires: SystemTime::now() + Duration::from_secs(3600) }
}

/// Node 1 calls node 2 in the belief that it is `meant`.
fn call(meant: u32) -> ([End; 2], [Conn; 2]) {
    let dir = TempDir::new().unwrap();
    let authority = Authority::create(dir.path()).unwrap();
    let mut ends = [End::new(&authority, 1), End::new(&authority, 2)];
    let address = ends[1].reactor.net().listen_tcp("127.0.0.1:0".parse().unwrap()).unwrap();
    let dialled = ends[0].net().connect_node(NodeId(meant), address);
    ends[0].net().send_copy(dialled, b"hello");
    until(&mut ends, |[_, callee]| !callee.events.is_empty());
    let accepted = ends[1].events[0].conn();
    (ends, [dialled, accepted])
}

fn until(ends: &mut [End; 2], mut condition: impl FnMut(&mut [End; 2]) -> bool) {
    let start = Instant::now();
    while !condition(ends) {
        assert!(start.elapsed() < Duration::from_secs(60), "it never happened");
        ends.iter_mut().for_each(End::turn);
    }
}

#[test]
fn a_reader_that_stops_pushes_back_and_then_gets_every_byte() {
    let (mut ends, [dialled, accepted]) = call(2);
    let mut data = vec![0; 48 << 20];
    rng().fill_bytes(&mut data);
    let data = Bytes::from(data);
    let mut rest = data.clone();
    while !rest.is_empty() {
        let piece = rest.split_to(rest.len().min(1 << rng().random_range(0..22)));
        match piece.len() {
            ..1024 => ends[0].net().send_copy(dialled, &piece),
            _ => ends[0].net().send(dialled, piece),
        }
    }

    until(&mut ends, |[_, callee]| callee.net().inbox(accepted).unwrap().len() >= INBOX_BYTES);
    (0..1000).for_each(|_| ends.iter_mut().for_each(End::turn));
    let [caller, callee] = &mut ends;
    assert_eq!(callee.net().principal(accepted), Principal::Node(NodeId(1)));
    assert!(callee.net().inbox(accepted).unwrap().len() <= INBOX_BYTES + 2 * RECORD_BYTES);
    assert!(callee.net().has_unread_input(accepted));
    assert!(caller.net().unsent_bytes(dialled) > data.len() / 2, "the sender feels the reader");
    assert!(caller.reactor.net().unsent_bytes(dialled) < SEAL_BYTES + RECORD_BYTES, "little is copied ahead");
    assert!(!caller.events.contains(&NetEvent::Drained(dialled)));

    let (expected, mut received) = ([b"hello", &data[..]].concat(), Vec::new());
    until(&mut ends, |[_, callee]| {
        received.extend_from_slice(&callee.net().inbox(accepted).unwrap().split());
        received.len() >= expected.len()
    });
    assert!(received == expected);
    assert!(!ends[1].net().has_unread_input(accepted));
    assert_eq!(ends[0].events, [NetEvent::Drained(dialled)]);
    assert_eq!(ends[0].net().unsent_bytes(dialled), 0);
}

#[test]
fn a_long_message_is_awaited_whole_and_the_last_words_precede_the_close() {
    let (mut ends, [dialled, accepted]) = call(2);
    ends[1].net().expect(accepted, 5 + (4 << 20));
    ends[0].net().send(dialled, vec![7; 4 << 20].into());
    until(&mut ends, |[_, callee]| callee.net().inbox(accepted).unwrap().len() == 5 + (4 << 20));
    ends[1].net().send_copy(accepted, b"bye");
    ends[1].net().close(accepted);
    until(&mut ends, |[caller, _]| caller.events.contains(&NetEvent::Closed(dialled)));
    assert!(ends[0].events.ends_with(&[NetEvent::Received(dialled), NetEvent::Closed(dialled)]));
}

#[test]
fn a_node_at_the_address_of_another_is_told_nothing() {
    let (mut ends, [dialled, accepted]) = call(3);
    until(&mut ends, |[_, callee]| callee.events.contains(&NetEvent::Closed(accepted)));
    assert_eq!(ends[0].events, [NetEvent::Closed(dialled)]);
    assert_eq!(ends[1].events, [NetEvent::Accepted(accepted), NetEvent::Closed(accepted)]);
}

#[test]
fn a_record_that_was_changed_on_its_way_ends_the_connection() {
    let (mut ends, [dialled, accepted]) = call(2);
    until(&mut ends, |[_, callee]| callee.net().inbox(accepted).unwrap().len() == 5);
    ends[0].net().send_copy(dialled, b"pay the bearer");
    ends[0].net().flush();
    let callee = &mut ends[1];
    while callee.reactor.net().inbox(accepted).unwrap().is_empty() {
        callee.reactor.wait(None);
    }
    let record = callee.reactor.net().inbox(accepted).unwrap();
    assert!(!record.windows(6).any(|window| window == b"bearer"));
    record[8] ^= 1;
    assert_eq!(callee.net().poll(), Some(NetEvent::Closed(accepted)));
}

#[test]
fn no_credential_can_be_given_the_name_of_a_node_or_replace_an_authority() {
    let (home, out) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let authority = Authority::create(home.path()).unwrap();
    for host in ["node-1.parvol.invalid", "Manager.PARVOL.invalid.", "*.parvol.invalid", "two words"] {
        assert!(matches!(
            authority.issue(&terms(Role::Viewer, &[host]), out.path()),
            Err(FileError::Host(_))
        ));
    }
    assert!(matches!(Authority::create(home.path()), Err(FileError::Exists(_))));
    assert!(matches!(authority.issue(&terms(Role::Viewer, &[]), home.path()), Err(FileError::Exists(_))));
}

/// Both ends on one thread, so its processor time is the cost of one hop, whatever else the machine does.
#[test]
#[ignore = "a measurement"]
fn cost_of_one_hop() {
    let cpu_ns = || {
        let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        stat.split(' ').next().unwrap().parse::<f64>().unwrap()
    };
    let mut data = vec![0; 64 << 20];
    rng().fill_bytes(&mut data);
    let data = Bytes::from(data);
    for (tls, bytes, depth) in
        [(false, 4 << 10, 1), (true, 4 << 10, 1), (false, 16 << 10, 16), (true, 16 << 10, 16)]
    {
        let (mut ends, [dialled, accepted]) = call(2);
        if !tls {
            ends.iter_mut().for_each(|end| end.tls_transport = TlsTransport::default());
        }
        (0..100).for_each(|_| ends.iter_mut().for_each(End::turn));
        ends[1].net().expect(accepted, (bytes + 64) * depth);
        let (start, mut pieces) = (cpu_ns(), (0..data.len()).step_by(bytes).cycle());
        for _ in 0..32_000 / depth {
            ends[1].net().inbox(accepted).unwrap().clear();
            for at in pieces.by_ref().take(depth) {
                ends[0].net().send_copy(dialled, &[0; 64]);
                ends[0].net().send(dialled, data.slice(at..at + bytes));
            }
            until(&mut ends, |[_, end]| end.net().inbox(accepted).unwrap().len() >= (bytes + 64) * depth);
            ends[1].events.clear();
        }
        println!("TLS {tls}, {depth} of {bytes} B at a time: {:.1} us each", (cpu_ns() - start) / 32e6);
    }
}
