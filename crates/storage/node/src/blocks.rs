//! A chunk's 4 KiB blocks, as resync and block repair move them.

use bytes::Bytes;
use parvol_types::Range;
use parvol_types::limits::SECTOR_BYTES;

pub(crate) const BLOCK_BYTES: u64 = 4096;

/// The parts of a range that are not zeroes, given its bytes. Parts with less than a block between them
/// are joined, since a store gives each part whole blocks.
pub(crate) fn nonzero_parts(range: Range, bytes: &[u8]) -> Vec<Range> {
    let mut parts: Vec<Range> = Vec::new();
    let sectors = (range.offset..).step_by(SECTOR_BYTES as usize).zip(bytes.chunks(SECTOR_BYTES as usize));
    for (offset, _) in sectors.filter(|(_, sector)| **sector != [0; SECTOR_BYTES as usize]) {
        match parts.last_mut() {
            Some(last) if offset - last.end() < BLOCK_BYTES => last.len = offset + SECTOR_BYTES - last.offset,
            _ => parts.push(Range::new(offset, SECTOR_BYTES)),
        }
    }
    parts
}

/// Like [`nonzero_parts`], but it also leaves out the zeroes at either end of each block. Another replica may have holes
/// there, since the pieces of a resync end at any block.
pub(crate) fn nonzero_parts_by_block(range: Range, bytes: &Bytes) -> Vec<Range> {
    let mut parts: Vec<Range> = Vec::new();
    for block in range.offset / BLOCK_BYTES..range.end().div_ceil(BLOCK_BYTES) {
        let offset = range.offset.max(block * BLOCK_BYTES);
        let within = Range::new(offset, range.end().min((block + 1) * BLOCK_BYTES) - offset);
        for part in nonzero_parts(within, &slice_of(bytes, range, within)) {
            match parts.last_mut() {
                Some(last) if last.end() == part.offset => last.len += part.len,
                _ => parts.push(part),
            }
        }
    }
    parts
}

/// The bytes of a part of a range, given those of the range.
pub(crate) fn slice_of(bytes: &Bytes, range: Range, part: Range) -> Bytes {
    bytes.slice((part.offset - range.offset) as usize..(part.end() - range.offset) as usize)
}

/// One bit for each block, up to the last that was ever in the set.
#[derive(Clone, Default)]
pub(crate) struct BlockSet {
    words: Vec<u64>,
    /// No word before this one has a bit set.
    first_word: usize,
    count: u64,
}

impl BlockSet {
    pub fn bytes(&self) -> u64 {
        self.count * BLOCK_BYTES
    }

    /// Adds every block that the range touches.
    pub fn insert(&mut self, range: Range) {
        self.first_word = self.first_word.min((range.offset / BLOCK_BYTES / 64) as usize);
        self.change(range, |word, mask| word | mask);
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.words.resize(self.words.len().max(other.words.len()), 0);
        self.words.iter_mut().zip(&other.words).for_each(|(word, more)| *word |= more);
        self.first_word = self.first_word.min(other.first_word);
        self.count = self.words.iter().map(|word| u64::from(word.count_ones())).sum();
    }

    pub fn intersect(&mut self, other: &Self) {
        self.words.truncate(other.words.len());
        self.words.iter_mut().zip(&other.words).for_each(|(word, kept)| *word &= kept);
        self.count = self.words.iter().map(|word| u64::from(word.count_ones())).sum();
    }

    pub fn remove(&mut self, range: Range) {
        self.change(range, |word, mask| word & !mask);
    }

    /// The first run of blocks, cut off at `most_bytes`.
    pub fn first_run(&mut self, most_bytes: u64) -> Option<Range> {
        self.first_word += self.words.get(self.first_word..)?.iter().position(|&word| word != 0)?;
        let first = self.first_word as u64 * 64 + u64::from(self.words[self.first_word].trailing_zeros());
        let blocks =
            (first..first + most_bytes / BLOCK_BYTES).take_while(|&block| self.has(block)).count() as u64;
        Some(Range::new(first * BLOCK_BYTES, blocks * BLOCK_BYTES))
    }

    pub fn overlaps(&self, range: Range) -> bool {
        self.count > 0
            && (range.offset / BLOCK_BYTES..range.end().div_ceil(BLOCK_BYTES)).any(|block| self.has(block))
    }

    fn has(&self, block: u64) -> bool {
        self.words.get((block / 64) as usize).is_some_and(|word| word >> (block % 64) & 1 == 1)
    }

    fn change(&mut self, range: Range, new_word: impl Fn(u64, u64) -> u64) {
        let (mut block, end) = (range.offset / BLOCK_BYTES, range.end().div_ceil(BLOCK_BYTES));
        self.words.resize(self.words.len().max(end.div_ceil(64) as usize), 0);
        while block < end {
            let bits = (64 - block % 64).min(end - block);
            let word = &mut self.words[(block / 64) as usize];
            self.count -= u64::from(word.count_ones());
            *word = new_word(*word, u64::MAX >> (64 - bits) << (block % 64));
            self.count += u64::from(word.count_ones());
            block += bits;
        }
    }
}
