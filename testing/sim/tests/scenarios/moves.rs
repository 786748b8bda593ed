//! Drains, repairs and balancing come to an end (C13).

use std::time::Duration;

use parvol_io::virt::Latency;
use parvol_sim::{Fault, Plan, Simulation};
use parvol_types::limits::MIB;
use parvol_types::{ChunkId, NodeId, Range};

use crate::common::{CHUNK, LONG, Outcome, PAGE, VOLUME, cut};

#[test]
fn a_drained_node_and_a_lost_one_end_up_with_nothing_to_hold() -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 5, volumes: vec![6], ..Plan::plain(1) })?;
    cluster.burst(500);
    cluster.demand_answers()?;
    cluster.inflict(Fault::Drain, NodeId(1));
    cluster.inflict(Fault::Lose, NodeId(2));
    cluster.burst(500);
    cluster.demand("the drain", |cluster| cluster.report(NodeId(1)).unwrap().replicas.is_empty())?;
    cluster.audit()
}

#[test]
fn a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer() -> Outcome {
    (0..2).try_for_each(|mute| drain_beside_a_follower_that_cannot_call(1, mute))
}

/// Bug 1902. About one seed in 25 shows it, so a change of timing hides it from some but not from all.
#[test]
#[should_panic(expected = "a write waited")]
fn known_issue_a_drain_beside_a_follower_that_cannot_call_holds_up_a_write() {
    (2..400).for_each(|seed| drain_beside_a_follower_that_cannot_call(seed, 1).unwrap());
}

fn drain_beside_a_follower_that_cannot_call(seed: u64, mute: usize) -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 4, volumes: vec![1], ..Plan::plain(seed) })?;
    cluster.demand_answers()?;
    cluster.run_for(LONG)?;
    let mut holders: Vec<NodeId> =
        (1..=4).map(NodeId).filter(|&node| cluster.group(node, CHUNK).is_some()).collect();
    holders.sort_by_key(|&node| cluster.group(node, CHUNK).unwrap().is_serving());
    let leader = holders[2];
    cluster.host(holders[mute]).block_calls(true);
    cluster.inflict(Fault::Drain, leader);
    for _ in 0..20 {
        cluster.run_for(Duration::from_secs(1))?;
        cluster.write(VOLUME, PAGE)?;
        assert!(cluster.run_until(Duration::from_secs(2), |cluster| cluster.is_idle())?, "a write waited");
    }
    assert!(cluster.group(leader, CHUNK).is_none_or(|group| !group.is_leader()));
    Ok(())
}

#[test]
fn a_move_across_a_cut_link_holds_up_no_other() -> Outcome {
    for other in (2..=6).map(NodeId) {
        let mut plan = Plan { nodes: 6, volumes: vec![24], ..Plan::plain(1) };
        plan.policy.copies_per_node = 1;
        let mut cluster = Simulation::start(plan)?;
        cluster.demand("every leader", |cluster| cluster.is_whole())?;
        cut(&cluster, NodeId(1), other);
        cluster.inflict(Fault::Drain, NodeId(1));
        let is_drained = |cluster: &mut Simulation| cluster.report(NodeId(1)).unwrap().replicas.is_empty();
        assert!(cluster.run_until(4 * LONG, is_drained)?, "the drain never ended beside node {other}");
    }
    Ok(())
}

#[test]
fn a_leader_that_is_drained_hands_over_although_slow_writes_never_stop() -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 4, volumes: vec![1], ..Plan::plain(1) })?;
    cluster.demand_answers()?;
    cluster.run_for(LONG)?;
    let leads =
        |cluster: &Simulation, node| cluster.group(node, CHUNK).is_some_and(|group| group.is_leader());
    let leader = (1..=4).map(NodeId).find(|&node| leads(&cluster, node)).unwrap();
    for node in (1..=4).map(NodeId) {
        cluster.drive(node).set_latency(Latency::micros(400_000, 500_000));
    }
    cluster.inflict(Fault::Drain, leader);
    for write in 0..600 {
        cluster.write(VOLUME, Range::new(write % 64 * PAGE.len, PAGE.len))?;
        cluster.run_for(Duration::from_millis(50))?;
    }
    assert!(!leads(&cluster, leader));
    Ok(())
}

