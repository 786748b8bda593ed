//! A replica that may have diverged, in a group where C has no room for blocks (C7, C11).

use parvol_consensus::Body;
use parvol_model::{Envelope, HostId, Job, Link, Packet, Sight, Step, Violation, World};
use parvol_types::Range;
use parvol_types::version::Level;

use super::full::comes_to_serve;
use super::restores::{FIRST, Run, attached, restart, settle, then, vouch, write};
use super::{A, B, C, sectors, serves};

/// So many sectors are written, and the one after them is not.
const WRITTEN: u64 = 8;

fn sector(n: u64) -> Range {
    sectors(n, 1)
}

/// A and B hold more than C has room for, and its resync has paused.
fn written_without_c(level: Level) -> Result<World, Violation> {
    let mut world = attached(|setup| {
        (setup.settings.level, setup.settings.chunk_bytes) = (level, sector(WRITTEN).end());
        setup.capacities[C] = Some(2);
    })?;
    world.step(Step::Link(A, C, Link::Down))?;
    (0..WRITTEN).try_for_each(|n| write(&mut world, A, sector(n), &[A, B]))?;
    world.step(Step::Compact(A))?;
    settle(&mut world, &[A, B])?;
    then(&mut world, &[Step::Link(A, C, Link::Up)], &[A, B, C])?;
    Ok(world)
}

/// Issues a trim, which is the `nth` request after the first writes.
fn trim(world: &mut World, nth: usize, range: Range) -> Run {
    world.step(Step::Issue(FIRST, Job::Zero(range)))?;
    world.step(Step::Submit(WRITTEN as usize + nth, A))
}

/// C became log-only for a trim while B was away.
fn beside_log_only_c(level: Level) -> Result<World, Violation> {
    let mut world = written_without_c(level)?;
    world.step(Step::Link(A, B, Link::Down))?;
    trim(&mut world, 0, sector(WRITTEN))?;
    world.run_among(&[A, C])?;
    assert!(world.group(C).unwrap().is_log_only());
    then(&mut world, &[Step::Link(A, B, Link::Up)], &[A, B, C])?;
    settle(&mut world, &[A, B, C])?;
    Ok(world)
}

/// A alone gets the `nth` request. With B it applies a later trim, which a resync brings to C. Then A dies.
fn die_past_an_orphan(world: &mut World, nth: usize, lost: Job) -> Run {
    let orphan = world.group(A).unwrap().held_slots().end;
    let is_delivered = |it: &Envelope| it.slot() != Some(orphan);
    then(world, &[Step::Issue(FIRST, lost), Step::Submit(WRITTEN as usize + nth, A)], &[A])?;
    trim(world, nth + 1, sector(0))?;
    world.run_if(is_delivered)?;
    world.step(Step::BreakResyncs(A))?;
    world.run_if(|it| is_delivered(it) && !matches!(it.packet, Packet::NoRoom(_)))?;
    assert!(world.is_answered(WRITTEN as usize + nth + 1));
    world.flush(A)?;
    lose(world, A)
}

fn lose(world: &mut World, lost: HostId) -> Run {
    then(world, &[Step::Crash(lost)], &[])?;
    [A, B, C].into_iter().try_for_each(|at| world.step(Step::Link(at, lost, Link::Down)))
}

/// B restarts, and the owner vouches for B and C.
fn serve_without_a(world: &mut World) -> Run {
    restart(world, B)?;
    world.step(Step::Link(B, A, Link::Down))?;
    vouch(world, FIRST, &[B, C])?;
    assert!(comes_to_serve(world, &[B, C])?, "no leader serves without A");
    assert!(!world.sights().contains(Sight::Reset));
    Ok(())
}

/// Bug 1310.
#[test]
fn a_log_only_replica_that_was_sent_blocks_past_a_dropped_write_stands_in() -> Run {
    drop_a_write(Level::NEWEST)?.heal()?;
    let mut world = drop_a_write(Level::OLDEST)?;
    // Until A has been mended, it is no use without B.
    then(&mut world, &[Step::Start(A), Step::Link(B, A, Link::Up), Step::Timeout(B)], &[A, B])?;
    world.heal()
}

fn drop_a_write(level: Level) -> Result<World, Violation> {
    let mut world = beside_log_only_c(level)?;
    die_past_an_orphan(&mut world, 1, Job::Write(sector(5)))?;
    serve_without_a(&mut world)?;
    Ok(world)
}

/// Bug 1420. C takes a checkpoint before it joins, and may crash after any of its saves.
#[test]
fn a_checkpoint_past_a_dropped_write_is_not_taken_to_show_it() -> Run {
    [Level::OLDEST, Level::NEWEST].into_iter().try_for_each(take_a_checkpoint_past_a_dropped_write)
}

fn take_a_checkpoint_past_a_dropped_write(level: Level) -> Run {
    let mut world = beside_log_only_c(level)?;
    let (orphan, first_term) = world.group(A).map(|it| (it.held_slots().end, it.term())).unwrap();
    die_past_an_orphan(&mut world, 1, Job::Write(sector(5)))?;
    restart(&mut world, B)?;
    world.vouch_for(&[B, C])?;
    world.run_if(|it| !matches!(it.body(), Some(Body::NewTerm(_))))?;
    then(&mut world, &[Step::Start(A), Step::Timeout(B)], &[A, B])?;
    vouch(&mut world, FIRST, &[A, B])?;
    then(&mut world, &[Step::Transfer(A, B)], &[A, B])?;
    assert!(serves(&world, B));
    world.step(Step::Compact(B))?;
    lose(&mut world, A)?;
    (0..2).try_for_each(|_| then(&mut world, &[Step::Submit(WRITTEN as usize + 1, B)], &[B]))?;

    world.step(Step::Timeout(B))?;
    while world.group(C).unwrap().applied().prefix() < orphan {
        let for_c = world.run_if(|it| it.to != C)?;
        assert!(!for_c.is_empty(), "C took no checkpoint");
        for envelope in for_c {
            world.post(envelope);
            world.step(Step::Deliver(0))?;
            while let Some(step) = world.next_on_disk(C) {
                world.step(step)?;
                let mut crashed = world.clone();
                restart(&mut crashed, C)?;
                let on_c = crashed.group(C).unwrap();
                assert!(on_c.applied().prefix() < orphan || on_c.provenance().term_history > first_term);
            }
        }
    }
    world.heal()
}

