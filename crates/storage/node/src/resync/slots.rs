//! Keeps the resyncs that a node sends few.

use parvol_types::Time;
use parvol_types::limits::NODE_COPIES;

#[derive(Default)]
pub(crate) struct ResyncSlots {
    /// The passes that are under way and not paused.
    active_passes: usize,
    progressing_until: Time,
}

impl ResyncSlots {
    pub fn has_vacancy(&self) -> bool {
        self.active_passes < NODE_COPIES
    }

    pub fn active_passes(&self) -> usize {
        self.active_passes
    }

    /// A pass has begun, ended, paused or gone on.
    pub fn note_activity(&mut self, was_active: bool, is_active: bool) {
        self.active_passes = self.active_passes + usize::from(is_active) - usize::from(was_active);
    }

    /// Until then, some resync from this node counts as making progress.
    pub fn progressing_until(&self) -> Time {
        self.progressing_until
    }

    pub fn note_progress(&mut self, until: Time) {
        self.progressing_until = until;
    }
}
