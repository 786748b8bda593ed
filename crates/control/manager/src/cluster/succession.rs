//! Rebuilding a replica on the node that held it, after that node's disk was replaced.
//!
//! If another of the chunk's nodes is lost meanwhile, the chunk needs the old disk until the new replica
//! has been promoted, and the new disk from then on. While both are voters it also needs the operator's
//! word, for the reason that `docs/protocol.md` gives under "Members".

use parvol_types::control::Newest;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::{ChunkId, NodeId, Time};

use super::records::Member;
use super::{Change, ChunkRecord, Cluster, NodeRecord};

/// Whose majority a chunk needs while one of its members is replaced.
pub(super) enum Voters {
    /// The three oldest members', until the newest is promoted.
    Old,
    /// Theirs and the target's, until the old voter is removed.
    Both,
    /// The target's.
    New,
}

impl Cluster {
    /// How far the chunk's replicas say that its move has come. This holds for moves to any node.
    pub(super) fn voters(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> Voters {
        let mut reports = self.promotion_reports(now, chunk, record).peekable();
        if reports.peek().is_none() {
            Voters::Old
        } else if record.vouched_successor.is_none() && reports.all(|newest| newest.is_replacing) {
            Voters::Both
        } else {
            Voters::New
        }
    }

    /// The member on the same node whose place the newest has taken, if a replica reports that promotion.
    fn predecessor<'a>(&self, now: Time, chunk: ChunkId, record: &'a ChunkRecord) -> Option<&'a Member> {
        self.promotion_reports(now, chunk, record).next()?;
        record.leaving.iter().find(|member| member.replica.node == record.newest().replica.node)
    }

    /// Whether a chunk that does not serve has a voter on each of one node's disks, and the new disk runs.
    pub(super) fn awaits_word(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        self.predecessor(now, chunk, record).is_some()
            && matches!(self.voters(now, chunk, record), Voters::Both)
            && self.word_of(now, chunk, record.newest()).is_some()
            && record.target.iter().any(|member| self.word_of(now, chunk, member).is_none())
            && self.serving(now, chunk, record).is_none()
    }

    /// What `parvol node trust` does for those chunks. It leaves room in the transaction for the node's record
    /// and the audit log's.
    ///
    /// The old disk and the lost voter would be a majority that lacks every write from now on. So that
    /// record marks the old disk as an old copy, which does not vote if it returns.
    pub(super) fn vouch_for_successors(&self, now: Time, id: NodeId, node: &mut NodeRecord) -> Vec<Change> {
        let vouch = |&chunk: &ChunkId| {
            let record = self.chunk(chunk);
            let successor = record.newest().replica;
            if successor.node != id || !self.awaits_word(now, chunk, record) {
                return None;
            }
            node.supersede(self.predecessor(now, chunk, record)?.disk);
            Some(Change::Chunk(chunk, ChunkRecord { vouched_successor: Some(successor), ..record.clone() }))
        };
        self.index.on(id).moving.iter().filter_map(vouch).take(TRANSACTION_OPS - 2).collect()
    }

    fn promotion_reports(
        &self,
        now: Time,
        chunk: ChunkId,
        record: &ChunkRecord,
    ) -> impl Iterator<Item = Newest> {
        let reports = move || record.members().filter_map(move |member| self.word_of(now, chunk, member));
        // A later term may have dropped the promotion.
        let term = reports().map(|report| report.term).max();
        reports()
            .filter(move |report| Some(report.term) == term)
            .map(|report| report.newest)
            .filter(|it| it.voter_serial == record.newest().replica.serial)
    }
}
