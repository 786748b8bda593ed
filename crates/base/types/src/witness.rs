//! An owner is one of a leader's three witnesses (C8). This is its side, and `consensus::group::witnesses` has the rule.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_COUNTER, WINDOW_ENTRIES};
use crate::request::{Command, Op};
use crate::{Epoch, Fingerprint, Index, Seq, Term};

/// A slot, and the value after it of the hash chain over a term's entries.
pub type Edge = (Index, u64);

/// Adds a number to a hash, with the finalizer of SplitMix64.
pub fn mix(hash: u64, number: u64) -> u64 {
    let mut mixed = (hash ^ number).wrapping_add(0x9e37_79b9_7f4a_7c15);
    mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

/// The value of the hash chain after a command's entry. It covers nothing that the owner does not know.
pub fn chain_after_command(before: u64, seq: Seq, op: Op, fingerprint: Fingerprint) -> u64 {
    [0, seq.0, fingerprint.0, matches!(op, Op::Cancel(_) | Op::Abort(_)).into()].into_iter().fold(before, mix)
}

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

    /// The part that ends at a slot, if it covers that.
    pub fn through(&self, slot: Index) -> Option<Self> {
        let values = self.values.get(..=usize::try_from(slot.0.checked_sub(self.witnessed.0)?).ok()?)?;
        Some(Self { witnessed: self.witnessed, values: values.to_vec() })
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
    /// A leader's entries, and the number of the latest round of reads that waits for witnesses. If the leader wants
    /// [pledges](Pledge), it adds the number of the command that would come next.
    Entries(ChainEnd, u64, Option<Seq>),
}

/// An owner's agreement in advance to the chain that has a command in the next slot. It comes with that command, and with
/// any later ones that have no pledge of their own, so that they do not take the slot.
///
/// It cannot be taken back. If the slot goes to anything else, the owner is no witness until the voters have settled it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pledge {
    /// The leader's.
    pub term: Term,
    /// The end of that chain.
    pub edge: Edge,
}

impl Pledge {
    /// What it amounts to. Only an owner whose fence has been answered gives one.
    pub fn echo(self, epoch: Epoch) -> OwnerEcho {
        let echo = Echo { edge: self.edge, round: 0 };
        OwnerEcho { epoch, has_fenced: true, term: self.term, echo, is_pledge: true, is_invited: true }
    }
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
    /// Whether that was a [`Pledge`], which no leader need ever have announced.
    pub is_pledge: bool,
    /// Whether it may pledge more.
    pub is_invited: bool,
}

/// What an owner has agreed to in one chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Agreed {
    pub term: Term,
    edge: Edge,
    /// The last term whose term history it was asked about. That may drop whatever an earlier term answers from now on.
    pub floor: Term,
    /// Whether the edge is that of a pledge.
    pub is_pledge: bool,
    /// The command for which the leader wants the next pledge.
    pub invited: Option<Seq>,
}

impl Agreed {
    /// Agrees to an announcement if that includes all that it has agreed to before.
    pub fn hear(&mut self, term: Term, announcement: &Announcement) -> Echo {
        let is_new_term = term > self.term;
        (self.term, self.invited) = (self.term.max(term), None);
        match announcement {
            Announcement::TermHistory(hash) => {
                if is_new_term {
                    (self.edge, self.floor, self.is_pledge) = ((Index(0), *hash), term, false);
                }
                Echo { edge: self.edge, round: 0 }
            }
            Announcement::Entries(chain, round, invited) => {
                // What the two other witnesses have settled otherwise never left its maker.
                let (slot, value) = self.edge;
                let is_included = slot <= chain.witnessed || chain.at(slot) == Some(value);
                if is_new_term || term == self.term && is_included {
                    self.edge = chain.edges().next_back().unwrap_or(self.edge);
                    (self.is_pledge, self.invited) = (false, *invited);
                }
                Echo { edge: self.edge, round: *round }
            }
        }
    }

    /// Agrees to a new command in the next slot, if the edge covers every earlier command.
    pub fn pledge(&mut self, &Command { seq, op, fingerprint, .. }: &Command) {
        if self.invited == Some(seq) && matches!(op, Op::Write(_)) {
            self.edge = (self.edge.0.next(), chain_after_command(self.edge.1, seq, op, fingerprint));
            (self.is_pledge, self.invited) = (true, Some(seq.next()));
        }
    }

    pub fn last_pledge(&self) -> Option<Pledge> {
        self.is_pledge.then_some(Pledge { term: self.term, edge: self.edge })
    }
}
