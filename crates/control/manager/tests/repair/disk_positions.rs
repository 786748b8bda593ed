//! The manager keeps and stores how far each disk had got (bug 1466).

use std::time::Duration;

use parvol_api::{Heartbeat, Rejection};
use parvol_manager::cluster::Change;
use parvol_types::control::JournalSpan;
use parvol_types::lineage::{DiskPosition, Lineage};
use parvol_types::{NodeId, TrustId};

use crate::world::World;
use crate::{ask, assert_says, with_volume};

const B: NodeId = NodeId(2);
const FIRST_RUN: TrustId = TrustId(1000);

/// Node 2 reports that its first run has got this far.
fn report_position(world: &mut World, journal: u64) -> DiskPosition {
    let position = DiskPosition { generation: 0, run: FIRST_RUN, journal };
    report(world, Lineage { running: Some(FIRST_RUN), ..Lineage::default() }, Some(position), journal);
    position
}

/// It starts on a disk on which the first run ended there, and whose journal has since gone far beyond.
fn start_from(world: &mut World, end: u64) {
    (world.node(B.0).trust, world.node(B.0).untrusted) = (TrustId(2000 + end), true);
    report(world, Lineage { ended: vec![(FIRST_RUN, end)], ..Lineage::default() }, None, 9000);
}

fn report(world: &mut World, lineage: Lineage, position: Option<DiskPosition>, durable: u64) {
    let mut beat: Heartbeat = world.heartbeat(B);
    beat.report.store.journal = Some(JournalSpan { opened_at: durable, durable, opened_revision: 0 });
    beat.report.store.lineage = Some((lineage, position));
    (0..2).for_each(|_| _ = ask(world, &beat));
}

/// Lets a second pass, and plans.
fn tick(world: &mut World) {
    world.now = world.now + Duration::from_secs(1);
    [1, 3].into_iter().for_each(|id| _ = ask(world, &world.heartbeat(NodeId(id))));
    while !world.cluster.repair(world.now).is_empty() {
        world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    }
}

fn stored_positions(world: &World) -> usize {
    world.stored.iter().filter(|it| matches!(it, Change::Position(..))).count()
}

#[test]
fn a_new_manager_knows_how_far_a_disk_had_got_when_its_node_fell_silent() {
    for (end, refusal) in [(500, None), (499, Some(Rejection::OlderCopy(B)))] {
        let mut world = with_volume(3, 1);
        let position = report_position(&mut world, 500);
        (0..4).for_each(|_| tick(&mut world));
        world.restart_manager();
        let layout = world.cluster.attachment(world.now, parvol_types::VolumeId(1)).unwrap().layout;
        assert_eq!(layout.positions, [(B, world.heartbeat(B).report.disk, position)]);
        start_from(&mut world, end);
        assert_eq!(world.cluster.trust(world.now, B).err(), refusal);
        assert_eq!(world.cluster.node_spec(B, 0).unwrap().trusted.reached, Some(position));
    }
}

/// Bug 2562.
#[test]
#[should_panic(expected = "the older copy passes for current")]
fn known_issue_a_new_manager_has_forgotten_the_last_seconds() {
    let mut world = with_volume(3, 1);
    for second in 1..=6 {
        report_position(&mut world, 100 * second);
        tick(&mut world);
    }
    world.restart_manager();
    start_from(&mut world, 100);
    let refusal = world.cluster.trust(world.now, B).err();
    assert_eq!(refusal, Some(Rejection::OlderCopy(B)), "the older copy passes for current");
}

#[test]
fn the_position_of_a_node_that_runs_is_stored_now_and_then_and_only_if_it_has_moved() {
    let mut world = with_volume(3, 1);
    for second in 1..=60 {
        report_position(&mut world, 100 * second.min(25));
        tick(&mut world);
    }
    assert_eq!(stored_positions(&world), 3);
    world.restart_manager();
    start_from(&mut world, 2499);
    assert_eq!(world.cluster.trust(world.now, B), Err(Rejection::OlderCopy(B)));
}

#[test]
fn a_node_that_its_peers_have_shown_to_be_old_is_advised_accept_loss() {
    let mut world = with_volume(3, 1);
    (world.node(1).up, world.node(B.0).untrusted) = (false, true);
    world.pass(Duration::from_secs(10));
    report(&mut world, Lineage { is_older_copy: true, ..Lineage::after(0) }, None, 7);
    assert_eq!(world.cluster.trust(world.now, B), Err(Rejection::OlderCopy(B)));
    assert_says(&world, "`parvol node trust --without 1 --accept-loss`");
    world.decide(|cluster, now| cluster.accept_loss(now, B)).unwrap();
}
