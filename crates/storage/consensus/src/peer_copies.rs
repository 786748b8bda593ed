//! What a replica remembers of the other replicas' data.

use parvol_types::{Index, ReplicaId};
use serde::{Deserialize, Serialize};

/// For some other replicas, a committed slot through which each has held everything,
/// blocks included.
///
/// It outlasts terms and restarts, because a new leader may never hear from a voter that has failed.
/// Such a leader needs to know whether that voter holds what a full follower is about to discard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerCopies(pub(crate) Vec<(ReplicaId, Index)>);

impl PeerCopies {
    /// Slot 0 if nothing is known.
    pub(crate) fn through(&self, peer: ReplicaId) -> Index {
        self.0.iter().find(|(id, _)| *id == peer).map_or(Index(0), |&(_, through)| through)
    }

    /// `None` says that the peer is log-only. Nothing else lowers what is known: once a peer has lost
    /// data, a follower that is behind can no longer make up for the loss of the leader as well.
    /// Returns whether that is news.
    pub(crate) fn note(&mut self, peer: ReplicaId, through: Option<Index>) -> bool {
        match (self.0.iter().position(|&(id, _)| id == peer), through) {
            (Some(at), Some(through)) if through > self.0[at].1 => self.0[at].1 = through,
            (Some(at), None) => return self.0.remove(at).1 > Index(0),
            (None, Some(through)) if through > Index(0) => {
                self.0.insert(self.0.partition_point(|&(id, _)| id < peer), (peer, through))
            }
            _ => return false,
        }
        true
    }

    /// Lowers to `sure` each slot that is in doubt.
    pub(crate) fn lower(&mut self, sure: Index, is_in_doubt: impl Fn(Index) -> bool) {
        for (_, through) in self.0.iter_mut().filter(|(_, through)| *through > sure && is_in_doubt(*through))
        {
            *through = sure;
        }
    }

    pub(crate) fn retain(&mut self, is_member: impl Fn(ReplicaId) -> bool) {
        self.0.retain(|&(id, _)| is_member(id));
    }
}
