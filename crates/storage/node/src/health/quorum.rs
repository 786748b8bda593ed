//! Whether a group does without its stalled peers, or needs them for a majority.
//!
//! An untrusted replica does not count towards that majority, but only a leader knows which of its peers are untrusted.
//! So a follower goes by the outcome: it turns to the stalled peers if the others have long elected nobody.

use parvol_consensus::Group;
use parvol_types::timing::STUCK;
use parvol_types::{ChunkId, ReplicaId, Time};

use crate::context::NodeContext;

/// The other peers get this many writes of this node's disk to elect a leader, on top of a fixed time.
const WRITES_AWAITED: u32 = 2;

#[derive(Default)]
pub(crate) struct QuorumWatch {
    /// The replica that last asked for a pre-vote.
    last_poller: Option<ReplicaId>,
    attempt: Attempt,
}

/// How a follower that seems to have a majority without its stalled peers is getting on.
#[derive(Clone, Copy, Default)]
enum Attempt {
    #[default]
    None,
    /// It has had no leader since then, and ignores them.
    WithoutStalled(Time),
    /// That took too long, so it listens to them.
    Failed,
    /// It has followed one of them since then. What made the attempt fail may pass, so it will make another.
    FollowsStalled(Time),
}

impl Attempt {
    fn next(self, context: &NodeContext, leader: Option<ReplicaId>) -> Self {
        let (now, wait) = (context.now, || STUCK + WRITES_AWAITED * context.disk_wait());
        match (self, leader) {
            (_, Some(leader)) if !context.peers.table.is_stalled(leader.node) => Self::None,
            (Self::None, _) => Self::WithoutStalled(now),
            (Self::WithoutStalled(since), _) if now - since >= wait() => Self::Failed,
            (Self::Failed, Some(_)) => Self::FollowsStalled(now),
            (Self::FollowsStalled(since), _) if now - since >= 2 * wait() => Self::WithoutStalled(now),
            _ => self,
        }
    }
}

impl QuorumWatch {
    /// Tells the node whether the group now needs its stalled peers.
    pub fn update(&mut self, context: &mut NodeContext, chunk: ChunkId, group: &Group) {
        // Its own members are out of date if a newer one stands, and that one has a majority in reach.
        let voters = &group.chunk_state().members.voters;
        let is_newer = |id: ReplicaId| voters.iter().all(|voter| voter.serial < id.serial);
        let has_newer_voter =
            || self.last_poller.is_some_and(|id| is_newer(id) && context.peers.table.is_up(id.node));
        let has_quorum = group.has_quorum(|node| context.peers.table.is_up(node)) || has_newer_voter();
        // The attempt goes on while a slow peer is stalled now and then, but one that was absent gets a new one.
        let awaits_return =
            !has_quorum && group.peers().any(|peer| !context.peers.table.is_reachable(peer.node));
        self.attempt = if awaits_return { Attempt::None } else { self.attempt.next(context, group.leader()) };
        let can_do_without = has_quorum && matches!(self.attempt, Attempt::None | Attempt::WithoutStalled(_));
        context.health.set_needs_stalled_peers(chunk, !can_do_without);
    }

    /// The operator has vouched for this replica.
    pub fn trust(&mut self, group: &mut Group, accepts_loss: bool) {
        if group.is_untrusted() {
            self.on_voter_trusted();
        }
        group.take_operators_word(accepts_loss);
    }

    /// That voter now counts, so the attempt that failed for want of its vote may succeed.
    pub fn on_voter_trusted(&mut self) {
        self.attempt = Attempt::None;
    }

    pub fn note_poller(&mut self, context: &NodeContext, from: ReplicaId) {
        if !context.peers.table.is_stalled(from.node) {
            self.last_poller = Some(from);
        }
        // A sound peer has given up on the stalled leader too, so the two try again without it.
        if context.peers.table.is_up(from.node) && matches!(self.attempt, Attempt::FollowsStalled(_)) {
            self.attempt = Attempt::None;
        }
    }
}
