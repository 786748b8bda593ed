//! Runs in which a full host could leave an applied entry on one disk. The world counts the copies at every step.

use parvol_consensus::{Body, Ordering, Settings};
use parvol_model::{Envelope, HostId, Link, Setup, Sight, Step, Violation, World};
use parvol_types::{EntryId, Index, Term};

use super::full::{comes_to_serve, crash_b_and_pause_the_copy_to_c, is_no_block, world_with_room_on_c};
use super::{A, B, C, D, P, Q, carries, sectors, serves, voters};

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
    world.step(Step::PauseResyncs(A))?;
    run_with_stalled_disk(&mut world, A, |it| it.to != B && is_no_block(it))?;
    assert!(world.group(C).unwrap().is_receiving_resync() && !world.sights().contains(Sight::CutShort));

    world.run_if(|it| it.to != B && is_no_block(it))?;
    assert!(world.group(C).unwrap().is_log_only());
    world.heal()
}

#[test]
fn a_log_only_leader_keeps_the_entries_before_a_damaged_one() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    // C becomes log-only, and holds the second copies of slots 2 and 3.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    world.run_among(&[A])?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    world.step(Step::BreakResyncs(C))?;
    world.step(Step::BreakResyncs(A))?;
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

    // A cannot be readmitted before B has joined, and only A can bring B up to date.
    world.step(Step::StartUntrusted(A))?;
    world.elect(C, 4, &[A, B, C])?;
    world.heal()
}

/// B holds slots 1 and 2 and is cut off. C has become log-only for a fence in slot 3, which it is sent if that `passes`.
fn world_with_c_log_only(passes: impl Fn(&Envelope) -> bool) -> Result<World, Violation> {
    let mut world = world_with_room_on_c(1)?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(2, A))?;
    world.run_if(|it| it.to != B && passes(it))?;
    assert!(world.group(C).unwrap().is_log_only());
    Ok(world)
}

fn brings_d_no_entry(envelope: &Envelope) -> bool {
    envelope.to != D || envelope.slot().is_none()
}

/// D is to replace B. It is close enough to be promoted, though it has stored nothing.
fn world_with_four_voters() -> Result<World, Violation> {
    let mut world = world_with_c_log_only(|_| true)?;
    world.step(Step::Replace(B))?;
    for _ in 0..4 {
        world.run_if(|it| it.to != B && brings_d_no_entry(it))?;
        world.step(Step::Poll(A))?;
    }
    Ok(world)
}

#[test]
fn a_voter_beside_a_log_only_one_stays_until_its_successor_holds_its_data() -> Result<(), Violation> {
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
fn a_follower_that_has_joined_counts_as_holding_all_that_the_term_history_seals() -> Result<(), Violation> {
    let mut world = world_with_c_log_only(|it| !carries(it, 3))?;
    // Term 2 seals the fence. C hears that its term history is saved before it hears that the entry is.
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

#[test]
fn what_a_joining_follower_has_applied_but_not_synced_is_no_second_copy() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    // A and C commit slot 1, which B is still writing. A and B commit slot 2.
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    run_with_stalled_disk(&mut world, B, |it| it.to != C || !carries(it, 2))?;
    let Some(Step::Sync(B, first)) = world.next_on_disk(B) else { panic!("B is writing slot 1") };
    world.step(Step::Sync(B, first + 1))?;
    run_with_stalled_disk(&mut world, B, |it| it.to != C)?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));

    // Slot 3 tells B of those commits, so it applies both. Only A has slot 4.
    world.write(A, Q)?;
    run_with_stalled_disk(&mut world, B, |it| it.to != C)?;
    assert_eq!(world.group(B).unwrap().checkpoint().index, Index(2));
    world.write(A, Q)?;
    run_with_stalled_disk(&mut world, B, |_| false)?;
    world.step(Step::Compact(A))?;

    // A wins term 2 with C's vote. B hears only the offer, and answers that it has applied slot 2.
    world.step(Step::Withdraw(A))?;
    run_with_stalled_disk(&mut world, B, |_| false)?;
    world.step(Step::Stand(A, Term(2)))?;
    run_with_stalled_disk(&mut world, B, |it| match it.body() {
        Some(Body::RequestVote(_)) => it.to == C,
        Some(body) => matches!(body, Body::Vote(_) | Body::NewTerm(_) | Body::Ack(_)),
        None => false,
    })?;

    // B crashes without slot 1. C has no room for its copy, and must keep what it has.
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    world.heal()
}

