//! Runs spelt out by hand: the traps that shaped the protocol, and the bugs that the walks found.
//!
//! Every step is checked against the promises, so each `?` is an assertion.

mod branches;
mod clones;
mod demotion;
mod forks;
mod full;
mod known_issues;
mod long_walks;
mod mending;
mod mending_when_full;
mod old_terms;
mod pledged_entries;
mod readmission;
mod removal;
mod restores;
mod roll_calls;
mod stalled_peers;
mod standby;
mod two_copies;
mod watermarks;
mod witnesses;

use parvol_consensus::{Ack, Body, Ordering, Settings, Stage};
use parvol_model::{Envelope, Link, Packet, Setup, Sight, Step, Violation, World, sectors};
use parvol_types::{EntryId, Index, Range, Term};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// The first replica to join.
const D: usize = 3;
const P: Range = sectors(0, 1);
const Q: Range = sectors(1, 1);

/// A leads term 1 of a chunk that has the pages P and Q.
fn world() -> Result<World, Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities: [None; 5] });
    world.elect(A, 1, &[A, B, C])?;
    Ok(world)
}

fn carries(envelope: &Envelope, slot: u64) -> bool {
    envelope.slot() == Some(Index(slot))
}

fn serves(world: &World, at: usize) -> bool {
    world.group(at).is_some_and(|group| group.is_serving())
}

fn voters(world: &World, at: usize) -> Vec<u32> {
    world.group(at).unwrap().chunk_state().members.voters.iter().map(|voter| voter.node.0).collect()
}

#[test]
fn a_ghost_entry_does_not_fill_a_hole_two_terms_later() -> Result<(), Violation> {
    let mut world = world()?;
    // Term 1. A alone logs write 1, to P.
    let old = world.write(A, P)?;
    world.run_among(&[A])?;

    // Term 2. B alone logs write 2, to Q, in the same slot.
    world.elect(B, 2, &[B, C])?;
    world.write(B, Q)?;
    world.run_among(&[B])?;

    // Write 1 is retried and write 3 follows it. C is told that its hole concerns only Q.
    world.step(Step::Submit(old, B))?;
    let new = world.write(B, P)?;
    world.run_among(&[B, C])?;
    world.step(Step::Timeout(B))?;
    world.step(Step::Timeout(B))?;
    world.run_among(&[B, C])?;
    assert!(world.is_answered(new));
    assert_eq!(world.blocks(C), [3, 0]);

    // Term 3. The only entry for the hole is A's, which would put write 1 over write 3.
    world.step(Step::Crash(B))?;
    world.elect(C, 3, &[A, C])?;
    assert!(serves(&world, C) && world.sights().contains(Sight::Orphan));
    assert_eq!(world.blocks(C), [3, 0]);

    world.heal()?;
    assert_eq!(world.blocks(A), [3, 2]);
    Ok(())
}

#[test]
fn a_retry_does_not_land_over_its_successor() -> Result<(), Violation> {
    let mut world = world()?;
    // Two writes to P. The second reaches every replica, and the first only A.
    let (first, second) = (world.write(A, P)?, world.write(A, P)?);
    world.run_if(|envelope| !carries(envelope, 1))?;
    assert!(!world.is_answered(second));

    // The merge drops both.
    world.step(Step::Crash(A))?;
    world.elect(B, 2, &[B, C])?;
    assert!(world.sights().contains(Sight::CascadedSkip));

    // The retries come in the wrong order.
    for request in [second, first, second, first] {
        world.step(Step::Submit(request, B))?;
        world.run_among(&[B, C])?;
    }
    assert!(world.is_answered(first) && world.is_answered(second));
    assert_eq!(world.blocks(B), [2, 0]);
    world.heal()
}

