//! Chunks that refuse writes for lack of space, while reads, trims and takeover go on (C11).

use std::collections::BTreeMap;

use parvol_client::{Failure, Request, RequestId};
use parvol_types::limits::{
    GATEWAY_DATA_BYTES, GATEWAY_REQUESTS, MAX_PREDECESSORS, MIB, SESSION_COMMANDS, SESSION_WRITES,
    space_for_trim,
};
use parvol_types::request::{Applied, Command, Op, RequestError};
use parvol_types::{Epoch, IndexSet, Range, Seq};
use parvol_wire::{self as wire, RequestBody};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::order::{REACH, check, random_fault, random_request};
use crate::rig::*;
use crate::script::{CHUNK, NODES, Twist};

const BUSY: Option<Twist> = Some(Twist::ResponseBody(Err(RequestError::Busy)));

fn trim(offset: u64, len: u64) -> Request {
    Request::Zero(Range::new(offset, len))
}

fn is_cancellation(request: &wire::Request) -> bool {
    matches!(op_of(request), Some(Op::Cancel(_) | Op::Abort(_)))
}

fn is_trim(request: &wire::Request) -> bool {
    matches!(op_of(request), Some(Op::Zero(_) | Op::PrepareZero(..)))
}

/// Makes some chunks refuse every payload, and keeps back the other requests that `held` picks.
fn fill(rig: &mut Rig, chunks: &'static [u32], held: fn(&wire::Request) -> bool) {
    rig.script.set_rule(move |_, request| {
        let has_payload = op_of(request).is_some_and(|op| op.payload_bytes() > 0);
        if has_payload && chunks.contains(&request.chunk.index) {
            Some(Twist::ResponseBody(Err(RequestError::Full)))
        } else {
            held(request).then_some(Twist::Hold)
        }
    });
}

fn is_waiting(rig: &mut Rig, ids: &[RequestId]) -> bool {
    rig.pass(millis(10_000));
    ids.iter().all(|id| !rig.owner.ended.contains_key(id))
}

#[test]
fn a_trim_is_served_over_the_stalled_writes_that_it_covers() {
    let mut rig = Rig::new(1, 3, None);
    assert_eq!(rig.ask(write(0, 4096, 1)), DONE);
    fill(&mut rig, &[0, 1, 2], |_| false);
    let chain = (0..40).map(|at| write(at * 512, 1024, 2));
    let apart = (0..3 * MAX_PREDECESSORS as u64).map(|at| write(CHUNK + MIB + at * 1024, 512, 3));
    // Each of these waits in the gateway for the end of the one before.
    let unsent = [write(2 * CHUNK - 512, 1024, 4), write(2 * CHUNK - 512, 1024, 5), write(2 * CHUNK, 512, 6)];
    let writes: Vec<_> = chain.chain(apart).chain(unsent).map(|request| rig.submit(request)).collect();
    assert!(is_waiting(&mut rig, &writes) && rig.count(is_cancellation) == 0);

    assert_eq!(rig.ask(trim(0, 3 * CHUNK)), DONE);
    writes.into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
    assert_eq!(rig.ask(read(0, 4096)), data(4096, 0));
    assert!(rig.owner.volume.is_idle());
}

#[test]
fn a_write_is_not_cancelled_for_a_trim_that_another_chunk_holds_up() {
    let mut rig = Rig::new(1, 2, None);
    assert_eq!(rig.ask(write(0, 4096, 1)), DONE);
    fill(&mut rig, &[0, 1], |_| false);
    let (across, within) = (rig.submit(write(CHUNK - 512, 1024, 2)), rig.submit(write(CHUNK + MIB, 512, 3)));
    let trim = rig.submit(trim(CHUNK, 2 * MIB));
    assert!(is_waiting(&mut rig, &[across, within, trim]));

    fill(&mut rig, &[0], |_| false);
    assert_eq!(rig.ending(within), DONE);
    assert!(is_waiting(&mut rig, &[across, trim]));
}

