//! What the node and the client rely on.

use parvol_io::{Net, NetEvent};
use parvol_types::access::Principal;
use parvol_types::limits::MAX_PAYLOAD_BYTES;
use parvol_wire::{self as wire, Frame, FrameError, Payload};

use parvol_testbed::rng;
use rand::Rng;

use crate::rig::{CALLEE, CALLER, encode, in_every_mode, random_payload};

#[test]
fn frames_of_every_size_arrive_whole_and_in_order_both_ways_on_each_connection() {
    let sizes = (0..150).map(|_| rng().random_range(0..1 << rng().random_range(0..21)));
    let mut payloads = Vec::from_iter(sizes.map(random_payload));
    payloads.insert(75, random_payload(MAX_PAYLOAD_BYTES as usize));
    let sent = Vec::from_iter((0..).zip(payloads).map(|(header, payload)| Frame::<u64> { header, payload }));
    in_every_mode(|rig| {
        let pairs = [(); 3].map(|()| rig.connect());
        for (dialled, accepted) in pairs {
            rig.caller.start_reading(dialled);
            rig.callee.start_reading(accepted);
        }
        for (frame, &(dialled, accepted)) in sent.iter().zip(pairs.iter().cycle()) {
            wire::send_with(&mut rig.caller.net(), dialled, &frame.header, &frame.payload);
            wire::send_with(&mut rig.callee.net(), accepted, &frame.header, &frame.payload);
            rig.turns(rng().random_range(0..2));
        }
        rig.until(|rig| rig.caller.frames.len() + rig.callee.frames.len() == 2 * sent.len());
        for (first, (dialled, accepted)) in pairs.into_iter().enumerate() {
            for (end, conn) in [(&rig.caller, dialled), (&rig.callee, accepted)] {
                let received = end.frames.iter().filter(|(on, _)| *on == conn).map(|(_, frame)| frame);
                assert!(received.eq(sent.iter().skip(first).step_by(pairs.len())));
            }
        }
    });
}

#[test]
fn a_reader_that_stops_pushes_back_on_that_connection_alone_and_then_gets_everything() {
    let payload = random_payload(100_000);
    in_every_mode(|rig| {
        let ((dialled, accepted), (other, other_accepted)) = (rig.connect(), rig.connect());
        (0..640u64).for_each(|n| wire::send_with(&mut rig.caller.net(), dialled, &n, &payload));
        assert!(rig.caller.net().unsent_bytes(dialled) > 64_000_000);
        rig.turns(1000);
        assert!(rig.caller.net().unsent_bytes(dialled) > 16_000_000, "the sender feels the reader");
        assert!(rig.caller.net().is_backed_up(dialled));

        rig.callee.start_reading(other_accepted);
        wire::send(&mut rig.caller.net(), other, &7u64);
        rig.caller.net().flush();
        assert!(!rig.caller.net().is_backed_up(other));
        rig.until(|rig| rig.callee.frames.pop().is_some());

        rig.caller.events.clear();
        rig.callee.start_reading(accepted);
        rig.until(|rig| rig.caller.events.contains(&NetEvent::Drained(dialled)));
        assert_eq!(rig.caller.net().unsent_bytes(dialled), 0);
        rig.until(|rig| rig.callee.frames.len() == 640);
        assert!((0..).zip(&rig.callee.frames).all(|(n, (_, it))| it.header == n && it.payload == payload));
    });
}

#[test]
fn a_part_of_a_frame_is_announced_and_not_shown() {
    let payload = random_payload(40_000);
    let frame = encode(1, &payload);
    in_every_mode(|rig| {
        let (dialled, accepted) = rig.connect();
        rig.callee.start_reading(accepted);
        for part in frame.chunks(9000) {
            assert!(rig.callee.frames.is_empty());
            rig.turns(20);
            rig.callee.events.clear();
            rig.caller.net().send_copy(dialled, part);
            rig.until(|rig| rig.callee.events.contains(&NetEvent::Received(accepted)));
        }
        rig.until(|rig| !rig.callee.frames.is_empty());
        assert_eq!(rig.callee.frames[0].1.payload, payload);
    });
}

#[test]
fn damage_anywhere_in_a_frame_is_an_error_after_the_frames_before_it() {
    let frame = encode(1, &random_payload(70_000));
    in_every_mode(|rig| {
        for at in [9, wire::PREFIX_BYTES, 100, frame.len() - 1] {
            let (dialled, accepted) = rig.connect();
            rig.callee.start_reading(accepted);
            let mut stream = frame.repeat(4);
            stream[2 * frame.len() + at] ^= 1;
            rig.caller.net().send(dialled, stream.into());
            rig.until(|rig| rig.caller.events.contains(&NetEvent::Closed(dialled)));
            assert_eq!(std::mem::take(&mut rig.callee.errors), [FrameError::Damaged]);
            assert_eq!(rig.callee.frames.drain(..).count(), 2);
        }
    });
}

#[test]
fn the_last_frames_precede_the_close_and_nothing_follows_it() {
    in_every_mode(|rig| {
        let (dialled, accepted) = rig.connect();
        rig.callee.start_reading(accepted);
        (0..20u64).for_each(|n| wire::send_with(&mut rig.caller.net(), dialled, &n, &random_payload(500)));
        rig.caller.net().close(dialled);
        rig.until(|rig| rig.callee.events.contains(&NetEvent::Closed(accepted)));
        assert!(rig.callee.frames.iter().map(|(_, frame)| frame.header).eq(0..20));

        wire::send(&mut rig.callee.net(), accepted, &0u64);
        rig.turns(20);
        assert_eq!(rig.callee.net().unsent_bytes(accepted), 0);
        assert_eq!(rig.callee.events.last(), Some(&NetEvent::Closed(accepted)));
        assert_eq!(rig.caller.events, []);
        assert_eq!(rig.caller.transport.threads() + rig.callee.transport.threads(), 0);
    });
}

#[test]
fn a_caller_without_a_hello_gets_no_room_and_no_thread() {
    in_every_mode(|rig| {
        let (dialled, accepted) = rig.dial();
        wire::send_with(&mut rig.caller.net(), dialled, &0u64, &Payload::new(vec![0; 8 << 20].into()));
        rig.until(|rig| wire::receive_hello(&mut rig.callee.net(), accepted) == Err(FrameError::TooLong));
        rig.turns(100);
        assert_eq!(rig.callee.transport.threads(), 0);
        assert!(rig.callee.net().inbox(accepted).unwrap().len() < 512 << 10);
    });
}

#[test]
fn each_end_keeps_knowing_who_the_other_is() {
    in_every_mode(|rig| {
        let (dialled, accepted) = rig.connect();
        let expected =
            [CALLEE, CALLER].map(|id| if rig.tls { Principal::Node(id) } else { Principal::Unchecked });
        for _ in 0..20 {
            rig.turns(1);
            assert_eq!([rig.caller.net().principal(dialled), rig.callee.net().principal(accepted)], expected);
        }
    });
}
