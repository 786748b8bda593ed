//! Restores, and the conditions under which an owner may vouch. Each run must pass as it is, and must break a
//! promise once its condition is removed.

use parvol_consensus::{Ordering, Settings};
use parvol_model::{Envelope, Job, Link, Packet, RequestId, Setup, Sight, Step, Violation, World};
use parvol_types::{Epoch, Range, Term, TimelineId};

use super::full::{crash_b_and_pause_the_copy_to_c, is_no_block};
use super::{A, B, C, D, P, Q, serves, voters};

pub(super) type Run = Result<(), Violation>;

pub(super) const FIRST: Epoch = Epoch::new(1);
pub(super) const SECOND: Epoch = Epoch::new(2);
/// The second host that joins.
const E: usize = D + 1;
const BOTH: Range = Range::new(0, Q.end());

/// Makes a test of a run, given the fault that removes its condition and the promise that then breaks.
macro_rules! guards {
    ($fault:ident $(and $also:ident)?, $promise:ident, $(at $level:expr,)? fn $name:ident($world:ident) $body:block) => {
        #[test]
        fn $name() -> Run {
            let run = |mut $world: World| -> Run {
                $body
                $world.heal_or_name_a_fork()?;
                let has_seen = |sight| $world.sights().contains(sight);
                assert!(has_seen(parvol_model::Sight::Fork) || !has_seen(parvol_model::Sight::SetAside));
                Ok(())
            };
            #[cfg(feature = "planted-faults")]
            {
                let planted = attached(|setup| {
                    (setup.settings.planted, setup.black_box) = (Some(parvol_consensus::Fault::$fault), true);
                    // That check stands behind the other rules.
                    setup.settings.also_planted = &[parvol_consensus::Fault::TrustOrdinaryElections $(, parvol_consensus::Fault::$also)?];
                    $(setup.settings.level = $level;)?
                });
                let violation = run(planted?).expect_err("the fault escaped");
                assert_eq!(violation.promise, parvol_model::Promise::$promise, "{violation}");
            }
            run(attached(|_setup| { $(_setup.settings.level = $level;)? })?)
        }
    };
}
pub(super) use guards;

/// A leads term 1, and has given the first owner its status.
pub(super) fn attached(adjust: impl Fn(&mut Setup)) -> Result<World, Violation> {
    let settings = Settings { window: 4, ..Settings::new(Q.end(), Ordering::Parallel) };
    let mut setup = Setup { chunks: 1, settings, black_box: false, capacities: [None; 5] };
    adjust(&mut setup);
    let mut world = World::new(setup);
    world.distrust_every_start();
    world.elect(A, 1, &[A, B, C])?;
    then(&mut world, &[Step::Check(FIRST, A)], &[A, B, C])?;
    Ok(world)
}

/// Takes the steps, and runs until all is calm among these hosts.
pub(super) fn then(world: &mut World, steps: &[Step], among: &[usize]) -> Run {
    steps.iter().try_for_each(|&step| world.step(step))?;
    world.run_among(among)
}

pub(super) fn write(world: &mut World, at: usize, range: Range, among: &[usize]) -> Run {
    world.write(at, range)?;
    world.run_among(among)
}

/// The first owner's request with this number reaches A, and its answer is lost.
pub(super) fn write_unheard(world: &mut World, id: RequestId, range: Range, among: &[usize]) -> Run {
    then(world, &[Step::Issue(FIRST, Job::Write(range)), Step::SubmitUnheard(id, A)], among)
}

pub(super) fn restore(world: &mut World, at: usize) -> Run {
    then(world, &[Step::Restore(at), Step::Start(at)], &[])
}

pub(super) fn restart(world: &mut World, at: usize) -> Run {
    then(world, &[Step::Crash(at), Step::Start(at)], &[])
}

/// An owner makes a vouch for these hosts if it may, and does not send it yet.
pub(super) fn prepare_vouch(world: &mut World, owner: Epoch, hosts: &[usize]) -> Run {
    hosts.iter().try_for_each(|&at| world.step(Step::Identify(owner, at)))?;
    world.step(Step::AskManager(owner, 0))
}

