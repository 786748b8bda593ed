//! Replicas move by the bytes that they hold, and go only where there is room (C11).

mod world;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parvol_api::reporter::Reporter;
use parvol_api::{AdminState, Health, Reserve};
use parvol_types::limits::{CELL_NODES, GIB, MIB};
use parvol_types::{Incarnation, NodeId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use world::{REPAIR_WAIT, World, location};

/// Nodes of these capacities in GiB, each a rack by itself, and the empty volume `db`.
fn with_nodes(capacities: &[u64], chunks: u64) -> World {
    let mut world = World::new(0);
    (1..).zip(capacities).for_each(|(id, gib)| world.add(id, location(id, None), gib * GIB));
    world.create("db", chunks).unwrap();
    world.settle();
    world
}

fn chunks_on(world: &World, id: u32) -> Vec<u32> {
    let chunks = world.chunks("db").into_iter();
    chunks.filter(|chunk| chunk.replicas.contains(&NodeId(id))).map(|chunk| chunk.index).collect()
}

/// Writes while the manager is not looking.
#[track_caller]
fn write_each(world: &mut World, chunks: &[u32], bytes: u64) {
    for &index in chunks {
        assert!(world.write("db", index, bytes), "chunk {index} stalled");
    }
}

fn highest_fill(world: &World) -> f64 {
    world.nodes.values().filter(|node| node.up).map(world::Node::fill).fold(0.0, f64::max)
}

#[track_caller]
fn assert_at_rest(world: &World) {
    let status = world.status();
    assert_eq!((status.chunks.degraded, status.chunks.moving), (0, 0), "{:?}", status.problems);
    assert!(world.nodes.values().all(|node| node.room_bytes() > 0));
}

#[track_caller]
fn assert_racks_differ(world: &World) {
    for chunk in world.chunks("db") {
        let racks = chunk.replicas.iter().map(|id| &world.nodes[id].location.rack);
        assert_eq!(racks.collect::<BTreeSet<_>>().len(), 3, "{chunk:?}");
    }
}

#[test]
fn replicas_leave_a_node_well_before_it_is_full_and_return_after_a_trim() {
    let mut world = with_nodes(&[100; 8], 80);
    let skewed = chunks_on(&world, 1);
    for _ in 0..16 {
        write_each(&mut world, &skewed, 256 * MIB);
        world.settle();
        assert!(highest_fill(&world) <= 0.6);
    }
    assert_at_rest(&world);
    assert_eq!(chunks_on(&world, 1).len(), 14, "it holds 4 GiB of each, and is given no empty ones");
    skewed.iter().for_each(|&index| world.trim("db", index));
    world.settle();
    let counts: Vec<_> = (1..=8).map(|id| chunks_on(&world, id).len()).collect();
    assert!(counts.iter().all(|count| count.abs_diff(30) <= 1), "{counts:?}");
}

#[test]
fn nothing_moves_while_every_node_has_plenty_of_room() {
    let mut world = with_nodes(&[100; 8], 80);
    let skewed = chunks_on(&world, 1);
    write_each(&mut world, &skewed, 1800 * MIB);
    world.settle();
    assert_eq!(world.moves, 0);
}

#[test]
fn replicas_that_fell_behind_on_a_full_node_get_their_third_copy_back() {
    let mut world = with_nodes(&[100; 12], 40);
    let skewed = chunks_on(&world, 1);
    // Each is written in turn, so all of them are behind and none is healthy enough for other moves.
    write_each(&mut world, &skewed, 9 * GIB + 614 * MIB);
    write_each(&mut world, &skewed, 256 * MIB);
    assert_eq!(world.node(1).room_bytes(), 0);
    world.settle();
    assert_at_rest(&world);
    assert!(highest_fill(&world) <= 0.6);
}

#[test]
fn the_replicas_of_a_full_node_do_not_wait_for_the_trial_of_a_node_that_has_recovered() {
    let mut world = with_nodes(&[100, 400, 400, 400], 10);
    world.node(2).hung = true;
    world.pass_slowly(2 * REPAIR_WAIT);
    world.node(2).hung = false;
    let all = chunks_on(&world, 1);
    write_each(&mut world, &all, 11 * GIB);
    world.pass_slowly(2 * REPAIR_WAIT);
    let degraded = world.status().chunks.degraded;

    world.pass_slowly(10 * REPAIR_WAIT);
    assert_at_rest(&world);
    assert_eq!(degraded, 0, "the full node kept its replicas");
}

#[test]
fn a_full_node_tries_a_failing_node_with_one_replica_at_a_time() {
    let mut world = with_nodes(&[100, 400, 400, 400], 10);
    world.node(2).hung = true;
    world.pass_slowly(2 * REPAIR_WAIT);
    let all = chunks_on(&world, 1);
    write_each(&mut world, &all, 11 * GIB);
    let moves = world.moves;
    for _ in 0..120 {
        world.pass(Duration::from_secs(1));
        assert!(world.status().chunks.moving <= 1);
    }
    // Each trial is one move, and one more to call it off.
    assert!((2..=8).contains(&(world.moves - moves)), "{} moves", world.moves - moves);

    world.node(2).hung = false;
    world.pass_slowly(REPAIR_WAIT);
    assert_eq!(world.status().chunks.degraded, 0);
}

#[test]
fn a_full_node_is_nobodys_preferred_leader() {
    let mut world = with_nodes(&[100; 3], 30);
    world.node(1).full = true;
    world.settle();
    world.create("later", 30).unwrap();
    world.settle();
    let assignments = world.cluster.node_spec(NodeId(1), 0).unwrap().assignments;
    assert_eq!(assignments.len(), 60);
    assert!(assignments.iter().all(|each| each.preferred_leader != Some(each.replica)));
}

#[test]
fn a_new_volume_avoids_a_node_that_is_far_fuller_than_the_rest() {
    let mut world = with_nodes(&[100; 6], 20);
    world.copying = false;
    let skewed = chunks_on(&world, 1);
    write_each(&mut world, &skewed, 9 * GIB);
    // Its moves have not begun, since the manager plans only after this.
    let beat = world.heartbeat(NodeId(1));
    world.cluster.hear(world.now, beat);
    world.create("new", 20).unwrap();
    assert!(world.chunks("new").iter().all(|chunk| !chunk.replicas.contains(&NodeId(1))));
}

#[test]
fn repair_and_drains_wait_for_a_node_with_room_and_count_the_copies_under_way() {
    for is_drain in [false, true] {
        let mut world = with_nodes(&[200; 3], 8);
        write_each(&mut world, &[0, 1, 2, 3, 4, 5, 6, 7], 10 * GIB);
        world.copying = false;
        world.node(1).up = is_drain;
        world.add(4, location(4, None), 26 * GIB);
        world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
        world.pass(REPAIR_WAIT);
        assert_eq!(chunks_on(&world, 4).len(), 2, "it has room for two");
        world.copying = true;
        world.settle();
        assert_eq!((chunks_on(&world, 1).len(), world.moves), (6, 2));
        world.add(5, location(5, None), 200 * GIB);
        world.settle();
        assert_eq!(chunks_on(&world, 1), [] as [u32; 0]);
        assert_at_rest(&world);
    }
}

#[test]
fn a_move_whose_target_fills_up_is_called_off_even_from_a_full_node() {
    let mut world = with_nodes(&[25; 3], 3);
    write_each(&mut world, &[0, 1, 2], 8 * GIB);
    world.copying = false;
    world.add(4, location(4, None), 25 * GIB);
    world.settle();
    assert!(!chunks_on(&world, 4).is_empty());
    world.node(4).full = true;
    world.settle();
    world.copying = true;
    world.settle();
    assert!(world.node(4).disk.replicas.is_empty());
    assert_eq!(world.status().chunks.moving, 0);
}

/// Node 1 is drained of a chunk of 8 GiB, and node 4 says for a while that it is full before the copy has ended.
fn with_a_drain_to_a_full_node(capacity_bytes: u64) -> World {
    let mut world = with_nodes(&[200; 3], 1);
    write_each(&mut world, &[0], 8 * GIB);
    world.copying = false;
    world.add(4, location(4, None), 200 * GIB);
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    assert_eq!((chunks_on(&world, 4).len(), world.moves), (1, 1));
    (world.node(4).capacity_bytes, world.node(4).has_lately_refused) = (capacity_bytes, true);
    world.settle();
    (world.node(4).has_lately_refused, world.copying) = (false, true);
    world.settle();
    world
}

#[test]
fn a_drain_whose_only_target_turns_out_too_small_frees_that_node_and_holds_up_no_repair() {
    let mut world = with_a_drain_to_a_full_node(4 * GIB);
    assert!(world.node(4).disk.replicas.is_empty(), "the unfinished replica keeps its node full");
    world.wipe(2);
    world.settle();
    assert_at_rest(&world);

    world.add(5, location(5, None), 200 * GIB);
    world.settle();
    assert_eq!(chunks_on(&world, 1), [] as [u32; 0]);
}

#[test]
fn a_drain_does_not_begin_again_when_its_only_target_is_full_for_a_moment() {
    let world = with_a_drain_to_a_full_node(200 * GIB);
    assert_eq!((chunks_on(&world, 1).len(), world.moves), (0, 1));
}

/// Node 1 is drained of a chunk of 8 GiB. The new nodes have room for its data, and not for the overhead.
fn with_a_drain_that_does_not_quite_fit(new_nodes: u32, overhead_percent: u64) -> World {
    let mut world = with_nodes(&[200; 3], 1);
    write_each(&mut world, &[0], 8 * GIB);
    for id in 4..4 + new_nodes {
        world.add(id, location(id, None), 8 * GIB / 24 * 25 + MIB);
        world.node(id).overhead_percent = overhead_percent;
    }
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    world
}

#[test]
fn a_drain_does_not_repeat_a_copy_that_did_not_fit_until_there_is_more_room() {
    for new_nodes in 1..=3 {
        let mut world = with_a_drain_that_does_not_quite_fit(new_nodes, 5);
        world.pass_slowly(REPAIR_WAIT);
        assert_at_rest(&world);
        assert_eq!(world.moves, new_nodes as usize + 1, "one copy to each, and one move back");

        world.node(4).capacity_bytes += 2 * GIB;
        world.settle();
        assert_eq!(chunks_on(&world, 1), [] as [u32; 0]);
    }
}

#[test]
fn a_drains_copy_that_lacks_very_little_room_holds_up_no_repair() {
    let mut world = with_a_drain_that_does_not_quite_fit(1, 1);
    world.wipe(2);
    world.settle();
    assert!(!world.node(2).disk.replicas.is_empty(), "the new disk stays empty");
    assert_eq!(world.status().chunks.degraded, 0);
}

/// Node 1 is full and lacks part of a chunk of 8 GiB. Node 4 is empty, and the chunk would take this much of its room.
fn with_a_replica_behind_on_a_full_node(percent: u64) -> World {
    let mut world = with_nodes(&[5, 200, 200], 1);
    write_each(&mut world, &[0], 8 * GIB);
    world.add(4, location(4, None), 8 * GIB * 100 / percent / 24 * 25);
    assert!(world.node(4).room_bytes() > 8 * GIB);
    world.pass_slowly(10 * REPAIR_WAIT);
    world
}

/// Bug 133.
#[test]
fn a_replica_that_is_behind_on_a_full_node_moves_to_a_node_that_it_nearly_fills() {
    let status = with_a_replica_behind_on_a_full_node(97).status();
    assert_eq!(status.chunks.degraded, 0, "{:?}", status.problems);
}

#[test]
fn a_replica_that_is_behind_on_a_full_node_moves_to_a_slightly_larger_node_or_with_a_drain() {
    assert_eq!(with_a_replica_behind_on_a_full_node(94).status().health, Health::Ok);

    let mut world = with_nodes(&[5, 200, 200], 1);
    write_each(&mut world, &[0], 8 * GIB);
    world.add(4, location(4, None), 8 * GIB * 100 / 97 / 24 * 25);
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    assert_eq!(chunks_on(&world, 4), [0]);
    assert_at_rest(&world);
}

#[test]
fn such_a_move_is_not_repeated_if_the_stores_overhead_does_not_fit() {
    let mut world = with_nodes(&[5, 200, 200], 1);
    write_each(&mut world, &[0], 8 * GIB);
    for id in [4, 5] {
        world.add(id, location(id, None), 8 * GIB * 100 / 97 / 24 * 25);
        world.node(id).overhead_percent = 8;
    }
    world.pass_slowly(REPAIR_WAIT);
    let moves = world.moves;
    world.pass_slowly(10 * REPAIR_WAIT);
    assert!(moves > 0 && world.moves == moves, "{moves} moves, and then {}", world.moves);
    assert_eq!((world.node(4).used_bytes(), world.node(5).used_bytes()), (0, 0));
}

#[test]
fn a_full_rack_is_not_relieved_by_putting_two_copies_in_another() {
    let mut world = World::new(0);
    (1..=6)
        .for_each(|id| world.add(id, location(id, Some(id % 3)), if id % 3 == 0 { 50 } else { 200 } * GIB));
    world.create("db", 20).unwrap();
    world.settle();
    write_each(&mut world, &(0..20).collect::<Vec<_>>(), 5 * GIB);
    world.settle();
    assert_eq!(highest_fill(&world), 1.0);
    assert_racks_differ(&world);
}

#[test]
fn data_leaves_a_cell_that_is_nearly_full_for_one_that_is_not() {
    let mut world = World::new(0);
    (1..=40).for_each(|id| world.add(id, location(id, Some(id % 5)), 200 * GIB));
    world.create("db", 400).unwrap();
    world.settle();
    let cells = world.cluster.node_views(world.now);
    let in_first_cell = |id: &NodeId| cells[id.0 as usize - 1].cell == cells[0].cell;
    let chunks = world.chunks("db").into_iter().filter(|chunk| chunk.replicas.iter().all(in_first_cell));
    let skewed: Vec<_> = chunks.map(|chunk| chunk.index).collect();
    // That is half as much again as the cell can hold.
    for _ in 0..40 {
        write_each(&mut world, &skewed, 256 * MIB);
        world.settle();
    }
    assert_at_rest(&world);
    assert!(highest_fill(&world) <= 0.9);
    assert_racks_differ(&world);
}

/// Writes to random chunks, most often to those on the first nodes, until the nodes that are up hold this
/// fraction of what they can. The manager gets one round for each hundredth. No write may stall.
fn fill_unevenly(world: &mut World, random: &mut StdRng, fraction: f64) {
    let mut order = world.chunks("db");
    order.sort_by_key(|chunk| chunk.replicas.clone());
    let chunks = order.len();
    let usable: u64 =
        world.nodes.values().filter(|node| node.up).map(|node| node.used_bytes() + node.room_bytes()).sum();
    let (mut written, goal) = (vec![0; chunks], (usable as f64 * fraction / 3.0) as u64);
    let step = 256 * MIB;
    for total in (0..goal / step).map(|steps| steps * step) {
        let index = loop {
            let index = (random.random::<f64>().powi(4) * chunks as f64) as usize;
            if written[index] < 10 * GIB {
                break index;
            }
        };
        written[index] += step;
        assert!(world.write("db", order[index].index, step), "a write stalled at {total} of {goal} bytes");
        if total % (usable / 300) < step {
            world.round();
        }
    }
}

/// `settle` fails if the manager goes on moving replicas for ever.
#[test]
fn clusters_of_any_shape_fill_to_80_percent_without_a_stall_and_then_come_to_rest() {
    for seed in 0..40 {
        println!("seed {seed}");
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::new(0));
        let (nodes, racks) = (random.random_range(8..=50), random.random_range(6..=8));
        (1..=nodes).for_each(|id| {
            world.add(id, location(id, Some(id % racks)), random.random_range(100..300) * GIB)
        });
        world.create("db", u64::from(nodes) * random.random_range(8..30)).unwrap();
        world.settle();
        fill_unevenly(&mut world, &mut random, 0.8);
        world.settle();
        assert_at_rest(&world);
        assert_racks_differ(&world);
        let (fill, moves) = (highest_fill(&world), world.moves);
        println!(
            "{nodes} nodes, {} replicas: {moves} moves, the fullest at {fill:.2}",
            3 * world.chunks("db").len()
        );
        assert!(fill <= 0.92);

        // Data that comes and goes in small amounts moves nothing back and forth.
        let empty = world.chunks("db").len() as u32 - 1;
        let moves_after = |world: &mut World, rounds| {
            for _ in 0..rounds {
                world.trim("db", empty);
                world.settle();
                world.write("db", empty, GIB);
                world.settle();
            }
            world.moves
        };
        assert_eq!(moves_after(&mut world, 4), moves_after(&mut world, 4));
    }
}

