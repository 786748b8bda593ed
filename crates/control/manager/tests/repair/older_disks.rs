//! What the manager knows against a disk: its earlier reports, its address, and its chunks' moves.

use std::time::Duration;

use parvol_api::{Attach, Heartbeat, Owner, Rejection};
use parvol_types::control::JournalSpan;
use parvol_types::limits::GIB;
use parvol_types::ownership::OwnerQuery;
use parvol_types::{Incarnation, NodeId, TrustId};

use crate::world::{self, REPAIR_WAIT, World};
use crate::{A_WHILE, ask, assert_says, with_volume};

/// Each disk has reported this position.
const REPORTED: u64 = 500;

fn with_reported_positions() -> World {
    let mut world = with_volume(3, 1);
    (1..=3).for_each(|id| _ = start(&mut world, id, 0, REPORTED, false));
    world
}

/// Reports a new run of the node, twice.
fn start(world: &mut World, id: u32, opened_at: u64, durable: u64, untrusted: bool) -> Heartbeat {
    world.now = world.now + Duration::from_millis(1);
    (world.node(id).trust, world.node(id).untrusted) = (TrustId(world.now.nanos), untrusted);
    let mut beat = Heartbeat { incarnation: Incarnation(world.now.nanos), ..world.heartbeat(NodeId(id)) };
    beat.report.store.journal = Some(JournalSpan { opened_at, durable });
    (0..2).for_each(|_| _ = ask(world, &beat));
    beat
}

fn refusal_of_trust(world: &World, id: u32) -> Option<Rejection> {
    world.cluster.trust(world.now, NodeId(id)).err()
}

/// Bug 1463.
#[test]
fn a_disk_that_has_gone_back_needs_accept_loss_whatever_restarts() {
    let mut world = with_reported_positions();
    world.node(1).up = false;
    start(&mut world, 3, REPORTED, REPORTED, true);
    start(&mut world, 2, REPORTED - 1, REPORTED + 9, true);
    assert_eq!([2, 3].map(|id| refusal_of_trust(&world, id)), [Some(Rejection::OlderCopy(NodeId(2))), None]);

    world.restart_manager();
    start(&mut world, 2, REPORTED + 9, REPORTED + 9, true);
    world.pass(A_WHILE);
    assert!(refusal_of_trust(&world, 2).is_some());
    assert_says(&world, "`parvol node trust --without 1 --accept-loss`");
    world.decide(|cluster, now| cluster.accept_loss(now, NodeId(2))).unwrap();
}

#[test]
fn it_is_like_any_other_once_it_has_caught_up() {
    let mut world = with_reported_positions();
    start(&mut world, 2, 7, 9, true);
    world.node(2).untrusted = false;
    world.pass_slowly(A_WHILE);
    start(&mut world, 2, 9, 9, true);
    assert_eq!(refusal_of_trust(&world, 2), None);
}

/// Bug 1463.
#[test]
fn older_copies_of_all_three_disks_get_no_owner_although_they_vote() {
    let mut world = with_reported_positions();
    (1..=3).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    world.pass_slowly(A_WHILE);
    let request = Attach { owner: Owner { name: "host".into(), token: 1, process: None }, force: true };
    assert!(matches!(world.cluster.attach("db", &request), Err(Rejection::RolledBack { .. })));
    assert_says(&world, "`parvol node trust 1 2 3 --accept-loss`");
    (1..=3).for_each(|id| world.decide(|cluster, now| cluster.accept_loss(now, NodeId(id))).unwrap());
    world.settle();
    world.cluster.attach("db", &request).unwrap();
}

/// Bug 1466.
#[test]
#[should_panic(expected = "an older copy is trusted")]
fn known_issue_a_new_manager_does_not_know_how_far_a_disk_had_got() {
    let mut world = with_reported_positions();
    world.restart_manager();
    start(&mut world, 2, 7, 9, true);
    assert!(refusal_of_trust(&world, 2).is_some(), "an older copy is trusted");
}

fn is_attach_refused(world: &World) -> bool {
    let request = Attach { owner: Owner { name: "host".into(), token: 1, process: None }, force: true };
    world.cluster.attach("db", &request).is_err()
}

/// Bug 1610.
#[test]
#[should_panic(expected = "the repair has ended the refusal")]
fn known_issue_a_repair_ends_the_refusal_of_three_older_copies() {
    let mut world = with_reported_positions();
    (1..=3).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    world.add(4, world::location(4, None), 4000 * GIB);
    world.pass(2 * REPAIR_WAIT);
    assert!(is_attach_refused(&world));
    assert_says(&world, "`parvol node trust 1 2 3 --accept-loss`");

    world.node(1).up = false;
    world.pass(2 * REPAIR_WAIT);
    assert!(is_attach_refused(&world), "the repair has ended the refusal");
}