/// Each would take one of its node's few places for seconds, from copies that a majority depends on.
#[test]
fn copies_that_wait_for_their_turn_are_not_begun_to_a_node_that_is_gone() -> Outcome {
    let mut plan = Plan { volumes: vec![40], ..Plan::plain(1) };
    (plan.node.group.retain_entries, plan.node.copy_bytes_per_second) = (0, MIB);
    let mut cluster = Simulation::start(plan)?;
    cluster.demand_answers()?;
    cluster.inflict(Fault::Kill, NodeId(1));
    cluster.burst(2000);
    cluster.demand_answers()?;

    cluster.run_for(Duration::from_secs(1))?;
    cluster.burst(20);
    cluster.cure(Fault::Kill, NodeId(1));
    let is_resyncing = |cluster: &mut Simulation| {
        let mut groups = (0..40).filter_map(|index| cluster.group(NodeId(1), ChunkId { index, ..CHUNK }));
        groups.any(|group| group.is_receiving_resync())
    };
    cluster.demand("the first copies", is_resyncing)?;
    cluster.inflict(Fault::Kill, NodeId(1));
    assert!(cluster.run_until(Duration::from_secs(7), |cluster| cluster.busy_groups() == 0)?);
    Ok(())
}

/// In about every other run, some node has orders outstanding for as long as the repair lasts.
#[test]
fn the_simulator_does_not_take_a_long_repair_for_a_stall() -> Outcome {
    for seed in 0..32 {
        let control_pause = Duration::from_millis(400);
        let mut plan = Plan { nodes: 4, volumes: vec![400, 400], control_pause, ..Plan::plain(seed) };
        plan.policy.copies_per_node = 1;
        let mut cluster = Simulation::start(plan)?;
        cluster.demand("every leader", |cluster| cluster.is_whole())?;
        cluster.inflict(Fault::Kill, NodeId(1));
        cluster.run_for(Duration::from_secs(7))?;
        let began = cluster.now();
        cluster.demand_node_spec_reconciled(NodeId(1))?;
        if cluster.now() - began > 2 * LONG {
            return Ok(());
        }
    }
    panic!("no repair kept orders outstanding for a minute");
}

/// A node with members that are stuck under one leader is not failing, and has room once they are replaced.
#[test]
fn balancing_moves_no_replicas_back_behind_a_cut_link() {
    for (from, to) in [1, 3, 4, 5, 6]
        .into_iter()
        .flat_map(|from| [1, 3, 4].map(|to| (from, to)))
        .filter(|(from, to)| from != to)
    {
        let mut plan = Plan { nodes: 6, volumes: vec![5, 9, 1], ..Plan::plain(1) };
        plan.policy.rebalance = true;
        let mut cluster = Simulation::start(plan).unwrap();
        cluster.demand("every leader", |cluster| cluster.is_whole()).unwrap();
        cluster.host(NodeId(from)).cut_to(&cluster.host(NodeId(to)));
        cluster.inflict(Fault::Drain, NodeId(2));
        let generations = |cluster: &mut Simulation| {
            for _ in 0..12 {
                cluster.burst(20);
                cluster.run_for(Duration::from_secs(5)).unwrap();
            }
            let replicas = (1..=6).flat_map(|node| cluster.report(NodeId(node)).unwrap().replicas);
            replicas.map(|replica| replica.newest.generation).max()
        };
        assert_eq!(generations(&mut cluster), generations(&mut cluster), "replicas are still being moved");
    }
}

/// The faults beside which bug 1304 was seen. They do not show it here.
#[test]
fn an_idle_chunk_serves_while_it_moves_beside_a_node_that_cannot_call() -> Outcome {
    for (mute, drained) in [(0, 1), (1, 0), (1, 2), (2, 0)] {
        let (mut cluster, nodes) = crate::common::start::<4>(Plan::plain(1))?;
        cluster.host(nodes[mute]).block_calls(true);
        cluster.run_for(Duration::from_secs(2))?;
        cluster.inflict(Fault::StopManager, nodes[mute]);
        cluster.cure(Fault::StopManager, nodes[mute]);
        cluster.run_for(Duration::from_millis(50))?;
        cluster.inflict(Fault::Drain, nodes[drained]);
        for _ in 0..30 {
            cluster.run_for(Duration::from_millis(500))?;
            cluster.submit(VOLUME, parvol_client::Request::Read(PAGE))?;
            assert!(cluster.run_until(Duration::from_secs(6), |cluster| cluster.is_idle())?, "a read waited");
        }
    }
    Ok(())
}
