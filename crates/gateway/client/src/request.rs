//! What a front end asks of a volume, and what it is told. Ranges are relative to the volume.

use bytes::Bytes;
use parvol_types::{Range, SnapshotId};

/// Names a request. Later requests have greater names, and that is the order in which overlapping
/// ones take effect (C3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// One or more whole sectors, and what to do with them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Reads them as every earlier request left them. At most `MAX_REQUEST_BYTES`.
    Read(Range),
    /// Writes all of them or none (C4). At most `MAX_REQUEST_BYTES`.
    Write {
        /// Where the data goes.
        offset: u64,
        /// The data.
        data: Bytes,
    },
    /// Makes them read as zeroes and frees their space, all or none (C4). Of any length.
    Zero(Range),
    /// Asks which of them are written. Of any length, but the reply may stop short.
    Extents(Range),
    /// Asks a snapshot which of them may differ from an earlier one, also by being trimmed. Like `Extents` otherwise.
    /// Where the earlier one does not exist, that is all of them. Only a snapshot can be asked.
    Changes {
        /// The earlier snapshot.
        since: SnapshotId,
        /// The sectors.
        range: Range,
    },
}

impl Request {
    /// The sectors.
    pub fn range(&self) -> Range {
        match self {
            Self::Read(range) | Self::Zero(range) | Self::Extents(range) | Self::Changes { range, .. } => {
                *range
            }
            Self::Write { offset, data } => Range::new(*offset, data.len() as u64),
        }
    }
}

/// The end of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Completion {
    /// Which request.
    pub id: RequestId,
    /// How it ended.
    pub result: Result<Reply, Failure>,
}

/// What a request was served with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The change is durable on a majority (C1).
    Done,
    /// The bytes that were read.
    Data(Bytes),
    /// The written parts of the beginning of the range.
    Extents {
        /// In order, without overlaps. All else reads as zeroes.
        written: Vec<Range>,
        /// The offset at which the account stops: past the range's start, perhaps short of its end.
        through: u64,
    },
}

/// Why a request was not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// It is empty, unaligned or too long, and was not attempted.
    #[error("a request must be whole sectors of 512 bytes, and a read or write at most 32 MiB")]
    Malformed,
    /// It reaches beyond the volume, and was not attempted.
    #[error("the request reaches beyond the end of the volume")]
    BeyondEnd,
    /// It would change a snapshot, and was not attempted.
    #[error("a snapshot cannot be changed")]
    ReadOnly,
    /// The snapshot no longer exists.
    #[error("the snapshot has been deleted")]
    SnapshotDeleted,
    /// The volume has a later owner (C6), or has been rolled back under a reader (C26).
    #[error("another gateway has taken over the volume")]
    Fenced {
        /// Whether it certainly changed nothing.
        certain: bool,
    },
    /// The I/O timeout passed (C7).
    #[error("the request timed out, most likely because a chunk has no majority")]
    TimedOut {
        /// Whether it certainly changed nothing. If not, it is still being repeated or cancelled,
        /// and overlapping requests wait for its outcome (C5).
        certain: bool,
    },
    /// It is a trim across a border that must follow a write which has long been stalled (C11), or a write that was
    /// cancelled for such a trim.
    #[error("a trim overlaps a write that is stalled, most likely by full disks; trim another range first")]
    Blocked {
        /// Whether it certainly changed nothing, which holds for the trim.
        certain: bool,
    },
    /// A node holds that a request broke the protocol, or the gateway was restored from a snapshot. The volume's
    /// state says which. The request may have taken effect in other chunks.
    #[error("a node refused a request as invalid, or this gateway was restored from a snapshot")]
    Refused,
}
