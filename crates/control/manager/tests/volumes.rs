//! Volumes and their owners.

mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_api::{AdminState, Attach, Create, Health, Heartbeat, HeartbeatReply, Owner, Rejection};
use parvol_types::control::{Newness, ReplicaReport};
use parvol_types::limits::{GIB, MAX_VOLUME_CHUNKS, MIB};
use parvol_types::{ChunkId, Epoch, NodeId, TimelineId, VolumeId};
use world::World;

fn attach(world: &mut World, owner: &str, force: bool) -> Result<Epoch, Rejection> {
    let token = owner.bytes().map(u64::from).sum();
    let request = Attach { owner: Owner { name: owner.into(), token, process: None }, force };
    world.decide(|cluster, _| cluster.attach("db", &request))?;
    Ok(world.cluster.attachment(world.now, world.cluster.lookup("db")?)?.epoch)
}

#[test]
fn each_owner_gets_the_next_epoch_and_only_the_latest_can_release() {
    let mut world = World::new(3);
    world.create("db", 2).unwrap();
    assert_eq!(attach(&mut world, "ann", false), Ok(Epoch::new(1)));
    assert_eq!(attach(&mut world, "ann", false), Ok(Epoch::new(1)), "a repeated request");
    let owned = |owner: &str| Err(Rejection::Owned { volume: "db".into(), owner: owner.into() });
    assert_eq!(attach(&mut world, "bob", false), owned("ann"));
    assert_eq!(attach(&mut world, "bob", true), Ok(Epoch::new(2)));
    world.decide(|cluster, _| Ok(cluster.release(VolumeId(1), Epoch::new(1)))).unwrap();
    assert_eq!(attach(&mut world, "cat", false), owned("bob"));
    world.decide(|cluster, _| Ok(cluster.release(VolumeId(1), Epoch::new(2)))).unwrap();
    assert_eq!(attach(&mut world, "cat", false), Ok(Epoch::new(3)));
}

#[test]
fn chunks_added_by_a_resize_begin_in_the_present_epoch() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    attach(&mut world, "ann", false).unwrap();
    attach(&mut world, "bob", true).unwrap();
    world.decide(|cluster, now| cluster.resize(now, "db", 25 * GIB)).unwrap();
    assert_eq!(
        world.cluster.node_spec(NodeId(1), 0).unwrap().assignments.len(),
        1,
        "it is not confirmed yet"
    );
    world.settle();
    let node_spec = world.cluster.node_spec(NodeId(1), 0).unwrap();
    assert_eq!(
        node_spec.assignments.iter().map(|a| a.initial_config.epoch.number).collect::<Vec<_>>(),
        [0, 2, 2]
    );
    assert_eq!(
        world.decide(|cluster, now| cluster.resize(now, "db", 24 * GIB)),
        Err(Rejection::Shrinks(25 * GIB))
    );
}

#[test]
fn a_deleted_volume_is_destroyed_on_a_node_that_returns_late_and_its_number_is_not_reused() {
    let mut world = World::new(3);
    world.create("db", 4).unwrap();
    attach(&mut world, "ann", false).unwrap();
    world.settle();
    world.node(3).up = false;
    assert!(matches!(world.decide(|cluster, _| cluster.delete("db", false)), Err(Rejection::Owned { .. })));
    world.decide(|cluster, _| cluster.delete("db", true)).unwrap();
    world.create("db", 1).unwrap();
    assert_eq!(world.cluster.lookup("db"), Ok(VolumeId(2)));
    world.pass(Duration::from_secs(1000));
    world.node(3).up = true;
    world.settle();
    assert!(world.nodes.values().all(|node| node.disk.replicas.keys().map(|c| c.volume).eq([VolumeId(2)])));
}

#[test]
fn a_gap_in_the_metadata_destroys_nothing() {
    let mut world = World::new(3);
    world.create("db", 4).unwrap();
    world.settle();
    let mut forgetful = World::new(3);
    forgetful.cluster.hear(world.now, world.heartbeat(NodeId(1)));
    assert_eq!(forgetful.cluster.node_views(world.now).len(), 3);
    assert_eq!(forgetful.cluster.node_spec(NodeId(1), 0).unwrap().removals, []);
}

#[test]
fn a_volume_can_be_made_with_one_node_of_three_down_but_not_two() {
    let mut world = World::new(3);
    world.node(1).up = false;
    world.pass(Duration::from_secs(10));
    world.create("db", 6).unwrap();
    world.settle();
    assert_eq!(world.status().health, Health::Degraded);
    world.node(2).up = false;
    world.pass(Duration::from_secs(10));
    assert_eq!(world.create("other", 1), Err(Rejection::TooFewNodes));
}

