//! The owner has left, and the only replica that holds its last write is lost (bug 1470).

use parvol_model::{Link, Promise, Step, World};
use parvol_types::Term;
use parvol_types::vouch::period_after;

use super::restores::{FIRST, Run, attached, guards, take_over, then, write};
use super::roll_calls::snapshot;
use super::{A, B, C, P};

guards!(ServeBelowWatermark, Fresh, fn a_restored_leader_admits_no_fence_without_what_the_last_owner_handed_on(world) {
    snapshot(&mut world, A)?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::HandOver(FIRST))?;
    world.step(Step::ResumeUnnoticed(A))?;
    then(&mut world, &[Step::Crash(B), Step::Link(A, B, Link::Down)], &[A, C])?;
    // The first copy of the fence begins the roll call.
    take_over(&mut world, 1, &[A, C])?;
    then(&mut world, &[Step::Submit(1, A)], &[A, C])?;
    then(&mut world, &[Step::Read(FIRST.next(), P, A)], &[A, C])?;
});

/// The owner hands on nothing, but asks the leader after the resume.
fn take_over_from_an_unheard_owner(mut world: World) -> Run {
    world.require_witnesses();
    snapshot(&mut world, A)?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::ResumeUnnoticed(A))?;
    then(&mut world, &[Step::Crash(B), Step::Link(A, B, Link::Down), Step::Read(FIRST, P, A)], &[A, C])?;
    take_over(&mut world, 1, &[A, C])?;
    then(&mut world, &[Step::Submit(1, A)], &[A, C])?;
    then(&mut world, &[Step::Read(FIRST.next(), P, A)], &[A, C])?;
    world.heal_or_name_a_fork()
}

/// Bug 1963.
#[test]
fn nor_without_what_a_connected_owner_has_objected_with() -> Run {
    let mut world = attached(|setup| setup.black_box = true)?;
    let violation = take_over_from_an_unheard_owner(world.clone()).expect_err("it needs no objection");
    assert_eq!(violation.promise, Promise::Unforked, "the fence takes the slot of the write: {violation}");
    world.keep_objections();
    take_over_from_an_unheard_owner(world)
}

// Bug 2387, in the waived mode.
guards!(TrustOverrulesOwner, Fresh, fn the_first_election_of_a_period_needs_its_witnesses_even_if_they_are_waived(world) {
    world.call_rolls();
    world.keep_objections();
    world.step(Step::Backup(B))?;
    write(&mut world, A, P, &[A, B])?;
    then(&mut world, &[Step::Crash(A), Step::Restore(B), Step::Start(B), Step::Trust(B)], &[])?;
    then(&mut world, &[Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    then(&mut world, &[Step::Stand(B, period_after(Term(1)))], &[B, C])?;
    // The next owner knows nothing of the write.
    world.step(Step::TakeOver)?;
    then(&mut world, &[Step::Submit(1, B)], &[B, C])?;
    then(&mut world, &[Step::Read(FIRST.next(), P, B)], &[B, C])?;
});
