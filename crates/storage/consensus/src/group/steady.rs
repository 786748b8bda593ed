//! Tells a host when writes are all that has happened to a group.

use parvol_types::trust::LossMarks;
use parvol_types::{Epoch, Index, SnapshotId, Term};

use super::{Group, Role};
use crate::Links;

/// While a group's steady state stays the same, so does all that it reports: its term, trust, marks, members, owner and
/// snapshots, and that every follower is in sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SteadyState {
    term: Term,
    is_leader: bool,
    marks: LossMarks,
    epoch: Epoch,
    members: Index,
    /// How many there are, and the last that was deleted.
    snapshots: (usize, SnapshotId),
}

impl Group {
    /// Absent while anything but commands is under way, or a member needs attention.
    pub fn steady_state(&self, links: &impl Links) -> Option<SteadyState> {
        let is_steady = match &self.role {
            Role::Leader(leader) => {
                self.is_serving()
                    && self.owner_question().is_none()
                    && leader.followers.iter().all(|peer| peer.is_in_sync(links, self.log.base))
            }
            Role::Follower(_) => true,
            Role::Candidate(_) => false,
        };
        let state = &self.chunk_state;
        (is_steady && !self.untrusted && self.log.has_only_commands()).then(|| SteadyState {
            term: self.term,
            is_leader: self.is_leader(),
            marks: self.marks(),
            epoch: state.epoch,
            members: state.members.index,
            snapshots: (state.snapshots.held.len(), state.snapshots.last_deleted),
        })
    }
}
