//! Stalls beside full hosts that only room ends (C11). Each is expected to fail.

use parvol_consensus::{Ordering, Settings};
use parvol_model::{HostId, Job, Link, Setup, Step, Violation, World};
use parvol_types::{Epoch, Term};

use super::full::{comes_to_serve, is_no_block};
use super::old_terms::{take_over_in_a_new_term, world_without_b};
use super::restores::then;
use super::{A, B, C, P, Q, carries, sectors, serves};

/// A leads, and has committed a write to each sector with the one follower that is named for it. No
/// follower has room for another write.
fn commit_each_write_with(followers: &[HostId]) -> Result<World, Violation> {
    let settings = Settings::new(sectors(0, followers.len() as u64).end(), Ordering::Parallel);
    let capacities = [None, Some(9), Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    world.step(Step::Backup(B))?;
    let writes = (0..followers.len() as u64).map(|at| world.write(A, sectors(at, 1)));
    let writes = writes.collect::<Result<Vec<_>, _>>()?;
    world.run_if(|it| (1..).zip(followers).all(|(slot, &to)| it.to == to || !carries(it, slot)))?;
    assert!(writes.into_iter().all(|id| world.is_answered(id)));
    world.step(Step::Shrink(B))?;
    world.step(Step::Shrink(C))?;
    Ok(world)
}

/// A restarts, and must seal a new term with the help of these hosts.
fn serves_after_a_restart(world: &mut World, hosts: &[HostId]) -> Result<bool, Violation> {
    world.step(Step::Crash(A))?;
    world.step(Step::Start(A))?;
    world.step(Step::Stand(A, Term(2)))?;
    comes_to_serve(world, hosts)
}

/// C cannot store what it lacks, and may not give up slot 1, which B lacks.
#[test]
#[should_panic(expected = "no leader serves without the absent voter")]
fn known_issue_a_full_follower_with_the_only_second_copy_of_a_write_does_not_stand_in() {
    let mut world = commit_each_write_with(&[C, B, B, B]).unwrap();
    world.step(Step::Crash(B)).unwrap();
    [A, C].into_iter().for_each(|at| world.step(Step::Link(at, B, Link::Down)).unwrap());
    let serves = serves_after_a_restart(&mut world, &[A, C]).unwrap();
    world.heal().unwrap();
    assert!(serves, "no leader serves without the absent voter");
}

/// A seal needs a follower with the whole log, and neither has room for the other's half.
#[test]
#[should_panic(expected = "no leader serves with all three voters up")]
fn known_issue_two_full_followers_that_each_hold_what_the_other_lacks_seal_no_term() {
    let mut world = commit_each_write_with(&[B, C, B, C, B, C]).unwrap();
    let serves = serves_after_a_restart(&mut world, &[A, B, C]).unwrap();
    assert!(serves, "no leader serves with all three voters up");
}

/// No election is needed: a follower is sent nothing beyond the writes that it has no room for.
#[test]
#[should_panic(expected = "a trim waits although the leader serves")]
fn known_issue_two_full_followers_that_each_hold_what_the_other_lacks_take_no_trim() {
    let followers = [B, C, B, C, B, C];
    let (mut world, trim) = (commit_each_write_with(&followers).unwrap(), followers.len());
    world.step(Step::Issue(Epoch::new(1), Job::Zero(sectors(0, 1)))).unwrap();
    // The followers lose the room that they had reserved, and the leader notices.
    assert!(comes_to_serve(&mut world, &[A, B, C]).unwrap());
    world.step(Step::Submit(trim, A)).unwrap();
    assert!(comes_to_serve(&mut world, &[A, B, C]).unwrap());
    let is_answered = world.is_answered(trim);
    world.give_room_and_trust().unwrap();
    assert!(comes_to_serve(&mut world, &[A, B, C]).unwrap() && world.is_answered(trim));
    assert!(is_answered, "a trim waits although the leader serves");
}

/// As in the first case, but B is up. It has been rolled back, and may not be readmitted without the blocks that C lacks.
#[test]
#[should_panic(expected = "no leader serves beside the voter that was rolled back")]
fn known_issue_two_full_followers_of_which_one_was_rolled_back_seal_no_term() {
    let mut world = commit_each_write_with(&[C, B, B, B]).unwrap();
    for step in [Step::Restore(B), Step::Shrink(B), Step::StartUntrusted(B)] {
        world.step(step).unwrap();
    }
    let serves = serves_after_a_restart(&mut world, &[A, B, C]).unwrap();
    world.give_room_and_trust().unwrap();
    world.heal().unwrap();
    assert!(serves, "no leader serves beside the voter that was rolled back");
}

/// B is down and C stands in for it, through more terms than a term history may recall.
#[test]
#[should_panic(expected = "the takeover waits for the absent voter")]
fn known_issue_a_takeover_beside_a_log_only_replica_waits_once_the_term_history_is_overgrown() {
    let mut world = world_without_b(4).unwrap();
    let fences: Vec<_> = (2..=5).map(|term| take_over_in_a_new_term(&mut world, term).unwrap()).collect();
    let is_answered = fences.into_iter().all(|fence| world.is_answered(fence));
    world.heal().unwrap();
    assert!(is_answered, "the takeover waits for the absent voter");
}

fn trim(world: &mut World, request: usize, among: &[HostId]) -> Result<(), Violation> {
    then(world, &[Step::Issue(Epoch::new(1), Job::Zero(P)), Step::SubmitUnheard(request, A)], among)
}

/// C is log-only, and has joined a term of B's that drops a trim which A has applied. Then B stops, and A returns.
fn drop_an_entry_beside_a_log_only_voter() -> Result<World, Violation> {
    let (settings, capacities) =
        (Settings::new(Q.end(), Ordering::Parallel), [None, None, Some(1), None, None]);
    // The count of copies would miss that trim, whose answer nobody heard.
    let mut world = World::new(Setup { chunks: 1, settings, black_box: true, capacities });
    world.elect(A, 1, &[A, B, C])?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    world.step(Step::Link(A, B, Link::Down))?;
    trim(&mut world, 2, &[A, C])?;
    then(&mut world, &[Step::Link(A, B, Link::Up), Step::Announce(B)], &[A, B])?;
    world.step(Step::Backup(B))?;
    trim(&mut world, 3, &[A, B])?;
    world.flush(A)?;
    then(&mut world, &[Step::Restore(B), Step::Start(B), Step::Trust(B)], &[])?;
    then(&mut world, &[Step::Crash(A), Step::Link(B, A, Link::Down)], &[])?;
    // Any `node trust` makes the terms jump so far.
    world.step(Step::Stand(B, Term(1 << 14)))?;
    world.run_if(is_no_block)?;
    assert!(serves(&world, B) && world.group(C).unwrap().is_log_only());
    then(&mut world, &[Step::Crash(B), Step::Start(A)], &[])?;
    then(&mut world, &[Step::Link(A, B, Link::Down), Step::Link(C, B, Link::Down), Step::Wake(A)], &[])?;
    Ok(world)
}

/// Bug 1034. A needs new blocks, and C has none to send it.
#[test]
#[should_panic(expected = "no leader serves without the absent voter")]
fn known_issue_a_replica_that_has_diverged_does_not_join_a_log_only_leader() {
    let mut world = drop_an_entry_beside_a_log_only_voter().unwrap();
    let serves = comes_to_serve(&mut world, &[A, C]).unwrap();
    let links = [A, C].map(|at| Step::Link(at, B, Link::Up));
    then(&mut world, &[Step::Start(B), links[0], links[1], Step::Announce(B)], &[A, B, C]).unwrap();
    assert!(comes_to_serve(&mut world, &[A, B, C]).unwrap());
    assert!(serves, "no leader serves without the absent voter");
}

/// Bug 1822. Only A has some unanswered writes, and the others have lost the room that they had reserved for them.
#[test]
#[should_panic(expected = "the elections never end")]
fn known_issue_full_replicas_wait_for_the_unanswered_writes_of_a_leader_that_gave_way() {
    let serves = |calls_rolls| -> Result<bool, Violation> {
        let settings = Settings::new(sectors(0, 4).end(), Ordering::Parallel);
        let capacities = [None, Some(9), Some(9), None, None];
        let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
        if calls_rolls {
            world.call_rolls();
        }
        world.elect(A, 1, &[A, B, C])?;
        (0..4).try_for_each(|at| world.write(A, sectors(at, 1)).map(drop))?;
        then(&mut world, &[Step::Shrink(B), Step::Shrink(C)], &[A])?;
        let serves = serves_after_a_restart(&mut world, &[A, B, C])?;
        world.give_room_and_trust()?;
        world.heal().map(|()| serves)
    };
    assert!(serves(false).unwrap(), "it stalls without roll calls too");
    assert!(serves(true).unwrap(), "the elections never end");
}
