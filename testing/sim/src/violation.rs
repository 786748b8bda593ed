//! The ways in which a run can fail.

use parvol_types::{ChunkId, Index, NodeId, Seq, SnapshotId};

use crate::{Turn, WriteId};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Violation {
    #[error("C10: {read} found bytes at {offset} that nobody wrote there")]
    Garbage { read: Turn, offset: u64 },
    #[error("C3: {read} found {found:?} at {offset}, which was issued after it")]
    Premature { read: Turn, offset: u64, found: WriteId },
    #[error("C1 to C5: {read} missed {missed} at {offset} and found {found:?}, though {known}")]
    Missed { read: Turn, offset: u64, missed: Box<Turn>, found: Option<WriteId>, known: Box<str> },
    #[error("C4 to C6: the outcome of {change} flipped: {before}, and then {after}")]
    Flipped { change: Turn, before: Box<str>, after: Box<str> },
    #[error("C6: {0} was served, though it was issued after a takeover had returned")]
    Unfenced(Turn),
    #[error("C22: at {offset} a reader found {why}")]
    Reader { offset: u64, why: String },
    #[error("C15: {0} was refused as invalid")]
    Refused(Turn),
    #[error("C7: waited in vain for {awaited}\n{state}")]
    Stuck { awaited: &'static str, state: String },
    #[error("C1: no sound replica of chunk {chunk} holds {slot:?}, which was applied")]
    Lost { chunk: ChunkId, slot: Index },
    #[error("C1: node {node} gave up command {seq:?} of chunk {chunk}, which only its leader holds")]
    OneCopy { chunk: ChunkId, node: NodeId, seq: Seq },
    #[error("C5: the replicas differ: {0}")]
    Diverged(String),
    #[error("C21: snapshot {0} cannot be read: {1}")]
    SnapshotLost(SnapshotId, String),
    #[error("C21: snapshot {snapshot} differs from {since} at {offset}, and does not list that as a change")]
    UnlistedChange { snapshot: SnapshotId, since: SnapshotId, offset: u64 },
    #[error("C27: the drive of node {0} has plain text at {1}")]
    PlainText(NodeId, u64),
    #[error("node {0} does not start: {1}")]
    Unstartable(NodeId, String),
    #[error("{0} keeps asking for a step, and no time passes")]
    Spinning(String),
    #[error("a process crashed: {0}")]
    Panic(String),
    #[error("the run was cancelled, since its soak had ended")]
    Cancelled,
}

impl Violation {
    /// Whether a client was told something false, or would be by another replica.
    pub fn is_wrong_answer(&self) -> bool {
        !matches!(
            self,
            Self::Refused(_)
                | Self::OneCopy { .. }
                | Self::Stuck { .. }
                | Self::Unstartable(..)
                | Self::Spinning(_)
                | Self::Panic(_)
                | Self::Cancelled
        )
    }
}
