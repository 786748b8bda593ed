//! A set of numbers that fills up from 1: a prefix, and a bitmap of what lies past the first hole.

use std::fmt;
use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::format::Codec;
use crate::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};

type Words = SmallVec<[u64; 2]>;

const MAX_WORDS: usize = MAX_INDEX_SET_SPAN as usize / 64 + 1;

/// A set of indexes or command numbers. Its size follows the distance from its first hole to its
/// last member, never the numbers themselves. It always contains 0.
#[derive(PartialEq, Eq, Hash)]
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
        let word = (1 << (last % 64)) - 1;
        Self {
            full: last / 64,
            words: Words::from_buf_and_len([word, 0], usize::from(word != 0)),
            of: PhantomData,
        }
    }

    /// The last number before the first hole.
    pub fn prefix(&self) -> T {
        (self.full * 64 + u64::from(self.words.first().map_or(0, |word| word.trailing_ones()))).into()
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
        let [first, second, old, new] = seats;
        for at in self.full..first.end_word().max(second.end_word()) {
            let (first, second) = (first.word(at), second.word(at));
            self.add_word(at, first & second | (first | second) & old.word(at) & new.word(at));
        }
        self.tidy();
    }

    /// The least member after `after` that `other` lacks.
    pub fn next_not_in(&self, other: &Self, after: T) -> Option<T> {
        let first_bit: u64 = after.into();
        let mut at = (first_bit / 64).max(other.full);
        let mut wanted = if at == first_bit / 64 { u64::MAX << (first_bit % 64) } else { u64::MAX };
        while at < self.end_word() {
            let word = self.word(at) & !other.word(at) & wanted;
            if word != 0 {
                return Some((at * 64 + u64::from(word.trailing_zeros()) + 1).into());
            }
            (at, wanted) = (at + 1, u64::MAX);
        }
        None
    }

    /// From this many [words](Self::word) of ones and the words after them, unless they are out of bounds.
    pub fn from_words(full: u64, words: impl IntoIterator<Item = u64>) -> Option<Self> {
        Self::checked(full, words.into_iter().take(MAX_WORDS + 1).collect())
    }

    /// The memory that it takes beside its own size.
    pub fn heap_bytes(&self) -> usize {
        if self.words.spilled() { self.words.capacity() * size_of::<u64>() } else { 0 }
    }

    fn checked(full: u64, words: Words) -> Option<Self> {
        (full <= MAX_COUNTER / 64 && words.len() <= MAX_WORDS).then(|| Self::tidied(full, words))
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

    #[inline]
    fn add_word(&mut self, at: u64, bits: u64) {
        let Some(at) = at.checked_sub(self.full).map(|at| at as usize) else { return };
        match self.words.get_mut(at) {
            Some(word) => *word |= bits,
            None => self.add_last_word(at, bits),
        }
    }

    #[cold]
    fn add_last_word(&mut self, at: usize, bits: u64) {
        self.words.resize(at, 0);
        self.words.push(bits);
    }

    /// Nearly every change stays within one word, and needs no more than this look.
    #[inline]
    fn tidy(&mut self) {
        if self.words.spilled() || self.words.first() == Some(&u64::MAX) || self.words.last() == Some(&0) {
            self.drop_needless_words();
        }
    }

    #[cold]
    fn drop_needless_words(&mut self) {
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

/// `SmallVec` would copy the words through an iterator, which takes ten times as long.
impl<T> Clone for IndexSet<T> {
    #[inline]
    fn clone(&self) -> Self {
        let words = match self.words[..] {
            [word] => Words::from_buf_and_len([word, 0], 1),
            _ => Words::from_slice(&self.words),
        };
        Self { full: self.full, words, of: PhantomData }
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
        Self::checked(full, words).ok_or_else(|| de::Error::custom("a set of marks is out of bounds"))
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
