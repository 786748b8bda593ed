//! Each chunk's floor follows the period in which its leader serves.
//!
//! A replica that the operator trusts starts a period above its own term. If its disk is old, that term may be from
//! before an earlier such period, which it must not start again. The floor comes with its orders, before that word (C5).

use parvol_types::control::ReplicaReport;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::vouch::{is_operators_period, period, terms_of};
use parvol_types::{ChunkId, Term};

use super::{Change, ChunkRecord, Cluster};

/// The last period that a trust began in a chunk, which a later floor would hide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LastTrust {
    /// Zero if there was none. If no leader reported it, this is the first floor after the operator's word.
    pub period: Term,
    /// The metadata's revision when that was stored.
    pub revision: u64,
}

/// The metadata's revision when the operator last trusted a node, or zero. It outlasts that word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TrustRevision(pub u64);

impl Cluster {
    pub(super) fn note_periods(&mut self, reports: &[ReplicaReport]) {
        for report in reports.iter().filter(|it| it.leading.is_some()) {
            let floor = period(report.term);
            if self.record_below(report.chunk, floor).is_some() {
                self.new_periods.entry(report.chunk).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
            }
        }
    }

    /// Follows each change of the chunk's record.
    pub(super) fn forget_stored_period(&mut self, chunk: ChunkId) {
        if self.new_periods.get(&chunk).is_some_and(|&floor| self.record_below(chunk, floor).is_none()) {
            self.new_periods.remove(&chunk);
        }
    }

    pub(super) fn store_periods(&self) -> Vec<Change> {
        let store = |(&chunk, &floor)| self.raise_floor(chunk, floor);
        self.new_periods.iter().map(store).take(TRANSACTION_OPS).collect()
    }

    pub(super) fn raise_floor(&self, chunk: ChunkId, floor: Term) -> Change {
        let record = self.chunk(chunk);
        let periods = [record.floor, floor].into_iter().chain(self.new_periods.get(&chunk).copied());
        let follows_trust = self.has_unreported_trust(chunk);
        let is_new_trust =
            |&it: &Term| (follows_trust || is_operators_period(it)) && it > record.last_trust.period;
        let last_trust = match periods.filter(is_new_trust).max() {
            Some(period) => LastTrust { period, revision: self.revision + 1 },
            None => record.last_trust,
        };
        Change::Chunk(chunk, ChunkRecord { floor, last_trust, ..record.clone() })
    }

    /// Whether a member's node was trusted after the chunk's last known trust. The chunk may have served on that word,
    /// in a period that a vouch has ended before any leader reported it.
    fn has_unreported_trust(&self, chunk: ChunkId) -> bool {
        let record = self.chunk(chunk);
        let known = record.last_trust.revision.max(self.volumes[&chunk.volume].record.created);
        record.members().any(|member| self.nodes[&member.replica.node].record.trust_revision.0 > known)
    }

    /// No owner could ask for a floor beyond the terms of its epoch.
    fn record_below(&self, chunk: ChunkId, floor: Term) -> Option<&ChunkRecord> {
        let volume = self.volumes.get(&chunk.volume).filter(|it| floor < terms_of(it.record.epoch).end)?;
        volume.chunks.get(chunk.index as usize).filter(|record| record.floor < floor && !record.unverified)
    }
}
