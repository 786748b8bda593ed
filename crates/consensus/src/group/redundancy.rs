//! A replica gives up data for lack of room only if two other replicas are known to hold it.
//!
//! An incomplete replica lacks blocks (see `incomplete`), so making one, or letting one release its log,
//! removes a copy of whatever it held. The two copies that remain are the leader's and another voter's.
//! Then the loss of any one disk still loses no committed entry that the follower had.

use parvol_types::Index;

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Ledger, Marks, PeerCopies, Stage};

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

    /// The slot through which an incomplete follower may release its entries.
    pub(super) fn stored_by_others(&self, peer: &Progress, log: &Log, copies: &PeerCopies) -> Index {
        if peer.incomplete_after.is_none() {
            return Index(0);
        }
        let others = self.voters().filter(|other| other.id != peer.id);
        others.map(|other| other.held(copies).prefix()).fold(self.stored_here(log), Index::min)
    }

    /// Whether a follower may take a checkpoint at the applied prefix without the blocks that go with it.
    pub(super) fn may_skip_blocks(
        &self,
        peer: &Progress,
        log: &Log,
        ledger: &Ledger,
        copies: &PeerCopies,
    ) -> bool {
        let is_complete = peer.incomplete_after.is_none();
        // The other voter may be lost for good, and this one is then the only other complete replica.
        if is_complete && peer.stored.prefix() >= ledger.last_write {
            return false;
        }
        // A complete replica gives up all that it has. An incomplete one has only its log to give up.
        let after = if is_complete { Index(0) } else { peer.base };
        let has_it_all = |held: &Marks<Index>| {
            peer.stored.next_not_in(held, after).is_none_or(|missing| missing > log.applied.prefix())
        };
        let can_replace = |other: &Progress| match other.incomplete_after {
            Some(_) if is_complete => has_it_all(&Marks::default()),
            _ => has_it_all(&other.held(copies)),
        };
        // No entry is committed with the help of a learner.
        !self.members.has_voter(peer.id)
            || has_it_all(&log.accepted.stored)
                && self.voters().any(|other| other.id != peer.id && can_replace(other))
    }
}

impl Group {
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
