//! Nodes that report and do no work.

use std::time::Duration;

use parvol_api::{AdminState, Health, HeartbeatReply, NodeState};
use parvol_manager::cluster::Policy;
use parvol_types::NodeId;
use parvol_types::limits::{GIB, MIB};

use crate::world::{self, REPAIR_WAIT, World};
use crate::{A_WHILE, assert_says, assert_whole, state_of, with_volume};

#[test]
fn a_node_that_reports_and_does_no_work_is_named_avoided_and_replaced() {
    let mut world = with_volume(4, 12);
    world.node(2).hung = true;
    world.pass_slowly(2 * A_WHILE);
    assert_eq!((world.moves, state_of(&world, 2)), (0, NodeState::Failing));
    assert_says(&world, "Node 2 reports, but has 9 replicas out of sync");
    world.create("new", 8).unwrap();
    assert!(world.chunks("new").iter().all(|chunk| !chunk.replicas.contains(&NodeId(2))));

    world.pass_slowly(REPAIR_WAIT);
    assert_whole(&world);
    assert_eq!((world.moves, state_of(&world, 2)), (9, NodeState::Failing));

    // Each trial is called off, until the node works again.
    world.pass_slowly(20 * REPAIR_WAIT);
    assert!(world.moves > 9 && world.status().health == Health::Ok);
    world.node(2).hung = false;
    world.pass_slowly(11 * REPAIR_WAIT);
    assert_whole(&world);
    assert_eq!((state_of(&world, 2), world.node(2).disk.replicas.len()), (NodeState::Up, 15));
}

#[test]
fn an_avoided_node_is_tried_at_once_for_a_copy_that_has_no_other_place() {
    let mut world = with_volume(4, 12);
    world.node(2).hung = true;
    world.pass_slowly(REPAIR_WAIT + 2 * A_WHILE);
    assert_eq!((world.node(2).disk.replicas.len(), state_of(&world, 2)), (0, NodeState::Failing));
    world.node(1).up = false;
    world.pass_slowly(2 * REPAIR_WAIT);
    let moves = world.moves;
    world.pass_slowly(REPAIR_WAIT);
    assert_eq!(world.moves, moves, "a trial that fails is not repeated");

    world.node(2).hung = false;
    world.pass_slowly(A_WHILE);
    assert_whole(&world);
}

#[test]
fn an_avoided_node_is_not_tried_beyond_its_replica_limit() {
    let mut world = World::new(3);
    world.add(4, world::location(4, None), 16 * MIB);
    world.create("db", 80).unwrap();
    world.settle();
    world.node(1).up = false;
    world.pass_slowly(REPAIR_WAIT + 2 * A_WHILE);
    let replicas = |world: &World| world.cluster.node_views(world.now)[3].replicas;
    assert_eq!(replicas(&world), 32);
    world.node(4).hung = true;
    world.pass_slowly(3 * A_WHILE);
    assert_eq!((state_of(&world, 4), replicas(&world)), (NodeState::Failing, 32));
}

#[test]
fn the_members_of_a_replaced_disk_do_not_make_its_node_a_failing_one() {
    let mut world = with_volume(3, 12);
    world.node(2).hung = true;
    world.pass_slowly(2 * A_WHILE);
    world.node(2).hung = false;
    world.wipe(2);
    // The copies take long enough for the node to be judged again.
    world.copying = false;
    world.pass_slowly(2 * A_WHILE);
    assert_eq!(state_of(&world, 2), NodeState::Up);
    world.copying = true;
    world.pass_slowly(A_WHILE);
    assert_whole(&world);
}

#[test]
fn a_new_node_that_does_no_work_holds_up_no_repair_and_can_be_removed() {
    for is_removed in [false, true] {
        let mut world = with_volume(4, 24);
        world.add(5, world::location(5, None), 4000 * GIB);
        world.node(5).hung = true;
        world.settle();
        assert!(world.status().chunks.moving > 0);
        if is_removed {
            world.decide(|cluster, _| cluster.set_admin_state(NodeId(5), AdminState::Leave)).unwrap();
        }
        world.node(1).up = false;
        world.pass_slowly(REPAIR_WAIT + A_WHILE);
        assert_whole(&world);
        assert_eq!(state_of(&world, 5), if is_removed { NodeState::Removed } else { NodeState::Failing });
    }
}

