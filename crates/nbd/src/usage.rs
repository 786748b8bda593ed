//! For each byte of a volume, the highest number among the commands that have used it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use parvol_types::Range;

/// A step function: each entry holds from its offset to the next entry's. An unused byte has 0.
#[derive(Debug, Default)]
pub(crate) struct Usage(BTreeMap<u64, u64>);

impl Usage {
    /// Preconditions: the range is not empty and does not overflow.
    pub fn record(&mut self, range: Range, number: u64) {
        for offset in [range.offset, range.end()] {
            self.0.insert(offset, self.at(offset));
        }
        let mut previous = self.0.range(..range.offset).next_back().map_or(0, |(_, &step)| step);
        let mut redundant = Vec::new();
        for (&offset, step) in self.0.range_mut(range.offset..=range.end()) {
            if offset < range.end() {
                *step = number.max(*step);
            }
            if std::mem::replace(&mut previous, *step) == *step {
                redundant.push(offset);
            }
        }
        redundant.iter().for_each(|offset| _ = self.0.remove(offset));
    }

    /// The highest number in a range, which may be any that a client sends.
    pub fn highest(&self, range: Range) -> u64 {
        self.numbers(range).max().unwrap_or(0)
    }

    /// The numbers that the bytes of such a range have.
    pub fn numbers(&self, range: Range) -> impl Iterator<Item = u64> {
        let end = range.offset.saturating_add(range.len);
        let inside = self.0.range((Excluded(range.offset), Unbounded)).take_while(move |(at, _)| **at < end);
        (range.offset < end).then(|| self.at(range.offset)).into_iter().chain(inside.map(|(_, &step)| step))
    }

    /// Forgets the uses whose numbers are below `number`.
    pub fn forget_below(&mut self, number: u64) {
        let mut previous = 0;
        self.0.retain(|_, step| {
            *step = if *step < number { 0 } else { *step };
            std::mem::replace(&mut previous, *step) != *step
        });
    }

    pub fn entries(&self) -> usize {
        self.0.len()
    }

    fn at(&self, offset: u64) -> u64 {
        self.0.range(..=offset).next_back().map_or(0, |(_, &step)| step)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_an_array(steps in vec((0..24u64, 1..8u64, 1..9u64, 0..8u8), 0..40)) {
            let (mut usage, mut array) = (Usage::default(), [0; 32]);
            for (offset, len, number, kind) in steps {
                let (range, bytes) = (Range::new(offset, len), offset as usize..(offset + len) as usize);
                prop_assert_eq!(Some(&usage.highest(range)), array[bytes.clone()].iter().max());
                if kind == 0 {
                    usage.forget_below(number);
                    array = array.map(|old| if old < number { 0 } else { old });
                } else {
                    usage.record(range, number);
                    array[bytes].iter_mut().for_each(|old| *old = number.max(*old));
                }
                let changes = array.windows(2).filter(|pair| pair[0] != pair[1]).count();
                prop_assert_eq!(usage.entries(), changes + usize::from(array[0] != 0));
            }
        }
    }
}
