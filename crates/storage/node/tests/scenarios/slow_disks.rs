//! Every kind of work keeps a share of a saturated disk, and elections end however slow the disks are.

use std::time::Duration;

use parvol_client::Request;
use parvol_io::virt::{Latency, NetConfig};
use parvol_types::Range;
use parvol_types::limits::{KIB, MIB, MIN_CHUNK_BYTES};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE, PAIRS};
use crate::full_and_failed::group;
use crate::load::{Client, Load};
use crate::seeds::under_seeds;

fn is_in_sync(cluster: &Cluster, chunk: usize) -> bool {
    cluster.report(0).replicas[chunk].leading.as_ref().is_some_and(|leading| leading.in_sync.len() == 3)
}

#[test]
fn a_copy_ends_while_writes_saturate_the_disks() {
    for flood in [Client::writer(0, MIB).flat_out(64), Client::writer(0, 128 * KIB).flat_out(512)] {
        let mut cluster = Cluster::start(2, |config| config.group.retain_entries = 600);
        cluster.kill(2);
        cluster.write((0..700).map(|page| MIN_CHUNK_BYTES / PAGE + page));
        cluster.run_within(SECOND, |_| false);
        cluster.limit_disks([20, 20, 20]);
        cluster.boot(2);
        let mut load = Load::new([flood.clone()]);
        assert!(load.run_until(&mut cluster, 15 * SECOND, |cluster| is_in_sync(cluster, 1)), "{flood:?}");
    }
}

#[test]
fn log_appends_do_not_keep_pages_and_reads_from_a_slow_leader() {
    let mut cluster = Cluster::with_data(2);
    // A file that had to grow would hold the appends up.
    cluster.write(256..8192 - 256);
    cluster.trim(256..8192 - 256);
    cluster.write(4096..4096 + 256);
    cluster.settle();
    // The followers commit the appends. The leader is not so slow that it would hand over.
    cluster.machines[0].drive.set_bytes_per_second(Some(24 * MIB));
    cluster.world.configure_net(NetConfig { latency: Latency::micros(10, 20), ..NetConfig::default() });
    cluster.machines.iter().for_each(|machine| machine.drive.set_latency(Latency::micros(10, 20)));
    let appends = Client::writer(0, 8 * KIB).flat_out(1);
    let mut load = Load::new([appends, Client::writer(1, PAGE).scattered(), Client::reader(1, PAGE)]);
    let stall = load.run(&mut cluster, 7 * SECOND);
    assert!(stall < SECOND, "a client waited {stall:?}");
}

#[test]
fn a_leader_whose_disk_alone_is_very_slow_hands_over_for_as_long_as_it_is_behind() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.machines[0].drive.set_bytes_per_second(Some(MIB));
    let mut load = Load::new([Client::writer(0, 256 * KIB).flat_out(64).every(SECOND / 16)]);
    let has_moved = |cluster: &Cluster| cluster.report(0).replicas[0].leading.is_none();
    assert!(load.run_until(&mut cluster, 8 * SECOND, has_moved));
    load.run(&mut cluster, 2 * SECOND);
    let stall = load.run(&mut cluster, 15 * SECOND);
    assert!(stall < SECOND / 10, "a client waited {stall:?}");
}

#[test]
fn a_leader_whose_disk_alone_is_very_slow_hands_over_under_reads() {
    let mut cluster = Cluster::with_data(2);
    cluster.machines[0].drive.set_bytes_per_second(Some(MIB));
    let mut load = Load::new([Client::reader(0, 256 * KIB).flat_out(64), Client::reader(1, PAGE)]);
    let stall = load.run(&mut cluster, 40 * SECOND);
    assert!(stall < 10 * SECOND, "a read waited for the slow leader: {stall:?}");
}

#[test]
fn a_flood_to_one_chunk_does_not_keep_another_from_slow_followers() {
    let mut cluster = Cluster::with_capacities(2, [8192; 3]);
    cluster.limit_disks([1000, 20, 20]);
    let mut load = Load::new([Client::writer(0, MIB).flat_out(150), Client::writer(1, MIB)]);
    let stall = load.run(&mut cluster, 10 * SECOND);
    assert!(stall < 3 * SECOND, "a client waited {stall:?}");
}

