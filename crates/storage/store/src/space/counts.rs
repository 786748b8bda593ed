//! A reference count for each block, in one bit for nearly all of them.

use std::ops::Range;

use smallvec::SmallVec;

use super::sparse_array::SparseArray;
use crate::layout::Run;

pub const WORD_BLOCKS: u32 = u64::BITS;

#[derive(Clone, Default)]
pub struct Counts {
    /// A bit is set for each block whose count is not zero. Blocks past the end have none.
    words: Vec<u64>,
    /// For each word that has counts above one, by how much they are.
    extra: SparseArray<BitSlices>,
    /// How many counts are above one.
    shared: u64,
    used: u64,
}

/// 64 counters that change together. Word `n` holds bit `n` of each, and a mask chooses counters.
#[derive(Clone, Default)]
struct BitSlices(SmallVec<[u64; 2]>);

impl BitSlices {
    fn nonzero(&self) -> u64 {
        self.0.iter().fold(0, |all, slice| all | slice)
    }

    fn get(&self, counter: u32) -> u32 {
        self.0.iter().rfold(0, |value, slice| value << 1 | (slice >> counter & 1) as u32)
    }

    fn increment(&mut self, mut carry: u64) {
        for slice in &mut self.0 {
            (*slice, carry) = (*slice ^ carry, *slice & carry);
        }
        if carry != 0 {
            self.0.push(carry);
        }
    }

    /// None of them may be zero.
    fn decrement(&mut self, mut borrow: u64) {
        for slice in &mut self.0 {
            (*slice, borrow) = (*slice ^ borrow, !*slice & borrow);
        }
    }

    fn set(&mut self, mask: u64, value: u32) {
        self.0.resize(self.0.len().max((u32::BITS - value.leading_zeros()) as usize), 0);
        for (bit, slice) in self.0.iter_mut().enumerate() {
            *slice = if value >> bit & 1 == 1 { *slice | mask } else { *slice & !mask };
        }
    }
}

/// The words that a run touches, each with the run's bits in it.
fn masks(mut run: Run) -> impl Iterator<Item = (usize, u64)> {
    std::iter::from_fn(move || {
        let part = run.take(WORD_BLOCKS - run.start % WORD_BLOCKS);
        let mask = || u64::MAX >> (WORD_BLOCKS - part.len) << (part.start % WORD_BLOCKS);
        (part.len > 0).then(|| ((part.start / WORD_BLOCKS) as usize, mask()))
    })
}

/// The blocks that the bits of the word at `place` stand for.
fn blocks(place: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let block = (bits != 0).then(|| place as u32 * WORD_BLOCKS + bits.trailing_zeros());
        bits &= bits.wrapping_sub(1);
        block
    })
}

impl Counts {
    /// How many blocks have a count that is not zero.
    pub fn used(&self) -> u64 {
        self.used
    }

    /// How many words it has, and how many counts above one.
    pub fn size(&self) -> (u64, u64) {
        (self.words.len() as u64, self.shared)
    }

    /// The block after the last whose count is not zero.
    pub fn end(&self) -> u32 {
        let last = self.words.iter().rposition(|&word| word != 0);
        last.map_or(0, |place| (place as u32 + 1) * WORD_BLOCKS - self.words[place].leading_zeros())
    }

    pub fn word(&self, place: usize) -> u64 {
        self.words.get(place).copied().unwrap_or(0)
    }

    pub fn get(&self, block: u32) -> u32 {
        let (place, bit) = ((block / WORD_BLOCKS) as usize, block % WORD_BLOCKS);
        let is_used = self.word(place) >> bit & 1 == 1;
        if is_used { 1 + self.extra.get(place).map_or(0, |extra| extra.get(bit)) } else { 0 }
    }

    /// The blocks in a range whose count is above one, with their counts.
    pub fn shared(&self, range: Range<u32>) -> impl Iterator<Item = (u32, u32)> {
        let places = (range.start / WORD_BLOCKS) as usize..range.end.div_ceil(WORD_BLOCKS) as usize;
        let counts = self.extra.range(places).flat_map(|(place, extra)| {
            blocks(place, extra.nonzero()).map(|block| (block, 1 + extra.get(block % WORD_BLOCKS)))
        });
        counts.filter(move |(block, _)| range.contains(block))
    }

    pub fn add(&mut self, run: Run) {
        for (place, mask) in masks(run) {
            let word = self.word(place);
            if word & mask != 0 {
                let extra = self.extra.get_or_default(place);
                self.shared += u64::from((word & mask & !extra.nonzero()).count_ones());
                extra.increment(word & mask);
            }
            self.set_word(place, word | mask);
        }
    }

