//! A leader that works, but much more slowly than its peers, hands over. One that is as slow as they are stays (C7).

use std::time::Duration;

use parvol_io::virt::{Latency, NetConfig};
use parvol_types::control::Slowness;
use parvol_types::limits::{KIB, MIB};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::load::{Client, Load};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Machine 0 leads four chunks, of which two are idle.
fn under_load() -> (Cluster, Load) {
    let mut cluster = Cluster::with_data(4);
    let clients = [Client::log(0), Client::writer(1, PAGE).scattered(), Client::reader(1, PAGE)];
    let mut load = Load::new(clients.map(|client| client.every(2 * MILLISECOND)));
    load.run(&mut cluster, SECOND);
    (cluster, load)
}

/// Stops these machines for 20 ms in every 40, each at another time. Returns the longest wait.
fn stutter(cluster: &mut Cluster, load: &mut Load, machines: &[usize], time: Duration) -> Duration {
    let slices = (0..time.as_millis() as usize / 10).map(|slice| {
        machines.iter().for_each(|&at| cluster.machines[at].is_paused = (slice + at) % 4 < 2);
        load.run(cluster, 10 * MILLISECOND)
    });
    let longest = slices.max().unwrap();
    machines.iter().for_each(|&at| cluster.machines[at].is_paused = false);
    longest
}

fn leads(cluster: &Cluster, at: usize) -> usize {
    cluster.report(at).replicas.iter().filter(|replica| replica.leading.is_some()).count()
}

fn slowness(cluster: &Cluster) -> [Option<Slowness>; 3] {
    [0, 1, 2].map(|at| cluster.report(at).slowness)
}

/// `run` lets time pass while the fault lasts.
#[track_caller]
fn hands_over_until_healed(why: Slowness, run: impl Fn(&mut Cluster, &mut Load, Duration) -> Duration) {
    let (mut cluster, mut load) = under_load();
    let elections = cluster.elections();
    run(&mut cluster, &mut load, SECOND);
    assert_eq!(leads(&cluster, 0), 0, "it still leads after a second");
    run(&mut cluster, &mut load, SECOND / 5);
    let stall = run(&mut cluster, &mut load, 20 * SECOND);
    assert!(stall < 15 * MILLISECOND, "a client waited {stall:?}");
    assert_eq!((leads(&cluster, 1), leads(&cluster, 2), cluster.elections()), (2, 2, elections + 4));
    assert_eq!(slowness(&cluster), [Some(why), None, None]);

    cluster.world.heal_net();
    cluster.machines[0].drive.set_latency(Latency::micros(30, 300));
    assert!(load.run_until(&mut cluster, 10 * SECOND, Cluster::is_whole));
    assert_eq!(slowness(&cluster), [None; 3]);
    load.finish(&mut cluster);
    cluster.check();
}

#[test]
fn a_leader_that_stutters_hands_over_within_a_second() {
    hands_over_until_healed(Slowness::Answers, |cluster, load, time| stutter(cluster, load, &[0], time));
}

#[test]
fn a_leader_whose_packets_are_delayed_hands_over_within_a_second() {
    hands_over_until_healed(Slowness::Answers, |cluster, load, time| {
        cluster.machines[0].host.delay(100 * MILLISECOND);
        load.run(cluster, time)
    });
}

#[test]
fn a_leader_whose_disk_has_a_high_latency_hands_over_within_a_second() {
    hands_over_until_healed(Slowness::Disk, |cluster, load, time| {
        cluster.machines[0].drive.set_latency(Latency::micros(20_000, 21_000));
        load.run(cluster, time)
    });
}

#[test]
fn a_leader_whose_disk_hangs_under_writes_hands_over_before_its_peers_give_up_on_it() {
    let (mut cluster, mut load) = under_load();
    cluster.machines[0].drive.stall(true);
    let stall = load.run(&mut cluster, 3 * SECOND);
    assert!(stall < SECOND / 4, "a client waited {stall:?}");
    assert_eq!(slowness(&cluster), [Some(Slowness::Disk), None, None]);
}

/// Bug 2542. Each relapse doubles the time for which machine 1 counts as slow after it has recovered.
#[test]
fn a_slow_leader_hands_over_beside_a_peer_that_has_only_just_recovered() {
    let (mut cluster, mut load) = under_load();
    let (slow, sound) = (Latency::micros(20_000, 21_000), Latency::micros(30, 300));
    for _ in 0..3 {
        assert!(load.run_until(&mut cluster, 20 * SECOND, |cluster| slowness(cluster) == [None; 3]));
        cluster.machines[1].drive.set_latency(slow);
        load.run(&mut cluster, 2 * SECOND);
        cluster.machines[1].drive.set_latency(sound);
    }
    load.run(&mut cluster, 2 * SECOND);
    assert_eq!((leads(&cluster, 0), slowness(&cluster)), (4, [None, Some(Slowness::Disk), None]));

    cluster.machines[0].drive.set_latency(slow);
    load.run(&mut cluster, SECOND);
    assert_eq!((leads(&cluster, 0), leads(&cluster, 2)), (0, 4), "it still leads after a second");
    cluster.machines[0].drive.set_latency(sound);
    assert!(load.run_until(&mut cluster, 20 * SECOND, Cluster::is_whole));
    load.finish(&mut cluster);
    cluster.check();
}

#[test]
fn an_idle_node_whose_packets_are_delayed_is_found_too() {
    let mut cluster = Cluster::with_data(1);
    cluster.machines[0].host.delay(100 * MILLISECOND);
    assert!(cluster.run_within(5 * SECOND, |cluster| leads(cluster, 1) + leads(cluster, 2) == 1));
}