#[test]
fn an_election_ends_while_writes_saturate_slow_disks() {
    let mut cluster = Cluster::with_data(2);
    // The second chunk's leader stays, so its flood goes on through the other's election.
    cluster.prefer_leader(1, 1);
    cluster.run_until(|cluster| cluster.report(1).replicas[1].leading.is_some());
    cluster.limit_disks([5, 5, 5]);
    let mut load = Load::new([Client::reader(0, 4 * KIB), Client::writer(1, MIB).flat_out(64)]);
    load.run(&mut cluster, 10 * SECOND);
    cluster.kill(0);
    let stall = load.run(&mut cluster, 15 * SECOND);
    assert!(stall < 6 * SECOND, "a client waited {stall:?}");
}

#[test]
fn an_election_ends_while_a_voter_reads_its_log_for_a_follower() {
    let mut cluster = Cluster::with_data(2);
    cluster.prefer_leader(1, 1);
    cluster.run_until(|cluster| cluster.report(1).replicas[1].leading.is_some());
    cluster.limit_disks([5, 5, 5]);
    let mut load = Load::new([Client::reader(0, 4 * KIB), Client::writer(1, MIB).flat_out(32)]);
    cluster.kill(2);
    load.run(&mut cluster, 10 * SECOND);
    cluster.boot(2);
    load.run(&mut cluster, SECOND);
    cluster.kill(0);
    let start = cluster.world.now();
    let is_led = |cluster: &Cluster| (1..3).any(|at| cluster.report(at).replicas[0].leading.is_some());
    assert!(load.run_until(&mut cluster, 60 * SECOND, is_led));
    let took = cluster.world.now() - start;
    assert!(took < 10 * SECOND, "the election took {took:?}");
}

#[test]
fn an_election_ends_however_long_a_write_takes() {
    for millis in [[1300, 1300], [2000, 2000], [10_000, 10_000], [1, 5000], [5000, 1]] {
        let mut cluster = Cluster::start(1, |_| {});
        for (machine, millis) in cluster.machines[1..].iter().zip(millis) {
            machine.drive.set_latency(Latency::micros(900 * millis, 1000 * millis));
        }
        cluster.kill(0);
        let write_time = Duration::from_millis(millis[0].max(millis[1]));
        let stall = Load::new([Client::writer(0, PAGE)]).run(&mut cluster, 30 * write_time);
        assert!(stall < 15 * write_time, "with writes of {millis:?} ms a client waited {stall:?}");
    }
}

#[test]
fn a_restarted_cluster_of_very_slow_disks_serves() {
    let mut cluster = Cluster::start(3, |_| {});
    for at in 0..3 {
        cluster.kill(at);
        cluster.machines[at].drive.set_latency(Latency::micros(1_800_000, 2_000_000));
    }
    (0..3).for_each(|at| cluster.boot(at));
    let stall = Load::new((0..3).map(|chunk| Client::writer(chunk, PAGE))).run(&mut cluster, 90 * SECOND);
    assert!(stall < 45 * SECOND, "a client waited {stall:?}");
}

/// Restarts every machine, with disks that take about this long for each operation, and submits a read.
fn restart_and_read(millis: [u64; 3], untrusted: Option<usize>) -> Cluster {
    let mut cluster = restart(1, millis, untrusted);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    cluster
}

fn restart(chunks: u32, millis: [u64; 3], untrusted: Option<usize>) -> Cluster {
    let mut cluster = Cluster::start(chunks, |_| {});
    cluster.write([0]);
    cluster.settle();
    (0..3).for_each(|at| cluster.kill(at));
    (0..3).for_each(|at| cluster.boot_beside(at, untrusted));
    for (machine, millis) in cluster.machines.iter().zip(millis) {
        machine.drive.set_latency(Latency::micros(900 * millis, 1000 * millis));
    }
    cluster
}

#[test]
fn a_peer_that_keeps_returning_does_not_keep_a_slow_voter_from_voting() {
    let mut cluster = restart_and_read([1, 1, 5000], None);
    cluster.machines[0].drive.stall(true);
    let is_served = (0..75).any(|second| {
        cluster.machines[0].is_paused = second % 4 < 2;
        cluster.reply_within(SECOND).is_some()
    });
    assert!(is_served, "no leader was elected");
}

#[test]
fn a_slow_voter_can_back_a_candidate_beside_an_untrusted_replica() {
    let mut cluster = restart_and_read([5000, 1, 1], Some(1));
    assert!(cluster.reply_within(75 * SECOND).is_some(), "no leader was elected");
}

