//! More load than the nodes can carry makes a queue, and no further work (C7).

use std::time::Duration;

use parvol_types::limits::{KIB, NODE_COMMANDS, STEP_REQUESTS};

use crate::SECOND;
use crate::cluster::Cluster;
use crate::load::{Client, Load};
use crate::sharing::SharedCluster;

const MILLISECOND: Duration = Duration::from_millis(1);
const VOLUMES: usize = 16;
const WRITE_BYTES: u64 = 4 * KIB;

/// Machine 0 leads every volume, and each keeps 64 writes in flight.
fn flooded() -> SharedCluster {
    let mut shared = SharedCluster::with_one_leader(VOLUMES as u64, 1000);
    shared.start((0..VOLUMES).map(|at| (at, Client::writer(0, WRITE_BYTES).scattered().flat_out(64))));
    shared
}

fn admitted(shared: &SharedCluster) -> usize {
    (shared.cluster.counters(0).write_bytes / WRITE_BYTES) as usize
}

/// Gives each of these machines a single step in every period. Returns the most writes that machine 0 took on in one.
fn starve(shared: &mut SharedCluster, machines: &[usize], period: Duration, time: Duration) -> usize {
    let pause = |shared: &mut SharedCluster, is_paused| {
        machines.iter().for_each(|&at| shared.cluster.machines[at].is_paused = is_paused)
    };
    let steps = (0..time.div_duration_f32(period) as u32).map(|_| {
        pause(shared, true);
        shared.pass(period);
        let before = admitted(shared);
        pause(shared, false);
        shared.cluster.turn(shared.cluster.world.now());
        admitted(shared) - before
    });
    steps.max().unwrap()
}

/// Bug 2861.
#[test]
fn a_leader_whose_followers_cannot_keep_up_leaves_the_queue_with_its_clients() {
    let mut shared = flooded();
    let before = admitted(&shared);
    starve(&mut shared, &[0], 10 * MILLISECOND, SECOND / 4);
    shared.cluster.machines[1..].iter_mut().for_each(|machine| machine.is_paused = true);
    let most = starve(&mut shared, &[0], 10 * MILLISECOND, SECOND / 4);
    assert!(most <= STEP_REQUESTS + 2 * VOLUMES, "one step took on {most} writes");
    let open = admitted(&shared) - before - shared.answers().iter().sum::<usize>();
    assert!((NODE_COMMANDS..3 * NODE_COMMANDS / 2).contains(&open), "{open} writes are in progress");
}

/// Bugs 2861 and 2863. The followers have time to spare, and would get the same queue.
#[test]
fn an_overloaded_leader_serves_every_volume_alike_and_stays() {
    let mut shared = flooded();
    let elections = shared.cluster.elections();
    starve(&mut shared, &[0], 20 * MILLISECOND, 4 * SECOND);
    assert_eq!((shared.cluster.elections(), shared.cluster.report(0).slowness), (elections, None));
    let answers = shared.answers();
    let (least, most) = (answers.iter().min().unwrap(), answers.iter().max().unwrap());
    assert!(*least > 0 && 2 * most < 3 * least, "the volumes got {answers:?}");
}

/// Bug 2863.
#[test]
fn three_nodes_that_are_all_late_repeat_no_entry_and_elect_nobody() {
    let mut cluster = Cluster::with_data(4);
    let mut load = Load::new((0..4).map(|chunk| Client::writer(chunk, 4 * WRITE_BYTES).scattered()));
    let counts = |cluster: &Cluster| (cluster.elections(), cluster.counters(0).entries_resent);
    load.run(&mut cluster, SECOND);
    let before = counts(&cluster);
    for delay in [30, 250] {
        cluster.machines.iter().for_each(|machine| machine.host.delay(delay * MILLISECOND));
        load.run(&mut cluster, 10 * SECOND);
        assert_eq!(counts(&cluster), before, "at {delay} ms");
    }
    cluster.world.heal_net();
    load.finish(&mut cluster);
    cluster.check();
}
