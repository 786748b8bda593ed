//! What a volume's owner asks of one chunk, and what it is told. Ranges are relative to the chunk.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::client_note::ClientNote;
use crate::limits::SECTOR_BYTES;
use crate::{Epoch, Fingerprint, IndexSet, NodeId, Range, Seq, SnapshotId};

/// A change to a chunk. It may be sent any number of times, to any replica, and takes effect once.
///
/// An owner never abandons a command: it repeats it until it is answered or the owner is fenced.
/// It may cancel one that carries a payload, by repeating it with another `op`: see [`Op::cancelled`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Command {
    /// The owner's epoch, which must already have fenced the chunk.
    pub epoch: Epoch,
    /// With the epoch, the command's identity.
    pub seq: Seq,
    /// Earlier overlapping commands that were unanswered when this one was issued. It takes effect
    /// after them or not at all. A trim may leave out a trim that another of them already follows.
    pub after: SmallVec<[Seq; 2]>,
    /// What to do.
    pub op: Op,
    /// Tells it from another command with the same number. Cancelling it does not change this.
    pub fingerprint: Fingerprint,
}

/// Which of an owner's commands a chunk has applied. An owner that was restored with its memory finds some that
/// it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// Their owner.
    pub epoch: Epoch,
    /// Their numbers.
    pub done: IndexSet<Seq>,
    /// The sum of their fingerprints.
    pub sum: Fingerprint,
    /// Whether the command that is being answered took effect as an [`Op::Cancel`].
    pub is_cancelled: bool,
}

/// What a command does.
///
/// A write across a border is a `Prepare` in the lower chunk, then a `Decide` in the upper one, then
/// a `Resolve` in the lower one. All writes across one border overlap, so they go one at a time, and
/// a chunk needs room for just one intent and one decision.
///
/// A trim across borders is a `PrepareZero` in each chunk but its last, then a `DecideZero` in that one,
/// then a `Resolve` in each of the others, from the top down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Stores the payload.
    Write(Range),
    /// Makes the range read as zeroes and frees its space.
    Zero(Range),
    /// Keeps the payload aside as the chunk's intent. The range cannot be read until it is resolved.
    Prepare(CrossChunkId, Range),
    /// Stores the payload and commits the cross-chunk write, unless it was aborted first.
    Decide(CrossChunkId, Range),
    /// Aborts the cross-chunk write, unless it was committed first.
    Abort(CrossChunkId),
    /// Stores or drops the intent, as the deciding chunk said.
    Resolve(CrossChunkId, Decision),
    /// Changes nothing, and is ordered like a write of the range. Later commands may have named the
    /// cancelled write in place of the earlier ones that it follows, so it must still follow them.
    Cancel(Range),
    /// Keeps the blocks as they are under this id. It follows every earlier entry, and every later one follows it.
    Freeze(SnapshotId),
    /// A `Prepare` of zeroes, which has no payload. If the trim began in an earlier chunk, this has the number of its
    /// `PrepareZero` in the chunk before, and resolving this intent decides that one.
    PrepareZero(CrossChunkId, Range, Option<Seq>),
    /// A `Decide` of zeroes, which has no payload.
    DecideZero(CrossChunkId, Range),
    /// From level 3: makes the blocks those of the chunk's newest snapshot, which this names, or zeroes if it has none. It is
    /// ordered like a `Freeze`, and also drops [`SnapshotId::ROLLBACK`].
    Rollback(Option<SnapshotId>),
    /// From level 4: changes no block, and is kept for later owners, who get it with the answer to their fences.
    Note(ClientNote),
    /// From level 4: changes no block, and shuts out the readers of the live volume that attached before this epoch (C26).
    FenceReaders,
}

impl Op {
    /// The length of the payload that goes with it.
    pub fn payload_bytes(&self) -> u64 {
        match self {
            Self::Write(range) | Self::Prepare(_, range) | Self::Decide(_, range) => range.len,
            Self::Zero(_) | Self::Abort(_) | Self::Resolve(..) | Self::Cancel(_) | Self::Freeze(_) => 0,
            Self::PrepareZero(..) | Self::DecideZero(..) | Self::Rollback(_) | Self::Note(_) => 0,
            Self::FenceReaders => 0,
        }
    }

