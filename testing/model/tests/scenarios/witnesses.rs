//! A is resumed and nobody notices. These runs need the conditions of the witness rule that the walks seldom do.

use parvol_consensus::Body;
use parvol_model::{Envelope, Job, Link, Packet, Promise, Step, Violation, World};
use parvol_types::{Index, Term};

use super::restores::{FIRST, Run, attached, guards, take_over, then};
use super::{A, B, C, P, Q, serves};

const ALL: [usize; 3] = [A, B, C];

/// The writes of P and Q are requests 0 and 1, and neither has arrived when the image is taken.
fn take_image(world: &mut World, at: usize) -> Run {
    world.require_witnesses();
    then(world, &[Step::Poll(A), Step::Poll(B), Step::Poll(C), Step::Snapshot(at)], &ALL)?;
    then(world, &[P, Q].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])
}

fn is_owners(envelope: &Envelope) -> bool {
    matches!(envelope.packet, Packet::ToOwner(..) | Packet::FromOwner(..))
}

/// Both followers are witnesses to the first write, and only C is sent it.
fn write_without_the_owner(world: &mut World) -> Run {
    take_image(world, A)?;
    world.step(Step::Submit(0, A))?;
    world.run_if(|it| {
        !is_owners(it) && (it.slot().is_none() || it.to == C) && !matches!(it.body(), Some(Body::Ack(_)))
    })?;
    world.step(Step::ResumeUnnoticed(A))
}

guards!(EchoAnything, Unforked, fn a_voter_agrees_to_one_life(world) {
    write_without_the_owner(&mut world)?;
    then(&mut world, &[Step::Submit(1, A)], &[A, B])?;
});

guards!(TrustEveryEcho, Unforked, fn one_that_has_restarted_is_no_witness_beside_the_owner(world) {
    write_without_the_owner(&mut world)?;
    then(&mut world, &[Step::Crash(B), Step::Start(B), Step::Submit(1, A)], &[A, B])?;
});

/// Runs without delivering entries, and returns those that were for C.
fn hold_entries(world: &mut World, passes: impl Fn(&Envelope) -> bool) -> Result<Vec<Envelope>, Violation> {
    let stopped = world.run_if(|it| it.slot().is_none() && passes(it))?;
    Ok(stopped.into_iter().filter(|it| it.slot().is_some() && it.to == C).collect())
}

guards!(TakeRivalOfEcho, Unforked, fn a_late_entry_is_refused_by_a_witness_to_its_rival(world) {
    take_image(&mut world, A)?;
    world.step(Step::Submit(0, A))?;
    let late = hold_entries(&mut world, |it| it.to != C)?;
    [Step::ResumeUnnoticed(A), Step::Crash(B), Step::Start(B), Step::Submit(1, A)]
        .into_iter()
        .try_for_each(|step| world.step(step))?;
    assert!(!late.is_empty() && !hold_entries(&mut world, |it| !is_owners(it))?.is_empty());
    late.into_iter().for_each(|envelope| world.post(envelope));
    world.run_among(&[A, C])?;
});

/// B acknowledges a write and is resumed. Its ack reaches A only after the others have begun a term without that write.
fn answer_after_an_election(mut world: World) -> Run {
    take_image(&mut world, B)?;
    world.step(Step::Submit(0, A))?;
    let stopped = world.run_if(|it| it.to != C && !matches!(it.body(), Some(Body::Ack(_))))?;
    let lose_a = [Step::ResumeUnnoticed(B), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)];
    then(&mut world, &lose_a, &[])?;
    world.elect(C, 2, &[B, C])?;
    assert!(serves(&world, C));
    stopped.into_iter().filter(|it| it.to == A).for_each(|envelope| world.post(envelope));
    world.run_among(&[A, B])?;
    assert_eq!(world.blocks(A), [1, 0], "A has answered");
    // The first copy of the fence starts the roll call.
    take_over(&mut world, 2, &[C, B, C])
}

#[test]
fn an_owner_that_has_agreed_to_a_term_history_takes_no_earlier_answer() -> Run {
    #[cfg(feature = "planted-faults")]
    {
        let fault = Some(parvol_consensus::Fault::OwnerStaysInOldTerm);
        let planted = attached(|setup| (setup.black_box, setup.settings.planted) = (true, fault))?;
        let violation = answer_after_an_election(planted).expect_err("the fault escaped");
        assert_eq!(violation.promise, parvol_model::Promise::Fresh);
    }
    answer_after_an_election(attached(|setup| setup.black_box = true)?)
}

