//! Members and nodes that report to the manager and still do no work (C13).
//!
//! A hung disk, a blocked data port and a link that drops large packets all leave a node's reports
//! intact. So the groups' leaders judge: a member is *stuck* while it is out of sync, has room, and no
//! copy to it makes progress. One that stays so for `repair_wait` is replaced, as if its node were down.
//!
//! The fault may be the leader's, or lie in one link. So a node is *failing* only if it has members that
//! are stuck under two leaders, or if all its members are stuck. A failing node is chosen for no replica
//! that has another place. It is sound again once a member catches up, or when it is restarted.
//! Restarts that do not help count against it: they stop delaying its judgement, and stop clearing it.
//! A member is replaced only once it has counted in such a judgement, since a node that has been emptied
//! can no longer be judged.
//!
//! A member that is replaced while it is stuck under one leader puts the link between their nodes in doubt.
//! Balancing keeps those two nodes apart for a time, or it would fill the vacancy over the same link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_types::{ChunkId, DiskId, NodeId, ReplicaId, Time};

use super::Cluster;
use super::groups::Serving;
use super::nodes::Node;
use super::records::Member;
use super::replicas::ReplicaKey;

/// An election, a restart or the start of a copy leaves a member stuck for less time than this.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// A member that stays stuck through this many starts of its node counts, however recent the last one is.
const STUCK_THROUGH_STARTS: u32 = 3;
/// How many times a start clears a node's failure, unless the node works in between.
const PARDONS: u32 = 2;
/// Restarts delay a node's judgement, so a member waits for that no longer than this.
const JUDGED_WITHIN: Duration = Duration::from_secs(30);
/// How long a failing node has no stuck member before it is given replicas again, as a trial.
const TRIAL_AFTER: Duration = Duration::from_secs(600);
/// The same for a replica that must leave a full node and has no other place.
const URGENT_TRIAL_AFTER: Duration = Duration::from_secs(30);

/// What the leaders' reports have shown of one node's members.
#[derive(Debug, Default)]
pub(super) struct StuckMembers {
    members: BTreeMap<ReplicaKey, Stuck>,
    /// Those that counted against the node when it was last judged.
    counted: BTreeSet<ReplicaKey>,
    /// The nodes under whose lead a member was replaced for being stuck, and since when it had been so.
    doubted_links: BTreeMap<NodeId, Time>,
    failure: Option<Failure>,
    /// When the node began to report after its last absence.
    reporting_since: Time,
    /// The disk that it started with then.
    disk: Option<DiskId>,
    /// How many failures its starts have cleared since it last worked.
    pardons: u32,
}

#[derive(Clone, Copy, Debug)]
struct Stuck {
    /// When it was first reported stuck. A change of leader does not reset that.
    since: Time,
    leader: NodeId,
    /// How often its node has started or come back since.
    starts: u32,
}

#[derive(Clone, Copy, Debug)]
struct Failure {
    /// When its stuck members last showed it.
    seen_at: Time,
    is_on_trial: bool,
    is_due_for_urgent_trial: bool,
}

impl StuckMembers {
    /// The node has started or come back, so it has yet to show whether it works.
    pub fn note_start(&mut self, now: Time, disk: DiskId) {
        self.reporting_since = now;
        // Replacing the old disk's members would put the new disk's links in doubt.
        if self.disk.is_some_and(|old| old != disk) {
            self.members.clear();
        }
        if self.disk.replace(disk) != Some(disk) {
            self.pardons = 0;
            self.members.values_mut().for_each(|member| member.starts = 0);
        }
        self.members.values_mut().for_each(|member| member.starts = member.starts.saturating_add(1));
        if !self.outlasts_restarts() {
            self.pardons += u32::from(self.failure.take().is_some());
            self.doubted_links.clear();
        }
    }

    /// Whether the node is failing, and another start would not clear that.
    pub fn outlasts_restarts(&self) -> bool {
        self.failure.is_some() && self.pardons >= PARDONS
    }