#[test]
fn a_leader_that_is_being_removed_is_no_second_copy() -> Result<(), Violation> {
    let settings = Settings { window: 4, ..Settings::new(Q.end(), Ordering::Parallel) };
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;

    // D is to replace B. Slot 2 promotes it, and two writes follow before that is committed.
    world.step(Step::Replace(B))?;
    let promotion = world.run_if(|it| !carries(it, 2))?;
    let writes = [world.write(A, P)?, world.write(A, Q)?];
    let mut held = world.run_if(|_| false)?;
    promotion.into_iter().for_each(|it| world.post(it));
    world.drain()?;
    assert_eq!(voters(&world, A), [0, 2, 1, 3]);

    // A, B and D commit slot 4. A and C commit slot 3, while C seems to be down, so B is not removed yet.
    world.step(Step::Link(A, C, Link::Down))?;
    for (to, slot) in [(B, 3), (B, 4), (D, 4), (C, 3)] {
        let at = held.iter().position(|it| it.to == to && carries(it, slot)).expect("A has sent it");
        world.post(held.remove(at));
        world.run_if(|it| it.slot().is_none() || it.to == to && carries(it, slot))?;
    }
    assert!(writes.into_iter().all(|id| world.is_answered(id)));
    for _ in 0..2 {
        world.step(Step::Timeout(A))?;
        world.run_if(|it| it.slot().is_none())?;
    }
    assert_eq!(world.group(B).unwrap().checkpoint().index, Index(4));

    // Slot 5 removes B.
    world.step(Step::Link(A, C, Link::Up))?;
    world.run_if(|it| it.slot().is_none() || carries(it, 5))?;

    // B wins term 2 with the votes of C and D, who supply its own removal. D then fails.
    world.step(Step::Stand(B, Term(2)))?;
    world.run_if(|it| it.to != A && it.slot().is_none() && it.body().is_some())?;
    assert!(world.group(B).unwrap().is_leader());
    world.step(Step::Crash(D))?;
    world.step(Step::Link(B, D, Link::Down))?;

    // C has no room for its copy. If it gives up slot 3, A is the only member that has it.
    for _ in 0..4 {
        world.step(Step::Compact(B))?;
        world.step(Step::BreakResyncs(B))?;
        world.step(Step::Timeout(B))?;
        let copy = world.run_if(|it| it.to != D && it.body().is_some() && (it.to != C || !carries(it, 4)))?;
        world.step(Step::PauseResyncs(B))?;
        copy.into_iter().filter(|it| it.body().is_none()).for_each(|it| world.post(it));
        world.run_if(|it| it.to != D && is_no_block(it) && (it.to != C || !carries(it, 4)))?;
    }
    world.heal()
}

#[test]
fn a_late_ack_from_before_a_restart_does_not_hide_what_a_follower_holds() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    let late = world.run_if(|it| it.from != C)?.pop().expect("C has acknowledged slot 1");
    // Only C stores slot 2, and only B stores slot 3.
    let second = world.write(A, P)?;
    world.run_among(&[A, C])?;
    let third = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(second) && world.is_answered(third));

    // C restarts, and a fence waits for it. Its copy is rightly not cut short.
    for step in [Step::Crash(C), Step::Start(C), Step::Announce(C), Step::Compact(A)] {
        world.step(step)?;
    }
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(3, A))?;
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert!(world.group(C).unwrap().is_receiving_resync() && !world.sights().contains(Sight::CutShort));

    world.post(late);
    world.run_if(|it| it.to != B && is_no_block(it))?;
    world.heal()
}

#[test]
fn two_of_four_voters_are_not_cut_short_one_right_after_the_other() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.step(Step::Replace(B))?;
    world.run_among(&[A, B, C])?;
    // A and C commit slot 2, and A and B commit slot 3. D is sent all but slot 3, and is promoted.
    let first = world.write(A, P)?;
    world.run_among(&[A, C])?;
    let second = world.write(A, Q)?;
    world.run_among(&[A, B])?;
    assert!(world.is_answered(first) && world.is_answered(second));
    world.step(Step::Timeout(A))?;
    world.run_if(|it| it.to != B && !carries(it, 3))?;
    assert_eq!(world.group(A).unwrap().latest_members().voters.len(), 4);

    // B fails, and neither C nor D has room for its copy. The end of D's copy reaches A before D's ack does.
    world.step(Step::Crash(B))?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.step(Step::Compact(A))?;
    world.run_if(|it| it.to != B && is_no_block(it))?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(|it| it.to != B && is_no_block(it))?;
    world.heal()
}

