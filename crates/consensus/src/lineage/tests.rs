use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

/// Lineage after lineage, against a twin that lists the term of every sealed slot, or its no-op.
fn twins() -> impl Strategy<Value = (Lineage, Vec<Option<Term>>)> {
    let election = (1..3u64, vec(any::<bool>(), 0..6));
    vec(election, 0..14).prop_map(|elections| {
        let (mut lineage, mut slots) = (Lineage::founding(), Vec::new());
        for (jump, kept) in elections {
            let open = (slots.len() as u64 + 1..).map(Index).zip(&kept);
            let skipped: Vec<Index> = open.filter(|(_, kept)| !**kept).map(|(index, _)| index).collect();
            slots.extend(kept.iter().map(|kept| kept.then_some(lineage.term())));
            while slots.last() == Some(&None) {
                slots.pop();
            }
            lineage = lineage.succeeded(Term(lineage.term().0 + jump), Index(slots.len() as u64), &skipped);
        }
        (lineage, slots)
    })
}

fn assert_same(lineage: &Lineage, slots: &[Option<Term>]) {
    assert!(lineage.is_well_formed());
    assert_eq!(lineage.sealed().0, slots.len() as u64);
    for index in (1..slots.len() as u64 + 3).map(Index) {
        let term = slots.get(index.0 as usize - 1).copied().unwrap_or(Some(lineage.term()));
        let recalled = index > lineage.base();
        assert_eq!(lineage.entry_at(index), term.filter(|_| recalled).map(|term| EntryId { index, term }));
        assert_eq!(lineage.skips(index), recalled && term.is_none());
    }
}

proptest! {
    #[test]
    fn names_the_entry_of_every_slot((lineage, slots) in twins()) {
        prop_assert_eq!(lineage.base(), Index(0));
        assert_same(&lineage, &slots);
    }

    #[test]
    fn forgets_only_what_is_released((mut lineage, slots) in twins(), base in 0..60u64, margin in 0..60u64) {
        lineage.trim(Index(base), margin);
        assert_same(&lineage, &slots);
        prop_assert!(lineage.base().0 <= base);
        prop_assert!(base < lineage.sealed().0 || lineage.terms.len() <= LINEAGE_TERMS);
    }
}

#[test]
fn a_term_that_kept_nothing_leaves_no_trace() {
    let first = Lineage::founding().succeeded(Term(1), Index(0), &[]);
    let through_second = first.succeeded(Term(2), Index(3), &[]).succeeded(Term(3), Index(3), &[Index(4)]);
    assert_eq!(through_second, first.succeeded(Term(3), Index(3), &[]));
}
