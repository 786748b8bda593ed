//! Moves a group's leadership to the replica that the manager prefers, once that one is fit for it.

use std::time::Duration;

use parvol_consensus::Group;
use parvol_types::{NodeId, ReplicaId, Term, Time};

use crate::context::NodeContext;

/// A node must have been back, and a leader in office, this long before the leadership is evened out.
const TRANSFER_AFTER: Duration = Duration::from_secs(2);
/// How often a leader looks whether its successor has passed the path check.
const PATH_CHECK_POLL: Duration = Duration::from_millis(50);
/// A leader that a gateway asked for stays this long. The gateway asks again while it cannot use the last one.
const LEAD_REQUEST_LIFETIME: Duration = Duration::from_secs(60);
/// How long a new group's other members leave its first election to the preferred leader, whose
/// orders may come later than theirs. If one of them won, it would only have to hand over.
const HEAD_START: Duration = Duration::from_secs(1);

pub(crate) struct PreferredLeader {
    preferred: Option<ReplicaId>,
    /// No transfer to it begins before this.
    transfer_at: Time,
    head_start_ends: Time,
}

impl PreferredLeader {
    pub fn new(now: Time) -> Self {
        Self { preferred: None, transfer_at: Time::default(), head_start_ends: now + HEAD_START }
    }

    pub fn get(&self) -> Option<ReplicaId> {
        self.preferred
    }

    pub fn set(&mut self, preferred: Option<ReplicaId>) {
        self.preferred = preferred;
    }

    pub fn postpone_transfer(&mut self, context: &mut NodeContext) {
        self.transfer_at = self.transfer_at.max(context.jittered(TRANSFER_AFTER));
    }

    pub fn on_peer_changed(&mut self, context: &mut NodeContext, node: NodeId) {
        if self.preferred.is_some_and(|preferred| preferred.node == node) {
            self.postpone_transfer(context);
        }
    }

    /// Asks for the leadership, whoever is preferred, because a gateway cannot use the leader. This replica may be
    /// unfit to take over, so it also checks the path to the leader: if that fails, it helps to elect another.
    pub fn request_lead(&mut self, context: &mut NodeContext, group: &mut Group) {
        self.transfer_at = context.now + LEAD_REQUEST_LIFETIME;
        if let Some(leader) = group.leader().filter(|&leader| leader != group.id()) {
            context.peers.check_path(leader.node, context.now);
        }
        group.request_lead();
    }

    /// Whether the group's first election is still another replica's to start.
    pub fn has_head_start(&self, context: &NodeContext, group: &Group) -> bool {
        group.term() == Term(0)
            && context.now < self.head_start_ends
            && self.better_leader(context, group).is_some()
    }

    pub fn advance(&mut self, context: &mut NodeContext, group: &mut Group, is_resyncing: bool) {
        if self.transfer_at <= context.now
            && let Some(successor) = self.successor(context, group)
        {
            let (now, peers) = (context.now, &mut context.peers);
            // A transfer ends every resync, and would make a long one start again. A full successor
            // would hand back.
            if !is_resyncing
                && !peers.is_full(successor.node)
                && !peers.health(successor.node).is_on_probation(now)
            {
                if !peers.health(successor.node).path_check.has_passed(now) {
                    peers.check_path(successor.node, now);
                    self.transfer_at = now + PATH_CHECK_POLL;
                    return;
                }
                group.transfer(successor);
            }
            self.postpone_transfer(context);
        }
    }

    pub fn deadline(&self, context: &NodeContext, group: &Group) -> Option<Time> {
        self.successor(context, group).map(|_| self.transfer_at)
    }

    /// The replica that should lead instead of this one.
    fn better_leader(&self, context: &NodeContext, group: &Group) -> Option<ReplicaId> {
        self.preferred.filter(|&other| other != group.id() && context.peers.is_up(other.node))
    }

    fn successor(&self, context: &NodeContext, group: &Group) -> Option<ReplicaId> {
        self.better_leader(context, group).filter(|_| group.is_serving())
    }
}
