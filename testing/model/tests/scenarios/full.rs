//! Runs in which a host is full (C11).

use parvol_consensus::{Body, Ordering, Settings};
use parvol_model::{Envelope, HostId, Job, Link, Packet, Setup, Sight, Step, Violation, World};
use parvol_types::{EntryId, Epoch, Index, Term};

use super::{A, B, C, D, P, Q, carries, serves};

/// A leads term 1, and C has room for this many payloads.
pub fn world_with_room_on_c(payloads: usize) -> Result<World, Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(payloads), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    Ok(world)
}

/// Lets a copy begin and end, but keeps its blocks from being sent.
pub fn is_no_block(envelope: &Envelope) -> bool {
    !matches!(envelope.packet, Packet::Next(_, Some(_)))
}

/// Lets the timers of these hosts run out many times. Returns whether one of them then serves.
pub fn comes_to_serve(world: &mut World, hosts: &[HostId]) -> Result<bool, Violation> {
    for round in 0..100 {
        for turn in 0..hosts.len() {
            world.step(Step::Timeout(hosts[(round + turn) % hosts.len()]))?;
            world.run_among(hosts)?;
        }
    }
    Ok(hosts.iter().any(|&at| serves(world, at)))
}

/// Only C stores slot 1, and only B stores slot 2.
fn commit_one_write_with_each_follower(world: &mut World) -> Result<(), Violation> {
    let first = world.write(A, P)?;
    world.run_among(&[A, C])?;
    let second = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(first) && world.is_answered(second));
    Ok(())
}

pub fn crash_b_and_pause_the_copy_to_c(world: &mut World) -> Result<(), Violation> {
    world.step(Step::Crash(B))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::BreakResyncs(A))?;
    world.step(Step::Timeout(A))?;
    let copy = world.run_if(|envelope| envelope.body().is_some())?;
    world.step(Step::PauseResyncs(A))?;
    copy.into_iter().for_each(|envelope| world.post(envelope));
    world.run_if(|envelope| envelope.to != B && !matches!(envelope.packet, Packet::Next(_, Some(_))))?;
    Ok(())
}

/// Bug 256. B could release the second write as soon as it is applied.
#[test]
fn a_leader_does_not_hand_over_while_a_voter_waits_for_room() -> Result<(), Violation> {
    for (payloads, leader) in [(1, A), (2, B)] {
        let mut world = world_with_room_on_c(payloads)?;
        for page in [P, Q] {
            world.write(A, page)?;
            world.drain()?;
        }
        world.step(Step::Transfer(A, B))?;
        world.drain()?;
        assert!(serves(&world, leader));
    }
    Ok(())
}

#[test]
fn a_log_only_leader_gives_way_when_no_untrusted_can_be_cleared_without_a_copy() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    world.step(Step::Backup(B))?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    // Without B, two trims need C, which becomes log-only. B then goes back to before C's checkpoint.
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
    world.step(Step::Submit(2, A))?;
    world.run_among(&[A, C])?;
    assert!(world.is_answered(2) && world.group(C).unwrap().is_log_only());
    world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
    world.step(Step::Submit(3, A))?;
    world.run_among(&[A, C])?;
    world.step(Step::Restore(B))?;
    // Entering a term makes that durable.
    world.step(Step::Stand(C, Term(2)))?;
    world.run_among(&[C])?;

    for at in [A, B, C] {
        world.step(Step::Crash(at))?;
        world.step(Step::StartUntrusted(at))?;
    }
    world.elect(C, 3, &[A, B, C])?;
    assert_eq!(world.group(C).unwrap().leader(), Some(world.group(C).unwrap().id()));
    world.step(Step::Timeout(C))?;
    world.drain()?;
    assert!(serves(&world, A));
    world.heal()
}