#[test]
fn a_change_of_members_does_not_leave_a_write_behind() -> Result<(), Violation> {
    let mut world = world()?;
    // A write is acknowledged with copies on A and B alone.
    let write = world.write(A, P)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(write));

    // B falls silent and is to be replaced. C and D get all that follows, but not that write.
    // If the changes went through, those two would be a majority without it.
    world.step(Step::Replace(B))?;
    world.run_if(|envelope| envelope.to != B && !carries(envelope, 1))?;
    assert_eq!(voters(&world, A), [0, 1, 2]);

    world.step(Step::Crash(A))?;
    for (candidate, term) in [(C, 2), (D, 3)] {
        world.elect(candidate, term, &[C, D])?;
        assert!(!serves(&world, candidate));
    }
    world.heal()?;
    assert_eq!((voters(&world, D), world.blocks(D)), (vec![0, 2, 3], vec![1, 0]));
    Ok(())
}

#[test]
fn a_completion_that_outlives_its_term_releases_nothing() -> Result<(), Violation> {
    let mut world = world()?;
    let sync = |world: &mut World, at| world.step(world.next_on_disk(at).unwrap());
    // Of the packets to two hosts, the one to C is the second.
    let only_c_hears =
        |world: &mut World| world.step(Step::Lose(0)).and_then(|()| world.step(Step::Deliver(0)));

    // C's disk is slow. It is given an entry in term 1, and a vote to save in each of terms 2 and 3.
    world.write(A, P)?;
    only_c_hears(&mut world)?;
    sync(&mut world, A)?;
    for term in [2, 3] {
        world.step(Step::Crash(A))?;
        world.step(Step::Start(A))?;
        world.step(Step::Stand(A, Term(term)))?;
        sync(&mut world, A)?;
        only_c_hears(&mut world)?;
    }

    // The entry's completion acknowledges nothing, and the first save's does not pass for the second's.
    for _ in 0..2 {
        sync(&mut world, C)?;
        assert_eq!(world.network().count(), 0);
    }
    sync(&mut world, C)?;
    let sent: Vec<_> = world.network().filter_map(Envelope::body).collect();
    assert!(matches!(sent[..], [Body::Vote(_), Body::Ack(Ack { stage: Stage::Unaware, .. })]), "{sent:?}");
    assert_eq!(world.group(C).unwrap().term(), Term(3));
    world.heal()
}

#[test]
fn a_leader_that_is_taken_for_dead_is_not_polled_for_ever() -> Result<(), Violation> {
    let mut world = world()?;
    world.step(Step::Link(B, A, Link::Down))?;
    world.write(A, P)?;
    world.drain()?;
    world.heal()
}

#[test]
fn a_poll_from_a_stranger_makes_an_idle_follower_check_on_its_leader() -> Result<(), Violation> {
    let mut world = world()?;
    // C is replaced, and never hears of it.
    world.step(Step::Replace(C))?;
    world.run_among(&[A, B, D])?;
    for _ in 0..2 {
        world.step(Step::Timeout(A))?;
        world.run_among(&[A, B, D])?;
    }
    assert_eq!(voters(&world, B), [0, 1, 3]);

    world.step(Step::Crash(A))?;
    world.step(Step::Link(C, A, Link::Down))?;
    world.drain()?;
    world.step(Step::Timeout(B))?;
    assert_eq!(world.group(B).unwrap().leader(), None);
    world.heal()
}

#[test]
fn two_candidates_that_are_stuck_on_damage_let_the_third_win() -> Result<(), Violation> {
    let mut world = world()?;
    // Slot 1 is on A alone, and slot 2 on A and C. C's copy rots.
    world.write(A, P)?;
    world.write(A, Q)?;
    world.run_if(|envelope| envelope.to == C && carries(envelope, 2))?;
    world.step(Step::Rot(C, EntryId { index: Index(2), term: Term(1) }))?;
    world.step(Step::Scrub(C))?;

    // B and C can elect each other, and cannot decide slot 2. A can, but now needs both votes.
    world.step(Step::Crash(A))?;
    world.step(Step::StartUntrusted(A))?;
    world.elect(C, 2, &[B, C])?;
    // Each gives way in turn, and each time the other is quicker than A.
    for at in [C, C, B] {
        world.step(Step::Timeout(at))?;
        world.run_among(&[B, C])?;
    }
    world.step(Step::Timeout(A))?;
    world.drain()?;
    assert!(serves(&world, A));
    world.heal()
}