#[test]
fn a_slow_candidate_is_elected_beside_an_untrusted_replica() {
    let mut cluster = restart_and_read([1, 1, 5000], Some(1));
    assert!(cluster.reply_within(300 * SECOND).is_some(), "the slow candidate was ignored");
}

#[test]
fn an_election_beside_an_untrusted_replica_ends_whichever_disks_are_slow() {
    for slow_millis in [1500, 5000, 30_000] {
        for (slow_set, untrusted) in (1..8).flat_map(|set| (0..3).map(move |untrusted| (set, untrusted))) {
            let millis = [0, 1, 2].map(|at| if slow_set >> at & 1 == 1 { slow_millis } else { 1 });
            let limit = Duration::from_millis(30 * slow_millis);
            let reply = restart_and_read(millis, Some(untrusted)).reply_within(limit);
            assert!(
                reply.is_some(),
                "no leader with writes of {millis:?} ms beside untrusted replica {untrusted}"
            );
        }
    }
}

/// The chunks' saves make the slow untrusted replica stall and recover in turns.
#[test]
fn the_elections_of_several_chunks_end_beside_a_slow_untrusted() {
    let mut cluster = restart(4, [1500, 1500, 1], Some(0));
    let mut load = Load::new((0..4).map(|chunk| Client::writer(chunk, PAGE).every(SECOND)));
    let stall = load.run(&mut cluster, 60 * SECOND);
    assert!(stall < 45 * SECOND, "a client waited {stall:?}");
}

/// Stops every machine, of which one may have missed a write, and submits a read. The owner cannot vouch.
fn stop_and_read(behind: Option<usize>) -> Cluster {
    let mut cluster = Cluster::start(1, |_| {});
    behind.into_iter().for_each(|at| cluster.kill(at));
    cluster.write([0]);
    // Plain trust does not cover a replica that was killed amid a write.
    cluster.finish_disk_writes();
    cluster.gateway_has_manager = false;
    (0..3).for_each(|at| cluster.kill(at));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    cluster
}

/// The hung voter backs candidates and never votes, so they wait ever longer until the operator acts.
#[test]
fn an_election_beside_a_hung_voter_ends_once_the_untrusted_replica_is_trusted() {
    for (hung, untrusted) in PAIRS {
        for behind in [None, Some(0), Some(1), Some(2)] {
            let mut cluster = stop_and_read(behind);
            (0..3).for_each(|at| cluster.boot_beside(at, Some(untrusted)));
            cluster.machines[hung].drive.stall(true);
            assert!(cluster.reply_within(200 * SECOND).is_none());
            cluster.trust(untrusted);
            let reply = cluster.reply_within(15 * SECOND);
            assert!(
                reply.is_some(),
                "no leader with {hung} hung, {untrusted} untrusted replica and {behind:?} behind"
            );
        }
    }
}

/// Bug 291. Each announces its trust while the other saves its own.
#[test]
fn an_election_beside_a_hung_voter_ends_once_both_others_are_trusted_at_once() {
    under_seeds(|| {
        for hung in 0..3 {
            let mut cluster = stop_and_read(None);
            cluster.gateway_has_manager = false;
            (0..3).for_each(|at| cluster.boot(at));
            cluster.machines[hung].drive.stall(true);
            assert!(cluster.reply_within(200 * SECOND).is_none());
            (0..3).filter(|&at| at != hung).for_each(|at| cluster.trust(at));
            assert!(cluster.reply_within(15 * SECOND).is_some(), "no leader with {hung} hung");
        }
    });
}

/// The voter that returns has the longest log, and cannot vote for the former untrusted replica.
#[test]
fn a_former_untrusted_that_only_a_hung_voter_backs_gives_way() {
    for (hung, untrusted) in PAIRS {
        let returning = 3 - hung - untrusted;
        let mut cluster = Cluster::start(1, |_| {});
        cluster.prefer_leader(0, returning);
        cluster.run_until(|cluster| group(cluster, returning, 0).is_serving());
        cluster.write([0]);
        [hung, untrusted].into_iter().for_each(|at| cluster.machines[at].is_paused = true);
        cluster.submit(Request::Write { offset: PAGE, data: vec![1; 512].into() });
        assert!(cluster.reply_within(SECOND / 20).is_none());
        for at in 0..3 {
            cluster.kill(at);
            cluster.machines[at].is_paused = false;
        }
        [hung, untrusted].into_iter().for_each(|at| cluster.boot_beside(at, Some(untrusted)));
        cluster.machines[hung].drive.stall(true);
        assert!(cluster.reply_within(5 * SECOND).is_none());
        cluster.trust(untrusted);
        assert!(cluster.reply_within(5 * SECOND).is_none());
        cluster.boot(returning);
        assert!(
            cluster.reply_within(15 * SECOND).is_some(),
            "no leader with {hung} hung and {untrusted} untrusted replica"
        );
    }
}

