//! What a volume's owner asks the active manager each second, and before it relies on being the owner (C6, C9).
//!
//! The queries form a *session*. Each reply carries a token that the manager keeps only in memory and that the
//! next query must show. So a session ends if either side restarts or is restored from a snapshot, or if another
//! manager answers, whatever connections and proxies lie between the two. If the two were restored together, or between
//! two queries, it ends on the [testimony](crate::set_back) of the nodes.
//!
//! A query that fails is repeated with the same token and nonce, so no outage ends a session.

mod cuts;
mod sessions;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::cuts::{CUT_HOLD, CutOrder, CutStage, Rendezvous};
pub use self::sessions::Sessions;
use crate::control::Target;
use crate::lineage::DiskPosition;
use crate::set_back::Testimony;
use crate::watermark::Watermarks;
use crate::{BootId, DiskId, Epoch, NodeId, SnapshotId, Term, Time};

/// If two exchanges in a row span this long by either clock, one side could have been snapshotted and restored in between.
/// The session then goes on only if the owner has run throughout, and finds that the two clocks agree.
pub const SESSION_LAPSE: Duration = Duration::from_secs(5);

/// Continues a session once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionToken(pub u64);

/// From an owner to the manager.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerQuery {
    /// The caller's epoch.
    pub epoch: Epoch,
    /// From the reply to the previous query. `None` begins a new session.
    pub token: Option<SessionToken>,
    /// Whether the caller will act on the reply, so that the manager must first prove that it is still active.
    pub wants_confirmation: bool,
    /// The chunks whose targets are wanted, at most `OWNER_QUERY_CHUNKS`.
    pub chunks: Vec<u32>,
    /// The term of each vouch that is about to be sent, for the manager to store. At most `TRANSACTION_OPS`.
    pub floors: Vec<(u32, Term)>,
    /// The caller's.
    pub machine: Option<BootId>,
    /// What came with the identities of the replicas that it means to vouch for.
    pub testimonies: Vec<Testimony>,
    /// What came of the last snapshot that it was asked for: the volume's size at that instant, or a failure.
    pub snapshot: Option<(SnapshotId, Result<u64, SnapshotFailure>)>,
    /// Drawn when the token is first shown, so it tells a repeat from the query of a restored owner. A caller that gives one
    /// also checks the reply's [clock](OwnerReply::clock). It travels beside the query, since 0.2.0 has none.
    #[serde(skip)]
    pub nonce: Option<u64>,
    /// From level 3: how far it has come with that snapshot, or with a later one. It too travels beside the query.
    #[serde(skip)]
    pub cut: Option<(SnapshotId, CutStage)>,
    /// Whether it has begun to serve, so that every earlier owner is fenced and has no lease left. It travels likewise.
    #[serde(skip)]
    pub has_served: bool,
}

/// Why a snapshot was given up. A number names a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotFailure {
    /// It kept refusing a write that the snapshot had to wait for, as it does when its nodes are full.
    WriteStalled(u32),
    /// It did not answer in time.
    Unanswered(u32),
    /// It would not make the snapshot.
    Refused(u32),
    /// The owner that was to take it has died, detached or been replaced.
    OwnerLost,
    /// From level 3: the manager did not admit its cut, or not together with those of the rest of its group.
    NotAdmitted,
}

impl std::fmt::Display for SnapshotFailure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::WriteStalled(chunk) => {
                write!(f, "a write to chunk {chunk} is stalled, most likely for lack of space")
            }
            Self::Unanswered(chunk) => write!(f, "chunk {chunk} did not answer"),
            Self::Refused(chunk) => write!(f, "chunk {chunk} refused it"),
            Self::OwnerLost => write!(f, "the volume's owner stopped or was replaced meanwhile"),
            Self::NotAdmitted => {
                write!(f, "a volume's owner and the manager did not answer each other in time")
            }
        }
    }
}

/// From the manager to an owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerReply {
    /// The epoch of the volume's latest owner. Any other caller is told nothing more.
    pub epoch: Epoch,
    /// For the next query.
    pub token: SessionToken,
    /// Whether the query showed the last token that this manager gave out for the volume, and neither side is
    /// known to have been set back since.
    pub is_continued: bool,
    /// The target of each chunk that was asked about, unless the manager cannot be sure of it.
    pub targets: Vec<(u32, Target)>,
    /// The targets that those chunks had before, oldest first, if their moves are unfinished and this manager saw them begin.
    pub earlier_targets: Vec<(u32, Vec<Target>)>,
    /// The stored floor of each chunk that the query gave one for.
    pub floors: Vec<(u32, Term)>,
    /// The chunks that seem to have no leader with a majority. The owner checks them even if it is idle.
    pub leaderless: Vec<u32>,
    /// The manager's, as it answered. It travels beside the reply, since 0.2.0 has none.
    #[serde(skip)]
    pub clock: Option<Time>,
    /// For a reader, from level 3: those of the chunks that have floors here. They too travel beside the reply.
    #[serde(skip)]
    pub watermarks: Option<Watermarks>,
    /// The same for how far the disks of the volume's nodes have got.
    #[serde(skip)]
    pub positions: Vec<(NodeId, DiskId, DiskPosition)>,
    /// What to do about the query's [cut](OwnerQuery::cut). It too travels beside the reply.
    #[serde(skip)]
    pub cut: Option<CutOrder>,
}

impl OwnerReply {
    /// Names the caller as the owner and agrees to its floors, for tests that have no manager.
    pub fn confirming(query: &OwnerQuery) -> Self {
        Self {
            epoch: query.epoch,
            is_continued: query.token.is_some(),
            floors: query.floors.clone(),
            ..Self::default()
        }
    }
}
