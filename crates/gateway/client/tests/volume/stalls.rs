//! A chunk that does not answer (C7), with and without an I/O timeout (C5).

use std::collections::BTreeSet;

use bytes::Bytes;
use parvol_client::{Failure, Request};
use parvol_types::limits::{
    GATEWAY_DATA_BYTES, GATEWAY_REQUESTS, GATEWAY_WRITES, HEALTH_CHECKS, MIB, SESSION_COMMANDS,
};
use parvol_types::request::Op;
use parvol_types::{Range, Seq};
use parvol_wire::RequestBody;

use crate::rig::*;
use crate::script::{CHUNK, NODES, Twist};

#[test]
fn a_stalled_chunk_waits_for_ever_and_holds_up_no_other() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.leaders[0] = None;
    let stalled = rig.submit(write(0, 512, 1));
    let zeroing = rig.submit(Request::Zero(Range::new(512, CHUNK - 512)));
    assert_eq!(rig.ask(write(CHUNK, 512, 2)), DONE);
    rig.pass(millis(600_000));
    assert_eq!(rig.owner.volume.stalled_chunks(rig.now(), millis(1000)), [0]);
    let meters = rig.owner.volume.meters(rig.now());
    assert_eq!((meters.writes.count(), meters.in_flight), (1, 2));
    assert!(meters.oldest_wait >= millis(600_000));
    rig.script.leaders[0] = Some(NODES[1]);
    assert_eq!((rig.ending(stalled), rig.ending(zeroing)), (DONE, DONE));
    assert_eq!(rig.ask(read(CHUNK, 512)), data(512, 2));
    let meters = rig.owner.volume.meters(rig.now());
    assert_eq!((meters.writes.count(), meters.write_bytes, meters.read_bytes), (3, 1024, 512));
    assert!(meters.writes.sum() >= millis(1_200_000) && meters.reads.sum() < millis(1000));
}

#[test]
fn health_checks_show_a_stall_with_no_request_waiting_and_are_bounded() {
    let mut rig = Rig::new(1, 2, Some(millis(100)));
    rig.script.hold(|it| it.chunk.index == 1);
    let check = |rig: &mut Rig, chunk| {
        rig.owner.volume.check_health(chunk);
        rig.pass(millis(1000));
        rig.owner.volume.meters(rig.now()).oldest_wait
    };
    assert_eq!((check(&mut rig, 0), check(&mut rig, 2)), (millis(0), millis(0)));
    assert_eq!((0..20).map(|_| check(&mut rig, 1)).last(), Some(millis(20_000)));
    let sent = rig.script.log.iter().filter(|it| it.request.chunk.index == 1 && it.request.tag < 1 << 63);
    let checks =
        sent.filter(|it| matches!(it.request.ask, RequestBody::Extents { .. })).map(|it| it.request.tag);
    assert_eq!(checks.collect::<BTreeSet<_>>().len(), HEALTH_CHECKS);
    rig.script.hold(|_| false);
    rig.until(|rig| rig.owner.volume.meters(rig.now()).oldest_wait.is_zero());
    assert!(rig.owner.ended.is_empty() && rig.owner.volume.is_idle());
}

/// An idle gateway with no manager learns of a takeover only through these checks.
#[test]
fn unanswered_health_checks_do_not_keep_other_chunks_from_being_checked() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.hold(|it| it.chunk.index == 1);
    (0..HEALTH_CHECKS).for_each(|_| rig.owner.volume.check_health(1));
    rig.pass(millis(1000));
    rig.owner.volume.check_health(0);
    rig.pass(millis(100));
    let mut checks = rig.script.log.iter().filter(|it| matches!(it.request.ask, RequestBody::Extents { .. }));
    assert!(checks.any(|it| it.request.chunk.index == 0));
    assert_eq!(rig.owner.volume.meters(rig.now()).oldest_wait, millis(1100));
}

#[test]
fn a_write_that_timed_out_goes_on_and_what_overlaps_it_waits() {
    let mut rig = Rig::new(1, 2, Some(millis(1000)));
    rig.script.hold(|it| matches!(op_of(it), Some(Op::Write(_))) && it.chunk.index == 0);
    assert_eq!(rig.ask(write(0, 512, 1)), Err(Failure::TimedOut { certain: false }));
    for waits in [read(0, 512), write(0, 512, 2), Request::Zero(Range::new(0, 512)), write(512, 512, 2)] {
        assert_eq!(rig.ask(waits), Err(Failure::TimedOut { certain: true }));
    }
    // This is how a full disk looks, so trimming must get through.
    assert_eq!(rig.ask(Request::Zero(Range::new(512, 512))), DONE);
    assert_eq!((rig.ask(read(512, 512)), rig.ask(write(CHUNK, 512, 3))), (data(512, 0), DONE));

    let (held, reading) = (rig.submit(write(1024, 512, 4)), rig.submit(read(0, 512)));
    rig.pass(millis(10));
    rig.script.hold(|_| false);
    assert_eq!((rig.ending(held), rig.ending(reading)), (DONE, data(512, 1)));
}

