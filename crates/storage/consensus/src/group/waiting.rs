//! What a leader is waiting for, so that its host can tell when it gets no work done.

use parvol_types::{Index, NodeId, ReplicaId};

use super::election::{TURNS_OF_OTHERS, is_enough};
use super::leadership::Progress;
use super::{Group, Role};
use crate::Links;

impl Group {
    /// The followers that lack entries for which they have room reserved, each with the prefix that it has stored.
    pub fn awaited_followers(&self) -> impl Iterator<Item = (NodeId, Index)> {
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        leader.into_iter().flat_map(|leader| {
            let lacks = |peer: &&Progress| peer.stored.prefix() < peer.reserved;
            leader.followers.iter().filter(lacks).map(|peer| (peer.id.node, peer.stored.prefix()))
        })
    }

    /// The slot through which a follower of this leader has acknowledged everything.
    pub fn stored_by(&self, follower: ReplicaId) -> Option<Index> {
        let Role::Leader(leader) = &self.role else { return None };
        leader.progress(follower).map(|peer| peer.stored.prefix())
    }

    /// Whether requests would wait for this leader, while the other voters could go on without it as far as
    /// it knows. The host says which nodes may take part. A voter that is behind or untrusted counts, since a
    /// successor can catch it up and readmit it.
    pub fn holds_up_sound_voters(&self, may_take_part: impl Fn(NodeId) -> bool, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let takes_log = |peer: &Progress| peer.is_within_log(self.log.base, links) && !peer.resyncing;
        let is_idle = self.is_serving()
            && self.log.applied.prefix() == leader.last
            && leader.members.majority(|id| leader.progress(id).is_none_or(takes_log));
        let is_sound =
            |peer: &Progress| !peer.is_full && peer.log_only_after.is_none() && may_take_part(peer.id.node);
        !is_idle && leader.members.majority(|id| leader.progress(id).is_some_and(is_sound))
    }

    /// Steps down, and leaves the other voters time to elect one of themselves.
    pub fn resign(&mut self) {
        self.withdraw_for(TURNS_OF_OTHERS);
    }

    /// Whether the host reaches a majority of the voters that are not known to be untrusted, or all voters.
    pub fn has_quorum(&self, is_up: impl Fn(NodeId) -> bool) -> bool {
        is_enough(&self.chunk_state.members, |id| match &self.role {
            _ if id == self.me => Some(self.untrusted && self.vouch.is_none()),
            _ if !is_up(id.node) => None,
            Role::Leader(leader) => Some(leader.progress(id).is_some_and(|peer| peer.untrusted)),
            Role::Follower(_) | Role::Candidate(_) => Some(false),
        })
    }
}
