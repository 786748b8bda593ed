//! What keeps a duplicate of a running node from serving, even when no manager is there to refuse it (C9).
//!
//! Its peers would take its trust id for the latest, and stop the real node.

use std::io;

use crate::{Node, saved};

impl Node {
    /// Whether it has another address than a manager last accepted. It has then been moved or cloned, and only
    /// a manager can tell which. No peer knows its address before a manager does.
    pub fn may_be_clone(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.registered_as.0 != self.context.config.address)
    }

    /// Whether a peer or a manager has shown that this disk lacks what it once had, and it has not caught up since.
    pub fn is_older_copy(&self) -> bool {
        self.context.positions.is_older_copy()
    }

    /// Whether a peer says that a later copy of this disk has run. That peer ignores this node.
    pub fn is_superseded(&self) -> bool {
        !self.context.peers.refusing.is_empty()
    }

    /// Whether two voters of one of its groups say so, which are on two servers. The node must then stop.
    pub fn is_superseded_by_majority(&self) -> bool {
        let refusing = &self.context.peers.refusing;
        refusing.len() > 1
            && self.replicas.iter().any(|replica| {
                let members = replica.group().latest_members();
                refusing.iter().filter(|&&node| members.voters.iter().any(|it| it.node == node)).count() > 1
            })
    }

    /// Whether a manager has ever refused this disk as a duplicate. Such a node must not be stepped.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Stops, and records on the disk that a manager has refused it.
    pub fn stop_refused(mut self) -> io::Result<()> {
        self.set_refused(true);
        self.stop()
    }

    /// The operator wants this disk to be the node after all.
    pub fn forget_refusal(&mut self) {
        self.set_refused(false);
    }

    fn set_refused(&mut self, is_refused: bool) {
        self.is_refused = is_refused;
        let prefix = if is_refused { saved::REFUSED } else { &[] };
        let state =
            self.saved.as_ref().map(|it| saved::encode(it, self.context.store.level())).unwrap_or_default();
        self.context.store.save_node([prefix, &state].concat().into(), true);
    }
}
