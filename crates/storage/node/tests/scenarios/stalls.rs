//! Stalls beside a full node that the simulator has found (C11).

use parvol_client::Request;
use parvol_types::Range;
use parvol_types::limits::{KIB, MIB, MIN_CHUNK_BYTES};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle, write};
use crate::space::pages;

#[test]
fn a_full_leader_hands_over_although_it_reaches_only_one_follower() {
    let mut cluster = Cluster::with_capacities(1, [16, 128, 128]);
    cluster.machines[0].host.cut_to(&cluster.machines[2].host);
    cluster.machines[2].host.cut_to(&cluster.machines[0].host);
    cluster.write(pages(0..40));
    cluster.read_back();
}

#[test]
fn a_copy_does_not_wait_for_room_for_a_cross_chunk_write_that_has_since_been_aborted() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 8]);
    cluster.submit(write(52, 12 * MIB + 512));
    cluster.run_until(|cluster| group(cluster, 0, 0).chunk_state().intent.is_some());
    // The gateway is cut off before it can decide the write, which the small node has no room for.
    cluster.world.host([10, 0, 1, 1]).isolate(true);
    idle(&mut cluster, 5);
    assert!(group(&cluster, 2, 0).is_receiving_resync());
    cluster.take_over();
    cluster.check();
}

/// Writes new blocks, `depth` at a time, until no write is answered any more.
fn write_until_stalled(cluster: &mut Cluster, bytes: u64, depth: u64) {
    for count in 0.. {
        cluster.submit(Request::Write { offset: count * bytes, data: vec![1; bytes as usize].into() });
        if count >= depth && cluster.reply_within(2 * SECOND).is_none() {
            return;
        }
    }
}

#[test]
fn a_chunk_outlasts_the_file_systems_of_both_followers_filling_amid_many_writes() {
    for (kib, depth) in [(8, 200), (8, 250), (32, 200), (32, 250), (192, 70), (192, 100)] {
        let mut cluster = Cluster::with_capacities(1, [256; 3]);
        cluster.write([0]);
        (1..3).for_each(|at| cluster.machines[at].drive.set_room_bytes(0));
        write_until_stalled(&mut cluster, kib * KIB, depth);
        cluster.take_over();
        let what = format!("a takeover and a read after {depth} writes of {kib} KiB at a time");
        answers(&mut cluster, Request::Read(Range::new(0, PAGE)), &what);
    }
}

/// Entries of different sizes travel on different connections.
#[test]
fn a_follower_with_room_keeps_a_large_write_that_overtakes_many_small_ones() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.kill(2);
    cluster.write(0..400);
    answers(&mut cluster, write(16, 2 * MIB), "a large write");
    cluster.world.set_connection_bytes_per_second(Some(100 * MIB));
    cluster.boot(2);
    cluster.check();
    let leader = cluster.counters(0);
    assert_eq!((leader.copies, leader.entries_resent), (0, 401));
}

/// The follower has room for either write, but not for both.
#[test]
fn a_write_on_its_way_to_a_follower_keeps_its_room_after_the_leader_has_released_it() {
    let mut cluster = Cluster::tuned(2, [256, 256, 32], |config| config.group.retain_bytes = MIB);
    let mut filled_mib = 0;
    while cluster.report(2).room_bytes > 5 * MIB {
        cluster.write(pages(filled_mib..filled_mib + 1));
        cluster.settle();
        filled_mib += 1;
    }
    let bytes = cluster.report(2).room_bytes / PAGE * PAGE - 256 * KIB;
    cluster.machines[0].host.cut_large_packets_to(&cluster.machines[2].host);
    answers(&mut cluster, write(48, 3 * MIB), "the first write");
    cluster.run_until(|cluster| group(cluster, 0, 0).retained_bytes() == 0);
    cluster.kill(1);
    cluster.submit(write(MIN_CHUNK_BYTES / MIB, bytes));
    cluster.run_within(SECOND / 10, |_| false);
    cluster.machines[0].host.reconnect_to(&cluster.machines[2].host);
    idle(&mut cluster, 1);
    cluster.take_over();
    answers(&mut cluster, Request::Zero(Range::new(MIN_CHUNK_BYTES, bytes)), "a takeover and a trim");
}

#[test]
fn a_node_that_restarts_on_a_full_file_system_promises_no_room() {
    assert_a_restarted_node_promises_no_room(true);
}

#[test]
fn a_node_that_restarts_on_a_full_file_system_that_cannot_allocate_promises_no_room() {
    assert_a_restarted_node_promises_no_room(false);
}

fn assert_a_restarted_node_promises_no_room(can_allocate: bool) {
    let mut cluster = Cluster::with_capacities(1, [256; 3]);
    cluster.machines[2].drive.set_can_allocate(can_allocate);
    cluster.machines[2].drive.set_room_bytes(0);
    cluster.write(pages(0..20));
    idle(&mut cluster, 1);
    let before = cluster.report(2);
    assert!(before.full && before.capacity_bytes < 20 * MIB);
    cluster.kill(2);
    cluster.boot(2);
    assert_eq!(
        cluster.report(2).capacity_bytes,
        before.capacity_bytes,
        "it has forgotten that it cannot grow"
    );
    assert!(cluster.report(2).room_bytes < MIB);
    cluster.machines[2].drive.set_room_bytes(u64::MAX);
    cluster.check();
}