/// Bug 290. The trim meets the write across the border only after the others, or by way of them.
#[test]
fn nor_is_it_if_the_trim_has_yet_to_meet_what_holds_it_up() {
    let across = || write(CHUNK - 512, 1024, 2);
    let read_between = vec![across(), read(CHUNK, 512)];
    let by_way_of_another = vec![across(), write(CHUNK, MIB, 4)];
    let beyond_the_border = vec![write(CHUNK - 2 * MIB, 2 * MIB, 4), across()];
    let whole = (CHUNK - MIB, 4 * MIB);
    for (earlier, (offset, len)) in
        [(read_between, whole), (by_way_of_another, (CHUNK + 512, 2 * MIB)), (beyond_the_border, whole)]
    {
        let mut rig = Rig::new(1, 2, None);
        assert_eq!(rig.ask(write(0, 4096, 1)), DONE);
        fill(&mut rig, &[0, 1], |_| false);
        earlier.into_iter().for_each(|request| _ = rig.submit(request));
        let within = rig.submit(write(CHUNK + MIB, 512, 3));
        rig.submit(write(CHUNK + MIB + 4096, 512, 5));
        rig.submit(read(CHUNK + MIB + 4096, 512));
        let trim = rig.submit(trim(offset, len));
        assert!(is_waiting(&mut rig, &[within, trim]));

        fill(&mut rig, &[0], |_| false);
        assert_eq!(rig.ending(within), DONE);
        assert!(is_waiting(&mut rig, &[trim]));
    }
}

#[test]
fn a_covered_write_fails_as_uncertain_if_its_trim_is_fenced() {
    for (request, old) in [(write(0, 512, 2), 0), (write(CHUNK - 512, 1024, 2), CHUNK)] {
        let mut rig = Rig::new(1, 2, None);
        assert_eq!(rig.ask(write(old, 512, 1)), DONE);
        fill(&mut rig, &[0], is_trim);
        let (covered, trimming) = (rig.submit(request), rig.submit(trim(0, 2 * CHUNK)));
        assert!(is_waiting(&mut rig, &[covered]) && rig.count(is_cancellation) > 0);
        rig.take_over(2);
        rig.until_ready();
        fill(&mut rig, &[0], |_| false);
        rig.until(|rig| rig.old.as_ref().unwrap().volume.is_idle());
        let ended = &rig.old.as_ref().unwrap().ended;
        assert_eq!(ended[&trimming], Err(Failure::Fenced { certain: true }));
        assert_eq!(ended[&covered], Err(Failure::Fenced { certain: false }));
        assert_eq!(rig.ask(read(old, 512)), data(512, 1));
    }
}

#[test]
fn a_covered_write_fails_as_uncertain_if_its_trim_is_never_sent() {
    let mut rig = Rig::new(1, 1, None);
    fill(&mut rig, &[0], |request| matches!(request.ask, RequestBody::Read { .. }));
    rig.submit(read(512, 512));
    let (covered, trimming) = (rig.submit(write(0, 512, 1)), rig.submit(trim(0, 1024)));
    assert!(is_waiting(&mut rig, &[covered]) && rig.count(is_cancellation) > 0);
    rig.owner.volume.set_owner(Epoch::new(2));
    assert_eq!(rig.ending(trimming), Err(Failure::Fenced { certain: true }));
    assert_eq!(rig.ending(covered), Err(Failure::Fenced { certain: false }));
}

#[test]
fn a_write_that_a_read_can_see_is_never_cancelled() {
    let mut rig = Rig::new(1, 2, None);
    fill(&mut rig, &[0, 1], |_| false);
    let read_between = [write(0, 1024, 1), read(512, 512), trim(0, 4096)].map(|it| rig.submit(it));
    let partly_covered = [write(MIB, 1024, 2), trim(MIB, 512)].map(|it| rig.submit(it));
    let half_covered = [write(CHUNK - 512, 1024, 3), trim(CHUNK - 512, 512)].map(|it| rig.submit(it));
    let trimmed_before = [trim(2 * MIB, 512), write(2 * MIB, 512, 4)].map(|it| rig.submit(it));
    let stalled = [&read_between[..], &partly_covered, &half_covered, &trimmed_before[1..]].concat();
    assert!(is_waiting(&mut rig, &stalled) && rig.count(is_cancellation) == 0);

    fill(&mut rig, &[], |_| false);
    assert_eq!(rig.ending(read_between[1]), data(512, 1));
    assert_eq!(rig.ask(read(MIB + 512, 512)), data(512, 2));
    assert_eq!(rig.ask(read(CHUNK, 512)), data(512, 3));
}

