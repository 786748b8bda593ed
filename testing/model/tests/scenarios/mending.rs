//! A replica that may have diverged gives up nothing that the chunk could need (bug 700).

use std::cell::Cell;

use parvol_consensus::Body;
use parvol_model::{Envelope, Link, Packet, Promise, Sight, Step, Violation, World};
use parvol_types::version::Level;
use parvol_types::{Range, Term};

use super::full::{comes_to_serve, crash_b_and_pause_the_copy_to_c};
use super::restores::{
    FIRST, Run, attached, elect_among, guards, prepare_vouch, restart, restore, settle, then, vouch, write,
    write_unheard,
};
use super::{A, B, C, P, Q, serves};

/// A dies. The owner vouches for B and C, and C dies once it has voted, so B leads a term that is not sealed.
fn elect_b_unsealed(world: &mut World) -> Run {
    world.flush(A)?;
    then(world, &[Step::Crash(A)], &[])?;
    [B, C].into_iter().try_for_each(|at| restart(world, at))?;
    prepare_vouch(world, FIRST, &[B, C])?;
    [Step::Vouch(0, B), Step::Vouch(0, C)].into_iter().try_for_each(|step| world.step(step))?;
    let is_offer = |it: &Envelope| matches!(it.body(), Some(Body::NewTerm(_)));
    world.run_if(|it| it.to != A && !is_offer(it))?;
    assert!(world.group(B).unwrap().is_leader() && !serves(world, B));
    then(world, &[Step::Crash(C), Step::Start(A), Step::Link(B, C, Link::Down)], &[])?;
    world.step(Step::Timeout(B))
}

/// A alone has the entry in this slot, and has applied the next.
fn apply_past_an_orphan(world: &mut World, slot: u64) -> Run {
    write(world, A, P, &[A])?;
    world.write(A, Q)?;
    world.run_if(|it| it.to != C && it.slot().is_none_or(|it| it.0 == slot + 1)).map(drop)
}