#[test]
fn a_target_may_come_to_want_both_a_voter_and_its_successor() -> Result<(), Violation> {
    let mut world = world()?;
    // D is promoted to take C's place, and nobody hears of it yet.
    world.step(Step::Replace(C))?;
    world.run_if(|envelope| !carries(envelope, 2))?;

    // Now C is to stay after all, and B is to go.
    world.set_target(&[A, D, C])?;
    world.heal()?;
    assert_eq!(voters(&world, D), [0, 2, 3]);
    Ok(())
}

#[test]
fn a_rolled_back_candidate_does_not_win_twice_with_the_same_votes() -> Result<(), Violation> {
    let mut world = world()?;
    world.step(Step::Backup(B))?;
    world.step(Step::Stand(B, Term(2)))?;
    let votes = world.run_if(|envelope| envelope.to != B)?;
    for wins in [true, false] {
        votes.iter().for_each(|vote| world.post(vote.clone()));
        world.run_if(|envelope| envelope.to == B)?;
        assert_eq!(world.group(B).unwrap().is_leader(), wins);
        [Step::Restore(B), Step::Start(B), Step::Stand(B, Term(2))]
            .into_iter()
            .try_for_each(|it| world.step(it))?;
        world.run_among(&[B])?;
    }
    world.heal()
}

#[test]
fn an_abandoned_copy_does_not_undo_an_entry_that_was_applied_past_a_hole() -> Result<(), Violation> {
    let mut world = world()?;
    // C never gets slot 1. B applies slots 1 and 2 and releases them, and C applies 2 and 3.
    [P, Q, Q].into_iter().try_for_each(|page| world.write(A, page).map(drop))?;
    let passes = |envelope: &Envelope| !(envelope.to == C && carries(envelope, 1));
    let held = world.run_if(|envelope| passes(envelope) && !carries(envelope, 3))?;
    (0..2).try_for_each(|_| world.step(Step::Timeout(A)))?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(B))?;
    held.into_iter().for_each(|envelope| world.post(envelope));
    world.run_if(passes)?;
    world.step(Step::Timeout(A))?;
    world.run_if(|envelope| passes(envelope) && envelope.to != B)?;
    assert_eq!((world.blocks(B), world.blocks(C)), (vec![1, 2], vec![0, 3]));

    // B leads for a moment, and sends C its older Q. The end of the copy is lost.
    world.step(Step::Stand(B, Term(2)))?;
    world.run_if(|envelope| envelope.to != A && !matches!(envelope.packet, Packet::Piece(_, 3, _)))?;
    assert_eq!(world.blocks(C), [1, 2]);

    // A still has the log, so no other copy puts that right.
    world.step(Step::Crash(B))?;
    world.elect(A, 3, &[A, C])?;
    world.heal()?;
    assert_eq!(world.blocks(C), [1, 3]);
    Ok(())
}

#[test]
fn a_leader_that_has_applied_a_damaged_entry_still_counts_itself() -> Result<(), Violation> {
    // In strict order only a prefix commits, so a slot that the leader does not count blocks all later ones.
    let settings = Settings::new(Q.end(), Ordering::Strict);
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities: [None; 5] });
    world.elect(A, 1, &[A, B, C])?;
    // B stores slot 1 and does not hear that it is committed. A and C apply it. B's copy rots.
    world.write(A, P)?;
    world.drain()?;
    world.step(Step::Timeout(A))?;
    world.step(Step::Timeout(A))?;
    world.run_among(&[A, C])?;
    world.step(Step::Rot(B, EntryId { index: Index(1), term: Term(1) }))?;
    world.step(Step::Scrub(B))?;
    world.run_among(&[B])?;

    world.step(Step::Crash(A))?;
    world.step(Step::Stand(B, Term(2)))?;
    world.run_if(|envelope| envelope.to != A && !matches!(envelope.body(), Some(Body::FetchReply(_))))?;
    assert!(serves(&world, B));
    let write = world.write(B, Q)?;
    world.run_among(&[B, C])?;
    assert!(world.is_answered(write));
    world.heal()
}
