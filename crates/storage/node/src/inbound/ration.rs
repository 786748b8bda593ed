//! How many of the clients' reads and writes one step takes on.
//!
//! A step reads a bounded amount from each connection. A node has hundreds from clients, and a few from each peer, which
//! carry the work that has already begun. So a step that took all that clients offer would starve that work, and last so
//! long that the node seemed dead. The rest waits on the clients' connections, which take turns.
//!
//! A few volumes have no more connections than the peers, and are not rationed. `journal/overload.md` has the measurements.

use parvol_types::limits::{LEAST_STEP_REQUESTS, NODE_COMMANDS, STEP_REQUESTS};
use parvol_types::timing::{HICCUP, OVERDUE};
use parvol_types::{Time, VolumeId};

/// So many volumes are a few.
const FEW_VOLUMES: usize = 4;

#[derive(Default)]
pub(super) struct Ration {
    recent_volumes: [Option<VolumeId>; FEW_VOLUMES],
    /// Until then the node counts as serving more.
    crowded_until: Time,
    /// Whether it has enough commands in progress.
    is_full: bool,
    taken: usize,
    /// The connections that have been put off, in this step and in the last.
    put_off: usize,
    put_off_before: usize,
    /// Since when every step has put some off.
    queued_since: Option<Time>,
}

impl Ration {
    /// Returns whether the queue has stood for longer than a burst would.
    pub fn begin_step(&mut self, now: Time, open_commands: usize) -> bool {
        self.queued_since = self.has_put_off().then(|| self.queued_since.unwrap_or(now));
        (self.is_full, self.taken) = (open_commands >= NODE_COMMANDS, 0);
        self.put_off_before = std::mem::take(&mut self.put_off);
        self.queued_since.is_some_and(|since| now - since >= HICCUP)
    }

    /// Whether a connection may add a request to the `own` that it has just had. One that was not waiting gets its
    /// first unless the node is full, so a log does not queue behind a burst of pages.
    pub fn allows(&mut self, now: Time, own: usize, was_waiting: bool) -> bool {
        let most = if self.is_full { LEAST_STEP_REQUESTS } else { STEP_REQUESTS };
        let allows = self.crowded_until <= now
            || self.taken < most && own < most.div_ceil(self.put_off_before.max(1))
            || own == 0 && !was_waiting && !self.is_full;
        self.put_off += usize::from(!allows);
        allows
    }

    pub fn take(&mut self, now: Time, volume: VolumeId) {
        self.taken += 1;
        if !self.recent_volumes.contains(&Some(volume)) {
            self.recent_volumes.rotate_right(1);
            if self.recent_volumes[0].replace(volume).is_some() {
                self.crowded_until = now + OVERDUE;
            }
        }
    }

    /// Whether the next step must follow at once.
    pub fn has_put_off(&self) -> bool {
        self.put_off > 0
    }
}
