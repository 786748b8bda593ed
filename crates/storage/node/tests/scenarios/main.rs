//! Each way in which a node comes back or is repaired, and that it takes the cheapest. Times are virtual.

mod bursts;
mod client_notes;
mod clones;
mod cluster;
mod compared_pieces;
mod damage;
mod full_and_failed;
mod full_follower;
mod giving_way;
mod hostile;
mod idle_checkpoint;
mod interrupted_copies;
mod load;
mod missed_moves;
mod mistaken_trust;
mod mode;
mod mute_voter;
mod old_copies;
mod old_layouts;
mod older_copies;
mod outrun_copies;
mod overload;
mod partial_faults;
mod relays;
mod removed_replicas;
mod replaced_disk;
mod restarts;
mod restored_gateway;
mod restored_machines;
mod restored_owners;
mod roll_calls;
mod rollbacks;
mod scrub;
mod seeds;
mod shared_machines;
#[cfg(feature = "planted-faults")]
mod shared_reads;
mod sharing;
mod signalled_resumes;
mod slow_disks;
mod slow_leaders;
mod slow_links;
mod slower_followers;
mod snapshot_reads;
mod snapshots;
mod space;
mod split_votes;
mod stalls;
mod standby;
mod torn_writes;
mod trust_and_owner;
mod untrusted_and_full;
mod upgrades;
mod vouches;
mod watermarks;
mod witnesses;
mod written_zeroes;

use std::time::Duration;

use cluster::{Cluster, PAGE};
use parvol_client::{Reply, Request};
use parvol_io::virt::{Failure, Latency};
use parvol_types::limits::{MIB, MIN_CHUNK_BYTES};
use parvol_types::{Range, Term};

const SECOND: Duration = Duration::from_secs(1);

fn first_page_of_each(chunks: u64) -> impl Iterator<Item = u64> {
    (0..chunks).map(|chunk| chunk * MIN_CHUNK_BYTES / PAGE)
}

#[test]
fn hundreds_of_idle_groups_wait_for_nothing_and_write_nothing() {
    let mut cluster = Cluster::start(400, |_| {});
    cluster.write(first_page_of_each(400));
    cluster.settle();
    cluster.run_within(SECOND, |_| false);

    let before = cluster.machines[0].drive.counts();
    let woke = cluster.run_within(30 * SECOND, |cluster| {
        cluster.machines.iter().any(|machine| machine.running.as_ref().unwrap().busy_groups() > 0)
    });
    assert!(!woke);
    assert_eq!(cluster.machines[0].drive.counts(), before);
}

#[test]
fn idle_nodes_wake_no_more_often_with_hundreds_of_groups_even_after_a_partial_fault() {
    let wake_ups = |chunks: u32| {
        let mut cluster = Cluster::start(chunks, |_| {});
        cluster.machines[1..]
            .iter()
            .for_each(|peer| cluster.machines[0].host.cut_large_packets_to(&peer.host));
        cluster.write(first_page_of_each(chunks.into()));
        cluster.world.heal_net();
        cluster.settle();
        cluster.run_within(10 * SECOND, |_| false);
        let mut wake_ups = 0;
        cluster.run_within(60 * SECOND, |_| {
            wake_ups += 1;
            false
        });
        wake_ups
    };
    let (few, many) = (wake_ups(1), wake_ups(400));
    assert!(few < 600 && many < few * 5 / 4, "{few} wake-ups with one group, and {many} with 400");
}

#[test]
fn every_chunk_of_a_failed_leader_writes_again_within_a_second() {
    let faults: [fn(&mut Cluster); 4] = [
        |cluster| cluster.kill(0),
        |cluster| cluster.machines[0].is_paused = true,
        |cluster| cluster.machines[0].host.isolate(true),
        |cluster| (1..3).for_each(|at| cluster.machines[0].host.cut_to(&cluster.machines[at].host)),
    ];
    for (which, fault) in faults.into_iter().enumerate() {
        let mut cluster = Cluster::start(130, |_| {});
        cluster.write(first_page_of_each(130));
        let start = cluster.world.now();
        fault(&mut cluster);
        cluster.write(first_page_of_each(130));
        let took = cluster.world.now() - start;
        assert!(took < SECOND, "fault {which} took {took:?}");
    }
}

#[test]
fn a_quiet_leader_that_fails_is_replaced_within_a_second_of_the_next_request() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.machines[0].is_paused = true,
        |cluster| (1..3).for_each(|at| cluster.machines[0].host.cut_to(&cluster.machines[at].host)),
        |cluster| (1..3).for_each(|at| cluster.machines[at].host.cut_to(&cluster.machines[0].host)),
    ];
    for (which, fault) in faults.into_iter().enumerate() {
        // The slow pings come every two seconds, so this meets each part of that wait.
        for quiet in (0..8).map(|step| 2 * SECOND + SECOND * step / 4) {
            let mut cluster = Cluster::start(1, |_| {});
            cluster.run_within(quiet, |_| false);
            let start = cluster.world.now();
            fault(&mut cluster);
            cluster.write([0]);
            let took = cluster.world.now() - start;
            assert!(took < SECOND, "fault {which} after {quiet:?} took {took:?}");
        }
    }
}

