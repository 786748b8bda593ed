//! A voter that was made a learner and then a voter again, and that restarts from a checkpoint before all that.

use parvol_model::{Step, Violation, World};
use parvol_types::Term;

use super::{A, B, C, D, P, carries, serves, voters, world};

const E: usize = 4;
const F: usize = 5;

/// D is promoted in the place of C. The target then wants both, so D learns again and replaces B. C hears nothing.
fn promote_twice() -> Result<World, Violation> {
    let mut world = world()?;
    world.step(Step::Replace(C))?;
    let held = world.run_if(|it| it.to != C && !carries(it, 2))?;
    world.set_target(&[A, C, D])?;
    held.into_iter().for_each(|it| world.post(it));
    world.run_among(&[A, B, D])?;
    assert_eq!(voters(&world, A), [0, 2, 3]);
    Ok(world)
}

fn restart_from_the_first_checkpoint(world: &mut World, at: usize) -> Result<(), Violation> {
    world.step(Step::Crash(at))?;
    world.step(Step::Start(at))?;
    assert_eq!(voters(world, at), [0, 1, 2]);
    Ok(())
}

#[test]
fn a_voter_that_was_promoted_twice_stands_by_its_latest_members() -> Result<(), Violation> {
    let mut world = promote_twice()?;
    world.step(Step::Crash(A))?;
    restart_from_the_first_checkpoint(&mut world, D)?;
    world.elect(D, 2, &[C, D])?;
    assert!(serves(&world, D), "two of the three voters elect nobody");
    world.heal()
}

#[test]
fn a_voter_that_was_promoted_twice_refuses_a_candidate_that_is_moves_behind() -> Result<(), Violation> {
    let mut world = promote_twice()?;
    world.step(Step::Announce(C))?;
    world.run_among(&[A, C, D])?;

    // C is replaced unawares, and so is D. Then the three new voters take a write.
    world.step(Step::Replace(C))?;
    world.run_among(&[A, D, E])?;
    world.step(Step::Replace(D))?;
    world.run_among(&[A, D, E, F])?;
    let write = world.write(A, P)?;
    world.run_among(&[A, E, F])?;
    assert!(world.is_answered(write) && voters(&world, A) == [0, 4, 5]);

    // C and D are a majority of the last voters that C knows, and neither has the write.
    restart_from_the_first_checkpoint(&mut world, D)?;
    world.step(Step::Stand(C, Term(2)))?;
    world.drain()?;
    world.heal()?;
    assert_eq!(world.blocks(A), [1, 0]);
    Ok(())
}