#[test]
fn a_log_only_leader_gives_way_when_its_seal_needs_a_copy() -> Result<(), Violation> {
    let mut world = world_with_four_voters()?;
    // B catches up, and D still lacks what C has released. Only A fails.
    world.step(Step::Link(A, B, Link::Up))?;
    world.run_if(brings_d_no_entry)?;
    world.step(Step::Crash(A))?;
    [B, C, D].into_iter().try_for_each(|at| world.step(Step::Link(at, A, Link::Down)))?;
    world.run_if(|_| false)?;
    world.elect(C, 2, &[B, C, D])?;
    assert!(comes_to_serve(&mut world, &[B, C, D])?, "C leads for ever, although B could send D its copy");
    Ok(())
}

/// All three have applied slot 1. A and B commit slot 2, which A releases and B finds damaged.
fn world_with_a_damaged_second_copy() -> Result<World, Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    world.drain()?;
    world.write(A, Q)?;
    world.run_among(&[A, B])?;
    world.step(Step::Compact(A))?;
    world.step(Step::Rot(B, EntryId { index: Index(2), term: Term(1) }))?;
    world.step(Step::Scrub(B))?;
    Ok(world)
}

/// A fence in slot 3 waits for the followers, and A takes them to have no room for their copies.
fn pause_the_copies_that_a_fence_waits_for(world: &mut World) -> Result<(), Violation> {
    let passes = |it: &Envelope| is_no_block(it) && !carries(it, 3);
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(2, A))?;
    world.step(Step::BreakResyncs(A))?;
    world.run_if(passes)?;
    assert!(world.group(B).unwrap().is_receiving_resync());
    world.step(Step::PauseResyncs(A))?;
    world.run_if(passes).map(drop)
}

#[test]
fn two_followers_are_not_cut_short_each_on_the_strength_of_the_other() -> Result<(), Violation> {
    let mut world = world_with_a_damaged_second_copy()?;
    pause_the_copies_that_a_fence_waits_for(&mut world)?;
    assert!(!world.group(B).unwrap().is_log_only(), "the blocks of A are the only ones left");
    world.heal()
}

#[test]
fn after_a_refusal_the_leader_goes_on_with_a_whole_copy() -> Result<(), Violation> {
    let mut world = world_with_a_damaged_second_copy()?;
    world.step(Step::Crash(C))?;
    world.step(Step::Link(A, C, Link::Down))?;
    pause_the_copies_that_a_fence_waits_for(&mut world)?;
    assert!(world.sights().contains(Sight::CutRefused));

    // B's acks still leave out the damaged entry, and B still seems to have no room.
    world.step(Step::PauseResyncs(A))?;
    assert!(world.network().all(|it| it.body().is_some()), "A asks again");
    assert!(world.group(B).unwrap().is_receiving_resync());
    world.heal()
}

#[test]
fn a_rolled_back_follower_is_not_cut_short_while_the_other_lacks_what_it_forgot() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    world.write(A, P)?;
    world.drain()?;
    // A and B commit slot 2, which A releases and B forgets.
    world.step(Step::Backup(B))?;
    world.write(A, Q)?;
    world.run_among(&[A, B])?;
    for step in [Step::Compact(A), Step::Restore(B), Step::StartUntrusted(B), Step::Announce(B)] {
        world.step(step)?;
    }
    pause_the_copies_that_a_fence_waits_for(&mut world)?;
    assert!(!world.group(B).unwrap().is_log_only(), "B could vote again, although only A has slot 2");
    world.heal()
}

#[test]
fn a_rolled_back_follower_is_not_cut_short_on_the_strength_of_a_silent_voter() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    [A, C].into_iter().try_for_each(|at| world.step(Step::Backup(at)))?;
    // As the leader of term 2, B learns that all three hold slot 1.
    world.elect(B, 2, &[A, B, C])?;
    world.write(B, P)?;
    world.drain()?;
    [A, B].into_iter().try_for_each(|at| world.step(Step::Compact(at)))?;

    // C is rolled back. A cannot be readmitted before C has joined, so it cuts C's copy short. B is not told.
    for step in [Step::Restore(C), Step::StartUntrusted(C), Step::Crash(A), Step::StartUntrusted(A)] {
        world.step(step)?;
    }
    world.step(Step::Stand(A, Term(3)))?;
    world.run_if(|it| !carries(it, 1))?;
    world.step(Step::Compact(A))?;
    world.run_if(is_no_block)?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(is_no_block)?;
    assert!(world.group(C).is_some_and(|group| group.is_log_only() && !group.is_untrusted()));

    // A is rolled back in its turn. C votes for B, and then falls silent.
    for step in [Step::Restore(A), Step::StartUntrusted(A), Step::Stand(B, Term(4))] {
        world.step(step)?;
    }
    let passes =
        |it: &Envelope| is_no_block(it) && (it.to != C || matches!(it.body(), Some(Body::RequestVote(_))));
    world.run_if(passes)?;
    assert!(world.group(A).unwrap().is_receiving_resync());
    world.step(Step::PauseResyncs(B))?;
    world.run_if(passes)?;
    assert!(!world.group(A).unwrap().is_log_only(), "the blocks of B are the only ones left");
    world.heal()
}

