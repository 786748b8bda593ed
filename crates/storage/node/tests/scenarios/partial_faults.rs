//! A leader that answers pings and cannot serve is replaced, and one that is merely busy is not (C7).

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_io::virt::{Failure, Host, Latency, NetConfig};
use parvol_types::Range;
use parvol_types::limits::{ECHO_BYTES, KIB, MIB, MIN_CHUNK_BYTES};
use parvol_types::{ChunkId, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE, PORT};
use crate::load::{Client, Load};

const LONGEST_STALL: Duration = Duration::from_secs(6);

fn readers() -> Vec<Client> {
    (0..2).map(|chunk| Client::reader(chunk, PAGE).every(SECOND / 2)).collect()
}

/// The small requests get through where the large ones do not.
fn readers_and_writers() -> Vec<Client> {
    let writers = [Client::writer(0, PAGE), Client::writer(1, 144 * KIB), Client::reader(1, 512)];
    readers().into_iter().chain(writers.map(|client| client.every(SECOND / 2))).collect()
}

fn peers(cluster: &Cluster) -> Vec<Host> {
    cluster.machines[1..].iter().map(|machine| machine.host.clone()).collect()
}

fn everyone(cluster: &Cluster) -> Vec<Host> {
    peers(cluster).into_iter().chain([cluster.gateway()]).collect()
}

/// Strikes the leader of every chunk. They must soon answer again, and get that leader back only once it
/// has been healed.
#[track_caller]
fn is_replaced_until_healed(clients: Vec<Client>, fault: impl Fn(&Cluster, &Host)) {
    let mut cluster = Cluster::with_data(2);
    let mut load = Load::new(clients);
    fault(&cluster, &cluster.machines[0].host);
    let stall = load.run(&mut cluster, 15 * SECOND);
    assert!(stall < LONGEST_STALL, "a client waited {stall:?}");

    let elections = cluster.elections();
    let stall = load.run(&mut cluster, 80 * SECOND);
    assert!(stall < SECOND / 10, "a client waited again, for {stall:?}");
    assert_eq!(cluster.elections(), elections);

    cluster.world.heal_net();
    cluster.machines[0].drive.heal();
    assert!(load.run_until(&mut cluster, 90 * SECOND, Cluster::is_whole));
    load.finish(&mut cluster);
    cluster.check();
}

#[test]
fn a_leader_whose_disk_hangs_under_reads_alone_is_replaced() {
    is_replaced_until_healed(readers(), |cluster, _| cluster.machines[0].drive.stall(true));
}

#[test]
fn a_leader_whose_reads_hang_while_its_writes_succeed_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |cluster, _| cluster.machines[0].drive.hang_reads(true));
}

#[test]
fn a_leader_that_can_send_only_small_packets_is_replaced() {
    for clients in [readers(), readers_and_writers()] {
        is_replaced_until_healed(clients, |cluster, leader| {
            everyone(cluster).iter().for_each(|other| leader.cut_large_packets_to(other))
        });
    }
}

#[test]
fn a_leader_that_can_receive_only_small_packets_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |cluster, leader| {
        everyone(cluster).iter().for_each(|other| other.cut_large_packets_to(leader))
    });
}

#[test]
fn a_leader_whose_large_packets_reach_only_the_gateway_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |cluster, leader| {
        peers(cluster).iter().for_each(|peer| leader.cut_large_packets_to(peer))
    });
}

#[test]
fn a_leader_that_only_the_gateways_large_packets_miss_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |cluster, leader| {
        cluster.gateway().cut_large_packets_to(leader)
    });
}

/// Bug 2843. The cut falls at each moment of a write, so that its entry may be left with one witness.
#[test]
fn a_leader_that_loses_one_follower_and_the_gateway_is_replaced() {
    for (lost, micros) in [1, 2].into_iter().flat_map(|lost| (0..400).step_by(10).map(move |it| (lost, it))) {
        let mut cluster = Cluster::start(1, crate::mode::safe);
        cluster.write([0]);
        let write = |page| Request::Write { offset: page * PAGE, data: vec![7; PAGE as usize].into() };
        cluster.submit(write(1));
        cluster.run_within(Duration::from_micros(micros), |_| false);
        for other in [cluster.machines[lost].host.clone(), cluster.gateway()] {
            other.cut_to(&cluster.machines[0].host);
            cluster.machines[0].host.cut_to(&other);
        }
        cluster.submit(write(2));
        for _ in 0..2 {
            assert_eq!(cluster.reply_within(LONGEST_STALL), Some(Reply::Done), "after a cut at {micros} µs");
        }
    }
}

