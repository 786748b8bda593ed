use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

/// Term history after term history, against a twin that lists the term of every sealed slot, or its no-op.
fn twins() -> impl Strategy<Value = (TermHistory, Vec<Option<Term>>)> {
    let election = (1..3u64, vec(any::<bool>(), 0..6));
    vec(election, 0..14).prop_map(|elections| {
        let (mut term_history, mut slots) = (TermHistory::initial_config(), Vec::new());
        for (jump, kept) in elections {
            let open = (slots.len() as u64 + 1..).map(Index).zip(&kept);
            let skipped: Vec<Index> = open.filter(|(_, kept)| !**kept).map(|(index, _)| index).collect();
            slots.extend(kept.iter().map(|kept| kept.then_some(term_history.term())));
            while slots.last() == Some(&None) {
                slots.pop();
            }
            term_history = term_history.succeeded(
                Term(term_history.term().0 + jump),
                Index(slots.len() as u64),
                &skipped,
                None,
            );
        }
        (term_history, slots)
    })
}

fn assert_same(term_history: &TermHistory, slots: &[Option<Term>]) {
    assert!(term_history.is_well_formed());
    assert_eq!(term_history.sealed().0, slots.len() as u64);
    for index in (1..slots.len() as u64 + 3).map(Index) {
        let term = slots.get(index.0 as usize - 1).copied().unwrap_or(Some(term_history.term()));
        let recalled = index > term_history.base();
        assert_eq!(
            term_history.entry_at(index),
            term.filter(|_| recalled).map(|term| EntryId { index, term })
        );
        assert_eq!(term_history.skips(index), recalled && term.is_none());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn names_the_entry_of_every_slot((term_history, slots) in twins()) {
        prop_assert_eq!(term_history.base(), Index(0));
        assert_same(&term_history, &slots);
    }

    #[test]
    fn forgets_only_what_is_released((mut term_history, slots) in twins(), base in 0..60u64, margin in 0..60u64) {
        term_history.trim(Index(base), margin);
        assert_same(&term_history, &slots);
        prop_assert!(term_history.base().0 <= base);
        prop_assert!(base < term_history.sealed().0 || term_history.terms.len() <= TERM_HISTORY_TERMS);
    }
}

#[test]
fn a_term_that_kept_nothing_leaves_no_trace() {
    let first = TermHistory::initial_config().succeeded(Term(1), Index(0), &[], None);
    let through_second =
        first.succeeded(Term(2), Index(3), &[], None).succeeded(Term(3), Index(3), &[Index(4)], None);
    assert_eq!(through_second, first.succeeded(Term(3), Index(3), &[], None));
}
