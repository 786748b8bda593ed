//! What the reports say of one chunk's group.

use parvol_types::control::LeaderReport;
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId, ReplicaId, Term, Time};

use super::records::Member;
use super::replicas::{Leadership, ReportedReplica};
use super::{ChunkRecord, Cluster};

/// A group that has a leader with a majority.
#[derive(Clone, Copy)]
pub(super) struct Serving<'a> {
    pub leader: NodeId,
    pub report: &'a LeaderReport,
    /// How many members follow the log.
    pub in_sync: usize,
}

impl Serving<'_> {
    /// Whether the group has committed the record's generation without this member. It takes nobody back, so this
    /// stays true however old the report is. A member of the target was then reinstated too late.
    pub fn has_dropped(&self, record: &ChunkRecord, member: &Member) -> bool {
        let mut members = self.report.voters.iter().chain(&self.report.learners);
        self.report.generation == record.generation && members.all(|&other| other != member.replica)
    }

    pub fn has_reached(&self, record: &ChunkRecord) -> bool {
        self.report.generation == record.generation
            && self.report.voters.len() == record.target.len()
            && record.target.iter().all(|member| self.report.voters.contains(&member.replica))
    }
}

/// Whether those of a leader's voters that count are a majority.
pub(super) fn is_majority(voters: &[ReplicaId], counts: impl Fn(&ReplicaId) -> bool) -> bool {
    let count = |among: usize| voters.iter().take(among).filter(|voter| counts(voter)).count();
    // Of four voters, the two that stay come first. They are a majority of the old three and of the new.
    2 * count(voters.len()) > voters.len() || count(REPLICAS - 1) == REPLICAS - 1
}

impl Cluster {
    /// Whether the member's disk has been replaced. If that disk returns, the member is merely late.
    pub(super) fn is_lost(&self, member: &Member) -> bool {
        self.nodes[&member.replica.node].record.disk != member.disk
    }

    /// What a member says of itself, if its node is up and has made it.
    pub(super) fn word_of(&self, now: Time, chunk: ChunkId, member: &Member) -> Option<&ReportedReplica> {
        self.nodes[&member.replica.node].live(now)?.replicas.get(&(chunk, member.replica))
    }

    pub(super) fn has_untrusted_member(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        let may_be = |member: &&Member| {
            self.nodes[&member.replica.node].live(now).is_some_and(|heard| heard.replicas.untrusted() > 0)
        };
        record.members().filter(may_be).any(|it| self.word_of(now, chunk, it).is_some_and(|it| it.untrusted))
    }

    /// Of the members that are up and say that they lead, the one with the latest term.
    pub(super) fn latest_leader<'r>(
        &self,
        now: Time,
        chunk: ChunkId,
        record: &'r ChunkRecord,
    ) -> Option<(&'r Member, &Leadership)> {
        let leaders = record.members().filter_map(|member| {
            let heard = self.nodes[&member.replica.node].live(now)?;
            Some((member, heard.replicas.leadership(&(chunk, member.replica))?))
        });
        leaders.max_by_key(|(_, leadership)| leadership.term)
    }

    pub(super) fn serving(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> Option<Serving<'_>> {
        let (member, &Leadership { term, ref report }) = self.latest_leader(now, chunk, record)?;
        let leader = member.replica.node;
        let in_sync = self.in_sync(record, report).count();
        let votes = |voter: &ReplicaId| {
            record.members().filter(|member| member.replica == *voter).any(|member| {
                if report.in_sync.contains(voter) {
                    !self.is_lost(member)
                } else {
                    self.votes_although_full(now, chunk, member, leader, term)
                }
            })
        };
        is_majority(&report.voters, votes).then_some(Serving { leader, report, in_sync })
    }

    /// Whether a follower's node has lost touch with the leader's, whose report may then be the last of a dead node.
    /// The group may have changed its members since.
    pub(super) fn may_be_outdated(&self, now: Time, record: &ChunkRecord, serving: Serving) -> bool {
        let followers = self.in_sync(record, serving.report).filter(|it| it.replica.node != serving.leader);
        followers
            .filter_map(|member| self.nodes[&member.replica.node].live(now))
            .any(|heard| !heard.report.reachable_peers.contains(&serving.leader))
    }

    /// A voter that is behind because it is full still helps its leader to commit all but writes,
    /// including the change of members that replaces a lost replica.
    fn votes_although_full(
        &self,
        now: Time,
        chunk: ChunkId,
        member: &Member,
        leader: NodeId,
        term: Term,
    ) -> bool {
        let node = member.replica.node;
        let heard = self.nodes[&leader].live(now);
        self.nodes[&node].is_full(now)
            && heard.is_some_and(|heard| heard.report.reachable_peers.contains(&node))
            && self.word_of(now, chunk, member).is_some_and(|own| own.term == term && !own.untrusted)
    }

    pub(super) fn in_sync<'a>(
        &'a self,
        record: &'a ChunkRecord,
        report: &'a LeaderReport,
    ) -> impl Iterator<Item = &'a Member> {
        record.members().filter(|member| report.in_sync.contains(&member.replica) && !self.is_lost(member))
    }
}