/// Writes, trims and faults go on while nodes are full. The world checks every order on the way.
#[test]
fn any_run_of_faults_on_full_nodes_ends_whole_once_there_is_room() {
    for seed in 0..300 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let capacities: Vec<_> =
            (0..random.random_range(3..=7)).map(|_| 25 * random.random_range(1..=3)).collect();
        let (mut world, count) = (with_nodes(&capacities, 12), capacities.len() as u32);
        world.may_refuse = true;
        for _ in 0..150 {
            let (id, index) = (random.random_range(1..=count), random.random_range(0..12));
            let admin_state =
                [AdminState::Serve, AdminState::Serve, AdminState::Drain][random.random_range(0..3)];
            match random.random_range(0..16) {
                0 => world.node(id).up = false,
                1 | 2 => world.node(id).up = true,
                3 => world.copying ^= true,
                4 => world.now = world.now + REPAIR_WAIT,
                5 => drop(world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), admin_state))),
                6 => world.trim("db", index),
                7..12 => _ = world.write("db", index, random.random_range(1..=6) * GIB),
                _ => _ = world.round(),
            }
        }
        world.copying = true;
        for id in 1..=count {
            world.node(id).up = true;
            world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), AdminState::Serve)).unwrap();
        }
        world.settle();
        (count + 1..=count + 3).for_each(|id| world.add(id, location(id, None), 400 * GIB));
        world.settle();
        assert_at_rest(&world);
    }
}

