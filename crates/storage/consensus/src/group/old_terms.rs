//! A term history recalls each term for as long as a member may need it.
//!
//! A replica can acknowledge and apply an entry only while its leader's term history names that entry's term.
//! Others count on the entries that it has stored (see `redundancy`), and after a crash it applies them again
//! from its last durable checkpoint. So a leader forgets a term only when every member has *durably* applied
//! it, and a follower forgets only what its leader has.
//!
//! A term history therefore grows while a member is away, and it must stay small enough to save. Once it is
//! *overgrown*, the leader also forgets the sealed terms when a majority of complete voters has durably applied
//! all of them. The absent member then needs a copy, which either of those can send. Without a majority of
//! complete voters, clients' requests wait.

use parvol_types::{Index, Term};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::Stage;
use crate::vouch::period;

impl Group {
    /// How many terms this replica's term history recalls.
    pub fn recalled_terms(&self) -> usize {
        self.log.accepted.term_history.terms()
    }

    fn is_overgrown(&self) -> bool {
        self.log.accepted.term_history.items() > self.settings.term_history_items
    }

    /// Whether clients' requests must wait, because a term that has entries makes the term history longer.
    pub fn must_not_lengthen_term_history(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let is_complete = |peer: &Progress| peer.stage == Stage::Joined && peer.log_only_after.is_none();
        self.is_overgrown() && !leader.members.majority(|id| leader.progress(id).is_none_or(is_complete))
    }

    pub(super) fn forget_old_terms(&mut self) {
        // The base's own term stays even in the first period. A later term history may not name the terms after it,
        // if they keep no entries, and after a vouch or a trust this replica would then seem to have diverged.
        let is_first_period = period(self.log.accepted.term_history.term()) == Term(0);
        let base = Index(self.log.base.0.saturating_sub(is_first_period.into()));
        match &self.role {
            Role::Leader(_) if planted!(self.settings, ForgetNeededTerm) => {
                self.log.accepted.term_history.trim(base, self.settings.retain_entries);
            }
            Role::Leader(leader) if self.unsaved == 0 => {
                let by_all = leader.followers.iter().map(|peer| peer.synced).fold(self.synced, Index::min);
                if self.is_overgrown() {
                    // A voter that is behind may yet be cut short because the absent one holds the old entries.
                    let by_majority = self.synced_by_complete_majority(leader);
                    let is_current = by_majority >= self.log.accepted.term_history.sealed();
                    let through = if is_current { by_all.max(by_majority) } else { by_all };
                    self.log.accepted.term_history.forget_through(through.min(base));
                }
                self.log.accepted.term_history.trim(by_all.min(base), self.settings.retain_entries);
            }
            Role::Follower(follower) => {
                self.log.accepted.term_history.forget_through(follower.leader_forgot.min(base));
            }
            Role::Leader(_) | Role::Candidate(_) => {}
        }
    }

    fn synced_by_complete_majority(&self, leader: &Leader) -> Index {
        leader.members.majority(|id| match leader.progress(id) {
            Some(peer) if peer.log_only_after.is_none() => peer.synced,
            None if !self.is_log_only() => self.synced,
            _ => Index(0),
        })
    }

    /// The urgent saves of elections are enough to let old terms go in time. An overgrown term history cannot
    /// wait for the next one.
    pub(super) fn shorten_overgrown_term_history(&mut self) {
        if !self.is_overgrown() {
            return;
        }
        let sealed = self.log.accepted.term_history.sealed();
        if self.synced < sealed && sealed <= self.log.applied.prefix() {
            self.save(true);
            if let Role::Follower(follower) = &mut self.role {
                follower.owes_ack = true;
            }
        }
        self.forget_old_terms();
    }
}
