//! Whether some nodes can be stopped without stalling a chunk. Only their own chunks are looked at.
//!
//! The question is asked just after another node was stopped or restarted, while that one's last report still counts
//! as up. So only reports that came after the question are believed.

use std::collections::BTreeSet;

use parvol_api::{Rejection, StopCheck};
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId, ReplicaId, Time};

use super::Cluster;
use super::groups::is_majority;
use super::records::Member;

impl Cluster {
    /// Whether these nodes and all their peers have reported since `asked`, or are known to be down.
    pub fn has_heard_around(&self, now: Time, asked: Time, ids: &BTreeSet<NodeId>) -> bool {
        let peers = ids.iter().filter_map(|id| self.nodes.get(id)).flat_map(|node| node.peers.keys());
        let nodes = peers.chain(ids).filter_map(|id| self.nodes.get(id));
        nodes.filter_map(|node| node.live(now)).all(|heard| heard.at >= asked)
    }

    /// What stopping these nodes would do, by the reports since `asked`.
    pub fn check_stop(&self, now: Time, asked: Time, ids: &BTreeSet<NodeId>) -> Result<StopCheck, Rejection> {
        let mut held = BTreeSet::new();
        for &id in ids {
            held.extend(self.node(id)?.chunks.keys().copied());
        }
        let (mut chunks, mut shared_chunks, mut volumes, mut unready) =
            (0, 0, BTreeSet::new(), BTreeSet::new());
        for chunk in held {
            let Err(missed) = self.serves_without(now, asked, chunk, ids) else { continue };
            let stopped = self.chunk(chunk).target.iter().filter(|member| ids.contains(&member.replica.node));
            chunks += 1;
            shared_chunks += usize::from(stopped.count() > REPLICAS / 2);
            volumes.insert(&self.volumes[&chunk.volume].record.name);
            unready.extend(missed);
        }
        let (volumes, unready) = (volumes.into_iter().cloned().collect(), unready.into_iter().collect());
        Ok(StopCheck { ok: chunks == 0, chunks, volumes, shared_chunks, unready, control_plane: None })
    }

    /// Fails with the other nodes whose replicas do not count.
    fn serves_without(
        &self,
        now: Time,
        asked: Time,
        chunk: ChunkId,
        ids: &BTreeSet<NodeId>,
    ) -> Result<(), Vec<NodeId>> {
        let record = self.chunk(chunk);
        let fresh = |id: NodeId| self.nodes[&id].live(now).filter(|heard| heard.at >= asked);
        let leader =
            self.serving(now, chunk, record).filter(|it| fresh(it.leader).is_some()).map(|it| it.report);
        // The leader knows who is behind or log-only. A replica is the first to know that it is untrusted (C9).
        let is_ready = |member: &Member| {
            fresh(member.replica.node).is_some_and(|heard| !heard.report.full && !heard.report.is_isolated)
                && self.word_of(now, chunk, member).is_some_and(|word| !word.untrusted)
                && leader.is_none_or(|leader| leader.in_sync.contains(&member.replica))
        };
        let stays = |replica: &ReplicaId| !ids.contains(&replica.node);
        let ready = || record.members().filter(|it| stays(&it.replica) && is_ready(it)).map(|it| it.replica);
        // Followers of one leader need not reach each other, until that leader stops.
        let reaches = |from: ReplicaId, to: ReplicaId| {
            fresh(from.node).is_some_and(|heard| heard.report.reachable_peers.contains(&to.node))
        };
        let counts = |&replica: &ReplicaId| {
            ready().any(|it| it == replica)
                && ready().any(|other| other != replica && reaches(replica, other) && reaches(other, replica))
        };
        let serves = leader.is_some_and(|leader| {
            // A move can end before the nodes stop. Its new member is promoted only once it is in sync.
            let will_count = |replica| counts(replica) || stays(replica) && !leader.voters.contains(replica);
            is_majority(&leader.voters, counts)
                && record.target.iter().filter(|member| will_count(&member.replica)).count() > REPLICAS / 2
        });
        let missed = record.members().filter(|member| stays(&member.replica) && !is_ready(member));
        if serves { Ok(()) } else { Err(missed.map(|member| member.replica.node).collect()) }
    }
}