/// A real kernel gives up on a connection whose packets are lost, so no call waits long on any one.
#[test]
fn a_leader_is_replaced_although_the_connections_that_lose_large_packets_keep_breaking() {
    let mut cluster = Cluster::with_data(1);
    let mut load = Load::new([Client::writer(0, PAGE)]);
    cluster.gateway().cut_large_packets_to(&cluster.machines[0].host);
    for _ in 0..8 {
        load.run(&mut cluster, 3 * SECOND / 4);
        (0..20).for_each(|_| _ = cluster.gateway().reset_one());
    }
    assert!(cluster.report(0).replicas[0].leading.is_none());
}

#[test]
fn a_leader_that_only_the_gateway_cannot_reach_is_not_brought_back() {
    is_replaced_until_healed(readers_and_writers(), |cluster, leader| cluster.gateway().cut_to(leader));
}

#[test]
fn a_leader_without_file_descriptors_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |_, leader| leader.exhaust_descriptors(true));
}

#[test]
fn a_leader_behind_a_firewall_is_replaced() {
    is_replaced_until_healed(readers_and_writers(), |_, leader| leader.block_port(PORT, true));
    is_replaced_until_healed(readers_and_writers(), |_, leader| leader.block_calls(true));
}

/// A flood to the last chunk, which machine 1 leads, keeps every disk saturated.
fn with_saturated_disks() -> (Cluster, Load) {
    let mut cluster = Cluster::with_data(3);
    cluster.prefer_leader(2, 1);
    cluster.run_until(|cluster| cluster.report(1).replicas[2].leading.is_some());
    cluster.limit_disks([30; 3]);
    let more = [Client::writer(2, MIB).flat_out(32), Client::writer(0, 512)];
    let mut load = Load::new(readers_and_writers().into_iter().chain(more));
    load.run(&mut cluster, 3 * SECOND);
    (cluster, load)
}

#[test]
fn a_leader_that_fails_in_part_is_replaced_while_the_disks_are_saturated() {
    let faults: [fn(&Cluster, &Host); 4] = [
        |cluster, _| cluster.machines[0].drive.hang_reads(true),
        |cluster, leader| peers(cluster).iter().for_each(|peer| leader.cut_large_packets_to(peer)),
        |cluster, leader| cluster.gateway().cut_large_packets_to(leader),
        |cluster, leader| leader.cut_large_packets_to(&cluster.gateway()),
    ];
    for (which, fault) in faults.into_iter().enumerate() {
        let (mut cluster, mut load) = with_saturated_disks();
        fault(&cluster, &cluster.machines[0].host);
        let stall = load.run(&mut cluster, 12 * SECOND);
        assert!(stall < 10 * SECOND, "with fault {which} a client waited {stall:?}");
    }
}

#[test]
fn a_hand_over_takes_one_election_although_the_disks_are_saturated() {
    let (mut cluster, mut load) = with_saturated_disks();
    let elections = cluster.elections();
    cluster.prefer_leader(0, 2);
    cluster.prefer_leader(1, 1);
    load.run(&mut cluster, 12 * SECOND);
    assert_eq!(cluster.elections(), elections + 2);
    assert!(
        cluster.report(2).replicas[0].leading.is_some() && cluster.report(1).replicas[1].leading.is_some()
    );
}

