//! The period that a trust will start is stored before the operator's word (bug 1126).

use parvol_manager::cluster::Survey;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::version::Level;
use parvol_types::vouch::period_after;
use parvol_types::{NodeId, Term, TrustId};

use crate::world::World;
use crate::{ask, with_volume};

/// The node's replicas report this term, and no leader.
fn report(world: &mut World, id: u32, term: Term) {
    let mut beat = world.heartbeat(NodeId(id));
    beat.report.replicas.iter_mut().for_each(|it| (it.term, it.leading) = (term, None));
    ask(world, &beat);
}

/// The node restarts in term 1, as do the others, and is trusted. Gives the period that each of its replicas starts.
fn restart_and_trust(world: &mut World, id: u32, run: u64) -> Vec<Term> {
    (world.node(id).trust, world.node(id).untrusted) = (TrustId(run), true);
    (1..=3).for_each(|id| report(world, id, Term(1)));
    while !world.cluster.reserve_periods(world.now, NodeId(id)).is_empty() {
        world.decide(|cluster, now| Ok(cluster.reserve_periods(now, NodeId(id)))).unwrap();
    }
    world.decide(|cluster, now| cluster.trust(now, NodeId(id))).unwrap();
    let node_spec = world.cluster.node_spec(NodeId(id), 0).unwrap();
    let withheld = node_spec.trusted.floors.iter().map(|it| it.1);
    node_spec.assignments.iter().map(|it| it.floor).chain(withheld).map(period_after).collect()
}

#[test]
fn a_disk_that_has_forgotten_a_trust_starts_a_later_period_although_no_leader_reported_that_one() {
    let mut world = with_volume(3, TRANSACTION_OPS as u64 + 10);
    let first = restart_and_trust(&mut world, 2, 1000);
    world.restart_manager();
    let second = restart_and_trust(&mut world, 2, 1001);
    assert_eq!(second.len(), TRANSACTION_OPS + 10);
    assert!(first.iter().zip(&second).all(|(first, second)| first < second), "two trusts start one period");
}

#[test]
fn a_recovery_of_the_metadata_finds_that_period() {
    let mut world = with_volume(3, 1);
    let first = restart_and_trust(&mut world, 2, 1000);
    // Only the trusted node gets its node spec.
    let mut survey = Survey::default();
    for id in (1..=3).map(NodeId) {
        let mut inventory = world.inventory(id);
        (inventory.report.replicas[0].term, inventory.report.replicas[0].leading) = (Term(1), None);
        inventory.report.level = Level::NEWEST;
        if id == NodeId(2) {
            inventory.replicas[0].record =
                world.cluster.node_spec(id, 0).unwrap().assignments.remove(0).record;
        }
        survey.insert(world.nodes[&id].location.clone(), inventory);
    }
    world.nodes.values_mut().for_each(|node| node.untrusted = true);
    world.recover(&survey);
    world.settle();
    let second = restart_and_trust(&mut world, 3, 1001);
    assert!(second.len() == 1 && first < second, "two trusts start one period");
}

#[test]
fn a_chunk_that_serves_without_the_trust_enters_its_period_all_the_same() {
    let mut world = with_volume(3, 1);
    let reserved = restart_and_trust(&mut world, 2, 1000)[0];
    let mut beats = (1..=3).map(|id| world.heartbeat(NodeId(id)));
    let mut leader = beats.find(|it| it.report.replicas[0].leading.is_some()).unwrap();
    leader.report.replicas[0].term = Term(2);
    ask(&mut world, &leader);
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    assert_eq!(world.cluster.node_spec(NodeId(1), 0).unwrap().assignments[0].floor, reserved);
}