/// B acknowledges the first write and is resumed. A answers it after C's roll call, and before C's proposal arrives.
/// Returns whether C then serves without it.
fn answer_during_an_election(world: &mut World) -> Result<bool, Violation> {
    let is_ack = |it: &Envelope| matches!(it.body(), Some(Body::Ack(_)));
    // Only a leader that was elected with a roll call tells what it has answered from what it holds.
    world.require_witnesses();
    world.elect(B, 2, &ALL)?;
    world.elect(A, 3, &ALL)?;
    take_image(world, B)?;
    world.step(Step::Submit(0, A))?;
    let acks = world.run_if(|it| it.to != C && !is_ack(it))?;
    world.step(Step::Submit(1, A))?;
    world.run_if(|it| it.to != B)?;
    world.step(Step::ResumeUnnoticed(B))?;
    world.step(Step::Stand(C, Term(4)))?;
    let held =
        world.run_if(|it| it.to != A && !is_owners(it) || matches!(it.body(), Some(Body::Compare(..))))?;
    acks.into_iter().filter(is_ack).for_each(|it| world.post(it));
    world.run_if(|it| it.to == A)?;
    assert!(world.is_answered(0));
    held.into_iter().filter(|it| matches!(it.body(), Some(Body::Propose(_)))).for_each(|it| world.post(it));
    world.run_if(|it| !is_owners(it))?;
    Ok(serves(world, C) && world.blocks(C)[0] == 0)
}

/// Bug 2320.
#[test]
fn a_voter_refuses_a_term_history_that_skips_what_it_has_applied() -> Run {
    #[cfg(feature = "planted-faults")]
    {
        let fault = Some(parvol_consensus::Fault::EchoPastApplied);
        let mut planted = attached(|setup| (setup.black_box, setup.settings.planted) = (true, fault))?;
        assert!(answer_during_an_election(&mut planted)?, "the fault escaped");
    }
    let mut world = attached(|setup| setup.black_box = true)?;
    assert!(!answer_during_an_election(&mut world)?, "an answered write is lost");
    world.step(Step::Announce(B))?;
    world.heal()
}

// Bug 2322. B is a witness to an entry, restarts, and hears no more of that entry.
guards!(ReadmitWithoutItsEcho, Unforked, fn a_voter_is_readmitted_only_once_it_has_echoed_the_chain(world) {
    let is_announcement = |it: &Envelope| matches!(it.body(), Some(Body::Announce(..)));
    take_image(&mut world, A)?;
    world.step(Step::SubmitUnheard(1, A))?;
    world.run_if(|it| it.to != C && !is_owners(it))?;
    [Step::Crash(B), Step::Start(B), Step::Announce(B)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|it| it.to != C && !is_owners(it) && !is_announcement(it))?;
    for _ in 0..2 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| !is_owners(it) && (it.to != B || it.slot().is_none() && !is_announcement(it)))?;
    }
    then(&mut world, &[Step::ResumeUnnoticed(A), Step::SubmitLate(0, A)], &[A, B])?;
});

// Bug 2321. B alone has agreed to the first life's entry, and gets the second's by a resync. The next owner's fence needs B.
guards!(StayOutvoted, Live, fn a_follower_that_was_outvoted_leaves_the_term(world) {
    take_image(&mut world, A)?;
    world.step(Step::Submit(0, A))?;
    world.run_if(|it| it.to == B)?;
    then(&mut world, &[Step::ResumeUnnoticed(A), Step::Submit(1, A)], &[A, C])?;
    then(&mut world, &[Step::Compact(A)], &[A, C])?;
    then(&mut world, &[Step::Announce(B), Step::Timeout(A)], &ALL)?;
    then(&mut world, &[Step::TakeOver, Step::Submit(2, A)], &ALL)?;
});

// Bug 2321. B acknowledges one of the two entries that it needs to join, and forgets it.
guards!(KeepAcksOfJoining, Live, fn a_follower_that_is_resumed_while_it_joins_is_sent_its_entries_again(world) {
    take_image(&mut world, A)?;
    then(&mut world, &[Step::Submit(0, A), Step::Submit(1, A)], &[A, C])?;
    world.step(Step::Stand(C, Term(2)))?;
    let entries = world.run_if(|it| it.to != B || it.slot().is_none())?;
    world.step(Step::Snapshot(B))?;
    world.post(entries.into_iter().next().expect("B is sent what it lacks"));
    world.run_if(|it| it.slot().is_none_or(|slot| slot == Index(1)))?;
    then(&mut world, &[Step::ResumeUnnoticed(B), Step::Announce(B)], &ALL)?;
});

