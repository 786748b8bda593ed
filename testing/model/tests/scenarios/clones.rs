//! Bug 135: B's disk is copied and started while B runs. A reaches the original, and C the clone.

use parvol_consensus::Body;
use parvol_model::{Envelope, Link, Step, World};
use parvol_types::Term;

use super::restores::{
    FIRST, Run, attached, elect_among, guards, prepare_vouch, restart, take_over, then, vouch,
    write_at_either,
};
use super::{A, B, C, D, serves};

/// The owner vouches for the clone and C, and writes. From then on only the original is in reach.
fn write_beside_the_original(world: &mut World) -> Result<Term, parvol_model::Violation> {
    world.step(Step::StartClone(B, Some(C)))?;
    vouch(world, FIRST, &[B, C])?;
    write_at_either(world, 0, &[B, C])?;
    assert!(world.is_answered(0));
    world.step(Step::SwitchCopies)?;
    Ok(world.group(C).unwrap().term())
}

guards!(TakeOverWithoutFloor, Fresh, fn the_next_owner_takes_no_answer_from_the_originals_side(world) {
    write_beside_the_original(&mut world)?;
    take_over(&mut world, 1, &[A, B])?;
});

guards!(TrustedInEveryEra, Fresh, fn that_side_cannot_elect_above_the_floor(world) {
    let term = write_beside_the_original(&mut world)?;
    then(&mut world, &[Step::Withdraw(A)], &[])?;
    world.elect(A, term.0 + 1, &[A, B])?;
    take_over(&mut world, 1, &[A, B])?;
});

guards!(VouchInLaterEra, Fresh, fn nor_can_it_with_an_earlier_vouch(world) {
    restart(&mut world, A)?;
    prepare_vouch(&mut world, FIRST, &[A, B])?;
    let term = write_beside_the_original(&mut world)?;
    then(&mut world, &[Step::Vouch(0, A), Step::Vouch(0, B)], &[])?;
    world.elect(B, term.0 + 1, &[A, B])?;
    take_over(&mut world, 1, &[A, B])?;
});

guards!(TargetWithoutFloor, Fresh, fn nor_can_it_replace_the_voter_that_knows_better(world) {
    let term = write_beside_the_original(&mut world)?;
    then(&mut world, &[Step::Replace(C)], &[A, B, D])?;
    then(&mut world, &[Step::Withdraw(A)], &[])?;
    world.elect(A, term.0 + 1, &[A, B, D])?;
    take_over(&mut world, 1, &[A, B, D])?;
});

guards!(VouchForUnknownClone, Fresh, fn the_original_is_not_readmitted_in_the_era_of_a_vouch_for_the_clone(world) {
    world.step(Step::StartClone(B, None))?;
    prepare_vouch(&mut world, FIRST, &[B, C])?;
    // The floor makes all three elect, and the vouch arrives only after a write.
    then(&mut world, &[Step::SwitchCopies, Step::Check(FIRST, A)], &[A, B, C])?;
    write_at_either(&mut world, 0, &[A, B])?;
    assert!(world.is_answered(0));
    world.step(Step::SwitchCopies)?;
    elect_among(&mut world, &[B, C])?;
    take_over(&mut world, 1, &[B, C])?;
});

// Bug 1984.
guards!(PromoteUninformed, Fresh, fn a_newcomer_does_not_elect_with_the_original_of_a_readmitted_clone(world) {
    then(&mut world, &[Step::StartClone(B, None), Step::Announce(B), Step::Timeout(A)], &[A, B, C])?;
    assert!(!world.group(B).unwrap().is_untrusted());
    world.step(Step::Replace(C))?;
    let is_apart = |from, to| [from, to] == [B, D] || [from, to] == [D, B];
    for _ in 0..4 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| !is_apart(it.from, it.to))?;
    }
    assert_eq!(super::voters(&world, D), [A, B, D].map(|at| at as u32));
    write_at_either(&mut world, 0, &[A, B])?;
    assert!(world.is_answered(0));
    then(&mut world, &[Step::SwitchCopies], &[])?;
    world.elect(D, 2, &[B, D])?;
    take_over(&mut world, 1, &[B, D])?;
});

/// D is to replace C. A clone of its disk is readmitted without C's knowledge, and then the target keeps C instead of B.
fn keep_the_voter_that_has_not_met_the_clone(world: &mut World) -> Run {
    then(world, &[Step::Replace(C)], &[A, B, C])?;
    [Step::Link(A, C, Link::Down), Step::StartClone(D, None), Step::Announce(D)]
        .into_iter()
        .try_for_each(|it| world.step(it))?;
    let would_promote =
        |it: &Envelope| it.from == D && matches!(it.body(), Some(Body::Ack(ack)) if !ack.untrusted);
    for _ in 0..4 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| it.from != C && it.to != C && !would_promote(it))?;
    }
    assert!(!world.group(D).unwrap().is_untrusted());
    assert_eq!(super::voters(world, A), [A, B, C].map(|at| at as u32));
    world.step(Step::Link(A, C, Link::Up))
}

