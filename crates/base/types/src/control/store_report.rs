//! What a node says of its store. Without a journal's span it has the bytes of level 1.

use serde::{Deserialize, Serialize};

use crate::lineage::{DiskPosition, Lineage};
use crate::resumes::Waiver;

/// A part of each [`NodeReport`](super::NodeReport).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedStore", into = "PackedStore")]
pub struct StoreReport {
    /// Whether it is in memory, so that nothing on it survives a restart of its machine.
    pub is_volatile: bool,
    /// Present from level 2 on.
    pub journal: Option<JournalSpan>,
    /// Why it cannot come back with its machine's memory unnoticed, if that is so. From level 3.
    pub waiver: Option<Waiver>,
    /// Present from level 3 on, with the position that the manager should keep if this run has one.
    pub lineage: Option<(Lineage, Option<DiskPosition>)>,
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
    AtThirdLevel(bool, Option<JournalSpan>, Option<Waiver>, Option<(Lineage, Option<DiskPosition>)>),
}

impl From<StoreReport> for PackedStore {
    fn from(StoreReport { is_volatile, journal, waiver, lineage }: StoreReport) -> Self {
        match journal {
            _ if waiver.is_some() || lineage.is_some() => {
                Self::AtThirdLevel(is_volatile, journal, waiver, lineage)
            }
            Some(journal) => Self::WithJournal { is_volatile, journal },
            None if is_volatile => Self::Volatile,
            None => Self::Durable,
        }
    }
}

impl From<PackedStore> for StoreReport {
    fn from(packed: PackedStore) -> Self {
        let (is_volatile, journal, waiver, lineage) = match packed {
            PackedStore::Durable => (false, None, None, None),
            PackedStore::Volatile => (true, None, None, None),
            PackedStore::WithJournal { is_volatile, journal } => (is_volatile, Some(journal), None, None),
            PackedStore::AtThirdLevel(is_volatile, journal, waiver, lineage) => {
                (is_volatile, journal, waiver, lineage)
            }
        };
        Self { is_volatile, journal, waiver, lineage }
    }
}
