//! Restores with memory that C does not notice, while the third replica knows better (bugs 265 and 266).

use parvol_consensus::{Action, Body};
use parvol_model::{Envelope, Job, Link, Setup, Sight, Step, Violation, World};
use parvol_types::version::Level;
use parvol_types::{Index, Seq, Term};

use super::restores::{FIRST, Run, attached, guards, take_over, then, write};
use super::{A, B, C, D, P, Q, carries, serves, voters};

pub(super) const ALL: [usize; 3] = [A, B, C];

pub(super) fn snapshot(world: &mut World, at: usize) -> Run {
    world.call_rolls();
    then(world, &[Step::Poll(A)], &ALL)?;
    world.step(Step::Snapshot(at))
}

/// A answers a write with B's help, and then one of them forgets it.
fn forget_a_write(world: &mut World, restored: usize) -> Run {
    snapshot(world, restored)?;
    write(world, A, P, &[A, B])?;
    world.step(Step::ResumeUnnoticed(restored))
}

guards!(FenceWithoutRollCall, Fresh, fn a_restored_leader_admits_no_fence_without_its_other_follower(world) {
    forget_a_write(&mut world, A)?;
    take_over(&mut world, 1, &[A, C])?;
});

/// A forgets a write that only B has, and is told to replace B, whose answers are late. The move forks the log, so the
/// run is judged by its answers and its final disks.
fn replace_the_holder(adjust: impl Fn(&mut Setup)) -> Run {
    let mut world = attached(|setup| {
        setup.black_box = true;
        adjust(setup);
    })?;
    forget_a_write(&mut world, A)?;
    world.step(Step::Replace(B))?;
    world.run_if(|it| it.to != B)?;
    assert!(voters(&world, A).contains(&1), "B had the only copy of an answered write");
    world.heal_or_name_a_fork()
}

/// Bug 708.
#[test]
fn nor_does_it_remove_that_follower() -> Run {
    replace_the_holder(|_| {})
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "B had the only copy")]
fn without_a_comparison_it_would() {
    replace_the_holder(|setup| setup.settings.planted = Some(parvol_consensus::Fault::RemoveWithoutRollCall))
        .ok();
}

// Bug 284.
guards!(ReadPastForgottenFence and ReadPastHeldEntries, OneWriter, fn nor_does_it_serve_the_owner_before_a_fence_that_it_has_forgotten(world) {
    snapshot(&mut world, A)?;
    take_over(&mut world, 0, &ALL)?;
    then(&mut world, &[Step::Submit(0, A)], &ALL)?;
    assert!(world.is_answered(0));
    world.step(Step::ResumeUnnoticed(A))?;
    then(&mut world, &[Step::Read(FIRST, P, A)], &[A, C])?;
});

guards!(ElectWithoutRollCall, Fresh, fn nor_does_it_end_the_term(world) {
    forget_a_write(&mut world, A)?;
    world.elect(C, 2, &[A, C])?;
    then(&mut world, &[Step::Announce(B)], &ALL)?;
    take_over(&mut world, 1, &ALL)?;
    then(&mut world, &[Step::Submit(1, C), Step::Read(super::restores::SECOND, P, C)], &ALL)?;
});

#[test]
fn nor_does_a_restored_follower() -> Run {
    for candidate in [B, C] {
        let mut world = attached(|_| {})?;
        forget_a_write(&mut world, B)?;
        world.elect(candidate, 2, &[B, C])?;
        take_over(&mut world, 1, &[B, C])?;
        assert!(!world.is_answered(1));
        world.heal()?;
    }
    Ok(())
}

/// A answers a write with B's help, and suffers a mishap. B wins a term, but cannot apply the write before A stands.
fn depose_the_holder(mishap: &[Step]) -> Run {
    let mut world = attached(|_| {})?;
    snapshot(&mut world, A)?;
    let request = world.write(A, P)?;
    world.run_if(|it| it.to != C && !matches!(it.body(), Some(Body::Commit(_))))?;
    assert!(world.is_answered(request));
    then(&mut world, mishap, &[])?;

    world.step(Step::Stand(B, Term(2)))?;
    let unheard = world.run_if(|it| !matches!(it.body(), Some(Body::NewTerm(_))))?;
    assert!(unheard.iter().any(|it| it.from == B), "B has won");
    assert_eq!(world.blocks(B), [0, 0]);

    world.elect(A, 3, &ALL)?;
    world.heal()?;
    assert_eq!(ALL.map(|at| world.blocks(at)), [[1, 0]; 3]);
    Ok(())
}

