//! What a node says of its store. Without a journal's span it has the bytes of level 1.

use serde::{Deserialize, Serialize};

/// A part of each [`NodeReport`](super::NodeReport).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedStore", into = "PackedStore")]
pub struct StoreReport {
    /// Whether it is in memory, so that nothing on it survives a restart of its machine.
    pub is_volatile: bool,
    /// Present from level 2 on.
    pub journal: Option<JournalSpan>,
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
}

impl From<StoreReport> for PackedStore {
    fn from(StoreReport { is_volatile, journal }: StoreReport) -> Self {
        match journal {
            Some(journal) => Self::WithJournal { is_volatile, journal },
            None if is_volatile => Self::Volatile,
            None => Self::Durable,
        }
    }
}

impl From<PackedStore> for StoreReport {
    fn from(packed: PackedStore) -> Self {
        match packed {
            PackedStore::Durable => Self { is_volatile: false, journal: None },
            PackedStore::Volatile => Self { is_volatile: true, journal: None },
            PackedStore::WithJournal { is_volatile, journal } => Self { is_volatile, journal: Some(journal) },
        }
    }
}