/// The latest vouch, if there is one, reaches these hosts. They elect a leader if they can.
pub(super) fn elect_among(world: &mut World, hosts: &[usize]) -> Run {
    elect_with(world, world.vouches().len().checked_sub(1), hosts)
}

fn elect_with(world: &mut World, vouch: Option<usize>, hosts: &[usize]) -> Run {
    for &at in hosts {
        vouch.map_or(Ok(()), |n| world.step(Step::Vouch(n, at)))?;
        world.step(Step::Wake(at))?;
    }
    world.run_among(hosts)?;
    hosts.repeat(3).into_iter().try_for_each(|at| then(world, &[Step::Timeout(at)], hosts))
}

pub(super) fn vouch(world: &mut World, owner: Epoch, hosts: &[usize]) -> Run {
    prepare_vouch(world, owner, hosts)?;
    elect_among(world, hosts)
}

/// The metadata forgets the floor of a vouch, which would protect the next owner even if the vouch were wrong.
fn forget_floor(world: &mut World, vouch: impl FnOnce(&mut World) -> Run) -> Run {
    world.step(Step::BackUpMetadata)?;
    vouch(world)?;
    world.step(Step::RestoreMetadata)
}

/// An owner reads everything from whichever of these hosts will answer.
pub(super) fn read(world: &mut World, owner: Epoch, hosts: &[usize]) -> Run {
    hosts.iter().try_for_each(|&at| then(world, &[Step::Read(owner, BOTH, at)], hosts))
}

/// A's last entries are checkpointed on these hosts.
pub(super) fn settle(world: &mut World, hosts: &[usize]) -> Run {
    (0..3).try_for_each(|_| then(world, &[Step::Timeout(A)], hosts))?;
    hosts.iter().try_for_each(|&at| world.flush(at))
}

/// The members go from A, B and C to A, B and D.
fn replace_c(world: &mut World, among: &[usize]) -> Run {
    then(world, &[Step::Replace(C)], among)?;
    assert_eq!(voters(world, A), [0, 1, 3]);
    Ok(())
}

#[test]
fn two_serve_without_the_third_whether_one_or_both_have_restarted() -> Run {
    for (dead, pair) in [(A, [B, C]), (B, [A, C]), (C, [A, B])] {
        for restarted in [&pair[..1], &pair[1..], &pair] {
            let mut world = attached(|_| {})?;
            write(&mut world, A, P, &[A, B])?;
            write(&mut world, A, Q, &[A, C])?;
            write(&mut world, A, P, &[A])?;
            world.try_two_faults(dead, restarted)?;
            assert!(world.sights().contains(Sight::OutlastedTwoFaults));
        }
    }
    Ok(())
}