/// Bug 1104.
#[test]
fn a_write_outlasts_a_short_term_of_its_only_holder() -> Run {
    depose_the_holder(&[Step::ResumeUnnoticed(A)])
}

#[test]
fn a_write_outlasts_a_crash_and_a_short_term_of_its_other_holder() -> Run {
    depose_the_holder(&[Step::Crash(A), Step::Start(A)])
}

guards!(ForgetAcksUnnoticed, Live, fn a_restored_follower_is_sent_again_what_it_had_acknowledged(world) {
    forget_a_write(&mut world, B)?;
    then(&mut world, &[Step::Announce(B)], &ALL)?;
});

#[test]
fn two_take_over_once_the_third_is_lost() -> Run {
    let mut world = attached(|_| {})?;
    world.call_rolls();
    then(&mut world, &[Step::Crash(A), Step::Link(C, A, Link::Down), Step::Link(B, A, Link::Down)], &[B, C])?;
    world.elect(B, 2, &[B, C])?;
    take_over(&mut world, 0, &[B, C])?;
    then(&mut world, &[Step::Submit(0, B)], &[B, C])?;
    assert!(world.is_answered(0));
    world.heal()
}

/// The writes of P and Q are requests 0 and 1. A gives some of them slots beside B, and after its restore beside C.
pub(super) fn fork(world: &mut World, first_life: &[Step], second_life: &[Step]) -> Run {
    snapshot(world, A)?;
    then(world, &[P, Q].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    then(world, first_life, &[A, B])?;
    world.step(Step::ResumeUnnoticed(A))?;
    then(world, second_life, &[A, C])
}

guards!(IgnoreForks, Final, fn a_follower_whose_commands_the_leader_has_in_other_slots_is_set_aside(world) {
    fork(&mut world, &[Step::SubmitUnheard(0, A)], &[Step::Submit(1, A), Step::Submit(0, A)])?;
    then(&mut world, &[Step::Announce(B)], &ALL)?;
    discard_branch_of(&mut world, B)?;
});

guards!(IgnoreForks, Fresh, fn so_is_one_that_has_more_commands(world) {
    fork(&mut world, &[Step::Submit(0, A), Step::Submit(1, A)], &[Step::SubmitLate(1, A)])?;
    then(&mut world, &[Step::Announce(B)], &ALL)?;
    world.elect(B, 9, &ALL)?;
    then(&mut world, &[Step::Transfer(B, C)], &ALL)?;
    take_over(&mut world, 2, &ALL)?;
});

/// Bug 704. B has every command, and no resync gets through.
#[test]
fn no_replica_gives_its_data_up_for_a_branch_that_only_one_other_has() -> Run {
    let mut world = attached(|_| {})?;
    fork(&mut world, &[Step::Submit(0, A), Step::Submit(1, A)], &[Step::SubmitLate(1, A)])?;
    for step in [Step::Announce(B), Step::Stand(B, Term(9))] {
        world.step(step)?;
        world.run_if(|it| it.body().is_some())?;
    }
    assert!(world.groups().all(|it| !it.is_log_only()), "a replica was erased");
    assert_eq!(world.blocks(A)[1], 2);
    assert_kept_aside(&mut world, B)
}

/// A stores a write of the first owner in the slot that has the second one's fence elsewhere, and restarts.
fn miss_a_fence(world: &mut World, meanwhile: &[Step]) -> Run {
    snapshot(world, A)?;
    then(world, &[Step::Issue(FIRST, Job::Write(P)), Step::TakeOver, Step::Submit(1, A)], &ALL)?;
    then(world, &[Step::Submit(1, A)], &ALL)?;
    assert!(world.is_answered(1));
    then(world, &[Step::ResumeUnnoticed(A), Step::SubmitLate(0, A)], &[A])?;
    then(world, &[Step::Crash(A), Step::Link(B, A, Link::Down)], &[])?;
    world.elect(B, 2, &[B, C])?;
    then(world, meanwhile, &[B, C])?;
    then(world, &[Step::Start(A), Step::Link(B, A, Link::Up), Step::Announce(A)], &ALL)?;
    then(world, &[Step::Transfer(B, A)], &ALL)?;
    then(world, &[Step::SubmitLate(0, A)], &ALL)?;
    discard_branch_of(world, A)
}

guards!(IgnoreForks, Live, fn a_follower_that_has_a_write_in_place_of_a_fence_is_set_aside(world) {
    miss_a_fence(&mut world, &[])?;
});

guards!(IgnoreForks, Live, fn so_it_is_if_the_leader_has_released_the_fence(world) {
    miss_a_fence(&mut world, &[Step::Compact(B)])?;
});

/// Each branch has an answered write that the other lacks, and has released its entry for lack of room.
fn release_rival_branches(world: &mut World) -> Run {
    let answer_and_release = |world: &mut World, request, follower| {
        let steps = [Step::SubmitLate(request, A), Step::Timeout(A), Step::Timeout(A)];
        let mut steps = steps.into_iter().chain([A, follower].map(Step::Compact));
        steps.try_for_each(|step| then(world, &[step], &[A, follower]))
    };
    snapshot(world, A)?;
    then(world, &[P, Q].map(|page| Step::Issue(FIRST, Job::Write(page))), &[])?;
    answer_and_release(world, 0, B)?;
    world.step(Step::ResumeUnnoticed(A))?;
    answer_and_release(world, 1, C)
}

fn find_rival_branches(world: &mut World) -> Run {
    release_rival_branches(world)?;
    then(world, &[Step::Announce(B)], &ALL)?;
    assert!(world.sights().contains(Sight::Fork));
    Ok(())
}

/// Each branch has an answered write that the other lacks. Then the next owner attaches.
fn fork_both_ways(world: &mut World) -> Run {
    fork(world, &[Step::Submit(0, A)], &[Step::SubmitLate(1, A)])?;
    assert!(world.is_answered(0) && world.is_answered(1));
    then(world, &[Step::Announce(B)], &ALL)?;
    take_over(world, 2, &ALL)
}

/// Bug 640.
#[test]
fn a_voter_on_a_rival_branch_is_replaced_only_once_a_later_owner_has_done_without_it() -> Run {
    let (mut world, everyone) = (attached(|_| {})?, [A, B, C, D]);
    find_rival_branches(&mut world)?;
    then(&mut world, &[Step::Replace(B)], &everyone)?;
    assert_eq!(voters(&world, A), [0, 1, 2], "B has the only copy of an answered write");
    then(&mut world, &[Step::Link(A, B, Link::Down), Step::Timeout(A)], &[A, C, D])?;
    assert_eq!(voters(&world, A), [0, 1, 2], "B may return");
    then(&mut world, &[Step::Link(A, B, Link::Up), Step::TakeOver, Step::Submit(2, A)], &everyone)?;
    assert_eq!(voters(&world, A), [0, 1, 2], "the fence waits for B");

    then(&mut world, &[Step::Crash(B), Step::Link(A, B, Link::Down), Step::Submit(2, A)], &[A, C, D])?;
    assert!(world.is_answered(2));
    assert_eq!(voters(&world, A), [0, 2, 3]);
    Ok(())
}

#[test]
fn nor_is_it_removed_if_the_fork_is_found_after_its_successors_promotion() -> Run {
    let mut world = attached(|_| {})?;
    release_rival_branches(&mut world)?;
    world.step(Step::Replace(B))?;
    let held = world.run_if(|it| it.to != B && !carries(it, 3))?;
    then(&mut world, &[Step::Announce(B)], &[A, B])?;
    held.into_iter().filter(|it| it.to != B).for_each(|it| world.post(it));
    world.run_among(&[A, B, C, D])?;
    assert_eq!(voters(&world, A), [0, 2, 1, 3], "B has the only copy of an answered write");
    Ok(())
}

#[test]
fn neither_branch_is_given_up_if_each_has_a_command_of_its_own() -> Run {
    let mut world = attached(|_| {})?;
    fork_both_ways(&mut world)?;
    assert_kept_aside(&mut world, B)?;
    assert!(!world.is_answered(2), "the takeover waits for the operator");
    assert!(holds(&world, B, 1) && world.blocks(A) == [0, 2]);
    Ok(())
}

/// Whether a host has the entry of this command.
pub(super) fn holds(world: &World, at: usize, seq: u64) -> bool {
    let mut entries = world.group(at).unwrap().entries_after(Index(0));
    entries.any(|it| matches!(it.action, Action::Command(its, ..) if its == Seq(seq)))
}

/// The chunk waits, and just this replica reports lost writes. It keeps its blocks, also through a restart.
pub(super) fn assert_kept_aside(world: &mut World, odd: usize) -> Run {
    let blocks = world.blocks(odd);
    for _ in 0..2 {
        world.heal_or_name_a_fork()?;
        assert_eq!(ALL.map(|at| world.group(at).unwrap().marks().has_lost_writes), ALL.map(|at| at == odd));
        assert_eq!(world.blocks(odd), blocks);
        world.step(Step::Crash(odd))?;
    }
    world.step(Step::Start(odd))
}

/// The operator then gives up its branch, which has no answered write of its own.
pub(super) fn discard_branch_of(world: &mut World, odd: usize) -> Run {
    assert_kept_aside(world, odd)?;
    world.step(Step::Discard(odd))?;
    world.heal()
}

/// B applies a write, and is lost while A, which has forgotten it, wins a term with C.
fn drop_an_applied_write(adjust: impl Fn(&mut Setup)) -> Run {
    let mut world = attached(|setup| {
        setup.black_box = true;
        adjust(setup);
    })?;
    snapshot(&mut world, A)?;
    then(
        &mut world,
        &[Step::Issue(FIRST, Job::Write(P)), Step::Cancel(0), Step::SubmitUnheard(0, A)],
        &[A, B],
    )?;
    (0..2).try_for_each(|_| then(&mut world, &[Step::Timeout(A)], &[A, B]))?;
    assert_eq!(world.blocks(B), [1, 0]);
    world.flush(B)?;
    let lose_b = [
        Step::Crash(B),
        Step::ResumeUnnoticed(A),
        Step::Link(A, B, Link::Down),
        Step::Link(C, B, Link::Down),
    ];
    then(&mut world, &lose_b, &[])?;
    world.elect(C, 2, &[A, C])?;
    take_over(&mut world, 2, &[A, C])?;
    then(&mut world, &[Step::Submit(2, C)], &[A, C])?;
    // B then needs a resync, so no comparison shows the fork.
    write(&mut world, C, Q, &[A, C])?;
    then(
        &mut world,
        &[Step::Compact(C), Step::Start(B), Step::Link(C, B, Link::Up), Step::Announce(B)],
        &ALL,
    )?;
    assert!(world.group(B).unwrap().marks().has_lost_writes, "B has joined");
    assert_eq!(world.blocks(B), [1, 0]);
    discard_branch_of(&mut world, B)
}

#[test]
fn an_ordinary_election_drops_no_applied_write_in_silence() -> Run {
    [Level::OLDEST, Level::NEWEST]
        .into_iter()
        .try_for_each(|level| drop_an_applied_write(|it| it.settings.level = level))
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "B has joined")]
fn without_a_check_in_every_period_it_would() {
    drop_an_applied_write(|it| it.settings.planted = Some(parvol_consensus::Fault::TrustOrdinaryElections))
        .ok();
}