/// A crashes past an orphan, which a vouched election then drops. Returns whether A had to be mended.
fn is_mended_after_a_crash(level: Level) -> Result<bool, Violation> {
    let mut world = attached(|setup| setup.settings.level = level)?;
    apply_past_an_orphan(&mut world, 1)?;
    world.flush(A)?;
    world.step(Step::Crash(A))?;
    restart(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    world.heal()?;
    assert!(!world.sights().contains(Sight::Reset));
    Ok(world.sights().contains(Sight::Mended))
}

#[test]
fn one_that_cannot_tell_whether_it_applied_an_orphan_is_mended() {
    assert!(is_mended_after_a_crash(Level::OLDEST).unwrap());
}

/// Bug 984.
#[test]
fn one_whose_marks_show_that_it_did_not_apply_an_orphan_just_joins() {
    assert!(!is_mended_after_a_crash(Level::THIRD).unwrap());
}

guards!(MarkNothingApplied, Final, fn one_that_applied_a_dropped_write_before_its_crash_is_mended(world) {
    write(&mut world, A, P, &[A, B, C])?;
    world.step(Step::Backup(B))?;
    write_unheard(&mut world, 1, Q, &[A, B])?;
    world.flush(A)?;
    then(&mut world, &[Step::Crash(A)], &[])?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    write(&mut world, B, P, &[B, C])?;
    then(&mut world, &[Step::Start(A), Step::Announce(A), Step::Timeout(B)], &[A, B, C])?;
    if world.blocks(A) != world.blocks(B) {
        return Err(Violation { promise: Promise::Final, what: format!("A has {:?}", world.blocks(A)) });
    }
    assert!(world.sights().contains(Sight::Mended));
});

guards!(ResetAnyDiverged, Durable, at Level::OLDEST, fn the_only_second_copy_is_mended_and_seals_the_term(world) {
    write(&mut world, A, P, &[A, B])?;
    apply_past_an_orphan(&mut world, 2)?;
    elect_b_unsealed(&mut world)?;
    world.run_among(&[A, B])?;
    assert!(world.sights().contains(Sight::Mended) && !world.group(A).unwrap().is_log_only());
    vouch(&mut world, FIRST, &[A, B])?;
    assert!(serves(&world, A) || serves(&world, B));
});

/// Bug 1820. Term 3 has no entries, so the next term history does not name it.
#[test]
fn one_that_has_shortened_its_term_history_can_still_tell_that_it_has_not_diverged() -> Run {
    let mut world = attached(|setup| setup.settings.term_history_items = 2)?;
    for (page, next_term) in [(P, 2), (Q, 3)] {
        write(&mut world, A, page, &[A, B, C])?;
        settle(&mut world, &[A, B, C])?;
        then(&mut world, &[Step::Withdraw(A)], &[])?;
        world.step(Step::Stand(A, Term(next_term)))?;
        world.run_if(|it| !matches!(it.body(), Some(Body::Commit(_))))?;
    }
    // A saves its shorter term history along with a term that it does not win.
    then(&mut world, &[Step::Withdraw(A), Step::Stand(A, Term(4))], &[A])?;
    let recalled_terms = |at| world.group(at).unwrap().recalled_terms();
    assert!(recalled_terms(A) < recalled_terms(B));

    elect_b_unsealed(&mut world)?;
    world.run_among(&[A, B])?;
    assert!(!world.group(A).unwrap().awaits_reset(), "A has the same entries as B");
    vouch(&mut world, FIRST, &[A, B])?;
    assert!(serves(&world, A) || serves(&world, B));
    world.heal()
}

/// A has checkpointed a write that B has forgotten. Both have an acknowledged one that C lacks, and C is down.
fn diverge_beside_a_dead_voter(world: &mut World) -> Run {
    write(world, A, P, &[A, B])?;
    world.step(Step::Backup(B))?;
    write_unheard(world, 1, Q, &[A, B])?;
    settle(world, &[A])?;
    restore(world, B)?;
    elect_b_unsealed(world)?;
    world.run_among(&[A, B])
}

guards!(ResetAnyDiverged, Durable, fn one_that_has_really_diverged_is_reset_only_once_two_others_hold_its_data(world) {
    diverge_beside_a_dead_voter(&mut world)?;
    assert_eq!(world.blocks(A), [1, 2]);
    world.heal()?;
    assert!(world.sights().contains(Sight::Reset));
});

/// Bug 705.
#[test]
#[should_panic(expected = "no leader serves without the third voter")]
fn known_issue_one_that_has_really_diverged_waits_for_the_third_voter() {
    let mut world = attached(|_| {}).unwrap();
    diverge_beside_a_dead_voter(&mut world).unwrap();
    vouch(&mut world, FIRST, &[A, B]).unwrap();
    assert!(serves(&world, A) || serves(&world, B), "no leader serves without the third voter");
}

guards!(ForgetUnfinishedMend, Final, fn a_mend_that_a_crash_interrupts_starts_again(world) {
    // A applies a second write to Q, which B then forgets.
    [Q, P].into_iter().try_for_each(|page| write(&mut world, A, page, &[A, B]))?;
    world.step(Step::Backup(B))?;
    write_unheard(&mut world, 2, Q, &[A, B])?;
    world.flush(A)?;
    then(&mut world, &[Step::Crash(A)], &[])?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    write(&mut world, B, P, &[B, C])?;

    // The mend brings the new P, and does not reach Q.
    [Step::Start(A), Step::Timeout(B)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|it| !matches!(it.packet, Packet::Piece(_, 2.., _)))?;
    world.flush(A)?;
    assert_eq!(world.blocks(A), [4, 3]);
    restart(&mut world, A)?;
    then(&mut world, &[Step::Announce(A), Step::BreakResyncs(B), Step::Timeout(B)], &[A, B, C])?;
    if world.blocks(A) != world.blocks(B) {
        return Err(Violation { promise: Promise::Final, what: format!("A has {:?}", world.blocks(A)) });
    }
});

/// Bug 984. Only C can win, since it has the later term history, and it has no blocks to mend A with.
#[test]
fn one_that_crashed_past_an_orphan_serves_beside_a_log_only_voter() -> Run {
    let mut world = attached(|setup| setup.capacities[C] = Some(9))?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::Compact(A))?;
    world.write(A, Q)?;
    world.run_among(&[A])?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    let run_without_resyncs = |world: &mut World, hosts: &[usize]| {
        hosts.iter().cycle().take(6).try_for_each(|&at| {
            world.step(Step::Timeout(at))?;
            world.run_if(|it| hosts.contains(&it.to) && it.body().is_some()).map(drop)
        })
    };
    [Step::Start(B), Step::Link(A, B, Link::Up)].into_iter().try_for_each(|step| world.step(step))?;
    run_without_resyncs(&mut world, &[A, B, C])?;
    write(&mut world, A, P, &[A])?;
    let orphan = world.group(A).unwrap().held_slots().end.0 - 1;
    world.write(A, Q)?;
    world.run_if(|it| it.body().is_some() && it.slot().is_none_or(|it| it.0 != orphan))?;
    world.flush(A)?;
    world.step(Step::Crash(A))?;
    restart(&mut world, B)?;
    prepare_vouch(&mut world, FIRST, &[B, C])?;
    [Step::Vouch(0, B), Step::Vouch(0, C)].into_iter().try_for_each(|step| world.step(step))?;
    run_without_resyncs(&mut world, &[B, C])?;
    assert!(serves(&world, B) && world.group(C).unwrap().is_log_only());

    then(&mut world, &[Step::Crash(B), Step::Start(A)], &[])?;
    vouch(&mut world, FIRST, &[A, C])?;
    assert!(comes_to_serve(&mut world, &[A, C])?);
    world.heal()
}