#[test]
fn a_dead_leader_that_returns_with_orphans_keeps_its_blocks() -> Run {
    let mut world = attached(|_| {})?;
    write(&mut world, A, P, &[A, B, C])?;
    write(&mut world, A, Q, &[A])?;
    world.flush(A)?;
    world.step(Step::Crash(A))?;
    restart(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    assert!(serves(&world, B) || serves(&world, C));
    world.heal()?;
    assert!(world.sights().contains(Sight::Orphan) && !world.sights().contains(Sight::Reset));
    Ok(())
}

/// Bug 292. Its leader could be log-only, and then unable to reset it.
#[test]
fn one_whose_orphan_was_dropped_before_the_vouch_is_not() -> Run {
    let mut world = attached(|_| {})?;
    write(&mut world, A, P, &[A])?;
    world.write(A, Q)?;
    world.run_if(|envelope| envelope.slot().is_none_or(|slot| slot.0 == 2))?;
    world.flush(A)?;
    world.step(Step::Crash(A))?;
    world.elect(B, 2, &[B, C])?;
    write(&mut world, B, Q, &[B, C])?;
    world.step(Step::Crash(B))?;
    world.step(Step::Start(A))?;
    vouch(&mut world, FIRST, &[A, C])?;
    assert!(serves(&world, C));
    world.heal()?;
    assert!(!world.sights().contains(Sight::Reset));
    Ok(())
}

#[test]
fn a_leaving_voter_counts_while_its_successor_is_far_behind() -> Run {
    let mut world = attached(|_| {})?;
    [P, Q].into_iter().try_for_each(|page| write(&mut world, A, page, &[A, B, C]))?;
    then(&mut world, &[Step::Replace(C)], &[A, B, C])?;
    settle(&mut world, &[A, B, C])?;
    world.try_two_faults(A, &[B])?;
    assert!(world.sights().contains(Sight::OutlastedTwoFaults));
    Ok(())
}

/// Bug 137.
#[test]
fn two_serve_at_any_stage_of_a_move() -> Run {
    for last_slot in 0..3 {
        let mut world = attached(|_| {})?;
        world.step(Step::Replace(C))?;
        world.run_if(|envelope| envelope.slot().is_none_or(|slot| slot.0 <= last_slot))?;
        world.step(Step::Crash(A))?;
        [B, C, D].into_iter().try_for_each(|at| restart(&mut world, at))?;
        vouch(&mut world, FIRST, &[B, C, D])?;
        assert!([B, C, D].iter().any(|&at| serves(&world, at)), "stalled after slot {last_slot}");
        world.heal()?;
    }
    Ok(())
}

/// D has replaced C, and B and D hold that in their logs only. A dies, the target changes again, and the others restart.
fn vouch_between_moves(retarget: impl FnOnce(&mut World) -> Run) -> Result<bool, Violation> {
    let mut world = attached(|_| {})?;
    replace_c(&mut world, &[A, B, C, D])?;
    world.step(Step::Crash(A))?;
    retarget(&mut world)?;
    [B, D].into_iter().try_for_each(|at| restart(&mut world, at))?;
    assert!([B, D].iter().all(|&at| voters(&world, at).contains(&2)), "the move is applied");
    vouch(&mut world, FIRST, &[B, D])?;
    let has_served = serves(&world, B) || serves(&world, D);
    world.heal().map(|()| has_served)
}

/// Bug 200.
#[test]
fn two_serve_although_a_crash_has_unapplied_their_last_move() -> Run {
    assert!(vouch_between_moves(|world| world.step(Step::Replace(A)))?);
    Ok(())
}

/// If C's removal was dropped, this target sends D back to learning, and A and C are a majority.
#[test]
fn they_wait_if_the_next_target_takes_the_removed_voter_back() -> Run {
    assert!(!vouch_between_moves(|world| world.set_target(&[B, C, D]))?);
    Ok(())
}

/// Bug 157. No leader logs the second target, and the voters have any part of the first move.
#[test]
fn two_serve_although_the_target_has_changed_again() -> Run {
    for second in [Step::Replace(D), Step::Reinstate(D), Step::Replace(A)] {
        for last_slot in 0..3 {
            let mut world = attached(|_| {})?;
            world.step(Step::Replace(C))?;
            world.run_if(|envelope| envelope.slot().is_none_or(|slot| slot.0 <= last_slot))?;
            then(&mut world, &[Step::Crash(A), second], &[])?;
            let hosts = if second == Step::Reinstate(D) { &[B, C, D][..] } else { &[B, C, D, E] };
            hosts.iter().try_for_each(|&at| restart(&mut world, at))?;
            vouch(&mut world, FIRST, hosts)?;
            assert!(
                hosts.iter().any(|&at| serves(&world, at)),
                "stalled after slot {last_slot} and {second:?}"
            );
            world.heal()?;
        }
    }
    Ok(())
}

/// Bug 293.
#[test]
fn two_serve_although_their_leader_had_told_the_owner_of_a_target_that_it_never_logged() -> Run {
    let mut world = attached(|_| {})?;
    // The window is full, so the leader cannot log the target.
    (0..4).try_for_each(|_| write(&mut world, A, P, &[A]))?;
    [Step::Replace(A), Step::Check(FIRST, A)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|envelope| envelope.slot().is_none())?;
    world.step(Step::Crash(A))?;
    restart(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    assert!(serves(&world, B) || serves(&world, C));
    world.heal()
}

/// Bug 201.
#[test]
fn two_serve_although_the_learner_has_a_longer_log() -> Run {
    let mut world = attached(|_| {})?;
    world.step(Step::Replace(C))?;
    // D gets the write in slot 2, and nobody gets its promotion.
    world.write(A, P)?;
    world.run_if(|it| it.slot().is_none_or(|slot| slot.0 <= if it.to == D { 2 } else { 1 }))?;
    assert_eq!([B, C, D].map(|at| world.group(at).unwrap().held_slots().end.0), [2, 2, 3]);
    world.step(Step::Crash(A))?;
    restart(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C, D])?;
    assert!(serves(&world, B) || serves(&world, C) || serves(&world, D));
    world.heal()
}

/// Bug 125.
#[test]
fn an_untrusted_replica_counts_although_the_third_voter_cannot_join() -> Run {
    let mut world = attached(|_| {})?;
    write(&mut world, A, P, &[A, B])?;
    restart(&mut world, B)?;
    let fits = |envelope: &Envelope| envelope.to != C || envelope.slot().is_none();
    world.step(Step::Withdraw(A))?;
    world.run_if(fits)?;
    assert!(![A, B, C].iter().any(|&at| serves(&world, at)));
    world.vouch_for(&[A, B, C])?;
    for at in [A, B, C].repeat(2) {
        world.run_if(fits)?;
        world.step(Step::Timeout(at))?;
    }
    assert!(serves(&world, A) || serves(&world, B));
    world.heal()
}

/// Bug 1307. C has no room for the copy that it needs to join, and no entry waits for it.
#[test]
fn a_read_has_the_copy_to_a_vouched_voter_cut_short() -> Run {
    let mut world = attached(|setup| setup.capacities[C] = Some(1))?;
    [P, Q].into_iter().try_for_each(|page| write(&mut world, A, page, &[A, B]).map(drop))?;
    then(&mut world, &[Step::Compact(A), Step::Compact(B), Step::Shrink(C)], &[A, B])?;
    restart(&mut world, C)?;
    world.vouch_for(&[A, B, C])?;
    world.run_if(is_no_block)?;
    assert!(serves(&world, A));
    crash_b_and_pause_the_copy_to_c(&mut world)?;
    assert!(world.group(C).unwrap().is_untrusted(), "it gave up its blocks before it was needed");
    world.step(Step::Read(FIRST, P, A))?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(is_no_block)?;
    assert!(!world.group(C).unwrap().is_untrusted(), "the read waits");
    world.heal()
}

/// Bug 1700. B gives up its blocks on the strength of C, which is then restored. A hears of neither.
#[test]
fn a_restored_voter_that_is_vouched_for_keeps_its_blocks_beside_a_silent_one() -> Run {
    let mut world = attached(|setup| setup.capacities[B..=C].fill(Some(9)))?;
    write(&mut world, A, P, &[A, B, C])?;
    then(&mut world, &[Step::Timeout(A), Step::Timeout(A)], &[A, B, C])?;
    world.step(Step::Backup(C))?;
    write(&mut world, A, Q, &[A, C])?;
    then(&mut world, &[Step::Timeout(A), Step::Timeout(A)], &[A, C])?;
    then(&mut world, &[Step::Compact(A), Step::Compact(C), Step::Withdraw(A)], &[])?;

    world.step(Step::Link(C, A, Link::Down))?;
    world.step(Step::Stand(C, Term(2)))?;
    pause_the_copy(&mut world, C, B)?;
    assert!(world.group(B).unwrap().is_log_only());

    restore(&mut world, C)?;
    world.step(Step::Link(A, B, Link::Down))?;
    world.vouch_for(&[A, C])?;
    pause_the_copy(&mut world, A, C)?;
    assert!(!world.group(C).unwrap().is_log_only(), "the blocks of A are the only ones left");
    world.heal()
}

/// Only these two hosts hear each other. The leader begins a copy, and finds no room for it.
fn pause_the_copy(world: &mut World, leader: usize, follower: usize) -> Run {
    let passes =
        |it: &Envelope| is_no_block(it) && [it.from, it.to].iter().all(|at| [leader, follower].contains(at));
    for _ in 0..8 {
        world.run_if(passes)?;
        if !world.group(follower).unwrap().is_receiving_resync() {
            world.step(Step::Timeout(leader))?;
        }
    }
    assert!(world.group(follower).unwrap().is_receiving_resync());
    world.step(Step::PauseResyncs(leader))?;
    world.run_if(passes).map(drop)
}

// Bug 44: the node has moved to a copy of its disk, and then the old machine starts again.
guards!(UntrustedVotes, Fresh, fn the_machine_that_a_node_has_left_does_not_count(world) {
    then(&mut world, &[Step::Backup(B), Step::SwapDisks(B), Step::Start(B), Step::Announce(B)], &[A, B, C])?;
    write(&mut world, A, P, &[A, B])?;
    then(&mut world, &[Step::SwapDisks(B), Step::Start(B)], &[])?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 1, &[B, C])?;
});

