//! Names the history that a replica's blocks and chunk state come from.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::{EntryId, Term};
use serde::{Deserialize, Serialize};

/// The entries that some blocks may show: those of one term history, through one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// That slot, and its term. The term is 0 if the term history no longer recalls it.
    pub last: EntryId,
    /// The term of the earliest term history that is known to fill all those slots in the same way.
    pub term_history: Term,
}

impl Provenance {
    pub(crate) fn is_well_formed(self) -> bool {
        self.last.index.0 <= MAX_COUNTER && self.last.term <= self.term_history
    }
}