    /// Whether it makes an intent.
    pub fn prepares(&self) -> bool {
        matches!(self, Self::Prepare(..) | Self::PrepareZero(..))
    }

    /// The cross-chunk write or trim whose fate is its answer.
    pub fn decides(&self) -> Option<CrossChunkId> {
        match *self {
            Self::Decide(border, _) | Self::DecideZero(border, _) | Self::Abort(border) => Some(border),
            _ => None,
        }
    }

    /// The range that it names.
    pub fn range(&self) -> Option<Range> {
        match *self {
            Self::Write(range) | Self::Zero(range) | Self::Cancel(range) => Some(range),
            Self::Prepare(_, range) | Self::Decide(_, range) => Some(range),
            Self::PrepareZero(_, range, _) | Self::DecideZero(_, range) => Some(range),
            Self::Abort(_) | Self::Resolve(..) | Self::Freeze(_) | Self::Rollback(_) | Self::Note(_) => None,
            Self::FenceReaders => None,
        }
    }

    /// The operation that needs no space and that an owner may send in this one's place, with the same
    /// number and predecessors. Exactly one of the two takes effect, and both get the same answer.
    /// A `Decide` may be cancelled only if no command names it as a predecessor.
    pub fn cancelled(&self) -> Option<Self> {
        match *self {
            Self::Write(range) | Self::Prepare(_, range) => Some(Self::Cancel(range)),
            Self::Zero(range) if crate::limits::space_for_trim(range) > 0 => Some(Self::Cancel(range)),
            Self::Decide(border, _) => Some(Self::Abort(border)),
            Self::Note(_) => Some(Self::Cancel(Range::new(0, SECTOR_BYTES))),
            Self::Zero(_) | Self::Abort(_) | Self::Resolve(..) | Self::Cancel(_) | Self::Freeze(_) => None,
            Self::PrepareZero(..) | Self::DecideZero(..) | Self::Rollback(_) | Self::FenceReaders => None,
        }
    }
}

impl SnapshotId {
    /// A chunk that holds this one is about to be rolled back, and serves no reader of the live volume until then (C26).
    pub const ROLLBACK: Self = Self(u64::MAX);
}

/// Names a cross-chunk write by its `Prepare` command. Later writes across one border have greater names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CrossChunkId {
    /// The epoch of the `Prepare`.
    pub epoch: Epoch,
    /// The number of the `Prepare`.
    pub seq: Seq,
}

/// The fate of a cross-chunk write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// Both halves are stored.
    Commit,
    /// Neither is.
    Abort,
}

/// A command or a fence has taken effect, durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Answers `Write`, `Zero`, `Prepare`, `Resolve`, `Cancel`, `Freeze`, `Rollback`, `Note` and `FenceReaders`.
    Done,
    /// Answers `Decide` and `Abort`: the first decision, whichever command made it.
    Decided(Decision),
    /// Answers a fence: older epochs are shut out.
    Owned {
        /// A cross-chunk write that an earlier owner left prepared here. Before it uses the volume, the
        /// new owner sends `Abort` to the next chunk, and `Resolve` here with what that answers.
        intent: Option<CrossChunkId>,
    },
    /// Answers a `Freeze` if the chunk does not hold that snapshot: it has been deleted, or there was no place for it.
    /// Answers a `Rollback` if that is not its newest.
    NotFrozen,
}

/// Why a request was not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestError {
    /// Ask elsewhere. A command may still take effect.
    NotLeader {
        /// Where this replica believes the leader is.
        leader: Option<NodeId>,
    },
    /// Ask again shortly: the leader is not ready, has no room, or is waiting for a predecessor.
    Busy,
    /// The volume has a later owner.
    Fenced {
        /// That owner's epoch.
        by: Epoch,
        /// Whether the command certainly never took effect. A chunk remembers one owner back.
        certain: bool,
    },
    /// The request breaks the protocol, and always will.
    Invalid,
    /// This copy of a command is not [fresh](crate::freshness) enough. Send another at once, with the response's tick.
    Outdated,
    /// Like `Busy`, for a command that no majority can store while some voter's disk is full.
    Full,
}
