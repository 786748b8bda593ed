//! A reader beside the owner (C22), and an owner's reads that share a round (C2).

use parvol_model::readers::{BorderRead, ReaderMistake};
use parvol_model::shared_reads::{SharedRead, SharingMistake};
use parvol_model::snapshots::search;
use parvol_model::threads;
use parvol_model::walk::{READERS, walk_all};

#[test]
fn a_read_at_a_border_is_whole_and_fresh_and_ends_once_the_owner_stands_still() {
    let verdict = search(BorderRead { writes: 6, mistake: None });
    println!("{} states", verdict.states);
    assert_eq!(verdict.counterexample, None);
}

#[test]
fn each_rule_of_such_a_read_is_needed() {
    use ReaderMistake::*;
    for mistake in [TakesAnyAnswers, AsksOutOfOrder, HidesTheCommit, InheritsWhatIsShown] {
        let counterexample = search(BorderRead { writes: 3, mistake: Some(mistake) }).counterexample;
        println!("{mistake:?}: {}", counterexample.unwrap_or_else(|| panic!("{mistake:?} did no harm")));
    }
}

#[test]
fn a_read_that_shares_a_round_is_fresh_and_needs_each_rule() {
    use SharingMistake::*;
    let verdict = search(SharedRead(None));
    println!("{} states", verdict.states);
    assert_eq!(verdict.counterexample, None);
    for mistake in [EarlierCallConfirms, ServesWithoutAcked, WritesBeforeAllFences, SharesAfterAResume] {
        let counterexample = search(SharedRead(Some(mistake))).counterexample;
        println!("{mistake:?}: {}", counterexample.unwrap_or_else(|| panic!("{mistake:?} did no harm")));
    }
}

#[test]
fn walks_in_which_only_readers_read_keep_every_promise() {
    let walks = walk_all(READERS..READERS + 300, threads(), |_| {}, |walk| walk.violation.is_some());
    assert!(
        walks.iter().all(|walk| walk.violation.is_none()),
        "{:?}",
        walks.iter().find(|it| it.violation.is_some())
    );
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_reader_of_an_unconfirmed_leader_is_caught() {
    let is_stale = |walk: &parvol_model::walk::Walked| {
        walk.violation.as_ref().is_some_and(|it| it.what.contains("read as"))
    };
    let plant = |setup: &mut parvol_model::Setup| {
        setup.settings.planted = Some(parvol_consensus::Fault::ReadUnconfirmed)
    };
    assert!(walk_all(READERS..READERS + 3_000, threads(), plant, is_stale).iter().any(is_stale));
}
