//! Chunks whose reports have only just stopped showing a leader with a majority.
//!
//! A leader hands over in milliseconds, but nodes report once a second and not together. So for a moment the old
//! leader has said that it no longer leads, and the new one has not yet said that it does. That proves no stall (C18).
//! Nor does the lack of a leader in a chunk that has just been made.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{HEARTBEAT, Heartbeat};
use parvol_types::{ChunkId, Time};

use super::{Change, Cluster};

/// By then every node that is up has reported again.
const UNDECIDED_FOR: Duration = HEARTBEAT.saturating_mul(3);
/// By then a new chunk's nodes have heard of it, elected and reported.
const NEW_FOR: Duration = HEARTBEAT.saturating_mul(10);

#[derive(Debug, Default)]
pub(super) struct Handovers {
    /// When each was last known to serve.
    served: BTreeMap<ChunkId, Time>,
    pruned_at: Time,
    /// The chunks that were made lately and have yet to serve, and when.
    made: BTreeMap<ChunkId, Time>,
}

impl Handovers {
    pub fn may_have_new_leader(&self, now: Time, chunk: ChunkId) -> bool {
        self.served.get(&chunk).is_some_and(|&served| now - served < UNDECIDED_FOR)
    }

    pub fn is_new(&self, now: Time, chunk: ChunkId) -> bool {
        self.made.get(&chunk).is_some_and(|&made| now - made < NEW_FOR)
    }

    fn note(&mut self, now: Time, chunks: Vec<ChunkId>) {
        if now - self.pruned_at >= UNDECIDED_FOR {
            self.served.retain(|_, served| now - *served < UNDECIDED_FOR);
            self.made.retain(|_, made| now - *made < NEW_FOR);
            self.pruned_at = now;
        }
        chunks.iter().for_each(|chunk| _ = self.made.remove(chunk));
        self.served.extend(chunks.into_iter().map(|chunk| (chunk, now)));
    }
}

impl Cluster {
    /// Notes the chunks that these changes, which were decided just now, are about to make.
    pub fn note_new_chunks(&mut self, now: Time, changes: &[Change]) {
        for change in changes {
            if let Change::Founded(first, records) = change {
                let chunks = (first.index..).take(records.len()).map(|index| ChunkId { index, ..*first });
                self.handovers.made.extend(chunks.map(|chunk| (chunk, now)));
            }
        }
    }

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
