//! The stamps of a chunk's zeroed space, which has no extents to carry them.

use std::collections::BTreeMap;

use parvol_types::Index;

use crate::layout::{CHUNK_SECTORS, Span};

/// 1 MiB. However a chunk is trimmed, it has at most one step for each.
const GRAIN_SECTORS: u32 = 2048;

/// A step function of the sector: each stamp holds until the next key, and is 0 before the first.
#[derive(Default)]
pub struct ZeroedRanges(BTreeMap<u32, Index>);

impl ZeroedRanges {
    pub const fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn raise(&mut self, span: Span, stamp: Index) {
        if span.is_empty() {
            return;
        }
        let (start, end) =
            (span.start - span.start % GRAIN_SECTORS, span.end.next_multiple_of(GRAIN_SECTORS));
        self.0.insert(end, self.at(end));
        self.0.insert(start, self.at(start));
        let mut last = start.checked_sub(1).map_or(Index(0), |before| self.at(before));
        let mut level = Vec::new();
        for (&sector, step) in self.0.range_mut(start..=end) {
            if sector < end {
                *step = stamp.max(*step);
            }
            if std::mem::replace(&mut last, *step) == *step {
                level.push(sector);
            }
        }
        for sector in level {
            self.0.remove(&sector);
        }
    }

    /// Joins neighbouring steps in pairs until at most `most` are left. No sector's stamp falls.
    pub fn coarsen(&mut self, most: usize) {
        while self.len() > most {
            // The last step has no end, and must not take the stamp of a real trim.
            let last = self.0.pop_last();
            let zeroed_ranges: Vec<_> = std::mem::take(&mut self.0).into_iter().collect();
            let join = |pair: &[(u32, Index)]| (pair[0].0, pair[0].1.max(pair[pair.len() - 1].1));
            self.0.extend(zeroed_ranges.chunks(2).map(join).chain(last));
        }
    }

    /// The steps that make up `span`, cut to it.
    pub fn within(&self, span: Span) -> impl Iterator<Item = (Span, Index)> {
        let mut start = span.start;
        std::iter::from_fn(move || {
            if start >= span.end {
                return None;
            }
            let next = self.0.range(start + 1..).next().map_or(CHUNK_SECTORS, |(&sector, _)| sector);
            let step = (start..next.min(span.end), self.at(start));
            start = step.0.end;
            Some(step)
        })
    }

    fn at(&self, sector: u32) -> Index {
        self.0.range(..=sector).next_back().map_or(Index(0), |(_, &stamp)| stamp)
    }
}
