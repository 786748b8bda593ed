//! Copies of disks that start at new addresses while the originals are cut off (bug 703).

use std::time::Duration;

use parvol_api::{Heartbeat, HeartbeatReply};
use parvol_manager::cluster::Survey;
use parvol_types::control::{Inventory, NodeAddress, NodeReport};
use parvol_types::version::Level;
use parvol_types::{Incarnation, NodeId, TrustId};

use crate::world::{self, World};
use crate::{A_WHILE, ask, assert_says, with_volume};

fn without_any_node() -> World {
    let mut world = with_volume(3, 1);
    (1..=3).for_each(|id| world.node(id).up = false);
    world.pass(A_WHILE);
    world
}

/// Whether a copy of the node's disk is accepted within 10 s.
fn accepts_copy(world: &mut World, id: u32) -> bool {
    accepts(world, &heartbeat_of_copy(world, id))
}

fn heartbeat_of_copy(world: &World, id: u32) -> Heartbeat {
    let mut beat = world.heartbeat(NodeId(id));
    beat.location = world::location(id + 10, None);
    (beat.report.trust, beat.incarnation) = (TrustId(999), Incarnation(999));
    (beat.report.replicas[0].untrusted, beat.report.replicas[0].leading) = (true, None);
    beat
}

fn accepts(world: &mut World, beat: &Heartbeat) -> bool {
    (0..50).any(|_| {
        world.pass(Duration::from_millis(200));
        let reply = ask(world, beat);
        if reply == HeartbeatReply::SendInventory {
            world.cluster.hear_inventory(world.now, &inventory_of(world, beat));
        }
        !matches!(reply, HeartbeatReply::Wait(_) | HeartbeatReply::SendInventory)
    })
}

#[test]
fn the_second_copy_of_a_chunks_disks_waits_for_the_operator() {
    let mut world = without_any_node();
    assert!(accepts_copy(&mut world, 1));
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
    assert_says(&world, "run `parvol node trust 2` if nothing runs at the old address");
    world.decide(|cluster, now| cluster.trust(now, NodeId(2))).unwrap();
    assert!(accepts_copy(&mut world, 2));
    assert!(!accepts_copy(&mut world, 3));
}

/// Bug 1070: the originals may have started again where the manager does not hear them.
#[test]
fn a_clean_stop_does_not_prove_a_move() {
    let mut world = without_any_node();
    for id in 1..=3 {
        let mut last = world.heartbeat(NodeId(id));
        last.is_last = true;
        ask(&mut world, &last);
    }
    assert!(accepts_copy(&mut world, 1));
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
    assert_says(&world, "run `parvol node trust 2` if nothing runs at the old address");
    world.decide(|cluster, now| cluster.trust(now, NodeId(2))).unwrap();
    assert!(accepts_copy(&mut world, 2));
}

/// Bug 1071.
#[test]
fn the_originals_last_report_does_not_speak_for_the_first_copy() {
    let mut world = without_any_node();
    let only_changes = Heartbeat { since: Some(1), ..heartbeat_of_copy(&world, 1) };
    assert!(accepts(&mut world, &only_changes));
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
}

/// Bug 1240.
#[test]
fn an_empty_disk_does_not_clear_the_way_for_a_copy() {
    let mut world = without_any_node();
    for id in 1..=3 {
        let mut empty = heartbeat_of_copy(&world, id);
        (empty.report.disk.0, empty.report.trust) = (900 + u64::from(id), TrustId(998));
        (empty.incarnation, empty.report.replicas) = (Incarnation(998), Vec::new());
        assert!(accepts(&mut world, &empty) && accepts(&mut world, &empty));
    }
    assert!(!accepts_copy(&mut world, 1) && !accepts_copy(&mut world, 2), "a copy was accepted");
    assert_says(&world, "run `parvol node trust 2` if nothing runs at the old address");
    world.decide(|cluster, now| cluster.trust(now, NodeId(2))).unwrap();
    assert!(accepts_copy(&mut world, 2));
    let original = world.heartbeat(NodeId(3));
    assert!(accepts(&mut world, &original));
}

/// Bug 1240. The copy is older than the volume, and is about to make its replica again, empty.
#[test]
fn a_copy_without_the_replica_does_not_count_as_voting() {
    let mut world = without_any_node();
    let mut early = heartbeat_of_copy(&world, 1);
    early.report.replicas.clear();
    assert!(accepts(&mut world, &early) && accepts(&mut world, &early));
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
}

#[test]
fn a_new_manager_remembers_the_first_copy() {
    let mut world = without_any_node();
    assert!(accepts_copy(&mut world, 1));
    world.restart_manager();
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
}

#[test]
fn the_second_may_move_once_the_first_votes_again() {
    let mut world = without_any_node();
    assert!(accepts_copy(&mut world, 1));
    let mut beat = world.heartbeat(NodeId(1));
    (beat.location, beat.report.trust, beat.incarnation) =
        (world::location(11, None), TrustId(999), Incarnation(999));
    (0..2).for_each(|_| _ = ask(&mut world, &beat));
    world.restart_manager();
    assert!(accepts_copy(&mut world, 2));
}

