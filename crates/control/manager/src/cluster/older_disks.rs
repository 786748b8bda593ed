//! What the manager knows against a disk that has just started, and so against a plain trust (C9).
//!
//! A disk that lacks a position which a peer or the manager has kept is an *older copy*. So is one whose
//! journal or node spec opens below its last report. It catches up like any other, but nothing short of `--accept-loss`
//! lets it count in place of an absent voter, or beside a second older copy.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::{Heartbeat, Rejection};
use parvol_types::limits::REPLICAS;
use parvol_types::trust::OperatorsWord;
use parvol_types::{ChunkId, Incarnation, NodeId, Time, VolumeId};

use super::nodes::{Hearing, Node};
use super::records::Member;
use super::status::name_some_nodes;
use super::{ChunkRecord, Cluster};

/// Whether the node has started on an older copy of its disk, and has not caught up since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct OlderCopy(pub bool);

/// How far a disk last said that its journal was durable. This changes with every write, so it is not stored.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastPosition {
    position: u64,
    /// The journals of two copies grow apart, so only this tells which of them ran last.
    revision: u64,
    run: Incarnation,
    /// When that run was first heard.
    since: Time,
}

impl Node {
    /// Whether the disk that reports is known to be old, to this manager or to its node.
    pub(super) fn has_gone_back(&self, beat: &Heartbeat) -> bool {
        let last = self.positions.get(&beat.report.disk).filter(|last| last.run != beat.incarnation);
        self.lacks_position(beat)
            || beat.report.store.lineage.as_ref().is_some_and(|it| it.0.is_older_copy)
            || last.zip(beat.report.store.journal).is_some_and(|(last, journal)| {
                journal.opened_at < last.position || journal.opened_revision < last.revision
            })
    }

    /// What speaks for or against a trust, as the rest of a sentence about its disk.
    fn evidence(&self, has_unused_vouch: bool) -> &'static str {
        let has_dropped =
            |heard: &Hearing| heard.replicas.keys().any(|key| heard.replicas[key].marks.may_have_forgotten);
        if self.record.older_copy.0 {
            "lacks writes that a manager or a peer knows it to have had, so it is an older copy"
        } else if has_unused_vouch {
            "has an owner's vouch that has elected nobody; if that lasts, it or its partner lacks acknowledged writes, so \
             trust neither"
        } else if self.heard.as_ref().is_some_and(has_dropped) {
            "has dropped a write, which a power cut may have torn before it was acknowledged"
        } else if self.reached_by(self.record.disk).is_some() {
            "has all that the managers and its running peers know it to have had, so it is current unless it was \
             copied in its last seconds, or they were set back with it"
        } else {
            "cannot be checked, since no manager has recorded how far it had got"
        }
    }

    pub(super) fn note_position(&mut self, now: Time, beat: &Heartbeat) {
        let Some(journal) = beat.report.store.journal else { return };
        let (disk, run) = (beat.report.disk, beat.incarnation);
        let since = self.positions.get(&disk).filter(|last| last.run == run).map_or(now, |last| last.since);
        let (position, revision) = (journal.durable, beat.report.version.revision);
        self.positions.insert(disk, LastPosition { position, revision, run, since });
        self.positions.retain(|&it, _| it == disk || self.record.earlier.iter().any(|seen| seen.0 == it));
    }
}

impl Cluster {
    /// For the node's next record.
    pub(super) fn older_copy(&self, beat: &Heartbeat) -> OlderCopy {
        let (id, node) = (beat.report.node, &self.nodes[&beat.report.node]);
        let is_still_older =
            node.record.older_copy.0 && !node.chunks.keys().all(|&chunk| self.has_caught_up(id, chunk));
        let is_accepted = node.record.trusted == OperatorsWord::AcceptLoss(beat.report.trust);
        OlderCopy((node.has_gone_back(beat) || is_still_older) && !is_accepted)
    }

    /// That it votes is not enough, since older copies readmit each other. So every other member must have shown
    /// that it is none.
    fn has_caught_up(&self, id: NodeId, chunk: ChunkId) -> bool {
        let (node, record) = (&self.nodes[&id], self.chunk(chunk));
        let since = node.positions.get(&node.record.disk).map_or(self.started, |last| last.since);
        let is_current = |other: &Node| {
            !other.record.older_copy.0 && other.heard.as_ref().is_some_and(|heard| heard.at > since)
        };
        record.members().all(|member| match member.replica.node {
            own if own == id => self.is_heard_to_vote(chunk, member),
            other => is_current(&self.nodes[&other]),
        })
    }

    /// Fails unless "no disk was restored" is both believable and enough.
    pub(super) fn check_plain_trust(&self, now: Time, id: NodeId) -> Result<(), Rejection> {
        let node = self.node(id)?;
        if node.record.older_copy.0 || node.waiting_move(now).is_some_and(|it| it.has_gone_back) {
            return Err(Rejection::OlderCopy(id));
        }
        match self.index.on(id).moving.iter().find(|&&chunk| self.may_have_forgotten_move(now, id, chunk)) {
            Some(chunk) => {
                let volume = self.volumes[&chunk.volume].record.name.clone();
                Err(Rejection::MoveMayHaveEnded { node: id, volume, chunk: chunk.index })
            }
            None => Ok(()),
        }
    }