/// The second owner puts its fence, the request with this number, to these hosts, and reads.
pub(super) fn take_over(world: &mut World, fence: RequestId, hosts: &[usize]) -> Run {
    world.step(Step::TakeOver)?;
    hosts.iter().try_for_each(|&at| then(world, &[Step::Submit(fence, at)], hosts))?;
    read(world, SECOND, hosts)
}

// Bug 45.
guards!(UntrustedVotes, Fresh, fn a_disk_that_is_restored_with_the_metadata_does_not_count(world) {
    then(&mut world, &[Step::Backup(B), Step::BackUpMetadata], &[])?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::RestoreMetadata)?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 1, &[B, C])?;
});

// Bug 47.
guards!(UntrustedVotes, Fresh, fn a_disk_that_is_restored_with_its_memory_does_not_count(world) {
    world.step(Step::Snapshot(B))?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::Resume(B))?;
    elect_among(&mut world, &[B, C])?;
    world.step(Step::Start(B))?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 1, &[B, C])?;
});

// Bug 65: D is the disk that has replaced B's, and then the old one is put back as it was.
guards!(UntrustedVotes, Fresh, fn a_replaced_disk_that_is_put_back_does_not_count(world) {
    then(&mut world, &[Step::Crash(B), Step::ReplaceDisk(B)], &[A, C])?;
    world.step(Step::Timeout(A))?;
    world.run_among(&[A, D])?;
    then(&mut world, &[Step::Waive(A, D), Step::Waive(D, D)], &[A, D])?;
    write(&mut world, A, P, &[A, D])?;
    assert!(world.is_answered(0));
    world.step(Step::Start(B))?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 1, &[B, C])?;
});