#[test]
fn a_write_that_is_refused_only_briefly_is_never_cancelled() {
    let mut rig = Rig::new(1, 1, None);
    fill(&mut rig, &[0], |_| false);
    let abandoned = rig.submit(write(0, 512, 1));
    rig.owner.volume.abandon(abandoned);
    rig.pass(millis(400));
    fill(&mut rig, &[], |_| false);
    assert_eq!(rig.ask(read(0, 512)), data(512, 1));
    assert!(!rig.owner.ended.contains_key(&abandoned));
}

#[test]
fn abandoned_writes_behind_a_stalled_one_are_dropped_without_being_sent() {
    let mut rig = Rig::new(1, 2, None);
    fill(&mut rig, &[0], |_| false);
    for _ in 0..20 {
        let abandoned = rig.submit(write(CHUNK - 512, 1024, 1));
        rig.owner.volume.abandon(abandoned);
    }
    let reading = rig.submit(read(CHUNK, 512));
    assert!(rig.until(|rig| rig.owner.ended.contains_key(&reading)) < millis(2000));
    assert_eq!(rig.ending(reading), data(512, 0));
}

#[test]
fn a_stalled_write_that_timed_out_is_cancelled() {
    let mut rig = Rig::new(1, 1, Some(millis(3000)));
    assert_eq!(rig.ask(write(0, 1024, 1)), DONE);
    fill(&mut rig, &[0], |_| false);
    assert_eq!(rig.ask(write(0, 1024, 2)), Err(Failure::TimedOut { certain: false }));
    assert_eq!((rig.ask(trim(0, 512)), rig.ask(read(512, 512))), (DONE, data(512, 1)));
}

#[test]
fn a_covered_write_times_out_with_its_trim() {
    let mut rig = Rig::new(1, 1, Some(millis(3000)));
    fill(&mut rig, &[0], is_trim);
    for id in [write(0, 512, 1), trim(0, 512)].map(|it| rig.submit(it)) {
        assert_eq!(rig.ending(id), Err(Failure::TimedOut { certain: false }));
    }
    assert!(rig.count(is_cancellation) > 0);
    fill(&mut rig, &[0], |_| false);
    rig.until(|rig| rig.owner.volume.is_idle());
}

/// An earlier copy of the write can reach the leader before the cancellation does.
#[test]
fn an_abandoned_write_lands_or_vanishes_whole_whichever_copy_wins() {
    // Where it starts, which chunk is full, and what is read if the earlier copy wins.
    for (offset, full, if_late) in [(0, &[0], 2), (CHUNK - 512, &[0], 1), (CHUNK - 512, &[1], 2)] {
        for late_copy_wins in [false, true] {
            let mut rig = Rig::new(1, 2, None);
            assert_eq!(rig.ask(write(offset, 1024, 1)), DONE);
            fill(&mut rig, full, is_cancellation);
            let abandoned = rig.submit(write(offset, 1024, 2));
            rig.owner.volume.abandon(abandoned);
            let reading = rig.submit(read(offset, 1024));
            assert!(is_waiting(&mut rig, &[reading]));
            if late_copy_wins {
                let payload_bytes =
                    |request: &wire::Request| op_of(request).map_or(0, |op| op.payload_bytes());
                let copy = rig.script.log.iter().rfind(|it| payload_bytes(&it.request) > 0).unwrap();
                let data = vec![2; payload_bytes(&copy.request) as usize].into();
                rig.script.chunks[full[0] as usize].serve(&copy.request.ask, &data).unwrap().0.unwrap();
            }
            fill(&mut rig, full, |_| false);
            assert_eq!(rig.ending(reading), data(1024, if late_copy_wins { if_late } else { 1 }));
            assert!(rig.owner.volume.is_idle() && rig.script.chunks[0].intent.is_none());
        }
    }
}