#[test]
fn a_reserve_is_released_only_where_it_is_needed_and_is_held_again_once_there_is_room() {
    let mut world = with_nodes(&[25, 25, 100], 3);
    write_each(&mut world, &[0, 1, 2], 8 * GIB);
    world.settle();
    assert!(!world.write("db", 0, MIB));
    let set = |world: &mut World, reserve| {
        (1..=3).for_each(|id| {
            world.decide(|cluster, now| cluster.set_reserve(now, NodeId(id), reserve)).unwrap()
        });
        world.settle();
    };
    let released = |world: &World| world.nodes.values().map(|node| node.reserve_released).collect::<Vec<_>>();
    set(&mut world, Reserve::Released);
    assert_eq!(released(&world), [true, true, false]);
    set(&mut world, Reserve::Held);
    assert!(!world.write("db", 0, MIB));

    set(&mut world, Reserve::Released);
    assert!(world.write("db", 0, MIB));
    world.pass(REPAIR_WAIT);
    assert!(world.status().problems.concat().contains("The reserve of node 1 and 1 more is released"));
    world.trim("db", 1);
    world.settle();
    assert_eq!(released(&world), [false; 3]);
}

#[test]
fn a_replica_that_grows_is_in_few_heartbeats() {
    let mut world = with_nodes(&[100; 3], 1);
    let mut reporter = Reporter::new(location(1, None), Incarnation(1));
    let mut sizes = Vec::new();
    for _ in 0..10 * 1024 {
        world.write("db", 0, MIB);
        let beat = reporter.next(world.heartbeat(NodeId(1)).report);
        sizes.extend(beat.report.replicas.iter().map(|replica| replica.data_bytes));
    }
    assert!(sizes.len() < 250 && sizes[sizes.len() - 1] > 10 * GIB * 31 / 32, "{sizes:?}");
}

