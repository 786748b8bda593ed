//! Where version 4 of the node's state differs from [version 3](crate::V3): entries have preconditions, commands have fingerprints,
//! the chunk state has their digests, the snapshots and the entries that it shows past a hole,
//! and the state says which blocks came from another replica.

use parvol_types::request::{CrossChunkId, Decision, Op};
use parvol_types::{EntryId, Epoch, Fingerprint, Index, Range, Seq, SnapshotId, Term, layout};
use smallvec::SmallVec;

use crate::{
    Action, AppliedAhead, Checkpoint, ChunkState, CommandDigest, Entry, HardState, IndexSet, Intent,
    LookBehind, Members, PeerCopies, Preconditions, Provenance, Snapshots, TermHistory,
};

/// Version 4 of what a node stores beside payloads.
pub struct V4;

layout!([V4] {
    struct Entry { id: EntryId, look_behind: LookBehind, action: Action, preconditions: Option<Preconditions> };
    struct Preconditions { epoch: u64, commands: SmallVec<[Seq; 2]>, members: Option<Index> };
    enum Action {
        0 => Command(seq: Seq, op: Op, fingerprint: Fingerprint),
        1 => Fence(epoch: Epoch),
        2 => Members(members: Box<Members>),
        3 => DeleteSnapshot(id: SnapshotId),
    };
    struct Fingerprint { 0: u64 };

    struct HardState {
        term: Term,
        untrusted: bool,
        term_history: TermHistory,
        base: Index,
        checkpoint: Checkpoint,
        log_only_after: Option<Index>,
        peer_copies: PeerCopies,
        foreign: Option<Provenance>,
        unforked_through: Option<Index>,
    };
    struct Provenance { last: EntryId, term_history: Term };
    struct ChunkState {
        epoch: Epoch,
        done: IndexSet<Seq>,
        previous: Option<(Epoch, IndexSet<Seq>)>,
        intent: Option<Intent>,
        decision: Option<(CrossChunkId, Decision)>,
        last_write: Index,
        members: Members,
        digest: CommandDigest,
        previous_digest: CommandDigest,
        snapshots: Snapshots,
        ahead: AppliedAhead,
    };
    struct Intent { border: CrossChunkId, range: Range, entry: EntryId, fingerprint: Fingerprint };
    struct Snapshots { held: Vec<(SnapshotId, Index)>, last_deleted: SnapshotId };
    struct CommandDigest { sum: Fingerprint, cancelled: Vec<(u64, u64)> };
});

#[cfg(test)]
mod tests {
    use parvol_types::control::InitialConfig;
    use parvol_types::format::assert_golden;
    use parvol_types::{NodeId, Range, ReplicaId};

    use super::*;

    /// These bytes must never be edited once 0.2.0 is released.
    #[test]
    fn each_action_and_a_state() {
        let voters = [1, 2, 3].map(|serial| ReplicaId { node: NodeId(200 + serial), serial }).into();
        let mut state = HardState::initial_config(&InitialConfig { voters, epoch: Epoch::new(301) });
        let chunk_state = &mut state.checkpoint.chunk_state;
        assert_golden(
            V4,
            Action::Command(Seq(307), Op::Zero(Range::new(0, 512)), Fingerprint(308)),
            "00b30201008004b402",
        );
        assert_golden(V4, Action::Fence(chunk_state.epoch), "01ad0200");
        assert_golden(V4, Action::DeleteSnapshot(SnapshotId(304)), "03b002");
        assert_golden(V4, Op::Freeze(SnapshotId(304)), "07b002");
        assert_golden(
            V4,
            Action::Members(chunk_state.members.clone().into()),
            "02000003c90101ca0102cb010300",
        );

        let (border, entry) = (
            CrossChunkId { epoch: chunk_state.epoch, seq: Seq(5) },
            EntryId { index: Index(6), term: Term(7) },
        );
        assert_golden(
            V4,
            Intent { border, range: Range::new(0, 512), entry, fingerprint: Fingerprint(9) },
            "ad020005008004060709",
        );
        let commands = [Seq(3), Seq(4)].into();
        let preconditions = Some(Preconditions { epoch: 2, commands, members: Some(Index(5)) });
        let (look_behind, action) = (LookBehind::BARRIER, Action::Fence(chunk_state.epoch));
        assert_golden(
            V4,
            Entry { id: entry, look_behind, action, preconditions },
            "06070000000001ad020001020203040105",
        );
        chunk_state.digest = CommandDigest { sum: Fingerprint(302), cancelled: vec![(4, 5)] };
        chunk_state.previous_digest.sum = Fingerprint(303);
        chunk_state.snapshots =
            Snapshots { held: vec![(SnapshotId(304), Index(11))], last_deleted: SnapshotId(305) };
        chunk_state.ahead.insert(Index(3), Seq(5));
        chunk_state.ahead.insert(Index(4), Seq(2));
        state.unforked_through = Some(Index(9));
        state.foreign =
            Some(Provenance { last: EntryId { index: Index(6), term: Term(7) }, term_history: Term(8) });
        assert_golden(
            V4,
            state,
            "0000010000000000ad0200000000000000000003c90101ca0102cb010300ae02010405af020001b0020bb10202030a01050000010607080109",
        );
    }
}
