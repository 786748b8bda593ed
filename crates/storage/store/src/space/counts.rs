//! A reference count for each block, in one bit for nearly all of them.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::layout::Run;

pub const WORD_BLOCKS: u32 = u64::BITS;

#[derive(Clone, Default)]
pub struct Counts {
    /// A bit is set for each block whose count is not zero. Blocks past the end have none.
    words: Vec<u64>,
    /// The counts above one.
    shared: BTreeMap<u32, u32>,
    used: u64,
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
        (self.words.len() as u64, self.shared.len() as u64)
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
        let is_used = self.word((block / WORD_BLOCKS) as usize) >> (block % WORD_BLOCKS) & 1 == 1;
        if is_used { self.shared.get(&block).copied().unwrap_or(1) } else { 0 }
    }

    /// The blocks in a range whose count is above one, with their counts.
    pub fn shared(&self, blocks: Range<u32>) -> impl Iterator<Item = (u32, u32)> {
        self.shared.range(blocks).map(|(&block, &count)| (block, count))
    }

    pub fn add(&mut self, run: Run) {
        for (place, mask) in masks(run) {
            let word = self.word(place);
            blocks(place, word & mask).for_each(|block| *self.shared.entry(block).or_insert(1) += 1);
            self.set_word(place, word | mask);
        }
    }

    /// Gives the number of blocks whose count has reached zero.
    pub fn subtract(&mut self, run: Run) -> u64 {
        let (before, any_shared) = (self.used, self.shared(run.start..run.end()).next().is_some());
        for (place, mut mask) in masks(run) {
            let word = self.word(place);
            assert!(word & mask == mask, "a block is released only as often as it was referred to");
            for block in blocks(place, if any_shared { mask } else { 0 }) {
                let Some(count) = self.shared.remove(&block) else { continue };
                self.shared.extend((count > 2).then_some((block, count - 1)));
                mask &= !(1 << (block % WORD_BLOCKS));
            }
            self.set_word(place, word & !mask);
        }
        before - self.used
    }

    pub fn set(&mut self, run: Run, count: u32) {
        while let Some((&block, _)) = self.shared.range(run.start..run.end()).next() {
            self.shared.remove(&block);
        }
        if count > 1 {
            self.shared.extend((run.start..run.end()).map(|block| (block, count)));
        }
        for (place, mask) in masks(run) {
            let word = self.word(place);
            self.set_word(place, if count == 0 { word & !mask } else { word | mask });
        }
    }

    /// Sets the counts of whole words to their bits.
    pub fn set_words(&mut self, first: usize, words: impl ExactSizeIterator<Item = u64>) {
        let blocks = first as u32 * WORD_BLOCKS..(first + words.len()) as u32 * WORD_BLOCKS;
        while let Some((&block, _)) = self.shared.range(blocks.clone()).next() {
            self.shared.remove(&block);
        }
        (first..).zip(words).for_each(|(place, word)| self.set_word(place, word));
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

    fn set_word(&mut self, place: usize, word: u64) {
        if place >= self.words.len() {
            self.words.resize(place + 1, 0);
        }
        self.used += u64::from(word.count_ones());
        self.used -= u64::from(std::mem::replace(&mut self.words[place], word).count_ones());
    }
}
