//! Where replicas and leaders go, up to the full size of 600 nodes and 80,000 chunks.

mod near_owners;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use parvol_api::{Health, Location, NodeView, Obstacle, Rejection};
use parvol_manager::cluster::Policy;
use parvol_types::NodeId;
use parvol_types::limits::{CELL_NODES, GIB, MIB, NODE_REPLICAS};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use world::{REPAIR_WAIT, World, location};

fn fill(world: &mut World, volumes: usize) {
    (0..volumes).for_each(|number| world.create(&format!("v{number}"), 200).unwrap());
    world.settle();
}

/// How far the fullest node that is up lies above their mean.
fn excess(world: &World, count: fn(&NodeView) -> usize) -> f64 {
    let views = world.cluster.node_views(world.now);
    let counts: Vec<_> = views.iter().filter(|view| world.nodes[&view.id].up).map(count).collect();
    *counts.iter().max().unwrap() as f64 * counts.len() as f64 / counts.iter().sum::<usize>() as f64 - 1.0
}

/// The most replicas of one chunk that share a host or a rack.
fn most_sharing(world: &World, place: fn(&Location) -> Option<&String>) -> usize {
    let volumes = world.cluster.volume_summaries(world.now);
    let chunks = volumes.iter().flat_map(|volume| world.chunks(&volume.name));
    let places =
        |nodes: &[NodeId]| nodes.iter().map(|id| place(&world.nodes[id].location)).collect::<BTreeSet<_>>();
    chunks.map(|chunk| 4 - places(&chunk.replicas).len()).max().unwrap()
}

#[track_caller]
fn assert_well_placed(world: &World, stage: &str) {
    let (replicas, leaders) = (excess(world, |node| node.replicas), excess(world, |node| node.leaders));
    let peers: Vec<_> =
        world.nodes.keys().map(|&id| world.cluster.node_spec(id, 0).unwrap().peers.len()).collect();
    let (most, mean) =
        (*peers.iter().max().unwrap(), peers.iter().sum::<usize>() as f64 / peers.len() as f64);
    println!(
        "{stage}: replicas +{replicas:.3}, leaders +{leaders:.3}, peers {mean:.1} to {most}, {} moves",
        world.moves
    );
    assert_eq!(world.status().health, Health::Ok);
    assert_eq!(most_sharing(world, |location| location.rack.as_ref()), 1);
    assert!(replicas <= 0.15 && leaders <= 0.15 && most < CELL_NODES);
}

#[test]
fn the_full_cluster_is_even_and_bounded_and_stays_so_through_failures() {
    let mut world = World::in_racks(30, 20);
    fill(&mut world, 400);
    assert_well_placed(&world, "full");

    let timed = |what: &str, work: &dyn Fn(&World)| {
        let start = Instant::now();
        work(&world);
        println!("{what}: {:?}", start.elapsed());
    };
    timed("status", &|world| assert_eq!(world.status().chunks.total, 80_000));
    timed("repair", &|world| assert_eq!(world.cluster.repair(world.now), []));
    timed("balance", &|world| assert_eq!(world.cluster.balance(world.now), []));

    (21..=40).for_each(|id| world.node(id).up = false);
    world.pass(REPAIR_WAIT / 2);
    assert_eq!(world.status().chunks.leaderless, 0, "a rack held a majority");
    world.pass(REPAIR_WAIT);
    assert_well_placed(&world, "a rack lost");
}

#[test]
fn a_cluster_that_grows_fivefold_evens_out_and_keeps_its_peers_bounded() {
    let mut world = World::in_racks(4, 6);
    fill(&mut world, 10);
    assert_well_placed(&world, "24 nodes");
    for rack in 4..20 {
        world.add_rack(rack, 6);
        world.settle();
    }
    assert_well_placed(&world, "120 nodes");
}

#[test]
fn three_racks_each_hold_one_copy() {
    let mut world = World::in_racks(3, 40);
    fill(&mut world, 30);
    assert_well_placed(&world, "three racks");
}

#[test]
fn chunks_spread_onto_a_third_rack_when_one_comes() {
    let mut world = World::in_racks(2, 3);
    fill(&mut world, 1);
    assert_eq!(most_sharing(&world, |location| location.rack.as_ref()), 2);
    world.add_rack(2, 3);
    world.settle();
    assert_well_placed(&world, "a third rack");
}

#[test]
fn replicas_follow_capacity() {
    let mut world = World::new(8);
    world.add(9, location(9, None), 8000 * GIB);
    fill(&mut world, 5);
    let views = world.cluster.node_views(world.now);
    assert!(
        views.iter().all(|view| view.replicas.abs_diff(if view.id.0 == 9 { 600 } else { 300 }) <= 3),
        "{views:?}"
    );
}

#[test]
fn replicas_share_a_host_only_where_there_are_fewer_than_three() {
    let on_hosts = |hosts: u32| {
        let mut world = World::with_policy(0, Policy { allow_shared_hosts: true, ..Policy::default() });
        for id in 1..=6 {
            world.add(
                id,
                Location { host: format!("host-{}", id % hosts), ..location(id, None) },
                4000 * GIB,
            );
        }
        fill(&mut world, 1);
        world
    };
    assert_eq!(most_sharing(&on_hosts(1), |location| Some(&location.host)), 3);
    let mut world = on_hosts(3);
    (world.node(3).up, world.node(6).up) = (false, false);
    world.pass(REPAIR_WAIT);
    assert_eq!(most_sharing(&world, |location| Some(&location.host)), 1);
    assert!(world.status().problems.concat().contains("no other node can take"));
}

