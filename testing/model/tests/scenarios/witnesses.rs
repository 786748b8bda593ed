//! A is resumed and nobody notices. These runs need the conditions of the witness rule that the walks seldom do.

use parvol_consensus::Body;
use parvol_model::{Envelope, Job, Link, Packet, Step, Violation, World};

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
    world.step(Step::Stand(C, parvol_types::Term(4)))?;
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
