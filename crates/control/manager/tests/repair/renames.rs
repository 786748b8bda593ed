//! Metadata that may have a volume under its former name.

use parvol_api::{AdminState, Rejection, VolumeSeen};
use parvol_manager::cluster::{Change, Cluster, Policy, Survey};
use parvol_types::{Epoch, NodeId, TimelineId};

use crate::with_volume;
use crate::world::World;

fn rename(world: &mut World, name: &str, new: &str) {
    world.decide(|cluster, now| cluster.rename(now, name, VolumeSeen::default(), new)).unwrap();
    world.settle();
}

fn delete(world: &mut World) -> Result<(), Rejection> {
    world.decide(|cluster, _| cluster.delete_seen("db", VolumeSeen::default(), true))
}

fn survey(world: &World, nodes: &[u32]) -> Survey {
    let mut survey = Survey::default();
    for id in nodes.iter().copied().map(NodeId) {
        survey.insert(world.nodes[&id].location.clone(), world.inventory(id));
    }
    survey
}

/// A new manager, which these nodes do not reach.
fn restart_manager_without(world: &mut World, silent: &[NodeId]) {
    silent.iter().for_each(|id| world.node(id.0).up = false);
    world.restart_manager();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(0)))).unwrap();
    world.settle();
}

/// Bug 2621.
#[test]
fn a_new_manager_deletes_a_volume_once_no_silent_node_can_know_better() {
    let holders = |world: &World| world.chunks("db")[0].replicas.clone();
    let mut world = with_volume(5, 1);
    let one = holders(&world)[0];
    restart_manager_without(&mut world, &[one]);
    assert_eq!(delete(&mut world), Ok(()));

    let mut world = with_volume(5, 1);
    let [emptied, removed, _] = holders(&world)[..] else { panic!("a chunk has three replicas") };
    restart_manager_without(&mut world, &[emptied, removed]);
    assert_eq!(delete(&mut world), Err(Rejection::NameUnconfirmed(emptied)));
    world.wipe(emptied.0);
    world.node(emptied.0).up = true;
    world.settle();
    assert_eq!(delete(&mut world), Err(Rejection::NameUnconfirmed(removed)));
    world.decide(|cluster, _| cluster.set_admin_state(removed, AdminState::Leave)).unwrap();
    assert_eq!(delete(&mut world), Ok(()));
}

/// Bug 2621.
#[test]
fn a_recovery_that_has_missed_a_rename_deletes_nothing_by_the_former_name() {
    let mut world = with_volume(3, 1);
    world.node(3).up = false;
    rename(&mut world, "db", "new");
    world.nodes.values_mut().for_each(|node| node.up = !node.up);
    world.recover(&survey(&world, &[3]));
    assert_eq!(delete(&mut world), Err(Rejection::NameUnconfirmed(NodeId(1))));
}

/// Bug 2621. A manager of 0.4.0 makes such a deletion.
#[test]
fn a_recovery_undoes_a_deletion_only_if_a_node_with_the_volume_knows_more_than_the_metadata() {
    for is_old in [false, true] {
        let mut world = with_volume(3, 1);
        let (id, version) = (world.cluster.lookup("db").unwrap(), world.cluster.version());
        let mut old = Cluster::new(world.cluster.id(), Policy::default(), world.now);
        old.apply(1, old.begin_timeline(version.timeline));
        old.apply(version.revision, world.stored.iter().cloned());
        old.apply(version.revision + 1, old.begin_timeline(TimelineId(5)));
        old.apply(version.revision + 2, old.delete("db", true).unwrap());
        if is_old {
            rename(&mut world, "db", "new");
        }
        let rebuilt = survey(&world, &[1, 2, 3]).rebuild(TimelineId(9), Some(&old), false).unwrap();
        let is_deleted = rebuilt.changes.iter().any(|it| matches!(*it, Change::Deleted(of, _) if of == id));
        assert_eq!(is_deleted, !is_old);
        assert_eq!(rebuilt.findings.undeleted_volumes, Vec::from_iter(is_old.then_some("new")));
    }
}

/// Bug 2622.
#[test]
fn a_later_name_is_noticed_although_the_recovery_has_found_a_later_epoch() {
    let mut world = with_volume(3, 1);
    world.node(3).up = false;
    rename(&mut world, "db", "new");
    world.nodes.values_mut().for_each(|node| node.up = !node.up);
    let (mut inventory, mut survey) = (world.inventory(NodeId(3)), Survey::default());
    inventory.report.replicas[0].newest.epoch = Epoch::new(7);
    survey.insert(world.nodes[&NodeId(3)].location.clone(), inventory);
    world.recover(&survey);
    let changes = world.cluster.admit_inventory(world.now, &world.inventory(NodeId(1)));
    assert_eq!(changes, Ok(vec![Change::Outdated(NodeId(1))]));
}

#[test]
fn a_recovery_names_the_volumes_whose_assignments_it_drops() {
    let mut world = with_volume(3, 1);
    world.create("other", 1).unwrap();
    world.decide(|cluster, _| cluster.assign("db", VolumeSeen::default(), "host-a")).unwrap();
    world.settle();
    let rebuilt = survey(&world, &[1, 2, 3]).rebuild(TimelineId(9), Some(&world.cluster), false).unwrap();
    assert_eq!(rebuilt.findings.unassigned_volumes, ["db"]);
}
