//! How a chunk state stores one owner's commands: which are done, which of those were cancelled, and their sum.
//!
//! An owner chooses both sets, and the journal's reserve must hold whatever it chooses. Each number is one of three
//! things, so 64 of them are stored as a number in base 3. That is 14 bytes with its position, where two bitmaps of
//! varints take up to 29. Words that are all done and not cancelled are left out.

use std::collections::BTreeMap;

use parvol_types::format::Codec;
use parvol_types::{Fingerprint, Seq};

use crate::{CommandDigest, IndexSet, V4};

const DIGITS_BYTES: usize = 13;

/// 64 numbers. Each that is cancelled is also done.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Word {
    done: u64,
    cancelled: u64,
}

const USUAL: Word = Word { done: u64::MAX, cancelled: 0 };

impl Codec<V4> for Word {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let digits = (0..64).rev().map(|bit| (self.done >> bit & 1) << (self.cancelled >> bit & 1));
        let number = digits.fold(0, |number, digit: u64| 3 * number + u128::from(digit));
        bytes.extend_from_slice(&number.to_le_bytes()[..DIGITS_BYTES]);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let stored = bytes.split_off(..DIGITS_BYTES)?;
        let mut number = stored.iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte));
        let mut word = Self { done: 0, cancelled: 0 };
        for bit in 0..64 {
            word.done |= u64::from(number % 3 > 0) << bit;
            word.cancelled |= u64::from(number % 3 > 1) << bit;
            number /= 3;
        }
        (number == 0).then_some(word)
    }
}

/// The sum, the number of words through the last command, and the unusual words from the last to the first,
/// each after the number of usual ones that it skips.
pub(crate) fn encode(done: &IndexSet<Seq>, digest: &CommandDigest, bytes: &mut Vec<u8>) {
    let (full, end) = (done.prefix().0 / 64, done.last().0.div_ceil(64));
    let positions = digest.cancelled.iter().map(|word| word.0).filter(|&at| at < full).chain(full..end);
    let words: Vec<(u64, Word)> = positions
        .rev()
        .map(|at| (at, Word { done: done.word(at), cancelled: digest.cancelled_word(at) }))
        .filter(|&(_, word)| word != USUAL)
        .scan(end, |next, (at, word)| Some((std::mem::replace(next, at) - at - 1, word)))
        .collect();
    Codec::<V4>::encode(&((digest.sum, end), words), bytes);
}

pub(crate) fn decode(bytes: &mut &[u8]) -> Option<(IndexSet<Seq>, CommandDigest)> {
    let ((sum, end), stored): ((Fingerprint, u64), Vec<(u64, Word)>) = Codec::<V4>::decode(bytes)?;
    let (mut words, mut at) = (BTreeMap::new(), end);
    for (skipped, word) in stored {
        at = at.checked_sub(skipped)?.checked_sub(1)?;
        words.insert(at, word);
    }
    let full = words.iter().find(|(_, word)| word.done != u64::MAX).map_or(end, |(&at, _)| at);
    let done = IndexSet::from_words(full, (full..end).map(|at| words.get(&at).unwrap_or(&USUAL).done))?;
    let cancelled = words.iter().map(|(&at, word)| (at, word.cancelled)).filter(|word| word.1 != 0).collect();
    Some((done, CommandDigest { sum, cancelled }))
}

#[cfg(test)]
mod tests {
    use parvol_types::limits::{KIB, MAX_COUNTER, SESSION_COMMANDS};

    use super::*;

    /// Each number after `prefix` is missing, done or cancelled, as its digit is 0, 1 or 2. Returns the length.
    fn store(prefix: u64, count: u64, digit: fn(u64) -> u64) -> u64 {
        let (mut done, mut digest) = (IndexSet::through(Seq(prefix)), CommandDigest::default());
        for seq in (prefix + 1..=prefix + count).filter(|&seq| digit(seq) > 0) {
            done.insert(Seq(seq));
            digest.add(Seq(seq), Fingerprint(seq), digit(seq) == 2, done.last());
        }
        assert!(digest.is_well_formed(&done));
        let mut bytes = Vec::new();
        encode(&done, &digest, &mut bytes);
        assert_eq!(decode(&mut &bytes[..]), Some((done, digest)));
        bytes.len() as u64
    }

    #[test]
    fn any_commands_of_one_session_come_back_from_about_seven_kib() {
        let digits: [fn(u64) -> u64; 4] =
            [|_| 2, |seq| seq % 3, |seq| 2 * u64::from((seq + 1) % 64 < 2), |seq| seq / 200 % 3];
        for prefix in [0, 63, 64, MAX_COUNTER / 2 + 5] {
            for count in [0, 1, 64, 65, SESSION_COMMANDS] {
                digits.into_iter().for_each(|digit| assert!(store(prefix, count, digit) <= 7 * KIB + 64));
                assert!(store(prefix, count, |_| 1) <= 34);
            }
        }
    }

    #[test]
    fn a_hole_that_is_too_far_back_or_before_the_first_number_is_refused() {
        for (end, skipped) in [(1u64 << 50, 1u64 << 49), (5, 5)] {
            let mut bytes = Vec::new();
            let words = vec![(skipped, Word { done: 0, cancelled: 0 })];
            Codec::<V4>::encode(&((Fingerprint(0), end), words), &mut bytes);
            assert_eq!(decode(&mut &bytes[..]), None);
        }
    }
}
