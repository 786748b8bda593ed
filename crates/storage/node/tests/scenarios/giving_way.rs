//! A leader that gets nothing done gives way to voters that can do without it, also if one of them is behind (C7).

use parvol_client::{Reply, Request};
use parvol_io::virt::Latency;
use parvol_types::Range;
use parvol_types::limits::{ECHO_BYTES, KIB, MIB};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::load::{Client, Load};
use crate::seeds::under_seeds;

/// Machine 2 is down, and will need a copy of the first chunk.
fn with_a_voter_behind(chunks: u32) -> Cluster {
    let mut cluster = Cluster::start(chunks, |config| config.group.retain_entries = 8);
    cluster.kill(2);
    cluster.write(0..256);
    idle(&mut cluster, 2);
    cluster
}

/// Restarts every machine, and returns as soon as machine 0 has been elected as untrusted. No owner vouches for it.
fn elect_an_untrusted_replica(cluster: &mut Cluster) {
    cluster.gateway_has_manager = false;
    (0..2).for_each(|at| cluster.kill(at));
    // The other two cannot elect each other meanwhile.
    cluster.machines[1].host.cut_to(&cluster.machines[2].host);
    (0..3).for_each(|at| cluster.boot(at));
    cluster.run_until(|cluster| group(cluster, 0, 0).is_leader());
    cluster.world.heal_net();
    assert!(group(cluster, 0, 0).is_untrusted());
}

fn cut_large_packets_to_peers(cluster: &Cluster) {
    cluster.machines[1..].iter().for_each(|peer| cluster.machines[0].host.cut_large_packets_to(&peer.host));
}

/// The link stands for any cause that a path check does not find.
fn cut_longest_messages_to_peers(cluster: &Cluster) {
    cluster.world.set_small_packet_bytes(2 * ECHO_BYTES);
    cut_large_packets_to_peers(cluster);
}

#[test]
fn an_untrusted_leader_that_cannot_copy_to_a_voter_gives_way() {
    let faults: [fn(&Cluster); 4] = [
        cut_large_packets_to_peers,
        cut_longest_messages_to_peers,
        |cluster| cluster.machines[0].host.cut_large_packets_to(&cluster.machines[2].host),
        |cluster| cluster.machines[0].host.cut_to(&cluster.machines[2].host),
    ];
    for (which, fault) in faults.into_iter().enumerate() {
        let mut cluster = with_a_voter_behind(1);
        elect_an_untrusted_replica(&mut cluster);
        fault(&cluster);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(15 * SECOND).is_some(), "with fault {which} the leader stayed");
        cluster.world.heal_net();
        // A node that has resigned declines to lead for a minute.
        idle(&mut cluster, 60);
        cluster.check();
    }
}

/// Bug 2894. Its successor has yet to make the copy, so little of the bound may go to finding the fault.
#[test]
fn an_untrusted_leader_that_can_get_no_repair_gives_way_before_its_attempts_run_out() {
    let mut cluster = with_a_voter_behind(1);
    (0..256).for_each(|page| cluster.damage(0, page));
    elect_an_untrusted_replica(&mut cluster);
    cut_large_packets_to_peers(&cluster);
    cluster.machines[1..].iter().for_each(|peer| peer.host.cut_large_packets_to(&cluster.machines[0].host));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert_eq!(cluster.reply_within(15 * SECOND / 4), Some(Reply::Data(cluster.page(0))));
}

#[test]
fn an_untrusted_leader_that_cannot_reach_a_voter_gives_way_while_the_disks_are_saturated() {
    let mut cluster = with_a_voter_behind(2);
    cluster.prefer_leader(1, 1);
    elect_an_untrusted_replica(&mut cluster);
    cluster.machines[0].host.cut_large_packets_to(&cluster.machines[2].host);
    cluster.limit_disks([30; 3]);
    let mut load = Load::new([Client::reader(0, PAGE), Client::writer(1, MIB).flat_out(32)]);
    let stall = load.run(&mut cluster, 30 * SECOND);
    assert!(stall < 20 * SECOND, "a client waited {stall:?}");
}

#[test]
fn a_leader_that_commits_nothing_gives_way_although_a_voter_needs_a_copy() {
    let mut cluster = with_a_voter_behind(1);
    cut_longest_messages_to_peers(&cluster);
    cluster.boot(2);
    let stall = Load::new([Client::writer(0, MIB).every(SECOND)]).run(&mut cluster, 30 * SECOND);
    assert!(stall < 15 * SECOND, "a client waited {stall:?}");
}