#[test]
fn neither_slow_copies_nor_short_hangs_get_a_member_replaced() {
    let mut world = with_volume(5, 10);
    for _ in 0..10 {
        world.node(2).hung = true;
        world.pass_slowly(REPAIR_WAIT / 2);
        world.node(2).hung = false;
        world.pass_slowly(A_WHILE);
        assert_eq!((world.moves, state_of(&world, 2)), (0, NodeState::Up));
    }
    world.copying = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    let moves = world.moves;
    world.pass_slowly(3 * REPAIR_WAIT);
    assert_eq!(world.moves, moves);
}

#[test]
fn a_drain_that_has_no_other_place_tries_an_avoided_node_at_once() {
    let mut world = with_volume(4, 12);
    world.node(2).hung = true;
    world.pass_slowly(REPAIR_WAIT + 2 * A_WHILE);
    world.node(2).hung = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.pass_slowly(A_WHILE);
    assert_eq!((state_of(&world, 1), state_of(&world, 2)), (NodeState::Drained, NodeState::Up));
}

/// Four nodes, of which node 2 has just stopped working, with a `repair_wait` of 5 s.
fn with_a_useless_node_and_a_short_repair_wait() -> World {
    let mut world = World::new(0);
    let policy = Policy { repair_wait: A_WHILE / 2, copies_per_node: 16, ..Policy::default() };
    world.cluster = parvol_manager::cluster::Cluster::new(world.cluster.id(), policy, world.now);
    world.decide(|cluster, _| Ok(cluster.begin_timeline(parvol_types::TimelineId(1)))).unwrap();
    (1..=4).for_each(|id| world.add(id, world::location(id, None), 4000 * GIB));
    world.create("db", 8).unwrap();
    world.settle();
    world.node(2).hung = true;
    world
}

#[track_caller]
fn assert_emptied_and_named(world: &World) {
    assert_eq!(world.cluster.node_view(world.now, NodeId(2)).unwrap().replicas, 0);
    assert_eq!(state_of(world, 2), NodeState::Failing, "the useless node was not named");
}

#[test]
fn with_a_short_repair_wait_a_useless_node_is_named_before_it_is_emptied() {
    let mut world = with_a_useless_node_and_a_short_repair_wait();
    world.pass_slowly(A_WHILE);
    // Its next report comes just after its members have been stuck for long enough.
    world.node(2).cut_off = true;
    world.pass(Duration::from_secs(1));
    world.node(2).cut_off = false;
    world.pass_slowly(3 * A_WHILE);
    assert_emptied_and_named(&world);
}

#[test]
fn a_useless_node_that_was_restarted_is_named_before_it_is_emptied() {
    let mut world = with_a_useless_node_and_a_short_repair_wait();
    world.pass_slowly(A_WHILE / 2);
    world.restart(2);
    world.pass_slowly(2 * A_WHILE);
    assert_emptied_and_named(&world);
}

#[test]
fn a_useless_node_that_restarts_too_often_to_be_judged_is_emptied() {
    let mut world = with_a_useless_node_and_a_short_repair_wait();
    let is_emptied = |_| {
        world.restart(2);
        world.pass_slowly(A_WHILE / 2);
        world.node(2).disk.replicas.is_empty()
    };
    assert!((0..7).any(is_emptied));
}

#[test]
fn a_useless_node_that_keeps_restarting_is_avoided() {
    let mut world = World::new(4);
    world.create("db", 8).unwrap();
    world.settle();
    world.node(2).hung = true;
    for _ in 0..36 {
        world.restart(2);
        world.pass_slowly(A_WHILE / 2);
    }
    world.create("new", 8).unwrap();
    let is_avoided = world.chunks("new").iter().all(|chunk| !chunk.replicas.contains(&NodeId(2)));
    assert!(is_avoided, "the useless node was given new replicas");
}

