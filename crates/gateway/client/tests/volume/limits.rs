//! Limits on requests and bytes a second. A full bucket holds a tenth of a second.

use std::time::Duration;

use parvol_client::{Failure, Options, Request, RequestId, Volume};
use parvol_types::control::IoLimits;
use parvol_types::limits::{GATEWAY_REQUESTS, KIB, MIB};
use parvol_types::request::Op;
use parvol_types::{Epoch, Range, SnapshotId};

use crate::rig::*;
use crate::script::CHUNK;

fn limited(iops: u64, bandwidth: u64) -> Rig {
    let mut rig = Rig::new(1, 2, None);
    rig.owner.volume.set_limits(IoLimits { iops, bandwidth });
    rig
}

/// Requests of `len` bytes, of which none adjoins another.
fn submit_many(rig: &mut Rig, count: u64, len: u64, make: fn(u64, u64) -> Request) -> Vec<RequestId> {
    (0..count).map(|at| rig.submit(make(2 * at * len, len))).collect()
}

fn ones(offset: u64, len: u64) -> Request {
    write(offset, len, 1)
}

#[track_caller]
fn assert_all_end_after(rig: &mut Rig, expected: Duration) {
    let took = rig.until(|rig| rig.owner.volume.is_idle());
    assert!(took >= expected && took < expected + millis(20), "they took {took:?}");
    assert!(rig.owner.ended.values().all(Result::is_ok));
}

#[test]
fn reads_writes_and_trims_share_the_limit_on_requests() {
    let mut rig = limited(100, 100 * MIB);
    submit_many(&mut rig, 100, 16 * KIB, ones);
    submit_many(&mut rig, 100, 512, read);
    submit_many(&mut rig, 11, 512, |offset, len| Request::Zero(Range::new(offset, len)));
    assert_all_end_after(&mut rig, millis(2000));
}

#[test]
fn reads_and_writes_share_the_limit_on_bytes_and_a_trim_has_none() {
    let mut rig = limited(1000, 640 * KIB);
    rig.submit(Request::Zero(Range::new(0, 2 * CHUNK)));
    submit_many(&mut rig, 11, 64 * KIB, ones);
    submit_many(&mut rig, 11, 64 * KIB, read);
    assert_all_end_after(&mut rig, millis(2000));
}

#[test]
fn neither_idleness_nor_hearing_the_same_limits_again_gives_more_than_a_full_bucket() {
    let mut rig = limited(100, 0);
    rig.pass(millis(60_000));
    submit_many(&mut rig, 211, 512, ones);
    rig.pass(millis(1000));
    rig.owner.volume.set_limits(IoLimits { iops: 100, bandwidth: 0 });
    assert_all_end_after(&mut rig, millis(1000));
}

#[test]
fn a_log_passes_the_debt_of_a_write_larger_than_the_bucket_and_adds_to_it() {
    let mut rig = limited(0, MIB);
    let start = rig.now();
    assert_eq!(rig.ask(write(0, 4 * MIB, 1)), DONE);
    assert!(rig.now() - start < millis(100));
    let bulk = rig.submit(read(0, 512));
    for block in 0..128 {
        let asked = rig.now();
        assert_eq!(rig.ask(write(CHUNK + block * 8 * KIB, 8 * KIB, 2)), DONE);
        assert!(rig.now() - asked < millis(2), "append {block} waited");
        rig.pass(millis(10));
    }
    assert_eq!(rig.ending(bulk), data(512, 1));
    assert!((millis(4900)..millis(4920)).contains(&(rig.now() - start)), "5 MiB, less a full bucket");
}

#[test]
fn urgent_writes_beyond_the_limit_leave_a_tenth_of_it_to_the_rest() {
    let mut rig = limited(100, 0);
    let reads = submit_many(&mut rig, 200, 512, |offset, len| read(CHUNK + offset, len));
    let writes = submit_many(&mut rig, 1200, 512, ones);
    rig.pass(millis(10_005));
    let [reads, writes] =
        [reads, writes].map(|ids| ids.iter().filter(|id| rig.owner.ended.contains_key(id)).count());
    assert!((98..=102).contains(&reads) && (908..=912).contains(&writes), "{reads} and {writes}");
}

#[test]
fn an_urgent_write_does_not_pass_what_it_overlaps() {
    let mut rig = limited(1, 0);
    rig.submit(read(0, 512));
    rig.submit(write(CHUNK - 32 * KIB, 64 * KIB, 1));
    let between = rig.submit(read(CHUNK, 512));
    rig.submit(write(CHUNK, 512, 2));
    assert_eq!(rig.ask(read(CHUNK, 512)), data(512, 2));
    assert_eq!(rig.ending(between), data(512, 1));
}

#[test]
fn new_limits_apply_to_waiting_requests_and_forgive_the_debt() {
    for (iops, expected) in [(0, 0), (10, 1000)] {
        let mut rig = limited(0, 64 * KIB);
        assert_eq!(rig.ask(write(0, 4 * MIB, 1)), DONE);
        submit_many(&mut rig, 12, 512, read);
        rig.pass(millis(1000));
        assert_eq!(rig.owner.ended.len(), 1);
        rig.owner.volume.set_limits(IoLimits { iops, bandwidth: 0 });
        assert_all_end_after(&mut rig, millis(expected));
    }
}