#[test]
fn a_read_that_is_refused_once_does_not_wait_as_long_as_the_stalled_writes() {
    let mut rig = Rig::new(1, 1, None);
    let mut reads = 0;
    rig.script.set_rule(move |_, request| match request.ask {
        RequestBody::Read { .. } => {
            reads += 1;
            if reads == 1 { BUSY } else { None }
        }
        RequestBody::Command(_) => BUSY,
        _ => None,
    });
    let (large, writes) = (write(0, 32 * MIB, 1), (GATEWAY_DATA_BYTES / (32 * MIB)) as usize);
    (0..writes).for_each(|_| _ = rig.submit(large.clone()));
    rig.until(|rig| rig.count(|request| op_of(request).is_some()) == writes);
    rig.pass(millis(1));
    let reading = rig.submit(read(32 * MIB, 16384));
    assert!(rig.until(|rig| rig.owner.ended.contains_key(&reading)) < millis(50));
}

#[test]
fn writes_behind_a_stalled_one_leave_command_numbers_for_trims() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|it| matches!(&it.ask, RequestBody::Command(command) if command.seq == Seq(1)));
    rig.submit(write(0, 512, 1));
    for _ in 0..SESSION_COMMANDS / 512 {
        (1..=512).for_each(|at| _ = rig.submit(write(at * 512, 512, 2)));
        rig.pass(millis(20));
    }
    assert_eq!(rig.ask(trim(MIB, MIB)), DONE);
    rig.script.hold(|_| false);
    rig.until(|rig| rig.owner.volume.is_idle());
}

#[test]
fn order_holds_while_chunks_fill_and_are_trimmed() {
    let (mut cancels, mut aborts) = (0, 0);
    for seed in 0..100 {
        let (mut rig, mut rng) = (Rig::new(seed, 3, None), ChaCha8Rng::seed_from_u64(seed));
        let mut issued = Vec::new();
        for number in 0..300u32 {
            if number % 10 == 0 {
                let full: [&[u32]; 4] = [&[], &[1], &[0, 2], &[0, 1, 2]];
                fill(&mut rig, full[rng.random_range(0..4)], |_| false);
            }
            let border = CHUNK * rng.random_range(1..=2);
            let request = match rng.random_bool(0.1) {
                true => trim(border - REACH, 512 * rng.random_range(32..=64)),
                false => random_request(&mut rng, (number % 255 + 1) as u8),
            };
            issued.push((rig.submit(request.clone()), request));
            rig.pass(millis(if rng.random_bool(0.8) { 0 } else { rng.random_range(0..1500) }));
            if rng.random_bool(0.04) {
                random_fault(&mut rig, &mut rng);
            }
        }
        fill(&mut rig, &[], |_| false);
        rig.script.paused.clear();
        rig.script.leaders.fill(Some(NODES[1]));
        for border in [CHUNK, 2 * CHUNK] {
            let all = read(border - REACH, 2 * REACH);
            issued.push((rig.submit(all.clone()), all));
        }
        rig.until(|rig| rig.owner.volume.is_idle());
        check(&issued, &rig.owner.ended, &mut BTreeMap::new());
        cancels += rig.count(|it| matches!(op_of(it), Some(Op::Cancel(_))));
        aborts += rig.count(|it| matches!(op_of(it), Some(Op::Abort(_))));
    }
    assert!(cancels > 0 && aborts > 0, "{cancels} {aborts}");
}