guards!(VouchWithoutAcked, Fresh, fn a_pair_that_lacks_an_acknowledged_write_waits(world) {
    world.step(Step::Backup(B))?;
    write(&mut world, A, P, &[A, B])?;
    write(&mut world, A, Q, &[A, C])?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 2, &[B, C])?;
});

guards!(VouchWithoutHeard, Final, fn a_pair_on_an_earlier_term_history_waits(world) {
    // C alone has a write and the second owner's fence.
    then(&mut world, &[Step::Backup(B), Step::Backup(A)], &[])?;
    world.write(A, P)?;
    [Step::TakeOver, Step::Submit(1, A)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|envelope| envelope.to == C)?;
    // A loses them, as if it had crashed before their sync, and the second owner finds the write absent.
    then(&mut world, &[Step::Restore(A), Step::Start(A), Step::Trust(A)], &[])?;
    world.elect(B, 2, &[A, B])?;
    then(&mut world, &[Step::Submit(1, B)], &[A, B])?;
    then(&mut world, &[Step::Check(SECOND, B), Step::Read(SECOND, P, B)], &[A, B])?;
    restore(&mut world, B)?;
    vouch(&mut world, SECOND, &[B, C])?;
    read(&mut world, SECOND, &[B, C])?;
});

guards!(VouchDespiteLaterFence, OneWriter, fn a_fence_beyond_a_hole_voids_a_vouch(world) {
    world.step(Step::Backup(B))?;
    write_unheard(&mut world, 0, P, &[A, B])?;
    restore(&mut world, B)?;
    forget_floor(&mut world, |world| prepare_vouch(world, FIRST, &[B, C]))?;
    then(&mut world, &[Step::TakeOver, Step::Submit(1, A)], &[A, C])?;
    assert!(world.is_answered(1));
    elect_among(&mut world, &[B, C])?;
    read(&mut world, FIRST, &[B, C])?;
});