#[test]
fn waiting_for_a_limit_is_no_stall_and_hides_none() {
    let mut rig = limited(1, 0);
    submit_many(&mut rig, 20, 512, read);
    rig.submit(write(38 * 512, 512, 1));
    let stall = |rig: &Rig| {
        let volume = &rig.owner.volume;
        (volume.stalled_chunks(rig.now(), millis(1000)), volume.meters(rig.now()).oldest_wait)
    };
    rig.pass(millis(5500));
    assert_eq!(stall(&rig), (vec![], Duration::ZERO));
    rig.script.leaders[0] = None;
    rig.pass(millis(3400));
    assert_eq!(stall(&rig), (vec![0], millis(3000)));
}

#[test]
fn waiting_requests_take_room_and_cost_nothing_once_abandoned() {
    let mut rig = limited(1, 0);
    let reads = submit_many(&mut rig, GATEWAY_REQUESTS as u64, 512, read);
    assert!(!rig.owner.volume.has_room(0));
    rig.pass(millis(500));
    reads.into_iter().for_each(|id| rig.owner.volume.abandon(id));
    rig.submit(read(0, 512));
    assert_all_end_after(&mut rig, millis(400));
}

#[test]
fn a_waiting_write_that_times_out_or_is_fenced_is_never_sent() {
    let mut rig = Rig::new(1, 1, Some(millis(300)));
    rig.owner.volume.set_limits(IoLimits { iops: 1, bandwidth: 0 });
    assert_eq!(rig.ask(read(0, 512)), data(512, 0));
    assert_eq!(rig.ask(write(0, 64 * KIB, 1)), Err(Failure::TimedOut { certain: true }));
    let fenced = rig.submit(write(MIB, 64 * KIB, 1));
    rig.pass(millis(100));
    rig.owner.volume.set_owner(Epoch::new(2));
    assert_eq!(rig.ending(fenced), Err(Failure::Fenced { certain: true }));
    rig.pass(millis(5000));
    assert_eq!(rig.count(|request| op_of(request).is_some_and(|op| op.payload_bytes() > 0)), 0);
}

/// Bug 840.
#[test]
fn a_snapshot_and_the_log_behind_it_pass_the_writes_that_wait_for_the_limit() {
    let mut rig = limited(0, 64 * KIB);
    submit_many(&mut rig, 30, 64 * KIB, ones);
    rig.submit(write(CHUNK - 32 * KIB, 64 * KIB, 1));
    // It is urgent and the limit lets it pass, so the tenth write, which it overlaps, must come before the cut too.
    rig.submit(write(18 * 64 * KIB, 512, 2));
    rig.pass(millis(10));
    rig.owner.volume.take_snapshot(SnapshotId(1));
    let asked = rig.now();
    assert_eq!(rig.ask(write(CHUNK - 40 * KIB, 512, 3)), DONE);
    assert!(rig.now() - asked < millis(20), "the log waited for {:?}", rig.now() - asked);
    rig.until(|rig| rig.owner.volume.is_idle());
    assert!(rig.owner.ended.values().all(Result::is_ok));

    let offsets = [0, 2 * 64 * KIB, 18 * 64 * KIB, 18 * 64 * KIB + 512, CHUNK - 40 * KIB, CHUNK - 512, CHUNK];
    let fills = |rig: &mut Rig| offsets.map(|offset| rig.ask(read(offset, 512)));
    assert_eq!(fills(&mut rig), [1, 1, 2, 1, 3, 1, 1].map(|fill| data(512, fill)));
    open_snapshot(&mut rig);
    assert_eq!(fills(&mut rig), [1, 0, 2, 1, 0, 0, 0].map(|fill| data(512, fill)));
}

#[test]
fn a_write_that_a_snapshot_has_passed_waits_for_its_freeze() {
    let mut rig = limited(1, 0);
    rig.submit(read(0, 512));
    let across = rig.submit(write(CHUNK - 32 * KIB, 64 * KIB, 1));
    rig.pass(millis(10));
    rig.script.hold(|request| request.chunk.index == 1 && matches!(op_of(request), Some(Op::Freeze(_))));
    rig.owner.volume.take_snapshot(SnapshotId(1));
    // The cut is given up meanwhile, but its freeze may still arrive.
    rig.pass(millis(15_000));
    assert_eq!(rig.count(|request| op_of(request).is_some_and(|op| op.payload_bytes() > 0)), 0);
    rig.script.hold(|_| false);
    assert_eq!(rig.ending(across), DONE);
}

fn open_snapshot(rig: &mut Rig) {
    let layout = rig.script.layout(2);
    rig.owner.ended.clear();
    rig.owner.volume = Volume::open_snapshot(layout, SnapshotId(1), 2 * CHUNK, Options::default()).unwrap();
}
