//! What an entry says about the slots before it, so that it can be applied past a hole.

use parvol_types::{Index, Range};
use serde::{Deserialize, Serialize};

/// Which of the last `depth` slots overlap an entry. It waits for those, and for every slot that
/// lies further back, since it cannot see what is there.
///
/// The leader compares the ranges once and sends the result, in eight bytes whatever the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookBehind {
    pub(crate) depth: u16,
    /// Distances back from the entry. Zero is unused.
    pub(crate) overlaps: [u16; 3],
}

impl LookBehind {
    /// Sees nothing, and so waits for everything.
    pub const BARRIER: Self = Self { depth: 0, overlaps: [0; 3] };

    /// Describes the slots whose footprints `earlier` gives, nearest first, to an entry on `range`.
    pub fn scan(range: Range, earlier: impl ExactSizeIterator<Item = Range>) -> Self {
        let mut seen = Self { depth: u16::try_from(earlier.len()).unwrap_or(u16::MAX), overlaps: [0; 3] };
        let overlapping = earlier.enumerate().filter(|(_, other)| other.overlaps(range));
        for (found, (between, other)) in overlapping.enumerate() {
            let Ok(distance) = u16::try_from(between + 1) else { break };
            let Some(free) = seen.overlaps.get_mut(found) else {
                seen.depth = distance - 1;
                break;
            };
            *free = distance;
            // Whatever else overlaps the range overlaps this entry too, which already waits for it.
            if other.covers(range) {
                break;
            }
        }
        seen
    }

    /// The nearest slot that the entry at `index` cannot see.
    pub fn horizon(&self, index: Index) -> Index {
        Index(index.0.saturating_sub(u64::from(self.depth) + 1))
    }

    /// Whether it may have stopped looking for want of room.
    pub(crate) fn is_full(&self) -> bool {
        !self.overlaps.contains(&0)
    }

    /// The slots within sight that the entry at `index` waits for.
    pub fn overlaps(&self, index: Index) -> impl Iterator<Item = Index> {
        let distances = self.overlaps.into_iter().filter(|&distance| distance != 0);
        distances.map(move |distance| Index(index.0.saturating_sub(distance.into())))
    }

    /// Whether the entry at `index` waits for the slot `earlier`.
    pub fn waits_for(&self, index: Index, earlier: Index) -> bool {
        earlier <= self.horizon(index) || self.overlaps(index).any(|slot| slot == earlier)
    }
}

#[cfg(test)]
mod tests;
