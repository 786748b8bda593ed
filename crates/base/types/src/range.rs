//! A run of bytes in a chunk or a volume.

use serde::{Deserialize, Serialize};

use crate::limits::SECTOR_BYTES;

/// A run of bytes in a chunk or a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Range {
    /// The first byte.
    pub offset: u64,
    /// How many bytes.
    pub len: u64,
}

impl Range {
    /// Overlaps every range that is not empty.
    pub const ALL: Self = Self { offset: 0, len: u64::MAX };

    /// `len` bytes from `offset`.
    pub const fn new(offset: u64, len: u64) -> Self {
        Self { offset, len }
    }

    /// The first byte past the range.
    pub const fn end(self) -> u64 {
        self.offset.saturating_add(self.len)
    }

    /// Whether the two share a byte.
    pub fn overlaps(self, other: Self) -> bool {
        self.offset.max(other.offset) < self.end().min(other.end())
    }

    /// Whether every byte of `other` is in this range.
    pub fn covers(self, other: Self) -> bool {
        self.offset <= other.offset && other.end() <= self.end()
    }

    /// What is left of this range without `parts`, which lie within it, in order and without overlap.
    pub fn gaps(self, parts: &[Self]) -> impl Iterator<Item = Self> {
        let starts = [self.offset].into_iter().chain(parts.iter().map(|part| part.end()));
        let ends = parts.iter().map(|part| part.offset).chain([self.end()]);
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| Self::new(start, end - start))
    }

    /// Whether this is one or more whole sectors within the first `size_bytes`.
    pub fn is_sectors_within(self, size_bytes: u64) -> bool {
        self.len > 0 && (self.offset | self.len).is_multiple_of(SECTOR_BYTES) && self.end() <= size_bytes
    }
}