#[test]
fn branches_whose_entries_are_released_are_both_kept() -> Run {
    let mut world = attached(|_| {})?;
    find_rival_branches(&mut world)?;
    take_over(&mut world, 2, &ALL)?;
    assert_eq!(world.heal().err().map(|it| it.promise).filter(|&it| it != parvol_model::Promise::Live), None);
    assert_eq!(ALL.map(|at| world.blocks(at)), [[0, 2], [1, 0], [0, 2]]);
    Ok(())
}

/// A dies, and only C has the second of its writes. B then stands, and this gives the messages that `is_held` stopped.
fn stand_with_a_hole(world: &mut World, is_held: impl Fn(&Body) -> bool) -> Result<Vec<Envelope>, Violation> {
    world.call_rolls();
    then(world, &[Step::Poll(A)], &ALL)?;
    write(world, A, P, &[A])?;
    write(world, A, Q, &[A, C])?;
    then(world, &[Step::Crash(A), Step::Link(B, A, Link::Down), Step::Link(C, A, Link::Down)], &[])?;
    world.step(Step::Stand(B, Term(2)))?;
    let held = world.run_if(|it| !it.body().is_some_and(&is_held))?;
    assert!(!serves(world, B) && !held.is_empty());
    Ok(held)
}

/// Bug 1522.
#[test]
fn an_entry_that_overtakes_the_roll_call_is_fetched_again() -> Run {
    let mut world = attached(|_| {})?;
    let late = stand_with_a_hole(&mut world, |body| matches!(body, Body::CompareReply(..)))?;
    late.into_iter().for_each(|envelope| world.post(envelope));
    world.run_among(&[B, C])?;
    assert!(serves(&world, B), "it waits for its timeout");
    world.heal()
}

/// Bug 1522.
#[test]
fn so_is_one_that_was_lost_with_its_connection() -> Run {
    // Either end may be the only one that notices.
    [B, C].into_iter().try_for_each(|other_end| {
        let mut world = attached(|_| {})?;
        stand_with_a_hole(&mut world, |body| matches!(body, Body::FetchReply(_)))?;
        then(&mut world, &[Step::Announce(other_end)], &[B, C])?;
        assert!(serves(&world, B), "it waits for its timeout");
        world.heal()
    })
}
