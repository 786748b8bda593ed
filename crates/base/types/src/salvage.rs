//! What any replica tells of its own data, with no majority to confirm it. Ranges are relative to the chunk.

use serde::{Deserialize, Serialize};

use crate::request::{CrossChunkId, Decision};
use crate::{EntryId, Epoch, Fingerprint, Index, Range, Term};

/// The most patches in one answer. They fit a header whatever their values.
pub const MAX_PATCHES: usize = 4096;

/// A question for one replica. It changes nothing, and is answered by a node that has lost all its peers too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SalvageRequest {
    /// Its [`Holdings`].
    Holdings,
    /// The first of its [patches](Patch) after this slot.
    Patches(Index),
    /// Which of its blocks in a range are written.
    Extents(Range),
    /// Its blocks, at most the largest request.
    Blocks(Range),
    /// The payload of a patch.
    Payload(Patch),
}

/// A replica's state as it would be if every entry in its log were applied, across any holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Whether it takes itself for a serving leader.
    pub is_serving: bool,
    /// Whether its blocks lack entries that its log has released.
    pub is_log_only: bool,
    /// The term of its term history.
    pub term: Term,
    /// The last slot of its log.
    pub last: Index,
    /// The owner.
    pub epoch: Epoch,
    /// The sum of the fingerprints of that owner's commands. With the epoch it names the contents.
    pub commands: Fingerprint,
    /// Whether it has any patches.
    pub has_patches: bool,
    /// The lower half of a cross-chunk write that awaits its decision.
    pub intent: Option<(CrossChunkId, Patch)>,
    /// The last write across the lower border that was decided here.
    pub decision: Option<(CrossChunkId, Decision)>,
}

/// A change that is in a replica's log, and perhaps not in its blocks. It may have been acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// The slot in which it takes effect.
    pub index: Index,
    /// What it changes.
    pub range: Range,
    /// The entry whose payload is the data, or `None` for zeroes.
    pub payload: Option<EntryId>,
}
