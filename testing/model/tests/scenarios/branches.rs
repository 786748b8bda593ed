//! A is resumed and dies. B has entries of its first life and C of its second, in different slots (bug 384).

use parvol_model::{Job, Link, Promise, Step, World};

use super::restores::{FIRST, Run, attached, guards, restart, then};
use super::{A, B, C, P, Q, carries, serves};

/// Issues these jobs. B stores the requests of the first life, and C only the last of the second.
fn fork(world: &mut World, jobs: &[Job], first_life: &[usize], second_life: &[usize]) -> Run {
    world.call_rolls();
    then(world, &[Step::Poll(A)], &[A, B, C])?;
    world.step(Step::Snapshot(A))?;
    jobs.iter().try_for_each(|&job| then(world, &[Step::Issue(FIRST, job)], &[]))?;
    first_life.iter().try_for_each(|&id| then(world, &[Step::SubmitUnheard(id, A)], &[A, B]))?;
    (0..2).try_for_each(|_| then(world, &[Step::Timeout(A)], &[A, B]))?;
    world.step(Step::ResumeUnnoticed(A))?;
    second_life.iter().try_for_each(|&id| world.step(Step::Submit(id, A)))?;
    world.run_if(|it| it.to == C && carries(it, second_life.len() as u64)).map(drop)
}

#[cfg(feature = "planted-faults")]
fn merging_any_branches() -> Result<World, parvol_model::Violation> {
    let fault = Some(parvol_consensus::Fault::MergeAnyBranches);
    attached(|setup| (setup.settings.planted, setup.black_box) = (fault, true))
}

fn elect_without_a(world: &mut World) -> Run {
    then(world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.elect(B, 2, &[B, C])
}

guards!(MergeAnyBranches, Fresh, fn an_election_keeps_no_write_whose_predecessor_another_has_displaced(world) {
    fork(&mut world, &[Q, P, P].map(Job::Write), &[0], &[1, 2])?;
    elect_without_a(&mut world)?;
    assert!(serves(&world, B));
});

/// When A returns, B cannot show that it has all of A's commands, so A is set aside and not rebuilt (bug 270).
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
    assert_eq!(world.heal().expect_err("A is rebuilt").promise, Promise::Final);
    assert_eq!(world.blocks(B), [3, 1]);
    assert!(world.group(B).unwrap().is_on_a_rival_branch_to(world.group(A).unwrap()));
    Ok(())
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Then {
    Keeps,
    Releases,
    Restarts,
}

/// B has applied `first` and a write to P after it, and C has `first` again in a later slot.
fn repeat(world: &mut World, first: Job, b: Then) -> Run {
    fork(world, &[first, Job::Write(P), Job::Write(Q), Job::Write(Q)], &[0, 1], &[2, 3, 0])?;
    if b >= Then::Releases {
        then(world, &[Step::Compact(B)], &[])?;
    }
    if b >= Then::Restarts {
        world.flush(B)?;
        restart(world, B)?;
        then(world, &[Step::Trust(B)], &[])?;
    }
    elect_without_a(world)
}

#[test]
fn an_election_does_not_apply_a_write_again_over_its_successor() -> Run {
    for b in [Then::Keeps, Then::Releases, Then::Restarts] {
        #[cfg(feature = "planted-faults")]
        {
            let mut world = merging_any_branches()?;
            let result = repeat(&mut world, Job::Write(P), b);
            assert!(result.is_err() || world.blocks(B)[0] == 1, "the fault escaped");
        }
        let mut world = attached(|_| {})?;
        repeat(&mut world, Job::Write(P), b)?;
        assert!(!serves(&world, B));
        assert_eq!(world.blocks(B)[0], 2);
    }
    Ok(())
}

/// Bug 361.
#[test]
#[should_panic(expected = "the write is undone")]
fn known_issue_an_election_after_a_restart_applies_a_trim_again_over_its_successor() {
    let mut world = attached(|setup| setup.black_box = true).unwrap();
    repeat(&mut world, Job::Zero(P), Then::Restarts).unwrap();
    assert_eq!(world.blocks(B)[0], 2, "the write is undone");
}
