//! Repair from records that were rebuilt from one node.

use parvol_api::{
    AdminState, Attach, BeginFill, Create, CreateSnapshot, FillProgress, GatewayReport, HeartbeatReply,
    Owner, Rejection, SetLimits,
};
use parvol_manager::cluster::{Change, Cluster, Policy, Survey};
use parvol_types::limits::GIB;
use parvol_types::{NodeId, ReplicaId, TimelineId};

use crate::world::{REPAIR_WAIT, World};
use crate::{A_WHILE, ask, assert_says, assert_whole, with_volume};

fn target(world: &World, node: NodeId) -> Vec<ReplicaId> {
    world.nodes[&node].disk.replicas.values().next().unwrap().target.voters.clone()
}

#[test]
fn a_removed_voter_that_a_recovery_names_is_replaced() {
    assert_a_removed_voter_is_replaced(with_volume(5, 1));
}

#[test]
fn a_removed_voter_that_a_recovery_names_does_not_count_as_its_leaders_one_copy() {
    let mut world = World::with_policy(5, Policy { copies_per_node: 1, ..Policy::default() });
    world.create("db", 1).unwrap();
    world.settle();
    assert_a_removed_voter_is_replaced(world);
}

fn assert_a_removed_voter_is_replaced(mut world: World) {
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let old = founders[0].node;
    world.node(old.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    let successor = target(&world, founders[1].node)[2];

    // Its log has the successor as a learner, and it never had the orders for that move.
    (world.node(old.0).up, world.may_refuse) = (true, true);
    world.recover_from(old, 1, [&founders[..], &[successor]].concat());
    world.pass(A_WHILE);
    assert_whole(&world);
}

#[test]
fn a_voter_whose_disk_a_recovery_did_not_know_is_not_taken_for_lost() {
    let mut world = with_volume(4, 1);
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let [leader, deaf, drained] = [0, 1, 2].map(|at| founders[at].node);
    let unchanged = world.node(deaf.0).disk.clone();
    world.decide(|cluster, _| cluster.set_admin_state(drained, AdminState::Drain)).unwrap();
    world.settle();
    world.node(drained.0).up = false;

    // Its log has the end of the move, and it never had the orders for it.
    world.node(deaf.0).disk = unchanged;
    world.recover_from(deaf, 1, target(&world, leader));
    world.pass(A_WHILE);
    assert_whole(&world);
}

#[test]
fn a_replaced_member_that_returns_during_a_recovery_is_destroyed_once_the_record_is_verified() {
    let mut world = with_volume(4, 1);
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let [leader, _, replaced] = [0, 1, 2].map(|at| founders[at].node);
    world.node(replaced.0).up = false;
    world.pass(2 * REPAIR_WAIT);
    world.node(replaced.0).up = true;
    world.recover_from(leader, 1, target(&world, leader));
    let removals = |world: &World| world.cluster.node_spec(replaced, 0).unwrap().removals.len();
    assert_eq!(removals(&world), 0);
    world.decide(|cluster, now| Ok(cluster.repair(now))).unwrap();
    assert_eq!(removals(&world), 1);
}

fn attach(world: &mut World) {
    let owner = Owner { name: "ann".into(), token: 1, process: None };
    world.decide(|cluster, _| cluster.attach("db", &Attach { owner, force: false })).unwrap();
    world.settle();
}

/// Bug 2844. Only node 3 hears of an attachment that fences nothing. Restored metadata then gives its number to another owner.
#[test]
fn a_recovery_keeps_the_owner_that_has_fenced_and_not_a_forgotten_one_of_the_same_number() {
    for (forgotten, live) in [(5, 6), (6, 5)] {
        let attached_in = |timeline| {
            let mut world = with_volume(3, 1);
            world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(timeline)))).unwrap();
            world.pass(A_WHILE);
            attach(&mut world);
            world
        };
        let (mut world, stale) = (attached_in(live), attached_in(forgotten).inventory(NodeId(3)));
        let id = world.cluster.lookup("db").unwrap();
        let epoch = world.cluster.latest_epoch(id).unwrap();
        let mut survey = Survey::default();
        for node in [1, 2].map(NodeId) {
            let mut inventory = world.inventory(node);
            inventory.report.replicas[0].newest.epoch = epoch;
            survey.insert(world.nodes[&node].location.clone(), inventory);
        }
        survey.insert(world.nodes[&NodeId(3)].location.clone(), stale.clone());
        world.node(3).up = false;
        world.recover(&survey);
        assert_eq!(world.cluster.latest_epoch(id), Some(epoch));
        let changes = world.cluster.admit_inventory(world.now, &stale).unwrap();
        assert!(
            !changes.contains(&Change::Outdated(NodeId(3))),
            "the recovery would be asked for again and again"
        );
    }
}

