//! Lost nodes, replaced disks and drains.

mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{AdminState, Health, Heartbeat, HeartbeatReply, NodeState, Rejection};
use parvol_manager::cluster::Policy;
use parvol_types::limits::{GIB, MIB};
use parvol_types::{ClusterId, DiskId, Incarnation, NodeId, ReplicaId, TrustId};
use rand::{Rng, SeedableRng};
use world::{Disk, REPAIR_WAIT, World};

const A_WHILE: Duration = Duration::from_secs(10);

fn with_volume(nodes: u32, chunks: u64) -> World {
    let mut world = World::new(nodes);
    world.create("db", chunks).unwrap();
    world.settle();
    world
}

#[track_caller]
fn assert_whole(world: &World) {
    let status = world.status();
    assert_eq!((status.health, status.chunks.moving), (Health::Ok, 0), "{:?}", status.problems);
    let held: usize = world.nodes.values().filter(|node| node.up).map(|node| node.disk.replicas.len()).sum();
    assert_eq!(held, 3 * status.chunks.total, "replicas leaked");
}

#[track_caller]
fn assert_says(world: &World, words: &str) {
    let problems = world.status().problems;
    assert!(problems.iter().any(|problem| problem.contains(words)), "{problems:?}");
}

#[test]
fn a_dead_node_is_rebuilt_after_the_wait_and_not_before() {
    let mut world = with_volume(6, 60);
    world.node(2).up = false;
    world.pass(A_WHILE);
    assert_eq!((world.moves, world.status().chunks.degraded), (0, 30));
    assert_says(&world, "Node 2 has been down for 10s; its 30 replicas will be rebuilt elsewhere in 50s");
    world.pass(REPAIR_WAIT);
    assert_whole(&world);
    world.node(2).up = true;
    world.settle();
    assert_whole(&world);
    assert!(world.node(2).disk.replicas.len() >= 28, "it did not get its share back");
}

#[test]
fn copies_are_bounded_per_node_and_come_from_many() {
    let mut world = with_volume(10, 300);
    (world.node(1).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let mut sending = BTreeMap::<_, usize>::new();
    for chunk in world.chunks("db").iter().filter(|chunk| !chunk.leaving.is_empty()) {
        *sending.entry(chunk.leader).or_default() += 1;
    }
    assert_eq!(sending.len(), 9);
    assert!(sending.values().all(|&count| count <= Policy::default().copies_per_node), "{sending:?}");
}

#[test]
fn a_drained_node_hands_over_its_leaderships_so_that_all_others_send() {
    let mut world = with_volume(10, 300);
    world.copying = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    let led = world.chunks("db").iter().filter(|chunk| chunk.leader == Some(NodeId(1))).count();
    assert!(led <= Policy::default().copies_per_node, "it still leads {led} chunks");
}

#[test]
fn an_empty_node_is_filled_from_many_at_once_and_repair_does_not_wait_for_that() {
    let mut world = with_volume(10, 300);
    world.copying = false;
    world.add(11, world::location(11, None), 4000 * GIB);
    world.settle();
    let incoming =
        |world: &World| world.chunks("db").iter().filter(|it| it.replicas.contains(&NodeId(11))).count();
    assert_eq!(incoming(&world), 8);
    world.node(1).up = false;
    world.pass(REPAIR_WAIT);
    assert!((9..=12).contains(&incoming(&world)), "it receives {} copies", incoming(&world));
}

#[test]
fn chunks_with_two_copies_go_before_a_drain() {
    let mut world = with_volume(8, 400);
    (world.node(1).up, world.copying) = (false, false);
    world.now = world.now + REPAIR_WAIT;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(2), AdminState::Drain)).unwrap();
    world.settle();
    let leaving: Vec<_> = world.chunks("db").into_iter().flat_map(|chunk| chunk.leaving).collect();
    assert!(!leaving.is_empty() && leaving.iter().all(|&node| node == NodeId(1)), "{leaving:?}");
}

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
fn an_empty_disk_is_refilled_at_once_with_new_members() {
    let mut world = with_volume(3, 20);
    world.wipe(2);
    world.settle();
    assert_whole(&world);
    assert!(world.node(2).disk.replicas.values().all(|held| held.replica.serial == 4));
}

#[test]
fn an_old_disk_that_returns_resurrects_nothing() {
    for copying in [true, false] {
        let mut world = with_volume(3, 20);
        world.copying = copying;
        let old = world.wipe(2);
        let serials = |disk: &Disk| disk.replicas.values().map(|held| held.replica.serial).collect();
        let first: Vec<_> = serials(&old);
        world.settle();
        world.node(2).disk = old;
        world.round();
        world.copying = true;
        world.settle();
        assert_whole(&world);
        let expected = if copying { vec![5; 20] } else { first };
        assert_eq!(serials(&world.node(2).disk), expected, "a member that still votes is kept, and no other");
    }
}