/// Node 2 does no work, and restarts with this period for five minutes.
fn with_a_node_in_a_restart_loop(mut world: World, seconds: u64) -> World {
    world.node(2).hung = true;
    for _ in 0..300 / seconds {
        world.restart(2);
        world.pass_slowly(Duration::from_secs(seconds));
    }
    world
}

#[test]
fn restarts_that_do_not_help_stop_clearing_a_useless_node() {
    for seconds in [1, 5, 9, 15, 40] {
        for world in [with_volume(4, 8), with_a_useless_node_and_a_short_repair_wait()] {
            let mut world = with_a_node_in_a_restart_loop(world, seconds);
            let moves = world.moves;
            world.restart(2);
            world.pass_slowly(A_WHILE / 2);
            assert_emptied_and_named(&world);
            assert_eq!(world.moves, moves);
            assert_says(&world, "Restarts have not helped");
        }
    }
}

#[test]
fn a_node_that_restarts_did_not_help_returns_by_a_trial_or_with_a_new_disk() {
    for is_wiped in [false, true] {
        let mut world = with_a_node_in_a_restart_loop(with_volume(4, 8), 5);
        world.node(2).hung = false;
        if is_wiped {
            world.wipe(2);
        }
        world.restart(2);
        world.pass_slowly(if is_wiped { A_WHILE } else { 11 * REPAIR_WAIT });
        assert_eq!((state_of(&world, 2), world.node(2).disk.replicas.len()), (NodeState::Up, 6));

        // It has worked since, so a restart clears its next failure.
        world.node(2).hung = true;
        world.pass_slowly(REPAIR_WAIT + 2 * A_WHILE);
        assert_emptied_and_named(&world);
        world.restart(2);
        world.pass_slowly(A_WHILE / 2);
        assert_eq!(state_of(&world, 2), NodeState::Up);
    }
}

#[test]
fn rolling_restarts_make_no_sound_node_a_failing_one() {
    let mut world = with_volume(4, 8);
    for (id, starts) in [1, 2, 1, 2].into_iter().flat_map(|starts| (1..=4).map(move |id| (id, starts))) {
        world.node(id).up = false;
        world.pass_slowly(2 * A_WHILE);
        // It reports for some seconds before its replicas are in sync.
        (world.node(id).up, world.node(id).hung) = (true, true);
        for second in 0..8 * starts {
            if second % 8 == 0 {
                world.restart(id);
            }
            world.pass(Duration::from_secs(1));
            assert_eq!(state_of(&world, id), NodeState::Up);
        }
        world.node(id).hung = false;
        world.pass(Duration::from_secs(1));
    }
    assert_eq!(world.moves, 0);
}

#[test]
fn a_new_disk_gets_its_share_although_the_replicas_of_the_old_one_were_stuck() {
    let mut world = with_volume(4, 4);
    world.node(2).hung = true;
    world.pass_slowly(A_WHILE / 2);
    world.wipe(2);
    world.node(2).hung = false;
    // The repair is planned after the new disk is recorded, and stored after its first whole report.
    world.restart(2);
    let (report, reporter) = (world.heartbeat(NodeId(2)).report, &mut world.node(2).reporter);
    let beat = reporter.next(report);
    let beat = reporter.complete(beat);
    world.decide(|cluster, now| cluster.admit(now, &beat)).unwrap();
    let repair = world.cluster.repair(world.now);
    assert!(matches!((repair.len(), world.cluster.hear(world.now, beat)), (3, HeartbeatReply::Current(_))));
    world.decide(|_, _| Ok(repair.clone())).unwrap();
    world.pass_slowly(3 * A_WHILE);
    assert_whole(&world);
    assert_eq!(world.node(2).disk.replicas.len(), 3);
}

/// Bug 1546. The node leaves the replica out of its reports, and ignores its assignment.
#[test]
#[should_panic(expected = "stays on two copies")]
fn known_issue_a_replica_whose_state_makes_no_sense_is_not_rebuilt_on_its_disk() {
    let mut world = with_volume(3, 1);
    world.node(3).disk.replicas.clear();
    world.pass_slowly(3 * REPAIR_WAIT);
    assert_eq!(world.moves, 1, "the chunk stays on two copies");
}