#[test]
fn a_leader_whose_disk_keeps_hanging_is_not_handed_its_chunks_each_time() {
    let mut cluster = Cluster::with_data(1);
    let mut load = Load::new([Client::reader(0, PAGE), Client::writer(0, 512)]);
    let mut times_led = 0;
    for _ in 0..8 {
        times_led += usize::from(cluster.report(0).replicas[0].leading.is_some());
        cluster.machines[0].drive.stall(true);
        load.run(&mut cluster, 3 * SECOND);
        cluster.machines[0].drive.heal();
        load.run(&mut cluster, 7 * SECOND);
    }
    assert!(times_led <= 3, "it led at {times_led} of its hangs");
}

#[test]
fn dead_connections_are_replaced_although_new_ones_work() {
    for is_gateway in [false, true] {
        let mut cluster = Cluster::with_data(2);
        let mut load = Load::new(readers_and_writers());
        load.run(&mut cluster, SECOND);
        let host = if is_gateway { cluster.gateway() } else { cluster.machines[0].host.clone() };
        host.cut_large_packets_on_open_connections();
        let stall = load.run(&mut cluster, 20 * SECOND);
        assert!(stall < 10 * SECOND, "a client waited {stall:?}");
    }
}

/// The link stands for any cause that a path check does not find.
#[test]
fn a_leader_that_passes_every_check_and_commits_nothing_resigns() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.set_small_packet_bytes(2 * ECHO_BYTES);
    peers(&cluster).iter().for_each(|peer| cluster.machines[0].host.cut_large_packets_to(peer));
    let mut load = Load::new([Client::writer(0, MIB).every(SECOND)]);
    let stall = load.run(&mut cluster, 15 * SECOND);
    assert!(stall < 10 * SECOND, "a client waited {stall:?}");
    let stall = load.run(&mut cluster, 45 * SECOND);
    assert!(stall < SECOND / 10, "a client waited again, for {stall:?}");
}

#[test]
fn a_leader_that_cannot_read_its_intent_leaves_the_copy_to_another() {
    let mut cluster = Cluster::start(2, |config| config.group.retain_entries = 2);
    let chunk_state = |cluster: &Cluster, at: usize| {
        let chunk = ChunkId { volume: VolumeId(1), index: 0 };
        cluster.node(at).group(chunk).unwrap().chunk_state().clone()
    };
    cluster.kill(2);
    (0..8).for_each(|page| cluster.trim(page..page + 1));
    cluster.submit(Request::Write { offset: MIN_CHUNK_BYTES - 512, data: vec![1; 1024].into() });
    cluster.run_until(|cluster| chunk_state(cluster, 0).intent.is_some());
    cluster.gateway().isolate(true);
    cluster.run_within(2 * SECOND, |_| false);

    cluster.machines[0].drive.fail(Failure::Reads);
    cluster.boot(2);
    assert!(cluster.run_within(10 * SECOND, |cluster| chunk_state(cluster, 2).intent.is_some()));
}

#[test]
fn a_follower_that_answers_pings_and_stores_nothing_is_not_in_sync() {
    let faults: [fn(&Host, &Host); 2] =
        [|leader, follower| leader.cut_large_packets_to(follower), |_, follower| follower.block_calls(true)];
    for fault in faults {
        let mut cluster = Cluster::with_data(1);
        let mut load = Load::new([Client::writer(0, PAGE).every(SECOND / 2)]);
        fault(&cluster.machines[0].host, &cluster.machines[2].host);
        assert!(load.run(&mut cluster, 8 * SECOND) < SECOND / 10);
        let is_in_sync =
            |cluster: &Cluster| cluster.report(0).replicas[0].leading.as_ref().unwrap().in_sync.len() == 3;
        assert!(!load.run_until(&mut cluster, 20 * SECOND, is_in_sync));
    }
}

#[test]
fn a_gateway_whose_own_large_packets_are_lost_changes_no_leader() {
    let mut cluster = Cluster::with_data(2);
    cluster.machines.iter().for_each(|machine| cluster.gateway().cut_large_packets_to(&machine.host));
    let elections = cluster.elections();
    Load::new(readers_and_writers()).run(&mut cluster, 30 * SECOND);
    assert_eq!(cluster.elections(), elections);
}