    /// Decides which trials a node that was failing is due for.
    fn schedule_trials(&mut self, now: Time) {
        let Some(failure) = &mut self.failure else { return };
        // A trial that fails leaves a link in doubt, even if it is too little to show the failure again.
        let last_fault = self.doubted_links.values().copied().fold(failure.seen_at, Time::max);
        failure.is_on_trial = now - failure.seen_at >= TRIAL_AFTER;
        failure.is_due_for_urgent_trial = self.members.is_empty() && now - last_fault >= URGENT_TRIAL_AFTER;
    }
}

impl Node {
    pub fn is_failing(&self) -> bool {
        self.stuck.failure.is_some()
    }

    /// Whether it is failing, and it is too early to try it again.
    pub fn is_avoided(&self) -> bool {
        self.stuck.failure.is_some_and(|failure| !failure.is_on_trial)
    }

    /// Whether it is failing, and may be tried with a replica that must leave a full node.
    pub fn is_due_for_urgent_trial(&self) -> bool {
        self.stuck.failure.is_some_and(|failure| failure.is_due_for_urgent_trial)
    }
}

impl Cluster {
    /// Whether a member on one of these nodes has lately been replaced for being stuck under the other.
    pub(super) fn is_link_in_doubt(&self, one: NodeId, other: NodeId) -> bool {
        let doubts = |node, leader| self.nodes[&node].stuck.doubted_links.contains_key(&leader);
        doubts(one, other) || doubts(other, one)
    }

    /// Takes in what the chunk's leader has just reported of the members.
    pub(super) fn note_stuck_members(&mut self, now: Time, chunk: ChunkId) {
        let Some(record) = self.find_chunk(chunk) else { return };
        let Some(Serving { report, leader, .. }) = self.serving(now, chunk, record) else { return };
        let judge = |member: &Member| {
            let has_joined = !record.leaving.is_empty()
                && member == record.newest()
                && report.in_sync.contains(&member.replica);
            // A member whose disk has been replaced says nothing about the node as it is now.
            (member.replica, report.stuck.contains(&member.replica) && !self.is_lost(member), has_joined)
        };
        for (replica, is_stuck, has_joined) in record.target.iter().map(judge).collect::<Vec<_>>() {
            let stuck = &mut self.nodes.get_mut(&replica.node).expect("nodes are never forgotten").stuck;
            if is_stuck {
                let new = Stuck { since: now, leader, starts: 0 };
                stuck.members.entry((chunk, replica)).or_insert(new).leader = leader;
            } else if stuck.members.remove(&(chunk, replica)).is_some() || has_joined {
                if stuck.members.is_empty() {
                    (stuck.failure, stuck.pardons) = (None, 0);
                }
                if has_joined {
                    stuck.doubted_links.remove(&leader);
                }
            }
        }
    }

    /// Drops a member that has left the chunk's target.
    pub(super) fn note_replaced(&mut self, chunk: ChunkId, replica: ReplicaId) {
        let stuck = &mut self.nodes.get_mut(&replica.node).expect("nodes are never forgotten").stuck;
        if let Some(Stuck { since, leader, .. }) = stuck.members.remove(&(chunk, replica)) {
            stuck.doubted_links.insert(leader, since);
        }
    }

