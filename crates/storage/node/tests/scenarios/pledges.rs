//! An owner's pledges save the witnesses' round trip, and a broken one stalls nothing for long (C7, C8).

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::resumes::Waiver;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::under_seeds;

/// Also gives the leader.
fn start(waiver: Option<Waiver>) -> (Cluster, usize) {
    let mut cluster = Cluster::start(1, |config| config.waiver = waiver);
    idle(&mut cluster, 3);
    write_one_by_one(&mut cluster, 10);
    let leader = (0..3).find(|&at| group(&cluster, at, 0).is_leader()).unwrap();
    (cluster, leader)
}

/// Returns how long each took, from the shortest to the longest.
fn write_one_by_one(cluster: &mut Cluster, count: u64) -> Vec<Duration> {
    let write = |page| {
        let began = cluster.world.now();
        cluster.write([page]);
        cluster.world.now() - began
    };
    let mut times = Vec::from_iter((0..count).map(write));
    times.sort();
    times
}

#[test]
fn a_lone_write_takes_about_as_long_as_in_the_waived_mode() {
    under_seeds(|| {
        let [safe, waived] =
            [None, Some(Waiver::Vmclock)].map(|it| write_one_by_one(&mut start(it).0, 401)[200]);
        assert!(safe < waived.mul_f64(1.2), "{safe:?} against {waived:?}");
    });
}

#[test]
fn none_waits_for_a_follower_that_pauses() {
    under_seeds(|| {
        let (mut cluster, leader) = start(None);
        cluster.machines[(leader + 1) % 3].is_paused = true;
        let longest = write_one_by_one(&mut cluster, 2_000).pop().unwrap();
        assert!(longest < SECOND / 20, "{longest:?}");
        cluster.read_back();
    });
}

/// A pledged write is lost on its way, and a long one takes its slot just as a follower dies.
#[test]
fn a_broken_pledge_beside_a_dead_follower_costs_an_election() {
    under_seeds(|| {
        let (mut cluster, leader) = start(None);
        let term = group(&cluster, leader, 0).term();
        // Scattered writes are pages, which are not soon repeated.
        (0..2_000).for_each(|it| cluster.write([it * 37 % 1_000]));
        cluster.kill((leader + 1) % 3);
        cluster.gateway().cut_large_packets_on_open_connections();
        let data = cluster.page(0);
        cluster.submit(Request::Write { offset: 0, data: data.clone() });
        cluster.submit(Request::Write { offset: 1024 * PAGE, data: data.repeat(32).into() });
        let began = cluster.world.now();
        assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
        println!("{:?}", cluster.world.now() - began);
        assert!(group(&cluster, leader, 0).term() > term, "no pledge was broken");
    });
}