#[test]
fn a_log_only_leader_of_four_voters_gives_way_when_its_seal_needs_an_untrusted_replica()
-> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    // Without B, a trim needs C, which becomes log-only.
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
    world.step(Step::Submit(2, A))?;
    world.run_among(&[A, C])?;

    // No copy moves. C stores D's promotion in the place of B, and A does not hear of that.
    world.step(Step::Replace(B))?;
    world.step(Step::Backup(D))?;
    world.run_if(|it| match it.body() {
        Some(Body::Ack(ack)) => !ack.stored.contains(Index(5)),
        body => body.is_some(),
    })?;
    let on_c = world.group(C).unwrap();
    assert!(on_c.is_log_only() && on_c.latest_members().voters.len() == 4);
    for step in [Step::Restore(D), Step::StartUntrusted(D), Step::Crash(A), Step::StartUntrusted(A)] {
        world.step(step)?;
    }

    // B could succeed C, but the seal needs A or D, and neither is readmitted until D has had a copy.
    world.elect(C, 2, &[A, B, C, D])?;
    assert!(world.group(C).unwrap().is_leader());
    assert!(comes_to_serve(&mut world, &[A, B, C, D])?, "no leader serves with all four voters up");
    world.heal()
}

#[test]
fn a_log_only_replica_is_sent_the_entries_around_a_write_that_was_applied_past_a_hole()
-> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    // C misses slot 1, which A releases. B misses slot 2, so A applies slot 3 past a hole.
    world.write(A, P)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    let in_hole = world.write(A, P)?;
    let past_hole = world.write(A, Q)?;
    world.run_if(|envelope| envelope.body().is_some() && envelope.to != C && !carries(envelope, 2))?;
    assert!(world.is_answered(past_hole) && !world.is_answered(in_hole));

    // B dies while the copy to C is paused. C has room for both slots.
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert!(world.sights().contains(Sight::CutShort) && world.is_answered(in_hole));
    world.heal()
}

#[test]
fn a_copy_is_not_cut_short_at_the_cost_of_the_second_copy_of_a_write() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    // Only B has slot 1 and only C has slot 2, besides A, which releases both.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    let is_lost = |envelope: &Envelope| carries(envelope, if envelope.to == C { 1 } else { 2 });
    world.run_if(|envelope| envelope.body().is_some() && !is_lost(envelope))?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));
    world.write(A, P)?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A])?;

    // The third write now waits for C.
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert!(!world.sights().contains(Sight::CutShort));
    world.heal()
}

#[test]
fn short_trims_that_have_their_slots_commit_although_the_headroom_is_gone() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    // Together the trims ask for more than C has. B never stores them, and then C is needed.
    let trims = 2..14;
    for id in trims.clone() {
        world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
        world.step(Step::Submit(id, A))?;
    }
    world.run_among(&[A])?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.run_among(&[A, C])?;
    assert!(trims.clone().all(|id| world.is_answered(id)));
    world.heal()
}

#[test]
fn a_replica_that_took_a_checkpoint_does_not_describe_the_slots_that_it_missed() -> Result<(), Violation> {
    let settings = Settings { retain_entries: 0, ..Settings::new(Q.end(), Ordering::Parallel) };
    let capacities = [None, None, Some(1), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    // Term 1. B alone logs a write to P in slot 2, and an image of its disk is taken.
    world.elect(B, 1, &[A, B, C])?;
    world.write(B, P)?;
    world.drain()?;
    world.write(B, P)?;
    world.run_among(&[B])?;
    world.step(Step::Backup(B))?;

    // Term 2 fills slot 2 with a write to Q. C votes, but does not join.
    world.step(Step::Stand(A, Term(2)))?;
    let offers = world.run_if(|it| it.to != B && !matches!(it.body(), Some(Body::NewTerm(_))))?;
    let is_new_term = |it: &Envelope| matches!(it.body(), Some(Body::NewTerm(_)));
    offers.into_iter().filter(is_new_term).for_each(|envelope| world.post(envelope));
    world.run_among(&[A, B])?;
    let write = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(write));

    // In term 3 A forgets both earlier terms.
    world.step(Step::Crash(A))?;
    world.step(Step::Start(A))?;
    world.elect(A, 3, &[A, B])?;
    world.write(A, Q)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A, B])?;

    // B fails, so term 4 needs C, which becomes log-only. B returns with the image.
    world.step(Step::Restore(B))?;
    world.step(Step::Withdraw(A))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.elect(A, 4, &[A, C])?;
    assert!(serves(&world, A) && world.group(C).unwrap().is_log_only());
    world.step(Step::StartUntrusted(B))?;
    world.step(Step::Link(A, B, Link::Up))?;
    world.elect(C, 5, &[A, B, C])?;
    assert_eq!(world.blocks(B), world.blocks(A));
    world.heal()
}

