//! Why an untrusted replica waits until every other voter has joined the term, even one that has no room to (C9).

use parvol_consensus::Body;
use parvol_model::{Envelope, Step, Violation};
use parvol_types::Term;

use super::{A, B, C, D, P, carries, serves, world};

#[test]
fn a_voter_that_has_not_joined_can_complete_an_election_with_a_forgotten_vote() -> Result<(), Violation> {
    let mut world = world()?;
    // D's promotion reaches only D. B wins term 2 without it, and C confirms that term but does not join it.
    world.step(Step::Replace(C))?;
    world.run_if(|it| it.to == D || !carries(it, 2))?;
    let keeps_c_from_joining = |it: &Envelope| it.to != C || !matches!(it.body(), Some(Body::NewTerm(_)));
    world.step(Step::Stand(B, Term(2)))?;
    world.run_if(|it| [B, C].contains(&it.to) && keeps_c_from_joining(it))?;

    // A votes for D in term 3, and forgets that. D's request to C is delayed.
    world.step(Step::Backup(A))?;
    world.step(Step::Stand(D, Term(3)))?;
    let delayed = world.run_if(|it| [A, D].contains(&it.to))?;
    for step in [Step::Restore(A), Step::StartUntrusted(A), Step::Announce(A), Step::Timeout(B)] {
        world.step(step)?;
    }

    // If A were readmitted now, it would commit this write with B.
    let is_without_d = |it: &Envelope| it.to != D && it.from != D && keeps_c_from_joining(it);
    world.run_if(is_without_d)?;
    let write = world.write(B, P)?;
    world.run_if(is_without_d)?;
    let was_answered = world.is_answered(write);

    // D wins with C's vote and the forgotten one, and has never heard of the write.
    delayed.into_iter().filter(|it| it.to == C).for_each(|it| world.post(it));
    world.run_among(&[A, C, D])?;
    assert!(world.group(D).unwrap().is_leader() && !serves(&world, B));
    assert!(!was_answered, "a later leader lacks an acknowledged write");
    world.heal()
}