guards!(VouchWithoutJump, Final, fn a_vouched_leader_outranks_one_that_a_forgotten_vote_elected(world) {
    then(&mut world, &[Step::Backup(B), Step::Withdraw(A)], &[])?;
    world.elect(A, 9, &[A, B])?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    write_at_either(&mut world, 0, &[B, C])?;
    then(&mut world, &[Step::Announce(C)], &[A, C])?;
    take_over(&mut world, 1, &[A, C])?;
});

/// The latest owner's request with this number, a write, is put to each of these hosts.
pub(super) fn write_at_either(world: &mut World, id: RequestId, hosts: &[usize; 2]) -> Run {
    world.write(hosts[0], P)?;
    then(world, &[Step::Submit(id, hosts[1])], hosts)
}

guards!(VouchWithoutFloor, Fresh, fn an_answer_that_comes_after_the_vouch_does_not_count(world) {
    world.step(Step::Backup(B))?;
    write_unheard(&mut world, 0, P, &[A, B])?;
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    world.step(Step::SubmitLate(0, A))?;
    take_over(&mut world, 1, &[B, C])?;
});

/// The second owner attaches through A and B, and B forgets it.
fn forget_a_takeover(world: &mut World) -> Run {
    then(world, &[Step::Backup(B), Step::BackUpMetadata], &[])?;
    take_over(world, 0, &[A, B])?;
    restore(world, B)
}

guards!(VouchWithoutEpoch, OneWriter, fn a_fenced_owner_cannot_vouch(world) {
    forget_a_takeover(&mut world)?;
    vouch(&mut world, FIRST, &[B, C])?;
    read(&mut world, FIRST, &[B, C])?;
});

guards!(VouchUnarmed, OneWriter, fn nor_can_it_with_a_manager_that_has_forgotten_the_takeover(world) {
    forget_a_takeover(&mut world)?;
    world.step(Step::RestoreMetadata)?;
    vouch(&mut world, FIRST, &[B, C])?;
    read(&mut world, FIRST, &[B, C])?;
});

/// B has forgotten that C was replaced, and C never heard. If they served, A and D would miss their write.
fn vouch_for_the_old_members(world: &mut World) -> Run {
    restore(world, B)?;
    forget_floor(world, |world| vouch(world, FIRST, &[B, C]))?;
    write_at_either(world, 0, &[B, C])?;
    take_over(world, 1, &[A, D])
}

guards!(VouchOutsideTarget, Fresh, fn a_voter_that_may_have_been_removed_does_not_count(world) {
    world.step(Step::Backup(B))?;
    then(&mut world, &[Step::Replace(C)], &[A, B, C])?;
    then(&mut world, &[Step::Timeout(A)], &[A, B, D])?;
    assert_eq!(voters(&world, A), [0, 1, 3]);
    // The owner reaches D too, and the other two do not.
    world.step(Step::Identify(FIRST, D))?;
    vouch_for_the_old_members(&mut world)?;
});

