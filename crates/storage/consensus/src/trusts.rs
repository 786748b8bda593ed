//! The operator's trusts that a term history descends from (C5).
//!
//! A disk and the metadata may both have forgotten a trust or a vouch. The next trust then starts terms that an absent
//! replica has used too, or lower ones, and numbers no longer tell which of two term histories continues the other.
//! So the first leader after a trust adds a random id to its term history, and every successor inherits it.

use parvol_types::{EntryId, Index, Term};
use serde::{Deserialize, Serialize};

use crate::vouch::{is_operators_period, period};

/// How many trusts a term history recalls.
const RECALLED: usize = 8;

/// The last few trusts, oldest first. There are none below level 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trusts(pub(crate) Vec<Trust>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Trust {
    pub id: u64,
    /// The slot before the first that was filled after the trust.
    pub before: Index,
    /// The term of that first slot.
    pub term: Term,
}

/// What one replica knows of its own past.
#[derive(Clone, Copy)]
pub(crate) struct Descent<'a> {
    pub trusts: &'a Trusts,
    /// The term of its term history.
    pub term: Term,
    /// A slot that is known to have been filled under that term history, or zero.
    pub filled: Index,
}

impl Trusts {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of the term history that begins `term` after the slot `end`. If that is the first in the period of a
    /// trust, the trust gets `new_id`.
    pub(crate) fn succeeded(&self, term: Term, end: Index, new_id: Option<u64>) -> Self {
        let is_new =
            is_operators_period(term) && self.0.last().is_none_or(|it| period(it.term) < period(term));
        let new = new_id.filter(|_| is_new).map(|id| Trust { id, before: end, term });
        let inherit = |&it: &Trust| if it.before < end { it } else { Trust { before: end, term, ..it } };
        let mut trusts = Vec::from_iter(self.0.iter().map(inherit).chain(new));
        trusts.drain(..trusts.len().saturating_sub(RECALLED));
        Self(trusts)
    }

    /// Whether a trust of a later period than the entry's began before its slot, which leaves that entry out.
    pub(crate) fn has_ended_before(&self, id: EntryId) -> bool {
        self.0.iter().any(|trust| period(trust.term) > period(id.term) && trust.before < id.index)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.0.len() <= RECALLED
    }

    fn lacks(&self, trust: &Trust) -> bool {
        let may_have_dropped_it = self.0.len() == RECALLED && trust.term <= self.0[0].term;
        !may_have_dropped_it && self.0.iter().all(|it| it.id != trust.id)
    }
}

impl Descent<'_> {
    /// Whether the two are on different branches, which takes a disk that has forgotten a sealed term history.
    pub fn has_parted_from(self, other: Self) -> bool {
        self.term == other.term && self.trusts != other.trusts
            || self.is_missing_from(other)
            || other.is_missing_from(self)
    }

    /// A leader fills a slot only after its seal, and every later term history descends from a sealed one.
    fn is_missing_from(self, other: Self) -> bool {
        let mut sealed = self.trusts.0.iter().filter(|trust| trust.before < self.filled);
        sealed.any(|trust| trust.term <= other.term && other.trusts.lacks(trust))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vouch::period_after;

    fn term(n: u64) -> Term {
        Term(period_after(Term(1)).0 + n)
    }

    /// Each leader has this id and term, and begins after slot 10.
    fn elected(leaders: &[(u64, u64)]) -> Trusts {
        leaders.iter().fold(Trusts::default(), |it, &(id, n)| it.succeeded(term(n), Index(10), Some(id)))
    }

    fn descent(trusts: &Trusts, term: Term, filled: u64) -> Descent<'_> {
        Descent { trusts, term, filled: Index(filled) }
    }

    #[test]
    fn two_trusts_that_have_both_served_have_parted_whatever_their_terms() {
        for (mine, theirs) in [(1, 1), (1, 2), (2, 1)] {
            let (one, other) = (elected(&[(7, mine)]), elected(&[(8, theirs)]));
            assert!(descent(&one, term(mine), 11).has_parted_from(descent(&other, term(theirs), 11)));
        }
    }

    #[test]
    fn a_first_leader_that_never_sealed_its_term_history_has_not() {
        let (unsealed, sealed) = (elected(&[(8, 2)]), elected(&[(7, 1), (9, 3)]));
        assert!(!descent(&unsealed, term(2), 10).has_parted_from(descent(&sealed, term(3), 11)));
    }

    #[test]
    fn nor_has_a_term_history_that_drops_all_the_entries_after_a_trust() {
        let (earlier, later) = (elected(&[(7, 1)]), elected(&[(7, 1), (8, 2)]));
        assert!(!descent(&earlier, term(1), 11).has_parted_from(descent(&later, term(2), 11)));
    }

    #[test]
    fn nor_has_a_replica_that_has_missed_more_trusts_than_are_recalled() {
        let (absent, mut last) = (elected(&[(7, 1)]), term(1));
        let mut trusts = absent.clone();
        for n in 1..=2 * RECALLED as u64 {
            last = period_after(last);
            trusts = trusts.succeeded(last, Index(10 + n), Some(100 + n));
            assert!(!descent(&absent, term(1), 11).has_parted_from(descent(&trusts, last, 11 + n)));
        }
        assert_eq!(trusts.0.len(), RECALLED);
    }

    #[test]
    fn a_trust_gets_its_own_id_although_nothing_was_written_since_the_last() {
        let (idle, next) = (elected(&[(7, 1)]), period_after(term(1)));
        let [one, other] = [8, 9].map(|id| idle.succeeded(next, Index(10), Some(id)));
        assert!(descent(&one, next, 10).has_parted_from(descent(&other, next, 10)));
    }
}
