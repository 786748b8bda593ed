//! How a chunk state is sent. One that has nothing of level 4 has the bytes that it had in 0.3.0.

use parvol_types::client_note::ClientNotes;
use parvol_types::request::{CrossChunkId, Decision};
use parvol_types::{Epoch, Index, Seq};
use serde::{Deserialize, Serialize};

use crate::{AppliedAhead, ChunkState, CommandDigest, IndexSet, Intent, Members, Snapshots};

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedState {
    epoch: Epoch,
    done: IndexSet<Seq>,
    previous: Option<(Epoch, IndexSet<Seq>)>,
    digest: CommandDigest,
    previous_digest: CommandDigest,
    #[serde(with = "crate::intent")]
    intent: Option<Intent>,
    decision: EncodedDecision,
    last_write: Index,
    members: Members,
    snapshots: Snapshots,
    ahead: AppliedAhead,
}

type LastDecision = Option<(CrossChunkId, Decision)>;

/// How the last decision, the notes and the readers' fence are stored and sent. The first two variants are those of an `Option`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EncodedDecision {
    Absent,
    Alone((CrossChunkId, Decision)),
    WithNotes(LastDecision, ClientNotes),
    WithReadersFence(LastDecision, ClientNotes, Epoch),
}

impl EncodedDecision {
    pub fn new(decision: LastDecision, notes: ClientNotes, readers_fenced_by: Option<Epoch>) -> Self {
        if let Some(epoch) = readers_fenced_by {
            Self::WithReadersFence(decision, notes, epoch)
        } else if notes.0.is_empty() {
            decision.map_or(Self::Absent, Self::Alone)
        } else {
            Self::WithNotes(decision, notes)
        }
    }

    pub fn split(self) -> (LastDecision, ClientNotes, Option<Epoch>) {
        match self {
            Self::Absent => Default::default(),
            Self::Alone(decision) => (Some(decision), ClientNotes::default(), None),
            Self::WithNotes(decision, notes) => (decision, notes, None),
            Self::WithReadersFence(decision, notes, epoch) => (decision, notes, Some(epoch)),
        }
    }
}

impl From<ChunkState> for EncodedState {
    fn from(state: ChunkState) -> Self {
        let ChunkState {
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
        } = state;
        let decision = EncodedDecision::new(decision, notes, readers_fenced_by);
        Self {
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
        }
    }
}

impl From<EncodedState> for ChunkState {
    fn from(state: EncodedState) -> Self {
        let EncodedState {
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
        } = state;
        let (decision, notes, readers_fenced_by) = decision.split();
        Self {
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
        }
    }
}
