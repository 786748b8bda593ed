//! A gateway is restored with its memory, and gives new commands the numbers of some that it has forgotten (C1).

use std::fs::File;

use parvol_client::{Failure, Reply, Request, State};
use parvol_io::SharedMemory;
use parvol_types::Range;
use parvol_types::limits::{MIB, MIN_CHUNK_BYTES};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle};

/// Small, so that a leak would fill it.
const RECORD_BYTES: usize = 4096;

fn write(offset: u64, fill: u8) -> Request {
    Request::Write { offset, data: vec![fill; PAGE as usize].into() }
}

/// With no manager, only the answers to its own requests can show the gateway that it was restored.
fn in_use() -> Cluster {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.gateway_has_manager = false;
    for request in [write(0, 1), write(MIN_CHUNK_BYTES - 512, 1), Request::Zero(Range::new(PAGE, PAGE))] {
        answers(&mut cluster, request, "a request before the snapshot");
    }
    cluster
}

/// A second run up to the snapshot stands for the restored memory, since runs are deterministic.
fn restored(until_snapshot: fn() -> Cluster, forgotten: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = until_snapshot();
    forgotten(&mut cluster);
    cluster.volume = until_snapshot().volume;
    // Each call resets one of its few connections, chosen at random.
    (0..100).for_each(|_| _ = cluster.gateway().reset_one());
    cluster
}

fn next_result(cluster: &mut Cluster) -> Result<Reply, Failure> {
    let mut completion = None;
    cluster.run_until(|cluster| {
        completion = cluster.volume.poll();
        completion.is_some()
    });
    completion.unwrap().result
}

#[track_caller]
fn assert_it_stops(cluster: &mut Cluster) {
    assert_eq!(next_result(cluster).map(drop), Err(Failure::Refused));
    assert_eq!(cluster.volume.state(), State::Restored { chunk: 0 });
}

#[test]
fn a_change_with_the_number_of_a_forgotten_one_is_not_acknowledged() {
    let across = |fill| write(MIN_CHUNK_BYTES - 512, fill);
    let zero = |page| Request::Zero(Range::new(page * PAGE, PAGE));
    for (forgotten, new) in [
        (write(0, 2), write(0, 3)),
        (write(0, 2), write(0, 2)),
        (write(0, 2), write(PAGE, 2)),
        (zero(1), zero(0)),
        (across(2), across(3)),
    ] {
        let mut cluster = restored(in_use, |cluster| answers(cluster, forgotten, "the forgotten request"));
        cluster.submit(new);
        assert_it_stops(&mut cluster);
    }
}

/// Bug 980.
#[test]
fn a_fenced_gateway_that_repeats_a_forgotten_trim_at_the_same_nanosecond_gets_no_acknowledgement() {
    let trim = || Request::Zero(Range::new(0, PAGE));
    let (mut cluster, snapshot) = (in_use(), in_use());
    answers(&mut cluster, trim(), "the forgotten trim");
    cluster.take_over();
    answers(&mut cluster, write(0, 2), "the next owner's write");
    cluster.resume_gateway(snapshot);
    cluster.submit(trim());
    assert_it_stops(&mut cluster);
}

#[test]
fn nodes_that_have_restarted_still_tell_the_two_writes_apart() {
    // The forgotten write is still in the log, or only in the saved state.
    for seconds in [0, 10] {
        let mut cluster = restored(in_use, |cluster| {
            answers(cluster, write(0, 2), "the forgotten write");
            idle(cluster, seconds);
        });
        (0..3).for_each(|at| cluster.kill(at));
        (0..3).for_each(|at| cluster.boot(at));
        cluster.submit(write(0, 3));
        assert_it_stops(&mut cluster);
    }
}

#[test]
fn a_read_does_not_return_what_the_gateway_has_forgotten_writing() {
    let mut cluster = restored(in_use, |cluster| answers(cluster, write(0, 2), "the forgotten write"));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert_it_stops(&mut cluster);
}

#[test]
fn an_idle_gateway_stops_when_it_arms_its_chunks() {
    let mut cluster = restored(in_use, |cluster| {
        answers(cluster, write(0, 2), "the forgotten write");
        // Its next query uses up the token that is in the snapshot.
        cluster.gateway_has_manager = true;
        idle(cluster, 1);
    });
    cluster.run_until(|cluster| cluster.volume.state() == State::Restored { chunk: 0 });
}

