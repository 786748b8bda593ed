//! The entries that a chunk state shows although they come after its applied prefix.
//!
//! Their commands are done, and yet a merge must keep them. Any other entry after the prefix whose command is done
//! is a repeat from another branch of a fork.

use std::collections::VecDeque;

use parvol_types::format::Codec;
use parvol_types::limits::WINDOW_ENTRIES;
use parvol_types::{Index, Seq};
use serde::{Deserialize, Serialize};

use crate::V4;

/// The slots that were applied past a hole, in order. Each comes with its command, since another branch may fill it otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppliedAhead(VecDeque<(Index, Seq)>);

impl AppliedAhead {
    pub(crate) fn insert(&mut self, slot: Index, seq: Seq) {
        match self.0.binary_search_by_key(&slot, |it| it.0) {
            Ok(at) => self.0[at].1 = seq,
            Err(at) => self.0.insert(at, (slot, seq)),
        }
    }

    pub(crate) fn contains(&self, slot: Index, seq: Seq) -> bool {
        self.0.binary_search(&(slot, seq)).is_ok()
    }

    pub(crate) fn slots(&self) -> impl Iterator<Item = Index> {
        self.0.iter().map(|&(slot, _)| slot)
    }

    pub(crate) fn commands(&self) -> impl Iterator<Item = Seq> {
        self.0.iter().map(|&(_, seq)| seq)
    }

    /// Forgets the slots that the applied prefix has reached. An empty list holds no memory.
    pub(crate) fn drop_through(&mut self, prefix: Index) {
        if self.0.back().is_some_and(|last| last.0 <= prefix) {
            *self = Self::default();
        }
        while self.0.front().is_some_and(|first| first.0 <= prefix) {
            self.0.pop_front();
        }
    }

    pub(crate) fn is_well_formed(&self, prefix: Index) -> bool {
        self.0.iter().is_sorted_by(|earlier, later| earlier.0 < later.0)
            && self.0.iter().all(|(slot, _)| (1..=WINDOW_ENTRIES).contains(&slot.0.wrapping_sub(prefix.0)))
    }
}

/// Stored as each pair's difference from the one before, which takes 2 to 4 bytes however large the numbers are.
impl Codec<V4> for AppliedAhead {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let before = [&(Index(0), Seq(0))].into_iter().chain(&self.0);
        let steps = self.0.iter().zip(before).map(|((slot, seq), (last_slot, last_seq))| {
            (slot.0.wrapping_sub(last_slot.0), seq.0.wrapping_sub(last_seq.0) as i64)
        });
        Codec::<V4>::encode(&steps.collect::<Vec<_>>(), bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let steps: Vec<(u64, i64)> = Codec::<V4>::decode(bytes)?;
        let pairs = steps.into_iter().scan((0u64, 0u64), |(slot, seq), (slots, seqs)| {
            (*slot, *seq) = (slot.wrapping_add(slots), seq.wrapping_add_signed(seqs));
            Some((Index(*slot), Seq(*seq)))
        });
        Some(Self(pairs.collect()))
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::format::{decode_all, encode_after};
    use parvol_types::limits::SESSION_COMMANDS;

    use super::*;

    #[test]
    fn it_holds_a_command_only_in_its_own_slot_and_only_past_the_prefix() {
        let mut ahead = AppliedAhead::default();
        for (slot, seq) in [(6, 3), (3, 5), (5, 4), (6, 3)] {
            ahead.insert(Index(slot), Seq(seq));
        }
        assert!(ahead.contains(Index(3), Seq(5)) && !ahead.contains(Index(5), Seq(5)));
        assert!(ahead.is_well_formed(Index(1)) && !ahead.is_well_formed(Index(3)));
        ahead.drop_through(Index(3));
        assert_eq!(ahead.0, [(Index(5), Seq(4)), (Index(6), Seq(3))]);
        ahead.drop_through(Index(6));
        assert_eq!(ahead.0.capacity(), 0);
    }

    #[test]
    fn the_longest_list_is_stored_in_about_four_bytes_an_entry() {
        let (mut ahead, prefix) = (AppliedAhead::default(), 1 << 40);
        for n in 1..=WINDOW_ENTRIES {
            ahead.insert(Index(prefix + n), Seq(prefix + n + n % 2 * SESSION_COMMANDS));
        }
        assert!(ahead.is_well_formed(Index(prefix)) && !ahead.is_well_formed(Index(prefix - 1)));
        let bytes = encode_after::<V4, _>(&[], &ahead);
        assert!(bytes.len() as u64 <= 4 * WINDOW_ENTRIES + 16);
        assert_eq!(decode_all::<V4, _>(&bytes), Some(ahead));
    }
}