/// Machine 2 returns in need of a copy of the second chunk, and one machine's disk then does 128 KiB a second.
fn start_copy_beside_a_very_slow_disk(slow: usize) -> Cluster {
    let mut cluster = Cluster::start(2, |config| config.group.retain_entries = 64);
    cluster.write(0..256);
    cluster.settle();
    cluster.kill(2);
    cluster.write((0..1024).map(|page| MIN_CHUNK_BYTES / PAGE + page));
    cluster.run_within(5 * SECOND, |_| false);
    cluster.boot(2);
    cluster.machines[slow].drive.set_bytes_per_second(Some(128 * KIB));
    cluster
}

fn occasional_writes() -> Load {
    Load::new([Client::writer(0, 4 * KIB).every(SECOND / 2)])
}

#[test]
fn a_copy_to_or_from_a_very_slow_disk_stalls_no_chunk_that_has_a_sound_majority() {
    for slow in [0, 2] {
        let stall = occasional_writes().run(&mut start_copy_beside_a_very_slow_disk(slow), 90 * SECOND);
        assert!(stall < 2 * SECOND, "with disk {slow} slow, a write waited {stall:?}");
    }
}

#[test]
fn a_copy_from_a_very_slow_disk_stalls_no_chunk_that_needs_that_disk() {
    let mut cluster = start_copy_beside_a_very_slow_disk(0);
    cluster.kill(1);
    let stall = occasional_writes().run(&mut cluster, 90 * SECOND);
    assert!(stall < 25 * SECOND, "a write waited for another chunk's copy: {stall:?}");
}

/// The disk could store the 16 MiB in 128 s.
#[test]
fn a_copy_to_a_very_slow_disk_ends() {
    let mut cluster = start_copy_beside_a_very_slow_disk(2);
    let has_caught_up = |cluster: &Cluster| group(cluster, 2, 1).applied().prefix().0 > 1024;
    assert!(
        occasional_writes().run_until(&mut cluster, 400 * SECOND, has_caught_up),
        "the copy has not ended"
    );
}

#[test]
fn a_copy_ends_while_its_chunk_is_written_faster_than_it_is_copied() {
    let mut cluster = Cluster::with_capacities(1, [256; 3]);
    cluster.kill(2);
    cluster.limit_disks([40, 40, 20]);
    let mut load = Load::new([Client::writer(0, MIB).flat_out(32).scattered()]);
    load.run(&mut cluster, 20 * SECOND);
    cluster.boot(2);
    load.run(&mut cluster, SECOND);
    let has_ended = load.run_until(&mut cluster, 90 * SECOND, |cluster| is_in_sync(cluster, 0));

    assert!(cluster.run_within(20 * SECOND, |cluster| is_in_sync(cluster, 0)), "nor did it end afterwards");
    assert!(has_ended, "the copy did not end under the flood");
}

#[test]
fn a_copy_goes_on_after_either_disk_has_become_very_slow() {
    for slow in [0, 2] {
        let mut cluster = start_copy_beside_a_very_slow_disk(slow);
        cluster.machines[slow].drive.set_bytes_per_second(Some(20 * MIB));
        cluster.run_until(|cluster| cluster.counters(0).copy_bytes > 8 * MIB);
        cluster.machines[slow].drive.set_bytes_per_second(Some(128 * KIB));
        cluster.kill(1);
        let mut load = occasional_writes();
        // What was already waiting for the disk takes this long.
        load.run(&mut cluster, 40 * SECOND);
        let stall = load.run(&mut cluster, 20 * SECOND);
        assert!(stall < 3 * SECOND, "with disk {slow} slow, a write waited {stall:?}");
        let has_caught_up = |cluster: &Cluster| group(cluster, 2, 1).applied().prefix().0 > 1024;
        assert!(
            load.run_until(&mut cluster, 150 * SECOND, has_caught_up),
            "with disk {slow} slow, the copy has not ended"
        );
    }
}

