//! A replica gives up data for lack of room only if two other replicas are known to hold it.
//!
//! An incomplete replica lacks blocks (see `incomplete`), so making one, or letting one release its log,
//! removes a copy of whatever it held. The two copies that remain are the leader's and another voter's.
//! Then the loss of any one disk still loses no committed entry that the follower had.

use parvol_types::Index;
use parvol_types::limits::REPLICAS;

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Marks, PeerCopies, Stage};

impl Progress {
    /// The slots that it is known to have synced. A suspect's acks are good for this, since they tell
    /// what is on its disk now.
    fn held(&self, copies: &PeerCopies) -> Marks<Index> {
        let mut held = Marks::through(copies.through(self.id));
        if self.stage == Stage::Joined {
            held.extend(&self.stored);
        }
        held
    }
}

impl Leader {
    /// The committed slot through which the leader itself has synced every entry. Followers may commit
    /// an entry first, and the leader then applies it before its own write has finished.
    pub(super) fn stored_here(&self, log: &Log) -> Index {
        log.accepted.stored.prefix().min(self.committed.prefix())
    }

    /// Whether every other voter is in touch and complete, and has every applied entry.
    pub(super) fn are_others_current(&self, peer: &Progress, log: &Log) -> bool {
        self.voters().filter(|other| other.id != peer.id).all(|other| {
            other.heard
                && other.counts()
                && other.incomplete_after.is_none()
                && other.stored.prefix() >= log.applied.prefix()
        })
    }

    /// The slot through which an incomplete follower may release its entries.
    pub(super) fn stored_by_others(&self, peer: &Progress, log: &Log, copies: &PeerCopies) -> Index {
        if peer.incomplete_after.is_none() {
            return Index(0);
        }
        let others = self.voters().filter(|other| other.id != peer.id);
        others.map(|other| other.held(copies).prefix()).fold(self.stored_here(log), Index::min)
    }
}

impl Group {
    /// Whether a follower may take a checkpoint at the applied prefix without the blocks that go with it.
    pub(super) fn may_skip_blocks(&self, leader: &Leader, peer: &Progress) -> bool {
        let is_complete = peer.incomplete_after.is_none();
        let mut stored = Marks::through(match peer.stage {
            // Its acks do not yet say what it holds.
            Stage::Unaware => return false,
            Stage::Joining => Index(0),
            // The seal counts on these entries, although its acks may have yet to name them.
            Stage::Joined => self.log.accepted.lineage.sealed(),
        });
        stored.extend(&peer.stored);
        // A voter that is absent may be lost for good, and this one is then the only other complete replica.
        // One that missed only trims can finish its copy in its headroom.
        let holds_every_write = is_complete && stored.prefix() >= self.ledger.last_write;
        if holds_every_write && !leader.are_others_current(peer, &self.log)
            || self.has_missed_only_trims(peer)
        {
            return false;
        }
        // A complete replica gives up all that it has. An incomplete one has only its log to give up.
        let after = if is_complete { Index(0) } else { peer.base };
        let has_it_all = |held: &Marks<Index>| {
            stored.next_not_in(held, after).is_none_or(|missing| missing > self.log.applied.prefix())
        };
        let can_replace = |other: &Progress| match other.incomplete_after {
            // Among four voters two may be behind, and each must not rely on the other.
            _ if other.copying && other.id > peer.id && leader.members.voters.len() > REPLICAS => false,
            Some(_) if is_complete => has_it_all(&Marks::default()),
            _ => has_it_all(&other.held(&self.peer_copies)),
        };
        let is_here = has_it_all(&self.log.accepted.stored) || planted!(self.settings, CutShortBeforeOwnSync);
        let is_elsewhere = leader.voters().any(|other| other.id != peer.id && can_replace(other))
            || planted!(self.settings, CutShortWithoutOtherVoter);
        // No entry is committed with the help of a learner.
        !leader.members.has_voter(peer.id) || is_here && is_elsewhere
    }

    pub(super) fn note_follower_copies(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        for peer in &leader.followers {
            // A restart would drop the entries of a lineage that it has yet to accept.
            let stored = if peer.stage == Stage::Joined { peer.stored.prefix() } else { peer.applied };
            let through = stored.min(leader.committed.prefix());
            self.peer_copies.note(peer.id, peer.incomplete_after.is_none().then_some(through));
        }
    }
}
