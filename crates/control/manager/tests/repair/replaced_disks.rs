//! Nodes that return with another disk.

use parvol_api::HeartbeatReply;
use parvol_types::NodeId;

use crate::world::{self, Disk, REPAIR_WAIT, World};
use crate::{A_WHILE, ask, assert_says, assert_whole, with_volume};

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
fn status_says_what_a_chunk_needs_when_a_node_is_lost_during_a_rebuild_on_the_same_node() {
    let (mut world, rebuilt) = (with_volume(3, 1), NodeId(2));
    world.copying = false;
    let old = world.wipe(2);
    world.settle();
    world.node(3).up = false;
    world.pass(A_WHILE);
    let successor = world.cluster.node_spec(rebuilt, 0).unwrap().assignments[0].replica;
    let trust = |world: &mut World| {
        world.decide(|cluster, now| cluster.trust_new_disk(now, rebuilt)).unwrap();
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

    let old = std::mem::replace(&mut world.node(2).disk, new);
    let beat = world.heartbeat(rebuilt);
    ask(&mut world, &beat);
    assert_says(&world, "run `parvol node trust 2 --new-disk` if the old disk has not served");
    // Bug 701: this word says only that no disk was restored.
    world.decide(|cluster, now| cluster.trust(now, rebuilt)).unwrap();
    assert_eq!(world.cluster.node_spec(rebuilt, 0).unwrap().assignments[0].vouched_successor, None);
    assert_eq!(trust(&mut world), Some(successor));

    // Bug 702: with the lost node, the old disk would be a majority that lacks every write from now on.
    let new = std::mem::replace(&mut world.node(2).disk, old);
    (world.node(1).up, world.node(3).up) = (false, true);
    [2, 3].into_iter().for_each(|id| world.node(id).untrusted = true);
    world.pass(A_WHILE);
    assert_says(&world, &format!("waiting for node 1, or for disk {:016x} of node 2", new.id.0));
    assert_eq!(
        world.cluster.node_spec(rebuilt, 0).unwrap().assignments[0].vouched_successor,
        Some(successor)
    );
}

/// Bug 590.
#[test]
fn no_member_is_written_off_on_the_last_report_of_a_node_that_failed_with_it() {
    let mut world = with_volume(3, 6);
    let (old, moves) = (world.wipe(2), world.moves);
    world.node(3).up = false;
    world.pass(std::time::Duration::from_secs(1));
    world.node(2).disk = old;
    world.pass(A_WHILE);
    assert_eq!(world.moves, moves);
}

/// Bug 1065.
#[test]
fn a_silent_member_that_its_leader_lists_as_in_sync_counts_only_if_it_is_reached() {
    for is_reached in [false, true] {
        let mut world = with_volume(3, 1);
        let leader = world.chunks("db")[0].leader.unwrap();
        let mut beat = world.heartbeat(leader);
        let [wiped, silent] = [0, 1].map(|next| (leader.0 + next) % 3 + 1);
        beat.report.reachable_peers.retain(|peer| is_reached || peer.0 != silent);
        world.wipe(wiped);
        let empty = world.heartbeat(parvol_types::NodeId(wiped));
        for second in 0..10 {
            world.now = world.now + std::time::Duration::from_secs(1);
            [&empty, &beat].into_iter().for_each(|beat| _ = crate::ask(&mut world, beat));
            assert_eq!(
                !world.cluster.repair(world.now).is_empty(),
                is_reached && second >= 8,
                "at {second} s"
            );
        }
    }
}
