//! What an owner hands on through the nodes reaches a manager in time, and outlasts the metadata (C8, C16).

use std::time::Duration;

use parvol_client::State;
use parvol_types::watermark::{HANDOVER_WAIT, Handover, RELAY_AFTER, RELAY_EVERY};
use parvol_types::{ChunkId, Epoch, VolumeId};

use crate::cluster::Cluster;
use crate::first_page_of_each;
use crate::full_and_failed::idle;

/// Each of so many machines is in one chunk. Two more are in all.
const CHUNKS: u32 = 12;

fn wide_volume() -> Cluster {
    let mut cluster = Cluster::with_leaders(CHUNKS, 1024);
    cluster.write(first_page_of_each(CHUNKS.into()));
    cluster
}

fn relay(cluster: &mut Cluster, is_last: bool) {
    let (now, handover) = (cluster.gateway_clock(), cluster.volume.handover(is_last).unwrap());
    cluster.volume.relay(now, &mut cluster.net, handover);
    cluster.volume.step(now, &mut cluster.net);
}

/// Plays a manager that names this owner, and that only this machine reaches. Gives what it has been sent.
fn hear(cluster: &mut Cluster, at: usize, owner: u64) -> Vec<Handover> {
    let node = cluster.machines[at].running.as_mut().unwrap();
    let handovers = node.call(|node, _| node.take_handovers());
    node.call(move |node, net| node.on_relayed(net, &[(VolumeId(1), Epoch::new(owner))]));
    handovers.into_iter().map(|(_, handover)| handover).collect()
}

/// The owner relays as one without a manager does. Gives whether all that it knows got there within the limit.
fn is_heard_through(cluster: &mut Cluster, at: usize, limit: Duration) -> bool {
    let whole = cluster.volume.handover(false).unwrap();
    (0..limit.div_duration_f64(RELAY_EVERY) as u32).any(|_| {
        relay(cluster, false);
        cluster.run_within(RELAY_EVERY, |cluster| hear(cluster, at, 1).contains(&whole))
    })
}

/// Bug 2380.
#[test]
fn an_owner_finds_the_one_node_that_relays_before_a_takeover_stops_waiting() {
    for (only, is_cut_off_from_others) in [(0, false), (6, false), (11, false), (6, true), (11, true)] {
        let mut cluster = wide_volume();
        let others = cluster.machines.iter().enumerate().filter(|it| it.0 != only && is_cut_off_from_others);
        others.for_each(|(_, machine)| cluster.gateway().cut_to(&machine.host));
        assert!(is_heard_through(&mut cluster, only, HANDOVER_WAIT - RELAY_AFTER), "machine {only}");
    }
}

#[test]
fn it_then_troubles_no_further_nodes_and_finds_another_when_that_one_fails() {
    let mut cluster = wide_volume();
    assert!(is_heard_through(&mut cluster, 6, HANDOVER_WAIT));
    // No node is left with anything of the first round.
    cluster.run_within(RELAY_EVERY, |cluster| {
        (0..cluster.machines.len()).for_each(|at| drop(hear(cluster, at, 1)));
        false
    });
    relay(&mut cluster, false);
    cluster.run_within(RELAY_EVERY, |_| false);
    let asked = (0..cluster.machines.len()).filter(|&at| !hear(&mut cluster, at, 1).is_empty());
    let asked = Vec::from_iter(asked);
    assert_eq!(asked.len(), 3);

    let other = (0..).find(|at| !asked.contains(at)).unwrap();
    assert!(is_heard_through(&mut cluster, other, HANDOVER_WAIT));
}

#[test]
fn any_node_that_reaches_a_manager_tells_it_of_a_takeover() {
    let mut cluster = wide_volume();
    relay(&mut cluster, false);
    assert!(cluster.run_within(RELAY_EVERY, |cluster| {
        hear(cluster, 6, 2);
        cluster.volume.state() == State::Fenced { by: Epoch::new(2) }
    }));
}

/// The owner has left, and every node has just said that it has the last handover.
fn after_the_last_handover() -> (Cluster, Handover) {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.write(first_page_of_each(2));
    relay(&mut cluster, true);
    cluster.run_until(|cluster| {
        (0..3).for_each(|at| drop(hear(cluster, at, 1)));
        cluster.volume.has_relayed()
    });
    let last = cluster.volume.handover(true).unwrap();
    (cluster, last)
}

fn cut_power(cluster: &mut Cluster) {
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
}

/// Bug 2381.
#[test]
fn the_last_handover_outlasts_a_power_cut_of_every_node() {
    let (mut cluster, last) = after_the_last_handover();
    for _ in 0..2 {
        cut_power(&mut cluster);
        (0..3).for_each(|at| assert_eq!(hear(&mut cluster, at, 1), std::slice::from_ref(&last)));
    }
}

#[test]
fn a_node_drops_it_with_the_volumes_last_replica() {
    let (mut cluster, last) = after_the_last_handover();
    for (index, kept) in [(0, vec![last]), (1, vec![])] {
        let mut node_spec = cluster.node_spec(0, &cluster.layout()).unwrap();
        let replica = node_spec.assignments.drain(..).next().unwrap().replica;
        node_spec.removals.push((ChunkId { volume: VolumeId(1), index }, replica));
        cluster.reconcile(0, node_spec);
        idle(&mut cluster, 1);
        cluster.has_manager = false;
        cut_power(&mut cluster);
        assert_eq!(hear(&mut cluster, 0, 1), kept);
    }
}

/// It would keep out those of all real owners.
#[test]
fn and_when_a_manager_does_not_believe_its_epoch() {
    let (mut cluster, last) = after_the_last_handover();
    cut_power(&mut cluster);
    assert_eq!(hear(&mut cluster, 0, 0), [last]);
    idle(&mut cluster, 1);
    cut_power(&mut cluster);
    assert_eq!(hear(&mut cluster, 0, 1), []);
}