#[test]
fn with_a_timeout_a_stalled_chunk_never_uses_up_the_room() {
    let mut rig = Rig::new(1, 2, Some(millis(100)));
    rig.script.leaders[0] = None;
    for round in 0..(3 * GATEWAY_REQUESTS / 64) as u64 {
        (0..64).for_each(|at| _ = rig.submit(write((round * 64 + at) * 512, 512, 1)));
        rig.pass(millis(100));
    }
    assert_eq!(rig.ask(write(CHUNK, 512, 2)), DONE);
}

#[test]
fn writes_run_out_of_room_before_reads_do() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.leaders[0] = None;
    let large = write(0, 32 * MIB, 1);
    for _ in 0..GATEWAY_DATA_BYTES / (32 * MIB) {
        assert!(rig.owner.volume.has_room(32 * MIB));
        rig.submit(large.clone());
    }
    assert!(!rig.owner.volume.has_room(512));
    let mut reads = 0;
    while rig.owner.volume.has_room(0) {
        rig.submit(read(CHUNK, 512));
        reads += 1;
    }
    assert!((GATEWAY_REQUESTS / 2..GATEWAY_REQUESTS).contains(&reads));
}

#[test]
fn numbering_stops_a_window_past_the_oldest_unanswered_command() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|it| matches!(&it.ask, RequestBody::Command(command) if command.seq == Seq(1)));
    rig.submit(write(0, 512, 1));
    for _ in 0..SESSION_COMMANDS / 512 + 1 {
        (1..=512).for_each(|at| _ = rig.submit(Request::Zero(Range::new(at * 512, 512))));
        rig.pass(millis(20));
    }
    let answered = rig.owner.ended.len() as u64;
    assert!((SESSION_COMMANDS - 16..SESSION_COMMANDS).contains(&answered), "{answered}");
    rig.script.hold(|_| false);
    rig.until(|rig| rig.owner.volume.is_idle());
}

#[test]
fn a_timed_out_write_across_a_border_holds_up_only_what_overlaps_it() {
    for (stalled, healthy) in [(0, 1), (1, 0)] {
        let mut rig = Rig::new(1, 2, Some(millis(1000)));
        rig.script.leaders[stalled] = None;
        assert_eq!(rig.ask(write(CHUNK - 512, 1024, 1)), Err(Failure::TimedOut { certain: false }));
        assert_eq!(rig.ask(write(healthy * CHUNK + MIB, 512, 2)), DONE);
        let overlapping = write(CHUNK - 512 + healthy * 512, 512, 3);
        assert_eq!(rig.ask(overlapping), Err(Failure::TimedOut { certain: true }));
        rig.script.leaders[stalled] = Some(NODES[1]);
        rig.until(|rig| rig.owner.volume.is_idle());
        assert_eq!(rig.ask(read(CHUNK - 512, 1024)), data(1024, 1));
    }
}

#[test]
fn all_the_writes_that_can_time_out_in_one_chunk_leave_room_for_another() {
    let mut rig = Rig::new(1, 2, Some(millis(100)));
    rig.script.leaders[0] = None;
    let large = write(0, 32 * MIB, 1);
    for _ in 0..3 {
        while rig.owner.volume.has_room(32 * MIB) {
            rig.submit(large.clone());
        }
        rig.pass(millis(200));
        assert_eq!(rig.ask(write(CHUNK, 512, 2)), DONE);
    }
}

#[test]
fn the_writes_that_time_out_in_two_chunks_leave_room_for_a_third() {
    let mut rig = Rig::new(1, 3, Some(millis(100)));
    for chunk in 0..2 {
        rig.script.leaders[chunk] = None;
        let large = write(chunk as u64 * CHUNK, 32 * MIB, 1);
        while rig.owner.volume.has_room(32 * MIB) {
            rig.submit(large.clone());
        }
        rig.pass(millis(200));
    }
    let now = rig.script.world.now();
    let submitted = rig.owner.volume.submit(now, write(2 * CHUNK, 512, 2));
    assert_eq!(rig.ending(submitted.expect("the healthy chunk takes no write")), DONE);
}

