//! A is resumed and dies. B has entries of its first life and C of its second, in different slots (bugs 361 and 384).

use parvol_consensus::Body;
use parvol_model::{Job, Link, Promise, Step, Violation, World};
use parvol_types::Index;

use super::restores::{FIRST, Run, attached, guards, restart, then};
use super::roll_calls::discard_branch_of;
use super::{A, B, C, P, Q, carries, serves};

/// Issues these jobs. B stores the requests of the first life, and C only the last of the second.
fn fork(world: &mut World, jobs: &[Job], first_life: &[usize], second_life: &[usize]) -> Run {
    snapshot_and_issue(world, jobs)?;
    first_life.iter().try_for_each(|&id| then(world, &[Step::SubmitUnheard(id, A)], &[A, B]))?;
    resume(world, second_life, second_life.len() as u64)
}

fn snapshot_and_issue(world: &mut World, jobs: &[Job]) -> Run {
    world.call_rolls();
    then(world, &[Step::Poll(A)], &[A, B, C])?;
    world.step(Step::Snapshot(A))?;
    jobs.iter().try_for_each(|&job| then(world, &[Step::Issue(FIRST, job)], &[]))
}

/// A tells B what is committed, is resumed, and takes these requests. Only one slot reaches C.
fn resume(world: &mut World, second_life: &[usize], slot: u64) -> Run {
    to_b_without(world, &[Step::Timeout(A); 2], slot)?;
    world.step(Step::ResumeUnnoticed(A))?;
    second_life.iter().try_for_each(|&id| world.step(Step::Submit(id, A)))?;
    world.run_if(|it| it.to == C && carries(it, slot)).map(drop)
}

/// Takes each step, and runs until all is calm between A and B. The entry in this slot is lost.
fn to_b_without(world: &mut World, steps: &[Step], slot: u64) -> Run {
    steps.iter().try_for_each(|&step| {
        world.step(step)?;
        world.run_if(|it| it.from != C && it.to != C && !carries(it, slot)).map(drop)
    })
}

#[cfg(feature = "planted-faults")]
fn merging_any_branches() -> Result<World, Violation> {
    let fault = Some(parvol_consensus::Fault::MergeAnyBranches);
    attached(|setup| (setup.settings.planted, setup.black_box) = (fault, true))
}

