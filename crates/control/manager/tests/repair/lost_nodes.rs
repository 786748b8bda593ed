//! Lost nodes and drains: when their replicas are rebuilt, in what order, and how many at a time.

use std::collections::BTreeMap;

use parvol_api::{AdminState, Health, NodeState, Rejection};
use parvol_manager::cluster::Policy;
use parvol_types::limits::GIB;
use parvol_types::trust::OperatorsWord;
use parvol_types::{NodeId, TrustId};
use rand::{Rng, SeedableRng};

use crate::world::{self, REPAIR_WAIT, World};
use crate::{A_WHILE, assert_says, assert_whole, with_volume};

#[test]
fn a_dead_node_is_rebuilt_after_the_wait_and_not_before() {
    let mut world = with_volume(6, 60);
    world.node(2).up = false;
    world.pass(A_WHILE);
    assert_eq!((world.moves, world.status().chunks.degraded), (0, 30));
    assert_says(&world, "Node 2 has been down for 10s; its 30 replicas will be rebuilt elsewhere in 50s");
    world.pass(REPAIR_WAIT);
    assert_whole(&world);
    world.node(2).up = true;
    world.settle();
    assert_whole(&world);
    assert!(world.node(2).disk.replicas.len() >= 28, "it did not get its share back");
}

#[test]
fn copies_are_bounded_per_node_and_come_from_many() {
    let mut world = with_volume(10, 300);
    (world.node(1).up, world.copying) = (false, false);
    world.pass(REPAIR_WAIT);
    let mut sending = BTreeMap::<_, usize>::new();
    for chunk in world.chunks("db").iter().filter(|chunk| !chunk.leaving.is_empty()) {
        *sending.entry(chunk.leader).or_default() += 1;
    }
    assert_eq!(sending.len(), 9);
    assert!(sending.values().all(|&count| count <= Policy::default().copies_per_node), "{sending:?}");
}

#[test]
fn a_drained_node_hands_over_its_leaderships_so_that_all_others_send() {
    let mut world = with_volume(10, 300);
    world.copying = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    let led = world.chunks("db").iter().filter(|chunk| chunk.leader == Some(NodeId(1))).count();
    assert!(led <= Policy::default().copies_per_node, "it still leads {led} chunks");
}

#[test]
fn an_empty_node_is_filled_from_many_at_once_and_repair_does_not_wait_for_that() {
    let mut world = with_volume(10, 300);
    world.copying = false;
    world.add(11, world::location(11, None), 4000 * GIB);
    world.settle();
    let incoming =
        |world: &World| world.chunks("db").iter().filter(|it| it.replicas.contains(&NodeId(11))).count();
    assert_eq!(incoming(&world), 8);
    world.node(1).up = false;
    world.pass(REPAIR_WAIT);
    assert!((9..=12).contains(&incoming(&world)), "it receives {} copies", incoming(&world));
}

#[test]
fn chunks_with_two_copies_go_before_a_drain() {
    let mut world = with_volume(8, 400);
    (world.node(1).up, world.copying) = (false, false);
    world.now = world.now + REPAIR_WAIT;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(2), AdminState::Drain)).unwrap();
    world.settle();
    let leaving: Vec<_> = world.chunks("db").into_iter().flat_map(|chunk| chunk.leaving).collect();
    assert!(!leaving.is_empty() && leaving.iter().all(|&node| node == NodeId(1)), "{leaving:?}");
}

#[test]
fn a_chunk_without_a_majority_is_left_alone_and_explained() {
    let mut world = with_volume(6, 1);
    let [a, b, _] = world.chunks("db")[0].replicas[..] else { panic!() };
    (world.node(a.0).up, world.node(b.0).up) = (false, false);
    world.pass(REPAIR_WAIT);
    assert_eq!((world.moves, world.status().health), (0, Health::Unavailable));
    assert_says(
        &world,
        &format!("Chunk db/0 is stalled without a majority, waiting for node {a} and node {b}."),
    );

    let node = world.node(b.0);
    (node.up, node.untrusted, node.trust) = (true, true, TrustId(99));
    world.settle();
    assert_says(&world, &format!("start node {a}, or run `parvol node trust --without {a}`"));
    assert_eq!(world.status().waiting[0].untrusted, [b]);
    assert_eq!(world.cluster.trust(world.now, a), Err(Rejection::NodeDown(a)));
    world.decide(|cluster, now| cluster.trust(now, b)).unwrap();
    assert_eq!(world.cluster.node_spec(b, 0).unwrap().trusted.word, OperatorsWord::Trust(TrustId(99)));
    world.node(b.0).trust = TrustId(100);
    world.settle();
    assert_eq!(world.cluster.node_spec(b, 0).unwrap().trusted.word, OperatorsWord::None);
}

#[test]
fn nodes_are_drained_and_removed_while_three_remain() {
    let mut world = with_volume(5, 50);
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    assert_eq!(world.cluster.node_view(world.now, NodeId(1)).unwrap().state, NodeState::Drained);
    world.node(2).up = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(2), AdminState::Leave)).unwrap();
    world.pass(A_WHILE);
    assert_whole(&world);
    assert_eq!(world.status().nodes.total, 4);
    assert_eq!(
        world.cluster.set_admin_state(NodeId(3), AdminState::Drain),
        Err(Rejection::Indispensable(NodeId(3)))
    );
}

/// The world checks every order on the way. Disks are swapped only while the others hold all the data.
#[test]
fn any_run_of_faults_ends_whole() {
    for seed in 0..1500 {
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let count = random.random_range(3..=7);
        let mut world = with_volume(count, 12);
        let (victim, mut shelf) = (random.random_range(1..=count), Vec::new());
        for _ in 0..60 {
            let id = random.random_range(1..=count);
            let admin_state = [AdminState::Serve, AdminState::Drain][random.random_range(0..2)];
            match random.random_range(0..10) {
                0 | 1 => world.node(id).up ^= true,
                2 => world.copying ^= true,
                3 => world.now = world.now + REPAIR_WAIT,
                4 => drop(world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), admin_state))),
                5 => shelf.push(world.wipe(victim)),
                6 if !shelf.is_empty() => {
                    let position = random.random_range(0..shelf.len());
                    std::mem::swap(&mut shelf[position], &mut world.node(victim).disk);
                }
                _ => _ = world.round(),
            }
        }
        world.copying = true;
        for id in 1..=count {
            world.node(id).up = true;
            world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), AdminState::Serve)).unwrap();
        }
        world.pass(REPAIR_WAIT);
        println!("seed {seed}");
        assert_whole(&world);
    }
}
