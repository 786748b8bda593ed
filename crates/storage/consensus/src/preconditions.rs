//! What an entry says about the log that it was made for, so that a merge can tell if it has joined two branches.
//!
//! A [look-behind](crate::LookBehind) names slots, which a leader that is restored with its memory may fill twice.
//! These name what was in them, in terms that a chunk state still answers once the entries are released.

use parvol_types::limits::MAX_PREDECESSORS;
use parvol_types::{Index, Seq};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::log::Log;
use crate::{Action, Entry};

/// What must come before an entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Preconditions {
    /// The number of the last fence's epoch.
    pub(crate) epoch: u64,
    /// That owner's commands that the entry overlaps and waits for. They were not applied when it was made.
    pub(crate) commands: SmallVec<[Seq; 2]>,
    /// For a change of members, the slot of the one before.
    pub(crate) members: Option<Index>,
}

impl Preconditions {
    /// Those of the leader's next entry.
    pub(crate) fn of(entry: &Entry, log: &Log, epoch: u64, members: Index) -> Self {
        let (index, range) = (entry.id.index, entry.action.footprint());
        let unseen = (log.applied.prefix().0 + 1..=entry.look_behind.horizon(index).0).rev().map(Index);
        let commands = (entry.look_behind.overlaps(index).chain(unseen))
            .filter_map(|slot| log.at(slot))
            .take_while(|earlier| !matches!(earlier.action, Action::Fence(_)))
            .filter_map(|earlier| match earlier.action {
                Action::Command(seq, ..) if earlier.action.footprint().overlaps(range) => Some(seq),
                _ => None,
            });
        let members = matches!(entry.action, Action::Members(_)).then_some(members);
        Self { epoch, commands: commands.take(MAX_PREDECESSORS).collect(), members }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.commands.len() <= MAX_PREDECESSORS
    }
}
