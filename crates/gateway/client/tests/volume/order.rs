//! Whatever the network and the leaders do, requests take effect in their order of issue (C3 to C6).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_client::{Failure, Reply, Request, RequestId};
use parvol_types::Range;
use parvol_types::request::{Op, RequestError};
use parvol_wire::RequestBody;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::*;
use crate::script::{CHUNK, NODES, Twist};

/// Requests fall within this distance of one of two borders.
pub const REACH: u64 = 32 * 512;

pub fn random_request(rng: &mut ChaCha8Rng, fill: u8) -> Request {
    let border = CHUNK * rng.random_range(1..=2);
    let offset = border - REACH + 512 * rng.random_range(0..64);
    let len = (512 * if rng.random_bool(0.8) { rng.random_range(1..4) } else { rng.random_range(1..40) })
        .min(border + REACH - offset);
    match rng.random_range(0..10) {
        0..2 => read(offset, len),
        2 => Request::Zero(Range::new(offset, len)),
        _ => write(offset, len, fill),
    }
}

pub fn random_fault(rig: &mut Rig, rng: &mut ChaCha8Rng) {
    let node = NODES[rng.random_range(0..3)];
    match rng.random_range(0..8) {
        0 => drop(rig.owner.host.reset_one()),
        1 => drop(rig.owner.host.stall_one(millis(rng.random_range(1..300)))),
        2 => drop(rig.script.host(node).stall_one(millis(rng.random_range(1..300)))),
        3 => rig.script.restart(node),
        4 => rig.script.paused = [node].into(),
        5 => rig.script.paused.clear(),
        _ => rig.script.leaders[rng.random_range(0..3)] = rng.random_bool(0.9).then_some(node),
    }
}

/// Replays the requests in order, with the changes that did not certainly fail, and checks every read.
pub fn check(
    issued: &[(RequestId, Request)],
    ended: &BTreeMap<RequestId, Ending>,
    disk: &mut BTreeMap<u64, u8>,
) {
    for (id, request) in issued {
        let sectors = (request.range().offset..request.range().end()).step_by(512);
        match (request, &ended[id]) {
            (_, Err(Failure::Fenced { certain: true } | Failure::TimedOut { certain: true })) => {}
            (Request::Read(_), Ok(Reply::Data(data))) => {
                let expected: Vec<u8> =
                    sectors.flat_map(|at| [disk.get(&at).copied().unwrap_or(0); 512]).collect();
                assert!(*data == expected, "{id:?} read something else");
            }
            (_, Ok(Reply::Done) | Err(Failure::TimedOut { certain: false })) => {
                let fill = if let Request::Write { data, .. } = request { data[0] } else { 0 };
                disk.extend(sectors.map(|at| (at, fill)));
            }
            (_, ending) => panic!("{id:?} ended with {ending:?}"),
        }
    }
}

/// Ends with a takeover if there is no timeout, since an owner cannot tell what became of a write
/// that timed out and was then fenced.
fn storm(seed: u64, io_timeout: Option<Duration>) -> (Rig, Vec<Ending>) {
    let (mut rig, mut rng) = (Rig::new(seed, 3, io_timeout), ChaCha8Rng::seed_from_u64(seed));
    let mut dice = rng.clone();
    rig.script.set_rule(move |_, _| {
        dice.random_bool(0.003).then_some(Twist::ResponseBody(Err(RequestError::Busy)))
    });
    let mut issued = Vec::new();
    for number in 0..600u32 {
        let request = random_request(&mut rng, (number % 255 + 1) as u8);
        issued.push((rig.submit(request.clone()), request));
        rig.pass(Duration::from_micros(if rng.random_bool(0.7) { 0 } else { rng.random_range(0..4000) }));
        if rng.random_bool(0.04) {
            random_fault(&mut rig, &mut rng);
        }
        if number % 100 == 99 {
            rig.script.paused.clear();
            rig.script.leaders.iter_mut().for_each(|leader| *leader = leader.or(Some(NODES[1])));
            rig.until(|rig| issued.len() - rig.owner.ended.len() <= 64);
        }
    }
    if io_timeout.is_none() {
        rig.take_over(3);
        rig.until_ready();
    }
    rig.until(|rig| rig.old.as_ref().unwrap_or(&rig.owner).volume.is_idle());

    let (mut disk, ended) = (BTreeMap::new(), rig.old.as_ref().unwrap_or(&rig.owner).ended.clone());
    check(&issued, &ended, &mut disk);
    for border in [CHUNK, 2 * CHUNK] {
        let all = read(border - REACH, 2 * REACH);
        let ending = std::iter::repeat_with(|| rig.ask(all.clone())).take(100).find(Result::is_ok).unwrap();
        check(&[(RequestId(0), all)], &[(RequestId(0), ending)].into(), &mut disk);
    }
    (rig, ended.into_values().collect())
}

