//! A write gets a slot only if each voter could still stand in for any other.
//!
//! After a failure the group needs the whole log on a voter that it has so far done without. That voter may skip what
//! both others hold and know to be committed (see `log_only`). It must store the rest, which is its *debt*. A debt that
//! has no room reserved must fit the *standby room* that the voter's node keeps for this leader.
//!
//! This only ever makes a write wait, so it does not affect safety.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::{Index, NodeId};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::{Demand, Links};

impl Group {
    /// Whether a voter that has no room reserved for a write could stand in with that write in the log.
    pub(super) fn could_stand_in(
        &self,
        leader: &Leader,
        peer: &Progress,
        write: Demand,
        links: &mut impl Links,
    ) -> bool {
        // Whoever gets the write learns with it what is committed now.
        let debt_bytes = self.debt_bytes(leader, peer, |other| other.stored.prefix());
        // It may skip again once the others have synced all that it holds, which takes them only a moment.
        let is_stranded = peer.counts()
            && peer.log_only_after.is_none()
            && peer.is_within_log(self.log.base, links)
            && !self.holds_no_second_copy(peer)
            && !links.has_spare_room(peer.id.node, debt_bytes + write.bytes());
        !is_stranded && links.has_standby_room(peer.id.node, debt_bytes, write.bytes())
    }

    /// The debt of each follower that votes, by its node. A group that cannot commit has none: its debts are due, and
    /// would otherwise hold up other groups for as long as it stalls.
    pub fn debts(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let leader = if let Role::Leader(leader) = &self.role { Some(&**leader) } else { None };
        let can_commit = |leader: &&Leader| {
            let follows = |peer: &Progress| {
                peer.heard && peer.counts() && peer.reserved.max(peer.stored.prefix()) >= leader.last
            };
            leader.serving && leader.members.majority(|id| leader.progress(id).is_none_or(follows))
        };
        leader.filter(can_commit).into_iter().flat_map(move |leader| {
            let debt = move |peer: &Progress| self.debt_bytes(leader, peer, |other| other.applied);
            leader.voters().map(move |peer| (peer.id.node, debt(peer))).filter(|&(_, bytes)| bytes > 0)
        })
    }

    /// False if it has no [debts](Self::debts), which is quicker to tell.
    pub fn may_have_debts(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.followers.iter().any(|peer| peer.reserved < leader.last))
    }

    fn holds_no_second_copy(&self, peer: &Progress) -> bool {
        self.held_twice_through(peer.id) >= peer.stored.last().max(peer.reserved)
    }

    /// `decided` gives the slot through which another voter could apply the log without this leader.
    fn debt_bytes(&self, leader: &Leader, peer: &Progress, decided: impl Fn(&Progress) -> Index) -> u64 {
        if peer.reserved >= leader.last {
            return 0;
        }
        let may_skip = self.holds_no_second_copy(peer);
        let skipped = leader.members.majority(|id| match leader.progress(id) {
            _ if id == peer.id || !may_skip => Index(0),
            Some(other) => decided(other),
            None => leader.last,
        });
        let after = skipped.min(self.log.applied.prefix()).max(peer.reserved).max(self.log.base);
        let demands = peer.lacks(&self.log, after, MAX_COUNTER).filter_map(|(_, demand)| demand);
        demands.map(Demand::bytes).sum()
    }

    /// A debt lasts until the other followers know of the commit. If no entry is coming to tell them, and other groups
    /// may be waiting for that much standby room, they are told at once.
    pub(super) fn announce_commits_that_end_a_debt(&mut self, links: &impl Links) {
        if self.may_have_debts()
            && self.log.applied.prefix() == self.log.accepted.known.last()
            && self.debts().any(|(node, bytes)| {
                bytes >= self.settings.checkpoint_bytes && links.is_standby_room_scarce(node)
            })
            && let Role::Leader(leader) = &mut self.role
        {
            let (last, stored_here) = (leader.last, leader.stored_here(&self.log));
            for peer in leader.followers.iter_mut().filter(|peer| peer.stored.prefix() >= last) {
                peer.asked &= peer.applied >= last || peer.told_stored >= stored_here;
            }
        }
    }
}