#[test]
fn a_trim_of_the_whole_volume_is_served_over_any_stalled_writes_across_borders() {
    const FULL: [&[u32]; 5] = [&[0, 1, 2, 3], &[0], &[1], &[0, 2], &[2, 3]];
    for seed in 0..1000 {
        let (mut rig, mut rng) = (Rig::new(seed, 4, None), ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(rig.ask(write(0, 512, 1)), DONE);
        fill(&mut rig, FULL[seed as usize % FULL.len()], |_| false);
        let near_a_border = |rng: &mut ChaCha8Rng| {
            let offset = rng.random_range(1..4) * CHUNK + rng.random_range(0..8) * 512 - 2048;
            write(offset, [512, 1024, 2048][rng.random_range(0..3)], 2)
        };
        let writes: Vec<_> =
            (0..rng.random_range(1..20)).map(|_| rig.submit(near_a_border(&mut rng))).collect();
        let trimming = rig.submit(trim(0, 4 * CHUNK));
        rig.pass(millis(60_000));
        assert!(writes.iter().chain([&trimming]).all(|id| rig.owner.ended.get(id) == Some(&DONE)), "{seed}");
    }
}

#[test]
fn a_trim_is_served_behind_a_write_across_a_border_that_waits_for_the_window() {
    let mut rig = Rig::new(1, 2, None);
    assert_eq!(rig.ask(write(0, 4096, 1)), DONE);
    fill(&mut rig, &[0], |_| false);
    let stalled = rig.submit(write(0, 512, 2));
    for _ in 0..SESSION_WRITES {
        assert_eq!(rig.ask(trim(MIB, 512)), DONE);
    }
    let across = rig.submit(write(CHUNK - 512, 1024, 3));
    let trimming = rig.submit(trim(0, 2 * CHUNK));
    [stalled, across, trimming].into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
}

/// Bug 255. A life of the gateway that it has forgotten had the `Prepare` answered, and sent the `Decide`.
#[test]
fn a_forgotten_decision_does_not_tear_a_write_whose_prepare_was_cancelled_too_late() {
    let mut rig = Rig::new(1, 2, None);
    fill(&mut rig, &[0], is_cancellation);
    let requests = [write(CHUNK - 512, 1024, 3), trim(0, 2 * CHUNK)].map(|request| rig.submit(request));
    rig.until(|rig| rig.count(is_cancellation) > 0);
    let first = rig.script.log.iter().find(|it| op_of(&it.request).is_some()).unwrap().request.ask.clone();
    let RequestBody::Command(prepare @ Command { op: Op::Prepare(border, _), .. }) = &first else {
        panic!("{first:?}")
    };
    let (half, upper) = (vec![3; 512].into(), Range::new(0, 512));
    rig.script.chunks[0].serve(&first, &half);
    let Command { epoch, seq, fingerprint: sum, .. } = *prepare;
    rig.script.set_rule(move |_, request| {
        let applied = Applied { epoch, done: IndexSet::through(seq), sum, is_cancelled: false };
        matches!(op_of(request), Some(Op::Cancel(_))).then_some(Twist::Repeated(applied))
    });
    requests.into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));

    let decide = Command { seq: Seq(9), op: Op::Decide(*border, upper), ..prepare.clone() };
    rig.script.chunks[1].serve(&RequestBody::Command(decide), &half);
    assert_eq!(rig.ask(read(CHUNK - 512, 1024)), data(1024, 0));
}

/// Makes every chunk refuse writes and short trims, as one does whose headroom is used up.
fn use_up_headroom(rig: &mut Rig, held: fn(&wire::Request) -> bool) {
    rig.script.set_rule(move |_, request| match op_of(request) {
        Some(Op::Write(_)) => BUSY,
        Some(Op::Zero(range)) if space_for_trim(range) > 0 => BUSY,
        _ => held(request).then_some(Twist::Hold),
    });
}

#[test]
fn the_stalled_short_trims_of_a_caller_that_has_gone_hold_up_nothing() {
    let mut rig = Rig::new(1, 2, None);
    use_up_headroom(&mut rig, |_| false);
    let shorts = (0..64).map(|at| trim(at * 512, 1024));
    let shorts: Vec<_> = shorts.map(|request| rig.submit(request)).collect();
    assert!(is_waiting(&mut rig, &shorts) && rig.count(is_cancellation) == 0);
    shorts.into_iter().for_each(|id| rig.owner.volume.abandon(id));
    assert_eq!(rig.ask(read(0, 4096)), data(4096, 0));
    rig.until(|rig| rig.owner.volume.is_idle());
}

