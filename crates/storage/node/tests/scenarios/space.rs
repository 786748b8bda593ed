//! Nodes of unequal, finite capacity (C11).

use parvol_client::{Reply, Request};
use parvol_types::limits::{MIB, MIN_CHUNK_BYTES};
use parvol_types::{ChunkId, Range, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::load::{Client, Load};

const PAGES_PER_MIB: u64 = MIB / PAGE;

pub fn pages(mib: std::ops::Range<u64>) -> std::ops::Range<u64> {
    mib.start * PAGES_PER_MIB..mib.end * PAGES_PER_MIB
}

fn is_log_only(cluster: &Cluster, at: usize) -> bool {
    let node = cluster.node(at);
    node.group(ChunkId { volume: VolumeId(1), index: 0 }).unwrap().is_log_only()
}

/// Machine 2 has room for less than half of the 40 MiB that are written.
fn with_a_full_follower() -> Cluster {
    let mut cluster = Cluster::with_capacities(1, [128, 128, 16]);
    cluster.write(pages(0..40));
    cluster.run_within(SECOND, |_| false);
    assert!(cluster.report(2).full && !cluster.is_whole() && !is_log_only(&cluster, 2));
    cluster
}

#[test]
fn a_copy_without_room_pauses_and_goes_on_after_a_trim() {
    let mut cluster = with_a_full_follower();
    let sent_bytes = cluster.counters(0).copy_bytes;
    cluster.run_within(30 * SECOND, |_| false);
    assert_eq!(cluster.counters(0).copy_bytes, sent_bytes);
    cluster.trim(pages(2..38));
    cluster.check();
}

#[test]
fn a_copy_frees_space_before_it_uses_any() {
    let mut cluster = Cluster::with_capacities(1, [32, 32, 32]);
    cluster.write(pages(40..60));
    cluster.settle();
    cluster.kill(2);
    cluster.trim(pages(40..60));
    cluster.write(pages(0..20));
    cluster.boot(2);
    cluster.run_until(|cluster| {
        assert!(!cluster.report(2).full);
        cluster.is_whole()
    });
    cluster.check();
}

#[test]
fn a_full_leader_hands_over_and_is_not_handed_back_to() {
    let mut cluster = Cluster::with_capacities(1, [16, 128, 128]);
    cluster.write(pages(0..40));
    cluster.run_within(30 * SECOND, |_| false);
    assert_eq!((0..3).map(|at| cluster.counters(at).elections).sum::<u64>(), 2);
    cluster.trim(pages(2..38));
    cluster.check();
}

#[test]
fn a_full_follower_that_is_behind_keeps_the_chunk_readable_when_either_other_fails() {
    for failed in [0, 1] {
        let mut cluster = with_a_full_follower();
        cluster.kill(failed);
        cluster.take_over();
        cluster.read_back();
        assert!(is_log_only(&cluster, 2));

        // It does not count as a second copy of anything, until a trim lets its copy finish.
        cluster.submit(Request::Write { offset: 50 * MIB, data: vec![1; 512].into() });
        assert_eq!(cluster.reply_within(10 * SECOND), None);
        cluster.submit(Request::Zero(Range::new(60 * MIB, 512)));
        assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
        cluster.trim(pages(2..38));
        assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
        assert!(!is_log_only(&cluster, 2));
        cluster.boot(failed);
        cluster.check();
    }
}

#[test]
fn a_full_follower_that_is_behind_does_not_block_the_return_from_a_power_loss() {
    let mut cluster = with_a_full_follower();
    for at in 0..3 {
        cluster.kill(at);
        cluster.machines[at].drive.lose_power();
    }
    (0..3).for_each(|at| cluster.boot(at));
    cluster.write(pages(40..41));
    cluster.read_back();
    cluster.trim(pages(2..38));
    cluster.check();
}

#[test]
fn a_log_only_replica_brings_a_returning_one_up_to_date_and_hands_over() {
    let mut cluster = with_a_full_follower();
    cluster.kill(1);
    cluster.take_over();
    cluster.trim(pages(30..31));
    cluster.run_within(5 * SECOND, |_| false);
    cluster.kill(0);
    cluster.boot(1);
    cluster.read_back();
    assert!(is_log_only(&cluster, 2) && cluster.counters(2).elections > 0);
    assert_eq!(cluster.counters(2).reads, 0);
}

#[test]
fn writes_whose_room_the_file_systems_took_back_are_dropped_by_the_followers() {
    let mut cluster = Cluster::with_capacities(1, [512, 512, 512]);
    cluster.write([0]);
    (1..3).for_each(|at| cluster.machines[at].drive.set_room_bytes(0));
    cluster.submit(Request::Write { offset: 16 * MIB, data: vec![1; 32 * MIB as usize].into() });
    cluster.run_until(|cluster| cluster.counters(0).write_bytes > 32 * MIB);
    cluster.take_over();
    cluster.read_back();
}

#[test]
fn short_trims_that_split_extents_never_stop_a_full_node() {
    let mut cluster = Cluster::with_capacities(1, [8, 8, 8]);
    let mut written = 0;
    loop {
        cluster.submit(Request::Write { offset: written, data: vec![1; PAGE as usize].into() });
        if cluster.reply_within(5 * SECOND).is_none() {
            break;
        }
        written += PAGE;
    }
    cluster.take_over();
    let inside = (512..written).step_by(1024);
    let unwritten = (written + PAGE..MIN_CHUNK_BYTES).step_by(64 * 1024);
    for offset in inside.chain(unwritten) {
        cluster.submit(Request::Zero(Range::new(offset, 512)));
        assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done), "at {offset}");
    }
    (0..3).for_each(|at| cluster.kill(at));
    (0..3).for_each(|at| cluster.boot(at));
    cluster.trim(pages(0..64));
    cluster.write(pages(0..4));
    cluster.check();
}

