//! Repair, by what makes it necessary.

mod disk_positions;
mod duplicates;
mod failing_nodes;
mod interrupted_moves;
mod lost_nodes;
mod lost_writes;
mod maintenance;
mod older_disks;
mod periods;
mod recoveries;
mod renames;
mod replaced_disks;
mod standing_trust;
mod unproved_moves;
#[path = "../world/mod.rs"]
mod world;

use std::time::Duration;

use parvol_api::{Health, Heartbeat, HeartbeatReply, NodeState};
use parvol_types::NodeId;
use world::World;

const A_WHILE: Duration = Duration::from_secs(10);

fn with_volume(nodes: u32, chunks: u64) -> World {
    let mut world = World::new(nodes);
    world.create("db", chunks).unwrap();
    world.settle();
    world
}

#[track_caller]
fn assert_whole(world: &World) {
    let status = world.status();
    assert_eq!((status.health, status.chunks.moving), (Health::Ok, 0), "{:?}", status.problems);
    let held: usize = world.nodes.values().filter(|node| node.up).map(|node| node.disk.replicas.len()).sum();
    assert_eq!(held, 3 * status.chunks.total, "replicas leaked");
}

#[track_caller]
fn assert_says(world: &World, words: &str) {
    let problems = world.status().problems;
    assert!(problems.iter().any(|problem| problem.contains(words)), "{problems:?}");
}

fn ask(world: &mut World, beat: &Heartbeat) -> HeartbeatReply {
    world.decide(|cluster, now| cluster.admit(now, beat)).unwrap();
    world.cluster.hear(world.now, beat.clone())
}

fn state_of(world: &World, id: u32) -> NodeState {
    world.cluster.node_view(world.now, NodeId(id)).unwrap().state
}
