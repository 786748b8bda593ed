//! The manager keeps and stores how far each disk had got (bug 1466).

use std::time::Duration;

use parvol_api::{Heartbeat, Rejection};
use parvol_manager::cluster::Change;
use parvol_types::control::JournalSpan;
use parvol_types::lineage::{DiskPosition, Lineage};
use parvol_types::version::Level;
use parvol_types::{NodeId, TrustId, VolumeId};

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

/// Gives how many records that has written.
fn store_positions(world: &mut World) -> usize {
    let changes = world.cluster.store_positions(None).concat();
    world.decide(|_, _| Ok(changes.clone())).unwrap();
    changes.len()
}

/// It has a volume on three nodes.
fn at_level(level: Level) -> World {
    let mut world = with_volume(3, 1);
    world.decide(|_, _| Ok(vec![Change::Level(level)])).unwrap();
    world
}

#[test]
fn a_new_manager_knows_how_far_a_disk_had_got() {
    for level in [Level::THIRD, Level::FOURTH] {
        for (end, refusal) in [(500, None), (499, Some(Rejection::OlderCopy(B)))] {
            let mut world = at_level(level);
            let position = report_position(&mut world, 500);
            store_positions(&mut world);
            world.restart_manager();
            assert_eq!(
                world.cluster.positions_under(VolumeId(1)),
                [(B, world.heartbeat(B).report.disk, position)]
            );
            start_from(&mut world, end);
            assert_eq!(world.cluster.trust(world.now, B).err(), refusal);
            assert_eq!(world.cluster.node_spec(B, 0).unwrap().trusted.reached, Some(position));
        }
    }
}

#[test]
fn a_position_is_stored_only_if_it_has_moved() {
    for level in [Level::THIRD, Level::FOURTH] {
        let mut world = at_level(level);
        let stored = (1..=60).map(|second| {
            report_position(&mut world, 100 * second.min(25));
            store_positions(&mut world)
        });
        assert_eq!(stored.sum::<usize>(), 25);
        world.restart_manager();
        assert_eq!(store_positions(&mut world), 0);
        start_from(&mut world, 2499);
        assert_eq!(world.cluster.trust(world.now, B), Err(Rejection::OlderCopy(B)));
    }
}

/// Bug 2463.
#[test]
fn a_gateway_is_told_only_of_stored_positions_unless_none_can_be_stored() {
    let mut world = with_volume(3, 1);
    let told =
        |world: &World| world.cluster.attachment(world.now, VolumeId(1)).unwrap().layout.positions[0].2;
    let stored = report_position(&mut world, 500);
    store_positions(&mut world);
    let latest = report_position(&mut world, 600);
    assert_eq!(told(&world), stored);
    world.cluster.note_unstorable_positions();
    assert_eq!(told(&world), latest);
}

/// Bug 2683.
#[test]
fn a_disk_is_not_forgotten_when_its_node_has_run_on_another() {
    for (level, has_new_manager) in [(Level::THIRD, false), (Level::FOURTH, true)] {
        let mut world = at_level(level);
        let position = report_position(&mut world, 500);
        store_positions(&mut world);
        let first = world.wipe(B.0);
        report_position(&mut world, 7);
        store_positions(&mut world);
        if has_new_manager {
            world.restart_manager();
        }
        world.node(B.0).disk = first;
        start_from(&mut world, 499);
        assert_eq!(world.cluster.trust(world.now, B), Err(Rejection::OlderCopy(B)));
        assert_eq!(world.cluster.node_spec(B, 0).unwrap().trusted.reached, Some(position));
    }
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