/// A has slots 1 and 2, B only slot 2, and C has applied slot 1. Then B fails, and C has no room for its copy.
#[test]
fn a_copy_is_not_cut_short_at_the_cost_of_the_second_copy_of_an_applied_write() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    commit_one_write_with_each_follower(&mut world)?;
    world.write(A, Q)?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A])?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert_eq!((world.blocks(B)[0], world.blocks(C)[0]), (0, 1));
    assert!(!world.sights().contains(Sight::CutShort));
    world.heal()
}

#[test]
fn a_log_only_replica_keeps_the_second_copy_of_a_write() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    let pause_copy_to_c = |world: &mut World| {
        world.step(Step::Link(A, B, Link::Down))?;
        world.step(Step::BreakResyncs(A))?;
        world.step(Step::Timeout(A))?;
        let copy = world.run_if(|envelope| envelope.body().is_some() && envelope.to != B)?;
        world.step(Step::PauseResyncs(A))?;
        copy.into_iter().for_each(|envelope| world.post(envelope));
        world.run_if(|it| it.to != B && !matches!(it.packet, Packet::Next(_, Some(_))) && !carries(it, 2))
    };
    world.write(A, P)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    // Slots 2 and 3 are in flight when B is cut off. C becomes log-only, and stores slot 3.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    world.run_among(&[A])?;
    pause_copy_to_c(&mut world)?;
    assert!(world.group(C).unwrap().is_log_only() && world.is_answered(writes[1]));

    // B returns for long enough to store slot 2, and A releases both.
    world.step(Step::Link(A, B, Link::Up))?;
    world.run_if(|it| it.to != C && it.body().is_some() && !carries(it, 3))?;
    assert!(world.is_answered(writes[0]));
    world.write(A, P)?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A])?;
    pause_copy_to_c(&mut world)?;
    let second_copy = EntryId { index: Index(3), term: Term(1) };
    assert!(!world.group(B).unwrap().has_stored(second_copy));
    assert!(world.group(C).unwrap().checkpoint().index < second_copy.index);
    world.heal()
}

/// A releases its log, and restarts. Entering term 2 makes the release durable.
fn compact_and_restart_a(world: &mut World) -> Result<(), Violation> {
    world.step(Step::Compact(A))?;
    world.step(Step::Withdraw(A))?;
    world.elect(A, 2, &[A])?;
    world.step(Step::Crash(A))?;
    world.step(Step::Start(A))
}

/// A restarts and is elected by C, which lacks entries that A has released and has no room for a copy.
fn restart_a_without_b(world: &mut World) -> Result<(), Violation> {
    compact_and_restart_a(world)?;
    world.step(Step::Stand(A, Term(3)))?;
    world.run_if(|envelope| envelope.body().is_some() && envelope.to != B)?;
    crash_b_and_pause_the_copy_to_c(world)
}

#[test]
fn a_new_leader_keeps_the_second_copy_of_a_write_that_an_absent_voter_lacks() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    commit_one_write_with_each_follower(&mut world)?;
    restart_a_without_b(&mut world)?;
    assert_eq!((world.blocks(B)[0], world.blocks(C)[0]), (0, 1));
    assert!(!world.sights().contains(Sight::CutShort));
    world.heal()
}

#[test]
fn a_new_leader_remembers_that_an_absent_voter_holds_all_that_a_full_one_has() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    world.drain()?;
    world.write(A, Q)?;
    world.run_among(&[A, B])?;
    restart_a_without_b(&mut world)?;
    assert!(world.group(C).unwrap().is_log_only() && serves(&world, A));
    world.heal()
}

#[test]
fn an_untrusted_replica_that_has_caught_up_lets_the_copy_to_a_full_voter_be_cut_short()
-> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    // C has slot 2 beyond a hole, and no room for slot 1.
    world.write(A, P)?;
    world.write(A, Q)?;
    world.run_if(|envelope| envelope.to != C || envelope.body().is_some() && !carries(envelope, 1))?;
    world.step(Step::Shrink(C))?;
    compact_and_restart_a(&mut world)?;
    world.step(Step::Crash(B))?;
    world.step(Step::StartUntrusted(B))?;
    // The copy gets nowhere, or it would finish in the headroom.
    world.step(Step::Stand(A, Term(3)))?;
    world.run_if(is_no_block)?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(is_no_block)?;
    assert!(world.group(C).unwrap().is_log_only() && serves(&world, A));
    world.heal()
}