#[test]
fn a_write_that_the_gateway_has_forgotten_cancelling_is_not_acknowledged() {
    let with_a_stalled_write = || {
        let mut cluster = Cluster::with_capacities(1, [32; 3]);
        cluster.gateway_has_manager = false;
        answers(&mut cluster, Request::Zero(Range::new(0, PAGE)), "a trim");
        cluster.submit(Request::Write { offset: 0, data: vec![1; 32 * MIB as usize].into() });
        idle(&mut cluster, 2);
        cluster
    };
    let mut cluster = restored(with_a_stalled_write, |cluster| {
        cluster.volume.abandon(parvol_client::RequestId(1));
        cluster.run_until(|cluster| cluster.volume.is_idle());
    });
    assert_it_stops(&mut cluster);
}

#[test]
fn a_gateway_that_has_forgotten_only_an_answer_goes_on() {
    let with_a_write_in_flight = || {
        let mut cluster = in_use();
        cluster.submit(write(0, 2));
        cluster
    };
    let mut cluster = restored(with_a_write_in_flight, |cluster| drop(next_result(cluster)));
    assert_eq!(next_result(&mut cluster), Ok(Reply::Done));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(next_result(&mut cluster) == Ok(Reply::Data(vec![2; PAGE as usize].into())));
}

/// Bug 255. A long write takes the number of the forgotten `Decide` and is lost, so the second `Decide` is no duplicate.
#[test]
fn a_gateway_does_not_take_the_decision_of_its_other_life_for_its_own() {
    let with_a_prepare_in_flight = || {
        let mut cluster = in_use();
        cluster.submit(Request::Write { offset: MIN_CHUNK_BYTES - 512, data: vec![2; 1024].into() });
        cluster
    };
    let mut cluster = restored(with_a_prepare_in_flight, |cluster| {
        let earlier = group(cluster, 0, 1).chunk_state().decision;
        cluster.run_until(|cluster| group(cluster, 0, 1).chunk_state().decision != earlier);
    });
    cluster.gateway().cut_large_packets_to(&cluster.machines[0].host);
    cluster.submit(Request::Write { offset: MIN_CHUNK_BYTES + MIB, data: vec![3; MIB as usize].into() });
    assert_eq!(next_result(&mut cluster).map(drop), Err(Failure::Refused));
    assert_eq!(cluster.volume.state(), State::Restored { chunk: 1 });
}

/// Bug 281. A write is lost, and the next waits for it at the leader. The restored gateway sends the first one again.
fn repeat_a_forgotten_write(until_snapshot: fn() -> Cluster) {
    let mut cluster = until_snapshot();
    let (gateway, leader) = (cluster.gateway(), cluster.machines[0].host.clone());
    gateway.cut_large_packets_to(&leader);
    cluster.submit(write(0, 2));
    cluster.submit(Request::Write { offset: 0, data: vec![3; 512].into() });
    cluster.run_within(SECOND / 200, |_| false);
    cluster.volume = until_snapshot().volume;
    gateway.reset_all();
    gateway.reconnect_to(&leader);
    answers(&mut cluster, write(0, 2), "the repeated write");
    idle(&mut cluster, 1);
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    let read = next_result(&mut cluster);
    assert!(
        read == Ok(Reply::Data(vec![2; PAGE as usize].into())),
        "a forgotten write has landed on a later one"
    );
}

/// The small write's connection is open, and the last answer on it is recent.
fn after_a_small_write() -> Cluster {
    let mut cluster = in_use();
    answers(&mut cluster, Request::Write { offset: MIB, data: vec![1; 512].into() }, "a small write");
    cluster
}

#[test]
fn a_forgotten_write_does_not_follow_a_later_one_with_the_bytes_of_its_predecessor() {
    repeat_a_forgotten_write(after_a_small_write);
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "a forgotten write has landed")]
fn it_does_if_fingerprints_leave_out_the_time() {
    repeat_a_forgotten_write(|| {
        let mut cluster = after_a_small_write();
        cluster.volume.plant(parvol_client::Fault::TimelessFingerprints);
        cluster
    });
}