/// `settle` fails if the manager goes on moving replicas for ever.
#[test]
fn balancing_ends_in_clusters_of_any_shape() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut world, racks) = (World::new(3), random.random_range(1..=6));
        for number in 0..6 {
            for _ in 0..random.random_range(0..30) {
                let id = world.nodes.len() as u32 + 1;
                let mut place = location(id, Some(random.random_range(0..racks)));
                place.host = format!("{:?}-{}", place.rack, random.random_range(0..8));
                world.add(id, place, random.random_range(1..=4) * 1000 * GIB);
            }
            world.create(&format!("v{number}"), random.random_range(1..100)).unwrap();
            world.settle();
            let victim = random.random_range(3..=world.nodes.len() as u32);
            world.node(victim).up = victim == 3;
            world.pass(REPAIR_WAIT);
        }
        assert_eq!(world.status().health, Health::Ok, "seed {seed}");
        assert_eq!(most_sharing(&world, |location| location.rack.as_ref().or(Some(&location.host))), 1);
    }
}

/// The figures of `journal/placement.md`, for the present `CELL_NODES`.
#[test]
#[ignore = "it measures and checks nothing"]
fn figures() {
    let mut world = World::in_racks(30, 20);
    fill(&mut world, 400);
    let all =
        |world: &World| (0..400).flat_map(|number| world.chunks(&format!("v{number}"))).collect::<Vec<_>>();
    let peers =
        world.nodes.keys().map(|&id| world.cluster.node_spec(id, 0).unwrap().peers.len()).sum::<usize>();
    let triples = all(&world).into_iter().map(|chunk| chunk.replicas).collect::<BTreeSet<_>>().len();
    println!("peers {:.1}", peers as f64 / 600.0);
    println!("a second failure costs a majority {:.1}%", peers as f64 / 6.0 / 599.0);
    println!("three at once lose a chunk {:.3}%", triples as f64 * 600.0 / (600.0 * 599.0 * 598.0));
    for victim in [7, 207, 407] {
        world.node(victim).up = false;
        world.pass(REPAIR_WAIT / 2);
        let (before, moves) = (all(&world), world.moves);
        world.pass(REPAIR_WAIT);
        let mut sent = BTreeMap::<_, usize>::new();
        for chunk in before.iter().filter(|chunk| chunk.replicas.contains(&NodeId(victim))) {
            *sent.entry(chunk.leader).or_default() += 1;
        }
        let (sources, busiest) = (sent.len(), sent.values().max().unwrap());
        println!(
            "node {victim} lost: {sources} sources, the busiest sends {busiest}, {} moves",
            world.moves - moves
        );
    }
}

#[test]
fn a_majority_on_one_host_is_refused_is_never_ok_and_is_spread_without_rebalancing() {
    let mut world = World::with_policy(4, Policy { rebalance: false, ..Policy::default() });
    world.create("db", 8).unwrap();
    for id in 1..=4 {
        world.relocate(id, Location { host: format!("machine-{}", id % 2), ..location(id, None) });
    }
    world.settle();
    let status = world.status();
    assert_eq!(status.health, Health::Degraded);
    assert!(status.problems.concat().contains("kept twice on host machine-0"), "{:?}", status.problems);
    assert_eq!(world.create("other", 1), Err(Rejection::TooFewHosts));

    world.add(5, location(5, None), 4000 * GIB);
    world.settle();
    assert_eq!((world.status().health, most_sharing(&world, |it| Some(&it.host))), (Health::Ok, 1));
}

#[test]
fn a_volume_that_would_take_a_node_past_its_replica_limit_is_refused() {
    let mut world = World::new(3);
    world.create("first", NODE_REPLICAS as u64 - 10).unwrap();
    world.create("second", 4).unwrap();
    world.settle();
    assert_eq!(world.create("third", 7), Err(Rejection::ReplicaLimit { wanted: 7, placed: 6 }));
    let grown = world.decide(|cluster, now| cluster.resize(now, "second", 11 * 10 * GIB));
    assert_eq!(grown, Err(Rejection::ReplicaLimit { wanted: 7, placed: 6 }));
    world.create("third", 6).unwrap();

    let mut world = World::new(2);
    world.add(3, location(3, None), 16 * MIB);
    assert_eq!(world.create("db", 33), Err(Rejection::ReplicaLimit { wanted: 33, placed: 32 }));
}

#[test]
fn repair_and_balancing_keep_within_the_replica_limit() {
    let mut world = World::new(0);
    // Two nodes share a rack, so balancing would move a replica of every chunk to the fourth.
    (1..=3).for_each(|id| world.add(id, location(id, Some(id.min(2))), 4000 * GIB));
    world.create("db", 40).unwrap();
    world.add(4, location(4, Some(3)), 16 * MIB);
    let held = |world: &World| world.cluster.node_views(world.now)[3].replicas;
    world.settle();
    assert_eq!(held(&world), 32);

    world.node(1).up = false;
    world.pass(2 * REPAIR_WAIT);
    world.settle();
    assert_eq!(held(&world), 32);
    assert_eq!(world.cluster.cluster_summary(world.now).backlog.blocked, Some(Obstacle::ReplicaLimit));
}
