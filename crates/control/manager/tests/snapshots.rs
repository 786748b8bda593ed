//! What a manager decides about snapshots.

mod world;

use std::time::Duration;

use parvol_api::{
    Attach, CreateSnapshot, GATEWAY_SILENCE, GatewayReport, Owner, ReaderReport, Rejection, SnapshotState,
};
use parvol_types::limits::{MAX_SNAPSHOTS, SHOWN_READERS, TRANSACTION_BYTES};
use parvol_types::ownership::{OwnerQuery, SnapshotFailure};
use parvol_types::version::Program;
use parvol_types::{Epoch, NodeId, TimelineId};
use world::World;

fn request() -> CreateSnapshot {
    CreateSnapshot { name: "monday".into(), token: 2 }
}

/// The manager has just started, and has yet to hear from the owner.
fn with_an_owner() -> World {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    let owner = Owner { name: "ann".into(), token: 1, process: None };
    world.decide(|cluster, _| cluster.attach("db", &Attach { owner, force: false })).unwrap();
    world.pass(Duration::from_secs(1));
    world
}

/// Bug 350.
#[test]
fn a_new_manager_gives_the_owner_time_to_report_before_it_refuses_a_snapshot() {
    let ask =
        |world: &mut World| world.decide(|cluster, now| cluster.create_snapshot(now, "db", &request(), 0));
    let mut world = with_an_owner();
    assert_eq!(ask(&mut world), Err(Rejection::OwnerNotYetHeard));
    world.pass_slowly(GATEWAY_SILENCE);
    assert!(matches!(ask(&mut world), Err(Rejection::SnapshotOwnerSilent { .. })));
}

/// Bug 350.
#[test]
fn so_it_does_before_it_gives_up_one_that_is_being_taken() {
    let (mut earlier, mut world) = (with_an_owner(), with_an_owner());
    let report = GatewayReport { epoch: Epoch::new(1), ..GatewayReport::default() };
    let volume = earlier.cluster.lookup("db").unwrap();
    assert!(earlier.cluster.hear_gateway(earlier.now, volume, &report));
    world.decide(|_, _| earlier.cluster.create_snapshot(earlier.now, "db", &request(), 0)).unwrap();
    let is_under_way = |world: &mut World| {
        world.settle();
        let outcome = world.cluster.created_snapshot("db", &request());
        matches!(outcome, Err(Rejection::SnapshotUnderWay(_)))
    };
    assert!(is_under_way(&mut world));
    world.pass_slowly(GATEWAY_SILENCE);
    assert!(!is_under_way(&mut world));
}

/// Bug 805.
#[test]
fn the_snapshots_of_many_volumes_are_settled_in_transactions_that_fit() {
    const NAME_BYTES: usize = 64;
    let mut world = World::new(3);
    let volumes = Vec::from_iter((0..100).map(|number| format!("db{number}")));
    volumes.iter().for_each(|volume| world.create(volume, 1).unwrap());
    world.settle();
    // An attachment ends each snapshot before it is taken, and these nodes never report that they are rid of one.
    for listed in 1..=MAX_SNAPSHOTS {
        for volume in &volumes {
            let request = CreateSnapshot { name: "s".repeat(NAME_BYTES), token: listed as u64 };
            world.decide(|cluster, now| cluster.create_snapshot(now, volume, &request, 0)).unwrap();
            let owner = Owner { name: "ann".into(), token: 1, process: None };
            world.decide(|cluster, _| cluster.attach(volume, &Attach { owner, force: false })).unwrap();
            let id = world.cluster.lookup(volume).unwrap();
            world.decide(|cluster, _| Ok(cluster.release(id, cluster.latest_epoch(id).unwrap()))).unwrap();
        }
        let mut left = volumes.len();
        while left > 0 {
            let changes = world.cluster.repair(world.now);
            let name_bytes = changes.len() * listed * NAME_BYTES;
            assert!((1..=TRANSACTION_BYTES).contains(&name_bytes), "the names alone take {name_bytes} bytes");
            left -= changes.len();
            world.decide(|_, _| Ok(changes)).unwrap();
        }
    }
}

/// Bug 1121. An owner that is restored with its memory may freeze some chunks in each of its lives, and then stops.
#[test]
fn a_snapshot_that_no_owner_has_reported_is_given_up_although_every_chunk_has_it() {
    let mut world = with_an_owner();
    let (volume, epoch) = (world.cluster.lookup("db").unwrap(), Epoch::new(1));
    assert!(world.cluster.hear_gateway(world.now, volume, &GatewayReport { epoch, ..Default::default() }));
    world.decide(|cluster, now| cluster.create_snapshot(now, "db", &request(), 0)).unwrap();
    let snapshot = world.cluster.wanted_snapshot(volume, epoch).unwrap();
    world.now = world.now + 2 * GATEWAY_SILENCE;
    for node in (1..=3).map(NodeId) {
        let mut beat = world.heartbeat(node);
        beat.report.replicas[0].leading.iter_mut().for_each(|leader| leader.snapshots.push((snapshot, 0)));
        world.cluster.hear(world.now, beat);
    }
    world.plan(&mut Default::default());
    world.settle();
    let state = world.cluster.created_snapshot("db", &request()).map(|it| it.state);
    assert_eq!(state, Err(Rejection::SnapshotFailed(SnapshotFailure::OwnerLost)));
}

