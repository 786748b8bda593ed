//! No two trusts start the same period of a chunk, and the later one starts the higher (C5).
//!
//! A replica that the operator trusts starts a period above its own term. If its disk is old, that term may be from
//! before an earlier such period. So the manager stores that period before the word, and the next word comes with it as the
//! floor. The floor also follows the period in which the chunk's leader serves.

use parvol_types::control::ReplicaReport;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::version::Level;
use parvol_types::vouch::{is_operators_period, period, period_after, terms_of};
use parvol_types::{ChunkId, NodeId, Term, Time};

use super::records::Member;
use super::{Change, ChunkRecord, Cluster};

/// The last period that a trust began in a chunk, or was about to, which a later floor would hide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LastTrust {
    /// Zero if there was none. If none was reserved or reported, this is the first floor after the operator's word.
    pub period: Term,
    /// The metadata's revision when that was stored.
    pub revision: u64,
}

/// The metadata's revision when the operator last trusted a node, or zero. It outlasts that word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TrustRevision(pub u64);

impl Cluster {
    /// Goes before the operator's trust in a node, until it gives nothing. Stores the period that each of the node's
    /// untrusted replicas will start.
    pub fn reserve_periods(&self, now: Time, id: NodeId) -> Vec<Change> {
        let reserve = |&chunk: &ChunkId| {
            let record = self.chunk(chunk);
            let word = |member: &Member| self.word_of(now, chunk, member);
            record.members().filter(|it| it.replica.node == id).filter_map(word).find(|it| it.untrusted)?;
            let highest = record.members().filter_map(word).map(|it| it.term).fold(record.floor, Term::max);
            let LastTrust { period, revision } = record.last_trust;
            let is_unused = |it: &Member| self.nodes[&it.replica.node].record.trust_revision.0 < revision;
            let is_reserved = period > highest && record.members().all(is_unused);
            let floor = record.floor.max(period);
            let last_trust =
                LastTrust { period: period_after(highest.max(floor)), revision: self.revision + 1 };
            (!is_reserved && last_trust.period > highest)
                .then(|| Change::Chunk(chunk, ChunkRecord { floor, last_trust, ..record.clone() }))
        };
        let chunks = self.nodes.get(&id).map(|node| node.chunks.keys());
        chunks.into_iter().flatten().filter_map(reserve).take(TRANSACTION_OPS).collect()
    }

    /// A chunk that waits after a recovery is in no node spec, and may need a trust to end that.
    pub(super) fn withheld_floors(&self, id: NodeId) -> Vec<(ChunkId, Term)> {
        let withheld = self.staleness.unverified.iter().filter(|it| self.nodes[&id].chunks.contains_key(it));
        let floors = withheld.map(|&chunk| (chunk, self.chunk(chunk).floor));
        floors.filter(|it| it.1 > Term(0) && self.level >= Level::THIRD).collect()
    }

    pub(super) fn note_periods(&mut self, reports: &[ReplicaReport]) {
        for report in reports.iter().filter(|it| it.leading.is_some()) {
            // A period that no replica came to start would make each that is replaced seem to have missed a trust.
            let reserved = self.find_chunk(report.chunk).map_or(Term(0), |record| record.last_trust.period);
            let floor = period(report.term).max(reserved);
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
        let is_new_trust = |&it: &Term| match follows_trust {
            true => it >= record.last_trust.period,
            false => it > record.last_trust.period && is_operators_period(it),
        };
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
