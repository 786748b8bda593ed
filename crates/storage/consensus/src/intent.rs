//! A chunk's part of a write or trim across its upper border, prepared and not yet resolved.

use parvol_types::request::{CrossChunkId, Op};
use parvol_types::{EntryId, Fingerprint, Range, Seq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Action, Entry, LookBehind};

/// A chunk's part of a write or trim across its upper border, prepared and not yet resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Intent {
    /// The cross-chunk write or trim.
    pub border: CrossChunkId,
    /// What it would change.
    pub range: Range,
    /// The entry that made it, with any payload. It is kept, and sent with a copy, until it is resolved.
    pub entry: EntryId,
    /// That entry's, so that it can be made again exactly.
    pub fingerprint: Fingerprint,
    /// The chunk state stores and sends this beside the rest.
    #[serde(skip)]
    pub kind: IntentKind,
}

/// What an intent does if it is committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum IntentKind {
    /// It stores its entry's payload.
    #[default]
    Write,
    /// See [`Op::PrepareZero`].
    Trim(Option<Seq>),
}

impl Intent {
    /// The length of its entry's payload.
    pub fn payload_bytes(self) -> u64 {
        self.op().payload_bytes()
    }

    /// The same trim's intent in the chunk before, which shares this one's fate.
    pub(crate) fn lower_border(self) -> Option<CrossChunkId> {
        let IntentKind::Trim(Some(seq)) = self.kind else { return None };
        Some(CrossChunkId { seq, ..self.border })
    }

    pub(crate) fn op(self) -> Op {
        match self.kind {
            IntentKind::Write => Op::Prepare(self.border, self.range),
            IntentKind::Trim(lower) => Op::PrepareZero(self.border, self.range, lower),
        }
    }

    pub(crate) fn to_entry(self) -> Entry {
        let action = Action::Command(self.border.seq, self.op(), self.fingerprint);
        Entry { id: self.entry, look_behind: LookBehind::BARRIER, action, preconditions: None }
    }
}

/// How an `Option<Intent>` is stored and sent. The first two variants have the bytes that it had in 0.2.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EncodedIntent {
    Absent,
    Write(Intent),
    Trim(Intent, Option<Seq>),
}

impl EncodedIntent {
    pub fn new(intent: Option<Intent>) -> Self {
        intent.map_or(Self::Absent, |intent| match intent.kind {
            IntentKind::Write => Self::Write(intent),
            IntentKind::Trim(lower) => Self::Trim(intent, lower),
        })
    }

    pub fn intent(self) -> Option<Intent> {
        match self {
            Self::Absent => None,
            Self::Write(intent) => Some(intent),
            Self::Trim(intent, lower) => Some(Intent { kind: IntentKind::Trim(lower), ..intent }),
        }
    }
}

pub(crate) fn serialize<S: Serializer>(intent: &Option<Intent>, serializer: S) -> Result<S::Ok, S::Error> {
    EncodedIntent::new(*intent).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Intent>, D::Error> {
    EncodedIntent::deserialize(deserializer).map(EncodedIntent::intent)
}
