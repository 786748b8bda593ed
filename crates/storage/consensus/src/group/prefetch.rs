//! What a write uses of a group's memory. On a node with many busy groups, that has left the cache since the last one.

use parvol_types::Prefetch;

use super::{Group, Role};

impl Group {
    /// Asks for what lies behind its pointers. The host asks for the group itself.
    pub fn prefetch(&self, cache: impl Prefetch) {
        if let Role::Leader(leader) = &self.role {
            cache.prefetch(&**leader);
        }
        self.log.prefetch(cache);
        cache.prefetch(&self.chunk_state.members.voters[..]);
        cache.prefetch(&self.peer_copies.0[..]);
        match &self.role {
            Role::Leader(leader) => {
                cache.prefetch(&leader.followers[..]);
                cache.prefetch(&leader.members.voters[..]);
                cache.prefetch_some(leader.footprints.back());
                leader.chain.iter().for_each(|chain| chain.prefetch(cache));
                leader.witnesses.iter().for_each(|witnesses| witnesses.prefetch(cache));
            }
            Role::Follower(follower) => {
                follower.edges.prefetch(cache);
                follower.echoed.prefetch(cache);
            }
            Role::Candidate(_) => {}
        }
    }
}