#[test]
fn saturated_disks_change_no_leader() {
    let floods = [
        Client::writer(0, MIB).flat_out(100),
        Client::writer(0, 32 * MIB).flat_out(2),
        Client::writer(0, PAGE).flat_out(400),
        Client::reader(0, MIB).flat_out(60),
    ];
    for flood in floods {
        let mut cluster = Cluster::with_data(2);
        cluster.limit_disks([5, 5, 5]);
        let elections = cluster.elections();
        let others = [Client::writer(1, 4 * KIB), Client::writer(1, 256 * KIB), Client::reader(1, PAGE)];
        Load::new(others.into_iter().chain([flood.clone()])).run(&mut cluster, 20 * SECOND);
        assert_eq!(cluster.elections(), elections, "{flood:?}");
    }
}

/// A write that is sent again from its start, whenever it has taken a few seconds, never arrives.
#[test]
fn saturated_links_change_no_leader_and_let_long_writes_end() {
    let mut cluster = Cluster::with_data(2);
    cluster.world.set_connection_bytes_per_second(Some(256 * KIB));
    let elections = cluster.elections();
    // The small writes make the nodes ping each other often.
    let small = Client::writer(1, 512).every(SECOND / 250);
    let long = Client::writer(0, 4 * MIB).every(100 * SECOND);
    let stall = Load::new([small, long]).run(&mut cluster, 45 * SECOND);
    assert_eq!(cluster.elections(), elections);
    // It takes 16 s to the leader, and as long again to the followers.
    assert!(stall < 35 * SECOND, "a client waited {stall:?}");
}

#[test]
fn a_leader_that_only_the_gateways_longest_messages_miss_is_replaced() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.set_small_packet_bytes(2 * ECHO_BYTES);
    cluster.gateway().cut_large_packets_to(&cluster.machines[0].host);
    let stall = Load::new([Client::writer(0, MIB).every(SECOND)]).run(&mut cluster, 30 * SECOND);
    assert!(stall < 20 * SECOND, "the leader was never replaced");
}

#[test]
fn a_leader_whose_longest_answers_are_lost_is_replaced_for_as_long_as_that_lasts() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.set_small_packet_bytes(2 * ECHO_BYTES);
    cluster.machines[0].host.cut_large_packets_to(&cluster.gateway());
    let mut load = Load::new([Client::reader(0, MIB).every(SECOND)]);
    let stall = load.run(&mut cluster, 30 * SECOND);
    assert!(stall < 15 * SECOND, "a client waited {stall:?}");
    let stall = load.run(&mut cluster, 200 * SECOND);
    assert!(stall < SECOND / 10, "a client waited again, for {stall:?}");
}

#[test]
fn a_gateway_whose_own_longest_messages_are_lost_changes_no_leader_and_goes_on_afterwards() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.set_small_packet_bytes(2 * ECHO_BYTES);
    cluster.machines.iter().for_each(|machine| cluster.gateway().cut_large_packets_to(&machine.host));
    let (elections, mut load) = (cluster.elections(), Load::new([Client::writer(0, MIB).every(SECOND)]));
    load.run(&mut cluster, 150 * SECOND);
    assert_eq!(cluster.elections(), elections);
    cluster.world.heal_net();
    load.run(&mut cluster, 5 * SECOND);
    assert!(load.run(&mut cluster, 5 * SECOND) < SECOND / 10);
}

#[test]
fn connections_that_die_twice_on_a_slow_link_are_replaced_twice() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.set_connection_bytes_per_second(Some(512 * KIB));
    let (elections, mut load) = (cluster.elections(), Load::new([Client::writer(0, MIB).every(SECOND)]));
    load.run(&mut cluster, 5 * SECOND);
    for _ in 0..2 {
        cluster.gateway().cut_large_packets_on_open_connections();
        let stall = load.run(&mut cluster, 25 * SECOND);
        assert!(stall < 20 * SECOND, "a client waited {stall:?}");
    }
    assert_eq!(cluster.elections(), elections);
}

