//! Paces what follows a first pass: the later passes, and then a learner's entries from the log.
//!
//! At full speed they would come as a burst of up to the log's length, and at the background pace alone they might never
//! catch up. So each write to the chunk earns credit for twice its length, and only what exceeds that waits for the pace.

use parvol_consensus::Group;
use parvol_types::limits::COPY_WINDOW_BYTES;
use parvol_types::{NodeId, ReplicaId, Time};

use crate::schedule::{BackgroundPace, BackgroundWork};

/// A leader's followers that have had a pass, and have not caught up since.
#[derive(Default)]
pub(crate) struct CatchUp(Vec<Follower>);

struct Follower {
    id: ReplicaId,
    is_learner: bool,
    credit_bytes: i64,
}

impl CatchUp {
    pub(super) fn begin(&mut self, id: ReplicaId, group: &Group) {
        self.0.retain(|it| it.id.node != id.node);
        self.0.push(Follower { id, is_learner: !group.latest_members().has_voter(id), credit_bytes: 0 });
    }

    pub(super) fn update(&mut self, group: &Group, is_behind: impl Fn(ReplicaId) -> bool) {
        self.0.retain(|it| is_behind(it.id));
        self.0.iter_mut().for_each(|it| it.is_learner = !group.latest_members().has_voter(it.id));
    }

    pub(super) fn note_write(&mut self, bytes: u64) {
        for follower in &mut self.0 {
            follower.credit_bytes = follower.credit_bytes.min(COPY_WINDOW_BYTES as i64) + 2 * bytes as i64;
        }
    }

    /// When a node may be sent more of its resync.
    pub(super) fn due(&self, pace: &BackgroundPace, to: NodeId) -> Time {
        let has_credit = self.0.iter().any(|it| it.id.node == to && it.credit_bytes > 0);
        if has_credit { Time::default() } else { pace.due(BackgroundWork::Send) }
    }

    pub(super) fn pay(&mut self, pace: &mut BackgroundPace, to: NodeId, bytes: u64, now: Time) {
        match self.0.iter_mut().find(|it| it.id.node == to && it.credit_bytes > 0) {
            Some(follower) => follower.credit_bytes -= bytes as i64,
            None => pace.pay(BackgroundWork::Send, bytes, now),
        }
    }

    /// Whether an entry may be sent now. A voter's never waits, since a commit may need it.
    pub fn admit_entry(&mut self, pace: &mut BackgroundPace, to: NodeId, bytes: u64, now: Time) -> bool {
        if bytes == 0 || !self.0.iter().any(|it| it.id.node == to && it.is_learner) {
            return true;
        }
        let is_due = self.due(pace, to) <= now;
        if is_due {
            self.pay(pace, to, bytes, now);
        }
        is_due
    }
}