/// A and B finish a move while D is a little behind, and B forgets it. The owner vouches for each of these sets in
/// turn. B and C try to elect with the last vouch, and A and D with the first.
fn elect_two_pairs(world: &mut World, vouches: &[&[usize]]) -> Run {
    then(world, &[Step::Replace(C)], &[A, B, C])?;
    settle(world, &[A, B, C])?;
    [Step::Backup(B), Step::Timeout(A)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|it| it.to != C && (it.to != D || it.slot().is_none_or(|slot| slot.0 == 1)))?;
    assert_eq!(voters(world, A), [0, 1, 3]);
    restore(world, B)?;
    vouches.iter().try_for_each(|hosts| prepare_vouch(world, FIRST, hosts))?;
    let last = vouches.len() - 1;
    then(world, &[Step::Vouch(last, C)], &[])?;
    world.step(Step::Stand(C, world.vouches()[last].1.term.next()))?;
    let is_offer = |it: &Envelope| matches!(it.body(), Some(parvol_consensus::Body::NewTerm(_)));
    world.run_if(|it| it.to != A && !(it.to == D && is_offer(it)))?;
    write_at_either(world, 0, &[B, C])?;
    elect_with(world, Some(0), &[A, D])?;
    take_over(world, 1, &[A, D])
}

guards!(VouchForTwoPairs, Fresh, fn one_vouch_does_not_let_two_pairs_elect(world) {
    elect_two_pairs(&mut world, &[&[A, B, C, D]])?;
});

/// Bug 240.
#[test]
fn nor_does_a_vouch_for_four_that_is_repeated_for_three() -> Run {
    let mut world = attached(|_| {})?;
    elect_two_pairs(&mut world, &[&[A, B, C, D], &[B, C, D]])?;
    assert!(world.is_answered(0));
    world.heal()
}

guards!(VouchForAnyGeneration, Fresh, fn nor_does_one_that_the_manager_took_back_too_late(world) {
    world.step(Step::Backup(B))?;
    replace_c(&mut world, &[A, B, D])?;
    then(&mut world, &[Step::Reinstate(D)], &[A, B, D])?;
    vouch_for_the_old_members(&mut world)?;
});

guards!(VouchForAnyGeneration, Fresh, fn nor_does_one_whose_first_successor_is_not_asked(world) {
    world.step(Step::Backup(B))?;
    replace_c(&mut world, &[A, B, D])?;
    then(&mut world, &[Step::Replace(D)], &[A, D])?;
    restore(&mut world, B)?;
    forget_floor(&mut world, |world| vouch(world, FIRST, &[B, C, E]))?;
    write(&mut world, B, P, &[B, C, E])?;
    [C, E].into_iter().try_for_each(|at| then(&mut world, &[Step::Submit(0, at)], &[B, C, E]))?;
    take_over(&mut world, 1, &[A, D])?;
});

guards!(VouchForAnyGeneration, Fresh, fn nor_does_one_in_the_target_of_restored_metadata(world) {
    then(&mut world, &[Step::Backup(B), Step::BackUpMetadata], &[])?;
    replace_c(&mut world, &[A, B, D])?;
    then(&mut world, &[Step::RestoreMetadata, Step::Check(FIRST, A)], &[A, B, D])?;
    vouch_for_the_old_members(&mut world)?;
});

guards!(VouchInSharedTerms, Final, fn an_owner_whose_epoch_repeats_a_number_cannot_vouch(world) {
    let repeated = Epoch { number: 1, timeline: TimelineId(1) };
    // A vouch of the first owner takes the group into its terms only after the next has attached.
    restart(&mut world, C)?;
    prepare_vouch(&mut world, FIRST, &[A, B, C])?;
    then(&mut world, &[Step::Vouch(0, A), Step::Vouch(0, B)], &[])?;
    world.elect(A, 2, &[A, B, C])?;
    then(&mut world, &[Step::Announce(C), Step::TakeOverFromBackup(1), Step::Submit(0, A)], &[A, B, C])?;
    then(&mut world, &[Step::Check(repeated, A)], &[A, B, C])?;
    then(&mut world, &[Step::Backup(B), Step::Withdraw(A)], &[])?;
    world.elect(A, world.vouches()[0].1.term.0 + 9, &[A, B])?;
    restore(&mut world, B)?;
    forget_floor(&mut world, |world| vouch(world, repeated, &[B, C]))?;
    write_at_either(&mut world, 1, &[B, C])?;
    then(&mut world, &[Step::Announce(C)], &[A, C])?;
    take_over(&mut world, 2, &[A, C])?;
});

