//! A new voter that replaces one on the same node, whose disk was replaced.
//!
//! While both are voters, a majority without one of the two that stay needs both, and a node runs one
//! disk at a time. No rule can avoid that moment. The survivor cannot know whether the lost voter had the
//! promotion, and without it that voter and the old disk are a majority that may have taken writes.
//! Only the operator can say that they have not. The group then counts as if the old voter were removed.

use parvol_types::ReplicaId;
use parvol_types::limits::REPLICAS;

use super::{Group, Role};
use crate::Members;

impl Group {
    /// The operator vouches that the voter which `successor` is replacing has not served since the
    /// promotion. It is not saved, and does nothing unless both are voters now and are on one node.
    pub fn waive_predecessor(&mut self, successor: ReplicaId) {
        let members = self.latest_members();
        let [.., old, new] = members.seats();
        let applies = members.voters.len() > REPLICAS && new == successor && old.node == new.node;
        if !applies || old == self.me {
            return;
        }
        let mut without_old = members.clone();
        without_old.voters.retain(|&id| id != old);
        if let Role::Leader(leader) = &mut self.role {
            leader.set_members(self.me, without_old.clone());
        }
        self.waiver = Some(Box::new(Waiver { logged: self.latest_members().clone(), without_old }));
        self.wake();
    }

    /// The members to count by, when the log has these.
    pub(super) fn counted<'a>(&'a self, logged: &'a Members) -> &'a Members {
        self.waiver
            .as_ref()
            .filter(|waiver| waiver.logged == *logged)
            .map_or(logged, |waiver| &waiver.without_old)
    }

    /// Whether a leader that counts by these members has yet to put them in its log.
    pub(super) fn is_unlogged(&self, members: &Members) -> bool {
        self.waiver.as_ref().is_some_and(|waiver| waiver.without_old == *members)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Waiver {
    logged: Members,
    without_old: Members,
}
