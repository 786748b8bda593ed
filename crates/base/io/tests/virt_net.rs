//! The virtual network carries streams intact, pushes back, and fails as TCP does.

use bytes::Buf;
use parvol_io::NetEvent::{Accepted, Closed, Drained, Received};
use parvol_io::virt::{Host, VirtNet, World};
use parvol_io::{Conn, Net, NetEvent};
use parvol_types::limits::INBOX_BYTES;
use rand::{Rng, SeedableRng};

struct Side {
    host: Host,
    net: VirtNet,
    conn: Conn,
}

fn news(world: &World, net: &mut VirtNet) -> Vec<NetEvent> {
    while world.wait(None) {}
    std::iter::from_fn(|| net.poll()).collect()
}

fn pair(seed: u64) -> (World, Side, Side) {
    let world = World::new(seed);
    let (a, b) = (world.host([10, 0, 0, 1]), world.host([10, 0, 0, 2]));
    let (mut client, mut server) = (a.start(), b.listen(1));
    let conn = client.connect(b.address(1));
    let [Accepted(accepted)] = news(&world, &mut server)[..] else { panic!("not accepted") };
    (world, Side { host: a, net: client, conn }, Side { host: b, net: server, conn: accepted })
}

#[test]
fn a_long_stream_arrives_intact_and_the_seed_decides_how() {
    let mut sent = vec![0; 3 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(0).fill(&mut sent[..]);
    let run = |seed| {
        let (world, mut a, mut b) = pair(seed);
        a.net.send_copy(a.conn, &sent);
        let (mut got, mut trace) = (Vec::new(), Vec::new());
        while world.wait(None) {
            while b.net.poll().is_some() {}
            let inbox = b.net.inbox(b.conn).unwrap();
            trace.push((world.now(), inbox.len()));
            got.extend_from_slice(&inbox.split());
        }
        assert!(got == sent);
        trace
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn a_full_inbox_pushes_back_until_it_is_consumed_or_more_is_expected() {
    let (world, mut a, mut b) = pair(0);
    a.net.send_copy(a.conn, &vec![7; 1 << 20]);
    assert_eq!(news(&world, &mut a.net), []);
    assert_eq!(a.net.unsent_bytes(a.conn), 512 << 10);
    assert_eq!(b.net.inbox(b.conn).unwrap().len(), INBOX_BYTES);
    while world.wait(None) {}

    b.net.inbox(b.conn).unwrap().advance(1000);
    while world.wait(None) {
        while b.net.poll().is_some() {}
    }
    assert_eq!(b.net.inbox(b.conn).unwrap().len(), INBOX_BYTES);

    b.net.expect(b.conn, 1 << 20);
    assert_eq!(news(&world, &mut a.net), [Drained(a.conn)]);
    assert_eq!(b.net.inbox(b.conn).unwrap().len(), (1 << 20) - 1000);
}

#[test]
fn a_close_follows_the_last_bytes_and_a_crash_loses_the_unflushed() {
    let (world, mut a, mut b) = pair(0);
    a.net.send_copy(a.conn, b"flushed");
    a.net.flush();
    a.net.send_copy(a.conn, b"not");
    drop(a.net);
    while world.wait(None) {}
    assert_eq!(b.net.poll(), Some(Received(b.conn)));
    assert_eq!(&b.net.inbox(b.conn).unwrap()[..], b"flushed");
    assert_eq!(news(&world, &mut b.net), [Closed(b.conn)]);
    assert!(b.net.inbox(b.conn).is_none());
}

#[test]
fn a_cut_is_silent_one_way_and_loses_nothing_once_repaired() {
    let (world, mut a, mut b) = pair(0);
    a.host.cut_to(&b.host);
    a.net.send_copy(a.conn, b"x");
    b.net.send_copy(b.conn, b"y");
    assert_eq!(news(&world, &mut a.net), [Received(a.conn)]);
    assert_eq!(news(&world, &mut b.net), []);
    a.host.reconnect_to(&b.host);
    assert_eq!(news(&world, &mut b.net), [Received(b.conn)]);
}

#[test]
fn a_wrong_mtu_passes_small_packets_and_stops_a_connection_at_a_large_one() {
    let (world, mut a, mut b) = pair(0);
    a.host.cut_large_packets_to(&b.host);
    a.net.send_copy(a.conn, b"x");
    assert_eq!(news(&world, &mut b.net), [Received(b.conn)]);
    a.net.send_copy(a.conn, &[7; 16 << 10]);
    news(&world, &mut b.net);
    assert!(b.net.inbox(b.conn).unwrap().len() < 8 << 10);
    a.host.reconnect_to(&b.host);
    news(&world, &mut b.net);
    assert_eq!(b.net.inbox(b.conn).unwrap().len(), 1 + (16 << 10));
}

#[test]
fn a_blocked_port_is_silent_and_its_host_can_still_call_out() {
    let (world, mut a, mut b) = pair(0);
    b.host.block_port(1, true);
    a.net.send_copy(a.conn, b"x");
    assert_eq!(news(&world, &mut b.net), []);
    let mut called = a.host.listen(2);
    b.net.connect(a.host.address(2));
    assert!(matches!(news(&world, &mut called)[..], [Accepted(_)]));
    b.host.block_port(1, false);
    assert_eq!(news(&world, &mut b.net), [Received(b.conn)]);
}

#[test]
fn without_descriptors_only_open_connections_work() {
    let (world, mut a, mut b) = pair(0);
    b.host.exhaust_descriptors(true);
    a.net.send_copy(a.conn, b"x");
    a.net.connect(b.host.address(1));
    assert_eq!(news(&world, &mut b.net), [Received(b.conn)]);
    let _called = a.host.listen(2);
    let failed = b.net.connect(a.host.address(2));
    assert_eq!(news(&world, &mut b.net), [Closed(failed)]);
    b.host.exhaust_descriptors(false);
    assert!(matches!(news(&world, &mut b.net)[..], [Accepted(_)]));
}

#[test]
fn power_loss_is_noticed_only_by_sending_after_the_reboot() {
    let (world, mut a, b) = pair(0);
    b.host.lose_power();
    drop(b.net);
    a.net.send_copy(a.conn, b"x");
    assert_eq!(news(&world, &mut a.net), []);
    let _rebooted = b.host.listen(1);
    assert_eq!(news(&world, &mut a.net), [Closed(a.conn)]);
}

#[test]
fn resets_and_refusals_arrive_as_closed() {
    let (world, mut a, mut b) = pair(0);
    assert!(a.host.reset_one());
    assert_eq!(news(&world, &mut a.net), [Closed(a.conn)]);
    assert_eq!(news(&world, &mut b.net), [Closed(b.conn)]);
    b.host.refuse(true);
    for port in [1, 2] {
        let conn = a.net.connect(b.host.address(port));
        a.net.send_copy(conn, b"x");
        assert_eq!(news(&world, &mut a.net), [Closed(conn)]);
    }
}