/// Starts a mount's next gateway, and gives how its takeover ends.
fn succeed(cluster: &mut Cluster, record: &File) -> State {
    cluster.take_over();
    cluster.volume.record_commands(SharedMemory::map(record, RECORD_BYTES).unwrap());
    cluster.run_until(|cluster| cluster.volume.state() != State::Attaching);
    cluster.volume.state()
}

/// Its volume has had an earlier owner.
fn mounted() -> (Cluster, File) {
    let (mut cluster, record) = (Cluster::start(2, |_| {}), tempfile::tempfile().unwrap());
    record.set_len(RECORD_BYTES as u64).unwrap();
    answers(&mut cluster, write(MIN_CHUNK_BYTES, 1), "the earlier owner's write");
    assert_eq!(succeed(&mut cluster, &record), State::Ready);
    answers(&mut cluster, write(0, 1), "the mount's first write");
    (cluster, record)
}

#[test]
fn the_successor_of_a_gateway_that_dies_before_it_notices_its_restore_stops() {
    for (chunk, reuses_the_number) in [(0, false), (0, true), (1, false), (1, true)] {
        let ((mut cluster, _), (mut snapshot, record)) = (mounted(), mounted());
        let offset = u64::from(chunk) * MIN_CHUNK_BYTES;
        answers(&mut cluster, write(offset, 2), "the forgotten write");
        if reuses_the_number {
            (0..3).for_each(|at| snapshot.kill(at));
            snapshot.submit(write(offset, 3));
            idle(&mut snapshot, 1);
        }
        drop(snapshot);
        assert_eq!(succeed(&mut cluster, &record), State::Restored { chunk });
    }
}

#[test]
fn no_successor_takes_the_crash_of_a_gateway_for_a_restore() {
    let (mut cluster, record) = mounted();
    for steps in 0..60 {
        for offset in [0, PAGE, 0, MIN_CHUNK_BYTES - 512, MIN_CHUNK_BYTES + MIB] {
            cluster.submit(write(offset, steps));
        }
        let run = |cluster: &mut Cluster, steps| {
            let mut left = 0..steps;
            cluster.run_until(|_| left.next().is_none());
        };
        run(&mut cluster, steps / 2);
        // This one dies during its takeover.
        cluster.take_over();
        cluster.volume.record_commands(SharedMemory::map(&record, RECORD_BYTES).unwrap());
        run(&mut cluster, steps * 3 % 20);
        assert_eq!(succeed(&mut cluster, &record), State::Ready, "after {steps} steps");
    }
}

/// Bug 780. Together they issue more commands than the record holds.
#[test]
fn gateways_whose_commands_are_never_answered_do_not_fill_the_record() {
    let (mut cluster, record) = mounted();
    for _ in 0..30 {
        (0..4).for_each(|page| cluster.submit(write(page * PAGE, 2)));
        let mut steps = 0..1;
        cluster.run_until(|_| steps.next().is_none());
        assert_eq!(succeed(&mut cluster, &record), State::Ready);
    }
    answers(&mut cluster, write(0, 3), "a write after the stall");
    assert_eq!(succeed(&mut cluster, &record), State::Ready);
}

#[test]
fn the_record_has_what_a_gateway_would_hand_over_at_any_moment() {
    let (mut cluster, record) = mounted();
    for offset in [MIN_CHUNK_BYTES, 0, MIB, PAGE, MIN_CHUNK_BYTES - 512, 0] {
        cluster.submit(write(offset, 2));
    }
    let (memory, mut answered) = (SharedMemory::map(&record, RECORD_BYTES).unwrap(), 0);
    cluster.run_until(|cluster| {
        let mut expected = cluster.volume.handover(true).unwrap();
        let [mut recorded] = parvol_client::recorded_handovers(&memory).try_into().unwrap();
        for handover in [&mut expected, &mut recorded] {
            handover.acked.retain(|(_, acked)| *acked != Default::default());
        }
        assert_eq!(recorded, expected);
        answered += std::iter::from_fn(|| cluster.volume.poll()).count();
        answered == 6
    });
}
