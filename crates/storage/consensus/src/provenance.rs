//! Names the history that a replica's blocks and chunk state come from.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::{EntryId, Index, Term};
use serde::{Deserialize, Serialize};

use crate::IndexSet;

/// Set in `term_history` if the blocks are mixed. No term is that high, so 0.2.0 takes such blocks to have diverged too.
const MIXED: u64 = MAX_COUNTER << 1;

/// The entries that some blocks may show: those of one term history, through one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// That slot, and its term. The term is 0 if the term history no longer recalls it.
    pub last: EntryId,
    /// The term of the earliest term history that is known to fill all those slots in the same way.
    pub term_history: Term,
}

impl Provenance {
    /// For the blocks of a replica that is set aside after a fork. It counts as mixed.
    pub(crate) const FORKED: Self =
        Self { last: EntryId { index: Index(MAX_COUNTER), term: Term(1) }, term_history: Term(MIXED) };

    /// The same term history's entries through another slot.
    pub(crate) fn through(self, index: Index) -> Self {
        Self { last: EntryId { index, term: Term(0) }, term_history: Term(self.term_history.0 & !MIXED) }
    }

    /// For blocks whose applied prefix is of this term history, and which may show anything after it. No term history
    /// continues that.
    pub(crate) fn mixed(self) -> Self {
        Self { term_history: Term(self.term_history.0 | MIXED), ..self.through(Index(MAX_COUNTER)) }
    }

    pub(crate) fn is_mixed(self) -> bool {
        self.last.index.0 == MAX_COUNTER
    }

    pub(crate) fn is_well_formed(self) -> bool {
        self.last.index.0 <= MAX_COUNTER && self.last.term <= self.term_history
    }
}

/// The entries of other replicas that a resync or a repair has brought into the blocks or the chunk state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Foreign {
    /// Their last slot and their term history.
    pub provenance: Provenance,
    /// Exactly which slots their sources had applied. Absent if one did not say, as below level 3. Any slot through the
    /// last is then in doubt.
    pub slots: Option<IndexSet<Index>>,
}

impl Foreign {
    pub(crate) fn last(&self) -> Index {
        self.provenance.last.index
    }

    pub(crate) fn may_show(&self, slot: Index) -> bool {
        self.slots.as_ref().map_or(slot <= self.last(), |slots| slots.contains(slot))
    }

    /// The slot through which it has no holes, or none that are known.
    pub(crate) fn prefix(&self) -> Index {
        self.slots.as_ref().map_or(self.last(), IndexSet::prefix)
    }

    /// Both together. The later of their term histories must keep the entries of the other.
    pub(crate) fn with(&self, other: &Self) -> Self {
        let (mine, theirs) = (self.provenance, other.provenance);
        let last = if theirs.last.index > mine.last.index { theirs.last } else { mine.last };
        let slots = self.slots.clone().zip(other.slots.as_ref()).map(|(mut slots, others)| {
            slots.extend(others);
            slots
        });
        Self {
            provenance: Provenance { last, term_history: mine.term_history.max(theirs.term_history) },
            slots,
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.provenance.is_well_formed()
            && self.slots.as_ref().is_none_or(|slots| slots.last() == self.last())
    }
}

impl From<Provenance> for Foreign {
    fn from(provenance: Provenance) -> Self {
        Self { provenance, slots: None }
    }
}
