//! An owner is one of a leader's three witnesses (C8). This is its side, and `consensus::group::witnesses` has the rule.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_COUNTER, WINDOW_ENTRIES};
use crate::version::Unused;
use crate::{Epoch, Index, Seq, Term};

/// A slot, and the value after it of the hash chain over a term's entries.
pub type Edge = (Index, u64);

/// The end of a leader's hash chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainEnd {
    /// Two witnesses have agreed to the entries through this slot.
    pub witnessed: Index,
    /// The value after that slot, and after each later one.
    pub values: Vec<u64>,
}

impl ChainEnd {
    /// Whether a leader may send it.
    pub fn is_well_formed(&self) -> bool {
        self.witnessed.0 <= MAX_COUNTER && (1..=WINDOW_ENTRIES + 1).contains(&(self.values.len() as u64))
    }

    /// In order.
    pub fn edges(&self) -> impl DoubleEndedIterator<Item = Edge> {
        self.values.iter().enumerate().map(|(at, &value)| (Index(self.witnessed.0 + at as u64), value))
    }

    /// Its value after a slot, if it covers that.
    pub fn at(&self, slot: Index) -> Option<u64> {
        self.values.get(usize::try_from(slot.0.checked_sub(self.witnessed.0)?).ok()?).copied()
    }
}

/// What a witness is asked to agree to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Announcement {
    /// A hash of a candidate's name and of its term history.
    TermHistory(u64),
    /// A leader's entries, and the number of the latest round of reads that waits for witnesses. A leader of 0.4.0 may add
    /// an invitation to pledge, which an owner is free to ignore.
    Entries(ChainEnd, u64, Unused<Option<Seq>>),
}

/// A witness's answer. It is the same whether or not the witness agrees, since the one that asked can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Echo {
    /// The last edge that it has agreed to in this term. A term history's hash counts as that of slot 0.
    pub edge: Edge,
    /// As announced, or 0 for a term history.
    pub round: u64,
}

/// An owner's [`Echo`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerEcho {
    /// The owner's.
    pub epoch: Epoch,
    /// Whether the chunk has answered its fence.
    pub has_fenced: bool,
    /// The latest term in which it has agreed to anything.
    pub term: Term,
    /// What that was.
    pub echo: Echo,
    /// Whether an owner of 0.4.0 has pledged, and may pledge more. Only a leader of 0.4.0 invites that, for its own term.
    pub pledging: Unused<(bool, bool)>,
}

/// What an owner has agreed to in one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Agreed {
    pub term: Term,
    edge: Edge,
    /// The last term whose term history it was asked about. That may drop whatever an earlier term answers from now on.
    pub floor: Term,
}

impl Agreed {
    /// Agrees to an announcement if that includes all that it has agreed to before.
    pub fn hear(&mut self, term: Term, announcement: &Announcement) -> Echo {
        let is_new_term = term > self.term;
        self.term = self.term.max(term);
        match announcement {
            Announcement::TermHistory(hash) => {
                if is_new_term {
                    (self.edge, self.floor) = ((Index(0), *hash), term);
                }
                Echo { edge: self.edge, round: 0 }
            }
            Announcement::Entries(chain, round, _) => {
                // What the two other witnesses have settled otherwise never left its maker.
                let (slot, value) = self.edge;
                let is_included = slot <= chain.witnessed || chain.at(slot) == Some(value);
                if is_new_term || term == self.term && is_included {
                    self.edge = chain.edges().next_back().unwrap_or(self.edge);
                }
                Echo { edge: self.edge, round: *round }
            }
        }
    }
}
