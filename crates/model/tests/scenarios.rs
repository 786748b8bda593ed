//! Runs spelt out by hand: the traps that shaped the protocol, and the bugs that the walks found.
//!
//! Every step is checked against the promises, so each `?` is an assertion.

use parvol_consensus::{Ack, Body, Ordering, Settings, Stage};
use parvol_model::{Envelope, Job, Link, Packet, Setup, Sight, Step, Violation, World, sectors};
use parvol_types::{EntryId, Epoch, Index, Range, Term};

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

fn crash_b_and_pause_the_copy_to_c(world: &mut World) -> Result<(), Violation> {
    world.step(Step::Crash(B))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::BreakCopies(A))?;
    world.step(Step::Timeout(A))?;
    let copy = world.run_if(|envelope| envelope.body().is_some())?;
    world.step(Step::PauseCopies(A))?;
    copy.into_iter().for_each(|envelope| world.post(envelope));
    world.run_if(|envelope| envelope.to != B && !matches!(envelope.packet, Packet::Next(_, Some(_))))?;
    Ok(())
}

fn serves(world: &World, at: usize) -> bool {
    world.group(at).is_some_and(|group| group.is_serving())
}

fn voters(world: &World, at: usize) -> Vec<u32> {
    world.group(at).unwrap().ledger().members.voters.iter().map(|voter| voter.node.0).collect()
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
    world.step(Step::StartSuspect(A))?;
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
    world.run_if(|envelope| envelope.to != A && !matches!(envelope.body(), Some(Body::Supply(_))))?;
    assert!(serves(&world, B));
    let write = world.write(B, Q)?;
    world.run_among(&[B, C])?;
    assert!(world.is_answered(write));
    world.heal()
}

#[test]
fn an_incomplete_leader_gives_way_when_no_suspect_can_be_cleared_without_a_copy() -> Result<(), Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(1), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    world.step(Step::Backup(B))?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    // Without B, two trims need C, which becomes incomplete. B then goes back to before C's checkpoint.
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
    world.step(Step::Submit(2, A))?;
    world.run_among(&[A, C])?;
    assert!(world.is_answered(2) && world.group(C).unwrap().is_incomplete());
    world.step(Step::Issue(Epoch::new(1), Job::Zero(P)))?;
    world.step(Step::Submit(3, A))?;
    world.run_among(&[A, C])?;
    world.step(Step::Restore(B))?;
    // Entering a term makes that durable.
    world.step(Step::Stand(C, Term(2)))?;
    world.run_among(&[C])?;

    for at in [A, B, C] {
        world.step(Step::Crash(at))?;
        world.step(Step::StartSuspect(at))?;
    }
    world.elect(C, 3, &[A, B, C])?;
    assert_eq!(world.group(C).unwrap().leader(), Some(world.group(C).unwrap().id()));
    world.step(Step::Timeout(C))?;
    world.drain()?;
    assert!(serves(&world, A));
    world.heal()
}

#[test]
fn an_incomplete_replica_is_sent_the_entries_around_a_write_that_was_applied_past_a_hole()
-> Result<(), Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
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
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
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
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(1), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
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
    let offers = world.run_if(|it| it.to != B && !matches!(it.body(), Some(Body::Offer(_))))?;
    let is_offer = |it: &Envelope| matches!(it.body(), Some(Body::Offer(_)));
    offers.into_iter().filter(is_offer).for_each(|envelope| world.post(envelope));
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

    // B fails, so term 4 needs C, which becomes incomplete. B returns with the image.
    world.step(Step::Restore(B))?;
    world.step(Step::Withdraw(A))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.elect(A, 4, &[A, C])?;
    assert!(serves(&world, A) && world.group(C).unwrap().is_incomplete());
    world.step(Step::StartSuspect(B))?;
    world.step(Step::Link(A, B, Link::Up))?;
    world.elect(C, 5, &[A, B, C])?;
    assert_eq!(world.blocks(B), world.blocks(A));
    world.heal()
}

/// A has slots 1 and 2, B only slot 2, and C has applied slot 1. Then B fails, and C has no room for its copy.
#[test]
fn a_copy_is_not_cut_short_at_the_cost_of_the_second_copy_of_an_applied_write() -> Result<(), Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    let first = world.write(A, P)?;
    world.run_among(&[A, C])?;
    let second = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(first) && world.is_answered(second));
    world.write(A, Q)?;
    world.step(Step::Compact(A))?;
    world.run_among(&[A])?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert_eq!((world.blocks(B)[0], world.blocks(C)[0]), (0, 1));
    assert!(!world.sights().contains(Sight::CutShort));
    world.heal()
}

#[test]
fn an_incomplete_replica_keeps_the_second_copy_of_a_write() -> Result<(), Violation> {
    let settings = Settings::new(Q.end(), Ordering::Parallel);
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    let pause_copy_to_c = |world: &mut World| {
        world.step(Step::Link(A, B, Link::Down))?;
        world.step(Step::BreakCopies(A))?;
        world.step(Step::Timeout(A))?;
        let copy = world.run_if(|envelope| envelope.body().is_some() && envelope.to != B)?;
        world.step(Step::PauseCopies(A))?;
        copy.into_iter().for_each(|envelope| world.post(envelope));
        world.run_if(|it| it.to != B && !matches!(it.packet, Packet::Next(_, Some(_))) && !carries(it, 2))
    };
    world.elect(A, 1, &[A, B, C])?;
    world.write(A, P)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    // Slots 2 and 3 are in flight when B is cut off. C becomes incomplete, and stores slot 3.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    world.run_among(&[A])?;
    pause_copy_to_c(&mut world)?;
    assert!(world.group(C).unwrap().is_incomplete() && world.is_answered(writes[1]));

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
