//! The layout of what a group has its host store, in version 3 of the node's state: its state and its entries.
//!
//! It is frozen: see [`parvol_types::format`]. Messages are encoded by serde, and may change without it.

use parvol_types::client_note::{ClientFilter, ClientNote};
use parvol_types::format::Codec;
use parvol_types::request::{CrossChunkId, Decision, Op};
use parvol_types::{EntryId, Epoch, Index, Range, ReplicaId, Seq, SnapshotId, Term, layout};

use crate::{
    Action, Checkpoint, ChunkState, Entry, HardState, IndexSet, Intent, LookBehind, Members, PeerCopies,
    TermHistory, V4, V5,
};

/// Version 3 of what a node stores beside payloads.
pub struct V3;

layout!([V3, V4, V5] {
    struct LookBehind { depth: u16, overlaps: [u16; 3] };
    enum Op {
        0 => Write(range: Range),
        1 => Zero(range: Range),
        2 => Prepare(id: CrossChunkId, range: Range),
        3 => Decide(id: CrossChunkId, range: Range),
        4 => Abort(id: CrossChunkId),
        5 => Resolve(id: CrossChunkId, decision: Decision),
        6 => Cancel(range: Range),
        7 => Freeze(id: SnapshotId),
        8 => PrepareZero(id: CrossChunkId, range: Range, lower: Option<Seq>),
        9 => DecideZero(id: CrossChunkId, range: Range),
        10 => Rollback(id: Option<SnapshotId>),
        11 => Note(note: ClientNote),
        12 => FenceReaders,
    };
    struct ClientNote { port: u16, serial: u32, writer: u64, replaced: ClientFilter };
    struct ClientFilter { 0: [u64; 4] };
    struct Range { offset: u64, len: u64 };
    struct CrossChunkId { epoch: Epoch, seq: Seq };
    enum Decision { 0 => Commit, 1 => Abort };
    struct Members { index: Index, generation: u64, voters: Vec<ReplicaId>, learners: Vec<ReplicaId> };

    struct Checkpoint { index: Index, chunk_state: ChunkState };
    struct PeerCopies { 0: Vec<(ReplicaId, Index)> };
});

layout!([V3, V4] {
    struct TermHistory { terms: Vec<(Term, Index)>, skipped: Vec<Index> } without { trusts: Default::default() };
});

layout!([V3] {
    struct Entry { id: EntryId, look_behind: LookBehind, action: Action } without { preconditions: None };
    enum ActionV3 {
        0 => Command(seq: Seq, op: Op),
        1 => Fence(epoch: Epoch),
        2 => Members(members: Box<Members>),
    };
    struct Intent { border: CrossChunkId, range: Range, entry: EntryId } without {
        fingerprint: Default::default(),
        kind: Default::default()
    };
    struct HardState {
        term: Term,
        untrusted: bool,
        term_history: TermHistory,
        base: Index,
        checkpoint: Checkpoint,
        log_only_after: Option<Index>,
        peer_copies: PeerCopies,
    } without { foreign: None, unforked: Default::default(), marks: Default::default() };
    struct ChunkState {
        epoch: Epoch,
        done: IndexSet<Seq>,
        previous: Option<(Epoch, IndexSet<Seq>)>,
        intent: Option<Intent>,
        decision: Option<(CrossChunkId, Decision)>,
        last_write: Index,
        members: Members,
    } without {
        digest: Default::default(),
        previous_digest: Default::default(),
        snapshots: Default::default(),
        notes: Default::default(),
        readers_fenced_by: None,
        // It can show only entries of this version. They have no preconditions, so no merge takes them for repeats.
        ahead: Default::default()
    };
});

/// An action without a fingerprint. No owner whose commands were stored like this outlives the upgrade.
enum ActionV3 {
    Command(Seq, Op),
    Fence(Epoch),
    Members(Box<Members>),
}

impl Codec<V3> for Action {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let action = match self.clone() {
            Self::Command(seq, op, _) => ActionV3::Command(seq, op),
            Self::Fence(epoch) => ActionV3::Fence(epoch),
            Self::Members(members) => ActionV3::Members(members),
            Self::DeleteSnapshot(_) => unreachable!("only tests write this version, which has no snapshots"),
        };
        action.encode(bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(match ActionV3::decode(bytes)? {
            ActionV3::Command(seq, op) => Self::Command(seq, op, Default::default()),
            ActionV3::Fence(epoch) => Self::Fence(epoch),
            ActionV3::Members(members) => Self::Members(members),
        })
    }
}

#[cfg(test)]
mod tests;
