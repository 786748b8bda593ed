//! With witnesses a resumed machine forks no log and gives no wrong answer. Without any one condition of that rule, it does.
//!
//! `scenarios/witnesses.rs` has the conditions that these walks seldom need.

use parvol_consensus::Fault;
use parvol_model::walk::{OBJECTIONS, PAGES, RESUMES, WITNESSES, Walked, walk_all};
use parvol_model::{Promise, Sight, threads};

const WALKS: u64 = 10_000;

#[test]
fn no_walk_with_witnesses_forks_or_breaks_a_promise() {
    // The seed between the last two stalls by bug 705, and is in `scenarios/long_walks.rs`.
    let seeds = [RESUMES..RESUMES + WALKS, WITNESSES..WITNESSES + 237, WITNESSES + 238..WITNESSES + 500];
    let walks = seeds.map(|seeds| walk_all(seeds, threads(), |_| {}, |it| it.violation.is_some())).concat();
    for walk in &walks {
        assert_eq!(walk.violation, None, "seed {}", walk.seed);
        assert!(!walk.sights.contains(Sight::Fork), "seed {} finds a fork", walk.seed);
    }
    for sight in [Sight::Forgot, Sight::OwnerEchoed, Sight::OwnerGone, Sight::Unwitnessed] {
        assert!(walks.iter().any(|walk| walk.sights.contains(sight)), "never reached: {}", sight.text());
    }
}

#[test]
fn nor_does_one_in_which_owners_object() {
    for walk in walk_all(OBJECTIONS..OBJECTIONS + WALKS / 4, threads(), |_| {}, |it| it.violation.is_some()) {
        assert_eq!(walk.violation, None, "seed {}", walk.seed);
    }
}

#[test]
fn nor_does_one_in_which_the_owner_is_asked_late() {
    let walks = walk_all(PAGES..PAGES + WALKS / 4, threads(), |_| {}, |it| it.violation.is_some());
    for walk in &walks {
        assert_eq!(walk.violation, None, "seed {}", walk.seed);
        assert!(!walk.sights.contains(Sight::Fork), "seed {} finds a fork", walk.seed);
    }
    for sight in [Sight::Forgot, Sight::OwnerSpared, Sight::OwnerEchoed, Sight::PollSaved] {
        assert!(walks.iter().any(|walk| walk.sights.contains(sight)), "never reached: {}", sight.text());
    }
}

#[track_caller]
fn is_caught(fault: Fault) {
    let is_harmed = |walk: &Walked| {
        walk.violation.as_ref().is_some_and(|it| !matches!(it.promise, Promise::Live | Promise::Invariant))
    };
    let walks =
        walk_all(RESUMES..RESUMES + WALKS, threads(), |it| it.settings.planted = Some(fault), is_harmed);
    let walk = walks.into_iter().find(is_harmed).unwrap_or_else(|| panic!("{fault:?} has escaped"));
    println!("{fault:?} is caught by walk {}. {}", walk.seed, walk.violation.unwrap());
}

#[test]
fn an_entry_that_leaves_at_once() {
    is_caught(Fault::SendWithoutWitnesses);
}

#[test]
fn a_term_history_that_leaves_at_once() {
    is_caught(Fault::LeadWithoutWitnesses);
}

#[test]
fn a_read_without_witnesses() {
    is_caught(Fault::ReadWithoutWitnesses);
}

#[test]
fn a_reader_that_passes_witnessed_entries() {
    is_caught(Fault::ReadPastWitnessed);
}

#[test]
fn a_witness_to_other_entries() {
    is_caught(Fault::CountAnyEcho);
}

#[test]
fn a_witness_that_holds_forgotten_entries() {
    is_caught(Fault::IgnoreHeldEntries);
}

#[test]
fn an_owner_that_knows_of_a_forgotten_write() {
    is_caught(Fault::IgnoreOwnersAnswers);
}

#[test]
fn a_stand_in_for_a_voter_that_is_not_lost() {
    is_caught(Fault::AnyOwnerIsAWitness);
}

#[test]
fn a_voter_that_agrees_to_the_loss_of_its_entries() {
    is_caught(Fault::EchoAnyTermHistory);
}

#[test]
fn a_deposed_leader_that_keeps_unwitnessed_entries() {
    is_caught(Fault::KeepUnwitnessedEntries);
}
