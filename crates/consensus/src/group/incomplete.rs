//! An *incomplete* replica has a current log and ledger, but blocks that are out of date.
//!
//! A follower that is behind and full cannot finish its copy. While the other two are well, the copy
//! just waits. If one of them fails, the group needs that follower to seal a term and to commit the
//! fences, trims and changes of members that would bring room back. So the follower takes the copy's
//! checkpoint without the remaining blocks, as if they had been copied and then damaged.
//!
//! Its blocks are never read, and no write is admitted on the strength of its room. If it is elected
//! it only seals the term and hands over. A finished copy makes it complete again.

use parvol_types::{Index, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Checkpoint, Links, Stage};

impl Leader {
    /// Whether a majority that can hold the whole log needs this follower.
    fn depends_on(&self, id: ReplicaId, is_suspect: bool, log: &Log, links: &impl Links) -> bool {
        let can_finish = |other| self.progress(other).map_or(!is_suspect, |peer| peer.can_finish(log, links));
        self.members.has_voter(id) && !self.members.majority(|other| other != id && can_finish(other))
    }

    /// Whether a seal, an entry or another voter's return to voting waits for this follower's log.
    fn waits_for(&self, peer: &Progress, log: &Log) -> bool {
        let holds_members = peer.stage == Stage::Joined && peer.stored.prefix() >= self.members.index;
        !self.serving
            || log.applied.prefix() < self.last
            || !holds_members && self.voters().any(|other| other.id != peer.id && other.suspect)
    }
}

impl Group {
    /// The slot through which this replica's blocks show every entry.
    pub fn blocks_through(&self) -> Index {
        self.incomplete_after.unwrap_or(self.log.applied.prefix())
    }

    /// Whether its blocks are out of date although its log is not.
    pub fn is_incomplete(&self) -> bool {
        self.incomplete_after.is_some()
    }

    /// Whether the copy to a follower should end without its remaining blocks, by
    /// [`cut_copy_short`](Self::cut_copy_short). `is_paused` says that the follower has no room for them.
    pub fn must_cut_copy_short(&self, to: ReplicaId, is_paused: bool, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        // One that holds the last write may be the only other complete replica. Its copy is mostly trims.
        let is_dispensable = |peer: &Progress| {
            !peer.stored.contains(self.ledger.last_write)
                && leader.voters().all(|other| other.incomplete_after.is_none())
        };
        leader.progress(to).is_some_and(|peer| {
            (peer.incomplete_after.is_some() || is_paused && is_dispensable(peer))
                && leader.waits_for(peer, &self.log)
                && leader.depends_on(to, self.suspect, &self.log, links)
        })
    }

    /// Like [`finish_copy`](Self::finish_copy), although blocks are missing.
    pub fn cut_copy_short(&mut self, checkpoint: Checkpoint) -> bool {
        let holds_the_log =
            self.stage() == Stage::Joined && self.log.accepted.stored.prefix() >= checkpoint.index;
        if holds_the_log {
            // Taking the checkpoint would release entries that the absent voter may come to need.
            self.abandon_copy();
            return true;
        }
        let incomplete_after = (!planted!(self.settings, IncompleteServes)).then(|| self.blocks_through());
        self.take_checkpoint(checkpoint, incomplete_after)
    }

    /// The incomplete followers that should be sent their blocks now. A copy keeps the log from a
    /// follower, so one that the group depends on is sent it only while the group is idle.
    pub(super) fn followers_to_complete(&self, links: &impl Links) -> Vec<ReplicaId> {
        let Ok(leader) = self.serving_leader() else { return Vec::new() };
        let is_due = |peer: &&Progress| {
            let is_idle = leader.last_at_timeout == leader.last && !leader.waits_for(peer, &self.log);
            is_idle || !leader.depends_on(peer.id, self.suspect, &self.log, links)
        };
        let incomplete = leader.followers.iter().filter(|peer| peer.incomplete_after.is_some());
        incomplete.filter(is_due).map(|peer| peer.id).collect()
    }

    pub(super) fn hand_over_if_incomplete(&mut self, links: &impl Links) {
        let (Role::Leader(leader), true) = (&self.role, self.is_incomplete()) else { return };
        let successor =
            leader.voters().find(|peer| peer.is_in_sync(links, self.log.base)).map(|peer| peer.id);
        if let Some(to) = successor {
            self.transfer(to);
        }
    }

    /// Whether this leader is incomplete, and has no follower that its log alone could make its successor.
    pub(super) fn lacks_a_successor(&self, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let is_behind =
            |peer: &Progress| peer.heard && (peer.stored.prefix() < self.log.base || peer.is_full);
        // A suspect is cleared only when every other voter has joined, which may take a copy.
        let is_any_behind = leader.voters().any(is_behind);
        let is_hopeless = |peer: &Progress| {
            !links.is_up(peer.id.node)
                || is_behind(peer)
                || peer.heard
                    && (peer.incomplete_after.is_some() || (peer.suspect || self.suspect) && is_any_behind)
        };
        self.is_incomplete() && leader.voters().all(is_hopeless)
    }
}
