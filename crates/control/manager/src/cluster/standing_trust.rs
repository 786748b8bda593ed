//! `never_restored` is the operator's `node trust`, given in advance (C9).
//!
//! The manager passes it on as that command would, with the same refusals, but only to end a wait. A node that can catch
//! up beside both other replicas, or that an owner vouches for, does not rely on it.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{AuditEvent, HEARTBEAT, NodeSeen};
use parvol_types::limits::REPLICAS;
use parvol_types::resumes::Waiver;
use parvol_types::timing::Backoff;
use parvol_types::vouch::{era, is_operators_period, period};
use parvol_types::{ChunkId, NodeId, Time, TrustId};

use super::health::{Assessment, Fault};
use super::nodes::Node;
use super::records::Member;
use super::{Change, Cluster, OwnerPresence};

/// By then an owner that can vouch has done so.
const VOUCH_WAIT: Duration = HEARTBEAT.saturating_mul(3);
/// A chunk that waits under so new a manager has hardly served under it, so no owner can vouch for it.
const NEW_MANAGER: Duration = HEARTBEAT.saturating_mul(5);
/// By then three voters that all report have elected a leader, unless one of them does no work.
const ELECTION_WAIT: Duration = HEARTBEAT.saturating_mul(4);
/// Before a node that still waits is trusted again. Each trust uses up a period of its chunks' terms.
const REPEAT: Backoff = Backoff::doubling(HEARTBEAT.saturating_mul(2), 16);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The nodes whose word some chunk waits for.
#[derive(Debug, Default)]
pub(super) struct StandingTrust {
    awaited: BTreeMap<NodeId, Awaited>,
    look_at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Awaited {
    run: TrustId,
    due: Time,
    times_trusted: u32,
}

impl StandingTrust {
    /// The next step of trusting a node, if one is due.
    pub fn next(&mut self, cluster: &Cluster, now: Time) -> Vec<Change> {
        if self.look_at <= now {
            self.look_at = now + LOOK_EVERY;
            self.look(cluster, now);
        }
        for (&id, awaited) in self.awaited.iter_mut().filter(|it| it.1.due <= now) {
            // It may have started again since the last look, with another configuration.
            let node = &cluster.nodes[&id];
            let is_same_run = node.record.trust == awaited.run && node.has_standing_word(now);
            let Some(word) = cluster.trust(now, id).ok().filter(|_| is_same_run) else { continue };
            if cluster.has_unused_vouch(now, id) {
                awaited.due = now + LOOK_EVERY;
                continue;
            }
            let periods = cluster.reserve_periods(now, id);
            if !periods.is_empty() {
                return periods;
            }
            awaited.times_trusted += 1;
            awaited.due = now + REPEAT.after(awaited.times_trusted);
            let word = cluster.command_node(id, NodeSeen::default(), word).unwrap_or_default();
            return cluster.audited(word, cluster.standing_trust_event(now, id));
        }
        Vec::new()
    }

    fn look(&mut self, cluster: &Cluster, now: Time) {
        let before = std::mem::take(&mut self.awaited);
        let has_untrusted = |node: &Node| node.live(now).is_some_and(|it| it.replicas.untrusted() > 0);
        let mut assessment = None;
        for (&id, node) in
            cluster.nodes.iter().filter(|it| it.1.has_standing_word(now) && has_untrusted(it.1))
        {
            let assessment = assessment.get_or_insert_with(|| Assessment::new(cluster, now));
            let waits = node.chunks.keys().filter_map(|&chunk| wait_before_trust(assessment, id, chunk));
            let Some(wait) = waits.min() else { continue };
            let new = Awaited { run: node.record.trust, due: now + wait, times_trusted: 0 };
            let awaited = match before.get(&id).filter(|it| it.run == new.run) {
                Some(&known) if known.times_trusted > 0 => known,
                Some(known) => Awaited { due: known.due.min(new.due), ..new },
                None => new,
            };
            self.awaited.insert(id, awaited);
        }
    }
}

/// How long the chunk gets to serve by other means, if it would with the standing words of this node and the others.
fn wait_before_trust(assessment: &Assessment, id: NodeId, chunk: ChunkId) -> Option<Duration> {
    let (cluster, now) = (assessment.cluster, assessment.now);
    let record = cluster.chunk(chunk);
    let word = |member: &Member| cluster.word_of(now, chunk, member);
    let is_covered = |member: &Member| {
        word(member).is_some_and(|it| it.untrusted && !it.marks.may_have_forgotten)
            && cluster.nodes[&member.replica.node].has_standing_word(now)
    };
    let would_vote = |member: &&Member| is_covered(member) || word(member).is_some_and(|it| !it.untrusted);
    record.members().find(|it| it.replica.node == id && is_covered(it))?;
    record.members().filter(would_vote).nth(REPLICAS / 2)?;
    let may_vouch = || {
        now - cluster.started >= NEW_MANAGER
            && cluster.owner_presence(now, chunk.volume) == OwnerPresence::Reporting
    };
    match assessment.chunk(chunk, record).1? {
        Fault::Untrusted(_) if may_vouch() => Some(VOUCH_WAIT),
        Fault::Untrusted(_) => Some(Duration::ZERO),
        Fault::Electing { .. } => Some(ELECTION_WAIT),
        _ => None,
    }
}

impl Node {
    /// No word covers a disk that is known to be old. Nor does this one cover a disk at a new address, which may be a clone.
    fn has_standing_word(&self, now: Time) -> bool {
        self.live(now).is_some()
            && self.waiver() == Some(Waiver::NeverRestored)
            && !self.record.older_copy.0
            && !self.record.unproved_move.0
    }
}

impl Cluster {
    /// Whether an owner has vouched for one of the node's untrusted replicas, and no member that reports has had a leader
    /// since. If that lasts, the owner was promised a write that they lack, so a disk is old.
    pub(super) fn has_unused_vouch(&self, now: Time, id: NodeId) -> bool {
        self.nodes[&id].chunks.keys().any(|&chunk| {
            let record = self.chunk(chunk);
            let word = |member| self.word_of(now, chunk, member);
            era(record.floor) > 0
                && !is_operators_period(record.floor)
                && record.members().filter(|it| it.replica.node == id).filter_map(word).any(|it| it.untrusted)
                && record.members().filter_map(word).all(|it| {
                    // In a later period, which a trust has begun, that mark is about the trust.
                    it.term < record.floor
                        || it.marks.has_older_history && period(it.term) == period(record.floor)
                })
        })
    }

    fn standing_trust_event(&self, now: Time, id: NodeId) -> AuditEvent {
        AuditEvent {
            id: 0,
            unix_millis: 1000 * self.unix_seconds(now),
            by: "manager".into(),
            credential: None,
            kind: "auto-trust".into(),
            subject: format!("node {id}"),
            detail: "never_restored".into(),
        }
    }
}
