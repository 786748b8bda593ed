//! A replica that its group has removed gives up its blocks if its host is short of space, without a manager (C11, C12).
//!
//! It is sent no more entries, so no trim would free them. A manager destroys it once a leader that serves has reached
//! the target, and this needs the same word. The replica stays, as a log-only one. Its host would otherwise make it
//! again from the assignment, with no memory of its votes.

use parvol_types::limits::REPLICAS;
use parvol_types::{Index, ReplicaId, Term};

use super::{Group, Role};
use crate::vouch::period;
use crate::{Body, Effect, Links};

impl Group {
    /// Whether it has blocks, and a manager has ordered its removal.
    pub fn may_be_removed(&self) -> bool {
        self.target.as_ref().is_some_and(|target| !target.voters.contains(&self.me))
            && matches!(self.role, Role::Follower(_))
            && self.blocks_through() > Index(0)
            && !self.marks.has_lost_writes
            && self.rivals.is_empty()
    }

    pub(super) fn ask_if_removed(&mut self, links: &impl Links) {
        let Some(target) = self.target.clone().filter(|_| self.may_be_removed()) else { return };
        for to in target.voters.into_iter().filter(|id| links.is_up(id.node)) {
            self.send(to, Body::AskRemoved);
        }
    }

    /// Only a leader answers, once it and another complete voter that is up have synced all through the removal.
    pub(super) fn on_ask_removed(&mut self, from: ReplicaId, links: &impl Links) {
        let Ok(leader) = self.serving_leader() else { return };
        let (members, slot) = (&leader.members, leader.members.index);
        if members.all().count() == REPLICAS
            && !members.has_voter(from)
            && self.blocks_through().min(leader.stored_here(&self.log)) >= slot
            && leader.voters().any(|peer| peer.is_in_sync(links, slot))
        {
            self.send(from, Body::Removed(slot));
        }
    }

    pub(super) fn on_removed(&mut self, term: Term, slot: Index) {
        // An election in a later period may have dropped writes of which it has the last copy.
        let is_kept = period(self.provenance().last.term) == period(term)
            && self.log.accepted.term_history.term() <= term;
        if self.may_be_removed() && is_kept && self.log.accepted.known.last() <= slot {
            self.abandon_resync();
            self.compact();
            self.log_only_after = Some(Index(0));
            self.save(false);
            self.effects.push(Effect::Erase);
        }
    }
}