#[test]
fn a_cancelled_short_trim_and_the_write_under_it_end_with_the_trim_that_covers_both() {
    for (is_abandoned, is_fenced) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new(1, 2, None);
        use_up_headroom(&mut rig, is_trim);
        let (covered, short) = (rig.submit(write(0, 512, 1)), rig.submit(trim(0, 1024)));
        // Only its second piece is short.
        let across = rig.submit(trim(CHUNK - MIB, MIB + 512));
        assert!(is_waiting(&mut rig, &[covered, short, across]));
        if is_abandoned {
            rig.owner.volume.abandon(short);
        }
        assert!(is_waiting(&mut rig, &[covered]));
        let long = rig.submit(trim(0, 2 * CHUNK));
        assert!(is_waiting(&mut rig, &[covered, short, across, long]));

        rig.script.chunks.iter_mut().for_each(|chunk| chunk.epoch = Epoch::new(1 + u64::from(is_fenced)));
        use_up_headroom(&mut rig, |_| false);
        assert_eq!(rig.ending(long).is_err(), is_fenced);
        let ending = if is_fenced { Err(Failure::Fenced { certain: false }) } else { DONE };
        assert_eq!(rig.ending(covered), ending);
        // No chunk has decided it, so it is certain not to have landed.
        assert_eq!(rig.ending(across), if is_fenced { Err(Failure::Fenced { certain: true }) } else { DONE });
        rig.until(|rig| rig.owner.volume.is_idle());
    }
}

#[test]
fn a_short_trim_that_was_cancelled_covers_no_write() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.set_rule(|_, request| match op_of(request)? {
        Op::Zero(_) => BUSY,
        _ => Some(Twist::Hold),
    });
    let (kept, short) = (rig.submit(write(0, 512, 1)), rig.submit(trim(0, 1024)));
    rig.pass(millis(10));
    rig.owner.volume.abandon(short);
    rig.until(|rig| rig.count(is_cancellation) > 0);
    use_up_headroom(&mut rig, |_| false);
    assert!(is_waiting(&mut rig, &[kept]));
    rig.script.hold(|_| false);
    assert_eq!((rig.ending(kept), rig.ask(read(0, 512))), (DONE, data(512, 1)));
}

#[test]
fn a_short_trim_is_not_cancelled_for_a_trim_that_waits_for_a_stalled_write() {
    // The long trim covers only a part of the write, or a read lies between the two.
    for obstacles in [vec![write(MIB - 512, 1024, 1)], vec![write(4096, 512, 1), read(4096, 512)]] {
        let mut rig = Rig::new(1, 1, None);
        rig.script
            .set_rule(|_, request| matches!(op_of(request)?, Op::Write(_) | Op::Zero(_)).then_some(BUSY?));
        let requests = [trim(0, 1024)].into_iter().chain(obstacles).chain([trim(0, MIB)]);
        let ids: Vec<_> = requests.map(|request| rig.submit(request)).collect();
        assert!(is_waiting(&mut rig, &ids));
        // There is room for short trims again, and still none for writes.
        rig.script.set_rule(|_, request| match op_of(request)? {
            Op::Write(_) => BUSY,
            Op::Zero(range) if range.len == MIB => BUSY,
            _ => None,
        });
        assert_eq!(rig.ending(ids[0]), DONE);
    }
}

#[test]
fn a_short_trim_is_not_kept_for_the_sake_of_a_write_whose_caller_has_gone_too() {
    let mut rig = Rig::new(1, 1, None);
    use_up_headroom(&mut rig, |_| false);
    let chain = [write(0, 512, 1), trim(0, 512), trim(0, 1024)].map(|request| rig.submit(request));
    assert!(is_waiting(&mut rig, &chain));
    // While the write has a caller, it is not told that a trim took effect which did not.
    chain[1..].iter().for_each(|&id| rig.owner.volume.abandon(id));
    assert!(is_waiting(&mut rig, &chain[..1]));
    rig.owner.volume.abandon(chain[0]);
    assert_eq!(rig.ask(read(0, 4096)), data(4096, 0));
    rig.until(|rig| rig.owner.volume.is_idle());
}

