//! The parts that let a manager serve a large cluster: the planner's turns, the warm-up, and loading.

mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_api::{AdminState, Health};
use parvol_manager::cluster::{Cluster, Planner, Policy};
use parvol_types::NodeId;
use world::{REPAIR_WAIT, World};

/// More cells than a planner takes in one round.
fn with_many_cells() -> World {
    let mut world = World::in_racks(10, 30);
    world.create("db", 600).unwrap();
    world.settle();
    assert!(BTreeSet::from_iter(world.cluster.node_views(world.now).iter().map(|it| it.cell)).len() > 8);
    world
}

#[test]
fn a_planner_at_rest_repairs_every_cell_when_time_alone_makes_that_due() {
    let mut world = with_many_cells();
    (1..=30).for_each(|id| world.node(id).up = false);
    world.pass(REPAIR_WAIT - Duration::from_secs(1));
    let mut planner = Planner::default();
    assert!(!world.plan(&mut planner));

    world.now = world.now + Duration::from_secs(1);
    assert!(world.plan(&mut planner));
    assert!(world.chunks("db").iter().flat_map(|chunk| &chunk.replicas).all(|node| node.0 > 30));
}

#[test]
fn cells_whose_copies_stand_still_do_not_keep_another_from_its_turn() {
    let mut world = with_many_cells();
    (1..=30).for_each(|id| world.node(id).up = false);
    world.copying = false;
    world.pass(REPAIR_WAIT);
    let mut planner = Planner::default();
    assert!(planner.next(&world.cluster, world.now).is_empty() && planner.is_behind());

    let nodes = world.cluster.node_views(world.now);
    let drained = nodes.iter().max_by_key(|node| node.cell).unwrap().id;
    world.decide(|cluster, _| cluster.set_admin_state(drained, AdminState::Drain)).unwrap();
    // Every cell is due again in each of these rounds.
    let plans_something = |_| {
        world.now = world.now + Duration::from_millis(500);
        !planner.next(&world.cluster, world.now).is_empty()
    };
    assert!((0..3).any(plans_something));
}

#[test]
fn a_planner_at_rest_balances_on_news_and_leaves_nothing_undone() {
    let mut world = with_many_cells();
    let mut planner = Planner::default();
    assert!(!world.plan(&mut planner));
    world.add_rack(10, 30);
    assert!(world.plan(&mut planner));
    world.now = world.now + Duration::from_secs(1);
    world.plan(&mut planner);
    assert_eq!((world.cluster.repair(world.now), world.cluster.balance(world.now)), (vec![], vec![]));
}

fn successor(world: &World) -> Cluster {
    let mut cluster = Cluster::new(world.cluster.id(), Policy::default(), world.now);
    cluster.load(world.cluster.version().revision, world.stored.clone());
    cluster
}

#[test]
fn a_new_manager_waits_for_as_long_as_nodes_keep_finding_it() {
    let world = World::new(30);
    let (mut cluster, mut now) = (successor(&world), world.now);
    for id in (1..=28).map(NodeId) {
        now = now + Duration::from_millis(300);
        assert!(cluster.is_warming_up(now), "it did not wait for node {id}");
        cluster.hear(now, world.heartbeat(id));
    }
    // Neither a node's second report nor a late first one keeps it waiting.
    cluster.hear(now + Duration::from_millis(400), world.heartbeat(NodeId(1)));
    now = now + Duration::from_millis(500);
    cluster.hear(now, world.heartbeat(NodeId(29)));
    assert!(!cluster.is_warming_up(now));
}

#[test]
fn a_manager_that_loads_the_records_in_the_middle_of_a_repair_carries_on() {
    let mut world = with_many_cells();
    (1..=30).for_each(|id| world.node(id).up = false);
    world.copying = false;
    world.pass(REPAIR_WAIT);
    let cluster = successor(&world);
    cluster.check_invariants(world.now);
    for &id in world.nodes.keys() {
        let [old, new] = [&world.cluster, &cluster].map(|it| it.node_spec(id, 0).unwrap());
        assert_eq!((old.assignments, old.peers), (new.assignments, new.peers));
    }
    (world.cluster, world.copying) = (cluster, true);
    world.settle();
    assert_eq!((world.status().health, world.status().chunks.moving), (Health::Ok, 0));
}
