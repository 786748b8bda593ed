//! One replica is full and behind, and another fails (C11).

use parvol_client::{Reply, Request};
use parvol_types::limits::{MIB, RETAIN_ENTRIES};
use parvol_types::{ChunkId, Range, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::space::pages;

pub fn group(cluster: &Cluster, at: usize, index: u32) -> &parvol_consensus::Group {
    cluster.node(at).group(ChunkId { volume: VolumeId(1), index }).unwrap()
}

pub fn idle(cluster: &mut Cluster, seconds: u32) {
    cluster.run_within(seconds * SECOND, |_| false);
}

fn with_a_full_follower(chunks: u32) -> Cluster {
    let mut cluster = Cluster::with_capacities(chunks, [256, 256, 32]);
    cluster.write(pages(0..40));
    idle(&mut cluster, 1);
    assert!(cluster.report(2).full);
    cluster
}

#[track_caller]
pub fn answers(cluster: &mut Cluster, request: Request, what: &str) {
    cluster.submit(request);
    assert!(cluster.reply_within(60 * SECOND).is_some(), "{what} got no answer in 60 s");
}

pub fn write(mib: u64, bytes: u64) -> Request {
    Request::Write { offset: mib * MIB, data: vec![1; bytes as usize].into() }
}

#[test]
fn a_follower_dies_with_writes_in_flight_beside_a_full_one() {
    let mut cluster = with_a_full_follower(1);
    cluster.machines[1].is_paused = true;
    (0..4).for_each(|n| cluster.submit(write(44 + n, MIB)));
    idle(&mut cluster, 1);
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Zero(Range::new(0, 64 * MIB)), "a takeover and a trim of everything");
}

#[test]
fn a_lost_follower_is_replaced_with_writes_in_flight_beside_a_full_one() {
    let mut cluster = with_a_full_follower(1);
    cluster.machines[1].is_paused = true;
    (0..4).for_each(|n| cluster.submit(write(44 + n, MIB)));
    idle(&mut cluster, 1);
    cluster.kill(1);
    cluster.wipe(1);
    cluster.machines[1].is_paused = false;
    cluster.boot(1);
    assert!(cluster.reply_within(60 * SECOND).is_some(), "the replacement never joined");
}

#[test]
fn the_leader_dies_amid_writes_beside_a_full_follower() {
    let mut cluster = with_a_full_follower(1);
    (0..16).for_each(|n| cluster.submit(write(44 + n, MIB / 2)));
    (0..8).for_each(|_| assert_eq!(cluster.reply_within(60 * SECOND), Some(Reply::Done)));
    cluster.kill(0);
    cluster.take_over();
    cluster.read_back();
}

/// More than the headroom of a store that is too small to keep standby room. The commit of a write that makes a
/// checkpoint would be announced at once.
const UNDECIDED_BYTES: u64 = 3 * MIB / 2;

/// The new leader cannot tell whether the write was acknowledged, and may not answer for it alone (C1).
#[test]
fn an_undecided_write_that_the_full_follower_cannot_store_stalls_the_chunk_until_a_node_returns() {
    let mut cluster = with_a_full_follower(1);
    answers(&mut cluster, write(44, UNDECIDED_BYTES), "the write");
    cluster.kill(0);
    cluster.submit(Request::Read(Range::new(44 * MIB, UNDECIDED_BYTES)));
    assert_eq!(cluster.reply_within(10 * SECOND), None);
    cluster.boot(0);
    assert_eq!(
        cluster.reply_within(10 * SECOND),
        Some(Reply::Data(vec![1; UNDECIDED_BYTES as usize].into()))
    );
}

/// Bug 88: C11 promises reads whichever replicas are full. This one overlaps no write in flight.
#[test]
#[should_panic(expected = "a read of other blocks got no answer")]
fn known_issue_reads_stall_while_a_full_follower_lacks_the_headroom_for_an_undecided_write() {
    let mut cluster = with_a_full_follower(1);
    answers(&mut cluster, write(44, UNDECIDED_BYTES), "the write");
    cluster.kill(0);
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a read of other blocks");
}

#[test]
fn a_follower_dies_during_a_cross_chunk_write_beside_a_full_one() {
    let mut cluster = with_a_full_follower(2);
    cluster.submit(write(60, 4 * MIB + 512));
    cluster.run_until(|cluster| group(cluster, 0, 0).chunk_state().intent.is_some());
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a takeover and a read");
}

#[test]
fn a_majority_serves_after_many_trims_on_a_log_only_replica() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 48]);
    cluster.add_bystander();
    cluster.write(pages(0..56));
    idle(&mut cluster, 1);
    cluster.kill(1);
    // They go on until the log-only replica has no room to keep another.
    let is_answered = |_: &u64| {
        cluster.submit(Request::Zero(Range::new(60 * MIB, PAGE)));
        cluster.reply_within(10 * SECOND).is_some()
    };
    assert!((0..RETAIN_ENTRIES + 2000).take_while(is_answered).count() > 1000);
    idle(&mut cluster, 2);
    assert!(group(&cluster, 2, 0).is_log_only());
    cluster.boot_trusted(1);
    cluster.kill(0);
    cluster.take_over();
    cluster.read_back();
}

