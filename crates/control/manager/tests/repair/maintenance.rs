//! Nodes in maintenance, and stopping the hosts of managers and etcd.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_api::{ControlMember, GATEWAY_SILENCE, LONGEST_MAINTENANCE, Rejection};
use parvol_manager::cluster::Change;
use parvol_types::NodeId;
use parvol_types::version::{Level, Program};

use crate::world::{REPAIR_WAIT, World};
use crate::{assert_whole, with_volume};

fn set(world: &mut World, length: Duration) -> Result<(), Rejection> {
    world.decide(|cluster, now| cluster.set_maintenance(now, NodeId(2), length)).map(|()| world.settle())
}

fn leaders_and_replicas(world: &World) -> (usize, usize) {
    let node = world.cluster.node_view(world.now, NodeId(2)).unwrap();
    (node.leaders, node.replicas)
}

fn restart_manager(world: &mut World) {
    world.restart_manager();
    world.cluster.set_wall_clock((world.now - Default::default()).as_secs());
}

#[test]
fn a_node_in_maintenance_leads_nothing_and_is_rebuilt_only_once_that_has_run_out() {
    let mut world = with_volume(5, 20);
    let (leaders, replicas) = leaders_and_replicas(&world);
    assert!(leaders > 0);
    set(&mut world, 5 * REPAIR_WAIT).unwrap();
    assert_eq!(leaders_and_replicas(&world), (0, replicas));

    world.node(2).up = false;
    world.pass_slowly(2 * REPAIR_WAIT);
    restart_manager(&mut world);
    world.pass_slowly(2 * REPAIR_WAIT);
    assert_eq!(leaders_and_replicas(&world), (0, replicas));
    assert!(world.status().warnings.iter().any(|it| it.contains("in maintenance for another 1m;")));
    world.pass_slowly(REPAIR_WAIT + GATEWAY_SILENCE);
    assert_eq!(leaders_and_replicas(&world), (0, 0));
    assert_whole(&world);
}

/// Bug 2242.
#[test]
fn a_replica_that_has_no_other_place_is_rebuilt_on_a_node_in_maintenance() {
    let mut world = with_volume(4, 12);
    set(&mut world, 5 * REPAIR_WAIT).unwrap();
    world.node(3).up = false;
    world.pass_slowly(2 * REPAIR_WAIT);
    assert_whole(&world);
    assert_eq!(leaders_and_replicas(&world), (0, 12));
}

#[test]
fn a_node_leads_again_when_its_maintenance_is_ended() {
    let mut world = with_volume(3, 12);
    set(&mut world, REPAIR_WAIT).unwrap();
    world.create("other", 3).unwrap();
    world.settle();
    assert_eq!(leaders_and_replicas(&world), (0, 15));
    set(&mut world, Duration::ZERO).unwrap();
    assert_eq!(leaders_and_replicas(&world), (5, 15));
    assert_eq!(set(&mut world, 2 * LONGEST_MAINTENANCE), Err(Rejection::BadMaintenance));
    world.decide(|_, _| Ok(vec![Change::Level(Level::OLDEST)])).unwrap();
    assert_eq!(set(&mut world, REPAIR_WAIT), Err(Rejection::MaintenanceNeedsUpgrade));
}

/// The hosts of the nodes 1 to 3 have the managers `m1` to `m3`, and the members of etcd `e1` to `e3`. `m1` is active.
fn check(world: &mut World, standbys: &[u32], etcd: &[(u32, bool)], stopping: &[u32]) -> Option<String> {
    world.pass(GATEWAY_SILENCE);
    world.cluster.set_address("m1");
    standbys.iter().for_each(|id| world.cluster.hear_standby(world.now, &format!("m{id}"), Program::OWN));
    world.decide(|cluster, _| Ok(cluster.store_managers())).unwrap();
    world
        .cluster
        .hear_etcd(etcd.iter().map(|&(id, up)| ControlMember { address: format!("e{id}"), up }).collect());
    let locate = |address: String| {
        let host = world.nodes[&NodeId(address[1..].parse().unwrap())].location.host.clone();
        (address, (host, Vec::new()))
    };
    let found = BTreeMap::from_iter(world.cluster.control_addresses().into_iter().map(locate));
    world.cluster.check_control_plane(
        world.now,
        &BTreeSet::from_iter(stopping.iter().copied().map(NodeId)),
        &found,
    )
}

#[test]
fn a_host_may_stop_only_if_a_manager_and_a_majority_of_etcd_remain() {
    let world = &mut with_volume(4, 1);
    assert_eq!(check(world, &[], &[], &[1]), None, "the only manager's host must be restarted some day");
    let (all, degraded) = ([(1, true), (2, true), (3, true)], [(1, true), (2, true), (3, false)]);
    assert_eq!(check(world, &[2], &all, &[1]), None);
    assert_eq!(
        check(world, &[2], &all, &[2, 3]).unwrap(),
        "etcd would have no majority; stop fewer hosts at a time"
    );
    assert_eq!(check(world, &[2], &degraded, &[2]).unwrap(), "etcd would have no majority; wait for e3");
    assert_eq!(check(world, &[2], &degraded, &[3, 4]), None);

    restart_manager(world);
    assert_eq!(check(world, &[], &all, &[1]).unwrap(), "no manager would run; wait for m2");
    assert_eq!(
        world.decide(|it, now| it.forget_manager(now, "m1")),
        Err(Rejection::ManagerRuns("m1".into()))
    );
    world.decide(|cluster, now| cluster.forget_manager(now, "m2")).unwrap();
    assert_eq!(check(world, &[], &all, &[1]), None);
}