/// The sender's disk has stored the originals' addresses, its own among them.
fn inventory_of(world: &World, beat: &Heartbeat) -> Inventory {
    let report =
        NodeReport { cluster: Some(world.cluster.id()), level: Level::NEWEST, ..beat.report.clone() };
    let peers = world.nodes.iter().map(|(&node, it)| NodeAddress { node, address: it.location.address });
    Inventory { report, peers: peers.collect(), ..world.inventory(beat.report.node) }
}

fn recover_from_copies(world: &mut World, copies: &[u32]) {
    let mut survey = Survey::default();
    for &id in copies {
        let beat = heartbeat_of_copy(world, id);
        survey.insert(beat.location.clone(), inventory_of(world, &beat));
    }
    world.recover(&survey);
}

/// Bug 1120.
#[test]
fn a_recovery_between_two_copies_does_not_admit_the_second() {
    let mut world = without_any_node();
    assert!(accepts_copy(&mut world, 1));
    recover_from_copies(&mut world, &[1]);
    assert!(!accepts_copy(&mut world, 2), "a second copy was accepted");
    world.decide(|cluster, now| cluster.trust(now, NodeId(2))).unwrap();
    assert!(accepts_copy(&mut world, 2));
}

/// Bug 1120.
#[test]
fn nor_does_it_admit_the_copies_that_report_to_it() {
    let mut world = without_any_node();
    recover_from_copies(&mut world, &[1, 2, 3]);
    for id in 1..=3 {
        assert!(!accepts_copy(&mut world, id), "the recovery accepted a copy");
        assert_says(&world, &format!("run `parvol node trust {id}` if nothing runs at the old address"));
        world.decide(|cluster, now| cluster.trust(now, NodeId(id))).unwrap();
        assert!(accepts_copy(&mut world, id));
    }
}

/// Bug 1540. Empty disks have run at the copies' addresses, and node 4 was told of those.
#[test]
fn what_a_peer_was_told_admits_no_copy_during_a_recovery_or_after_it() {
    for reporting in [&[1, 2, 3][..], &[1], &[]] {
        let mut world = without_any_node();
        world.add(4, world::location(4, None), 1 << 40);
        world.settle();
        let (beat, mut survey) = (world.heartbeat(NodeId(4)), Survey::default());
        let mut latest = inventory_of(&world, &beat);
        latest.peers[..3]
            .iter_mut()
            .for_each(|it| it.address = world::location(it.node.0 + 10, None).address);
        survey.insert(beat.location, latest);
        for &id in reporting {
            let beat = heartbeat_of_copy(&world, id);
            survey.insert(beat.location.clone(), inventory_of(&world, &beat));
        }
        world.recover(&survey);
        for id in 1..=3 {
            assert!(!accepts_copy(&mut world, id), "copy {id} was accepted after {reporting:?} had reported");
        }
        world.decide(|cluster, now| cluster.trust(now, NodeId(3))).unwrap();
        assert!(accepts_copy(&mut world, 3));
    }
}

/// Only node 4, which holds nothing, has reported to the recovery.
fn recovered_without_the_volume() -> World {
    let mut world = without_any_node();
    world.add(4, world::location(4, None), 1 << 40);
    world.settle();
    let (beat, mut survey) = (world.heartbeat(NodeId(4)), Survey::default());
    survey.insert(beat.location.clone(), inventory_of(&world, &beat));
    world.recover(&survey);
    world
}

/// Bug 1600.
#[test]
fn a_copy_with_an_unknown_volume_waits_whichever_disk_was_admitted_before_it() {
    for (original_ran, spare_ran) in [(true, false), (false, true), (true, true)] {
        let mut world = recovered_without_the_volume();
        let mut copy = heartbeat_of_copy(&world, 1);
        let mut versions = vec![copy.report.version];
        if original_ran {
            let original = world.heartbeat(NodeId(1));
            assert!(accepts(&mut world, &original));
            versions.push(world.cluster.version());
        }
        if spare_ran {
            let mut empty = copy.clone();
            (empty.report.disk.0, empty.report.trust) = (901, TrustId(998));
            (empty.incarnation, empty.report.replicas) = (Incarnation(998), Vec::new());
            assert!(accepts(&mut world, &empty) && accepts(&mut world, &empty));
        }
        for version in versions {
            (copy.report.version, copy.report.trust.0) = (version, copy.report.trust.0 + 1);
            assert!(!accepts(&mut world, &copy), "a copy was accepted ({original_ran}, {spare_ran})");
        }
        world.decide(|cluster, now| cluster.trust(now, NodeId(1))).unwrap();
        assert!(accepts(&mut world, &copy));
    }
}

#[test]
fn a_waiting_copy_does_not_make_the_original_repeat_its_inventory() {
    let mut world = recovered_without_the_volume();
    let (original, copy) = (world.heartbeat(NodeId(1)), heartbeat_of_copy(&world, 1));
    assert_eq!(ask(&mut world, &original), HeartbeatReply::SendInventory);
    for beat in [&original, &copy] {
        world.cluster.hear_inventory(world.now, &inventory_of(&world, beat));
    }
    assert!(matches!(ask(&mut world, &original), HeartbeatReply::Current(_)));
}