#[test]
fn a_preferred_leader_that_starts_late_still_holds_the_only_election() {
    let mut cluster = Cluster::new(20, |_| {});
    cluster.machines[0].is_paused = true;
    cluster.run_within(SECOND / 4, |_| false);
    cluster.machines[0].is_paused = false;
    cluster.settle();
    assert_eq!([0, 1, 2].map(|at| cluster.counters(at).elections), [20, 0, 0]);
}

/// The pause outlasts the wait for pre-votes, so their timer runs out in the step that brings them.
#[test]
fn a_candidate_that_is_paused_briefly_at_any_moment_wins_its_first_term() {
    for micros in (0..2_000).step_by(20) {
        let mut cluster = Cluster::new(1, |_| {});
        cluster.run_within(Duration::from_micros(micros), |_| false);
        cluster.machines[0].is_paused = true;
        cluster.run_within(SECOND / 10, |_| false);
        cluster.machines[0].is_paused = false;
        cluster.settle();
        assert_eq!(cluster.report(0).replicas[0].term, Term(1), "paused after {micros} µs");
    }
}

#[test]
fn a_leader_whose_disk_hangs_commits_on_its_followers_and_is_replaced() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    cluster.machines[0].drive.stall(true);
    let start = cluster.world.now();
    cluster.write([1]);
    assert!(cluster.world.now() - start < SECOND / 10);

    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert_eq!(cluster.reply_within(SECOND), Some(Reply::Data(cluster.page(0))));
    cluster.machines[0].drive.heal();
    cluster.check();
}

#[test]
fn a_log_append_goes_round_any_one_connection_that_stands_still() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.kill(2);
    // A new connection waits for its proof, and with one peer left there is only one way to get that.
    full_and_failed::answers(&mut cluster, full_and_failed::write(0, 4096), "the first append");
    full_and_failed::idle(&mut cluster, 1);
    for append in 0..200 {
        let stall = SECOND / 5;
        cluster.machines[append as usize % 2].host.stall_one(stall);
        cluster.submit(Request::Write { offset: append * 4096, data: vec![1; 4096].into() });
        assert_eq!(cluster.reply_within(stall / 2), Some(Reply::Done), "append {append}");
        cluster.run_within(2 * stall, |_| false);
    }
}

#[test]
fn a_flood_on_an_older_connection_does_not_keep_a_page_from_a_slow_disk() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.machines.iter().for_each(|machine| machine.drive.set_latency(Latency::micros(20_000, 30_000)));
    let data = bytes::Bytes::from(vec![1; MIB as usize]);
    let mut flood = (0..).map(|write| Request::Write { offset: write % 64 * MIB, data: data.clone() });
    flood.by_ref().take(200).for_each(|write| cluster.submit(write));
    let mut flood_until = |cluster: &mut Cluster, writes, done: &dyn Fn(&Cluster) -> bool| {
        flood.by_ref().take(writes).any(|write| {
            assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
            cluster.submit(write);
            done(cluster)
        })
    };
    flood_until(&mut cluster, 50, &|_| false);

    cluster.submit(Request::Write { offset: MIN_CHUNK_BYTES, data: data.slice(..PAGE as usize) });
    let has_landed = |cluster: &Cluster| !cluster.counters(0).write_bytes.is_multiple_of(MIB);
    assert!(flood_until(&mut cluster, 200, &has_landed), "the page waited for the whole flood");
}

#[test]
fn a_short_absence_is_caught_up_from_the_log() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.kill(2);
    cluster.write(0..200);
    cluster.boot(2);
    cluster.check();
    let leader = cluster.counters(0);
    assert_eq!((leader.copies, leader.entries_resent, leader.elections), (0, 200, 1));
    let meters = cluster.report(0).meters;
    assert_eq!((meters.writes.count(), meters.reads.count()), (leader.writes, leader.reads));
    assert_eq!(meters.store.written_bytes, 200 * PAGE);
    assert!(!meters.store.syncs.sum().is_zero() && !meters.writes.sum().is_zero());
}

#[test]
fn entries_pass_holes_only_when_several_are_in_flight() {
    let mut cluster = Cluster::start(1, |_| {});
    let passed = |cluster: &Cluster| (0..3).map(|at| cluster.counters(at).entries_past_holes).sum::<u64>();
    cluster.settle();
    let before = passed(&cluster);
    for page in 0..20 {
        cluster.write([page]);
        cluster.settle();
    }
    assert_eq!(passed(&cluster), before);
    cluster.write(0..200);
    assert!(passed(&cluster) > before);
}

