//! A copy that is interrupted goes on where it was, and sends again whatever has changed on either side.

use parvol_client::{Reply, Request};
use parvol_types::limits::{COPY_WINDOW_BYTES, MIB};
use parvol_types::{ChunkId, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::group;
use crate::load::{Client, Load};

const CHUNK: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };
const PAGES: u64 = 1024;

/// A copy of `PAGES` takes it four seconds while clients are served.
fn cluster_with_slow_copies() -> Cluster {
    Cluster::start(1, |config| (config.group.retain_entries, config.copy_bytes_per_second) = (64, 4 * MIB))
}

fn light_load() -> Load {
    Load::new([Client::writer(0, 512)])
}

fn copy_some(cluster: &mut Cluster, load: &mut Load) {
    let enough = cluster.counters(0).copy_bytes + 4 * MIB;
    let is_done = |cluster: &Cluster| cluster.counters(0).copy_bytes >= enough || cluster.is_whole();
    assert!(load.run_until(cluster, 30 * SECOND, is_done));
}

fn cut_off(cluster: &mut Cluster, load: &mut Load) {
    cluster.machines[2].host.isolate(true);
    load.run(cluster, 7 * SECOND);
    cluster.machines[2].host.isolate(false);
}

#[test]
fn a_copy_keeps_its_progress_through_pauses_and_cuts() {
    let pause = |cluster: &mut Cluster, load: &mut Load| {
        cluster.machines[2].is_paused = true;
        load.run(cluster, 5 * SECOND / 2);
        cluster.machines[2].is_paused = false;
    };
    for interrupt in [pause, cut_off] {
        let mut cluster = cluster_with_slow_copies();
        cluster.kill(2);
        cluster.write(0..PAGES);
        cluster.boot(2);
        let mut load = light_load();
        for round in 0..6 {
            copy_some(&mut cluster, &mut load);
            interrupt(&mut cluster, &mut load);
            load.finish(&mut cluster);
            // These pages have been copied already.
            cluster.write([round]);
            cluster.trim(10 + round..11 + round);
        }
        assert!(load.run_until(&mut cluster, 3 * SECOND, Cluster::is_whole), "the copy has not ended");
        load.finish(&mut cluster);
        cluster.check();
        // Each interruption loses the pieces that were in flight.
        assert!(cluster.counters(0).copy_bytes < PAGES * PAGE + 6 * COPY_WINDOW_BYTES);
    }
}

#[test]
fn a_resumed_copy_repairs_what_the_follower_overwrote_with_an_old_entry() {
    let mut cluster = cluster_with_slow_copies();
    let [leader, follower] = [0, 2].map(|at| cluster.machines[at].host.clone());
    // The follower misses a page, and applies a later sector past that hole.
    leader.cut_large_packets_to(&follower);
    cluster.machines[1].drive.stall(true);
    for (offset, bytes) in [(PAGE, PAGE), (0, 512)] {
        cluster.submit(Request::Write { offset, data: vec![1; bytes as usize].into() });
        cluster.run_within(SECOND / 20, |_| false);
    }
    cluster.machines[1].drive.heal();
    (0..2).for_each(|_| assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done)));
    cluster.run_within(SECOND / 2, |_| false);
    assert!(
        cluster
            .node(2)
            .group(CHUNK)
            .is_some_and(|group| { group.applied().prefix() < group.applied().last() })
    );
    follower.isolate(true);
    cluster.write(0..PAGES);
    cluster.run_within(5 * SECOND, |_| false);
    cluster.world.heal_net();

    // It is sent the sector's new value. Then it gives the copy up, and applies the old one again.
    let mut load = light_load();
    copy_some(&mut cluster, &mut load);
    cut_off(&mut cluster, &mut load);
    load.finish(&mut cluster);
    cluster.check();
}

#[test]
fn a_resumed_copy_sends_again_what_the_follower_has_repaired() {
    let copied_bytes = |is_damaged: bool| {
        let mut cluster = cluster_with_slow_copies();
        cluster.kill(2);
        cluster.write(0..PAGES);
        cluster.config.scrub_pause = SECOND;
        cluster.boot(2);
        let mut load = light_load();
        copy_some(&mut cluster, &mut load);
        // The other follower is then the only source, and its blocks might be older than the leader's.
        let [leader, follower] = [0, 2].map(|at| cluster.machines[at].host.clone());
        leader.cut_to(&follower);
        follower.cut_to(&leader);
        load.run(&mut cluster, 6 * SECOND);
        if is_damaged {
            cluster.damage(2, 3);
        }
        load.run(&mut cluster, 3 * SECOND);
        assert_eq!(cluster.counters(2).damage_repaired, u64::from(is_damaged));
        load.finish(&mut cluster);
        cluster.world.heal_net();
        cluster.check();
        cluster.counters(0).copy_bytes
    };
    let (sound, repaired) = (copied_bytes(false), copied_bytes(true));
    assert!(
        sound < repaired && repaired < sound + MIB,
        "{repaired} bytes were copied, and {sound} without damage"
    );
}

/// A copy starts again with each leader, so the lead must not return to one that keeps pausing.
#[test]
fn a_copy_ends_although_the_preferred_leader_keeps_pausing() {
    let mut cluster = cluster_with_slow_copies();
    cluster.kill(2);
    cluster.write(0..2 * PAGES);
    cluster.boot(2);
    let mut load = light_load();
    for _ in 0..4 {
        load.run(&mut cluster, 4 * SECOND);
        cluster.machines[0].is_paused = true;
        load.run(&mut cluster, SECOND);
        cluster.machines[0].is_paused = false;
    }
    let applied = |at| group(&cluster, at, 0).applied().prefix().0;
    assert!(applied(2) > 2 * PAGES, "the copy has not ended");
    load.finish(&mut cluster);
    cluster.check();
}

#[test]
fn a_copy_to_a_follower_that_lost_power_starts_again() {
    let mut cluster = cluster_with_slow_copies();
    cluster.kill(2);
    cluster.write(0..PAGES);
    cluster.boot(2);
    let mut load = light_load();
    copy_some(&mut cluster, &mut load);
    // It goes on acknowledging pieces, none of which is durable.
    cluster.machines[2].drive.stall(true);
    load.run(&mut cluster, SECOND / 4);
    cluster.machines[2].drive.lose_power();
    cluster.kill(2);
    cluster.machines[2].drive.heal();
    cluster.boot(2);
    load.finish(&mut cluster);
    cluster.check();
}
