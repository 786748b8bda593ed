//! Runs in which a group goes through many terms.

use parvol_consensus::{Body, Ordering, Settings};
use parvol_model::{Link, RequestId, Setup, Step, Violation, World};
use parvol_types::limits::TERM_HISTORY_ITEMS;
use parvol_types::{Index, Term};

use super::full::{comes_to_serve, is_no_block};
use super::{A, B, C, P, Q, world};

/// B holds slots 1 and 2, and crashes before it has saved that it applied them. C has no room for slot 2.
pub fn world_without_b(term_history_items: usize) -> Result<World, Violation> {
    let settings = Settings { term_history_items, ..Settings::new(Q.end(), Ordering::Parallel) };
    let capacities = [None, None, Some(1), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    world.elect(A, 1, &[A, B, C])?;
    for page in [P, Q] {
        world.write(A, page)?;
        world.drain()?;
    }
    world.step(Step::Crash(B))?;
    [A, C].into_iter().try_for_each(|at| world.step(Step::Link(at, B, Link::Down)))?;
    Ok(world)
}

/// A is elected again by C, which is log-only from then on. Returns the fence of a new owner.
pub fn take_over_in_a_new_term(world: &mut World, term: u64) -> Result<RequestId, Violation> {
    world.step(Step::Withdraw(A))?;
    world.run_if(|_| false)?;
    world.elect(A, term, &[A, C])?;
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(term as usize, A))?;
    world.run_among(&[A, C])?;
    assert!(world.group(C).unwrap().is_log_only());
    world.step(Step::Compact(A))?;
    Ok(term as usize)
}

fn world_nine_terms_after_b_left() -> Result<World, Violation> {
    let mut world = world_without_b(TERM_HISTORY_ITEMS)?;
    for term in 2..=10 {
        let fence = take_over_in_a_new_term(&mut world, term)?;
        assert!(world.is_answered(fence));
    }
    Ok(world)
}

#[test]
fn two_replicas_that_hold_every_entry_between_them_outlast_the_third() -> Result<(), Violation> {
    let mut world = world_nine_terms_after_b_left()?;
    world.step(Step::Crash(A))?;
    world.step(Step::Start(B))?;
    world.step(Step::Link(C, B, Link::Up))?;
    [B, C].into_iter().try_for_each(|at| world.step(Step::Link(at, A, Link::Down)))?;
    assert!(
        comes_to_serve(&mut world, &[B, C])?,
        "B has slots 1 and 2 and C has the rest, but neither serves"
    );
    Ok(())
}

#[test]
fn a_follower_that_returns_after_many_terms_keeps_the_second_copy() -> Result<(), Violation> {
    let mut world = world_nine_terms_after_b_left()?;
    // C fails as B returns, and B has no room for a copy.
    world.step(Step::Crash(C))?;
    world.step(Step::Start(B))?;
    world.step(Step::Link(A, B, Link::Up))?;
    world.step(Step::Link(A, C, Link::Down))?;
    world.step(Step::TakeOver)?;
    world.step(Step::Submit(11, A))?;
    world.run_if(|it| it.to != C && is_no_block(it))?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(|it| it.to != C && is_no_block(it))?;
    world.heal()
}

#[test]
fn an_overgrown_term_history_stops_growing_and_keeps_the_term_that_the_second_copy_needs()
-> Result<(), Violation> {
    let mut world = world_without_b(4)?;
    for term in 2..=12 {
        let fence = take_over_in_a_new_term(&mut world, term)?;
        assert_eq!(world.is_answered(fence), term <= 4, "in term {term}");
    }
    world.heal()
}

#[test]
fn old_terms_are_forgotten_although_the_lead_changes_hands_in_each() -> Result<(), Violation> {
    let mut world = world()?;
    for term in 2..=40 {
        let leader = term as usize % 3;
        world.elect(leader, term, &[A, B, C])?;
        world.write(leader, P)?;
        for _ in 0..3 {
            world.drain()?;
            world.step(Step::Timeout(leader))?;
        }
        world.drain()?;
    }
    world.step(Step::Stand(A, Term(41)))?;
    let offers = world.run_if(|it| !matches!(it.body(), Some(Body::NewTerm(_))))?;
    let Some(Body::NewTerm(term_history)) = offers[0].body() else { panic!("A has won") };
    assert!(term_history.base() >= Index(30), "{term_history:?}");
    Ok(())
}

#[test]
fn an_overgrown_term_history_is_not_shortened_on_the_strength_of_a_voter_that_is_behind()
-> Result<(), Violation> {
    let settings = Settings { term_history_items: 2, ..Settings::new(Q.end(), Ordering::Parallel) };
    let capacities = [None, None, Some(9), None, None];
    let mut world = World::new(Setup { chunks: 1, settings, black_box: false, capacities });
    // All three store slots 1 and 2, each in its own term. C misses slot 3.
    for term in 1..=2 {
        world.elect(A, term, &[A, B, C])?;
        world.write(A, P)?;
        world.drain()?;
        if term == 1 {
            world.step(Step::Withdraw(A))?;
            world.run_if(|_| false)?;
        }
    }
    world.write(A, Q)?;
    world.run_among(&[A, B])?;

    // B crashes before it has saved that it applied slot 1. C saves that in term 3, and is then cut short.
    for step in [Step::Crash(B), Step::Link(A, B, Link::Down), Step::Compact(A), Step::Withdraw(A)] {
        world.step(step)?;
    }
    world.run_if(|_| false)?;
    world.step(Step::Stand(A, Term(3)))?;
    world.run_if(|it| it.to != B && is_no_block(it))?;
    world.step(Step::PauseResyncs(A))?;
    world.run_if(|it| it.to != B && is_no_block(it))?;
    assert!(world.group(C).unwrap().is_log_only());
    world.try_losing_each_disk()
}