#[test]
fn nodes_started_without_their_disks_lose_nothing_once_the_disks_are_back() {
    let mut world = with_volume(3, 5);
    let disks = [1, 2, 3].map(|id| world.wipe(id));
    world.pass(REPAIR_WAIT);
    assert_says(&world, "one of the old disks must come back");
    (1..).zip(disks).for_each(|(id, disk)| world.node(id).disk = disk);
    world.settle();
    assert_whole(&world);
    assert_eq!(world.moves, 0);
}

#[test]
fn a_chunk_without_a_majority_is_left_alone_and_explained() {
    let mut world = with_volume(6, 1);
    let [a, b, _] = world.chunks("db")[0].replicas[..] else { panic!() };
    (world.node(a.0).up, world.node(b.0).up) = (false, false);
    world.pass(REPAIR_WAIT);
    assert_eq!((world.moves, world.status().health), (0, Health::Unavailable));
    assert_says(
        &world,
        &format!("Chunk db/0 is stalled without a majority, waiting for node {a} and node {b}."),
    );

    let node = world.node(b.0);
    (node.up, node.untrusted, node.trust) = (true, true, TrustId(99));
    world.settle();
    assert_says(&world, &format!("start node {a}, or run `parvol node trust --without {a}`"));
    assert_eq!(world.status().waiting[0].untrusted, [b]);
    assert_eq!(world.cluster.trust(world.now, a), Err(Rejection::NodeDown(a)));
    world.decide(|cluster, now| cluster.trust(now, b)).unwrap();
    assert_eq!(world.cluster.node_spec(b, 0).unwrap().trusted, Some(TrustId(99)));
    world.node(b.0).trust = TrustId(100);
    world.settle();
    assert_eq!(world.cluster.node_spec(b, 0).unwrap().trusted, None);
}

#[test]
fn nodes_are_drained_and_removed_while_three_remain() {
    let mut world = with_volume(5, 50);
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    assert_eq!(world.cluster.node_view(world.now, NodeId(1)).unwrap().state, NodeState::Drained);
    world.node(2).up = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(2), AdminState::Leave)).unwrap();
    world.pass(A_WHILE);
    assert_whole(&world);
    assert_eq!(world.status().nodes.total, 4);
    assert_eq!(
        world.cluster.set_admin_state(NodeId(3), AdminState::Drain),
        Err(Rejection::Indispensable(NodeId(3)))
    );
}

#[test]
fn strangers_are_turned_away() {
    let mut world = with_volume(3, 1);
    let mut foreign = world.heartbeat(NodeId(1));
    foreign.report.cluster = Some(ClusterId(8));
    assert_eq!(world.cluster.admit(world.now, &foreign), Err(Rejection::ForeignDisk(NodeId(1))));
    let twin = world::heartbeat(NodeId(1), world::location(9, None), DiskId(999));
    assert_eq!(
        ask_until_answered(&mut world, &twin),
        HeartbeatReply::Duplicate(world::location(1, None).address)
    );
}

fn ask(world: &mut World, beat: &Heartbeat) -> HeartbeatReply {
    world.decide(|cluster, now| cluster.admit(now, beat)).unwrap();
    world.cluster.hear(world.now, beat.clone())
}

/// Reports as a starting node does, while the other nodes go on.
fn ask_until_answered(world: &mut World, beat: &Heartbeat) -> HeartbeatReply {
    let beat = Heartbeat { incarnation: Incarnation(world.now.nanos + 2), ..beat.clone() };
    for _ in 0..50 {
        match ask(world, &beat) {
            HeartbeatReply::Wait(_) => world.pass(Duration::from_millis(200)),
            heard => return heard,
        }
    }
    panic!("it waits for ever");
}

/// A clone of node 1 and a blank disk with its id, both at another address.
fn duplicates_of_node_1(world: &mut World) -> [Heartbeat; 2] {
    [world.node(1).disk.id, DiskId(999)].map(|disk| {
        let mut beat = world::heartbeat(NodeId(1), world::location(9, None), disk);
        (beat.report.trust, beat.incarnation) = (TrustId(999), Incarnation(disk.0 + 100));
        beat
    })
}

#[test]
fn a_duplicate_is_not_accepted_because_the_manager_has_missed_the_node() {
    let mut world = with_volume(3, 1);
    let address = world::location(1, None).address;
    for duplicate in duplicates_of_node_1(&mut world) {
        // The manager is paused again and again, and each time hears the duplicate first.
        for _ in 0..5 {
            world.now = world.now + A_WHILE;
            assert_eq!(ask(&mut world, &duplicate), HeartbeatReply::Wait(address));
        }
        world.pass(Duration::from_millis(200));
        assert_eq!(ask(&mut world, &duplicate), HeartbeatReply::Duplicate(address));

        // Only the node's peers reach it.
        world.node(1).cut_off = true;
        world.pass(A_WHILE);
        assert_eq!(ask_until_answered(&mut world, &duplicate), HeartbeatReply::Duplicate(address));
        world.node(1).cut_off = false;
    }
}