/// B and C hold a write without the earlier one that it overlaps, so a merge skips it. C's vote comes after the proposal,
/// and the owner is gone. Returns whether the candidate serves.
fn elect_with_a_late_vote(world: &mut World) -> Result<bool, Violation> {
    take_image(world, A)?;
    world.step(Step::Submit(0, A))?;
    world.write(A, P)?;
    world.run_if(|it| it.slot() != Some(Index(1)) && !matches!(it.body(), Some(Body::Ack(_))))?;
    then(world, &[Step::ResumeUnnoticed(A), Step::Withdraw(A), Step::OwnerGone(true)], &[])?;
    world.step(Step::Stand(A, Term(2)))?;
    let late = world.run_if(|it| it.from != C || !matches!(it.body(), Some(Body::Vote(_))))?;
    assert!(!late.is_empty() && !serves(world, A));
    late.into_iter().for_each(|it| world.post(it));
    world.run_among(&ALL)?;
    Ok(serves(world, A))
}

/// Bug 2321.
#[test]
fn a_candidate_merges_again_with_a_late_vote() -> Run {
    #[cfg(feature = "planted-faults")]
    {
        let fault = Some(parvol_consensus::Fault::IgnoreLateVotes);
        let mut planted = attached(|setup| setup.settings.planted = fault)?;
        assert!(!elect_with_a_late_vote(&mut planted)?, "the fault escaped");
    }
    let mut world = attached(|_| {})?;
    assert!(elect_with_a_late_vote(&mut world)?);
    world.heal()
}

/// Each life puts one request to one follower, and both release whatever they have. Returns whether both applied one.
fn release_in_each_life(world: &mut World, is_cancelled: bool) -> Result<bool, Violation> {
    take_image(world, A)?;
    world.step(Step::Cancel(0))?;
    let second = if is_cancelled { 2 } else { 1 };
    for (first, id, follower) in [(Step::Poll(A), 0, B), (Step::ResumeUnnoticed(A), second, C)] {
        for step in
            [first, Step::SubmitUnheard(id, A), Step::Timeout(A), Step::Timeout(A), Step::Compact(follower)]
        {
            then(world, &[step], &[A, follower])?;
        }
    }
    Ok([B, C].into_iter().all(|at| world.group(at).is_some_and(|group| group.applied().prefix().0 > 0)))
}

fn does_not_fork(is_cancelled: bool) -> Run {
    #[cfg(feature = "planted-faults")]
    {
        let fault = Some(parvol_consensus::Fault::SendWithoutWitnesses);
        let mut planted = attached(|setup| (setup.black_box, setup.settings.planted) = (true, fault))?;
        assert!(release_in_each_life(&mut planted, is_cancelled)?, "the fault escaped");
    }
    let mut world = attached(|_| {})?;
    assert!(!release_in_each_life(&mut world, is_cancelled)?, "the log has forked");
    world.step(Step::Announce(B))?;
    world.heal()
}

/// Bug 1100.
#[test]
fn two_lives_do_not_each_release_a_command_of_their_own() -> Run {
    does_not_fork(false)
}

/// Bug 1101.
#[test]
fn nor_a_write_and_its_cancellation() -> Run {
    does_not_fork(true)
}

#[test]
fn without_a_voter_and_the_owner_a_decision_waits_for_a_manager() -> Run {
    let mut world = attached(|_| {})?;
    take_image(&mut world, A)?;
    then(&mut world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.step(Step::Stand(B, parvol_types::Term(2)))?;
    world.run_if(|it| !is_owners(it))?;
    assert!(!serves(&world, B), "one witness is enough");
    world.step(Step::OwnerGone(true))?;
    world.elect(B, 3, &[B, C])?;
    assert!(serves(&world, B));
    world.heal()
}

/// A and B answer a write of Q that C never hears of. A and the owner, on a machine of its own, are then both resumed.
fn resume_with_the_owner(world: &mut World) -> Run {
    world.require_witnesses();
    then(world, &ALL.map(Step::Poll), &ALL)?;
    // The owner has been a witness before.
    (0..2).try_for_each(|_| then(world, &[Step::ReadLive(P, A)], &ALL))?;
    world.step(Step::Snapshot(A))?;
    world.image_owners();
    let forgotten = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(forgotten));
    world.resume_owner();
    world.step(Step::ResumeUnnoticed(A))
}

/// The owner then writes P. A hears its witnesses in this order, in which A stands for the owner.
fn write_after_both_are_resumed(order: [usize; 3]) -> Result<World, Violation> {
    let mut world = attached(|_| {})?;
    resume_with_the_owner(&mut world)?;
    world.write(A, P)?;
    for heard in 0..=order.len() {
        let is_to_a = |it: &Envelope| it.to == A && !matches!(it.packet, Packet::ToOwner(..));
        let held = world.run_if(|it| !is_to_a(it) || order[..heard].contains(&it.from))?;
        held.into_iter().rev().for_each(|it| world.post(it));
    }
    Ok(world)
}