#[test]
fn the_longest_chain_of_cancelled_trims_ends_with_its_last() {
    let mut rig = Rig::new(1, 1, None);
    use_up_headroom(&mut rig, |_| false);
    let chain: Vec<_> = (1..GATEWAY_REQUESTS).map(|_| rig.submit(trim(0, 512))).collect();
    assert!(is_waiting(&mut rig, &chain));
    assert_eq!(rig.ask(trim(0, CHUNK)), DONE);
    chain.into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
}

/// Bug 822.
#[test]
fn a_trim_over_stalled_writes_waits_for_an_unanswered_freeze_beyond_the_border() {
    let mut rig = Rig::new(1, 2, None);
    rig.script.leaders[1] = None;
    rig.owner.volume.take_snapshot(parvol_types::SnapshotId(1));
    rig.pass(millis(11_000));
    fill(&mut rig, &[0], |_| false);
    let requests = [write(0, 512, 1), write(CHUNK - 512, 1024, 2), trim(0, 2 * CHUNK)];
    let requests = requests.map(|request| rig.submit(request));
    assert!(is_waiting(&mut rig, &requests));
    rig.script.leaders[1] = Some(NODES[1]);
    requests.into_iter().for_each(|id| assert_eq!(rig.ending(id), DONE));
}

/// Bug 842.
#[test]
fn a_write_that_is_refused_until_its_predecessor_arrives_is_not_stalled() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|request| op_of(request).is_some_and(|op| op.payload_bytes() > 512));
    rig.submit(write(0, 1 << 20, 1));
    rig.submit(write(0, 512, 2));
    rig.submit(write(0, 512, 3));
    rig.pass(millis(3000));
    assert!(rig.count(|request| op_of(request).is_some()) > 5, "they were not refused");
    assert!(!rig.owner.volume.take_stall());
    rig.script.hold(|_| false);
    assert_eq!(rig.ask(read(0, 512)), data(512, 3));
}

#[test]
fn a_trim_across_a_border_needs_no_room_and_holds_up_only_what_it_overlaps() {
    let mut rig = Rig::new(1, 2, None);
    use_up_headroom(&mut rig, |request| request.chunk.index == 1);
    let (covered, across) = (rig.submit(write(CHUNK - 512, 512, 1)), rig.submit(trim(CHUNK - 512, 1024)));
    assert!(is_waiting(&mut rig, &[covered, across]));
    assert_eq!(rig.ask(trim(0, MIB)), DONE);
    use_up_headroom(&mut rig, |_| false);
    assert_eq!((rig.ending(covered), rig.ending(across)), (DONE, DONE));
}

const BLOCKED: Ending = Err(Failure::Blocked { certain: true });

/// Bugs 1580 and 1581. The trim ends inside the write, or a read keeps the write, or another write links the two.
#[test]
fn a_trim_behind_a_stalled_write_that_stays_is_refused_so_that_others_can_make_room() {
    let linked = vec![write(2 * CHUNK, 1024, 2), write(2 * CHUNK - 512, 1024, 3)];
    for (earlier, len, written) in [
        (vec![write(CHUNK, 1024, 2)], CHUNK + 512, vec![(CHUNK, 1024, 2)]),
        (vec![write(CHUNK, 1024, 2), read(CHUNK, 512)], 3 * CHUNK, vec![(CHUNK, 1024, 2)]),
        (linked, 2 * CHUNK, vec![(2 * CHUNK - 512, 1024, 3), (2 * CHUNK + 512, 512, 2)]),
    ] {
        let mut rig = Rig::new(1, 3, None);
        assert_eq!(rig.ask(write(0, 512, 1)), DONE);
        fill(&mut rig, &[0, 1, 2], |_| false);
        let ids: Vec<_> = earlier.into_iter().map(|it| rig.submit(it)).collect();
        let [blocked, reading, other] = [trim(0, len), read(0, 512), trim(0, CHUNK)].map(|it| rig.submit(it));
        assert_eq!([blocked, reading, other].map(|id| rig.ending(id)), [BLOCKED, data(512, 1), DONE]);
        assert_eq!(rig.ask(read(0, 512)), data(512, 0));
        assert!(is_waiting(&mut rig, &ids));

        fill(&mut rig, &[], |_| false);
        ids.into_iter().for_each(|id| assert!(rig.ending(id).is_ok()));
        for (offset, len, byte) in written {
            assert_eq!(rig.ask(read(offset, len)), data(len, byte));
        }
        assert_eq!(rig.ask(trim(0, len)), DONE);
        assert_eq!(rig.ask(read(CHUNK, 512)), data(512, 0));
        assert_eq!(rig.ask(read(len - 512, 512)), data(512, 0));
    }
}