/// Bug 123: thousands of them are admitted between two pings, which alone tell the leader of that replica's room.
#[test]
fn a_flood_of_short_trims_does_not_overrun_the_journal_of_a_log_only_replica() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 8]);
    cluster.write(pages(0..16));
    idle(&mut cluster, 1);
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a read");
    assert!(group(&cluster, 2, 0).is_log_only());
    let trims = 30_000;
    (0..trims).for_each(|n| cluster.submit(Request::Zero(Range::new(32 * MIB + n * 1024, 512))));
    let answered = (0..trims).take_while(|_| cluster.reply_within(5 * SECOND).is_some()).count() as u64;
    assert!(answered > 0);
    cluster.boot(1);
    (answered..trims).for_each(|_| assert_eq!(cluster.reply_within(60 * SECOND), Some(Reply::Done)));
    cluster.read_back();
}

/// Bug 123: each of two leaders counts on all of the same spare room.
#[test]
fn floods_of_short_trims_from_two_leaders_leave_room_for_a_takeover() {
    let chunks = 4;
    let mut cluster = Cluster::with_capacities(chunks as u32, [256, 256, 8]);
    [1, 3].into_iter().for_each(|chunk| cluster.prefer_leader(chunk, 1));
    idle(&mut cluster, 15);
    (0..chunks).for_each(|chunk| cluster.write(pages(64 * chunk..64 * chunk + 10)));
    idle(&mut cluster, 1);
    cluster.machines[0].host.cut_to(&cluster.machines[1].host);
    cluster.machines[1].host.cut_to(&cluster.machines[0].host);
    cluster.take_over();
    cluster.read_back();
    for chunk in 0..chunks as u32 {
        assert!(group(&cluster, chunk as usize % 2, chunk).is_serving());
        assert!(group(&cluster, 2, chunk).is_log_only());
    }
    let offset = |n| (n % chunks * 64 + 32) * MIB + n / chunks * 1024;
    (0..20_000).for_each(|n| cluster.submit(Request::Zero(Range::new(offset(n), 512))));
    assert!(std::iter::from_fn(|| cluster.reply_within(SECOND)).count() > 0);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a takeover and a read");
    cluster.read_back();
}

/// Bug 123: together they overdraw the spare room several times, and each forgets its reservations at a restart.
#[test]
fn floods_of_short_trims_from_eight_leaders_do_not_stop_a_full_node() {
    let (leaders, absent, full) = (8, 8, 9);
    for is_absent_before in [true, false] {
        let mut cluster = Cluster::with_leaders(leaders as u32, 8);
        (0..leaders).for_each(|chunk| cluster.write(pages(64 * chunk..64 * chunk + 2)));
        idle(&mut cluster, 3);
        assert!(cluster.report(full).full);
        assert!((0..leaders).all(|chunk| group(&cluster, chunk as usize, chunk as u32).is_serving()));
        // Until the leaders notice, they admit trims against this machine's room.
        cluster.machines[absent].is_paused = true;
        if is_absent_before {
            cluster.take_over();
            cluster.read_back();
        }
        let offset = |n| (n % leaders * 64 + 32) * MIB + n / leaders * 1024;
        (0..32_000).for_each(|n| cluster.submit(Request::Zero(Range::new(offset(n), 512))));
        assert!(std::iter::from_fn(|| cluster.reply_within(SECOND / 2)).count() > 1000);
        cluster.take_over();
        for at in (0..absent).chain([full]) {
            cluster.kill(at);
            cluster.boot(at);
        }
        idle(&mut cluster, 1);
        cluster.machines[absent].is_paused = false;
        cluster.take_over();
        cluster.read_back();
    }
}

#[test]
fn occasional_trims_do_not_keep_a_log_only_replica_with_room_from_completing() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 64]);
    cluster.write(pages(64..124));
    cluster.write(pages(0..40));
    idle(&mut cluster, 1);
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a read");
    assert!(group(&cluster, 2, 0).is_log_only());
    // At this rate the 40 MiB take 4 s, as 10 GiB take minutes at the default.
    cluster.config.copy_bytes_per_second = 10 * MIB;
    cluster.kill(0);
    cluster.boot(0);
    cluster.trim(pages(64..124));
    cluster.submit(write(50, PAGE));
    let sent_bytes = cluster.counters(0).copy_bytes;
    for _ in 0..60 {
        cluster.submit(Request::Zero(Range::new(60 * MIB, PAGE)));
        for _ in 0..10 {
            cluster.submit(Request::Read(Range::new(0, PAGE)));
            cluster.run_within(SECOND / 10, |_| false);
        }
    }
    let sent_mib = (cluster.counters(0).copy_bytes - sent_bytes) / MIB;
    assert!(!group(&cluster, 2, 0).is_log_only(), "still log-only after {sent_mib} MiB were copied");
}

