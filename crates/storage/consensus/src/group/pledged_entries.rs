//! How a replica follows a leader of 0.4.0 during a rolling upgrade (C20). This file goes when level 3 does.
//!
//! An owner of 0.4.0 may agree to a command's slot in its request, which is a *pledge*. A leader of 0.4.0 then sends the
//! entry with only that witness, and each follower stores it only if it agrees too, which makes two. No leader of this
//! version invites a pledge, and no owner gives one.

use parvol_types::witness::ChainEnd;
use parvol_types::{Index, ReplicaId};

use super::echoes::chain_after;
use super::{Group, Role};
use crate::{CommitInfo, Entry, Round, Stage};

impl Group {
    pub(super) fn on_append_pledged(
        &mut self,
        from: ReplicaId,
        entry: Entry,
        commit_info: &CommitInfo,
        chain: &ChainEnd,
    ) {
        self.on_announce(from, chain, Round(0));
        let Role::Follower(follower) = &self.role else { return };
        // A later chain may have overtaken this one. Only this voter's word can have set the pledge aside, though.
        let has_agreed =
            follower.echoed.allows(chain) && is_on(chain, &entry) && self.holds_no_rival_of(chain);
        if self.stage() == Stage::Joined && has_agreed && !self.untrusted {
            self.on_append(from, entry, commit_info);
        } else if let Role::Follower(follower) = &mut self.role {
            // It may be a copy of an entry whose ack was lost.
            follower.owes_ack = true;
        }
    }

    /// Whether all that it holds past the chain's witnessed slot is on that chain.
    pub(super) fn holds_only(&self, chain: &ChainEnd) -> bool {
        let last = self.log.accepted.known.last();
        last <= chain.witnessed || chain.at(last).is_some() && self.holds_no_rival_of(chain)
    }

    /// The same for the slots that the chain covers.
    fn holds_no_rival_of(&self, chain: &ChainEnd) -> bool {
        let mut held = chain.edges().skip(1).filter(|edge| self.log.accepted.known.contains(edge.0));
        held.all(|(slot, _)| self.log.at(slot).is_some_and(|entry| is_on(chain, entry)))
    }
}

fn is_on(chain: &ChainEnd, entry: &Entry) -> bool {
    let before = entry.id.index.0.checked_sub(1).and_then(|slot| chain.at(Index(slot)));
    before.is_some_and(|before| chain.at(entry.id.index) == Some(chain_after(before, entry)))
}