/// Bug 1781.
#[test]
fn overlapping_trims_behind_a_stalled_write_are_refused_together() {
    for has_reads in [false, true] {
        let mut rig = Rig::new(1, 2, None);
        fill(&mut rig, &[0, 1], |_| false);
        rig.submit(write(CHUNK, 1024, 2));
        let [first, others @ ..] = [(); 10].map(|()| {
            if has_reads {
                rig.submit(read(0, 512));
            }
            rig.submit(trim(0, CHUNK + 512))
        });
        let room = rig.submit(trim(0, CHUNK));
        assert_eq!(rig.ending(first), BLOCKED);
        for id in others {
            assert_eq!(rig.owner.ended.remove(&id), Some(BLOCKED), "it was not refused with the first");
        }
        assert_eq!(rig.ending(room), DONE);
    }
}

#[test]
fn a_trim_that_waits_only_for_a_refused_one_is_served() {
    let mut rig = Rig::new(1, 3, None);
    fill(&mut rig, &[2], |_| false);
    rig.submit(write(2 * CHUNK, 1024, 1));
    let trims = [trim(CHUNK, CHUNK + 512), trim(0, CHUNK + 512)].map(|it| rig.submit(it));
    assert_eq!(trims.map(|id| rig.ending(id)), [BLOCKED, DONE]);
}

#[test]
fn a_covered_write_fails_as_uncertain_if_its_trim_is_refused() {
    let mut rig = Rig::new(1, 2, None);
    fill(&mut rig, &[0, 1], |_| false);
    let [covered, _, trimming] =
        [write(0, 512, 1), write(CHUNK, 1024, 2), trim(0, CHUNK + 512)].map(|it| rig.submit(it));
    assert_eq!(rig.ending(trimming), BLOCKED);
    assert_eq!(rig.ending(covered), Err(Failure::Blocked { certain: false }));
}

/// The write is refused for a while, both before and after its chunk has no leader.
#[test]
fn no_trim_is_refused_for_an_outage() {
    let mut rig = Rig::new(1, 2, None);
    let ids = [write(CHUNK, 1024, 2), trim(0, CHUNK + 512)].map(|it| rig.submit(it));
    for refusing in [&[1][..], &[], &[], &[1]] {
        fill(&mut rig, refusing, |_| false);
        rig.script.leaders[1] = refusing.first().map(|_| NODES[0]);
        assert!(is_waiting(&mut rig, &ids));
    }
    fill(&mut rig, &[], |_| false);
    assert_eq!(ids.map(|id| rig.ending(id)), [DONE, DONE]);
}

/// Bug 1581. The owner dies while a trim waits for a stalled write in the next chunk, or after it has been refused.
#[test]
fn a_trim_behind_a_stalled_write_never_lands_in_part() {
    for (start, wait, ending) in [(0, 10_000, None), (0, 60_000, Some(BLOCKED)), (CHUNK - 512, 60_000, None)]
    {
        let mut rig = Rig::new(1, 2, None);
        assert_eq!(rig.ask(write(CHUNK - 512, 1024, 7)), DONE);
        fill(&mut rig, &[0, 1], |_| false);
        let [_, trimming] =
            [write(CHUNK, 1024, 2), trim(start, CHUNK + 512 - start)].map(|it| rig.submit(it));
        rig.pass(millis(wait));
        let ended = rig.owner.ended.remove(&trimming);
        rig.take_over(2);
        rig.old = None;
        rig.until_ready();
        assert!(rig.ask(read(CHUNK - 512, 1024)) == data(1024, 7), "the trim has landed in part");
        assert_eq!(ended, ending);
    }
}