fn begin_snapshot(world: &mut World) {
    let request = CreateSnapshot { name: "monday".into(), token: 2 };
    world.decide(|cluster, now| cluster.create_snapshot(now, "db", &request, 0)).unwrap();
    world.settle();
}

/// Recovers from node 3, which has missed a change, and gives whether node 1 then exposes the metadata as old.
fn is_missed(mut world: World, change: impl FnOnce(&mut World)) -> bool {
    world.node(3).cut_off = true;
    change(&mut world);
    world.settle();
    (world.node(1).up, world.node(2).up) = (false, false);
    world.recover_from(NodeId(3), 0, target(&world, NodeId(3)));

    let beat = world.heartbeat(NodeId(1));
    assert_eq!(ask(&mut world, &beat), HeartbeatReply::SendInventory);
    let node_spec = world.cluster.node_spec(NodeId(1), 0).unwrap();
    assert!(!beat.report.version.is_within(node_spec.ancestor), "its copies would be overwritten");
    let changes = world.cluster.admit_inventory(world.now, &world.inventory(NodeId(1)));
    changes.unwrap() == [Change::Outdated(NodeId(1))]
}

/// Bug 801.
#[test]
fn each_change_that_a_recovery_missed_is_noticed_by_itself() {
    assert!(!is_missed(with_volume(3, 1), |_| {}));
    assert!(is_missed(with_volume(3, 1), attach));
    assert!(is_missed(with_volume(3, 1), |world| {
        let request = SetLimits { iops: Some(5000), bandwidth: None, limits_revision: None };
        world.decide(|cluster, _| cluster.set_limits("db", request)).unwrap();
    }));

    let mut world = with_volume(3, 1);
    begin_snapshot(&mut world);
    assert!(is_missed(world, |world| {
        world.decide(|cluster, _| cluster.delete_snapshot("db", "monday", None)).unwrap();
    }));

    let mut world = World::new(3);
    let volume = Create { name: "db".into(), size: GIB, chunk_size: GIB, token: 1, wrapped_key: None };
    let fill = BeginFill { volume, source: "base@monday".into(), contents: 0, resumes: None };
    world.decide(|cluster, now| cluster.begin_fill(now, &fill)).unwrap();
    attach(&mut world);
    assert!(is_missed(world, |world| {
        let id = world.cluster.lookup("db").unwrap();
        let end =
            FillProgress { token: 1, epoch: world.cluster.latest_epoch(id).unwrap(), filled_bytes: GIB };
        world.decide(|cluster, _| cluster.note_fill(id, end)).unwrap();
    }));
}

/// Bug 801.
#[test]
fn a_list_of_snapshots_that_may_be_old_is_not_edited() {
    let mut world = with_volume(3, 1);
    begin_snapshot(&mut world);
    world.decide(|cluster, _| Ok(cluster.begin_timeline(TimelineId(5)))).unwrap();
    assert_eq!(world.cluster.delete_snapshot("db", "monday", None), Err(Rejection::Unconfirmed));
}

