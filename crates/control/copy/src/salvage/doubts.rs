//! The list of what may be wrong in a salvaged volume.

use parvol_types::Range;
use serde::Serialize;

use super::ranges::{merged, without};

/// Where a salvaged volume may differ from what was acknowledged. The ranges are in order, and relative to the volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Doubts {
    /// Copied, but confirmed by no majority. It may lack acknowledged writes.
    pub may_be_old: Vec<Range>,
    /// The parts of `may_be_old` that come from a copy that is known to be behind.
    pub outdated: Vec<Range>,
    /// No sound copy was found, so these are zeroes.
    pub lost: Vec<Range>,
}

impl Doubts {
    /// The parts of `may_be_old` that are not `outdated`.
    pub fn only_unconfirmed(&self) -> Vec<Range> {
        without(&self.may_be_old, &self.outdated)
    }

    /// Adds those of a chunk that begins at `base`.
    pub(super) fn add(&mut self, base: u64, of_chunk: Self) {
        let shifted = |ranges: Vec<Range>| ranges.into_iter().map(|it| Range::new(base + it.offset, it.len));
        self.may_be_old.extend(shifted(of_chunk.may_be_old));
        self.outdated.extend(shifted(of_chunk.outdated));
        self.lost.extend(shifted(of_chunk.lost));
    }

    pub(super) fn has_any_before(&self, offset: u64) -> bool {
        self.may_be_old.iter().chain(&self.outdated).chain(&self.lost).any(|range| range.offset < offset)
    }

    /// Puts what has been added into the documented form.
    pub(super) fn normalized(self) -> Self {
        let lost = merged(self.lost);
        let outdated = without(&merged(self.outdated), &lost);
        let may_be_old = without(&merged(self.may_be_old.into_iter().chain(outdated.clone())), &lost);
        Self { may_be_old, outdated, lost }
    }
}
