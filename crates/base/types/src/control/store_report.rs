//! What a node says of its store. Without a journal's span it has the bytes of level 1.

use serde::{Deserialize, Serialize};

use crate::resumes::Waiver;

/// A part of each [`NodeReport`](super::NodeReport).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedStore", into = "PackedStore")]
pub struct StoreReport {
    /// Whether it is in memory, so that nothing on it survives a restart of its machine.
    pub is_volatile: bool,
    /// Present from level 2 on.
    pub journal: Option<JournalSpan>,
    /// Why it cannot come back with its machine's memory unnoticed, if that is so. From level 3.
    pub waiver: Option<Waiver>,
}

/// The positions that a journal has passed in this run. Each is durable, so no later run opens it at a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalSpan {
    /// Where it ended when the store was opened.
    pub opened_at: u64,
    /// Where it ends now.
    pub durable: u64,
    /// The revision of the last node spec in it when the store was opened.
    pub opened_revision: u64,
}

/// The first two have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
enum PackedStore {
    Durable,
    Volatile,
    WithJournal { is_volatile: bool, journal: JournalSpan },
    Waived { is_volatile: bool, journal: Option<JournalSpan>, waiver: Waiver },
}

impl From<StoreReport> for PackedStore {
    fn from(StoreReport { is_volatile, journal, waiver }: StoreReport) -> Self {
        match (journal, waiver) {
            (journal, Some(waiver)) => Self::Waived { is_volatile, journal, waiver },
            (Some(journal), None) => Self::WithJournal { is_volatile, journal },
            (None, None) if is_volatile => Self::Volatile,
            (None, None) => Self::Durable,
        }
    }
}

impl From<PackedStore> for StoreReport {
    fn from(packed: PackedStore) -> Self {
        let (is_volatile, journal, waiver) = match packed {
            PackedStore::Durable => (false, None, None),
            PackedStore::Volatile => (true, None, None),
            PackedStore::WithJournal { is_volatile, journal } => (is_volatile, Some(journal), None),
            PackedStore::Waived { is_volatile, journal, waiver } => (is_volatile, journal, Some(waiver)),
        };
        Self { is_volatile, journal, waiver }
    }
}