/// Bug 571. With a steady latency the followers answer before the leader, whose connection is new. The read shifts
/// the gateway's rounds of probes, so that in some turn one comes just as it hangs up.
#[test]
fn replacing_a_dead_connection_changes_no_leader() {
    let mut cluster = Cluster::with_data(1);
    cluster.world.configure_net(NetConfig { latency: Latency::micros(100, 110), ..NetConfig::default() });
    let elections = cluster.elections();
    for turn in 0..40 {
        cluster.gateway().cut_large_packets_on_open_connections();
        cluster.submit(Request::Write { offset: (8 + turn) * MIB, data: cluster.page(0) });
        assert!(cluster.reply_within(SECOND + Duration::from_millis(10 * turn)).is_none());
        cluster.submit(Request::Read(Range::new(0, 512)));
        (0..2).for_each(|_| assert!(cluster.reply_within(10 * SECOND).is_some()));
        cluster.run_within(5 * SECOND, |_| false);
    }
    assert_eq!(cluster.elections(), elections);
}

#[test]
fn full_disks_change_no_leader() {
    let mut cluster = Cluster::with_capacities(1, [16; 3]);
    let mut load = Load::new([Client::writer(0, 256 * KIB).flat_out(8)]);
    load.run(&mut cluster, 10 * SECOND);
    let elections = cluster.elections();
    assert!(load.run(&mut cluster, 30 * SECOND) >= 30 * SECOND);
    assert_eq!(cluster.elections(), elections);
}

/// Bug 1308. The leader keeps trying a stalled follower if it has no other.
#[test]
fn a_hung_follower_is_not_reported_as_in_sync_although_the_leader_needs_it() {
    let mut cluster = Cluster::with_data(1);
    let in_sync =
        |cluster: &Cluster| cluster.report(0).replicas[0].leading.as_ref().map(|it| it.in_sync.len());
    cluster.kill(2);
    cluster.write([0]);
    cluster.machines[1].drive.stall(true);
    let mut load = Load::new([Client::writer(0, PAGE)]);
    load.run(&mut cluster, 6 * SECOND);
    assert_eq!(in_sync(&cluster), Some(1));
    cluster.machines[1].drive.heal();
    load.run(&mut cluster, SECOND / 4);
    assert_eq!(in_sync(&cluster), Some(2));
}

/// Bug 1481. Sectors still pass, and keep a follower's slow disk busy.
#[test]
fn a_gateways_dead_connection_is_replaced_beside_a_busy_follower() {
    let mut cluster = Cluster::with_data(2);
    cluster.machines[2].drive.set_latency(Latency::micros(200_000, 300_000));
    let mut load = Load::new([Client::writer(1, 512)]);
    load.run(&mut cluster, 3 * SECOND);
    cluster.gateway().cut_large_packets_on_open_connections();
    load.add(Client::writer(0, PAGE).scattered());
    let stall = load.run(&mut cluster, 20 * SECOND);
    assert!((SECOND..8 * SECOND).contains(&stall), "a client waited {stall:?}");
}

/// Bug 1525.
#[test]
fn two_trusted_nodes_serve_beside_one_whose_reads_hang() {
    crate::seeds::under_seeds(|| {
        let late = (4..16).find(|&seconds| !serves_soon_after_a_trust(seconds * SECOND));
        assert!(late.is_none(), "the trusted nodes do not serve if the trust comes after {late:?} s");
    });
}

/// Only machine 0 has the last entry when all three restart, and no owner can vouch.
fn serves_soon_after_a_trust(trust_after: Duration) -> bool {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 2);
    cluster.write(0..8);
    cluster.settle();
    cluster.gateway_has_manager = false;
    cluster.kill(2);
    cluster.write([0]);
    cluster.run_within(SECOND, |_| false);
    cluster.machines[0].host.cut_large_packets_to(&cluster.machines[1].host);
    cluster.submit(Request::Write { offset: 0, data: cluster.page(0) });
    cluster.run_within(SECOND / 10, |_| false);
    cluster.cut_power(1);
    cluster.kill(0);
    cluster.world.heal_net();
    (0..3).for_each(|at| cluster.boot(at));
    cluster.machines[0].drive.hang_reads(true);
    assert_eq!(cluster.reply_within(trust_after), None);

    cluster.trust(1);
    cluster.trust(2);
    cluster.reply_within(10 * SECOND).is_some()
}