    /// Gives the number of blocks whose count has reached zero.
    pub fn subtract(&mut self, run: Run) -> u64 {
        let before = self.used;
        for (place, mut mask) in masks(run) {
            let word = self.word(place);
            assert!(word & mask == mask, "a block is released only as often as it was referred to");
            self.edit_extra(place, |extra| {
                let shared = mask & extra.nonzero();
                extra.decrement(shared);
                mask &= !shared;
            });
            self.set_word(place, word & !mask);
        }
        before - self.used
    }

    pub fn set(&mut self, run: Run, count: u32) {
        for (place, mask) in masks(run) {
            if count > 1 {
                self.extra.get_or_default(place);
            }
            self.edit_extra(place, |extra| extra.set(mask, count.saturating_sub(1)));
            let word = self.word(place);
            self.set_word(place, if count == 0 { word & !mask } else { word | mask });
        }
    }

    /// Sets the counts of whole words to their bits.
    pub fn set_words(&mut self, first: usize, words: impl Iterator<Item = u64>) {
        for (place, word) in (first..).zip(words) {
            self.edit_extra(place, |extra| extra.set(u64::MAX, 0));
            self.set_word(place, word);
        }
    }

    /// The present counts of these runs, with neighbours of equal count joined.
    pub fn describe(&self, mut runs: Vec<Run>) -> Vec<(Run, u32)> {
        runs.sort_unstable();
        let mut counts: Vec<(Run, u32)> = Vec::new();
        let mut note = |run: Run, count| match counts.last_mut() {
            Some((last, same)) if *same == count && last.end() == run.start => last.len += run.len,
            _ => counts.push((run, count)),
        };
        for run in runs {
            let all = |wanted: u64| masks(run).all(|(place, mask)| self.word(place) & mask == wanted & mask);
            if all(0) {
                note(run, 0);
            } else if all(u64::MAX) && self.shared(run.start..run.end()).next().is_none() {
                note(run, 1);
            } else {
                (run.start..run.end()).for_each(|block| note(Run::block(block), self.get(block)));
            }
        }
        counts
    }

    /// Does nothing to a word that has no entry in `extra`.
    fn edit_extra(&mut self, place: usize, change: impl FnOnce(&mut BitSlices)) {
        let Some(extra) = self.extra.get_mut(place) else { return };
        self.shared -= u64::from(extra.nonzero().count_ones());
        change(extra);
        match extra.nonzero() {
            0 => self.extra.remove(place),
            bits => self.shared += u64::from(bits.count_ones()),
        }
    }

    fn set_word(&mut self, place: usize, word: u64) {
        if place >= self.words.len() {
            self.words.resize(place + 1, 0);
        }
        self.used += u64::from(word.count_ones());
        self.used -= u64::from(std::mem::replace(&mut self.words[place], word).count_ones());
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_counts_as_a_plain_array_does() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut counts, mut plain) = (Counts::default(), [0u32; 320]);
        for _ in 0..20_000 {
            let run = Run { start: rng.random_range(0..200), len: rng.random_range(1..120) };
            let part = &mut plain[run.start as usize..run.end() as usize];
            match rng.random_range(0..20) {
                0 => {
                    let count = [0, 1, 2, 5, 1 << 20][rng.random_range(0..5)];
                    counts.set(run, count);
                    part.fill(count);
                }
                1 => {
                    let word: u64 = rng.random();
                    counts.set_words(1, [word].into_iter());
                    (0..64).for_each(|bit| plain[64 + bit] = (word >> bit & 1) as u32);
                }
                2..14 if !part.contains(&0) => {
                    part.iter_mut().for_each(|count| *count -= 1);
                    assert_eq!(counts.subtract(run), part.iter().filter(|&&count| count == 0).count() as u64);
                }
                _ => {
                    counts.add(run);
                    part.iter_mut().for_each(|count| *count += 1);
                }
            }
            let above = |least| (0..).zip(plain).filter(move |&(_, count)| count > least);
            assert!((0..).zip(plain).all(|(block, count)| counts.get(block) == count));
            assert_eq!((counts.used(), counts.size().1), (above(0).count() as u64, above(1).count() as u64));
            let range = run.start..run.end();
            assert!(counts.shared(range.clone()).eq(above(1).filter(|(block, _)| range.contains(block))));
        }
    }
}
