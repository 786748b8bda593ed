//! A full replica that is being moved away, with no manager to destroy it (bug 124).

use parvol_consensus::Body;
use parvol_model::{Step, Violation, World};

use super::full::world_with_room_on_c;
use super::restores::{Run, settle, then, write};
use super::{A, B, C, D, P, voters};

/// C is full with one write, and a manager has just ordered that D replace it.
fn moving() -> Result<World, Violation> {
    let mut world = world_with_room_on_c(1)?;
    write(&mut world, A, P, &[A, B, C])?;
    settle(&mut world, &[A, B, C])?;
    world.step(Step::Replace(C))?;
    Ok(world)
}

#[test]
fn it_erases_its_blocks_once_it_has_been_removed() -> Run {
    let mut world = moving()?;
    world.drain()?;
    then(&mut world, &[Step::Compact(C)], &[A, B, C, D])?;
    assert_eq!((voters(&world, A), world.blocks(C)), (vec![0, 1, 3], vec![0, 0]));
    world.heal()
}

#[test]
fn it_keeps_them_while_its_removal_is_not_committed() -> Run {
    let mut world = moving()?;
    // Slots 2 and 3 add and promote D.
    world.run_if(|it| it.slot().is_none_or(|slot| slot.0 < 4))?;
    assert!(!world.group(A).unwrap().latest_members().has_voter(world.group(C).unwrap().id()));
    world.step(Step::Compact(C))?;
    let questions = world.run_if(|it| it.body() != Some(&Body::AskRemoved))?;
    assert!(!questions.is_empty());
    questions.into_iter().for_each(|it| world.post(it));
    world.drain()?;
    assert_eq!(world.blocks(C), [1, 0]);
    world.heal()
}

/// Bug 1304. Its successors do not win, as when only it hears a third voter.
#[test]
fn a_leaving_leader_that_is_elected_again_serves_and_then_tries_another_successor() -> Run {
    let mut world = super::world()?;
    let told = |world: &mut World| {
        let lost = world.run_if(|it| it.body() != Some(&Body::TimeoutNow))?;
        Ok::<_, Violation>(lost.first().map(|it| it.to))
    };
    world.step(Step::Replace(A))?;
    let first = told(&mut world)?.expect("it hands over");

    world.step(Step::Stand(A, parvol_types::Term(3)))?;
    assert_eq!(told(&mut world)?, None, "it hands over again at once");
    let write = world.write(A, P)?;
    assert!(told(&mut world)?.is_none() && world.is_answered(write));
    let second =
        (0..20).find_map(|_| world.step(Step::Timeout(A)).and_then(|()| told(&mut world)).transpose());
    assert_ne!(second.expect("it tries again")?, first);
    world.heal()
}
