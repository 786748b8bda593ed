//! What keeps an operator from a mistake: `ok-to-stop`, the refusal of a drain, warnings, and the figures of space.

mod world;

use std::time::Duration;

use parvol_api::{AdminState, CredentialState, CredentialView, Location, Rejection, StopCheck};
use parvol_types::NodeId;
use parvol_types::access::CredentialId;
use parvol_types::limits::{GIB, MAX_REVOCATIONS};
use world::{World, location};

const SECOND: Duration = Duration::from_secs(1);

fn with_volume(nodes: u32, chunks: u64) -> World {
    let mut world = World::new(nodes);
    world.create("db", chunks).unwrap();
    world.settle();
    world
}

/// Asks, and lets the nodes that are up report.
fn check_stop(world: &mut World, ids: &[u32]) -> StopCheck {
    world.pass(SECOND);
    world.cluster.check_stop(world.now, world.now, &ids.iter().copied().map(NodeId).collect()).unwrap()
}

fn set_admin_state(world: &mut World, id: u32, state: AdminState) -> Result<(), Rejection> {
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(id), state))
}

#[test]
fn nodes_may_stop_together_only_if_they_share_no_chunk() {
    let mut world = with_volume(9, 4);
    let chunks = world.chunks("db");
    for (a, b) in (1..=9).flat_map(|a| (1..a).map(move |b| (a, b))) {
        let shared =
            chunks.iter().filter(|it| [a, b].iter().all(|&id| it.replicas.contains(&NodeId(id)))).count();
        let check = check_stop(&mut world, &[a, b]);
        assert_eq!((check.ok, check.chunks, check.shared_chunks), (shared == 0, shared, shared));
    }
    let unknown = world.cluster.check_stop(world.now, world.now, &[NodeId(10)].into());
    assert_eq!(unknown, Err(Rejection::NoSuchNode(NodeId(10))));
}

#[test]
fn a_replica_that_has_just_died_or_is_untrusted_behind_or_full_does_not_count() {
    let faults: [fn(&mut world::Node, bool); 4] = [
        |node, is_on| node.up = !is_on,
        |node, is_on| node.untrusted = is_on,
        |node, is_on| node.hung = is_on,
        |node, is_on| node.full = is_on,
    ];
    for set_fault in faults {
        let mut world = with_volume(3, 3);
        set_fault(world.node(3), true);
        let check = check_stop(&mut world, &[1]);
        assert_eq!((check.ok, check.chunks, check.shared_chunks), (false, 3, 0));
        assert_eq!((check.volumes, check.unready), (vec!["db".into()], vec![NodeId(3)]));
        assert!(check_stop(&mut world, &[3]).ok, "the node that is no help may go");
        set_fault(world.node(3), false);
        assert!(check_stop(&mut world, &[1]).ok);
    }
}

#[test]
fn a_chunk_that_is_moving_needs_a_majority_before_the_move_and_after_it() {
    let mut world = with_volume(4, 1);
    let [leaving, staying, _] = Vec::from_iter(world.chunks("db")[0].replicas.iter().map(|it| it.0))[..]
    else {
        panic!("a chunk has three replicas");
    };
    world.copying = false;
    set_admin_state(&mut world, leaving, AdminState::Drain).unwrap();
    world.settle();
    let new =
        (1..=4).find(|&id| id != leaving && !world.chunks("db")[0].in_sync.contains(&NodeId(id))).unwrap();
    for (ids, ok) in
        [([leaving, new], true), ([leaving, staying], false), ([staying, new], false), ([staying; 2], true)]
    {
        assert_eq!(check_stop(&mut world, &ids).ok, ok, "{ids:?}");
    }
}

#[test]
fn the_empty_disk_that_a_drain_depends_on_cannot_be_drained_too() {
    let mut world = with_volume(3, 1);
    world.add(4, Location { host: "host-3".into(), ..location(4, None) }, 4000 * GIB);
    set_admin_state(&mut world, 3, AdminState::Drain).unwrap();
    assert_eq!(set_admin_state(&mut world, 4, AdminState::Drain), Err(Rejection::Indispensable(NodeId(4))));
    world.settle();
    assert_eq!(world.chunks("db")[0].replicas, [1, 2, 4].map(NodeId));
    set_admin_state(&mut world, 3, AdminState::Leave).unwrap();
}