#[test]
fn bad_requests_are_rejected() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    for (name, size, chunk_size, rejection) in [
        ("db", GIB, GIB, Rejection::NameTaken("db".into())),
        ("", GIB, GIB, Rejection::BadName),
        ("a/b", GIB, GIB, Rejection::BadName),
        ("..", GIB, GIB, Rejection::BadName),
        ("new", 0, GIB, Rejection::BadSize),
        ("new", 1000, GIB, Rejection::BadSize),
        ("new", GIB, 0, Rejection::BadChunkSize),
        ("new", GIB, 63 * MIB, Rejection::BadChunkSize),
        ("new", GIB, 65 * GIB, Rejection::BadChunkSize),
        ("new", (MAX_VOLUME_CHUNKS + 1) * GIB, GIB, Rejection::TooManyChunks(MAX_VOLUME_CHUNKS + 1)),
        ("new", u64::MAX - 511, GIB, Rejection::TooManyChunks(1 << 34)),
    ] {
        let request = Create { name: name.into(), size, chunk_size, token: 0, wrapped_key: None };
        assert_eq!(world.cluster.create(world.now, &request), Err(rejection));
    }
}

#[test]
fn a_growth_that_one_node_has_stored_is_not_used_and_pins_the_first_chunk() {
    let mut world = World::new(4);
    world.create("db", 1).unwrap();
    world.settle();
    let (id, before) = (world.cluster.lookup("db").unwrap(), world.chunks("db")[0].replicas.clone());
    let size_bytes = world.cluster.confirmed_attachment(world.now, id).unwrap().layout.size_bytes;
    world.decide(|cluster, now| cluster.resize(now, "db", 20 * GIB)).unwrap();
    world.decide(|cluster, _| cluster.set_admin_state(before[0], AdminState::Drain)).unwrap();
    let mut beat = world.heartbeat(before[1]);
    beat.report.version = world.cluster.version();
    world.cluster.hear(world.now, beat);

    assert_eq!(attach(&mut world, "ann", true), Err(Rejection::Unconfirmed));
    let layout = world.cluster.confirmed_attachment(world.now, id).unwrap().layout;
    assert_eq!((layout.size_bytes, layout.chunks.len()), (size_bytes, 1));
    assert_eq!(world.cluster.repair(world.now), []);
    world.settle();
    assert!(attach(&mut world, "ann", true).is_ok());
    assert_ne!(world.chunks("db")[0].replicas, before);
}

/// Chunk 0 of `db` is moving from the third of these nodes to the fourth, and its copy does not end.
fn amid_a_move() -> (World, VolumeId, [NodeId; 4]) {
    let mut world = World::new(4);
    world.create("db", 1).unwrap();
    world.settle();
    let (id, before) = (world.cluster.lookup("db").unwrap(), world.chunks("db")[0].replicas.clone());
    let newcomer = (1..=4).map(NodeId).find(|node| !before.contains(node)).unwrap();
    world.copying = false;
    world.decide(|cluster, _| cluster.set_admin_state(before[2], AdminState::Drain)).unwrap();
    world.settle();
    (world, id, [before[0], before[1], before[2], newcomer])
}

/// The nodes of chunk 0's target, as this node is told it.
fn target_of_chunk_0(world: &World, node: NodeId) -> BTreeSet<NodeId> {
    let node_spec = world.cluster.node_spec(node, 0).unwrap();
    node_spec.assignments[0].target.voters.iter().map(|voter| voter.node).collect()
}

#[test]
fn a_growth_during_a_move_to_a_silent_node_needs_both_replicas_that_stay() {
    let (mut world, id, [leader, stayer, _, newcomer]) = amid_a_move();
    // The manager hears only the leader and the replica that leaves.
    [newcomer, stayer].iter().for_each(|node| world.node(node.0).cut_off = true);
    world.decide(|cluster, now| cluster.resize(now, "db", 20 * GIB)).unwrap();
    world.pass(Duration::from_secs(3));
    assert_eq!(world.cluster.check_confirmed(id), Err(Rejection::Unconfirmed));
    world.node(stayer.0).cut_off = false;
    world.settle();
    assert_eq!(world.cluster.check_confirmed(id), Ok(()));
    assert!(target_of_chunk_0(&world, leader).contains(&newcomer));
}

#[test]
fn a_move_that_keeps_a_volume_unconfirmed_is_called_off() {
    for is_new_disk in [false, true] {
        let (mut world, id, [leader, stayer, leaver, newcomer]) = amid_a_move();
        world.node(stayer.0).up = false;
        if is_new_disk {
            world.wipe(newcomer.0);
        } else {
            world.node(newcomer.0).up = false;
        }
        world.decide(|cluster, now| cluster.resize(now, "db", 20 * GIB)).unwrap();
        world.now = world.now + Duration::from_secs(10);
        world.round();

        // The group could still end the move by itself, until it has committed the new target.
        assert_eq!(target_of_chunk_0(&world, leader), [leader, stayer, leaver].into());
        world.cluster.hear(world.now, world.heartbeat(leader));
        assert_eq!(world.cluster.check_confirmed(id), Err(Rejection::Unconfirmed));
        world.copying = true;
        world.settle();
        assert!(attach(&mut world, "ann", false).is_ok());
    }
}