/// Makes large overwrites on nodes that are nearly full. The wait before them varies the timing.
fn overwrites_need_a_resync(idle_seconds: u32) -> bool {
    let mut cluster = Cluster::with_capacities(2, [128, 128, 128]);
    crate::full_and_failed::idle(&mut cluster, idle_seconds);
    let write =
        |n: u64| Request::Write { offset: n * 7 % 106 * MIB, data: vec![n as u8; MIB as usize].into() };
    (0..8).for_each(|n| cluster.submit(write(n)));
    for n in 8..500 {
        assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
        cluster.submit(write(n));
    }
    (0..3).any(|at| cluster.counters(at).copy_bytes > 0)
}

/// Bug 256.
#[test]
fn large_overwrites_on_nodes_that_are_nearly_full_need_no_copy() {
    for idle_seconds in 0..16 {
        assert!(!overwrites_need_a_resync(idle_seconds), "after {idle_seconds} s");
    }
}

/// Bug 2361. The log's appends overwrite parts of pages, which leaves waste for compaction.
#[test]
fn overwrites_keep_their_pace_on_nodes_that_are_all_but_full() {
    let [roomy, tight] = [40, 3].map(|room_mib| {
        let mut cluster = Cluster::with_capacities(2, [128; 3]);
        cluster.write(pages(0..64));
        for mib in 64.. {
            cluster.settle();
            if cluster.report(0).room_bytes < (room_mib + 1) * MIB {
                break;
            }
            cluster.write(pages(mib..mib + 1));
        }
        let log = Client::log(0).scattered().flat_out(1);
        let mut load = Load::new([log, Client::writer(0, PAGE).scattered().flat_out(8)]);
        load.run(&mut cluster, SECOND);
        [0, 1].map(|client| load.sent(client))
    });
    assert!((0..2).all(|client| tight[client] > roomy[client] / 2), "{tight:?} against {roomy:?}");
}
