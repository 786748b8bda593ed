//! Which connections get a worker, and for how long.

use std::time::Duration;

use parvol_io::{Conn, Net, NetEvent};
use parvol_types::TrafficClass;
use parvol_wire::{self as wire, Payload};
use parvol_workers::Policy;

use crate::rig::{End, Mode, Rig, eager, random_payload};

fn exchange(rig: &mut Rig, dialled: Conn, payload: &Payload) {
    wire::send_with(&mut rig.caller.net(), dialled, &0u64, payload);
    rig.until(|rig| rig.callee.frames.pop().is_some_and(|(_, frame)| frame.payload == *payload));
}

#[test]
fn a_stream_gets_workers_that_end_with_it_and_short_messages_get_none() {
    let policy = Policy {
        busy_percent: 0,
        streamed_bytes: 1024,
        linger: Duration::from_millis(100),
        ..Policy::for_cores(1024)
    };
    let rig = &mut Rig::new(Mode::Threaded, true, policy);
    let threads = |rig: &Rig| [&rig.caller, &rig.callee].map(|end| end.transport.threads());
    let (dialled, accepted) = rig.connect();
    rig.callee.start_reading(accepted);
    let (short, large) = (random_payload(4 << 10), random_payload(1 << 20));
    for _ in 0..500 {
        exchange(rig, dialled, &short);
        assert_eq!(threads(rig), [0, 0]);
    }
    for (payload, expected) in [(&large, [1, 1]), (&short, [0, 0])] {
        rig.until(|rig| {
            exchange(rig, dialled, payload);
            threads(rig) == expected
        });
    }
}

#[test]
fn a_loop_that_is_busy_but_not_overloaded_offloads_only_encrypted_pages() {
    let policy = Policy { busy_percent: 0, overloaded_percent: 101, ..eager(usize::MAX) };
    for tls in [false, true] {
        let rig = &mut Rig::new(Mode::Threaded, tls, policy);
        let (dialled, accepted) = rig.connect();
        rig.callee.start_reading(accepted);
        let mut most_threads = 0;
        for _ in 0..20 {
            exchange(rig, dialled, &random_payload(16 << 10));
            most_threads = most_threads.max(rig.caller.transport.threads());
        }
        assert_eq!(most_threads, usize::from(tls));
    }
}

#[test]
fn long_messages_leave_a_loop_that_has_time_to_spare_and_come_with_digests() {
    let policy = Policy {
        busy_percent: 101,
        overloaded_percent: 101,
        streamed_bytes: 1024,
        long_streamed_bytes: 1024,
        ..Policy::for_cores(1024)
    };
    let rig = &mut Rig::new(Mode::Threaded, true, policy);
    let (dialled, accepted) = rig.connect();
    rig.callee.start_reading(accepted);
    let (page, long) = (random_payload(16 << 10), random_payload(1 << 20));
    for _ in 0..500 {
        exchange(rig, dialled, &page);
        assert_eq!(rig.caller.transport.threads() + rig.callee.transport.threads(), 0);
    }
    rig.until(|rig| {
        wire::send_with(&mut rig.caller.net(), dialled, &0u64, &long);
        rig.until(|rig| !rig.callee.frames.is_empty());
        rig.callee.frames.remove(0).1.payload.digest().len() == 3 && rig.caller.transport.threads() == 1
    });
}

#[test]
fn an_overloaded_loop_offloads_connections_with_few_pages_until_they_have_none() {
    let policy = Policy {
        overloaded_percent: 0,
        streamed_bytes: 1 << 40,
        light_bytes: 1,
        linger: Duration::from_millis(100),
        ..Policy::for_cores(1024)
    };
    let rig = &mut Rig::new(Mode::Threaded, true, policy);
    let (dialled, accepted) = rig.connect();
    rig.callee.start_reading(accepted);
    for (payload, threads) in [(random_payload(16 << 10), 1), (random_payload(4 << 10), 0)] {
        rig.until(|rig| {
            exchange(rig, dialled, &payload);
            rig.caller.transport.threads() == threads
        });
    }
}

#[test]
fn only_an_overloaded_loop_with_cores_to_spare_needs_more_threads() {
    for (cores, overloaded_percent, is_needed) in [(10, 0, true), (9, 0, false), (10, 101, false)] {
        let policy =
            Policy { overloaded_percent, period: Duration::from_nanos(1), ..Policy::for_cores(cores) };
        let rig = &mut Rig::new(Mode::Threaded, false, policy);
        rig.connect();
        assert_eq!(rig.caller.transport.needs_more_threads(), is_needed, "{cores} cores");
    }
}

#[test]
fn an_urgent_connection_stays_on_the_loop() {
    let rig = &mut Rig::new(Mode::Threaded, false, eager(usize::MAX));
    let (dialled, accepted) = rig.connect();
    rig.callee.start_reading(accepted);
    assert_eq!(rig.caller.transport.threads(), 1);
    rig.caller.net().set_class(dialled, TrafficClass::Urgent);
    rig.until(|rig| rig.caller.transport.threads() == 0);
    exchange(rig, dialled, &random_payload(1 << 20));
    assert_eq!(rig.caller.transport.threads(), 0);
}

#[test]
fn connections_share_the_workers_and_close_when_their_loop_ends() {
    let rig = &mut Rig::new(Mode::Threaded, false, eager(usize::MAX));
    let pairs = [(); 5].map(|()| rig.connect());
    assert!(pairs.iter().all(|&(_, accepted)| rig.callee.net().is_scanned(accepted)));
    assert_eq!(rig.callee.transport.threads(), 2);
    rig.callee = End::new(Mode::Inline, None, eager(0));
    rig.until(|rig| pairs.iter().all(|&(dialled, _)| rig.caller.events.contains(&NetEvent::Closed(dialled))));
}

#[test]
fn a_small_machine_gets_no_workers() {
    assert_eq!([1, 4, 8, 32].map(|cores| Policy::for_cores(cores).process_threads), [0, 0, 2, 14]);
}

/// Bug 823.
#[test]
fn a_revoked_connection_does_not_escape_to_a_worker() {
    let rig = &mut Rig::new(Mode::Threaded, true, eager(usize::MAX));
    let (_, accepted) = rig.connect();
    let revoked = rig.caller.credential.as_ref().unwrap().id().unwrap();
    rig.callee.credential.as_ref().unwrap().revocations().extend(&[revoked]);
    rig.turns(1);
    assert!(rig.callee.events.contains(&NetEvent::Closed(accepted)));
}

/// Bug 820. The worker may have closed its end by then, and the loop has taken none of its reports.
#[test]
fn a_hang_up_shows_without_a_turn_of_the_loop() {
    for threads in [0, usize::MAX] {
        let mut end = End::new(Mode::Threaded, None, eager(threads));
        let dir = tempfile::TempDir::new().unwrap();
        end.reactor.net().listen_unix(&dir.path().join("socket")).unwrap();
        let client = std::os::unix::net::UnixStream::connect(dir.path().join("socket")).unwrap();
        end.turn();
        let conn = end.events[0].conn();
        end.net().allow_half_close(conn);
        end.net().set_framing(conn, Some(|_| Some(parvol_io::Scan::Needs(1))));
        end.turn();
        assert_eq!(end.transport.threads(), threads.min(1));
        drop(client);
        std::thread::sleep(Duration::from_millis(100));
        end.net().refresh_remotes();
        assert_eq!(end.net().remote(conn), parvol_io::Remote::Gone);
    }
}
