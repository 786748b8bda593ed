//! What lets an owner verify that the commands applied under its numbers are the ones that it sent.
//!
//! An owner that is restored with its memory uses numbers again, and would take the answers to the forgotten
//! commands for its own.

use parvol_types::limits::SESSION_COMMANDS;
use parvol_types::{Fingerprint, Seq};
use serde::{Deserialize, Serialize};

use crate::IndexSet;

/// How many words of 64 commands before the last one's can hold a command that its owner still waits for.
const RECENT_WORDS: u64 = SESSION_COMMANDS / 64;

/// A summary of one owner's applied commands. It does not depend on the order in which they were applied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandDigest {
    pub(crate) sum: Fingerprint,
    /// The recent commands that took effect as [`Op::Cancel`](parvol_types::request::Op::Cancel), which has the
    /// fingerprint of what it cancels. These are the words of a bitmap that are not empty, by position.
    pub(crate) cancelled: Vec<(u64, u64)>,
}

impl CommandDigest {
    /// Adds a command that is applied for the first time. `last` is the highest number applied, this one included.
    pub(crate) fn add(&mut self, seq: Seq, fingerprint: Fingerprint, is_cancelled: bool, last: Seq) {
        self.sum = self.sum.plus(fingerprint);
        if is_cancelled {
            let (position, bit) = place(seq);
            match self.cancelled.binary_search_by_key(&position, |word| word.0) {
                Ok(at) => self.cancelled[at].1 |= bit,
                Err(at) => self.cancelled.insert(at, (position, bit)),
            }
        }
        let old = self.cancelled.partition_point(|word| word.0 + RECENT_WORDS < place(last).0);
        self.cancelled.drain(..old);
    }

    pub(crate) fn is_cancelled(&self, seq: Seq) -> bool {
        let (position, bit) = place(seq);
        self.cancelled_word(position) & bit != 0
    }

    pub(crate) fn cancelled_word(&self, position: u64) -> u64 {
        self.cancelled.binary_search_by_key(&position, |word| word.0).map_or(0, |at| self.cancelled[at].1)
    }

    /// Whether it can be the digest of these commands.
    pub(crate) fn is_well_formed(&self, done: &IndexSet<Seq>) -> bool {
        self.cancelled.len() as u64 <= RECENT_WORDS + 1
            && self.cancelled.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && self.cancelled.iter().all(|&(position, bits)| bits != 0 && bits & !done.word(position) == 0)
    }
}

/// A command's word and bit, as in an [`IndexSet`].
fn place(seq: Seq) -> (u64, u64) {
    let number = seq.0.wrapping_sub(1);
    (number / 64, 1 << (number % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_recalls_every_cancellation_that_an_owner_can_wait_for_and_stays_bounded() {
        let mut digest = CommandDigest::default();
        for seq in 1..=3 * SESSION_COMMANDS {
            digest.add(Seq(seq), Fingerprint(seq), seq % 3 == 0, Seq(seq));
            let oldest = (seq + 1).saturating_sub(SESSION_COMMANDS).max(1);
            assert_eq!(digest.is_cancelled(Seq(oldest)), oldest % 3 == 0);
            assert!(digest.is_well_formed(&IndexSet::through(Seq(seq))));
        }
    }
}