/// Bug 801.
#[test]
fn growth_and_snapshots_use_an_epoch_that_only_the_replicas_know() {
    let epoch = parvol_types::Epoch::new(7);
    let with_unrecorded_owner = || {
        let mut world = with_volume(3, 1);
        let mut beat = world.heartbeat(NodeId(1));
        beat.report.replicas[0].newest.epoch = epoch;
        ask(&mut world, &beat);
        world
    };
    let mut world = with_unrecorded_owner();
    world.decide(|cluster, now| cluster.resize(now, "db", 20 * GIB)).unwrap();
    world.settle();
    assert_eq!(world.node(1).disk.replicas.values().nth(1).unwrap().initial_config.epoch, epoch);

    let mut world = with_unrecorded_owner();
    let volume = world.cluster.lookup("db").unwrap();
    assert!(world.cluster.hear_gateway(world.now, volume, &GatewayReport { epoch, ..Default::default() }));
    begin_snapshot(&mut world);
    assert!(world.cluster.attachment(world.now, volume).unwrap().snapshot.is_some());
}

/// Bug 800.
#[test]
fn a_recovery_does_not_choose_between_two_groups_of_one_chunk() {
    let (first, mut second) = (with_volume(3, 1), World::new(0));
    (4..=6).for_each(|id| second.add(id, crate::world::location(id, None), 4000 * GIB));
    second.create("db", 1).unwrap();
    second.settle();
    let mut survey = Survey::default();
    for (world, id) in [(&first, NodeId(1)), (&first, NodeId(2)), (&second, NodeId(4))] {
        assert!(survey.split_chunk(None).is_none());
        survey.insert(world.nodes[&id].location.clone(), world.inventory(id));
    }
    let refusal = survey.split_chunk(None).unwrap().to_string();
    assert!(refusal.contains("db/0") && refusal.contains("[1, 2]") && refusal.contains("[4]"), "{refusal}");
}

/// Bug 809.
#[test]
fn a_voter_that_only_a_log_names_is_not_made_again_on_its_nodes_new_disk() {
    let mut world = with_volume(4, 1);
    let founders = target(&world, world.chunks("db")[0].replicas[0]);
    let spare = (1..=4).map(NodeId).find(|&node| founders.iter().all(|it| it.node != node)).unwrap();
    let voter = ReplicaId { node: spare, serial: 4 };
    // The log has the end of a move of which the node had no node spec, and the new member's disk is empty.
    let (mut survivor, mut survey) = (world.inventory(founders[0].node), Survey::default());
    survivor.report.replicas[0].leading = None;
    (survivor.replicas[0].generation, survivor.replicas[0].members) =
        (1, vec![founders[0], founders[1], voter]);
    for inventory in [survivor, world.inventory(spare)] {
        survey.insert(world.nodes[&inventory.report.node].location.clone(), inventory);
    }
    let rebuilt = survey.rebuild(TimelineId(9), None, true).unwrap();
    world.cluster = Cluster::new(rebuilt.cluster, Policy::default(), world.now);
    world.cluster.apply(rebuilt.revision, rebuilt.changes);
    let assigned = |node| world.cluster.node_spec(node, 0).unwrap().assignments.len();
    assert_eq!((assigned(founders[0].node), assigned(spare)), (1, 0));
}

/// Bug 852.
#[test]
fn the_status_says_why_a_node_on_another_clusters_disk_is_not_heard() {
    let mut world = with_volume(3, 1);
    world.node(1).up = false;
    world.pass(A_WHILE);
    world.cluster.note_foreign(world.now, NodeId(1));
    assert_says(&world, "Node 1 runs, and is refused because its disk belongs to another cluster");
    world.pass(A_WHILE);
    assert_says(&world, "Node 1 has been down");
}

/// Bug 851.
#[test]
fn a_recovery_has_a_missing_replica_made_only_if_its_node_never_heard_of_it() {
    for was_down in [true, false] {
        let mut world = World::new(3);
        world.node(3).up = !was_down;
        world.create("db", 1).unwrap();
        world.settle();
        world.node(3).disk.replicas.clear();
        let mut survey = Survey::default();
        for id in [1, 2, 3].map(NodeId) {
            let mut inventory = world.inventory(id);
            inventory.report.replicas.iter_mut().for_each(|it| it.leading = None);
            survey.insert(world.nodes[&id].location.clone(), inventory);
        }
        let rebuilt = survey.rebuild(TimelineId(9), None, false).unwrap();
        let mut cluster = Cluster::new(rebuilt.cluster, Policy::default(), world.now);
        cluster.apply(rebuilt.revision, rebuilt.changes);
        assert_eq!(cluster.node_spec(NodeId(3), 0).unwrap().assignments.len(), usize::from(was_down));
    }
}