guards!(ServeWithoutAcked, Fresh, fn a_leader_that_no_peer_saw_restored_does_not_serve_its_owner(world) {
    world.step(Step::Snapshot(A))?;
    write(&mut world, A, P, &[A, B])?;
    world.step(Step::ResumeUnnoticed(A))?;
    read(&mut world, FIRST, &[A, C])?;
    world.step(Step::Crash(A))?;
});

/// A applies a write with B's help, and the answer is lost. B forgets, and elects a leader with C.
fn drop_an_applied_write(world: &mut World) -> Run {
    world.step(Step::Backup(B))?;
    write_unheard(world, 0, P, &[A, B])?;
    restore(world, B)?;
    vouch(world, FIRST, &[B, C])
}

guards!(JoinDespiteDivergence, Final, fn a_replica_that_applied_a_dropped_write_is_reset(world) {
    drop_an_applied_write(&mut world)?;
    take_over(&mut world, 1, &[B, C])?;
});

guards!(JoinDespiteDivergence, Final, fn so_is_one_whose_blocks_alone_show_that(world) {
    drop_an_applied_write(&mut world)?;
    world.flush(A)?;
    restart(&mut world, A)?;
    assert_eq!((world.blocks(A), world.group(A).unwrap().applied().last().0), (vec![1, 0], 0));
    take_over(&mut world, 1, &[B, C])?;
});

guards!(ForgetCopiedBlocks, Final, fn so_is_one_that_got_it_in_half_a_copy(world) {
    write(&mut world, A, Q, &[A, B])?;
    world.step(Step::Backup(B))?;
    write_unheard(&mut world, 1, P, &[A, B])?;
    [Step::Compact(A), Step::Announce(C)].into_iter().try_for_each(|step| world.step(step))?;
    world.run_if(|envelope| !matches!(envelope.packet, Packet::Piece(_, 2.., _)))?;
    world.flush(C)?;
    restart(&mut world, C)?;
    assert_eq!(world.blocks(C), [2, 0]);
    restore(&mut world, B)?;
    vouch(&mut world, FIRST, &[B, C])?;
    take_over(&mut world, 2, &[B, C])?;
});

guards!(BelieveDivergedVoter, Live, fn what_a_diverged_voter_has_applied_is_ignored(world) {
    drop_an_applied_write(&mut world)?;
    world.try_two_faults(B, &[C])?;
    assert!(world.sights().contains(Sight::OutlastedTwoFaults));
});

/// A gives a write its slot, is set back with its memory, and gives another write the same slot.
pub(super) fn admit_twice(world: &mut World) -> Run {
    world.step(Step::Snapshot(A))?;
    write_unheard(world, 0, P, &[A, B, C])?;
    world.step(Step::Resume(A))?;
    write(world, A, Q, &[A])
}

// Bug 134.
guards!(WriteUnconfirmed, Final, fn a_leader_that_was_set_back_and_crashes_keeps_nothing_that_it_admitted_since(world) {
    admit_twice(&mut world)?;
    world.step(Step::Crash(A))?;
});

#[test]
fn a_candidate_leads_only_once_its_verdict_is_confirmed_and_later_votes_do_not_change_it() -> Run {
    let mut world = attached(|_| {})?;
    write(&mut world, A, P, &[A])?;
    [Step::Unconfirmed(B, true), Step::Stand(B, parvol_types::Term(2))]
        .into_iter()
        .try_for_each(|step| world.step(step))?;
    world.run_if(|envelope| envelope.to != A)?.into_iter().for_each(|envelope| world.post(envelope));
    world.drain()?;
    assert!(!world.group(B).unwrap().is_leader());
    then(&mut world, &[Step::Unconfirmed(B, false)], &[A, B, C])?;
    assert!(serves(&world, B));
    assert_eq!(world.blocks(B), [0, 0]);
    world.heal()
}