#[test]
fn a_copy_of_a_disk_is_refused_while_another_runs_or_once_another_has_run() {
    let (mut world, id) = (World::new(3), NodeId(1));
    let (disk, first) = (world.node(1).disk.id, world.node(1).trust);
    let mut hear = |disk, trust, place, is_running| {
        let mut beat = world::heartbeat(id, world::location(place, None), disk);
        beat.report.trust = trust;
        world.node(1).up = is_running;
        world.pass(Duration::from_secs(1));
        ask_until_answered(&mut world, &beat)
    };
    let (second, other_disk) = (TrustId(2222), DiskId(3333));
    assert_eq!(hear(disk, second, 9, true), HeartbeatReply::Duplicate(world::location(1, None).address));
    assert!(matches!(hear(disk, second, 9, false), HeartbeatReply::Current(_)));
    assert_eq!(hear(disk, first, 1, false), HeartbeatReply::Superseded);
    // Running on another disk in between neither hides that, nor counts against the latest copy.
    assert!(matches!(hear(other_disk, TrustId(4444), 1, false), HeartbeatReply::Current(_)));
    assert_eq!(hear(disk, first, 1, false), HeartbeatReply::Superseded);
    assert!(matches!(hear(disk, second, 1, false), HeartbeatReply::Current(_)));
}

/// The world checks every order on the way. Disks are swapped only while the others hold all the data.
#[test]
fn any_run_of_faults_ends_whole() {
    for seed in 0..1500 {
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let count = random.random_range(3..=7);
        let mut world = with_volume(count, 12);
        let (victim, mut shelf) = (random.random_range(1..=count), Vec::new());
        for _ in 0..60 {
            let id = random.random_range(1..=count);
            let admin_state = [AdminState::Serve, AdminState::Drain][random.random_range(0..2)];
            match random.random_range(0..10) {
                0 | 1 => world.node(id).up ^= true,
                2 => world.copying ^= true,
                3 => world.now = world.now + REPAIR_WAIT,
                4 => drop(world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), admin_state))),
                5 => shelf.push(world.wipe(victim)),
                6 if !shelf.is_empty() => {
                    let position = random.random_range(0..shelf.len());
                    std::mem::swap(&mut shelf[position], &mut world.node(victim).disk);
                }
                _ => _ = world.round(),
            }
        }
        world.copying = true;
        for id in 1..=count {
            world.node(id).up = true;
            world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), AdminState::Serve)).unwrap();
        }
        world.pass(REPAIR_WAIT);
        println!("seed {seed}");
        assert_whole(&world);
    }
}

fn state_of(world: &World, id: u32) -> NodeState {
    world.cluster.node_view(world.now, NodeId(id)).unwrap().state
}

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
fn status_says_what_a_chunk_needs_when_a_node_is_lost_during_a_rebuild_on_the_same_node() {
    let (mut world, rebuilt) = (with_volume(3, 1), NodeId(2));
    world.copying = false;
    let old = world.wipe(2);
    world.settle();
    world.node(3).up = false;
    world.pass(A_WHILE);
    let successor = world.cluster.node_spec(rebuilt, 0).unwrap().assignments[0].replica;
    let trust = |world: &mut World| {
        world.decide(|cluster, now| cluster.trust(now, rebuilt)).unwrap();
        world.cluster.node_spec(NodeId(1), 0).unwrap().assignments[0].vouched_successor
    };
    assert_says(&world, &format!("waiting for node 3, or for disk {:016x} of node 2", old.id.0));
    assert_eq!(trust(&mut world), None);

    let report_promotion = |world: &mut World| {
        let mut beat = world.heartbeat(NodeId(1));
        beat.report.replicas[0].leading = None;
        let newest = &mut beat.report.replicas[0].newest;
        (newest.voter_serial, newest.is_replacing) = (successor.serial, true);
        assert!(matches!(ask(world, &beat), HeartbeatReply::Current(_)));
    };
    // Only the new disk has the promotion, and node 1 has gone on to a later term without it.
    let mut beat = world.heartbeat(rebuilt);
    let report = &mut beat.report.replicas[0];
    (report.term.0, report.newest.voter_serial, report.newest.is_replacing) = (0, successor.serial, true);
    ask(&mut world, &beat);
    assert_eq!(trust(&mut world), None);

    let new = std::mem::replace(&mut world.node(2).disk, old);
    let on_old_disk = world::heartbeat(rebuilt, world::location(2, None), world.node(2).disk.id);
    assert!(matches!(ask(&mut world, &on_old_disk), HeartbeatReply::Current(_)));
    report_promotion(&mut world);
    assert_says(&world, &format!("waiting for node 3, or for disk {:016x} of node 2", new.id.0));
    assert_eq!(trust(&mut world), None);

    world.node(2).disk = new;
    let beat = world.heartbeat(rebuilt);
    ask(&mut world, &beat);
    assert_says(&world, "run `parvol node trust 2` if the old disk has not served");
    assert_eq!(trust(&mut world), Some(successor));

    // With the lost node, the old disk would be a majority that lacks every write from now on.
    assert_eq!(ask(&mut world, &on_old_disk), HeartbeatReply::Superseded);
}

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
