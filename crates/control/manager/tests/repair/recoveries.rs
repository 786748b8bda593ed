//! Repair from records that were rebuilt from one node.

use parvol_api::AdminState;
use parvol_manager::cluster::Policy;
use parvol_types::{NodeId, ReplicaId};

use crate::world::{REPAIR_WAIT, World};
use crate::{A_WHILE, assert_whole, with_volume};

fn target(world: &World, node: NodeId) -> Vec<ReplicaId> {
    world.nodes[&node].disk.replicas.values().next().unwrap().target.voters.clone()
}

#[test]
fn a_removed_voter_that_a_recovery_names_is_replaced() {
    assert_a_removed_voter_is_replaced(with_volume(5, 1));
}

#[test]
fn a_removed_voter_that_a_recovery_names_does_not_count_as_its_leaders_one_copy() {
    let mut world = World::with_policy(5, Policy { copies_per_node: 1, ..Policy::default() });
    world.create("db", 1).unwrap();
    world.settle();
    assert_a_removed_voter_is_replaced(world);
}

fn assert_a_removed_voter_is_replaced(mut world: World) {
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let old = founders[0].node;
    world.node(old.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    let successor = target(&world, founders[1].node)[2];

    // Its log has the successor as a learner, and it never had the orders for that move.
    (world.node(old.0).up, world.may_refuse) = (true, true);
    world.recover_from(old, 1, [&founders[..], &[successor]].concat());
    world.pass(A_WHILE);
    assert_whole(&world);
}

#[test]
fn a_voter_whose_disk_a_recovery_did_not_know_is_not_taken_for_lost() {
    let mut world = with_volume(4, 1);
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let [leader, deaf, drained] = [0, 1, 2].map(|at| founders[at].node);
    let unchanged = world.node(deaf.0).disk.clone();
    world.decide(|cluster, _| cluster.set_admin_state(drained, AdminState::Drain)).unwrap();
    world.settle();
    world.node(drained.0).up = false;

    // Its log has the end of the move, and it never had the orders for it.
    world.node(deaf.0).disk = unchanged;
    world.recover_from(deaf, 1, target(&world, leader));
    world.pass(A_WHILE);
    assert_whole(&world);
}

#[test]
fn a_replaced_member_that_returns_during_a_recovery_is_destroyed_once_the_record_is_verified() {
    let mut world = with_volume(4, 1);
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let [leader, _, replaced] = [0, 1, 2].map(|at| founders[at].node);
    world.node(replaced.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    world.node(replaced.0).up = true;
    world.recover_from(leader, 1, target(&world, leader));
    let removals = |world: &World| world.cluster.node_spec(replaced, 0).unwrap().removals.len();
    assert_eq!(removals(&world), 0);
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    assert_eq!(removals(&world), 1);
}