#[test]
fn a_paused_copy_finishes_when_all_that_it_lacks_is_trimmed() {
    let mut cluster = with_a_full_follower(2);
    cluster.write(pages(64..68));
    idle(&mut cluster, 2);
    cluster.trim(pages(64..128));
    idle(&mut cluster, 60);
    assert_eq!(cluster.report(0).replicas[1].leading.as_ref().unwrap().in_sync.len(), 3);
}

#[test]
fn a_new_leader_knows_what_the_dead_one_held_even_after_its_own_restart() {
    let mut cluster = with_a_full_follower(1);
    cluster.kill(0);
    cluster.kill(1);
    cluster.boot(1);
    cluster.read_back();
    cluster.take_over();
    cluster.read_back();
}

#[test]
fn an_ack_beyond_a_hole_counts_only_if_the_hole_fits_the_headroom() {
    for (capacity_mib, is_overtaken) in [(1024, true), (64, false)] {
        let mut cluster = Cluster::with_capacities(1, [capacity_mib; 3]);
        answers(&mut cluster, write(0, 4 * MIB), "a write that opens the connections");
        answers(&mut cluster, write(8, PAGE), "another");
        cluster.submit(write(0, 4 * MIB));
        cluster.run_until(|cluster| group(cluster, 0, 0).unapplied_bytes() > 0);
        cluster.submit(write(8, PAGE));
        assert_eq!(cluster.reply_within(60 * SECOND), Some(Reply::Done));
        assert_eq!(group(&cluster, 0, 0).unapplied_bytes() > 0, is_overtaken, "{capacity_mib} MiB");
    }
}

#[test]
fn a_node_without_headroom_makes_a_replica_that_the_first_election_needs() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 4]);
    cluster.write(pages(0..8));
    let mut chunks = 1;
    while cluster.report(2).replicas.len() == chunks {
        cluster.grow();
        chunks += 1;
        cluster.run_within(SECOND / 10, |_| false);
    }
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new((chunks as u64 - 1) * 64 * MIB, PAGE)), "a read");
}

#[test]
fn a_follower_that_missed_only_the_end_of_a_cross_chunk_write_does_not_need_its_room_twice() {
    let mut cluster = Cluster::tuned(2, [256, 256, 16], |config| config.group.retain_entries = 2);
    cluster.kill(1);
    cluster.submit(write(56, 8 * MIB + 512));
    cluster.run_until(|cluster| group(cluster, 0, 0).chunk_state().intent.is_some());
    // A pause leaves the leader its majority until the other follower is back.
    cluster.machines[2].is_paused = true;
    cluster.boot(1);
    assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
    cluster.kill(2);
    cluster.machines[2].is_paused = false;
    (0..10).for_each(|page| cluster.trim(page..page + 1));
    idle(&mut cluster, 5);
    cluster.boot(2);
    cluster.settle();
}

#[test]
fn a_copy_takes_no_room_for_zeroes_that_were_written() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 32]);
    cluster.kill(2);
    for mib in 0..60 {
        answers(
            &mut cluster,
            Request::Write { offset: mib * MIB, data: vec![0; MIB as usize].into() },
            "a write",
        );
    }
    cluster.boot(2);
    cluster.settle();
    cluster.check();
}

#[test]
fn a_full_follower_that_missed_only_trims_keeps_the_chunk_available() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 32]);
    cluster.write(pages(0..20));
    cluster.settle();
    cluster.write(pages(64..100));
    idle(&mut cluster, 2);
    cluster.kill(2);
    for n in 0..RETAIN_ENTRIES + 2000 {
        let page = n % 20 * MIB / PAGE;
        cluster.trim(page..page + 1);
    }
    idle(&mut cluster, 2);
    cluster.boot(2);
    idle(&mut cluster, 10);
    cluster.kill(1);
    cluster.take_over();
    answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a takeover and a read");
}

/// Machine 2 returns as machine 1 fails. It has room for all that it has missed, so a write is answered.
fn assert_that_the_returning_follower_is_never_full(mut cluster: Cluster) {
    cluster.kill(1);
    cluster.boot(2);
    cluster.submit(write(0, PAGE));
    cluster.run_until(|cluster| {
        assert!(!cluster.report(2).full, "a node with room calls itself full");
        assert!(!group(cluster, 2, 0).is_log_only());
        cluster.reply_within(std::time::Duration::ZERO).is_some()
    });
}

#[test]
fn a_follower_that_missed_a_trim_larger_than_its_disk_is_not_taken_for_full() {
    let mut cluster = Cluster::tuned(1, [256, 256, 32], |config| config.group.retain_entries = 16);
    cluster.write((0..64).map(|mib| mib * MIB / PAGE));
    cluster.settle();
    cluster.kill(2);
    cluster.trim(pages(0..64));
    cluster.write(pages(0..8));
    idle(&mut cluster, 2);
    assert_that_the_returning_follower_is_never_full(cluster);
}

#[test]
fn a_follower_that_waits_for_credit_to_catch_up_from_the_log_is_not_taken_for_full() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 32]);
    cluster.kill(2);
    cluster.write(pages(0..12));
    idle(&mut cluster, 2);
    assert_that_the_returning_follower_is_never_full(cluster);
}