#[test]
fn a_new_manager_calls_off_a_move_that_keeps_a_volume_unconfirmed() {
    let (mut world, id, [_, stayer, _, newcomer]) = amid_a_move();
    [newcomer, stayer].iter().for_each(|node| world.node(node.0).up = false);
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
    assert_eq!(world.cluster.check_confirmed(id), Err(Rejection::Unconfirmed));
    world.copying = true;
    world.pass(Duration::from_secs(10));
    assert!(attach(&mut world, "ann", false).is_ok());
}

#[test]
fn a_size_that_the_nodes_could_still_forget_does_not_confirm_a_volume() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    world.decide(|cluster, now| cluster.resize(now, "db", 20 * GIB)).unwrap();
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
    let volume = world.cluster.lookup("db").unwrap();

    for is_saving_node_spec in [true, false] {
        for id in (1..=3).map(NodeId) {
            let mut beat = world.heartbeat(id);
            beat.report.replicas[0].newest.volume_bytes = 20 * GIB;
            beat.report.is_saving_node_spec = is_saving_node_spec;
            world.cluster.hear(world.now, beat);
        }
        world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
        assert_eq!(world.cluster.check_confirmed(volume).is_err(), is_saving_node_spec);
    }
}

#[test]
fn only_a_member_of_a_chunk_is_believed_about_its_owner() {
    let mut world = World::new(4);
    world.create("db", 1).unwrap();
    world.settle();
    let (id, members) = (world.cluster.lookup("db").unwrap(), world.chunks("db").remove(0).replicas);
    let outsider = (1..=4).map(NodeId).find(|node| !members.contains(node)).unwrap();
    let mut claim = world.heartbeat(members[1]).report.replicas.remove(0);
    claim.newest.epoch = Epoch::new(1000);
    for (node, epoch) in [(outsider, Epoch::default()), (members[1], claim.newest.epoch)] {
        let mut beat = world.heartbeat(node);
        beat.report.replicas = vec![claim.clone()];
        world.cluster.hear(world.now, beat);
        assert_eq!(world.cluster.latest_epoch(id), Some(epoch));
    }
}

#[test]
fn a_node_cannot_make_the_manager_keep_ever_more_of_its_reports() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    world.settle();
    let honest = world.heartbeat(world.chunks("db")[0].leader.unwrap());
    let real = honest.report.replicas[0].clone();

    // Each heartbeat adds replicas to those of the one before.
    let refusal = (0..100).find_map(|version| {
        let mut lie = Heartbeat { version, since: version.checked_sub(1), ..honest.clone() };
        let chunk = |index| ChunkId { volume: VolumeId(1000 + version), index };
        lie.report.replicas =
            (0..1024).map(|index| ReplicaReport { chunk: chunk(index), ..real.clone() }).collect();
        let refusal = world.cluster.admit(world.now, &lie).err();
        refusal
            .is_none()
            .then(|| assert!(matches!(world.cluster.hear(world.now, lie), HeartbeatReply::Current(_))));
        refusal
    });
    assert!(refusal.is_some_and(|it| it.to_string().contains("more than a node can have")));

    let mut long = honest.clone();
    long.report.replicas[0].leading.as_mut().unwrap().stuck = vec![real.replica; 1000];
    assert!(world.cluster.admit(world.now, &long).is_err());
    let mut long = honest.clone();
    long.report.reachable_peers = vec![NodeId(1); 1 << 20];
    assert!(world.cluster.admit(world.now, &long).is_err());

    // The real node is heard again.
    world.restart(honest.report.node.0);
    world.settle();
    assert_eq!(world.status().health, Health::Ok);
}

/// Bug 89.
#[test]
fn a_dispute_holds_up_only_that_node_and_its_volumes_until_its_credential_is_revoked() {
    let mut world = World::new(4);
    world.create("db", 1).unwrap();
    world.settle();
    let (volume, holders) = (world.cluster.lookup("db").unwrap(), world.chunks("db").remove(0).replicas);
    let idle = (1..=4).map(NodeId).find(|node| !holders.contains(node)).unwrap();
    let id = parvol_types::access::CredentialId(7);
    world.cluster.note_dispute(idle, id);
    assert_eq!(world.cluster.check_confirmed(volume), Ok(()));
    assert_eq!(world.cluster.trust(world.now, holders[1]), Err(Rejection::Disputed(idle)));
    world.cluster.note_dispute(holders[0], id);
    assert_eq!(world.cluster.check_confirmed(volume), Err(Rejection::Disputed(holders[0])));
    assert!(world.cluster.node_spec(holders[0], 0).is_none());
    let state = parvol_api::CredentialState::Issued;
    let credential = parvol_api::CredentialView { id, holder: None, expires_unix_seconds: None, state };
    world.decide(|cluster, _| cluster.revoke(credential, 0)).unwrap();
    assert_eq!(world.cluster.check_confirmed(volume), Ok(()));
}