/// Bug 1073. A waiver does not raise the record's generation, so a copy without it looks just as new.
#[test]
fn a_recovery_keeps_a_waiver_that_one_node_has_missed() {
    for (witness, rebuilt, lost) in [(1, 2, 3), (3, 2, 1)] {
        let mut world = with_volume(3, 1);
        world.copying = false;
        world.wipe(rebuilt);
        world.settle();
        world.node(lost).up = false;
        world.pass(A_WHILE);
        let successor = world.cluster.node_spec(NodeId(rebuilt), 0).unwrap().assignments[0].replica;
        let mut beat = world.heartbeat(NodeId(witness));
        let report = &mut beat.report.replicas[0];
        (report.newest.voter_serial, report.newest.is_replacing) = (successor.serial, true);
        ask(&mut world, &beat);
        world.decide(|cluster, now| cluster.trust_new_disk(now, NodeId(rebuilt))).unwrap();
        world.pass(A_WHILE);

        let mut survey = Survey::default();
        for (&id, node) in &world.nodes {
            survey.insert(node.location.clone(), world.inventory(id));
        }
        let recovered = survey.rebuild(TimelineId(9), None, true).unwrap();
        let mut cluster = Cluster::new(recovered.cluster, Policy::default(), world.now);
        cluster.apply(recovered.revision, recovered.changes);
        let node_spec = cluster.node_spec(NodeId(lost), 0).unwrap();
        assert_eq!(node_spec.assignments[0].vouched_successor, Some(successor));
    }
}

/// Bug 1241.
#[test]
fn a_disk_that_was_written_off_takes_no_trust_after_a_recovery() {
    for is_retired in [false, true] {
        let (mut world, rebuilt) = (with_volume(3, 1), NodeId(2));
        world.copying = false;
        let old_disk = world.wipe(2);
        world.settle();
        world.node(3).up = false;
        world.pass(A_WHILE);
        let mut beat = world.heartbeat(NodeId(1));
        let newest = &mut beat.report.replicas[0].newest;
        (newest.voter_serial, newest.is_replacing) = (4, true);
        ask(&mut world, &beat);
        world.decide(|cluster, now| cluster.trust_new_disk(now, rebuilt)).unwrap();
        world.copying = is_retired;
        world.pass(A_WHILE);

        (world.node(1).up, world.node(3).up, world.node(3).untrusted) = (false, true, true);
        world.recover_from(rebuilt, 1, target(&world, rebuilt));
        world.decide(|cluster, now| cluster.trust(now, rebuilt)).unwrap();
        // The trust id stays, as if the word had been given while the old disk waited to be admitted.
        (world.node(2).disk, world.node(2).untrusted) = (old_disk, true);
        let beat = world.heartbeat(rebuilt);
        world.decide(|cluster, now| cluster.admit(now, &beat)).unwrap();
        let is_told = |world: &World| {
            world.cluster.node_spec(rebuilt, 0).unwrap().trusted.word.trusts(beat.report.trust)
        };
        assert!(!is_told(&world));
        world.cluster.hear_inventory(world.now, &world.inventory(rebuilt));
        ask(&mut world, &beat);
        let refusal = world.cluster.trust(world.now, rebuilt).expect_err("the old disk was trusted");
        assert!(refusal.to_string().contains("db/0 that was written off") && !is_told(&world), "{refusal}");
    }
}

/// Bug 1544.
#[test]
fn a_replica_that_was_written_off_keeps_no_trust_from_the_others_on_its_disk() {
    let (mut world, id) = (with_volume(3, 1), NodeId(2));
    let dropped = *world.node(2).disk.replicas.keys().next().unwrap();
    world.node(2).up = false;
    world.add(4, crate::world::location(4, None), 4000 * GIB);
    world.pass(2 * REPAIR_WAIT);
    world.nodes.values_mut().for_each(|node| (node.up, node.untrusted) = (true, true));
    world.recover_from(NodeId(4), 1, target(&world, NodeId(4)));
    assert!(matches!(world.cluster.trust(world.now, id), Err(Rejection::WrittenOff { .. })));

    let mut beat = world.heartbeat(id);
    let mut other = beat.report.replicas[0].clone();
    other.chunk.volume.0 += 1;
    beat.report.replicas.push(other);
    ask(&mut world, &beat);
    world.decide(|cluster, now| cluster.trust(now, id)).unwrap();
    let told = world.cluster.node_spec(id, 0).unwrap().trusted;
    assert!(told.word.trusts(beat.report.trust));
    assert_eq!(told.except, [dropped]);
}

