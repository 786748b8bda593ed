//! What a node says of its store. Without a journal's span it has the bytes of level 1.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lineage::{DiskPosition, Lineage};
use crate::resumes::Waiver;
use crate::{Epoch, VolumeId};

/// An attachment that a node has stopped hearing, and for how many milliseconds it has not heard it.
pub type FadingOwner = (VolumeId, Epoch, u16);

/// A node lists a [`FadingOwner`] until it has been silent for this long.
pub const OWNER_FADES_FOR: Duration = Duration::from_secs(10);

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
    /// From level 3. They are no part of the store, but only this part of a report can grow.
    pub fading_owners: Vec<FadingOwner>,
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
    WithJournal {
        is_volatile: bool,
        journal: JournalSpan,
    },
    AtThirdLevel(
        bool,
        Option<JournalSpan>,
        Option<Waiver>,
        Option<(Lineage, Option<DiskPosition>)>,
        Vec<FadingOwner>,
    ),
}

impl From<StoreReport> for PackedStore {
    fn from(StoreReport { is_volatile, journal, waiver, lineage, fading_owners }: StoreReport) -> Self {
        match journal {
            _ if waiver.is_some() || lineage.is_some() || !fading_owners.is_empty() => {
                Self::AtThirdLevel(is_volatile, journal, waiver, lineage, fading_owners)
            }
            Some(journal) => Self::WithJournal { is_volatile, journal },
            None if is_volatile => Self::Volatile,
            None => Self::Durable,
        }
    }
}

impl From<PackedStore> for StoreReport {
    fn from(packed: PackedStore) -> Self {
        match packed {
            PackedStore::Durable => Self::default(),
            PackedStore::Volatile => Self { is_volatile: true, ..Self::default() },
            PackedStore::WithJournal { is_volatile, journal } => {
                Self { is_volatile, journal: Some(journal), ..Self::default() }
            }
            PackedStore::AtThirdLevel(is_volatile, journal, waiver, lineage, fading_owners) => {
                Self { is_volatile, journal, waiver, lineage, fading_owners }
            }
        }
    }
}