#[test]
fn a_full_list_of_revocations_gives_up_only_a_credential_that_has_expired() {
    let mut world = World::new(3);
    let mut revoke = |id, unix_seconds| {
        let (id, expires_unix_seconds) = (CredentialId(id), (id == 7).then_some(100));
        let credential =
            CredentialView { id, holder: None, expires_unix_seconds, state: CredentialState::Issued };
        world.decide(|cluster, _| cluster.revoke(credential, unix_seconds))
    };
    let limit = MAX_REVOCATIONS as u64;
    (0..limit).for_each(|id| revoke(id, 200).unwrap());
    assert_eq!(revoke(limit, 50), Err(Rejection::TooManyRevocations));
    revoke(limit, 200).unwrap();
    let revoked = world.cluster.node_spec(NodeId(1), 0).unwrap().revoked;
    assert!(revoked.iter().map(|id| id.0).eq((0..=limit).filter(|&id| id != 7)));
}

#[test]
fn status_warns_while_the_serving_nodes_are_in_two_racks() {
    let warns = |world: &World| world.status().warnings.iter().any(|it| it.contains("only two racks"));
    assert!(!warns(&World::new(2)) && !warns(&World::in_racks(1, 3)));
    let mut world = World::in_racks(2, 2);
    assert!(warns(&world));
    world.add_rack(2, 1);
    assert!(!warns(&world));
    set_admin_state(&mut world, 5, AdminState::Drain).unwrap();
    assert!(warns(&world));
}

#[test]
fn used_space_follows_writes_and_trims_through_failures_moves_and_growth() {
    let mut world = with_volume(4, 2);
    let used = |world: &mut World| {
        world.pass_slowly(5 * SECOND);
        world.cluster.volume_summaries(world.now)[0].used_bytes
    };
    assert_eq!((used(&mut world), world.status().promised_bytes), (0, 60 * GIB));
    assert!(world.write("db", 0, 3 * GIB) && world.write("db", 1, GIB));
    assert_eq!(used(&mut world), 4 * GIB);
    let leader = world.chunks("db")[0].leader.unwrap().0;
    world.node(leader).up = false;
    set_admin_state(&mut world, leader, AdminState::Leave).unwrap();
    assert_eq!(used(&mut world), 4 * GIB);
    world.decide(|cluster, now| cluster.resize(now, "db", 30 * GIB)).unwrap();
    world.trim("db", 0);
    assert_eq!((used(&mut world), world.status().promised_bytes), (GIB, 90 * GIB));
}

/// Bug 806.
#[test]
fn replicas_that_stay_must_reach_each_other() {
    let mut world = with_volume(3, 1);
    let mut beat = world.heartbeat(NodeId(2));
    beat.report.reachable_peers.retain(|&peer| peer != NodeId(3));
    world.cluster.hear(world.now, beat);
    let may_stop = |id| world.cluster.check_stop(world.now, world.now, &[NodeId(id)].into()).unwrap().ok;
    assert_eq!([1, 2, 3].map(may_stop), [false, true, true]);
}

/// Bug 888.
#[test]
fn a_dead_node_is_no_place_for_a_drain_and_can_be_removed_during_one() {
    for drains_first in [false, true] {
        let mut world = with_volume(4, 1);
        let holders = world.chunks("db").remove(0).replicas;
        let spare = (1..=4).find(|&id| !holders.contains(&NodeId(id))).unwrap();
        world.node(spare).up = false;
        world.pass(5 * SECOND);
        if drains_first {
            set_admin_state(&mut world, holders[0].0, AdminState::Drain).unwrap();
        }
        world.pass(world::REPAIR_WAIT);
        let drain = set_admin_state(&mut world, holders[0].0, AdminState::Drain);
        assert_eq!(drain, Err(Rejection::Indispensable(holders[0])));
        set_admin_state(&mut world, spare, AdminState::Leave).unwrap();
    }
}

/// Bug 888.
#[test]
fn nor_is_it_a_place_for_a_new_manager() {
    let mut world = with_volume(4, 1);
    let holders = world.chunks("db").remove(0).replicas;
    let spare = (1..=4).find(|&id| !holders.contains(&NodeId(id))).unwrap();
    world.node(spare).up = false;
    world.restart_manager();
    world.pass(5 * SECOND);
    let drain = set_admin_state(&mut world, holders[0].0, AdminState::Drain);
    assert_eq!(drain, Err(Rejection::Indispensable(holders[0])));
}
