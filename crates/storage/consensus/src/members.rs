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
    /// Three, or four while the last takes the place of the third. Of two equally good candidates,
    /// the earlier one wins.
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

    /// The two voters that stay, then the third seat's holder and its successor, who are the same
    /// voter unless one is being replaced.
    #[inline]
    pub(crate) fn seats(&self) -> [ReplicaId; 4] {
        [self.voters[0], self.voters[1], self.voters[2], self.voters[self.voters.len() - 1]]
    }

    /// The most that a majority has reached. With `bool`, whether a majority says yes.
    ///
    /// While a voter is replaced, that is a majority of the old three and of the new three. So the
    /// two that stay are always enough, which three out of four would not be.
    #[inline]
    pub(crate) fn majority<T: Copy + Ord>(&self, mut reached: impl FnMut(ReplicaId) -> T) -> T {
        let [first, second, old, new] = self.seats();
        let (first, second) = (reached(first), reached(second));
        if first == second {
            return first;
        }
        let third = if old == new { reached(old) } else { reached(old).min(reached(new)) };
        third.clamp(first.min(second), first.max(second))
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        (REPLICAS..=REPLICAS + 1).contains(&self.voters.len())
            && self.learners.len() <= REPLICAS
            && self.all().all(|member| self.all().filter(|&other| other == member).count() == 1)
    }
}