/// Bug 260. A node that is restored to the moment of its first replicas reports the same again, but for the number.
#[test]
fn only_a_new_nodes_first_contact_is_confirmed_and_only_at_once() {
    use Newness::{Calling, Contact};
    for (earlier, delay, is_first) in [
        (&[Calling, Contact(7)][..], 0, true),
        (&[Calling], 4, false),
        (&[Contact(6)], 0, false),
        (&[Contact(6), Calling], 0, false),
        (&[Newness::None], 0, false),
    ] {
        let mut world = World::new(3);
        world.create("db", 1).unwrap();
        let mut later = World::new(3);
        later.create("db", 1).unwrap();
        later.round();
        world.now = world.now + Duration::from_secs(delay);
        for &newness in earlier.iter().chain(&[Contact(7)]) {
            let mut beat = world.heartbeat(NodeId(1));
            (beat.report.newness, beat.report.replicas) =
                (newness, later.heartbeat(NodeId(1)).report.replicas);
            assert!(matches!(world.cluster.hear(world.now, beat), HeartbeatReply::Current(_)));
        }
        let node_spec = world.cluster.node_spec(NodeId(1), 0).unwrap();
        assert_eq!((node_spec.contact, node_spec.is_first), (Some(7), is_first), "after {earlier:?}");
    }
}

/// Bug 61.
#[test]
fn a_gateway_hears_of_growth_only_after_the_chunk_at_the_old_end() {
    let mut world = World::new(6);
    world.create("db", 2).unwrap();
    world.settle();
    let (chunks, volume) = (world.chunks("db"), world.cluster.lookup("db").unwrap());
    let deaf = Vec::from_iter(chunks[1].replicas.iter().filter(|it| !chunks[0].replicas.contains(it)));
    assert!(deaf.len() >= 2);
    world.decide(|cluster, now| cluster.resize(now, "db", 30 * GIB)).unwrap();
    for (is_cut_off, size) in [(true, 20 * GIB), (false, 30 * GIB)] {
        deaf.iter().for_each(|id| world.node(id.0).cut_off = is_cut_off);
        world.settle();
        assert_eq!(world.cluster.confirmed_attachment(world.now, volume).unwrap().layout.size_bytes, size);
    }
}

/// Bug 1480.
#[test]
fn one_report_from_each_node_confirms_a_growth_in_any_order() {
    for order in [[0, 1], [1, 0]] {
        let mut world = World::new(6);
        world.create("db", 2).unwrap();
        world.settle();
        let (chunks, volume) = (world.chunks("db"), world.cluster.lookup("db").unwrap());
        world.decide(|cluster, now| cluster.resize(now, "db", 30 * GIB)).unwrap();
        for &node in order.iter().flat_map(|&index| &chunks[index].replicas) {
            world.reconcile(node);
            world.report(node);
        }
        world.plan(&mut Default::default());
        assert_eq!(world.cluster.check_confirmed(volume), Ok(()), "the chunks reported in order {order:?}");
    }
}

/// Bug 1548.
#[test]
fn a_new_manager_keeps_the_order_of_waiting_takeovers() {
    let mut world = World::new(3);
    world.create("db", 1).unwrap();
    let [earlier, later] = [1, 2]
        .map(|token| Attach { owner: Owner { name: token.to_string(), token, process: None }, force: true });
    let id = world.cluster.lookup("db").unwrap();
    let wait = |world: &mut World, request: &Attach| {
        world.decide(|cluster, _| Ok(cluster.queue_takeover(id, request))).unwrap();
        world.cluster.note_waiting_attach(world.now, id, request);
    };
    [&earlier, &later].iter().for_each(|it| wait(&mut world, it));
    let must_wait =
        |world: &World| world.cluster.check_takeover_order(world.now, "db", &earlier.owner).is_err();
    assert!(must_wait(&world));
    world.restart_manager();
    assert!(must_wait(&world), "the later takeover had no time to find the new manager");
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(9)))).unwrap();
    [&later, &earlier].iter().for_each(|it| wait(&mut world, it));
    assert!(must_wait(&world), "the earlier takeover goes first");
    world.pass(std::time::Duration::from_secs(6));
    assert!(!must_wait(&world), "a takeover that has gone holds up the earlier one");
}