// Bug 1986.
guards!(PromoteUnknownCopy, Fresh, fn a_voter_that_was_to_leave_does_not_elect_with_a_learners_original(world) {
    keep_the_voter_that_has_not_met_the_clone(&mut world)?;
    world.set_target(&[A, C, D])?;
    for _ in 0..4 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| ![[C, D], [D, C]].contains(&[it.from, it.to]))?;
    }
    write_at_either(&mut world, 0, &[A, D])?;
    then(&mut world, &[Step::SwitchCopies], &[])?;
    world.elect(C, 2, &[C, D])?;
    take_over(&mut world, 1, &[C, D])?;
});

guards!(PromoteUnknownCopy, Fresh, fn nor_does_it_promote_that_original_as_the_next_leader(world) {
    keep_the_voter_that_has_not_met_the_clone(&mut world)?;
    world.step(Step::SwitchCopies)?;
    world.elect(C, 2, &[A, B, C])?;
    world.set_target(&[A, C, D])?;
    (0..4).try_for_each(|_| then(&mut world, &[Step::Timeout(C)], &[A, B, C, D]))?;
    write_at_either(&mut world, 0, &[C, D])?;
    then(&mut world, &[Step::SwitchCopies], &[])?;
    world.elect(A, 3, &[A, D])?;
    take_over(&mut world, 1, &[A, D])?;
});

// Bug 2140. The clone's permission to vote waits until it has met C, which has meanwhile elected with the original.
guards!(ReadmitUnknownCopy, Fresh, fn a_clone_is_not_readmitted_on_a_round_from_before_the_voters_had_met_it(world) {
    [Step::StartClone(B, None), Step::Announce(B), Step::Timeout(A)].into_iter().try_for_each(|it| world.step(it))?;
    let is_permission = |it: &Envelope| matches!(it.body(), Some(Body::Readmit(_)));
    let mut stopped = world.run_if(|it| !is_permission(it) && ![[B, C], [C, B]].contains(&[it.from, it.to]))?;
    let permission = stopped.extract_if(.., |it| is_permission(it)).next().expect("the leader readmits it");
    world.step(Step::SwitchCopies)?;
    world.elect(C, 2, &[B, C])?;
    write_at_either(&mut world, 0, &[C, B])?;
    world.step(Step::SwitchCopies)?;
    world.post(permission);
    world.run_among(&[A, B])?;
    assert!(!world.group(B).unwrap().is_untrusted());
    take_over(&mut world, 1, &[A, B])?;
});

/// B has missed a move from C to D, or the move has yet to promote D. Its clone meets one peer, and the owner vouches for
/// it and some others. The vouch arrives only after the move has ended, and the original has taken a write with A.
fn vouch_late_for_a_laggard(world: &mut World, has_moved: bool, met: usize, named: &[usize]) -> Run {
    then(world, &[Step::Replace(C)], if has_moved { &[A, C, D] } else { &[A, C] })?;
    world.step(Step::StartClone(B, Some(met)))?;
    prepare_vouch(world, FIRST, named)?;
    world.step(Step::SwitchCopies)?;
    let old = if has_moved { [A, B, D] } else { [A, B, C] };
    then(world, &[Step::Check(FIRST, A)], &old)?;
    for hosts in [&old[..], &[A, B, C, D]] {
        hosts.repeat(4).into_iter().try_for_each(|at| then(world, &[Step::Timeout(at)], hosts))?;
    }
    write_at_either(world, 0, &[A, B])?;
    world.step(Step::SwitchCopies)?;
    elect_among(world, &[B, D])?;
    take_over(world, 1, &[B, D])
}

// Bug 295.
guards!(VouchForUnknownClone, Fresh, fn a_removed_voter_does_not_keep_the_original_out(world) {
    vouch_late_for_a_laggard(&mut world, true, C, &[B, C, D])?;
});

/// Bug 262.
#[test]
fn a_newcomer_does_once_it_is_a_voter() -> Run {
    for has_moved in [false, true] {
        let mut world = attached(|_| {})?;
        vouch_late_for_a_laggard(&mut world, has_moved, D, &[B, D])?;
        assert_eq!(world.vouches().len(), usize::from(has_moved));
        world.heal()?;
    }
    Ok(())
}

#[test]
fn a_vouch_that_was_stored_and_never_sent_does_not_make_a_later_failure_need_an_operator() -> Run {
    let mut world = attached(|_| {})?;
    restart(&mut world, B)?;
    prepare_vouch(&mut world, FIRST, &[B, C])?;
    then(&mut world, &[A, B, C].map(Step::TellFloor), &[A, B, C])?;
    then(&mut world, &[Step::Crash(C)], &[A, B])?;
    take_over(&mut world, 0, &[A, B])?;
    assert!(world.is_answered(0));
    world.heal()
}

#[test]
fn two_trusted_voters_go_on_although_a_vouch_for_the_third_is_void() -> Run {
    let mut world = attached(|_| {})?;
    // D is close to its promotion, so the vouch does not hold for A and C.
    then(&mut world, &[Step::Replace(C)], &[A, B, C])?;
    restart(&mut world, B)?;
    prepare_vouch(&mut world, FIRST, &[A, B, C])?;
    then(&mut world, &[A, C].map(Step::TellFloor), &[])?;
    elect_among(&mut world, &[A, C])?;
    assert!(!world.vouches().is_empty() && (serves(&world, A) || serves(&world, C)));
    world.heal()
}
