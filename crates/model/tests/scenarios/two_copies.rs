//! Runs in which a full host could leave an applied entry on one disk. The world counts the copies at every step.

use parvol_model::{Envelope, HostId, Link, Packet, Sight, Step, Violation, World};
use parvol_types::{EntryId, Index, Term};

use super::full::{crash_b_and_pause_the_copy_to_c, world_with_room_on_c};
use super::{A, B, C, D, P, Q, carries, serves, voters};

/// Like `World::run_if`, but one host hears nothing from its disk.
fn run_with_stalled_disk(
    world: &mut World,
    stalled: HostId,
    passes: impl Fn(&Envelope) -> bool,
) -> Result<(), Violation> {
    loop {
        let packet =
            world.network().next().map(|it| if passes(it) { Step::Deliver(0) } else { Step::Lose(0) });
        let Some(step) = [A, B, C]
            .into_iter()
            .filter(|&at| at != stalled)
            .find_map(|at| world.next_on_disk(at))
            .or(packet)
        else {
            return Ok(());
        };
        world.step(step)?;
    }
}

#[test]
fn a_copy_is_not_cut_short_until_the_leader_has_synced_what_its_followers_committed() -> Result<(), Violation>
{
    let mut world = world_with_room_on_c(9)?;
    // B and C commit slot 1 while A is still writing it. A and B commit slot 2.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    let Some(Step::Sync(A, first)) = world.next_on_disk(A) else { panic!("A is writing slot 1") };
    world.step(Step::Sync(A, first + 1))?;
    run_with_stalled_disk(&mut world, A, |it| it.to != C || !carries(it, 2))?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));

    // B is cut off, so a third write waits for C, which has no room for its copy.
    world.write(A, P)?;
    world.step(Step::Compact(A))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::PauseCopies(A))?;
    let is_no_block = |it: &Envelope| it.to != B && !matches!(it.packet, Packet::Next(_, Some(_)));
    run_with_stalled_disk(&mut world, A, is_no_block)?;
    assert!(world.group(C).unwrap().is_receiving_copy() && !world.sights().contains(Sight::CutShort));

    world.run_if(is_no_block)?;
    assert!(world.group(C).unwrap().is_incomplete());
    world.heal()
}

#[test]
fn an_incomplete_leader_keeps_the_entries_before_a_damaged_one() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    // C becomes incomplete, and holds the second copies of slots 2 and 3.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    world.run_among(&[A])?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    world.step(Step::BreakCopies(C))?;
    world.step(Step::BreakCopies(A))?;
    world.step(Step::Timeout(A))?;
    world.run_if(|it| it.to != B && it.body().is_some())?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));
    assert_eq!(world.group(C).unwrap().checkpoint().index, Index(3));

    // C leads, and cannot read slot 3 for B.
    world.step(Step::Crash(A))?;
    world.step(Step::Start(B))?;
    world.step(Step::Rot(C, EntryId { index: Index(3), term: Term(1) }))?;
    world.step(Step::Scrub(C))?;
    world.step(Step::Stand(C, Term(2)))?;
    world.run_if(|it| !carries(it, 2))?;
    assert!(world.group(C).unwrap().is_leader());
    // Entering a term makes whatever it has released durable.
    world.step(Step::Withdraw(C))?;
    world.elect(C, 3, &[C])?;

    // A cannot be cleared before B has joined, and only A can bring B up to date.
    world.step(Step::StartSuspect(A))?;
    world.elect(C, 4, &[A, B, C])?;
    world.heal()
}

/// B holds slots 1 and 2 and is cut off. C has become incomplete for a fence in slot 3, which it is sent if that `passes`.
fn world_with_c_incomplete(passes: impl Fn(&Envelope) -> bool) -> Result<World, Violation> {
    let mut world = world_with_room_on_c(1)?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(2, A))?;
    world.run_if(|it| it.to != B && passes(it))?;
    assert!(world.group(C).unwrap().is_incomplete());
    Ok(world)
}

fn brings_d_no_entry(envelope: &Envelope) -> bool {
    envelope.to != D || envelope.slot().is_none()
}

/// D is to replace B. It is close enough to be promoted, though it has stored nothing.
fn world_with_four_voters() -> Result<World, Violation> {
    let mut world = world_with_c_incomplete(|_| true)?;
    world.step(Step::Replace(B))?;
    for _ in 0..4 {
        world.run_if(|it| it.to != B && brings_d_no_entry(it))?;
        world.step(Step::Poll(A))?;
    }
    Ok(world)
}

#[test]
fn a_voter_beside_an_incomplete_one_stays_until_its_successor_holds_its_data() -> Result<(), Violation> {
    let mut world = world_with_four_voters()?;
    // D fails, and C could commit B's removal if that had been proposed.
    world.step(Step::Link(A, D, Link::Down))?;
    world.run_among(&[A, C])?;
    assert_eq!(voters(&world, A), [0, 2, 1, 3]);
    world.heal()
}

#[test]
fn a_copy_is_not_cut_short_again_and_again_for_entries_that_a_fourth_voter_lacks() -> Result<(), Violation> {
    let mut world = world_with_four_voters()?;
    // B catches up. C must keep its log for D all the same, and the packets must end.
    world.step(Step::Link(A, B, Link::Up))?;
    world.run_if(brings_d_no_entry)?;
    world.heal()
}

#[test]
fn a_follower_that_has_joined_counts_as_holding_all_that_the_lineage_seals() -> Result<(), Violation> {
    let mut world = world_with_c_incomplete(|it| !carries(it, 3))?;
    // Term 2 seals the fence. C hears that its lineage is saved before it hears that the entry is.
    world.step(Step::Withdraw(A))?;
    world.step(Step::Stand(A, Term(2)))?;
    let held = world.run_if(|it| it.to != B && !carries(it, 3))?;
    world.post(held.into_iter().find(|it| it.to == C).expect("A sends the entry"));
    world.step(Step::Deliver(0))?;
    let Some(Step::Sync(C, append)) = world.next_on_disk(C) else { panic!("C is writing the entry") };
    world.step(Step::Land(C, append + 1))?;
    world.step(Step::Report(C, 1))?;
    run_with_stalled_disk(&mut world, C, |it| it.to != B)?;
    assert!(serves(&world, A));

    // Another fence waits for C, which seems to be behind the log and has no room for its copy.
    world.step(Step::Compact(A))?;
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(3, A))?;
    run_with_stalled_disk(&mut world, C, |it| it.to != B)?;
    world.heal()
}
