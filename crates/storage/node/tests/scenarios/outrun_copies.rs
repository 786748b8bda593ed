//! A copy ends however fast its chunk is written, and the writes never wait long for a follower that fails.

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::limits::MIB;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::load::{Client, Load};

pub const FOLLOWER_FAULTS: [fn(&mut Cluster); 5] = [
    |cluster| cluster.machines[2].drive.stall(true),
    |cluster| cluster.machines[2].drive.set_bytes_per_second(Some(MIB)),
    |cluster| cluster.machines[2].host.isolate(true),
    |cluster| cluster.machines[0].host.cut_large_packets_to(&cluster.machines[2].host),
    |cluster| cluster.kill(2),
];

fn flood() -> Client {
    Client::writer(0, MIB).flat_out(32).scattered()
}

/// Machine 2 returns far behind a flood that goes on. The log holds 32 MiB.
fn return_to(flood: Client, mib_per_second: [u64; 3], is_wiped: bool) -> (Cluster, Load) {
    let mut cluster = Cluster::with_capacities(1, [256; 3]);
    cluster.write(0..64);
    cluster.kill(2);
    cluster.limit_disks(mib_per_second);
    let mut load = Load::new([flood]);
    load.run(&mut cluster, 5 * SECOND);
    if is_wiped {
        cluster.wipe(2);
    }
    cluster.boot(2);
    load.run(&mut cluster, SECOND);
    (cluster, load)
}

pub fn written_in_a_second(cluster: &mut Cluster, load: &mut Load) -> u64 {
    let before = cluster.counters(0).write_bytes;
    load.run(cluster, SECOND);
    cluster.counters(0).write_bytes - before
}

/// The disks take 40 MiB a second but for the follower's, and the writes have been slowed.
fn throttled() -> (Cluster, Load) {
    let (mut cluster, mut load) = return_to(flood(), [40, 40, 12], false);
    let is_slowed = (0..60).any(|_| written_in_a_second(&mut cluster, &mut load) < 12 * MIB);
    assert!(is_slowed && !cluster.is_whole(), "the writes were not slowed");
    (cluster, load)
}

#[test]
fn a_new_replica_joins_under_any_flood() {
    let sectors = Client::writer(0, 512).flat_out(512).scattered();
    let pages = Client::writer(0, PAGE).flat_out(1024).scattered();
    let (deep, large) = (flood().flat_out(200), Client::writer(0, 16 * MIB).flat_out(4));
    for flood in [sectors, pages, deep, large] {
        let (mut cluster, mut load) = return_to(flood.clone(), [40, 40, 20], true);
        let has_joined = load.run_until(&mut cluster, 60 * SECOND, Cluster::is_whole);
        assert!(has_joined, "the copy did not end under {flood:?}");
        load.finish(&mut cluster);
        cluster.check();
    }
}

/// The chunk is written twice as fast as it may be copied, and the log holds all that the new replica misses.
#[test]
fn a_learner_catches_up_at_a_steady_pace_without_slowing_the_writes() {
    let mut cluster = Cluster::start(1, |config| config.copy_bytes_per_second = MIB / 2);
    cluster.write(0..512);
    cluster.settle();
    cluster.run_within(60 * SECOND, |_| false);
    let mut load = Load::new([Client::writer(0, PAGE).scattered().every(SECOND / 64)]);
    load.run(&mut cluster, SECOND);
    let usual = written_in_a_second(&mut cluster, &mut load);
    cluster.start_move(2);
    let mut most_entries = 0;
    for _ in 0..40 {
        let before = cluster.counters(0).entries_resent;
        assert!(written_in_a_second(&mut cluster, &mut load) >= usual * 9 / 10);
        most_entries = most_entries.max(cluster.counters(0).entries_resent - before);
    }
    assert!(cluster.counters(0).copies > 0);
    // That is twice the writes and the copy's rate, and the last 256, which it is sent as a voter.
    assert!(
        (1..=450).contains(&most_entries),
        "{most_entries} of {} entries went in one second",
        cluster.counters(0).entries_resent
    );
    assert_eq!(cluster.report(0).replicas[0].leading.as_ref().unwrap().learners, []);
    load.finish(&mut cluster);
    cluster.finish_move(2);
    cluster.read_back();
}

#[test]
fn slowed_writes_recover_at_once_if_the_follower_fails() {
    for (at, fault) in FOLLOWER_FAULTS.into_iter().enumerate() {
        let (mut cluster, mut load) = throttled();
        fault(&mut cluster);
        let before = cluster.counters(0).write_bytes;
        let stall = load.run(&mut cluster, 15 * SECOND);
        let written = cluster.counters(0).write_bytes - before;
        assert!(stall < 3 * SECOND / 2, "with fault {at} the writer waited {stall:?}");
        assert!(written > 15 * 30 * MIB, "with fault {at} only {} MiB were written", written / MIB);
    }
}

