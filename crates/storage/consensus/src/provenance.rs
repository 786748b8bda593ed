//! Names the history that a replica's blocks and chunk state come from.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::{EntryId, Index, Term};
use serde::{Deserialize, Serialize};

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
