//! What a host chooses for a group.

use parvol_types::limits;
use parvol_types::version::Level;
use serde::{Deserialize, Serialize};

/// When an entry may commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ordering {
    /// As soon as a majority has it.
    #[default]
    Parallel,
    /// As soon as a majority has it and all before it, as in Raft. Entries are still sent and
    /// written without waiting for each other. Only the leader's choice matters.
    Strict,
}

/// What a host chooses for a group. The model checker shrinks the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Settings {
    /// The chunk's size.
    pub chunk_bytes: u64,
    /// It sends and saves nothing of a higher level.
    pub level: Level,
    /// When an entry may commit.
    pub ordering: Ordering,
    /// How far past a hole a log may run. The same on every member.
    pub window: u64,
    /// A checkpoint follows this many applied entries.
    pub checkpoint_entries: u64,
    /// It also follows this much applied payload.
    pub checkpoint_bytes: u64,
    /// The most applied entries that are kept for a follower that lags.
    pub retain_entries: u64,
    /// The most payload that is kept for it.
    pub retain_bytes: u64,
    /// How many terms and no-ops a term history may recall before it is overgrown.
    pub term_history_items: usize,
    /// How many timeouts a leader lets pass before it repeats itself or gives up a transfer.
    pub timeout: u8,
    /// The mistake to make.
    #[cfg(feature = "planted-faults")]
    pub planted: Option<crate::Fault>,
    /// More mistakes, for a test whose first one does no harm while another rule stands behind it.
    #[cfg(feature = "planted-faults")]
    pub also_planted: &'static [crate::Fault],
}

impl Settings {
    /// The settings that ship.
    pub fn new(chunk_bytes: u64, ordering: Ordering) -> Self {
        Self {
            chunk_bytes,
            level: Level::NEWEST,
            ordering,
            window: limits::WINDOW_ENTRIES,
            checkpoint_entries: limits::CHECKPOINT_ENTRIES,
            checkpoint_bytes: limits::CHECKPOINT_BYTES,
            retain_entries: limits::RETAIN_ENTRIES,
            retain_bytes: limits::RETAIN_BYTES,
            term_history_items: limits::TERM_HISTORY_ITEMS,
            timeout: 3,
            #[cfg(feature = "planted-faults")]
            planted: None,
            #[cfg(feature = "planted-faults")]
            also_planted: &[],
        }
    }
}