/// Bug 1611.
#[test]
#[should_panic(expected = "neither a refusal nor a warning")]
fn known_issue_a_replica_that_was_away_is_a_witness_for_two_older_copies() {
    let mut world = with_reported_positions();
    world.node(3).up = false;
    world.pass(A_WHILE);
    // The other two write on without it, and are then restored.
    (1..=2).for_each(|id| _ = start(&mut world, id, REPORTED, 2 * REPORTED, false));
    (1..=2).for_each(|id| _ = start(&mut world, id, REPORTED, REPORTED, true));
    (1..=2).for_each(|id| assert_eq!(refusal_of_trust(&world, id), Some(Rejection::OlderCopy(NodeId(id)))));

    world.node(3).up = true;
    start(&mut world, 3, REPORTED, REPORTED, true);
    (1..=3).for_each(|id| world.node(id).untrusted = false);
    world.pass_slowly(A_WHILE);
    let warns = !world.status().problems.is_empty();
    assert!(is_attach_refused(&world) || warns, "neither a refusal nor a warning");
}

/// Bug 1614.
#[test]
#[should_panic(expected = "the second copy is trusted")]
fn known_issue_an_older_copy_passes_once_a_still_older_one_has_run() {
    let mut world = with_reported_positions();
    start(&mut world, 2, 7, 9, true);
    assert_eq!(refusal_of_trust(&world, 2), Some(Rejection::OlderCopy(NodeId(2))));
    world.node(2).untrusted = false;
    world.pass_slowly(A_WHILE);
    start(&mut world, 2, REPORTED - 1, REPORTED - 1, true);
    assert!(refusal_of_trust(&world, 2).is_some(), "the second copy is trusted");
}

/// Bug 1464. An owner vouches only for a chunk whose target the manager has just named.
#[test]
fn no_owner_vouches_for_a_disk_at_a_new_address_until_it_has_voted() {
    let mut world = with_reported_positions();
    let volume = world.cluster.lookup("db").unwrap();
    let epoch = world.cluster.latest_epoch(volume).unwrap();
    let query = OwnerQuery { epoch, chunks: vec![0], ..OwnerQuery::default() };
    let may_vouch = |world: &mut World| {
        world.pass_slowly(2 * A_WHILE);
        !world.cluster.answer_owner(world.now, volume, &query).unwrap().targets.is_empty()
    };
    world.node(1).up = false;
    let last = Heartbeat { is_last: true, ..start(&mut world, 2, REPORTED, REPORTED, true) };
    assert!(may_vouch(&mut world));

    ask(&mut world, &last);
    world.node(2).up = false;
    world.pass_slowly(A_WHILE);
    world.relocate(2, world::location(12, None));
    start(&mut world, 2, REPORTED, REPORTED, true);
    world.node(2).up = true;
    assert!(!may_vouch(&mut world), "a copy may be vouched for");
    assert_says(&world, "Make sure that it runs nowhere else");
    world.node(2).untrusted = false;
    assert!(may_vouch(&mut world));
    start(&mut world, 2, REPORTED, REPORTED, true);
    assert!(may_vouch(&mut world));
}

/// Bug 1465.
#[test]
fn plain_trust_does_not_cover_the_old_members_of_a_move_that_may_have_ended() {
    let mut world = with_volume(4, 1);
    let [a, b, c] = world.chunks("db")[0].replicas[..] else { panic!("a chunk has three replicas") };
    let newcomer = (1..=4).find(|&id| ![a, b, c].contains(&NodeId(id))).unwrap();
    (world.copying, world.node(c.0).up) = (false, false);
    world.pass(2 * REPAIR_WAIT);
    (world.node(a.0).up, world.node(c.0).up, world.node(b.0).untrusted) = (false, true, true);
    // Nothing is planned, so the move is not called off.
    let report = |world: &mut World| ask(world, &world.heartbeat(b));
    report(&mut world);
    assert_eq!(refusal_of_trust(&world, b.0), None);

    world.node(newcomer).up = false;
    report(&mut world);
    assert!(matches!(refusal_of_trust(&world, b.0), Some(Rejection::MoveMayHaveEnded { .. })));
    world.decide(|cluster, now| cluster.accept_loss(now, b)).unwrap();
}