/// The metadata has the snapshot as ready, and the nodes still have it as being taken.
fn with_a_snapshot_just_taken() -> World {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.decide(|cluster, now| cluster.create_snapshot(now, "db", &request(), 0)).unwrap();
    world.settle();
    let view = world.cluster.snapshot("db", "monday").unwrap();
    let query =
        OwnerQuery { epoch: Epoch::new(1), snapshot: Some((view.id, Ok(view.size))), ..Default::default() };
    world.decide(|cluster, _| Ok(cluster.finish_snapshot(view.volume_id, &query))).unwrap();
    world
}

#[track_caller]
fn assert_ready(world: &World, is_ready: bool) {
    let cluster = &world.cluster;
    let next = CreateSnapshot { name: "tuesday".into(), token: 3 };
    let signs = [
        cluster.created_snapshot("db", &request()).is_ok(),
        cluster.snapshot("db", "monday").unwrap().state == SnapshotState::Ready,
        cluster.all_snapshots()[0].state == SnapshotState::Ready,
        cluster.create_snapshot(world.now, "db", &next, 0).is_ok(),
        !cluster.volume_view(world.now, "db").unwrap().has_unstored_change,
    ];
    assert_eq!(signs, [is_ready; 5]);
}

/// Bug 1541.
#[test]
fn no_manager_calls_a_snapshot_ready_before_two_nodes_have_stored_that() {
    for manager_changes in [false, true] {
        let mut world = with_a_snapshot_just_taken();
        if manager_changes {
            world.restart_manager();
            world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
        }
        for node in (1..=3).map(NodeId) {
            let mut beat = world.heartbeat(node);
            beat.report.replicas[0].newest.volume_bytes = world.cluster.all_snapshots()[0].size;
            world.cluster.hear(world.now, beat);
        }
        for node in (1..=2).map(NodeId) {
            assert_ready(&world, false);
            world.reconcile(node);
            world.report(node);
        }
        assert_ready(&world, true);
    }
}

/// Bug 1543.
#[test]
fn a_node_that_had_no_room_for_the_list_of_snapshots_does_not_count() {
    let mut world = with_a_snapshot_just_taken();
    for (node, may_lack_record) in [(1, false), (2, true), (2, false)] {
        assert_ready(&world, false);
        world.reconcile(NodeId(node));
        let mut beat = world.heartbeat(NodeId(node));
        beat.report.replicas[0].marks.may_lack_record = may_lack_record;
        world.cluster.hear(world.now, beat);
    }
    assert_ready(&world, true);
}

/// Bug 1547.
#[test]
fn a_new_manager_knows_that_the_epoch_of_a_snapshot_had_no_owner() {
    let mut world = with_a_snapshot_just_taken();
    let last_owned = |world: &World| world.cluster.volume_view(world.now, "db").unwrap().last_owned_epoch;
    assert_eq!(last_owned(&world), Some(Epoch::default()));
    world.restart_manager();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
    assert_eq!(last_owned(&world), Some(Epoch::default()), "the epoch passes for another owner's");
}

/// A rename is refused wherever a rollback is, and these nodes need no snapshots for it.
fn rename(world: &World) -> Result<(), Rejection> {
    world.cluster.rename(world.now, "db", Default::default(), "other").map(drop)
}

/// Bug 2823.
#[test]
fn a_new_manager_gives_readers_time_to_report() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    assert_eq!(rename(&world), Ok(()), "no reader is older than the manager that made the volume");
    world.restart_manager();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(7)))).unwrap();
    world.settle();
    assert_eq!(rename(&world), Err(Rejection::ReadersNotYetHeard));
    world.pass_slowly(GATEWAY_SILENCE);
    assert_eq!(rename(&world), Ok(()));
}

/// Bug 2823.
#[test]
fn a_reader_of_the_volume_counts_although_readers_of_snapshots_fill_the_list() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    let volume = world.cluster.lookup("db").unwrap();
    for token in 0..=SHOWN_READERS as u64 {
        let name = if token < SHOWN_READERS as u64 { "host (@monday)" } else { "export" };
        let report = ReaderReport { name: name.into(), token, program: Program::OWN };
        world.cluster.hear_reader(world.now, volume, &report);
    }
    assert_eq!(rename(&world), Err(Rejection::HasReader { volume: "db".into(), reader: "export".into() }));
}