/// Bug 1034. Below level 3, C cannot tell that the blocks which it was sent lack the dropped write.
#[test]
fn a_mend_that_finds_no_room_is_cut_short() -> Run {
    for level in [Level::OLDEST, Level::NEWEST] {
        let mut world = written_without_c(level)?;
        die_past_an_orphan(&mut world, 0, Job::Write(sector(5)))?;
        assert!(!world.group(C).unwrap().is_log_only());
        serve_without_a(&mut world)?;
        if level == Level::OLDEST {
            then(&mut world, &[Step::Start(A), Step::Link(B, A, Link::Up), Step::Timeout(B)], &[A, B])?;
        }
        world.heal()?;
    }
    Ok(())
}

/// Bug 984.
#[test]
fn an_unfinished_resync_past_a_dropped_write_leaves_a_doubt_only_below_level_3() -> Run {
    for (level, is_in_doubt) in [(Level::OLDEST, true), (Level::THIRD, false)] {
        let mut world = written_without_c(level)?;
        let orphan = world.group(A).unwrap().held_slots().end;
        die_past_an_orphan(&mut world, 0, Job::Write(sector(5)))?;
        world.flush(C)?;
        [B, C].into_iter().try_for_each(|at| restart(&mut world, at))?;
        assert!(world.group(C).unwrap().provenance().last.index > orphan);
        world.vouch_for(&[B, C])?;
        world.run_if(|it| it.to != A && it.body().is_some())?;
        assert!(world.group(B).unwrap().is_leader());
        assert_eq!(world.group(C).unwrap().is_mending(), is_in_doubt);
    }
    Ok(())
}

#[test]
fn a_dropped_trim_that_outlasts_such_a_mend_goes_when_the_replica_is_completed() -> Run {
    [Level::OLDEST, Level::NEWEST].into_iter().try_for_each(complete_a_replica_with_a_dropped_trim)
}

fn complete_a_replica_with_a_dropped_trim(level: Level) -> Run {
    let mut world = written_without_c(level)?;
    let unheard = [Step::Issue(FIRST, Job::Zero(sector(0))), Step::SubmitUnheard(WRITTEN as usize, A)];
    world.step(Step::Backup(B))?;
    then(&mut world, &unheard, &[A, B])?;
    then(&mut world, &[Step::BreakResyncs(A)], &[A, C])?;
    world.step(Step::Restore(B))?;
    lose(&mut world, A)?;
    serve_without_a(&mut world)?;
    assert!(world.group(C).unwrap().is_log_only() && world.blocks(C)[0] != world.blocks(B)[0]);

    world.give_room_and_trust()?;
    then(&mut world, &[Step::BreakResyncs(B)], &[B, C])?;
    assert!(!world.group(C).unwrap().is_log_only());
    assert_eq!(world.blocks(C), world.blocks(B));
    world.heal()
}

/// B's disk is lost, A returns, and only C can win.
fn serve_without_b(world: &mut World) -> Run {
    then(world, &[Step::Start(A), Step::Link(C, A, Link::Up)], &[])?;
    lose(world, B)?;
    vouch(world, FIRST, &[A, C])?;
    assert!(comes_to_serve(world, &[A, C])? && serves(world, A), "no leader serves without B");
    world.heal()
}

/// Bug 984.
#[test]
fn a_dropped_write_beside_a_later_trim_leaves_no_doubt() -> Run {
    serve_without_b(&mut drop_a_write(Level::THIRD)?)
}

/// Bug 984.
#[test]
#[should_panic(expected = "no leader serves without B")]
fn known_issue_below_level_3_a_dropped_write_leaves_a_doubt() {
    serve_without_b(&mut drop_a_write(Level::OLDEST).unwrap()).unwrap();
}

/// It ends in a hole, so no stamp shows whether a trim of it was applied.
const PARTLY_WRITTEN: Range = sectors(WRITTEN - 1, 2);

fn drop_a_trim(range: Range) -> Result<World, Violation> {
    let mut world = beside_log_only_c(Level::NEWEST)?;
    die_past_an_orphan(&mut world, 1, Job::Zero(range))?;
    serve_without_a(&mut world)?;
    Ok(world)
}

/// Bug 984.
#[test]
fn a_dropped_trim_that_was_retried_leaves_no_doubt() -> Run {
    let (mut world, dropped) = (drop_a_trim(PARTLY_WRITTEN)?, WRITTEN as usize + 1);
    (0..2).try_for_each(|_| then(&mut world, &[Step::Submit(dropped, B)], &[B, C]))?;
    assert!(world.is_answered(dropped));
    serve_without_b(&mut world)
}

/// Bug 984.
#[test]
fn a_dropped_trim_of_written_data_leaves_no_doubt() -> Run {
    serve_without_b(&mut drop_a_trim(sector(5))?)
}

/// Bug 984.
#[test]
fn a_dropped_trim_that_was_not_retried_leaves_no_doubt() -> Run {
    serve_without_b(&mut drop_a_trim(PARTLY_WRITTEN)?)
}
