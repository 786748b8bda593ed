//! A set of numbers that fills up from 1: a prefix, and a bitmap of what lies past the first hole.

use std::fmt;
use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::format::Codec;
use crate::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};

type Words = SmallVec<[u64; 2]>;

/// A set of indexes or command numbers. Its size follows the distance from its first hole to its
/// last member, never the numbers themselves. It always contains 0.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct IndexSet<T> {
    /// Bit `n - 1` stands for `n`. This many words of ones come before `words`.
    full: u64,
    /// Never starts with a full word or ends with an empty one, so equal sets are equal values.
    words: Words,
    of: PhantomData<T>,
}

impl<T: Copy + From<u64> + Into<u64>> IndexSet<T> {
    /// Everything up to and including `last`.
    pub fn through(last: T) -> Self {
        let last: u64 = last.into();
        Self::tidied(last / 64, SmallVec::from_slice(&[(1 << (last % 64)) - 1]))
    }

    /// The last number before the first hole.
    pub fn prefix(&self) -> T {
        (self.full * 64 + u64::from(self.word(self.full).trailing_ones())).into()
    }

    /// The greatest member.
    pub fn last(&self) -> T {
        let unused = self.words.last().map_or(0, |word| word.leading_zeros());
        (self.end_word() * 64 - u64::from(unused)).into()
    }

    /// Whether `number` is a member.
    pub fn contains(&self, number: T) -> bool {
        number.into().checked_sub(1).is_none_or(|bit| self.word(bit / 64) >> (bit % 64) & 1 == 1)
    }

    /// Whether every member of `other` is one of this set.
    pub fn includes(&self, other: &Self) -> bool {
        other.next_not_in(self, 0.into()).is_none()
    }

    /// Whether `number` is at most `span` past the prefix.
    pub fn reaches(&self, number: T, span: u64) -> bool {
        number.into() <= self.prefix().into() + span
    }

    /// Adds `number`. The caller has made sure that the set [reaches](Self::reaches) it.
    pub fn insert(&mut self, number: T) {
        if let Some(bit) = number.into().checked_sub(1) {
            self.add_word(bit / 64, 1 << (bit % 64));
            self.tidy();
        }
    }

    /// Its members that are no greater than `last`.
    pub fn up_to(&self, last: T) -> Self {
        let last: u64 = last.into().min(self.last().into());
        let (full, end) = (self.full.min(last / 64), last / 64);
        let words = (full..end).map(|at| self.word(at)).chain([self.word(end) & ((1 << (last % 64)) - 1)]);
        Self::tidied(full, words.collect())
    }

    /// Adds every member of `other`.
    pub fn extend(&mut self, other: &Self) {
        if other.full > self.full {
            let passed = (other.full - self.full).min(self.words.len() as u64);
            self.words.drain(..passed as usize);
            self.full = other.full;
        }
        for at in self.full..other.end_word() {
            self.add_word(at, other.word(at));
        }
        self.tidy();
    }

    /// Adds every number that a majority of the seats' sets contains, as `Members::majority` counts it.
    /// The work follows the distance from this set's prefix to their last member.
    pub fn extend_by_majority(&mut self, seats: [&Self; 4]) {
        for at in self.full..seats.iter().map(|set| set.end_word()).fold(0, u64::max) {
            let [first, second, old, new] = seats.map(|set| set.word(at));
            self.add_word(at, first & second | (first | second) & old & new);
        }
        self.tidy();
    }

    /// The least member after `after` that `other` lacks.
    pub fn next_not_in(&self, other: &Self, after: T) -> Option<T> {
        let first_bit: u64 = after.into();
        ((first_bit / 64).max(other.full)..self.end_word()).find_map(|at| {
            let passed = first_bit.saturating_sub(at * 64);
            let word = self.word(at) & !other.word(at) & u64::MAX << passed;
            (word != 0).then(|| (at * 64 + u64::from(word.trailing_zeros()) + 1).into())
        })
    }

    /// From this many [words](Self::word) of ones and the words after them, unless they are out of bounds.
    pub fn from_words(full: u64, words: impl IntoIterator<Item = u64>) -> Option<Self> {
        let mut rest = words.into_iter();
        let words = rest.by_ref().take(MAX_INDEX_SET_SPAN as usize / 64 + 1).collect();
        (full <= MAX_COUNTER / 64 && rest.next().is_none()).then(|| Self::tidied(full, words))
    }

    /// The memory that it takes beside its own size.
    pub fn heap_bytes(&self) -> usize {
        if self.words.spilled() { self.words.capacity() * size_of::<u64>() } else { 0 }
    }

    fn tidied(full: u64, words: Words) -> Self {
        let mut index_set = Self { full, words, of: PhantomData };
        index_set.tidy();
        index_set
    }

    fn end_word(&self) -> u64 {
        self.full + self.words.len() as u64
    }

    /// Which of the 64 numbers after `64 * at` are members, the least in the lowest bit.
    pub fn word(&self, at: u64) -> u64 {
        at.checked_sub(self.full).map_or(u64::MAX, |at| self.words.get(at as usize).copied().unwrap_or(0))
    }

    fn add_word(&mut self, at: u64, bits: u64) {
        let Some(at) = at.checked_sub(self.full).map(|at| at as usize) else { return };
        if at >= self.words.len() {
            self.words.resize(at + 1, 0);
        }
        self.words[at] |= bits;
    }

    fn tidy(&mut self) {
        let filled = self.words.iter().take_while(|&&word| word == u64::MAX).count();
        if filled > 0 {
            self.words.drain(..filled);
            self.full += filled as u64;
        }
        while self.words.last() == Some(&0) {
            self.words.pop();
        }
        if self.words.len() <= 1 && self.words.spilled() {
            self.words.shrink_to_fit();
        }
    }
}

impl<T> Default for IndexSet<T> {
    fn default() -> Self {
        Self { full: 0, words: Words::new(), of: PhantomData }
    }
}

impl<T> Serialize for IndexSet<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.full, &self.words).serialize(to)
    }
}

impl<'de, T: Copy + From<u64> + Into<u64>> Deserialize<'de> for IndexSet<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (full, words) = <(u64, Words)>::deserialize(from)?;
        Self::from_words(full, words).ok_or_else(|| de::Error::custom("a set of marks is out of bounds"))
    }
}

/// Stored as the number of leading words that are all ones, and the words after them.
impl<F, T: Copy + From<u64> + Into<u64>> Codec<F> for IndexSet<T> {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<F>::encode(&self.full, bytes);
        Codec::<F>::encode(&self.words, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (full, words): (u64, Vec<u64>) = Codec::<F>::decode(bytes)?;
        Self::from_words(full, words)
    }
}

impl<T: Copy + From<u64> + Into<u64>> fmt::Debug for IndexSet<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix: u64 = self.prefix().into();
        write!(f, "..={prefix}")?;
        (prefix + 1..=self.last().into())
            .filter(|&number| self.contains(number.into()))
            .try_for_each(|number| write!(f, ",{number}"))
    }
}

#[cfg(test)]
mod tests;