#[test]
fn order_holds_through_faults_and_a_takeover() {
    let (mut pipelined, mut aborts, mut fenced) = (0, 0, 0);
    for seed in 0..150 {
        let (rig, endings) = storm(seed, None);
        pipelined +=
            rig.count(|it| matches!(&it.ask, RequestBody::Command(command) if command.after.len() > 1));
        aborts += rig.count(|it| matches!(op_of(it), Some(Op::Abort(_))));
        fenced += endings.iter().filter(|it| matches!(it, Err(Failure::Fenced { .. }))).count();
    }
    assert!(pipelined > 0 && aborts > 0 && fenced > 0, "{pipelined} {aborts} {fenced}");
}

#[test]
fn order_holds_when_requests_time_out() {
    let endings: Vec<_> = (0..150).flat_map(|seed| storm(seed, Some(millis(40))).1).collect();
    for certain in [false, true] {
        assert!(endings.contains(&Err(Failure::TimedOut { certain })));
    }
}

#[test]
fn a_seed_replays_exactly() {
    let arrivals =
        || storm(7, None).0.script.log.into_iter().map(|it| (it.conn, it.request)).collect::<Vec<_>>();
    assert_eq!(arrivals(), arrivals());
}

#[test]
fn writes_to_one_page_are_all_in_flight_at_once() {
    let mut rig = Rig::new(1, 1, None);
    rig.script.hold(|request| op_of(request).is_some());
    (1..=64).for_each(|fill| _ = rig.submit(write(0, 16384, fill)));
    rig.until(|rig| rig.count(|request| op_of(request).is_some()) == 64);
    rig.script.hold(|_| false);
    assert_eq!(rig.ask(read(0, 16384)), data(16384, 64));
}

#[test]
fn zeroing_spans_chunks_and_extents_stop_at_a_border() {
    let mut rig = Rig::new(1, 4, None);
    for offset in [0, CHUNK + 512, 3 * CHUNK] {
        assert_eq!(rig.ask(write(offset, 1024, 1)), DONE);
    }
    let extents = |at, len, through| Ok(Reply::Extents { written: vec![Range::new(at, len)], through });
    assert_eq!(
        rig.ask(Request::Extents(Range::new(CHUNK + 1024, CHUNK))),
        extents(CHUNK + 1024, 512, 2 * CHUNK)
    );
    assert_eq!(rig.ask(Request::Zero(Range::new(512, 3 * CHUNK))), DONE);
    assert_eq!(rig.ask(Request::Extents(Range::new(0, 4 * CHUNK))), extents(0, 512, CHUNK));
    assert_eq!(rig.ask(read(CHUNK + 512, 1024)), data(1024, 0));
    assert_eq!(
        rig.ask(Request::Extents(Range::new(3 * CHUNK, CHUNK))),
        extents(3 * CHUNK + 512, 512, 4 * CHUNK)
    );
}

#[test]
fn bad_ranges_are_refused_unattempted() {
    let mut rig = Rig::new(1, 1, None);
    let mut refusal = |request| rig.owner.volume.submit(Default::default(), request).unwrap_err();
    for malformed in [read(0, 0), read(1, 512), write(0, 511, 1), read(0, CHUNK)] {
        assert_eq!(refusal(malformed), Failure::Malformed);
    }
    for beyond in [read(CHUNK, 512), write(CHUNK - 512, 1024, 1), read(u64::MAX - 511, 1024)] {
        assert_eq!(refusal(beyond), Failure::BeyondEnd);
    }
}