#[test]
fn a_long_absence_copies_only_what_changed() {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 64);
    cluster.write(0..1000);
    // Long enough for the last checkpoint to reach the disk, or the copy would rightly start earlier.
    cluster.run_within(SECOND, |_| false);
    // So short a log may already have cost the slower follower a copy.
    let before = cluster.counters(0).copy_bytes;
    cluster.kill(2);
    cluster.write((0..500).map(|write| write % 40));
    cluster.boot(2);
    cluster.check();
    assert_eq!(cluster.counters(0).copy_bytes - before, 40 * PAGE);
}

#[test]
fn an_empty_disk_is_sent_only_the_written_blocks() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.write((0..100).map(|page| page * 77));
    cluster.settle();
    cluster.kill(2);
    cluster.wipe(2);
    cluster.boot(2);
    cluster.check();
    assert_eq!(cluster.counters(0).copy_bytes, 100 * PAGE);
}

#[test]
fn a_copy_ends_although_writes_never_stop_and_the_log_is_short() {
    let mut cluster = Cluster::start(1, |config| {
        (config.group.retain_entries, config.copy_bytes_per_second) = (256, 32 << 20);
    });
    cluster.write(0..1000);
    cluster.kill(2);
    cluster.wipe(2);
    cluster.boot(2);
    let mut pages = (0..).map(|write| write * 37 % 1000);
    for _ in 0..1000 {
        cluster.write(pages.by_ref().take(64));
        if cluster.is_whole() {
            assert!(cluster.counters(0).copies > 1);
            return cluster.check();
        }
    }
    panic!("the new replica never caught up");
}

#[test]
fn an_old_disk_stalls_the_chunk_while_the_only_other_holder_is_down() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    let image = cluster.machines[1].drive.snapshot();
    cluster.kill(2);
    cluster.write([0]);
    cluster.kill(0);
    cluster.kill(1);
    cluster.machines[1].drive.restore(&image);
    cluster.boot(1);
    cluster.boot(2);

    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert_eq!(cluster.reply_within(20 * SECOND), None);
    cluster.boot(0);
    assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Data(cluster.page(0))));
    cluster.check();
}

#[test]
fn a_crashed_process_votes_once_the_owner_has_vouched_for_it() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write(0..10);
    cluster.kill(0);
    cluster.kill(1);
    cluster.boot(1);
    cluster.write(0..10);
    cluster.boot(0);
    cluster.check();
}

#[test]
fn damage_is_repaired_by_a_read_and_by_the_scrub() {
    let mut cluster = Cluster::start(1, |config| config.scrub_pause = 10 * SECOND);
    cluster.write(0..50);
    cluster.settle();
    cluster.damage(0, 7);
    cluster.damage(2, 9);

    cluster.submit(Request::Read(Range::new(7 * PAGE, PAGE)));
    assert_eq!(cluster.reply_within(SECOND), Some(Reply::Data(cluster.page(7))));
    assert_eq!((cluster.counters(0).damage_repaired, cluster.counters(2).damage_repaired), (1, 0));
    cluster.run_until(|cluster| cluster.counters(2).damage_repaired == 1);
    cluster.check();
}

#[test]
fn repair_after_an_unreadable_page_of_the_index_does_not_store_unwritten_blocks() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.machines[0].index_memory_bytes = 0;
    cluster.kill(0);
    cluster.boot(0);
    cluster.settle();
    cluster.write([3]);
    cluster.run_within(SECOND, |_| false);
    let used_bytes = cluster.report(0).used_bytes;

    cluster.machines[0].drive.fail(Failure::Reads);
    cluster.submit(Request::Read(Range::new(0, 4 * MIB)));
    cluster.run_until(|cluster| cluster.counters(0).damage_repaired > 0);
    cluster.machines[0].drive.heal();
    assert!(matches!(cluster.reply_within(10 * SECOND), Some(Reply::Data(_))));
    cluster.check();
    assert!(cluster.report(0).used_bytes < used_bytes + MIB);
}

#[test]
fn a_node_that_reports_the_version_of_a_growth_has_stored_the_size() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.write(first_page_of_each(2));
    cluster.settle();
    // In one step it then saves the version, appends a write to chunk 1, and saves chunk 0.
    cluster.machines[1].is_paused = true;
    cluster.submit(Request::Write { offset: MIN_CHUNK_BYTES, data: vec![1; PAGE as usize].into() });
    cluster.run_within(SECOND / 100, |_| false);
    cluster.grow();
    cluster.machines[1].is_paused = false;
    cluster.run_until(|cluster| cluster.report(1).version.revision == 1);

    cluster.machines[1].drive.lose_power();
    cluster.kill(1);
    cluster.boot(1);
    assert_eq!(cluster.report(1).replicas[0].newest.volume_bytes, 3 * MIN_CHUNK_BYTES);
}