/// Whether node 3 is told to make its missing replica, if the `late` node reports only after the recovery.
fn is_made_after_a_recovery(was_down: bool, late: u32, manager_restarts: bool) -> bool {
    let mut world = World::new(3);
    world.settle();
    world.node(3).up = !was_down;
    world.create("db", 1).unwrap();
    world.settle();
    world.node(3).disk.replicas.clear();
    world.nodes.values_mut().for_each(|node| node.untrusted = true);
    let (mut survey, now) = (Survey::default(), world.now);
    let early = Vec::from_iter((1..=3).filter(|&id| id != late).map(NodeId));
    early.iter().for_each(|&id| survey.insert(world.nodes[&id].location.clone(), world.inventory(id)));
    let rebuilt = survey.rebuild(TimelineId(9), None, false).unwrap();
    // The standby has all that is stored, and hears nothing until it takes over.
    let mut managers = [(); 2].map(|()| Cluster::new(rebuilt.cluster, Policy::default(), now));
    managers.iter_mut().for_each(|it| it.apply(rebuilt.revision, rebuilt.changes.clone()));
    let store = |changes: Vec<Change>, managers: &mut [Cluster; 2]| {
        managers.iter_mut().for_each(|it| it.apply(it.version().revision + 1, changes.clone()));
    };
    let report = |managers: &mut [Cluster; 2], id, has_node_spec: bool| {
        let (mut beat, inventory) = (world.heartbeat(id), world.inventory(id));
        if has_node_spec {
            beat.report.version = managers[0].version();
        }
        store(managers[0].admit(now, &beat).unwrap(), managers);
        if managers[0].hear(now, beat.clone()) == HeartbeatReply::SendInventory {
            store(managers[0].admit_inventory(now, &inventory).unwrap(), managers);
            managers[0].hear_inventory(now, &inventory);
            managers[0].hear(now, beat);
        }
    };
    early.iter().for_each(|&id| report(&mut managers, id, false));
    if manager_restarts {
        managers.swap(0, 1);
        early.iter().for_each(|&id| report(&mut managers, id, true));
    }
    report(&mut managers, NodeId(late), false);
    let [mut cluster, _] = managers;
    cluster.apply(cluster.version().revision + 1, cluster.repair(now));
    !cluster.node_spec(NodeId(3), 0).unwrap().assignments.is_empty()
}

/// Bug 1063.
#[test]
fn an_unmade_replica_is_made_although_a_node_missed_the_recovery() {
    for late in 1..=3 {
        assert!(is_made_after_a_recovery(true, late, false) && !is_made_after_a_recovery(false, late, false));
    }
}

/// Bug 1245. The nodes that were in time have had a node spec from the manager before.
#[test]
fn an_unmade_replica_is_made_although_the_manager_changes_before_a_late_node_returns() {
    assert!(is_made_after_a_recovery(true, 2, true), "the replica is not made");
}

#[test]
fn a_recovery_finds_the_later_name_although_a_node_has_missed_it() {
    for absent in 1..=3 {
        let mut world = World::new(3);
        world.create("db", 1).unwrap();
        world.settle();
        world.node(absent).up = false;
        world.decide(|cluster, now| cluster.rename(now, "db", Default::default(), "new")).unwrap();
        world.settle();
        world.node(absent).up = true;
        let mut survey = Survey::default();
        for id in (1..=3).map(NodeId) {
            survey.insert(crate::world::location(id.0, None), world.inventory(id));
        }
        world.recover(&survey);
        assert!(world.cluster.lookup("new").is_ok() && world.cluster.lookup("db").is_err());
    }
}
