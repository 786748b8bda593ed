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

/// When each was last known to serve.
#[derive(Debug, Default)]
pub(super) struct Handovers(BTreeMap<ChunkId, Time>);

impl Handovers {
    pub fn may_have_new_leader(&self, now: Time, chunk: ChunkId) -> bool {
        self.0.get(&chunk).is_some_and(|&served| now - served < UNDECIDED_FOR)
    }
}

impl Cluster {
    /// Those of the chunks that a heartbeat has news of that serve before it is taken in.
    pub(super) fn served_before(&self, now: Time, beat: &Heartbeat) -> Vec<ChunkId> {
        let changed = beat.report.replicas.iter().map(|replica| replica.chunk);
        changed.chain(beat.gone.iter().map(|key| key.0)).filter(|&chunk| self.serves(now, chunk)).collect()
    }

    /// Notes which of them no longer do.
    pub(super) fn note_handovers(&mut self, now: Time, mut served: Vec<ChunkId>) {
        served.retain(|&chunk| !self.serves(now, chunk));
        self.handovers.0.retain(|_, served| now - *served < UNDECIDED_FOR);
        self.handovers.0.extend(served.into_iter().map(|chunk| (chunk, now)));
    }

    fn serves(&self, now: Time, chunk: ChunkId) -> bool {
        let volume = self.volumes.get(&chunk.volume);
        let record = volume.and_then(|volume| volume.chunks.get(chunk.index as usize));
        record.is_some_and(|record| self.serving(now, chunk, record).is_some())
    }
}
