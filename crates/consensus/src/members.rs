//! Who belongs to a group.

use parvol_types::limits::REPLICAS;
use parvol_types::{Index, ReplicaId};
use serde::{Deserialize, Serialize};

/// Who belongs to a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members {
    /// The entry that set them, or 0 for the founders.
    pub index: Index,
    /// The generation of the target that they are a step towards.
    pub generation: u64,
    /// Three or four. Of two equally good candidates, the earlier one wins.
    pub voters: Vec<ReplicaId>,
    /// They are sent the log, and count for nothing.
    pub learners: Vec<ReplicaId>,
}

impl Members {
    /// Voters, then learners.
    pub fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Whether `replica` is a voter.
    pub fn has_voter(&self, replica: ReplicaId) -> bool {
        self.voters.contains(&replica)
    }

    /// The least majority of the voters.
    pub fn quorum(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        (REPLICAS..=REPLICAS + 1).contains(&self.voters.len())
            && self.learners.len() <= REPLICAS
            && self.all().all(|member| self.all().filter(|&other| other == member).count() == 1)
    }
}