#[test]
fn a_replica_that_stops_growing_is_reported_at_its_true_size() {
    let mut world = with_nodes(&[100; 3], 1);
    let mut reporter = Reporter::new(location(1, None), Incarnation(1));
    let sizes = [59, 1, 0, 0].map(|mebibytes| {
        world.write("db", 0, mebibytes * MIB);
        let beat = reporter.next(world.heartbeat(NodeId(1)).report);
        beat.report.replicas.first().map(|replica| replica.data_bytes / MIB)
    });
    assert_eq!(sizes, [Some(59), None, Some(60), None]);
}

/// The figures of `journal/balancing-by-bytes.md`.
#[test]
#[ignore = "it measures and checks little"]
fn figures() {
    for (racks, fraction) in [(30, 0.75), (3, 0.55)] {
        let mut world = World::new(0);
        // With three racks, the first is smaller, and nothing can relieve it.
        let gib =
            |id: u32| if racks == 3 && id.is_multiple_of(3) { 3000 } else { 4000 + u64::from(id % 7) * 300 };
        (1..=600).for_each(|id| world.add(id, location(id, Some(id % racks)), gib(id) * GIB));
        (0..400).for_each(|number| world.create(&format!("v{number}"), 200).unwrap());
        world.settle();
        let usable: u64 = world.nodes.values().map(world::Node::room_bytes).sum();
        let mut random = StdRng::seed_from_u64(1);
        let mean = usable as f64 * fraction / 240_000.0;
        // Few large chunks make the nodes differ.
        let large: Vec<_> = (0..80_000).filter(|_| random.random_bool(0.15)).collect();
        for _ in 0..10 {
            for chunk in &large {
                world.write(&format!("v{}", chunk / 200), chunk % 200, (mean / 1.5) as u64);
            }
            world.settle();
        }
        let start = Instant::now();
        assert_eq!(world.cluster.balance(world.now), []);
        let (spent, fill) = (start.elapsed(), highest_fill(&world));
        let peers =
            world.nodes.keys().map(|&id| world.cluster.node_spec(id, 0).unwrap().peers.len()).max().unwrap();
        println!(
            "{racks} racks: {} moves, the fullest at {fill:.2}, {peers} peers of {CELL_NODES}, {spent:?}",
            world.moves
        );
        assert_eq!(world.status().health, Health::Ok);
    }
}

#[test]
fn a_replica_that_missed_a_trim_does_not_make_its_chunk_look_too_large_to_repair() {
    let mut world = with_nodes(&[100; 3], 1);
    write_each(&mut world, &[0], 40 * GIB);
    let untrimmed = world.node(3).disk.clone();
    world.trim("db", 0);
    (world.node(3).disk, world.node(3).untrusted) = (untrimmed, true);
    world.add(4, location(4, None), 20 * GIB);
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(3), AdminState::Drain)).unwrap();
    world.pass(REPAIR_WAIT);
    assert_eq!(chunks_on(&world, 4), [0]);
}
