//! Moves whose new member fails before the copy ends.

use parvol_api::NodeState;
use parvol_types::limits::GIB;
use parvol_types::{NodeId, ReplicaId};

use crate::world::{self, REPAIR_WAIT, World};
use crate::{A_WHILE, ask, assert_whole, state_of, with_volume};

#[test]
fn a_new_member_that_dies_midway_is_replaced_in_turn() {
    let mut world = with_volume(5, 1);
    let first = world.chunks("db")[0].replicas.clone();
    (world.node(first[0].0).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let joiner = *world.chunks("db")[0].replicas.iter().find(|node| !first.contains(node)).unwrap();
    world.node(joiner.0).up = false;
    world.pass(REPAIR_WAIT);
    assert_eq!(world.chunks("db")[0].leaving.len(), 2);
    world.copying = true;
    world.settle();
    assert_whole(&world);
}

/// Begins to move a replica of one of two chunks from the three nodes to a fourth.
fn moving_to_a_fourth_node() -> World {
    let mut world = with_volume(3, 2);
    world.copying = false;
    world.add(4, world::location(4, None), 4000 * GIB);
    world.settle();
    assert_eq!(world.moves, 1);
    world
}

#[test]
fn every_member_is_told_of_a_leaving_one_until_the_move_ends() {
    let mut world = moving_to_a_fourth_node();
    let told = |world: &World| {
        let assignments = (1..=4).flat_map(|id| world.cluster.node_spec(NodeId(id), 0).unwrap().assignments);
        assignments.flat_map(|it| it.leaving).map(|member| member.node).collect::<Vec<_>>()
    };
    let leaving = world.chunks("db").into_iter().flat_map(|chunk| chunk.leaving).next().unwrap();
    assert_eq!(told(&world), [leaving; 4]);
    world.copying = true;
    world.settle();
    assert_eq!(told(&world), []);
}

#[test]
fn a_healthy_replica_is_not_given_up_for_a_new_member_that_is_merely_down() {
    let mut world = moving_to_a_fourth_node();
    (world.node(4).up, world.copying) = (false, true);
    world.pass(REPAIR_WAIT);
    assert!(
        world
            .nodes
            .values()
            .take(3)
            .flat_map(|node| node.disk.replicas.values())
            .all(|held| held.replica.serial <= 3)
    );
    assert_whole(&world);
}

#[test]
fn a_copy_to_a_node_that_fills_up_goes_elsewhere() {
    let mut world = moving_to_a_fourth_node();
    world.node(4).full = true;
    world.add(5, world::location(5, None), 4000 * GIB);
    world.settle();
    assert!(world.chunks("db").iter().all(|chunk| !chunk.replicas.contains(&NodeId(4))));
}

#[test]
fn a_written_off_voter_is_reinstated_if_its_successor_dies_and_there_is_no_other_place() {
    let mut world = with_volume(4, 1);
    let first = world.chunks("db")[0].replicas.clone();
    (world.node(first[0].0).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let joiner = *world.chunks("db")[0].replicas.iter().find(|node| !first.contains(node)).unwrap();
    (world.node(first[0].0).up, world.node(joiner.0).up) = (true, false);
    world.pass(REPAIR_WAIT);
    let chunk = &world.chunks("db")[0];
    assert_eq!((&chunk.replicas, &chunk.in_sync), (&first, &first));

    // Had the group just finished the move, it would not take the voter back.
    let leader = chunk.leader.unwrap();
    world.node(joiner.0).up = true;
    world.settle();
    let mut beat = world.heartbeat(leader);
    let group = beat.report.replicas[0].leading.as_mut().unwrap();
    group.voters.retain(|voter| voter.node != first[0]);
    group.voters.push(ReplicaId { node: joiner, serial: 4 });
    (group.generation, group.in_sync) = (2, group.voters.clone());
    world.cluster.hear(world.now, beat);
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    let chunk = &world.chunks("db")[0];
    assert_eq!((&chunk.replicas, &chunk.leaving), (&chunk.in_sync, &vec![first[0]]));
}

#[test]
fn a_successor_on_an_avoided_node_is_kept_if_the_voter_was_reinstated_too_late() {
    let mut world = with_volume(4, 1);
    let first = world.chunks("db")[0].replicas.clone();
    (world.node(first[0].0).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let joiner = *world.chunks("db")[0].replicas.iter().find(|node| !first.contains(node)).unwrap();
    (world.node(first[0].0).up, world.node(first[0].0).full, world.node(joiner.0).hung) = (true, true, true);
    world.pass_slowly(2 * A_WHILE);
    let chunk = world.chunks("db").remove(0);
    assert_eq!((&chunk.replicas, &chunk.leaving), (&first, &vec![joiner]));
    assert_eq!(state_of(&world, joiner.0), NodeState::Failing);

    // The successor had recovered, and the group had finished the move before it heard of that target.
    world.node(joiner.0).hung = false;
    for generation in [2, 3] {
        let mut beat = world.heartbeat(chunk.leader.unwrap());
        let group = beat.report.replicas[0].leading.as_mut().unwrap();
        group.voters.retain(|voter| voter.node != first[0]);
        group.voters.push(ReplicaId { node: joiner, serial: 4 });
        (group.generation, group.in_sync) = (generation, group.voters.clone());
        world.cluster.hear(world.now, beat);
        world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    }
    let chunk = &world.chunks("db")[0];
    assert_eq!((&chunk.replicas, &chunk.leaving), (&chunk.in_sync, &vec![]), "the move did not end");
    assert_eq!(world.cluster.node_spec(first[0], 0).unwrap().removals.len(), 1);
    assert_eq!(state_of(&world, joiner.0), NodeState::Up);
}

#[test]
fn a_learner_is_not_destroyed_until_its_group_has_committed_a_target_without_it() {
    let mut world = with_volume(5, 1);
    let first = world.chunks("db")[0].replicas.clone();
    let joiner =
        |world: &World| *world.chunks("db")[0].replicas.iter().find(|it| !first.contains(it)).unwrap();
    (world.node(first[0].0).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let (learner, leader) = (joiner(&world), world.chunks("db")[0].leader.unwrap());
    let with_the_learner = world.heartbeat(leader);
    world.node(learner.0).cut_off = true;
    world.pass(REPAIR_WAIT);

    // Its successor fills up, which leaves its own disk as the only place. The leader has not had the
    // second target, so it may promote the learner at any moment and then remove the dead voter.
    let successor = joiner(&world);
    (world.node(successor.0).full, world.node(learner.0).cut_off) = (true, false);
    for beat in [world.heartbeat(successor), world.heartbeat(learner), with_the_learner] {
        ask(&mut world, &beat);
    }
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    assert_eq!(world.cluster.node_spec(learner, 0).unwrap().removals, []);

    world.settle();
    assert_eq!(joiner(&world), learner);
    world.copying = true;
    world.settle();
    assert_whole(&world);
}