fn elect_without_a(world: &mut World) -> Run {
    then(world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.elect(B, world.group(B).unwrap().term().0 + 1, &[B, C])
}

guards!(MergeAnyBranches, Ordered, fn an_election_keeps_no_write_whose_predecessor_another_has_displaced(world) {
    fork(&mut world, &[Q, P, P].map(Job::Write), &[0], &[1, 2])?;
    elect_without_a(&mut world)?;
    assert!(serves(&world, B));
    then(&mut world, &[Step::Submit(1, B), Step::Submit(2, B)], &[B, C])?;
    if world.blocks(B)[0] != 3 {
        return Err(Violation { promise: Promise::Ordered, what: "the first write has overwritten the second".into() });
    }
});

#[test]
fn nor_if_that_other_has_been_released() -> Run {
    let elect = |world: &mut World| -> Run {
        fork(world, &[Q, P, P].map(Job::Write), &[0], &[1, 2])?;
        then(world, &[Step::Compact(B)], &[])?;
        assert_eq!(world.group(B).map(|it| it.retained_bytes()), Some(0));
        elect_without_a(world)
    };
    #[cfg(feature = "planted-faults")]
    {
        let mut world = merging_any_branches()?;
        elect(&mut world)?;
        assert_eq!(world.blocks(B), [3, 1], "the fault escaped");
    }
    let mut world = attached(|_| {})?;
    elect(&mut world)?;
    assert!(serves(&world, B));
    assert_eq!(world.blocks(B), [0, 1]);
    discard_branch_of(&mut world, A)?;
    assert_eq!(world.blocks(B), [3, 1]);
    Ok(())
}

/// The first job is the one that A takes twice, and the second overwrites it.
fn jobs(first: Job) -> [Job; 5] {
    [first, Job::Write(P), Job::Write(Q), Job::Write(Q), Job::Write(P)]
}

/// After `prepare`, B has applied the first two jobs, and C has the first again in a later slot.
fn assert_repeat_is_not_applied(first: Job, prepare: fn(&mut World, Job) -> Run) -> Run {
    #[cfg(feature = "planted-faults")]
    {
        let mut world = merging_any_branches()?;
        let result = prepare(&mut world, first).and_then(|()| elect_without_a(&mut world));
        assert!(result.is_err() || world.blocks(B)[0] != 2, "the fault escaped");
    }
    let mut world = attached(|_| {})?;
    prepare(&mut world, first)?;
    assert_eq!(world.blocks(B)[0], 2);
    elect_without_a(&mut world)?;
    assert_eq!(world.blocks(B)[0], 2, "the write is undone");
    [C, B, C].into_iter().try_for_each(|at| then(&mut world, &[Step::Timeout(at)], &[B, C]))?;
    assert!(!serves(&world, B) && !serves(&world, C));
    world.heal_or_name_a_fork()?;
    assert_eq!(world.blocks(B)[0], 2, "the write is undone");
    Ok(())
}

/// Makes two tests of each preparation. Trims and write-zeroes are the same command.
macro_rules! no_repeat {
    ($($prepare:ident),*) => {
        mod an_election_does_not_apply_a_write_again {
            use super::*;
            $(#[test] fn $prepare() -> Run { assert_repeat_is_not_applied(Job::Write(P), super::$prepare) })*
        }
        mod an_election_does_not_apply_a_trim_again {
            use super::*;
            $(#[test] fn $prepare() -> Run { assert_repeat_is_not_applied(Job::Zero(P), super::$prepare) })*
        }
    };
}

no_repeat!(
    while_it_is_held,
    after_its_release,
    after_a_restart,
    after_a_restart_with_the_repeat_in_the_log,
    after_a_restart_with_a_later_slot_applied,
    after_a_resync
);

fn restart_b(world: &mut World) -> Run {
    world.flush(B)?;
    restart(world, B)?;
    then(world, &[Step::Trust(B)], &[])
}

fn while_it_is_held(world: &mut World, first: Job) -> Run {
    fork(world, &jobs(first), &[0, 1], &[2, 3, 0])
}

fn after_its_release(world: &mut World, first: Job) -> Run {
    while_it_is_held(world, first)?;
    then(world, &[Step::Compact(B)], &[])
}

fn after_a_restart(world: &mut World, first: Job) -> Run {
    after_its_release(world, first)?;
    restart_b(world)
}

/// B fetches the repeat in an election, and restarts before it has repaired that.
fn after_a_restart_with_the_repeat_in_the_log(world: &mut World, first: Job) -> Run {
    after_its_release(world, first)?;
    then(world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.step(Step::Stand(B, world.group(B).unwrap().term().next()))?;
    world.run_if(|it| !matches!(it.body(), Some(Body::Compare(_, it)) if it.has_forked))?;
    assert_eq!(world.group(B).unwrap().held_slots(), Index(3)..Index(4));
    restart_b(world)
}

/// The repeat would fill B's hole.
fn after_a_restart_with_a_later_slot_applied(world: &mut World, first: Job) -> Run {
    snapshot_and_issue(world, &jobs(first))?;
    to_b_without(world, &[0, 1, 4, 2, 3].map(|id| Step::SubmitUnheard(id, A)), 3)?;
    resume(world, &[2, 3, 0], 3)?;
    let applied = world.group(B).unwrap().applied();
    assert!(applied.prefix() == Index(2) && applied.contains(Index(4)));
    then(world, &[Step::Compact(B)], &[])?;
    restart_b(world)
}

/// B misses slot 1, which both lives fill alike, and A releases it.
fn after_a_resync(world: &mut World, first: Job) -> Run {
    snapshot_and_issue(world, &[&jobs(first)[..4], &[Job::Write(Q)]].concat())?;
    then(world, &[Step::SubmitUnheard(2, A)], &[A, C])?;
    world.step(Step::Snapshot(A))?;
    to_b_without(world, &[Step::SubmitUnheard(0, A), Step::SubmitUnheard(1, A), Step::Compact(A)], 1)?;
    resume(world, &[3, 4, 0], 4)?;
    assert_eq!(world.group(B).unwrap().held_slots(), Index(4)..Index(4));
    Ok(())
}

/// Bug 1030. The last slot is the same command as the first, and the one between them is for the other page.
#[test]
fn an_election_keeps_a_repeat_that_changes_nothing() -> Run {
    for first in [Job::Write(P), Job::Zero(P)] {
        let mut world = attached(|_| {})?;
        fork(&mut world, &[first, Job::Write(Q), Job::Write(Q)], &[0, 1], &[1, 2, 0])?;
        elect_without_a(&mut world)?;
        assert!(serves(&world, B));
        assert_eq!([B, C].map(|at| world.blocks(at)), [[1, 2]; 2]);
    }
    Ok(())
}

/// The last write waits only for the repeat, so a follower could apply the first copy on top of it.
#[test]
fn but_not_one_that_a_later_entry_overwrites() -> Run {
    let mut world = attached(|_| {})?;
    fork(&mut world, &[P, Q, P].map(Job::Write), &[0], &[1, 0])?;
    world.step(Step::Submit(2, A))?;
    world.run_if(|it| it.to == C && carries(it, 3))?;
    elect_without_a(&mut world)?;
    assert!(!serves(&world, B) && !serves(&world, C));
    world.heal_or_name_a_fork()
}