/// B wins the next term while one voter is down. The other needs a copy, and has no room for it.
fn elect_b_beside_a_full_voter(world: &mut World, full: HostId, down: HostId) -> Result<(), Violation> {
    world.step(Step::Crash(down))?;
    world.step(Step::Compact(B))?;
    world.step(Step::Stand(B, Term(3)))?;
    let copy = world.run_if(|it| it.to != down && it.body().is_some())?;
    world.step(Step::PauseResyncs(B))?;
    copy.into_iter().filter(|it| it.to == full).for_each(|envelope| world.post(envelope));
    world.run_if(|it| it.to != down && is_no_block(it)).map(drop)
}

#[test]
fn a_follower_learns_and_saves_what_its_leader_synced_last() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    // B and C commit slot 1 while A is still writing it. A and B commit slot 2, and B saves both.
    world.write(A, P)?;
    world.write(A, Q)?;
    let Some(Step::Sync(A, first)) = world.next_on_disk(A) else { panic!("A is writing slot 1") };
    world.step(Step::Sync(A, first + 1))?;
    let is_all_but_slot_2 = |it: &Envelope| it.to != C || !carries(it, 2);
    for _ in 0..4 {
        run_with_stalled_disk(&mut world, A, is_all_but_slot_2)?;
        world.step(Step::Timeout(A))?;
    }
    run_with_stalled_disk(&mut world, A, is_all_but_slot_2)?;
    assert_eq!(world.group(B).unwrap().checkpoint().index, Index(2));

    // A's write ends, and nothing else happens for a while.
    for _ in 0..4 {
        world.run_if(is_all_but_slot_2)?;
        world.step(Step::Timeout(A))?;
    }
    world.run_if(is_all_but_slot_2)?;
    world.flush(B)?;
    world.step(Step::Crash(B))?;
    world.step(Step::Start(B))?;
    elect_b_beside_a_full_voter(&mut world, C, A)?;
    assert!(serves(&world, B));
    world.heal()
}

#[test]
fn a_follower_learns_what_the_other_one_holds_while_their_leader_lags() -> Result<(), Violation> {
    let mut world = world_with_room_on_c(9)?;
    // A syncs slot 1 and no more. B and C go on to slot 3.
    world.write(A, P)?;
    world.drain()?;
    for page in [Q, P] {
        world.write(A, page)?;
        run_with_stalled_disk(&mut world, A, |_| true)?;
    }
    world.step(Step::Crash(A))?;
    world.step(Step::Start(A))?;
    elect_b_beside_a_full_voter(&mut world, A, C)?;
    assert!(serves(&world, B));
    world.heal()
}

#[test]
fn writes_do_not_outrun_a_full_follower_that_holds_the_only_second_copy_of_one() -> Result<(), Violation> {
    let settings = Settings::new(sectors(0, 5).end(), Ordering::Parallel);
    let capacities = [None, None, Some(1), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    // B never gets slot 1, which fills C. The owner keeps asking for more.
    let is_not_slot_1_for_b = |it: &Envelope| it.to != B || !carries(it, 1);
    for sector in 0..5 {
        let write = world.write(A, sectors(sector, 1))?;
        for _ in 0..8 {
            world.run_if(is_not_slot_1_for_b)?;
            world.step(Step::Timeout(A))?;
            world.step(Step::Submit(write, A))?;
        }
    }
    world.step(Step::Crash(B))?;
    [A, C].into_iter().try_for_each(|at| world.step(Step::Link(at, B, Link::Down)))?;
    world.step(Step::Withdraw(A))?;
    assert!(comes_to_serve(&mut world, &[A, C])?);
    world.heal()
}