    /// Whether the node's untrusted replica could serve with another of the old members, while a newcomer and a further
    /// member that are out of its reach serve too. A move is stored before it begins, and may end unheard.
    pub(super) fn may_have_forgotten_move(&self, now: Time, id: NodeId, chunk: ChunkId) -> bool {
        let (record, Some(heard)) = (self.chunk(chunk), self.nodes[&id].live(now)) else { return false };
        let is_untrusted = |member: &Member| self.word_of(now, chunk, member).is_some_and(|it| it.untrusted);
        let others = record.members().filter(|it| it.replica.node != id && !self.is_lost(it));
        let (near, far): (Vec<&Member>, _) =
            others.partition(|it| heard.report.reachable_peers.contains(&it.replica.node));
        far.len() > REPLICAS / 2
            && far.iter().any(|it| is_newcomer(record, it))
            && near.iter().any(|it| !is_newcomer(record, it))
            && record
                .members()
                .any(|it| it.replica.node == id && !is_newcomer(record, it) && is_untrusted(it))
    }

    /// Whether enough of the chunk's nodes run on older copies to have acknowledged a write that the others missed.
    pub(super) fn is_rolled_back(&self, record: &ChunkRecord) -> bool {
        BTreeSet::from_iter(self.older_nodes(record)).len() > REPLICAS / 2
    }

    fn older_nodes(&self, record: &ChunkRecord) -> impl Iterator<Item = NodeId> {
        record.members().map(|member| member.replica.node).filter(|id| self.nodes[id].record.older_copy.0)
    }

    /// Fails if that holds for a chunk of the volume. Its replicas need no manager to elect a leader, but
    /// whoever would read from them does.
    pub fn check_not_rolled_back(&self, volume: VolumeId) -> Result<(), Rejection> {
        let records = self.volumes.get(&volume).into_iter().flat_map(|it| &it.chunks);
        self.refusal_of_older_copies(|| self.last_report(), records).map_or(Ok(()), Err)
    }

    pub(super) fn explain_rolled_back_chunks(&self, now: Time) -> Option<String> {
        let older = self.nodes.values().filter(|node| node.record.older_copy.0);
        let records = older.flat_map(|node| node.chunks.keys()).map(|&it| self.chunk(it));
        let rejection = self.refusal_of_older_copies(|| now, records)?;
        Some(format!("Some volumes cannot be attached or repaired: {rejection}."))
    }

    /// What is known of the disks of these nodes, which wait for a trust. Disks with the same evidence share a sentence.
    pub(super) fn explain_evidence(
        &self,
        now: Time,
        nodes: impl Iterator<Item = NodeId>,
    ) -> impl Iterator<Item = String> {
        let mut by_evidence = BTreeMap::<_, BTreeSet<_>>::new();
        for id in BTreeSet::from_iter(nodes) {
            by_evidence
                .entry(self.nodes[&id].evidence(self.has_unused_vouch(now, id)))
                .or_default()
                .insert(id);
        }
        by_evidence.into_iter().map(|(it, nodes)| format!("The disk of {} {it}.", name_some_nodes(&nodes)))
    }

    /// For a cluster that is otherwise ok, where an operator might go on to restore the next disk.
    pub(super) fn explain_older_copy(&self) -> Option<String> {
        let (id, _) =
            self.nodes.iter().find(|(_, node)| node.record.older_copy.0 && !node.chunks.is_empty())?;
        Some(format!("Node {id} started on an older copy of its disk, and has yet to be seen to catch up."))
    }

    /// For those of the chunks that are rolled back, if there are any. Only a node that runs can be trusted, so the command
    /// names no other, and none of a chunk that would be refused all the same.
    fn refusal_of_older_copies<'a>(
        &self,
        now: impl FnOnce() -> Time,
        records: impl Iterator<Item = &'a ChunkRecord>,
    ) -> Option<Rejection> {
        let records = Vec::from_iter(records.filter(|record| self.is_rolled_back(record)));
        let now = (!records.is_empty()).then(now)?;
        let older = |records: &[&ChunkRecord]| {
            BTreeSet::from_iter(records.iter().flat_map(|it| self.older_nodes(it)))
        };
        let runs =
            |id: &NodeId| self.nodes[id].live(now).is_some() || self.nodes[id].waiting_move(now).is_some();
        let is_helped =
            |record: &&ChunkRecord| older(&[record]).iter().filter(|id| !runs(id)).count() <= REPLICAS / 2;
        let helped = older(&Vec::from_iter(records.iter().copied().filter(is_helped)));
        let running = helped.iter().filter(|id| runs(id));
        let remedy = match Vec::from_iter(running.map(NodeId::to_string)).join(" ").as_str() {
            "" => "or copy what is left with `parvol volume salvage`".into(),
            ids => format!(
                "and run `parvol node trust {ids} --accept-loss`, which gives up the writes that no running node has"
            ),
        };
        Some(Rejection::RolledBack { nodes: name_some_nodes(&older(&records)), remedy })
    }
}

fn is_newcomer(record: &ChunkRecord, member: &Member) -> bool {
    record.members().filter(|other| other.replica.serial < member.replica.serial).count() >= REPLICAS
}
