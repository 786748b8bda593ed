//! How late a peer's pongs are. That covers the network, and the processes at both of its ends.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::timing::HICCUP;

use super::window::Window;

/// A period counts its longest round trip, since a process that stutters answers most pings at once.
#[derive(Default)]
pub(crate) struct LinkEstimate {
    window: Window<Duration>,
    longest: Duration,
    last_pong: Time,
}

impl LinkEstimate {
    /// The trip counts from when the ping was `due`, so a node that is held up sees its own links as late.
    pub fn on_pong(&mut self, due: Time, now: Time) {
        if due - std::mem::replace(&mut self.last_pong, now) > HICCUP {
            (self.window, self.longest) = (Window::new(due), Duration::ZERO);
        }
        self.longest = self.longest.max(now - due);
        if self.window.close_if_due(self.longest, now) {
            self.longest = Duration::ZERO;
        }
    }

    /// A round trip that every period has reached. It is zero unless the link has been pinged on every beat.
    pub fn persistent_delay(&self, now: Time) -> Duration {
        self.window.full(now).and_then(Iterator::min).unwrap_or_default()
    }

    /// The longest of the recent periods' round trips but one.
    pub fn usual_delay(&self, now: Time) -> Option<Duration> {
        let two_longest =
            |(first, second): (Option<_>, Option<_>), it| (first.max(it), second.max(first.min(it)));
        self.window.recent(now).map(Some).fold((None, None), two_longest).1
    }
}