#[test]
fn a_resumed_leader_and_owner_store_nothing_unless_the_holder_is_the_slowest_witness() -> Run {
    for order in [[B, C, A], [B, A, C], [A, B, C], [C, B, A]] {
        let mut world = write_after_both_are_resumed(order)?;
        assert!(!world.is_answered(1), "{order:?}");
        // The first request starts a roll call.
        take_over(&mut world, 2, &ALL)?;
        then(&mut world, &[Step::Submit(2, B)], &ALL)?;
        assert!(world.is_answered(2), "{order:?}");
        assert_eq!(ALL.map(|at| world.blocks(at)), [[0, 1]; 3], "{order:?}");
    }
    Ok(())
}

/// A limit of C8.
#[test]
fn if_it_is_they_fork_the_log() {
    for order in [[A, C, B], [C, A, B]] {
        let broken = write_after_both_are_resumed(order).err().map(|it| it.promise);
        assert_eq!(broken, Some(Promise::Unforked), "{order:?}");
    }
}

guards!(ReadPastHeldEntries, Fresh, fn the_holder_does_not_confirm_their_read(world) {
    resume_with_the_owner(&mut world)?;
    then(&mut world, &[Step::Read(FIRST, Q, A)], &[A, B])?;
    take_over(&mut world, 1, &ALL)?;
});

/// B answers A's round for a read. Those answers are late, and reach A's second life, which asks with the same numbers.
fn answer_a_round_of_the_first_life(world: &mut World, read: Step, meanwhile: fn(&mut World) -> Run) -> Run {
    take_image(world, A)?;
    world.step(read)?;
    let late = world.run_if(|it| (it.from, it.to) != (B, A))?;
    assert!(!late.is_empty());
    meanwhile(world)?;
    [Step::ResumeUnnoticed(A), read].into_iter().try_for_each(|step| world.step(step))?;
    late.into_iter().for_each(|envelope| world.post(envelope));
    world.run_if(|it| it.to != B && !is_owners(it))?;
    world.step(Step::Announce(B))
}

// Bug 2842.
guards!(RepeatRoundTags, Fresh, fn an_echo_to_an_earlier_life_is_no_witness_to_a_readers_read(world) {
    answer_a_round_of_the_first_life(&mut world, Step::ReadLive(P, A), |world| {
        then(world, &[Step::Submit(0, A)], &[A, B])
    })?;
});

guards!(RepeatRoundTags, OneWriter, fn nor_does_a_reply_to_it_confirm_a_fenced_owners_read(world) {
    answer_a_round_of_the_first_life(&mut world, Step::Read(FIRST, P, A), |world| {
        take_over(world, 2, &ALL)?;
        then(world, &[Step::Submit(2, A)], &ALL)
    })?;
});

/// Bug 2880. C says that it has applied a write which it has yet to sync, and is resumed from before that.
#[test]
fn a_follower_that_forgets_what_it_had_only_applied_is_resynced() -> Run {
    let mut world = attached(|setup| (setup.black_box, setup.settings.retain_entries) = (true, 0))?;
    take_image(&mut world, C)?;
    world.step(Step::Submit(0, A))?;
    let mut held = world.run_if(|it| it.to != C)?;
    for _ in 0..2 {
        world.step(Step::Timeout(A))?;
        held.extend(world.run_if(|it| it.to != C)?);
    }
    for envelope in held.into_iter().filter(|it| it.body().is_some()) {
        world.post(envelope);
        world.step(Step::Deliver(0))?;
    }
    let has_only_applied =
        |it: &Envelope| matches!(it.body(), Some(Body::Ack(ack)) if ack.applied > ack.stored.prefix());
    let ack = world.network().position(has_only_applied).expect("C has said so");
    world.step(Step::Deliver(ack))?;
    world.run_if(|_| false)?;
    let lose_c =
        [Step::ResumeUnnoticed(C), Step::Link(A, C, Link::Down), Step::BreakResyncs(A), Step::Submit(1, A)];
    then(&mut world, &lose_c, &[A, B])?;
    (0..3).try_for_each(|_| then(&mut world, &[Step::Timeout(A)], &[A, B]))?;
    then(&mut world, &[Step::Link(A, C, Link::Up), Step::Timeout(A)], &ALL)?;
    assert_eq!(world.blocks(C), world.blocks(A));
    Ok(())
}