/// The copy only overwrites, so it goes on, and the follower does not look hung.
#[test]
fn slowed_writes_recover_once_the_follower_is_full() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 64]);
    cluster.kill(2);
    cluster.limit_disks([40, 40, 12]);
    let mut load = Load::new([Client::writer(0, 4 * PAGE).flat_out(8).scattered()]);
    load.run(&mut cluster, 5 * SECOND);
    cluster.boot(2);
    let is_slowed = (0..60).any(|_| written_in_a_second(&mut cluster, &mut load) < 12 * MIB);
    assert!(is_slowed && !cluster.report(2).full, "the writes were not slowed");

    load.add(Client::writer(1, 32 * MIB).every(3600 * SECOND));
    assert!(load.run_until(&mut cluster, 2 * SECOND, |cluster| cluster.report(2).full));
    load.run(&mut cluster, 2 * SECOND);
    let written: u64 = (0..15).map(|_| written_in_a_second(&mut cluster, &mut load)).sum();
    assert!(written > 15 * 20 * MIB, "only {} MiB were written", written / MIB);
}

#[test]
fn reads_and_takeovers_do_not_wait_behind_slowed_writes() {
    let (mut cluster, _) = throttled();
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(SECOND / 2) == Some(Reply::Data(cluster.page(0))));
    cluster.check();
}

#[test]
fn a_follower_that_is_too_slow_to_wait_for_is_reported_as_stuck() {
    let (mut cluster, mut load) = return_to(flood(), [40, 40, 3], false);
    let is_stuck =
        |cluster: &Cluster| !cluster.report(0).replicas[0].leading.as_ref().unwrap().stuck.is_empty();
    load.run(&mut cluster, 20 * SECOND);
    assert!(!is_stuck(&cluster));
    assert!(load.run_until(&mut cluster, 150 * SECOND, is_stuck), "the copy still counts as progress");
    assert!(!load.run_until(&mut cluster, 20 * SECOND, |cluster| !is_stuck(cluster)));
}

#[test]
fn a_new_replica_joins_on_a_disk_that_does_a_twentieth_of_the_writes() {
    let (mut cluster, mut load) = return_to(flood(), [320, 320, 16], true);
    let has_joined = load.run_until(&mut cluster, 90 * SECOND, Cluster::is_whole);
    load.finish(&mut cluster);

    assert!(cluster.run_within(20 * SECOND, |cluster| cluster.is_whole()), "nor did it end afterwards");
    assert!(has_joined, "the copy did not end under the flood");
}

/// Bug 1303. Eight passes would take a minute.
#[test]
fn a_new_replica_with_long_passes_is_soon_waited_for() {
    let (mut cluster, mut load) = return_to(flood(), [64, 64, 4], true);
    assert!(
        load.run_until(&mut cluster, 50 * SECOND, Cluster::is_whole),
        "the copy did not end under the flood"
    );
}

#[test]
fn a_log_does_not_wait_behind_slowed_writes() {
    let pages = Client::writer(0, PAGE).flat_out(1024).scattered();
    for flood in [flood(), flood().flat_out(200), pages] {
        let mut cluster = Cluster::with_capacities(1, [256; 3]);
        cluster.kill(2);
        cluster.limit_disks([40, 40, 8]);
        let mut load = Load::new([flood.clone(), Client::log(0)]);
        load.run(&mut cluster, 5 * SECOND);
        cluster.boot(2);
        let elections = cluster.elections();
        let has_joined = load.run_until(&mut cluster, 60 * SECOND, Cluster::is_whole);
        let stall = load.longest_wait(1);
        assert!(stall < 3 * SECOND / 2, "the log waited {stall:?} beside {flood:?}");
        assert!(has_joined, "the copy did not end under {flood:?}");
        assert_eq!(cluster.elections(), elections);
    }
}

/// Bug 1303. The second chunk is written about as fast as the new disk works. No flood is slowed for a copy of under 2 MiB/s.
#[test]
#[should_panic(expected = "the copy is starved")]
fn known_issue_a_copy_gets_little_of_a_disk_that_entries_keep_busy() {
    let mut cluster = Cluster::with_capacities(2, [256; 3]);
    cluster.kill(2);
    let mut load = Load::new([flood()]);
    cluster.limit_disks([40, 40, 15]);
    load.run(&mut cluster, 5 * SECOND);
    load.finish(&mut cluster);
    cluster.wipe(2);
    cluster.boot(2);
    cluster.run_until(|cluster| cluster.counters(0).copy_bytes > MIB);
    let mut load = Load::new([Client::writer(1, 4 * PAGE).flat_out(8).scattered().every(SECOND / 240)]);
    load.run(&mut cluster, 3 * SECOND);
    let before = cluster.counters(0).copy_bytes;
    load.run(&mut cluster, 5 * SECOND);
    let copied = cluster.counters(0).copy_bytes - before;
    assert!(before < 20 * MIB, "too little was left to copy after {before} bytes");
    assert!(copied >= 10 * MIB, "the copy is starved: it got {copied} bytes");
}
