//! Rebuilding a replica on the node that held it, after that node's disk was replaced.
//!
//! If another of the chunk's nodes is lost meanwhile, the chunk needs the old disk until the new replica
//! has been promoted, and the new disk from then on. While both are voters it also needs the operator's
//! word, for the reason that `docs/internals/protocol.md` gives under "Members".

use parvol_api::Rejection;
use parvol_types::control::Newest;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::trust::{OperatorsWord, ScopedWord};
use parvol_types::{ChunkId, NodeId, Time};

use super::records::Member;
use super::{Change, ChunkRecord, Cluster};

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
        let mut reports = self.promotion_reports(now, chunk, record, record.newest()).peekable();
        if record.vouched_successor == Some(record.newest().replica) {
            Voters::New
        } else if reports.peek().is_none() {
            Voters::Old
        } else if reports.all(|newest| newest.is_replacing) {
            Voters::Both
        } else {
            Voters::New
        }
    }

    /// The voters that a move was to end with, if it was called off too late: a replica reports the promotion.
    /// The chunk needs their majority until a leader has taken that back.
    pub(super) fn called_off_voters(
        &self,
        now: Time,
        chunk: ChunkId,
        record: &ChunkRecord,
    ) -> Option<Vec<Member>> {
        let mut called_off =
            record.leaving.iter().filter(|it| it.replica.serial > record.newest().replica.serial);
        let promoted =
            called_off.find(|it| self.promotion_reports(now, chunk, record, it).next().is_some())?;
        let staying = record.target.iter().filter(|&it| it != record.newest());
        Some(staying.chain([promoted]).copied().collect())
    }

    /// The member on the same node whose place the newest has taken, if a replica reports that promotion.
    fn predecessor<'a>(&self, now: Time, chunk: ChunkId, record: &'a ChunkRecord) -> Option<&'a Member> {
        self.promotion_reports(now, chunk, record, record.newest()).next()?;
        record.leaving.iter().find(|member| member.replica.node == record.newest().replica.node)
    }

    /// Whether a chunk that does not serve has a voter on each of one node's disks, and a waiver would give it a majority.
    pub(super) fn awaits_word(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        self.predecessor(now, chunk, record).is_some()
            && matches!(self.voters(now, chunk, record), Voters::Both)
            && self.word_of(now, chunk, record.newest()).is_some()
            && record.target.iter().filter(|member| self.word_of(now, chunk, member).is_none()).count() == 1
            && self.serving(now, chunk, record).is_none()
    }

    /// [`Self::trust`], and the operator's further word that the node's old disk has not served in those chunks.
    ///
    /// The old disk and the lost voter would be a majority that lacks every write from now on. So a node
    /// takes no later trust for a member that its assignment shows to be waived.
    pub fn trust_new_disk(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        let trust = self.trust(now, id)?;
        let waive = |&chunk: &ChunkId| {
            let record = self.chunk(chunk);
            let successor = record.newest().replica;
            (successor.node == id && self.awaits_word(now, chunk, record)).then(|| {
                Change::Chunk(chunk, ChunkRecord { vouched_successor: Some(successor), ..record.clone() })
            })
        };
        // The transaction also has the node's record and the audit log's.
        Ok(self.index.on(id).moving.iter().filter_map(waive).take(TRANSACTION_OPS - 2).chain(trust).collect())
    }

    /// The chunks in which a member on this node is waived.
    pub(super) fn chunks_with_waiver(&self, id: NodeId) -> impl Iterator<Item = ChunkId> {
        let has_waiver =
            move |&chunk: &ChunkId| self.chunk(chunk).vouched_successor.is_some_and(|it| it.node == id);
        self.index.on(id).moving.iter().copied().filter(has_waiver)
    }

    /// The chunks whose replicas on this node are waived or dropped, which no assignment or removal can say while their
    /// records are unverified.
    fn unverified_write_offs(&self, id: NodeId) -> Vec<ChunkId> {
        let held = self.nodes[&id].heard.iter().flat_map(|heard| heard.replicas.keys());
        let unverified = held.filter(|(chunk, _)| self.staleness.unverified.contains(chunk));
        let records = unverified.map(|&(chunk, replica)| (chunk, self.chunk(chunk), replica));
        records
            .filter(|&(_, it, replica)| it.has_waived(replica) || it.has_dropped(replica))
            .map(|it| it.0)
            .collect()
    }

    /// One of those, if it keeps every word from the node: a word is useless if
    /// they are all the replicas that wait for one.
    pub(super) fn unannounced_write_off(&self, id: NodeId) -> Option<ChunkId> {
        let (chunks, replicas) = (self.unverified_write_offs(id), &self.nodes[&id].heard.as_ref()?.replicas);
        let helps_another = || replicas.keys().any(|key| replicas[key].untrusted && !chunks.contains(&key.0));
        chunks.first().copied().filter(|_| !helps_another())
    }

    /// [`Self::word_for`], with the replicas that it must not reach.
    pub(super) fn scoped_word_for(&self, id: NodeId) -> ScopedWord {
        let (node, word) = (&self.nodes[&id], self.word_for(id));
        let mut except = Vec::new();
        if word != OperatorsWord::None && !self.staleness.unverified.is_empty() {
            except = self.unverified_write_offs(id);
        }
        // One that was replaced must never vote again.
        if word.trusts(node.record.trust) {
            except.extend(self.unexamined_on(id));
        }
        let floors = if word.trusts(node.record.trust) { self.withheld_floors(id) } else { Vec::new() };
        ScopedWord { word, except, reached: node.reached_by(node.record.disk), floors }
    }

    /// The operator's word, as far as the node may be told it. A node gives it to every replica that the same node spec
    /// neither removes nor shows to be waived, so it must not go out beside a write-off that the spec leaves out (C9).
    pub(super) fn word_for(&self, id: NodeId) -> OperatorsWord {
        let node = &self.nodes[&id];
        let must_wait = node.record.trusted != OperatorsWord::None
            && !self.staleness.unverified.is_empty()
            && self.unannounced_write_off(id).is_some();
        // Its removals are known only from its report.
        if must_wait || node.heard.is_none() { OperatorsWord::None } else { node.record.trusted }
    }

    fn promotion_reports(
        &self,
        now: Time,
        chunk: ChunkId,
        record: &ChunkRecord,
        promoted: &Member,
    ) -> impl Iterator<Item = Newest> {
        let reports = move || record.members().filter_map(move |member| self.word_of(now, chunk, member));
        // A later term may have dropped the promotion.
        let term = reports().map(|report| report.term).max();
        reports()
            .filter(move |report| Some(report.term) == term)
            .map(|report| report.newest)
            .filter(|it| it.voter_serial == promoted.replica.serial)
    }
}
