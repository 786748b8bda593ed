//! Late requests and old records, around a volume that is being filled.

mod world;

use parvol_api::{Attach, BeginFill, Create, FillProgress, Owner, Rejection};
use parvol_types::limits::GIB;
use parvol_types::{Epoch, NodeId, TimelineId, VolumeId};
use world::World;

fn begin(world: &mut World, token: u64, resumes: Option<VolumeId>) -> Result<(), Rejection> {
    let volume = Create { name: "db".into(), size: 4 * GIB, chunk_size: 4 * GIB, token, wrapped_key: None };
    let request = BeginFill { volume, source: "a backup".into(), contents: 1, resumes };
    world.decide(|cluster, now| cluster.begin_fill(now, &request))?;
    world.settle();
    Ok(())
}

fn attach(world: &mut World, token: u64) -> Result<Epoch, Rejection> {
    let request = Attach { owner: Owner { name: token.to_string(), token, process: None }, force: true };
    world.decide(|cluster, _| cluster.attach("db", &request))?;
    Ok(world.cluster.latest_epoch(world.cluster.lookup("db")?).unwrap())
}

fn end(world: &mut World, id: VolumeId, token: u64, epoch: Epoch) -> Result<(), Rejection> {
    world
        .decide(|cluster, _| cluster.note_fill(id, FillProgress { token, epoch, filled_bytes: 4 * GIB }))
        .map(drop)
}

#[test]
fn no_late_request_ends_a_fill_or_begins_it_again() {
    let mut world = World::new(3);
    begin(&mut world, 1, None).unwrap();
    let (id, taken_over) = (world.cluster.lookup("db").unwrap(), Err(Rejection::FillTakenOver("db".into())));
    assert_eq!(end(&mut world, id, 1, Epoch::default()), taken_over, "it has not attached");
    let first = attach(&mut world, 1).unwrap();
    begin(&mut world, 2, Some(id)).unwrap();
    assert_eq!(end(&mut world, id, 1, first), taken_over);
    let second = attach(&mut world, 2).unwrap();
    begin(&mut world, 1, None).unwrap();
    assert!(matches!(attach(&mut world, 1), Err(Rejection::Unfilled { .. })));
    end(&mut world, id, 2, second).unwrap();
    end(&mut world, id, 2, second).unwrap();
    assert_eq!(begin(&mut world, 2, Some(id)), Err(Rejection::NameTaken("db".into())));
    // Bug 1542.
    assert_eq!(attach(&mut world, 3), Err(Rejection::Unconfirmed), "no node has stored the end");
    begin(&mut world, 1, None).unwrap();
    attach(&mut world, 3).unwrap();
    world.decide(|cluster, _| cluster.delete("db", true)).unwrap();
    assert_eq!(begin(&mut world, 2, Some(id)), Err(Rejection::VolumeGone));
    assert_eq!(begin(&mut world, 1, None), Err(Rejection::TokenUsed));
}

#[test]
fn a_fill_is_not_resumed_over_an_owner_that_the_metadata_lacks() {
    let mut world = World::new(3);
    begin(&mut world, 1, None).unwrap();
    let (id, epoch) = (world.cluster.lookup("db").unwrap(), attach(&mut world, 1).unwrap());
    let mut heartbeat = world.heartbeat(NodeId(1));
    heartbeat.report.replicas[0].newest.epoch = epoch.next();
    world.cluster.hear(world.now, heartbeat);
    begin(&mut world, 2, Some(id)).unwrap();
    for token in [2, 3] {
        assert_eq!(attach(&mut world, token), Err(Rejection::FillUnknown("db".into())));
    }
    let warnings = world.status().warnings.join(" ");
    assert!(warnings.contains("volume salvage") && !warnings.contains("repeat that command"), "{warnings}");
    assert!(matches!(world.decide(|cluster, _| cluster.delete("db", false)), Err(Rejection::Owned { .. })));
}

/// Bug 1542.
#[test]
fn a_new_manager_attaches_a_filled_volume_only_if_the_nodes_have_stored_its_end() {
    for is_stored in [false, true] {
        let mut world = World::new(3);
        world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(8)))).unwrap();
        begin(&mut world, 1, None).unwrap();
        let (id, epoch) = (world.cluster.lookup("db").unwrap(), attach(&mut world, 1).unwrap());
        end(&mut world, id, 1, epoch).unwrap();
        if is_stored {
            world.settle();
        }
        world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
        for node in (1..=3).map(NodeId) {
            let mut beat = world.heartbeat(node);
            beat.report.replicas[0].newest.volume_bytes = 4 * GIB;
            world.cluster.hear(world.now, beat);
        }
        assert_eq!(attach(&mut world, 2).err(), (!is_stored).then_some(Rejection::Unconfirmed));
    }
}

/// Bug 1601.
#[test]
fn only_the_command_that_ended_a_fill_can_repeat_that_after_an_attach() {
    let mut world = World::new(3);
    begin(&mut world, 1, None).unwrap();
    let (id, first) = (world.cluster.lookup("db").unwrap(), attach(&mut world, 1).unwrap());
    begin(&mut world, 2, Some(id)).unwrap();
    let second = attach(&mut world, 2).unwrap();
    end(&mut world, id, 2, second).unwrap();
    world.settle();
    attach(&mut world, 3).unwrap();
    world.restart_manager();
    assert_eq!(end(&mut world, id, 2, second), Ok(()), "a finished fill is refused");
    assert_eq!(end(&mut world, id, 1, first), Err(Rejection::FillTakenOver("db".into())));
}
