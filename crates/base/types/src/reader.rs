//! How a reader beside the owner sees each write across a border whole, or not at all (C4, C22).
//!
//! Such a write takes effect when the upper chunk decides it, and reaches the lower chunk's blocks only when the owner
//! resolves it. A reader takes no lock and cannot wait for an owner that may be dead. So each answer says which of these
//! writes it shows, and the reader asks again unless it can tell that its answers fit together.

use serde::{Deserialize, Serialize};

use crate::Range;
use crate::request::{CrossChunkId, Decision};

/// A question about a chunk as it is now, from a client that has no epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LiveQuery {
    /// The bytes of a range.
    Read {
        /// At most the largest request.
        range: Range,
        /// A write that the next chunk has committed. If it is still the intent here, the bytes show it.
        committed: Option<CrossChunkId>,
    },
    /// Which parts of a range may be written.
    Extents(Range),
}

/// The last write across a border that was decided.
pub type LastDecision = Option<(CrossChunkId, Decision)>;

/// What the answer to a read shows of the writes across its chunk's borders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Borders {
    /// The outcome of this write across the upper border is shown, and of no later one. `None` if the leader cannot tell.
    pub shown: Option<CrossChunkId>,
    /// The intent, if it overlaps the range and is not shown.
    pub passed: Option<CrossChunkId>,
    /// Across the lower border.
    pub decision: LastDecision,
}

/// The attempts of one read. Each asks the lower chunk for its part, and the upper chunk for its part or its decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempts {
    crosses: bool,
    is_ordered: bool,
    /// What the upper chunk said in the last attempt.
    before: Option<LastDecision>,
}

impl Attempts {
    /// `crosses` says whether the read has a part in the upper chunk.
    pub fn new(crosses: bool) -> Self {
        Self { crosses, is_ordered: !crosses, before: None }
    }

    /// Whether the upper chunk is asked only once the lower one has answered. Such attempts take turns with those that
    /// ask both at once, which are likelier to fit between two writes however long the read is.
    pub fn is_ordered(&self) -> bool {
        self.is_ordered
    }

    /// For the request to the lower chunk.
    pub fn committed(&self) -> Option<CrossChunkId> {
        self.before.flatten().filter(|&(_, decision)| decision == Decision::Commit).map(|(id, _)| id)
    }

    /// Whether the lower chunk's answer is not enough by itself.
    pub fn needs_upper(&self, lower: &Borders) -> bool {
        self.crosses || lower.passed.is_some()
    }

    /// Whether the answers may be passed on. If not, the next attempt begins.
    pub fn accept(&mut self, lower: &Borders, decision: LastDecision) -> bool {
        // The upper chunk said the same before and after the lower one answered, and that was told of any commit.
        let is_enclosed = self.is_ordered && self.before == Some(decision);
        let is_whole = !self.crosses || lower.shown.is_some() && lower.shown == decision.map(|(id, _)| id);
        let is_uncommitted =
            |intent| decision.is_none_or(|(id, fate)| id < intent || (id, fate) == (intent, Decision::Abort));
        let is_fresh = lower.passed.is_none_or(|intent| self.is_ordered && is_uncommitted(intent));
        (self.before, self.is_ordered) = (Some(decision), !self.is_ordered || !self.crosses);
        is_enclosed || is_whole && is_fresh
    }
}