    /// Drops the members of a chunk that is deleted.
    pub(super) fn forget_stuck<'a>(&mut self, chunk: ChunkId, members: impl Iterator<Item = &'a Member>) {
        for &Member { replica, .. } in members {
            let node = self.nodes.get_mut(&replica.node).expect("nodes are never forgotten");
            node.stuck.members.remove(&(chunk, replica));
        }
    }

    /// Decides whether a node that has just reported is failing. Returns whether placement should look again.
    pub(super) fn judge_work_of(&mut self, now: Time, id: NodeId) -> bool {
        let node = &self.nodes[&id];
        let (counted, leaders): (BTreeSet<_>, BTreeSet<_>) =
            self.counting_against(now, node).map(|(key, serving)| (key, serving.leader)).unzip();
        let is_failing = !counted.is_empty() && (counted.len() >= node.load() || leaders.len() > 1);
        let doubt_lasts = self.write_off_after() + TRIAL_AFTER;
        let node = self.nodes.get_mut(&id).expect("it was just read");
        let for_placement =
            |node: &Node| (node.is_avoided(), node.is_due_for_urgent_trial(), node.stuck.doubted_links.len());
        let before = for_placement(node);
        node.stuck.counted = counted;
        node.stuck.doubted_links.retain(|_, since| now - *since < doubt_lasts);
        if is_failing {
            node.stuck.failure =
                Some(Failure { seen_at: now, is_on_trial: false, is_due_for_urgent_trial: false });
        } else {
            node.stuck.schedule_trials(now);
        }
        for_placement(node) != before
    }

    /// Whether the member is stuck for more than a moment.
    pub(super) fn is_stuck(&self, now: Time, chunk: ChunkId, serving: Serving, member: &Member) -> bool {
        self.stuck_for(now, chunk, serving, member.replica) >= STUCK_AFTER
    }

    /// Whether the member has been stuck for so long that it is replaced.
    pub(super) fn is_written_off(
        &self,
        now: Time,
        chunk: ChunkId,
        serving: Serving,
        member: &Member,
    ) -> bool {
        let wait = self.wait_of(&self.nodes[&member.replica.node], (chunk, member.replica));
        self.stuck_for(now, chunk, serving, member.replica) >= wait
    }

    /// How many of a reporting node's members are stuck for more than a moment.
    pub(super) fn stuck_members(&self, now: Time, node: &Node) -> usize {
        self.counting_against(now, node).count()
    }

    /// How many of a node's members are due to be replaced for being stuck.
    pub(super) fn written_off_members(&self, now: Time, node: &Node) -> usize {
        self.stuck_on(now, node, |key| self.wait_of(node, key)).count()
    }

    /// The members that are stuck for more than a moment, if their node has been reporting for as long
    /// or keeps restarting.
    fn counting_against(&self, now: Time, node: &Node) -> impl Iterator<Item = (ReplicaKey, Serving<'_>)> {
        let has_had_time = now - node.stuck.reporting_since >= STUCK_AFTER;
        let stuck = node.live(now).map(|_| self.stuck_on(now, node, |_| STUCK_AFTER)).into_iter().flatten();
        stuck.filter(move |(key, _)| has_had_time || node.stuck.members[key].starts >= STUCK_THROUGH_STARTS)
    }

    /// How long this member of the node is stuck before it is replaced.
    fn wait_of(&self, node: &Node, key: ReplicaKey) -> Duration {
        let wait = self.write_off_after();
        if node.stuck.counted.contains(&key) { wait } else { wait.max(JUDGED_WITHIN) }
    }

    fn write_off_after(&self) -> Duration {
        self.policy.repair_wait.max(STUCK_AFTER)
    }

    fn stuck_for(&self, now: Time, chunk: ChunkId, serving: Serving, replica: ReplicaId) -> Duration {
        let stuck = self.nodes[&replica.node].stuck.members.get(&(chunk, replica));
        stuck.filter(|_| serving.report.stuck.contains(&replica)).map_or(Duration::ZERO, |it| now - it.since)
    }

    /// The node's members that have been stuck for at least as long as `least` says, with their groups.
    fn stuck_on(
        &self,
        now: Time,
        node: &Node,
        least: impl Fn(ReplicaKey) -> Duration,
    ) -> impl Iterator<Item = (ReplicaKey, Serving<'_>)> {
        let long = node.stuck.members.iter().filter(move |&(&key, stuck)| now - stuck.since >= least(key));
        long.filter_map(move |(&(chunk, replica), _)| {
            let serving = self.serving(now, chunk, self.chunk(chunk))?;
            serving.report.stuck.contains(&replica).then_some(((chunk, replica), serving))
        })
    }
}
