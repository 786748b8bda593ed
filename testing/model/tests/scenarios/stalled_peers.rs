//! A peer that fails in part keeps nobody from being elected, and a leader waits for a successor that stands (C7).

use parvol_consensus::Body;
use parvol_model::{Link, Step, Violation, World};

use crate::{A, B, C, P, serves, world};

fn stall_a(world: &mut World) -> Result<(), Violation> {
    [B, C].into_iter().try_for_each(|at| world.step(Step::Link(at, A, Link::Stalled)))
}

#[test]
fn a_stalled_leader_is_replaced_although_its_messages_arrive() -> Result<(), Violation> {
    let mut world = world()?;
    stall_a(&mut world)?;
    let write = world.write(A, P)?;
    world.run_among(&[A, B, C])?;
    assert!(!world.is_answered(write) && (serves(&world, B) || serves(&world, C)));
    Ok(())
}

#[test]
fn a_stalled_peer_gets_no_vote() -> Result<(), Violation> {
    let mut world = world()?;
    world.elect(B, 2, &[A, B, C])?;
    stall_a(&mut world)?;
    world.elect(A, 3, &[A, B, C])?;
    assert!(serves(&world, B) && !world.group(A).unwrap().is_leader());
    Ok(())
}

#[test]
fn a_stalled_peer_that_backs_a_candidate_and_never_votes_is_ignored_for_one_poll() -> Result<(), Violation> {
    let mut world = world()?;
    world.step(Step::Link(B, C, Link::Stalled))?;
    world.elect(B, 2, &[B])?;
    world.step(Step::Link(C, A, Link::Down))?;
    let mut stands_after_a_timeout = || {
        world.step(Step::Timeout(B))?;
        world.run_if(|it| it.to != A && !matches!(it.body(), Some(Body::RequestVote(_))))?;
        Ok::<_, Violation>(world.group(B).unwrap().awaits_votes())
    };
    assert_eq!([stands_after_a_timeout()?, stands_after_a_timeout()?], [false, true]);
    Ok(())
}

#[test]
fn a_leader_can_still_vote_after_its_successor_has_said_that_it_stands() -> Result<(), Violation> {
    let mut world = world()?;
    world.step(Step::Transfer(A, B))?;
    let requests = world.run_if(|it| !matches!(it.body(), Some(Body::RequestVote(_))))?;
    // It asks where B stands, and is told that its term is over.
    world.step(Step::Read(parvol_types::Epoch::new(1), P, A))?;
    world.run_among(&[A, B])?;
    assert!(world.group(A).unwrap().is_leader());
    requests.into_iter().for_each(|request| world.post(request));
    world.run_among(&[A, B])?;
    assert!(serves(&world, B));
    Ok(())
}

/// Bug 1275.
#[test]
fn a_voter_backs_no_replica_that_it_would_not_follow() -> Result<(), Violation> {
    let mut world = world()?;
    for step in [
        Step::Crash(A),
        Step::Link(C, A, Link::Down),
        Step::Link(C, B, Link::Down),
        Step::Link(B, A, Link::Down),
    ] {
        world.step(step)?;
    }
    let replies = world.run_if(|it| !matches!(it.body(), Some(Body::PreVoteReply(_))))?;
    assert!(replies.iter().all(|reply| reply.from != C));
    world.heal()
}