/// Bug 1401. The same, but the first write comes a moment later.
#[test]
fn a_leader_that_commits_nothing_is_replaced_although_it_was_elected_again() {
    let mut cluster = with_a_voter_behind(1);
    cut_longest_messages_to_peers(&cluster);
    cluster.boot(2);
    cluster.run_within(SECOND / 1000, |_| false);
    let stall = Load::new([Client::writer(0, MIB).every(SECOND)]).run(&mut cluster, 30 * SECOND);
    assert!(stall < 15 * SECOND, "a client waited {stall:?}");
}

/// Each has long made do with that leader, for want of a majority without it.
#[test]
fn followers_replace_a_hung_leader_as_soon_as_they_reach_each_other() {
    let mut cluster = Cluster::with_data(1);
    cluster.machines[1].host.cut_to(&cluster.machines[2].host);
    idle(&mut cluster, 5);
    cluster.machines[0].drive.stall(true);
    let mut load = Load::new([Client::reader(0, PAGE)]);
    load.run(&mut cluster, 20 * SECOND);
    cluster.world.heal_net();
    let is_replaced = |cluster: &Cluster| (1..3).any(|at| group(cluster, at, 0).is_serving());
    assert!(load.run_until(&mut cluster, 3 * SECOND, is_replaced));
}

#[test]
fn followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted() {
    under_seeds(|| {
        for seconds in 4..14 {
            let mut cluster = Cluster::start(1, |_| {});
            cluster.write([0]);
            // Plain trust does not cover a replica that was killed amid a write.
            cluster.settle();
            cluster.gateway_has_manager = false;
            cluster.kill(1);
            cluster.machines[0].drive.stall(true);
            cluster.boot(1);
            let mut load = Load::new([Client::reader(0, PAGE)]);
            load.run(&mut cluster, seconds * SECOND);
            assert!(group(&cluster, 1, 0).is_untrusted());
            cluster.trust(1);
            let is_replaced = |cluster: &Cluster| (1..3).any(|at| group(cluster, at, 0).is_serving());
            assert!(load.run_until(&mut cluster, 2 * SECOND, is_replaced), "it stayed after {seconds} s");
        }
    });
}

#[test]
fn a_leader_that_waits_for_a_long_copy_stays() {
    let slowdowns: [fn(&Cluster); 3] = [
        |cluster| cluster.world.set_connection_bytes_per_second(Some(256 * KIB)),
        |cluster| cluster.machines[0].drive.set_bytes_per_second(Some(MIB)),
        |cluster| cluster.machines[2].drive.set_bytes_per_second(Some(MIB)),
    ];
    for (which, slow_down) in slowdowns.into_iter().enumerate() {
        let mut cluster = with_a_voter_behind(1);
        cluster.write(256..1024);
        idle(&mut cluster, 2);
        elect_an_untrusted_replica(&mut cluster);
        slow_down(&cluster);
        let (start, elections) = (cluster.world.now(), cluster.elections());
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(120 * SECOND).is_some(), "slowdown {which}");
        assert!(cluster.world.now() - start > 15 * SECOND, "slowdown {which} left the copy short");
        assert_eq!(cluster.elections(), elections, "slowdown {which}");
    }
}

/// Machine 0 is the only other voter that could be elected, and it could not copy to anyone.
#[test]
fn a_slow_leader_does_not_give_way_to_a_voter_whose_paths_are_down() {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 8);
    cluster.kill(2);
    cluster.write(0..32);
    idle(&mut cluster, 2);
    cluster.machines[1].drive.set_latency(Latency::micros(4_500_000, 5_000_000));
    cut_large_packets_to_peers(&cluster);
    cluster.boot(2);
    let mut load = Load::new([Client::writer(0, PAGE).every(SECOND / 2)]);
    assert!(load.run_until(&mut cluster, 60 * SECOND, |cluster| group(cluster, 1, 0).is_leader()));
    let term = group(&cluster, 1, 0).term();
    assert!(load.run_until(&mut cluster, 60 * SECOND, |cluster| group(cluster, 1, 0).is_serving()));
    assert_eq!(group(&cluster, 1, 0).term(), term, "it resigned on the way");
}

#[test]
fn a_leader_whose_fault_passes_the_path_check_gives_way_while_the_disks_are_saturated() {
    let mut cluster = Cluster::with_data(2);
    cluster.prefer_leader(1, 1);
    cluster.run_until(|cluster| group(cluster, 1, 1).is_serving());
    cluster.limit_disks([30; 3]);
    cut_longest_messages_to_peers(&cluster);
    let mut load = Load::new([Client::writer(0, MIB).every(SECOND), Client::writer(1, MIB).flat_out(32)]);
    let stall = load.run(&mut cluster, 40 * SECOND);
    assert!(stall < 30 * SECOND, "the leader was never replaced");
}
