//! Processes that claim to be a node and are not.

use std::time::Duration;

use parvol_api::{Heartbeat, HeartbeatReply, Rejection};
use parvol_types::{ClusterId, DiskId, Incarnation, NodeId, TrustId};

use crate::world::{self, World};
use crate::{A_WHILE, ask, with_volume};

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

/// Bug 802.
#[test]
fn a_late_heartbeat_of_a_dead_process_does_not_get_the_moved_node_refused() {
    let mut world = with_volume(3, 1);
    let (late, [moved, _]) = (world.heartbeat(NodeId(1)), duplicates_of_node_1(&mut world));
    world.node(1).up = false;
    assert!(matches!(ask(&mut world, &moved), HeartbeatReply::Wait(_)));
    world.pass(Duration::from_secs(1));
    ask(&mut world, &late);
    // It might be from a node that runs and gets no replies, so the watch begins again.
    for _ in 0..25 {
        assert!(matches!(ask(&mut world, &moved), HeartbeatReply::Wait(_)));
        world.pass(Duration::from_millis(200));
    }
    assert!(matches!(ask_until_answered(&mut world, &moved), HeartbeatReply::Current(_)));
}

/// Bug 802. A peer of 0.2.0 lists every node as reachable when it starts.
#[test]
fn the_first_reports_of_peers_that_keep_starting_do_not_get_a_moved_node_refused() {
    let mut world = with_volume(3, 1);
    let [moved, _] = duplicates_of_node_1(&mut world);
    let first_reports = [2, 3].map(|peer| world.heartbeat(NodeId(peer)));
    world.node(1).up = false;
    for (run, report) in (10..60).zip(first_reports.iter().cycle()) {
        world.now = world.now + Duration::from_millis(200);
        ask(&mut world, &Heartbeat { incarnation: Incarnation(run), ..report.clone() });
        assert!(matches!(ask(&mut world, &moved), HeartbeatReply::Wait(_)));
    }
    assert!(matches!(ask_until_answered(&mut world, &moved), HeartbeatReply::Current(_)));
}
