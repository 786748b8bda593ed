//! What a replica remembers of the entries that it has released although some voter lacked them.
//!
//! That voter may hold others in those slots, from an earlier life of a resumed leader, and an owner may have been answered
//! for them. A resync would replace them, so it begins with a comparison (C8).

use parvol_types::Index;
use parvol_types::format::Codec;
use parvol_types::limits::{MAX_COUNTER, WINDOW_ENTRIES};
use serde::{Deserialize, Serialize};

/// How many windows of slots are covered. Two lives part within one window of the leader's applied prefix, and the second
/// is for the lag of the slowest voter.
pub(crate) const HASHED_WINDOWS: u64 = 2;

/// A short hash for each of some consecutive slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryHashes {
    /// They come after this slot.
    after: Index,
    /// Zeroes stand for a slot of which nothing is known.
    hashes: Vec<[u8; 2]>,
}

impl EntryHashes {
    const UNKNOWN: [u8; 2] = [0; 2];

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Drops those through `after`, and adds the given ones. They are in order.
    pub(crate) fn advance(&mut self, after: Index, later: impl Iterator<Item = (Index, u64)>) {
        let dropped = after.0.saturating_sub(self.after.0).min(self.hashes.len() as u64);
        self.hashes.drain(..dropped as usize);
        self.after = self.after.max(after);
        for (slot, hash) in later {
            if let Some(at) =
                slot.0.checked_sub(self.after.0 + 1).filter(|&at| at >= self.hashes.len() as u64)
            {
                self.hashes.resize(at as usize, Self::UNKNOWN);
                self.hashes.push((hash as u16).max(1).to_le_bytes());
            }
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Drops those after a slot.
    pub(crate) fn through(mut self, last: Index) -> Self {
        self.hashes.truncate(usize::try_from(last.0.saturating_sub(self.after.0)).unwrap_or(usize::MAX));
        self
    }

    /// The slots that both know, and fill differently.
    pub(crate) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Index> + 'a {
        let slots = (self.after.0 + 1..).map(Index).take(self.hashes.len());
        slots.filter(|&slot| self.at(slot).zip(other.at(slot)).is_some_and(|(mine, theirs)| mine != theirs))
    }

    fn at(&self, slot: Index) -> Option<[u8; 2]> {
        let at = usize::try_from(slot.0.checked_sub(self.after.0)?.checked_sub(1)?).ok()?;
        self.hashes.get(at).copied().filter(|&hash| hash != Self::UNKNOWN)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.after.0 <= MAX_COUNTER && self.hashes.len() as u64 <= HASHED_WINDOWS * WINDOW_ENTRIES
    }
}

/// How far a replica's released entries are known to be every voter's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unforked {
    /// All of them are.
    #[default]
    All,
    /// Those through this slot are.
    Through(Index),
    /// Since level 4: the same, with the hashes of the next ones.
    WithHashes(Index, EntryHashes),
}

impl Unforked {
    pub(crate) fn new(through: Index, base: Index, hashes: &EntryHashes) -> Self {
        match through < base {
            false => Self::All,
            true if hashes.is_empty() => Self::Through(through),
            true => Self::WithHashes(through, hashes.clone()),
        }
    }

    pub(crate) fn split(self, base: Index) -> (Index, EntryHashes) {
        match self {
            Self::All => (base, EntryHashes::default()),
            Self::Through(slot) => (slot, EntryHashes::default()),
            Self::WithHashes(slot, hashes) => (slot, hashes),
        }
    }
}

// The first two variants have the bytes of an `Option`.
parvol_types::layout!(every format {
    enum Unforked { 0 => All, 1 => Through(slot: Index), 2 => WithHashes(slot: Index, hashes: EntryHashes) };
});

impl<F> Codec<F> for EntryHashes {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<F>::encode(&(self.after, self.hashes.len() as u64), bytes);
        bytes.extend_from_slice(self.hashes.as_flattened());
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (after, count): (Index, u64) = Codec::<F>::decode(bytes)?;
        let hashes = bytes.split_off(..usize::try_from(count).ok()?.checked_mul(2)?)?;
        Some(Self { after, hashes: hashes.as_chunks().0.to_vec() }).filter(Self::is_well_formed)
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::format::assert_golden;

    use super::*;

    fn of(after: u64, hashes: &[(u64, u64)]) -> EntryHashes {
        let mut all = EntryHashes::default();
        all.advance(Index(after), hashes.iter().map(|&(slot, hash)| (Index(slot), hash)));
        all
    }

    #[test]
    fn only_slots_that_both_know_can_differ() {
        let mut mine = of(2, &[(3, 30), (4, 40), (6, 60), (7, 70)]);
        let theirs = of(3, &[(4, 41), (5, 50), (6, 60), (7, 0), (8, 80)]);
        assert_eq!(Vec::from_iter(mine.differences(&theirs)), [Index(4), Index(7)]);
        mine.advance(Index(4), [(Index(8), 81)].into_iter());
        assert_eq!(Vec::from_iter(theirs.differences(&mine)), [Index(7), Index(8)]);
        mine.advance(Index(8), std::iter::empty());
        assert_eq!(mine, EntryHashes::default());
    }

    /// These bytes must never be edited.
    #[test]
    fn stored_hashes() {
        assert_golden(crate::V5, Unforked::WithHashes(Index(9), of(9, &[(11, 0x0304)])), "0209090200000403");
    }
}