#[test]
fn a_copy_that_cannot_be_cut_short_finishes_in_the_headroom() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(1)?;
    commit_one_write_with_each_follower(&mut world)?;
    // B fails, and a fence waits for C, which holds the second copy of slot 1 and has only its headroom left.
    for step in [Step::Compact(A), Step::Crash(B), Step::Link(A, B, Link::Down), Step::TakeOver] {
        world.step(step)?;
    }
    world.step(Step::Submit(2, A))?;
    world.step(Step::BreakResyncs(A))?;
    world.run_among(&[A, C])?;
    assert!(world.is_answered(2) && world.sights().contains(Sight::CopiedIntoHeadroom));
    assert_eq!(world.blocks(C), world.blocks(A));
    world.heal()
}

/// Only C stores slot 1, and only B slots 2 to 4, for which C has no room. A is elected again and keeps slot 5,
/// of which it has the only copy. That rots, and C has a longer prefix than B.
fn world_whose_only_candidate_has_no_room_for_the_merge() -> Result<World, Violation> {
    let mut world = world_with_room_on_c(9)?;
    for (page, follower) in [(P, C), (Q, B), (Q, B), (Q, B), (Q, A)] {
        world.write(A, page)?;
        world.run_among(&[A, follower])?;
    }
    world.step(Step::Shrink(C))?;
    world.step(Step::Withdraw(A))?;
    world.step(Step::Stand(A, Term(2)))?;
    world.run_if(|it| matches!(it.body(), Some(Body::RequestVote(_) | Body::Vote(_))))?;
    world.step(Step::Rot(A, EntryId { index: Index(5), term: Term(1) }))?;
    world.step(Step::Scrub(A))?;
    Ok(world)
}

/// Bug 77.
#[test]
fn a_damaged_entry_that_only_an_unsealed_merge_has_kept_is_dropped() -> Result<(), Violation> {
    let mut world = world_whose_only_candidate_has_no_room_for_the_merge()?;
    assert!(comes_to_serve(&mut world, &[A, B, C])?);
    assert_eq!(world.blocks(A), [1, 4]);
    world.heal()
}

/// The absent voter may have sealed that merge.
#[test]
fn a_damaged_entry_that_a_merge_has_kept_waits_for_every_vote() -> Result<(), Violation> {
    let mut world = world_whose_only_candidate_has_no_room_for_the_merge()?;
    assert!(!comes_to_serve(&mut world, &[A, B])?);
    world.heal()
}

#[test]
fn an_election_that_waits_for_room_loses_nothing() -> Result<(), Violation> {
    let mut world = world_whose_only_candidate_has_no_room_for_the_merge()?;
    assert!(!comes_to_serve(&mut world, &[B, C])?);
    world.give_room_and_trust()?;
    world.heal()
}

/// Bug 263. C is full, and B has room but needs a resync that takes several timeouts.
#[test]
fn a_leader_beside_a_full_follower_waits_for_the_resync_of_one_with_room() -> Result<(), Violation> {
    let settings = Settings { retain_entries: 0, ..Settings::new(Q.end(), Ordering::Parallel) };
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.write(A, P)?;
    world.run_among(&[A, C])?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A, C])?;
    let writes = [P, Q, P, Q].map(|page| world.write(A, page).unwrap());
    world.run_among(&[A])?;
    world.step(Step::Shrink(C))?;
    world.step(Step::Withdraw(A))?;
    world.run_among(&[A])?;
    world.step(Step::Link(A, B, Link::Up))?;
    world.step(Step::Stand(A, Term(2)))?;

    let mut blocks = Vec::new();
    for _ in 0..3 {
        blocks.extend(world.run_if(is_no_block)?);
        world.step(Step::Timeout(A))?;
    }
    assert!(!blocks.is_empty() && !serves(&world, A));
    assert!(world.group(A).unwrap().is_leader(), "the leader gave up the resync");
    blocks.into_iter().for_each(|envelope| world.post(envelope));
    world.drain()?;
    assert!(serves(&world, A));
    world.heal()?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));
    Ok(())
}
