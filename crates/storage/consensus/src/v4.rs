//! Where version 4 of the node's state differs from [version 3](crate::V3): entries have preconditions, commands have fingerprints,
//! the chunk state has their digests, the snapshots and the entries that it shows past a hole,
//! and the state says which blocks came from another replica.

use parvol_types::client_note::{ClientNote, ClientNotes};
use parvol_types::format::Codec;
use parvol_types::request::{CrossChunkId, Decision, Op};
use parvol_types::{EntryId, Epoch, Fingerprint, Index, Range, Seq, SnapshotId, Term, layout};
use smallvec::SmallVec;

use crate::encoded_state::EncodedDecision;
use crate::intent::EncodedIntent;
use crate::{
    Action, Checkpoint, ChunkState, Entry, Foreign, HardState, Intent, LookBehind, Members, PeerCopies,
    Preconditions, Provenance, Snapshots, TermHistory, V5, stored_commands,
};

/// Version 4 of what a node stores beside payloads.
pub struct V4;

layout!([V4, V5] {
    struct Entry { id: EntryId, look_behind: LookBehind, action: Action, preconditions: Option<Preconditions> };
    struct Preconditions { epoch: u64, commands: SmallVec<[Seq; 2]>, members: Option<Index> };
    enum Action {
        0 => Command(seq: Seq, op: Op, fingerprint: Fingerprint),
        1 => Fence(epoch: Epoch),
        2 => Members(members: Box<Members>),
        3 => DeleteSnapshot(id: SnapshotId),
    };
    struct Fingerprint { 0: u64 };
    struct Provenance { last: EntryId, term_history: Term };
});

layout!([V4] {
    struct HardState {
        term: Term,
        untrusted: bool,
        term_history: TermHistory,
        base: Index,
        checkpoint: Checkpoint,
        log_only_after: Option<Index>,
        peer_copies: PeerCopies,
        foreign: Option<Foreign>,
        unforked: crate::Unforked,
    } without { marks: Default::default() };
    struct Foreign { provenance: Provenance } without { slots: None };
});

layout!([V4, V5] {
    struct Intent { border: CrossChunkId, range: Range, entry: EntryId, fingerprint: Fingerprint } without {
        kind: Default::default()
    };
    enum EncodedIntent { 0 => Absent, 1 => Write(intent: Intent), 2 => Trim(intent: Intent, lower: Option<Seq>) };
    enum EncodedDecision {
        0 => Absent,
        1 => Alone(decision: (CrossChunkId, Decision)),
        2 => WithNotes(decision: Option<(CrossChunkId, Decision)>, notes: ClientNotes),
        3 => WithReadersFence(decision: Option<(CrossChunkId, Decision)>, notes: ClientNotes, epoch: Epoch),
    };
    struct ClientNotes { 0: Vec<(Epoch, ClientNote)> };
    struct Snapshots { held: Vec<(SnapshotId, Index)>, last_deleted: SnapshotId };
});

/// Each owner's set of commands is stored together with its digest, which no table can say.
impl Codec<V4> for ChunkState {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let Self {
            epoch,
            done,
            previous,
            digest,
            previous_digest,
            intent,
            decision,
            last_write,
            members,
            snapshots,
            ahead,
            notes,
            readers_fenced_by,
        } = self;
        Codec::<V4>::encode(epoch, bytes);
        stored_commands::encode(done, digest, bytes);
        Codec::<V4>::encode(&previous.as_ref().map(|&(epoch, _)| epoch), bytes);
        previous.iter().for_each(|(_, done)| stored_commands::encode(done, previous_digest, bytes));
        Codec::<V4>::encode(&EncodedIntent::new(*intent), bytes);
        Codec::<V4>::encode(&EncodedDecision::new(*decision, notes.clone(), *readers_fenced_by), bytes);
        Codec::<V4>::encode(last_write, bytes);
        Codec::<V4>::encode(members, bytes);
        Codec::<V4>::encode(snapshots, bytes);
        Codec::<V4>::encode(ahead, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let epoch = Codec::<V4>::decode(bytes)?;
        let (done, digest) = stored_commands::decode(bytes)?;
        let previous_epoch: Option<Epoch> = Codec::<V4>::decode(bytes)?;
        let (previous_done, previous_digest) =
            if previous_epoch.is_some() { stored_commands::decode(bytes)? } else { Default::default() };
        let intent = Codec::<V4>::decode(bytes).map(EncodedIntent::intent)?;
        let (decision, notes, readers_fenced_by) = Codec::<V4>::decode(bytes).map(EncodedDecision::split)?;
        Some(Self {
            epoch,
            done,
            digest,
            previous: previous_epoch.map(|epoch| (epoch, previous_done)),
            previous_digest,
            intent,
            decision,
            notes,
            readers_fenced_by,
            last_write: Codec::<V4>::decode(bytes)?,
            members: Codec::<V4>::decode(bytes)?,
            snapshots: Codec::<V4>::decode(bytes)?,
            ahead: Codec::<V4>::decode(bytes)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::control::InitialConfig;
    use parvol_types::format::assert_golden;
    use parvol_types::{NodeId, Range, ReplicaId};

    use super::*;
    use crate::{CommandDigest, IndexSet};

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
        let range = Range::new(0, 512);
        let intent = Intent { border, range, entry, fingerprint: Fingerprint(9), kind: Default::default() };
        assert_golden(V4, intent, "ad020005008004060709");
        assert_golden(V4, EncodedIntent::Write(intent), "01ad020005008004060709");
        assert_golden(V4, EncodedIntent::Trim(intent, Some(Seq(3))), "02ad0200050080040607090103");
        assert_golden(V4, Op::PrepareZero(border, range, Some(Seq(3))), "08ad0200050080040103");
        assert_golden(V4, Op::DecideZero(border, range), "09ad020005008004");
        let commands = [Seq(3), Seq(4)].into();
        let preconditions = Some(Preconditions { epoch: 2, commands, members: Some(Index(5)) });
        let (look_behind, action) = (LookBehind::BARRIER, Action::Fence(chunk_state.epoch));
        assert_golden(
            V4,
            Entry { id: entry, look_behind, action, preconditions },
            "06070000000001ad020001020203040105",
        );
        chunk_state.done = IndexSet::through(Seq(386));
        chunk_state.digest = CommandDigest { sum: Fingerprint(302), cancelled: vec![(4, 5)] };
        chunk_state.previous = Some((Epoch::new(300), IndexSet::through(Seq(64))));
        chunk_state.previous_digest.sum = Fingerprint(303);
        chunk_state.snapshots =
            Snapshots { held: vec![(SnapshotId(304), Index(11))], last_deleted: SnapshotId(305) };
        chunk_state.ahead.insert(Index(3), Seq(5));
        chunk_state.ahead.insert(Index(4), Seq(2));
        state.unforked = crate::Unforked::Through(Index(9));
        state.foreign = Some(
            Provenance { last: EntryId { index: Index(6), term: Term(7) }, term_history: Term(8) }.into(),
        );
        assert_golden(
            V4,
            state,
            "0000010000000000ad0200ae0207020004000000000000000000000000018a5ebf3cc61399bcc7576aab1501ac0200af020100000000000003c90101ca0102cb01030001b0020bb10202030a01050000010607080109",
        );
    }
}