#[test]
fn many_copies_share_a_very_slow_disk_with_a_chunk_that_needs_it() {
    for slow in [0, 2] {
        let mut cluster = Cluster::start(7, |config| config.group.retain_entries = 16);
        cluster.kill(2);
        cluster
            .write((1..7).flat_map(|chunk| (0..128).map(move |page| chunk * MIN_CHUNK_BYTES / PAGE + page)));
        cluster.run_within(5 * SECOND, |_| false);
        cluster.boot(2);
        cluster.machines[slow].drive.set_bytes_per_second(Some(128 * KIB));
        cluster.kill(1);
        // The disk could move the 12 MiB in 96 s.
        let stall = occasional_writes().run(&mut cluster, 240 * SECOND);
        assert!(stall < 6 * SECOND, "with disk {slow} slow, a write waited {stall:?}");
        let has_caught_up = (1..7).all(|chunk| group(&cluster, 2, chunk).applied().prefix().0 > 128);
        assert!(has_caught_up, "with disk {slow} slow, the copies have not ended");
    }
}

/// Machine 2 returns in need of a copy of this many pages of each chunk. Machine 1 is dead, so the chunks wait for it.
fn start_needed_copies(chunks: u32, pages: u64) -> Cluster {
    let mut cluster = Cluster::start(chunks, |config| config.group.retain_entries = 8);
    cluster.add_bystander();
    cluster.kill(2);
    let firsts = (0..u64::from(chunks)).map(|chunk| chunk * MIN_CHUNK_BYTES / PAGE);
    cluster.write(firsts.flat_map(|first| first..first + pages));
    cluster.run_within(5 * SECOND, |_| false);
    cluster.kill(1);
    cluster.boot_trusted(2);
    cluster
}

fn catches_up_within(cluster: &mut Cluster, limit: Duration, chunks: u32, pages: u64) -> bool {
    Load::new([Client::writer(0, PAGE).every(SECOND)]).run_until(cluster, limit, |cluster| {
        (0..chunks).all(|chunk| group(cluster, 2, chunk as _).applied().prefix().0 >= pages)
    })
}

/// Each case gives a number of chunks, the pages of each, and how many of the disk's operations in a row they may take.
fn check_copies_beside_a_high_latency(slow: usize, cases: [(u32, u64, u64); 3]) {
    for (chunks, pages, operations) in cases {
        for millis in [1500, 300, 700, 3000] {
            let mut cluster = start_needed_copies(chunks, pages);
            cluster.machines[slow].drive.set_latency(Latency::micros(900 * millis, 1000 * millis));
            let limit = Duration::from_millis(operations * millis);
            assert!(
                catches_up_within(&mut cluster, limit, chunks, pages),
                "{chunks} copies of {pages} pages took over {limit:?} with operations of {millis} ms"
            );
        }
    }
}

#[test]
fn a_copy_from_a_disk_with_a_high_latency_reaches_its_full_window() {
    check_copies_beside_a_high_latency(0, [(1, 32, 12), (12, 32, 15), (1, 512, 20)]);
}

#[test]
fn a_copy_to_a_disk_with_a_high_latency_reaches_its_full_window() {
    check_copies_beside_a_high_latency(2, [(1, 32, 12), (12, 32, 40), (1, 512, 60)]);
}

/// The round trip is almost as long as a peer may take to answer a ping.
#[test]
fn a_copy_over_a_long_round_trip_reaches_its_full_window() {
    let mut cluster = start_needed_copies(1, 512);
    let latency = Latency::micros(126_000, 140_000);
    cluster.world.configure_net(NetConfig { latency, socket_bytes: 4 << 20, ..NetConfig::default() });
    assert!(catches_up_within(&mut cluster, 7 * SECOND, 1, 512));
}

#[test]
fn a_copy_keeps_a_share_of_a_leaders_disk_that_reads_saturate() {
    let mut cluster = start_copy_beside_a_very_slow_disk(0);
    cluster.machines[0].drive.set_bytes_per_second(Some(10 * MIB));
    cluster.kill(1);
    let mut load = Load::new([Client::reader(0, 256 * KIB).flat_out(32)]);
    let has_caught_up = |cluster: &Cluster| group(cluster, 2, 1).applied().prefix().0 > 1024;
    assert!(load.run_until(&mut cluster, 20 * SECOND, has_caught_up));
}
