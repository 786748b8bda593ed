//! The owner agrees to its commands' slots in advance.

use parvol_consensus::Body;
use parvol_model::{Envelope, Job, Link, Packet, RequestId, Step, World};
use parvol_types::Index;

use super::restores::{FIRST, Run, attached, guards, then};
use super::{A, B, C, P, Q};

const ALL: [usize; 3] = [A, B, C];
/// The writes of P and Q, which are pledged in that order.
const EARLIER: RequestId = 2;
const LATER: RequestId = 3;

/// Neither has arrived when A's image is taken.
fn pledge_two_writes(world: &mut World) -> Run {
    world.require_witnesses();
    then(world, &ALL.map(Step::Poll), &ALL)?;
    world.invite_pledges(A)?;
    world.step(Step::Snapshot(A))?;
    then(world, &[P, Q].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])
}

fn is_announcement(envelope: &Envelope) -> bool {
    matches!(envelope.packet, Packet::ToOwner(..)) || matches!(envelope.body(), Some(Body::Announce(..)))
}

#[test]
fn a_pledged_write_needs_no_announcement_and_only_one_follower() -> Run {
    let mut world = attached(|_| {})?;
    pledge_two_writes(&mut world)?;
    for id in [EARLIER, LATER] {
        world.step(Step::Submit(id, A))?;
        let stopped = world.run_if(|it| it.to != C && !is_announcement(it))?;
        assert!(world.is_answered(id) && !stopped.iter().any(is_announcement));
    }
    world.heal()
}

#[test]
fn a_follower_stores_a_pledged_entry_that_a_later_chain_has_overtaken() -> Run {
    let mut world = attached(|_| {})?;
    pledge_two_writes(&mut world)?;
    let mut late = Vec::new();
    for id in [EARLIER, LATER] {
        world.step(Step::Submit(id, A))?;
        late.extend(world.run_if(|it| it.to != C)?);
    }
    world.write(A, P)?;
    world.run_among(&ALL)?;
    late.into_iter().for_each(|envelope| world.post(envelope));
    world.run_among(&ALL)?;
    assert!(world.group(C).is_some_and(|it| !it.has_hole_before(Index(6))));
    world.heal()
}

#[test]
fn both_followers_make_up_for_a_broken_pledge() -> Run {
    let mut world = attached(|_| {})?;
    pledge_two_writes(&mut world)?;
    then(&mut world, &[Step::Submit(LATER, A), Step::Submit(EARLIER, A)], &ALL)?;
    assert!(world.is_answered(EARLIER) && world.is_answered(LATER));
    assert_eq!(world.group(A).map(|it| it.term().0), Some(1));
    world.heal()
}

#[test]
fn beside_a_lost_follower_a_new_term_does() -> Run {
    let mut world = attached(|_| {})?;
    pledge_two_writes(&mut world)?;
    let lose_c = [Step::Crash(C), Step::Link(A, C, Link::Down), Step::Link(B, C, Link::Down)];
    then(&mut world, &lose_c, &[A, B])?;
    then(&mut world, &[Step::Submit(LATER, A), Step::Submit(EARLIER, A)], &[A, B])?;
    assert!(!world.is_answered(LATER), "the owner has taken its word back");
    (0..3).try_for_each(|_| then(&mut world, &[Step::Timeout(A)], &[A, B]))?;
    assert!(world.group(A).is_some_and(|it| !it.is_leader()));
    world.elect(B, 2, &[A, B])?;
    then(&mut world, &[Step::Submit(LATER, B), Step::Submit(EARLIER, B)], &[A, B])?;
    assert!(world.is_answered(EARLIER) && world.is_answered(LATER));
    world.heal()
}

#[test]
fn a_change_of_members_waits_for_the_pledged_writes() -> Run {
    let mut world = attached(|_| {})?;
    pledge_two_writes(&mut world)?;
    then(&mut world, &[Step::Submit(EARLIER, A)], &ALL)?;
    let lose_c = [Step::Crash(C), Step::Link(A, C, Link::Down), Step::Replace(C)];
    then(&mut world, &lose_c, &[A, B])?;
    then(&mut world, &[Step::Submit(LATER, A)], &[A, B])?;
    assert!(world.is_answered(LATER));
    (0..2).try_for_each(|_| then(&mut world, &[Step::Timeout(A)], &[A, B]))?;
    assert!(world.group(A).is_some_and(|it| it.is_leader() && it.chunk_state().members.learners.len() == 1));
    world.heal()
}

/// The first life breaks the pledges, with both followers as witnesses. Only C is sent that entry.
fn break_the_pledges_and_resume(world: &mut World) -> Run {
    pledge_two_writes(world)?;
    world.step(Step::Submit(LATER, A))?;
    world.run_if(|it| (it.slot().is_none() || it.to == C) && !matches!(it.body(), Some(Body::Ack(_))))?;
    world.step(Step::ResumeUnnoticed(A))
}

guards!(StoreAnyPledged, Unforked, fn a_follower_stores_a_pledged_entry_only_if_it_agrees(world) {
    break_the_pledges_and_resume(&mut world)?;
    then(&mut world, &[Step::Submit(EARLIER, A)], &[A, B])?;
});

guards!(StorePledgedUntrusted, Unforked, fn nor_does_one_that_has_restarted(world) {
    break_the_pledges_and_resume(&mut world)?;
    then(&mut world, &[Step::Crash(B), Step::Start(B), Step::Submit(EARLIER, A)], &[A, B])?;
});

guards!(WriteOnPledge, Unforked, fn the_leader_writes_its_own_copy_only_after_an_echo(world) {
    break_the_pledges_and_resume(&mut world)?;
    then(&mut world, &[Step::Submit(EARLIER, A)], &[A])?;
});

// Bug 2322. B is a witness to the entry that breaks the pledges, restarts, and hears no more of that entry.
guards!(ReadmitWithoutItsEcho, Unforked, fn a_voter_is_readmitted_only_once_it_has_echoed_the_chain(world) {
    pledge_two_writes(&mut world)?;
    world.step(Step::Submit(LATER, A))?;
    world.run_if(|it| it.to != C)?;
    [Step::Crash(B), Step::Start(B), Step::Announce(B)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|it| it.to != C && !is_announcement(it))?;
    for _ in 0..2 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| it.to != B || it.slot().is_none() && !is_announcement(it))?;
    }
    then(&mut world, &[Step::ResumeUnnoticed(A), Step::SubmitLate(EARLIER, A)], &[A, B])?;
});
