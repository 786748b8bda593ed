//! Lets a successor whose disk is busy win the election that it was told to hold.
//!
//! It asks for votes only once it has saved its new term. A leader that gave up on it before that would admit
//! entries which it lacks. One that learnt of the term from another message could no longer vote in it. Either
//! would then be elected again. So the successor says at once that it stands, and the leader waits for it.

use std::time::Duration;

use parvol_consensus::{Body, Message};
use parvol_types::{NodeId, ReplicaId, Term, Time};
use parvol_wire::Payload;

use super::Replica;
use crate::Talk;
use crate::context::{NodeContext, Turn};
use crate::peers::Lane;

/// A successor is awaited this long, and for a few writes of the leader's own disk on top.
const LEAST_WAIT: Duration = Duration::from_secs(3);
const WRITES_AWAITED: u32 = 4;

/// The follower that a leader has told to take over.
pub(super) struct Successor {
    id: ReplicaId,
    told_in: Term,
    /// Present once it has said that it stands.
    awaited_until: Option<Time>,
}

impl Successor {
    pub fn new(id: ReplicaId, told_in: Term) -> Self {
        Self { id, told_in, awaited_until: None }
    }

    pub fn is_on(&self, node: NodeId) -> bool {
        self.id.node == node
    }
}

impl Replica {
    /// Says what the group would say to any message of an earlier term's leader.
    pub(super) fn announce_term(&self, turn: &mut Turn, to: ReplicaId) {
        let stale = Message { term: self.group.term(), body: Body::Stale };
        self.send(turn, to, Lane::Control, Talk::Consensus(stale), &Payload::EMPTY);
    }

    /// Returns whether the message is the successor's announcement, which the group must not see yet.
    pub(super) fn take_announcement(
        &mut self,
        host: &NodeContext,
        from: ReplicaId,
        message: &Message,
    ) -> bool {
        let Some(successor) = self.successor.as_mut().filter(|it| it.id == from) else { return false };
        let until = || host.now + LEAST_WAIT + WRITES_AWAITED * host.disk_wait();
        matches!(message.body, Body::Stale)
            && message.term == successor.told_in.next()
            && host.now < *successor.awaited_until.get_or_insert_with(until)
    }

    /// Whether the leader's timeouts must wait, since they would end the transfer.
    pub(super) fn awaits_successor(&self, now: Time) -> bool {
        let successor = self.successor.as_ref().filter(|it| it.told_in == self.group.term());
        self.group.is_leader() && successor.and_then(|it| it.awaited_until).is_some_and(|until| now < until)
    }
}
