//! Lets a successor whose disk is busy win the election that it was told to hold.
//!
//! It asks for votes only once it has saved its new term. A leader that gave up on it before that would admit
//! entries which it lacks. One that learnt of the term from another message could no longer vote in it. Either
//! would then be elected again. So the successor says at once that it stands, and the leader waits for it.

use std::time::Duration;

use parvol_consensus::{Body, Group, Message};
use parvol_types::{NodeId, ReplicaId, Term, Time};

use crate::context::NodeContext;

/// A successor is awaited this long, and for a few writes of the leader's own disk on top.
const LEAST_WAIT: Duration = Duration::from_secs(3);
const WRITES_AWAITED: u32 = 4;

#[derive(Default)]
pub(crate) struct LeaderTransfer {
    successor: Option<Successor>,
}

/// The follower that a leader has told to take over.
struct Successor {
    id: ReplicaId,
    told_in: Term,
    /// Present once it has said that it stands.
    awaited_until: Option<Time>,
}

impl LeaderTransfer {
    /// The leader of this term has told a follower to take over.
    pub fn begin(&mut self, successor: ReplicaId, term: Term) {
        self.successor = Some(Successor { id: successor, told_in: term, awaited_until: None });
    }

    pub fn on_peer_changed(&mut self, node: NodeId) {
        self.successor.take_if(|successor| successor.id.node == node);
    }

    /// Returns whether the message is the successor's announcement, which the group must not see yet.
    pub fn take_announcement(&mut self, context: &NodeContext, from: ReplicaId, message: &Message) -> bool {
        let Some(successor) = self.successor.as_mut().filter(|it| it.id == from) else { return false };
        let until = || context.now + LEAST_WAIT + WRITES_AWAITED * context.disk_wait();
        matches!(message.body, Body::Stale)
            && message.term == successor.told_in.next()
            && context.now < *successor.awaited_until.get_or_insert_with(until)
    }

    /// Whether the leader's timeouts must wait, since they would end the transfer.
    pub fn awaits_successor(&self, group: &Group, now: Time) -> bool {
        let successor = self.successor.as_ref().filter(|it| it.told_in == group.term());
        group.is_leader() && successor.and_then(|it| it.awaited_until).is_some_and(|until| now < until)
    }
}