#[test]
fn a_follower_that_stutters_is_named_and_changes_no_leader() {
    let (mut cluster, mut load) = under_load();
    let elections = cluster.elections();
    let stall = stutter(&mut cluster, &mut load, &[1], 10 * SECOND);
    assert!(stall < 15 * MILLISECOND, "a client waited {stall:?}");
    assert_eq!((cluster.elections(), slowness(&cluster)), (elections, [None, Some(Slowness::Answers), None]));
}

#[test]
fn a_cluster_that_is_busy_everywhere_holds_no_election() {
    let causes: [fn(&mut Cluster, &mut Load); 7] = [
        |cluster, load| _ = stutter(cluster, load, &[0, 1, 2], 10 * SECOND),
        |cluster, _| {
            let latency = Latency::micros(1_000, 30_000);
            cluster.world.configure_net(NetConfig { latency, ..NetConfig::default() });
        },
        |cluster, _| {
            cluster.machines.iter().for_each(|it| it.drive.set_latency(Latency::micros(5_000, 40_000)))
        },
        |cluster, load| {
            cluster.limit_disks([1; 3]);
            load.add(Client::reader(2, 4 * KIB).flat_out(64));
        },
        |cluster, load| {
            cluster.limit_disks([15; 3]);
            load.add(Client::reader(2, MIB).flat_out(8));
        },
        |cluster, load| {
            for is_hung in [true, false] {
                cluster.machines.iter().for_each(|it| it.drive.stall(is_hung));
                load.run(cluster, SECOND / 2);
            }
        },
        // One long hiccup in each second is not slowness.
        |cluster, load| {
            for _ in 0..10 {
                for (is_paused, millis) in [(true, 150), (false, 850)] {
                    cluster.machines[0].is_paused = is_paused;
                    load.run(cluster, millis * MILLISECOND);
                }
            }
        },
    ];
    for (which, cause) in causes.into_iter().enumerate() {
        let (mut cluster, mut load) = under_load();
        let elections = cluster.elections();
        cause(&mut cluster, &mut load);
        let is_any_slow = |cluster: &Cluster| slowness(cluster) != [None; 3];
        assert!(
            !load.run_until(&mut cluster, 15 * SECOND, is_any_slow),
            "cause {which}: {:?}",
            slowness(&cluster)
        );
        assert_eq!(cluster.elections(), elections, "cause {which}");
    }
}

#[test]
fn a_leader_that_stutters_now_and_then_is_not_handed_its_chunks_each_time() {
    let (mut cluster, mut load) = under_load();
    let mut times_led = 0;
    for _ in 0..8 {
        times_led += usize::from(leads(&cluster, 0) > 0);
        stutter(&mut cluster, &mut load, &[0], 2 * SECOND);
        load.run(&mut cluster, 6 * SECOND);
    }
    assert!(times_led <= 3, "it led at {times_led} of its faults");
}

/// Bug 542.
#[test]
fn a_leader_whose_file_takes_long_to_grow_is_not_slow() {
    let mut cluster = Cluster::with_data(1);
    let drive = cluster.machines[0].drive.clone();
    drive.hang_allocations(true);
    for first in (0..).step_by(128).take_while(|_| drive.in_flight() == 0) {
        cluster.write(first..first + 128);
        cluster.run_within(100 * MILLISECOND, |_| drive.in_flight() == 0);
    }
    assert!(!cluster.run_within(SECOND / 2, |cluster| slowness(cluster) != [None; 3]));
    drive.heal();
    cluster.check();
}

#[test]
fn a_new_chunk_holds_one_election_although_its_preferred_leader_hears_of_it_late() {
    let mut cluster = Cluster::start(1, |_| {});
    let elections = cluster.elections();
    cluster.machines[0].gets_node_spec = false;
    cluster.grow();
    cluster.run_within(2 * SECOND, |_| false);
    cluster.machines[0].gets_node_spec = true;
    cluster.give_node_spec();
    cluster.settle();
    assert_eq!(cluster.elections(), elections + 1);
}

/// Bug 543.
#[test]
fn a_delay_that_all_peers_share_marks_none_down_and_a_silent_one_is_still_noticed() {
    let mut cluster = Cluster::with_leaders(3, 1024);
    let is_any_down = |cluster: &mut Cluster| cluster.report(4).reachable_peers.len() < 4;
    for delay in [30, 250] {
        cluster.machines.iter().for_each(|machine| machine.host.delay(delay * MILLISECOND));
        assert!(!cluster.run_within(10 * SECOND, is_any_down), "at {delay} ms");
    }
    cluster.machines[0].is_paused = true;
    assert!(cluster.run_within(5 * SECOND, is_any_down));
}

/// Machine 4's only busy links are to machines 10 and 11, which it does not ping on every beat.
#[test]
fn a_slow_leader_whose_followers_are_not_its_neighbours_hands_over_too() {
    for stutters in [false, true] {
        let mut cluster = Cluster::with_leaders(10, 1024);
        let mut load = Load::new([Client::log(4).every(MILLISECOND)]);
        load.run(&mut cluster, SECOND);
        assert_eq!(leads(&cluster, 4), 1);
        if stutters {
            stutter(&mut cluster, &mut load, &[4], SECOND);
        } else {
            cluster.machines[4].host.delay(100 * MILLISECOND);
            load.run(&mut cluster, SECOND);
        }
        assert_eq!(
            (leads(&cluster, 4), cluster.report(4).slowness),
            (0, Some(Slowness::Answers)),
            "stutters: {stutters}"
        );
    }
}
