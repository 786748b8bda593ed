//! The owner has left, and the only replica that holds its last write is lost (bug 1470).

use parvol_model::{Link, Step, World};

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
