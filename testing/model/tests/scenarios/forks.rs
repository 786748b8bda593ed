//! Forks that are hard to see, or to keep without a loss (bugs 380 to 384).

use parvol_consensus::Body;
use parvol_model::{Envelope, Job, Link, Promise, Step, Violation, World};
use parvol_types::version::Level;

use super::restores::{FIRST, Run, SECOND, attached, guards, read, restart, settle, take_over, then, write};
use super::roll_calls::{ALL, assert_kept_aside, fork, holds, snapshot};
use super::{A, B, C, P, Q, carries};

/// A leads a term that begins when logs can fork, so it chains its entries and wins a tie.
fn lead_again(world: &mut World) -> Run {
    world.call_rolls();
    world.elect(B, 2, &ALL)?;
    world.elect(A, 3, &ALL)
}

/// Requests 0 and 1 write Q, and 2 and 3 write P. B has slots 1 and 3 of A's first life, which hold requests 0 and 2.
/// The second life answers 2 and 3 from slots 1 and 2. Only slot 2 reaches B, whose acks are lost.
fn give_b_entries_of_both_lives(world: &mut World) -> Run {
    lead_again(world)?;
    snapshot(world, A)?;
    then(world, &[Q, Q, P, P].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    (0..3).try_for_each(|id| world.step(Step::SubmitUnheard(id, A)))?;
    world.run_if(|it| it.to == B && !carries(it, 2))?;
    for step in [Step::ResumeUnnoticed(A), Step::Submit(2, A), Step::Submit(3, A)] {
        world.step(step)?;
    }
    let held = world.run_if(|it| it.to != B)?;
    assert!(world.is_answered(3));
    held.into_iter().filter(|it| carries(it, 2)).for_each(|it| world.post(it));
    world.run_if(|it| it.to == B).map(drop)
}

guards!(ChainNoEntries, Fresh, fn a_follower_with_entries_of_both_lives_does_not_pass_for_current(world) {
    give_b_entries_of_both_lives(&mut world)?;
    then(&mut world, &[Step::Submit(0, A)], &[A, C])?;
    then(&mut world, &[Step::Submit(1, A)], &ALL)?;
    (0..3).try_for_each(|_| then(&mut world, &[Step::Timeout(A)], &ALL))?;
    then(&mut world, &[Step::Transfer(A, B)], &ALL)?;
    read(&mut world, FIRST, &ALL)?;
});

#[test]
fn nor_are_the_others_rebuilt_from_it() -> Run {
    let mut world = attached(|_| {})?;
    give_b_entries_of_both_lives(&mut world)?;
    then(&mut world, &[Step::Announce(B)], &ALL)?;
    world.heal_or_name_a_fork()
}

/// B applies Q from slot 1, where A's second life has P. Then both release their entries.
fn release_both_branches(world: &mut World) -> Run {
    snapshot(world, A)?;
    then(world, &[P, Q].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    then(world, &[Step::SubmitUnheard(1, A)], &[A, B])?;
    (0..2).try_for_each(|_| then(world, &[Step::Timeout(A)], &[A, B]))?;
    assert_eq!(world.blocks(B), [0, 2]);
    then(world, &[Step::Compact(B)], &[])?;
    world.flush(B)?;
    then(world, &[Step::ResumeUnnoticed(A), Step::Submit(0, A)], &[A, C])
}

guards!(ResyncAfterApplied, Final, at Level::THIRD, fn a_resync_mends_a_fork_that_the_follower_released_before_a_restart(world) {
    release_both_branches(&mut world)?;
    restart(&mut world, B)?;
    then(&mut world, &[Step::Submit(1, A)], &[A, C])?;
    then(&mut world, &[Step::Compact(A), Step::Announce(B)], &ALL)?;
});

/// Bug 2841. Neither side has the entries any more, nor has run since it had them.
#[test]
fn from_level_4_on_that_follower_keeps_its_branch() -> Run {
    for leader in [A, C] {
        let mut world = attached(|setup| setup.black_box = true)?;
        release_both_branches(&mut world)?;
        then(&mut world, &[Step::Submit(1, A)], &[A, C])?;
        settle(&mut world, &[A, C])?;
        for at in [A, C] {
            then(&mut world, &[Step::Compact(at)], &[A, C])?;
            world.flush(at)?;
        }
        ALL.into_iter().try_for_each(|at| restart(&mut world, at))?;
        world.elect(leader, 2, &ALL)?;
        assert_eq!(world.blocks(B), [0, 2]);
        assert_kept_aside(&mut world, B)?;
    }
    Ok(())
}

#[test]
fn a_branch_is_not_given_up_for_other_commands_of_the_same_numbers() -> Run {
    for later_writes in 0..2 {
        let mut world = attached(|_| {})?;
        lead_again(&mut world)?;
        snapshot(&mut world, A)?;
        write(&mut world, A, Q, &[A, B])?;
        world.resume_owner();
        world.step(Step::ResumeUnnoticed(A))?;
        for id in 1..=1 + later_writes {
            then(&mut world, &[Step::Issue(FIRST, Job::Write(P)), Step::SubmitLate(id, A)], &[A, C])?;
        }
        then(&mut world, &[Step::Announce(B)], &ALL)?;
        take_over(&mut world, 2 + later_writes, &ALL)?;
        assert_eq!(world.heal().err().map(|it| it.promise), Some(Promise::Live));
        assert!(world.group(B).is_some_and(|it| !it.is_log_only()));
    }
    Ok(())
}

/// Delivers the comparisons between A and B and what follows from them, while no disk syncs.
fn compare_without_syncing(world: &mut World) -> Run {
    let is_due = |it: &Envelope| {
        it.from != C && it.to != C && matches!(it.body(), Some(Body::Compare(..) | Body::CompareReply(..)))
    };
    world.step(Step::Announce(B))?;
    loop {
        let Some(n) = world.network().position(is_due) else { return Ok(()) };
        world.step(Step::Deliver(n))?;
    }
}

#[test]
fn nor_for_commands_that_a_power_cut_can_take() -> Run {
    let mut world = attached(|_| {})?;
    fork(&mut world, &[Step::Submit(0, A)], &[Step::SubmitLate(1, A)])?;
    world.step(Step::SubmitLate(0, A))?;
    compare_without_syncing(&mut world)?;
    then(&mut world, &[Step::Crash(A)], &[])?;
    assert!(world.group(B).is_some_and(|it| !it.is_log_only()));
    world.step(Step::TakeOver)?;
    assert_kept_aside(&mut world, B)?;
    assert!(holds(&world, B, 1));
    Ok(())
}

// Bug 384. B has Q from slot 1 of A's first life. C has only slot 2 of the second, with a write that follows the one in slot 1.
guards!(MergeAnyBranches, Ordered, fn an_election_does_not_join_branches_that_share_no_slot(world) {
    lead_again(&mut world)?;
    snapshot(&mut world, A)?;
    then(&mut world, &[Q, P, P].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    then(&mut world, &[Step::SubmitUnheard(0, A)], &[A, B])?;
    for step in [Step::ResumeUnnoticed(A), Step::Submit(1, A), Step::Submit(2, A)] {
        world.step(step)?;
    }
    world.run_if(|it| it.to == C && carries(it, 2))?;
    then(&mut world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.elect(B, 4, &[B, C])?;
    then(&mut world, &[Step::Submit(1, B), Step::Submit(2, B)], &[B, C])?;
    if world.blocks(B)[0] != 3 {
        return Err(Violation { promise: Promise::Ordered, what: "the first write has overwritten the second".into() });
    }
});

// B is lost at a takeover, and returns once the log is released.
guards!(ResyncOnlyLeadersChanges, Final, at Level::THIRD, fn a_resync_removes_a_write_that_only_the_followers_branch_has(world) {
    release_both_branches(&mut world)?;
    then(&mut world, &[Step::Link(A, B, Link::Down)], &[A, C])?;
    take_over(&mut world, 2, &[A, C])?;
    then(&mut world, &[Step::Submit(2, A)], &[A, C])?;
    write(&mut world, A, P, &[A, C])?;
    read(&mut world, SECOND, &[A, C])?;
    then(&mut world, &[Step::Compact(A), Step::Link(A, B, Link::Up), Step::Announce(B)], &ALL)?;
});

/// Bug 1102. B has an answered write after a hole. The second life releases both slots, and A stands again.
#[test]
fn a_resync_does_not_drop_a_write_that_lies_after_a_hole() -> Run {
    let mut world = attached(|setup| setup.black_box = true)?;
    snapshot(&mut world, A)?;
    then(&mut world, &[P, Q, P].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    (0..2).try_for_each(|id| world.step(Step::Submit(id, A)))?;
    world.run_if(|it| it.to != C && !carries(it, 1))?;
    assert!(world.is_answered(1));
    then(&mut world, &[Step::ResumeUnnoticed(A), Step::SubmitLate(0, A), Step::SubmitLate(2, A)], &[A, C])?;
    then(&mut world, &[Step::Compact(A), Step::Withdraw(A)], &[])?;
    world.elect(A, 3, &ALL)?;
    world.step(Step::TakeOver)?;
    assert_kept_aside(&mut world, B)?;
    assert!(holds(&world, B, 2));
    Ok(())
}
