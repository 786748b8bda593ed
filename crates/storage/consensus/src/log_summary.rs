//! What one replica tells another of its log, so that either can see whether one of them was restored.

use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};
use parvol_types::{EntryId, Epoch, Fingerprint, Incarnation, Index, Seq, Term};
use serde::{Deserialize, Serialize};

use crate::{Action, ChunkState, Entry, IndexSet, LogPosition};

/// A summary of a replica's log and chunk state. It comes from memory, so it waits for no disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSummary {
    /// The replica's.
    pub incarnation: Incarnation,
    /// Its term history's term, and its prefix as a candidate.
    pub position: LogPosition,
    /// False while a resync has filled some of its slots from another term history.
    pub is_comparable: bool,
    /// Whether it has led that term, and has run since. Only 0.2.0 reads this.
    pub has_led: bool,
    /// Whether it is letting others stand.
    pub has_withdrawn: bool,
    /// It has released the entries through this slot.
    pub base: Index,
    /// The slots that it has.
    pub known: IndexSet<Index>,
    /// Those that an owner may have been answered for. Only their leader knows that it has answered no others.
    pub answerable: IndexSet<Index>,
    /// The term of the last of those.
    pub answerable_term: Term,
    /// The end of its applied prefix. The term is 0 if it is not recalled.
    pub applied: EntryId,
    /// The commands in all its slots. A hole may hide a fence, so there can be too many.
    pub held: Commands,
    /// Those that it has applied or holds before any hole, and so would keep as a leader.
    pub kept: Commands,
}

/// The commands of the latest owner in some slots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commands {
    /// That owner.
    pub epoch: Epoch,
    /// Their numbers.
    pub numbers: IndexSet<Seq>,
    /// Of their fingerprints.
    pub sum: Fingerprint,
}

/// A checksum of the entries that two replicas both retain, and of the slots that they are in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedEntries {
    /// They come after this slot.
    pub base: Index,
    /// They are in these slots.
    pub slots: IndexSet<Index>,
    /// The checksum.
    pub sum: u64,
}

impl SharedEntries {
    pub(crate) fn sum_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> u64 {
        entries.fold(0, Self::add)
    }

    /// Adds the next entry to a checksum.
    pub(crate) fn add(sum: u64, entry: &Entry) -> u64 {
        let contents = match &entry.action {
            Action::Command(seq, op, fingerprint) => seq.0 ^ fingerprint.0 ^ op.payload_bytes() << 32,
            Action::Fence(epoch) => !epoch.number,
            Action::Members(members) => members.generation.rotate_left(32),
            Action::DeleteSnapshot(id) => id.0.rotate_left(48),
        };
        (sum ^ contents).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(31)
    }
}

impl LogSummary {
    /// Whether the two should fill their slots alike.
    pub(crate) fn is_comparable_with(&self, other: &Self) -> bool {
        self.is_comparable && other.is_comparable && self.position.term_history == other.position.term_history
    }

    pub(crate) fn is_well_formed(&self, term: Term) -> bool {
        self.position.term_history <= term && self.known.last().max(self.base).0 <= MAX_COUNTER
    }
}

impl Commands {
    /// Those of a chunk state, and of the entries that follow it.
    pub(crate) fn of<'a>(chunk_state: &ChunkState, entries: impl Iterator<Item = &'a Entry>) -> Self {
        let ChunkState { epoch, done, digest, .. } = chunk_state;
        let mut commands = Self { epoch: *epoch, numbers: done.clone(), sum: digest.sum };
        entries.for_each(|entry| commands.push(entry));
        commands
    }

    pub(crate) fn push(&mut self, entry: &Entry) {
        match entry.action {
            Action::Fence(epoch) => {
                *self = Self { epoch, numbers: IndexSet::default(), sum: Fingerprint::default() }
            }
            Action::Command(seq, _, fingerprint) => self.add(seq, fingerprint),
            Action::Members(_) | Action::DeleteSnapshot(_) => {}
        }
    }

    pub(crate) fn add(&mut self, seq: Seq, fingerprint: Fingerprint) {
        if self.numbers.reaches(seq, MAX_INDEX_SET_SPAN) && !self.numbers.contains(seq) {
            self.numbers.insert(seq);
            self.sum = self.sum.plus(fingerprint);
        }
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.epoch == other.epoch && self.numbers.includes(&other.numbers)
    }
}
