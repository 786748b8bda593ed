//! Chunks are led near their owners.

use std::time::Duration;

use parvol_api::{Attach, NearNodes, Owner};
use parvol_types::NodeId;

use crate::fill;
use crate::world::{REPAIR_WAIT, World};

/// The volume gets an owner in this rack, of four nodes.
fn attach_in(world: &mut World, volume: &str, rack: u32) {
    let owner = Owner { name: volume.into(), token: world.stored.len() as u64, process: None };
    let request = Attach { owner, force: true };
    world.decide(|cluster, _| cluster.attach(volume, &request)).unwrap();
    say_near(world, volume, rack);
}

fn say_near(world: &mut World, volume: &str, rack: u32) {
    let id = world.cluster.lookup(volume).unwrap();
    let nodes = (4 * rack + 1..=4 * rack + 4).map(NodeId).collect();
    let near = NearNodes { epoch: world.cluster.latest_epoch(id).unwrap(), nodes };
    world.cluster.hear_near_nodes(world.now, id, &near);
}

fn led_in(world: &World, volume: &str, rack: u32) -> usize {
    world.chunks(volume).iter().filter(|it| (it.leader.unwrap().0 - 1) / 4 == rack).count()
}

#[test]
fn chunks_are_led_near_their_owners_and_stay_so_under_a_new_manager() {
    let mut world = World::in_racks(3, 4);
    fill(&mut world, 4);
    let owners = [("v0", 0), ("v1", 0), ("v2", 1), ("v3", 2)];
    owners.iter().for_each(|&(volume, rack)| attach_in(&mut world, volume, rack));
    world.settle();
    assert_eq!(owners.map(|(volume, rack)| led_in(&world, volume, rack)), [200; 4]);

    let leaders =
        |world: &World| owners.map(|it| Vec::from_iter(world.chunks(it.0).iter().map(|it| it.leader)));
    let before = leaders(&world);
    world.restart_manager();
    world.pass(Duration::from_secs(2));
    assert_eq!(leaders(&world), before, "they were moved before their owners had spoken");
    owners.iter().for_each(|&(volume, rack)| say_near(&mut world, volume, rack));
    world.pass(REPAIR_WAIT);
    assert_eq!(leaders(&world), before);
}

#[test]
fn no_node_leads_over_twice_the_mean_for_its_owners() {
    let mut world = World::in_racks(3, 4);
    fill(&mut world, 6);
    (0..6).for_each(|number| attach_in(&mut world, &format!("v{number}"), 0));
    world.settle();
    let leaders = Vec::from_iter(world.cluster.node_views(world.now).iter().map(|it| it.leaders));
    assert!(leaders[..4].iter().all(|led| (199..=200).contains(led)), "{leaders:?}");
}
