//! A follower whose disk is slower than a flood stays in sync, and no log waits for it (bug 505).

use parvol_types::limits::{KIB, MIB};

use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::load::{Client, Load};
use crate::outrun_copies::{FOLLOWER_FAULTS, written_in_a_second};
use crate::seeds::under_seeds;
use crate::{SECOND, mode};

fn pages() -> Client {
    Client::writer(0, 4 * PAGE).flat_out(32).scattered()
}

/// The disks take 20 MiB a second, but for machine 2's. The log holds 16 MiB.
fn flood_beside_a_follower_at(mib_per_second: u64, flood: Client) -> (Cluster, Load) {
    let mut cluster = Cluster::with_capacities(1, [128; 3]);
    cluster.limit_disks([20, 20, mib_per_second]);
    let mut load = Load::new([flood]);
    let is_resynced = load.run_until(&mut cluster, 60 * SECOND, |cluster| cluster.counters(0).copies > 0);
    assert!(is_resynced, "the follower never fell out of the log");
    load.run(&mut cluster, 30 * SECOND);
    (cluster, load)
}

/// The last flood is urgent, since its volume has no log.
#[test]
fn a_slower_follower_stays_in_sync_and_the_flood_goes_at_its_rate() {
    let floods = [(MIB, 32), (8 * KIB, 128)].map(|(bytes, depth)| Client::writer(0, bytes).flat_out(depth));
    for flood in floods {
        let (mut cluster, mut load) = flood_beside_a_follower_at(10, flood.clone().scattered());
        let before = cluster.counters(0).write_bytes;
        let has_relapsed = load.run_until(&mut cluster, 70 * SECOND, |cluster| !cluster.is_whole());
        assert!(!has_relapsed, "the follower fell out of the log again under {flood:?}");
        let rate = (cluster.counters(0).write_bytes - before) / 70;
        assert!(rate > 8 * MIB, "{flood:?} went at {rate} bytes a second");
        load.finish(&mut cluster);
        cluster.check();
    }
}

#[test]
fn a_flood_regains_its_rate_as_soon_as_the_follower_does() {
    let (mut cluster, mut load) = flood_beside_a_follower_at(10, pages());
    assert!(written_in_a_second(&mut cluster, &mut load) < 12 * MIB);
    cluster.limit_disks([20; 3]);
    load.run(&mut cluster, SECOND);
    assert!(written_in_a_second(&mut cluster, &mut load) > 16 * MIB);
}

#[test]
fn a_log_does_not_wait_for_a_slower_follower_that_fails_and_the_flood_only_briefly() {
    for (at, fault) in FOLLOWER_FAULTS.into_iter().enumerate() {
        let (mut cluster, mut load) = flood_beside_a_follower_at(10, pages());
        load.add(Client::log(0));
        assert!(written_in_a_second(&mut cluster, &mut load) < 12 * MIB && cluster.is_whole());
        fault(&mut cluster);
        let before = cluster.counters(0).write_bytes;
        // That is how long the follower is waited for. Afterwards the flood fills the other two disks.
        let first_stall = load.run(&mut cluster, SECOND);
        let log_stall = load.longest_wait(1);
        assert!(log_stall < SECOND / 5, "with fault {at} the log waited {log_stall:?}");
        let stall = load.run(&mut cluster, 9 * SECOND).max(first_stall);
        assert!(stall < 3 * SECOND / 2, "with fault {at} the flood waited {stall:?}");
        let written = cluster.counters(0).write_bytes - before;
        assert!(written > 10 * 12 * MIB, "with fault {at} only {} MiB were written", written / MIB);
    }
}

/// Each write is longer than the log, and the other two commit it first.
#[test]
fn a_follower_is_not_resynced_for_entries_that_are_on_their_way() {
    let mut cluster = Cluster::start(1, |config| config.group.retain_bytes = MIB);
    cluster.limit_disks([40, 40, 20]);
    let mut load = Load::new([Client::writer(0, 2 * MIB).flat_out(8)]);
    load.run(&mut cluster, 30 * SECOND);
    let before = cluster.counters(0).copies;
    assert!(!load.run_until(&mut cluster, 10 * SECOND, |cluster| !cluster.is_whole()));
    assert_eq!(cluster.counters(0).copies, before);
}

/// Bug 610. The leader keeps a log of the full length, so the follower's backlog is many seconds long.
#[test]
fn pages_go_on_when_a_log_alone_outruns_a_slower_follower() {
    let mut cluster = Cluster::with_capacities(1, [2048; 3]);
    cluster.limit_disks([20, 20, 5]);
    let mut load = Load::new([pages()]);
    let mut is_paced = || (4 * MIB..6 * MIB).contains(&written_in_a_second(&mut cluster, &mut load));
    assert!((0..200).any(|_| (0..5).all(|_| is_paced())), "the flood never went at the follower's rate");
    load.add(Client::log(0).with_length(8 * KIB).flat_out(1));
    let stall = load.run(&mut cluster, 25 * SECOND);
    assert!(
        stall < 2 * SECOND,
        "the pages waited {:?}, and the log {:?}",
        load.longest_wait(0),
        load.longest_wait(1)
    );
    load.finish(&mut cluster);
    cluster.check();
}

/// Bug 550. The flood alone mostly keeps the log waiting for under 100 ms.
#[test]
fn a_log_does_not_wait_for_reads_of_the_backlog_of_a_follower_that_has_failed() {
    for fault in &FOLLOWER_FAULTS[..3] {
        let (mut cluster, mut load) = flood_beside_a_follower_at(10, pages());
        load.add(Client::log(0));
        load.run(&mut cluster, SECOND);
        // An append that is already waiting would count against the fault.
        let is_between_appends = (0..100).any(|_| {
            load.run(&mut cluster, SECOND / 100);
            !load.is_waiting(1)
        });
        assert!(is_between_appends, "the log always had an append in flight");
        let before = cluster.counters(0).entries_resent;
        fault(&mut cluster);
        load.run(&mut cluster, SECOND / 2);
        let (stall, resent) = (load.longest_wait(1), cluster.counters(0).entries_resent - before);
        assert!(
            stall < SECOND / 7 || resent == 0,
            "the log waited for the reads of resent entries: {stall:?} for {resent}"
        );
    }
}

#[test]
fn no_write_waits_for_a_follower_that_pauses() {
    under_seeds(|| {
        let mut cluster = Cluster::start(1, mode::safe);
        idle(&mut cluster, 3);
        (0..10).for_each(|page| cluster.write([page]));
        let leader = (0..3).find(|&at| group(&cluster, at, 0).is_leader()).unwrap();
        cluster.machines[(leader + 1) % 3].is_paused = true;
        for page in 0..2_000 {
            let began = cluster.world.now();
            cluster.write([page]);
            let took = cluster.world.now() - began;
            assert!(took < SECOND / 20, "{took:?}");
        }
        cluster.read_back();
    });
}
