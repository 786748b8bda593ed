//! What the manager wants of a replica, and what the replica tells it.

use std::time::Duration;

use parvol_consensus::{Group, Links};
use parvol_types::control::{Newest, ReplicaInventory, ReplicaReport, Target};
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId, ReplicaId, Term, Time};

use super::Replica;
use crate::context::{NodeContext, Turn};
use crate::saved::MetadataCopy;

/// A node must have been back, and a leader in office, this long before the leadership is evened out.
const HAND_OVER_AFTER: Duration = Duration::from_secs(2);
/// How often a leader looks whether its successor has passed the path check.
const PATH_CHECK_POLL: Duration = Duration::from_millis(50);
/// A leader that a gateway asked for stays this long. The gateway asks again while it cannot use the last one.
const VOLUNTEER_STAYS: Duration = Duration::from_secs(60);
/// How long a new group's other members leave its first election to the preferred leader, whose
/// orders may come later than theirs. If one of them won, it would only have to hand over.
const HEAD_START: Duration = Duration::from_secs(1);

pub(super) struct Steering {
    target: Option<Target>,
    pub metadata: MetadataCopy,
    /// Whether that has changed since the replica was last advanced. Any number of changes share one save.
    has_new_metadata: bool,
    preferred_leader: Option<ReplicaId>,
    hand_over_at: Time,
    head_start_ends: Time,
    report: ReplicaReport,
}

impl Steering {
    pub fn new(chunk: ChunkId, group: &Group, metadata: MetadataCopy, now: Time) -> Self {
        let report = ReplicaReport {
            chunk,
            replica: group.id(),
            term: group.term(),
            suspect: group.is_suspect(),
            data_bytes: 0,
            leading: None,
            newest: newest(group, None, &metadata),
        };
        Self {
            target: None,
            metadata,
            has_new_metadata: false,
            preferred_leader: None,
            hand_over_at: Time::default(),
            head_start_ends: now + HEAD_START,
            report,
        }
    }

    pub fn wait_to_hand_over(&mut self, host: &mut NodeContext) {
        self.hand_over_at = self.hand_over_at.max(host.jittered(HAND_OVER_AFTER));
    }

    pub fn on_peer_changed(&mut self, host: &mut NodeContext, node: NodeId) {
        if self.preferred_leader.is_some_and(|preferred| preferred.node == node) {
            self.wait_to_hand_over(host);
        }
    }
}

impl Replica {
    pub fn is_steered(&self, target: &Target, preferred_leader: Option<ReplicaId>) -> bool {
        (self.steering.target.as_ref(), self.steering.preferred_leader) == (Some(target), preferred_leader)
    }

    pub fn steer(&mut self, target: Target, preferred_leader: Option<ReplicaId>) {
        (self.steering.target, self.steering.preferred_leader) = (Some(target.clone()), preferred_leader);
        self.group.set_target(target);
    }

    pub fn waive_predecessor(&mut self, successor: ReplicaId) {
        self.group.waive_predecessor(successor);
    }

    pub fn metadata(&self) -> &MetadataCopy {
        &self.steering.metadata
    }

    pub fn set_metadata(&mut self, metadata: MetadataCopy) {
        (self.steering.metadata, self.steering.has_new_metadata) = (metadata, true);
    }

    pub fn inventory(&self) -> ReplicaInventory {
        let (members, record) = (self.group.latest_members(), self.steering.metadata.record.clone());
        ReplicaInventory { record, generation: members.generation, members: members.all().collect() }
    }

    /// A gateway cannot use the leader. This replica may be unfit to take over, so it also checks the path to
    /// the leader: if that fails, it helps to elect another.
    pub(super) fn volunteer(&mut self, host: &mut NodeContext) {
        self.steering.hand_over_at = host.now + VOLUNTEER_STAYS;
        if let Some(leader) = self.group.leader().filter(|&leader| leader != self.id()) {
            host.peers.check_path(leader.node, host.now);
        }
        self.group.volunteer();
    }

    /// The replica that should lead instead of this one.
    fn better_leader(&self, host: &NodeContext) -> Option<ReplicaId> {
        self.steering.preferred_leader.filter(|&other| other != self.id() && host.peers.is_up(other.node))
    }

    fn successor(&self, host: &NodeContext) -> Option<ReplicaId> {
        self.better_leader(host).filter(|_| self.group.is_serving())
    }

    /// Whether the group's first election is still another's to start.
    pub(super) fn stands_back(&self, host: &NodeContext) -> bool {
        self.group.term() == Term(0)
            && host.now < self.steering.head_start_ends
            && self.better_leader(host).is_some()
    }

    pub(super) fn advance_steering(&mut self, turn: &mut Turn) {
        if std::mem::take(&mut self.steering.has_new_metadata) {
            self.group.request_save();
        }
        if self.steering.hand_over_at <= turn.host.now
            && let Some(successor) = self.successor(turn.host)
        {
            let (now, peers) = (turn.host.now, &mut turn.host.peers);
            // A hand-over ends every copy, and would make a long one start again. A full successor
            // would hand back.
            if self.copies.is_empty()
                && !peers.is_full(successor.node)
                && peers.probation_ends(successor.node) <= now
            {
                if !peers.has_passed_path_check(successor.node, now) {
                    peers.check_path(successor.node, now);
                    self.steering.hand_over_at = now + PATH_CHECK_POLL;
                    return;
                }
                self.group.transfer(successor);
            }
            self.steering.wait_to_hand_over(turn.host);
        }
    }

    pub(super) fn steering_deadline(&self, host: &NodeContext) -> Option<Time> {
        self.successor(host).map(|_| self.steering.hand_over_at)
    }

    /// Returns whether the report has changed.
    pub fn refresh_report(&mut self, links: &impl Links) -> bool {
        let (group, old) = (&self.group, &mut self.steering.report);
        let new = ReplicaReport {
            term: group.term(),
            suspect: group.is_suspect(),
            leading: group.report(links),
            newest: newest(group, self.steering.target.as_ref(), &self.steering.metadata),
            ..*old
        };
        if old.suspect && !new.suspect {
            tracing::debug!(chunk = %self.chunk, "cleared to vote again");
        }
        std::mem::replace(old, new) != *old
    }

    pub fn report(&self, host: &NodeContext) -> ReplicaReport {
        let mut report = self.steering.report.clone();
        report.data_bytes = host.store.data_bytes(self.chunk);
        if let Some(leading) = &mut report.leading {
            leading.copy_bytes_left = self.copy_bytes_left();
            leading
                .stuck
                .retain(|&member| !self.is_catching_up(host, member) || self.throttles.is_outrun(member));
        }
        report
    }
}

fn newest(group: &Group, target: Option<&Target>, metadata: &MetadataCopy) -> Newest {
    let voters = &group.latest_members().voters;
    Newest {
        voter_serial: voters.iter().map(|voter| voter.serial).fold(0, u32::max),
        is_replacing: voters.len() > REPLICAS,
        epoch: group.latest_epoch(),
        generation: group.latest_members().generation.max(target.map_or(0, |target| target.generation)),
        volume_bytes: metadata.volume_bytes,
    }
}