/// The leader applies a write with this follower, past one that nobody else got, and dies.
fn die_past_an_orphan(world: &mut World, leader: usize, follower: usize, lost: Range) -> Run {
    let orphan = Cell::new(None);
    world.write(leader, lost)?;
    world.run_if(|it| {
        orphan.set(orphan.get().max(it.slot()));
        false
    })?;
    world.write(leader, Q)?;
    world.run_if(|it| [leader, follower].contains(&it.to) && it.slot() != orphan.get())?;
    world.flush(leader)?;
    then(world, &[Step::Crash(leader)], &[])
}

fn serves_after_two_leaders_died_in_turn(level: Level) -> Result<bool, Violation> {
    // The owner holds back any write that overlaps the first orphan.
    let third = Range::new(Q.end(), Q.len);
    let mut world =
        attached(|setup| (setup.settings.level, setup.settings.chunk_bytes) = (level, third.end()))?;
    write(&mut world, A, P, &[A, B, C])?;
    die_past_an_orphan(&mut world, A, B, P)?;
    restart(&mut world, C)?;
    vouch(&mut world, FIRST, &[B, C])?;
    let (leader, other) = if serves(&world, B) { (B, C) } else { (C, B) };
    die_past_an_orphan(&mut world, leader, other, third)?;
    world.step(Step::Start(A))?;
    vouch(&mut world, FIRST, &[other, A])?;
    world.step(Step::Start(leader))?;
    elect_among(&mut world, &[A, B, C])?;
    Ok([A, B, C].into_iter().any(|at| serves(&world, at)))
}

/// Bug 1074.
#[test]
fn two_that_may_have_diverged_are_mended_at_either_level() {
    assert!(serves_after_two_leaders_died_in_turn(Level::NEWEST).unwrap());
    let serves = serves_after_two_leaders_died_in_turn(Level::OLDEST).unwrap();
    assert!(serves, "no leader serves with all three voters up");
}

/// Bug 1075.
#[test]
fn at_the_oldest_level_one_that_may_have_diverged_serves_without_the_third_voter() {
    let mut world = attached(|setup| setup.settings.level = Level::OLDEST).unwrap();
    write(&mut world, A, P, &[A, B]).unwrap();
    apply_past_an_orphan(&mut world, 2).unwrap();
    elect_b_unsealed(&mut world).unwrap();
    world.run_among(&[A, B]).unwrap();
    vouch(&mut world, FIRST, &[A, B]).unwrap();
    assert!(serves(&world, A) || serves(&world, B), "no leader serves without the third voter");
}

/// Bug 1076.
#[test]
fn one_whose_mend_loses_its_leader_is_elected_beside_a_voter_that_is_behind() {
    let mut world = attached(|setup| setup.settings.level = Level::OLDEST).unwrap();
    write(&mut world, A, P, &[A, B]).unwrap();
    apply_past_an_orphan(&mut world, 2).unwrap();
    elect_b_unsealed(&mut world).unwrap();
    world.run_if(|it| it.to != C && !matches!(it.packet, Packet::Piece(_, 2.., _))).unwrap();
    assert!(world.group(A).unwrap().is_mending());
    then(&mut world, &[Step::Crash(B), Step::Start(C)], &[]).unwrap();
    vouch(&mut world, FIRST, &[A, C]).unwrap();
    let serves = serves(&world, A) || serves(&world, C);
    world.heal().unwrap();
    assert!(serves, "no leader serves without the one that began the mend");
}
