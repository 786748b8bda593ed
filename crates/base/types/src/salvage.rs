//! What any replica tells of its own data, with no majority to confirm it. Ranges are relative to the chunk.

use serde::{Deserialize, Serialize};

use crate::request::{CrossChunkId, Decision};
use crate::{EntryId, Epoch, Fingerprint, Index, Range, SnapshotId, Term};

/// The most patches in one answer. They fit a header whatever their values.
pub const MAX_PATCHES: usize = 4096;

/// A question for one replica. It changes nothing, and is answered by a node that has lost all its peers too.
///
/// One that names an [`Etag`] is refused as invalid unless the replica still has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SalvageRequest {
    /// Its [`Holdings`].
    Holdings,
    /// The first of its [patches](Patch) after this slot.
    Patches(Etag, Index),
    /// Which of its blocks in a range are written.
    Extents(Etag, Range),
    /// Its blocks, at most the largest request.
    Blocks(Etag, Range),
    /// The payload of a patch.
    Payload(Etag, Patch),
}

/// Which of a replica's data a request is about. The volume of an unfinished rollback is taken as that would leave it (C26).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SalvageView {
    /// What its log leads to.
    Latest,
    /// This snapshot, unless the replica is too far behind to have it.
    Snapshot(SnapshotId),
    /// Zeroes, since the chunk was added after the snapshot.
    Empty,
}

/// Names a replica's data, and which of it is in patches. A node's replica may be replaced, emptied or set back between
/// two requests, and a restart moves writes from its blocks back into patches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Etag(pub u64);

/// A replica's state as it would be if every entry in its log were applied, across any holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Whether it takes itself for a serving leader.
    pub is_serving: bool,
    /// Whether its blocks lack entries that its log has released.
    pub is_log_only: bool,
    /// Whether its log lacks an entry before the last. One of an earlier owner leaves no trace in `commands`.
    pub has_holes: bool,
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
    /// For reading just this state.
    pub etag: Etag,
}

/// A change that is in a replica's log, and perhaps not in its blocks. It may have been acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Patch {
    /// The slot in which it takes effect.
    pub index: Index,
    /// What it changes.
    pub range: Range,
    /// The entry whose payload is the data, or `None` for zeroes.
    pub payload: Option<EntryId>,
}