#[test]
fn the_data_of_timed_out_writes_is_bounded_however_many_chunks_stall() {
    let mut rig = Rig::new(1, 6, Some(millis(100)));
    let large = Bytes::from(vec![1; 32 * MIB as usize]);
    for chunk in 0..5 {
        rig.script.leaders[chunk as usize] = None;
        // The last chunk's only write crosses its border with the healthy one.
        let (offset, count) = if chunk < 4 { (chunk * CHUNK, 8) } else { (5 * CHUNK - 16 * MIB, 1) };
        (0..count).for_each(|_| _ = rig.submit(Request::Write { offset, data: large.clone() }));
        rig.pass(millis(200));
        assert_eq!(rig.ask(write(6 * CHUNK - 512, 512, 2)), DONE);
    }
    rig.script.leaders.fill(Some(NODES[1]));
    rig.until(|rig| rig.owner.volume.is_idle());
    for (offset, fill) in
        [(0, 1), (CHUNK, 1), (2 * CHUNK, 0), (3 * CHUNK, 0), (5 * CHUNK - 512, 0), (5 * CHUNK, 0)]
    {
        assert_eq!(rig.ask(read(offset, 512)), data(512, fill), "only the first 512 MiB are kept");
    }
}

#[test]
fn the_number_of_timed_out_writes_is_bounded_however_many_chunks_stall() {
    let mut rig = Rig::new(1, 7, Some(millis(1000)));
    let flood = |rig: &mut Rig, chunk: u64, count: u64| -> Vec<_> {
        (0..count).map(|at| rig.submit(write(chunk * CHUNK + at * 512, 512, 1))).collect()
    };
    for chunk in 0..6 {
        rig.script.leaders[chunk as usize] = None;
        flood(&mut rig, chunk, GATEWAY_WRITES as u64);
        rig.pass(millis(1100));
        flood(&mut rig, 6, 100).into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
    }
    let kept = rig.owner.volume.meters(rig.now()).in_flight;
    assert!(kept <= 3 * GATEWAY_WRITES as u64 + 3 * 16, "{kept}");
    rig.script.leaders.fill(Some(NODES[1]));
    rig.until(|rig| rig.owner.volume.is_idle());
}

/// Bug 1583. An intent would also hold up readers, whose reads must learn its fate.
#[test]
fn a_trim_that_reaches_a_chunk_without_a_majority_leaves_nothing_in_its_healthy_chunks() {
    for stalled in 0..3 {
        let mut rig = Rig::new(1, 3, Some(millis(1000)));
        (0..3).for_each(|chunk| assert_eq!(rig.ask(write(chunk * CHUNK, 512, 1)), DONE));
        rig.script.leaders[stalled as usize] = None;
        let ending = rig.ask(Request::Zero(Range::new(0, 2 * CHUNK + 512)));
        for chunk in (0..3).filter(|&chunk| chunk != stalled) {
            assert!(rig.ask(read(chunk * CHUNK, 512)) == data(512, 1), "a healthy chunk is held up");
            assert_eq!(rig.ask(write(chunk * CHUNK, 512, 2)), DONE);
        }
        assert_eq!(ending, Err(Failure::TimedOut { certain: true }));
        assert!(rig.script.chunks.iter().all(|chunk| chunk.intent.is_none()));
    }
}

#[test]
fn a_trim_that_is_fenced_while_it_probes_sends_no_command() {
    for answering in [0, 1] {
        let mut rig = Rig::new(1, 2, None);
        rig.script.hold(move |request| request.chunk.index >= answering);
        let trimming = rig.submit(Request::Zero(Range::new(0, 2 * CHUNK)));
        rig.pass(millis(100));
        rig.owner.volume.set_owner(parvol_types::Epoch::new(2));
        rig.script.hold(|_| false);
        assert_eq!(rig.ending(trimming), Err(Failure::Fenced { certain: true }));
        assert_eq!(rig.count(|request| op_of(request).is_some()), 0);
    }
}

/// Bug 1780. A leader answers like this while its only follower is being resynced.
#[test]
fn a_trim_waits_behind_a_chunk_that_is_only_busy() {
    let mut rig = Rig::new(1, 2, None);
    let busy = || crate::script::Twist::ResponseBody(Err(parvol_types::request::RequestError::Busy));
    rig.script.set_rule(move |_, request| (op_of(request)?.payload_bytes() > 0).then(busy));
    rig.submit(write(CHUNK, 1024, 1));
    let trimming = rig.submit(Request::Zero(Range::new(0, CHUNK + 512)));
    rig.pass(millis(60_000));
    assert!(!rig.owner.ended.contains_key(&trimming), "the trim did not wait");
}

/// Bug 2543. Chunk 0's freeze waits for the write across the border, and chunk 0's later writes wait for the freeze.
#[test]
#[should_panic(expected = "a write to the sound chunk waited")]
fn known_issue_a_snapshot_stalls_the_neighbour_of_a_chunk_without_a_majority() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.set_rule(|_, request| (request.chunk.index == 1).then_some(Twist::Hold));
    rig.submit(write(CHUNK - 512, 1024, 1));
    assert_eq!(rig.ask(write(0, 512, 2)), DONE);

    rig.owner.volume.take_snapshot(parvol_types::SnapshotId(1));
    let began = rig.now();
    assert_eq!(rig.ask(write(0, 512, 3)), DONE);
    let wait = rig.now() - began;
    assert!(wait < millis(4_000), "a write to the sound chunk waited {wait:?}");
}
