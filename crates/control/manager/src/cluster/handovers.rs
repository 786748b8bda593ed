//! Chunks whose reports have only just stopped showing a leader with a majority.
//!
//! A leader hands over in milliseconds, but nodes report once a second and not together. So for a moment the old
//! leader has said that it no longer leads, and the new one has not yet said that it does. That proves no stall (C18).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{HEARTBEAT, Heartbeat};
use parvol_types::{ChunkId, Time};

use super::Cluster;

/// By then every node that is up has reported again.
const UNDECIDED_FOR: Duration = HEARTBEAT.saturating_mul(3);

#[derive(Debug, Default)]
pub(super) struct Handovers {
    /// When each was last known to serve.
    served: BTreeMap<ChunkId, Time>,
    pruned_at: Time,
}

impl Handovers {
    pub fn may_have_new_leader(&self, now: Time, chunk: ChunkId) -> bool {
        self.served.get(&chunk).is_some_and(|&served| now - served < UNDECIDED_FOR)
    }

    fn note(&mut self, now: Time, chunks: Vec<ChunkId>) {
        if now - self.pruned_at >= UNDECIDED_FOR {
            self.served.retain(|_, served| now - *served < UNDECIDED_FOR);
            self.pruned_at = now;
        }
        self.served.extend(chunks.into_iter().map(|chunk| (chunk, now)));
    }
}

impl Cluster {
    /// Those of the chunks that a heartbeat has news of that serve before it is taken in.
    pub(super) fn served_before(&self, now: Time, beat: &Heartbeat) -> Vec<ChunkId> {
        let changed = beat.report.replicas.iter().map(|replica| replica.chunk);
        changed
            .chain(beat.gone.iter().map(|key| key.0))
            .filter(|&chunk| self.leader(now, chunk).is_some())
            .collect()
    }

    /// Notes which of them no longer do.
    pub(super) fn note_handovers(&mut self, now: Time, mut served: Vec<ChunkId>) {
        served.retain(|&chunk| self.leader(now, chunk).is_none());
        self.handovers.note(now, served);
    }
}
