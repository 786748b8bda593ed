//! What the manager knows against a disk: its earlier reports, its address, and its chunks' moves.

use std::time::Duration;

use parvol_api::{AdminState, Attach, Health, Heartbeat, Owner, Rejection};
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
    let opened_revision = stored_revision(world, id);
    start_with(world, id, JournalSpan { opened_at, durable, opened_revision }, untrusted)
}

fn stored_revision(world: &World, id: u32) -> u64 {
    world.heartbeat(NodeId(id)).report.version.revision
}

fn start_with(world: &mut World, id: u32, journal: JournalSpan, untrusted: bool) -> Heartbeat {
    world.now = world.now + Duration::from_millis(1);
    (world.node(id).trust, world.node(id).untrusted) = (TrustId(world.now.nanos), untrusted);
    let mut beat = Heartbeat { incarnation: Incarnation(world.now.nanos), ..world.heartbeat(NodeId(id)) };
    beat.report.store.journal = Some(journal);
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

fn is_attach_refused(world: &World) -> bool {
    let request = Attach { owner: Owner { name: "host".into(), token: 1, process: None }, force: true };
    world.cluster.attach("db", &request).is_err()
}

/// Bug 1610.
#[test]
fn no_repair_ends_the_refusal_of_three_older_copies() {
    let mut world = with_reported_positions();
    (1..=3).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    world.add(4, world::location(4, None), 4000 * GIB);
    world.pass(2 * REPAIR_WAIT);
    assert!(is_attach_refused(&world));
    assert_says(&world, "`parvol node trust 1 2 3 --accept-loss`");

    world.node(1).up = false;
    world.pass(2 * REPAIR_WAIT);
    assert!(is_attach_refused(&world), "the repair has ended the refusal");
    assert_eq!(world.moves, 0);
    (2..=3).for_each(|id| world.decide(|cluster, now| cluster.accept_loss(now, NodeId(id))).unwrap());
    world.settle();
    assert_eq!((is_attach_refused(&world), world.moves), (false, 1));
}

/// Bug 1610.
#[test]
fn nor_does_a_move_that_had_begun() {
    let mut world = with_reported_positions();
    world.add(4, world::location(4, None), 4000 * GIB);
    world.copying = false;
    world.decide(|cluster, _| cluster.set_admin_state(NodeId(1), AdminState::Drain)).unwrap();
    world.settle();
    assert_eq!(world.moves, 1);
    (1..=2).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    world.copying = true;
    world.pass_slowly(A_WHILE);
    assert!(is_attach_refused(&world));
}

#[test]
fn the_next_disk_can_be_restored_as_soon_as_status_says_ok() {
    let mut world = with_reported_positions();
    start(&mut world, 1, 7, 9, false);
    assert_eq!(world.status().health, Health::Degraded);
    assert_says(&world, "Node 1 started on an older copy");
    world.pass(Duration::from_secs(1));
    assert_eq!(world.status().health, Health::Ok);
    start(&mut world, 2, 7, 9, false);
    assert!(!is_attach_refused(&world));
}

/// Bug 1611.
#[test]
fn two_older_copies_are_refused_although_one_votes_before_the_other_reports() {
    let mut world = with_reported_positions();
    world.node(2).cut_off = true;
    start(&mut world, 1, 7, 9, false);
    world.pass_slowly(A_WHILE);
    world.node(2).cut_off = false;
    start(&mut world, 2, 7, 9, false);
    world.pass_slowly(A_WHILE);
    assert!(is_attach_refused(&world));
}

/// Bug 1611.
#[test]
fn a_replica_that_was_away_is_no_witness_for_two_older_copies() {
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
    assert!(is_attach_refused(&world));
    assert_says(&world, "`parvol node trust 1 2 --accept-loss`");
    assert_eq!(world.status().health, Health::Degraded);
}

fn with_two_older_copies() -> World {
    let mut world = with_reported_positions();
    (1..=2).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    world.pass_slowly(A_WHILE);
    world
}

/// Both `status` and a refused attachment say this.
#[track_caller]
fn assert_advises(world: &World, words: &str) {
    let refusal = world.cluster.check_not_rolled_back(world.cluster.lookup("db").unwrap()).unwrap_err();
    assert!(refusal.to_string().contains(words), "{refusal}");
    assert_says(world, &refusal.to_string());
}

/// Bug 1740.
#[test]
fn the_advised_trust_leaves_out_an_older_copy_that_has_died() {
    let mut world = with_two_older_copies();
    world.node(1).up = false;
    world.pass_slowly(2 * A_WHILE);
    assert_advises(&world, "`parvol node trust 2 --accept-loss`");
    world.decide(|cluster, now| cluster.accept_loss(now, NodeId(2))).unwrap();
    world.settle();
    assert!(!is_attach_refused(&world));
}

/// Bug 1740.
#[test]
fn a_salvage_is_advised_if_both_older_copies_have_died() {
    let mut world = with_two_older_copies();
    (1..=2).for_each(|id| world.node(id).up = false);
    world.pass_slowly(2 * A_WHILE);
    assert_advises(&world, "`parvol volume salvage`");
}

/// Bug 1980. A trust of the one that runs would leave two older copies.
#[test]
fn a_salvage_is_advised_if_two_of_three_older_copies_have_died() {
    let mut world = with_reported_positions();
    (1..=3).for_each(|id| _ = start(&mut world, id, 7, 9, false));
    (1..=2).for_each(|id| world.node(id).up = false);
    world.pass_slowly(2 * A_WHILE);
    assert_advises(&world, "`parvol volume salvage`");
}

/// The two disks that remain may both lack a write.
#[test]
fn an_empty_disk_does_not_end_the_refusal_of_two_older_copies() {
    let mut world = with_two_older_copies();
    world.wipe(1);
    world.pass_slowly(2 * A_WHILE);
    assert_advises(&world, "node 1 and node 2 were started on older copies");
    assert_advises(&world, "`parvol node trust 1 2 --accept-loss`");
    (1..=2).for_each(|id| world.decide(|cluster, now| cluster.accept_loss(now, NodeId(id))).unwrap());
    world.settle();
    assert!(!is_attach_refused(&world));
}

/// Bug 1614.
#[test]
fn an_older_copy_is_found_although_a_still_older_one_has_run() {
    let mut world = with_reported_positions();
    let opened_revision = stored_revision(&world, 2);
    let later_copy = JournalSpan { opened_at: REPORTED - 1, durable: REPORTED - 1, opened_revision };
    let mut beat = start(&mut world, 2, 7, 9, true);
    assert_eq!(refusal_of_trust(&world, 2), Some(Rejection::OlderCopy(NodeId(2))));
    world.node(2).untrusted = false;
    world.pass_slowly(A_WHILE);
    beat.report.version = world.heartbeat(NodeId(2)).report.version;
    ask(&mut world, &beat);
    assert_eq!(refusal_of_trust(&world, 2), None);
    start_with(&mut world, 2, later_copy, true);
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
