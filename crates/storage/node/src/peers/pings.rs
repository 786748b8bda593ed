//! When a peer is pinged, and when it is given up on.
//!
//! It is pinged often only while the two talk so much that pings cost little beside it, or when something waits
//! for its answer; `journal/pings.md` says why.

use std::time::Duration;

use parvol_types::Time;

const BUSY_PING: Duration = Duration::from_millis(50);
pub(super) const IDLE_PING: Duration = Duration::from_secs(2);
/// Each message warms a link by this much, and time cools it: heat builds above 200 messages a second.
const MESSAGE_HEAT: Duration = Duration::from_millis(5);
const HOT: Duration = Duration::from_millis(250);
/// It leaves a busy link hot for a second after the peer's silence has stopped the traffic.
const HOTTEST: Duration = Duration::from_millis(1250);
/// After this long without an answer, TCP has backed off so far that a new connection is quicker.
const HANG_UP_AFTER: Duration = Duration::from_secs(2);
const FIRST_REDIAL: Duration = Duration::from_millis(10);
const LAST_REDIAL: Duration = Duration::from_secs(2);

pub(super) struct PingSchedule {
    /// When the unanswered ping left.
    asked: Option<Time>,
    next_ping: Time,
    /// When the link's heat will have gone.
    cold_at: Time,
    redial_after: Duration,
}

impl PingSchedule {
    pub fn new(now: Time) -> Self {
        Self { asked: None, next_ping: now, cold_at: now, redial_after: FIRST_REDIAL }
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.asked
    }

    /// When to send a ping, to take the peer for silent, or to hang up on one that is.
    pub fn due(&self, timeout: Duration, is_reachable: bool) -> Time {
        match self.asked {
            None => self.next_ping,
            Some(asked) if is_reachable => asked + timeout,
            Some(asked) => asked + hang_up_after(timeout),
        }
    }

    /// Has the next ping leave at once, unless one is unanswered. Returns whether that is sooner than was planned.
    pub fn hurry(&mut self, now: Time) -> bool {
        let is_sooner = self.asked.is_none() && self.next_ping > now;
        if is_sooner {
            self.next_ping = now;
        }
        is_sooner
    }

    /// A message is sent to the peer. Returns whether the next ping is now due sooner.
    pub fn note_message(&mut self, needs_news: bool, now: Time) -> bool {
        self.cold_at = (self.cold_at.max(now) + MESSAGE_HEAT).min(now + HOTTEST);
        (self.is_hot(now) || needs_news) && self.need_news(now)
    }

    /// Something waits for the peer. Returns the same.
    pub fn need_news(&mut self, now: Time) -> bool {
        let is_sooner = self.next_ping > now + BUSY_PING;
        if is_sooner {
            self.next_ping = on_the_beat(now, BUSY_PING);
        }
        is_sooner
    }

    pub fn on_ping_sent(&mut self, now: Time) {
        self.asked = Some(now);
    }

    pub fn on_pong(&mut self, needs_news: bool, now: Time) {
        (self.asked, self.redial_after) = (None, FIRST_REDIAL);
        self.next_ping = on_the_beat(now, if self.is_hot(now) || needs_news { BUSY_PING } else { IDLE_PING });
    }

    /// Gives an unanswered ping its whole time again.
    pub fn restart_wait(&mut self, now: Time) {
        self.asked = self.asked.map(|_| now);
    }

    pub fn on_hang_up(&mut self, now: Time) {
        let waited = self.asked.take().map_or(Duration::ZERO, |asked| now - asked);
        self.next_ping = now + self.redial_after.saturating_sub(waited);
        self.redial_after = (self.redial_after * 2).min(LAST_REDIAL);
    }

    pub fn redial_now(&mut self, now: Time) {
        (self.next_ping, self.redial_after) = (now, FIRST_REDIAL);
    }

    fn is_hot(&self, now: Time) -> bool {
        self.cold_at >= now + HOT
    }
}

/// How long a ping may be unanswered before all connections to the peer are closed.
pub(super) fn hang_up_after(peer_timeout: Duration) -> Duration {
    HANG_UP_AFTER.max(peer_timeout)
}

/// The next multiple of `period`, so that one wake-up serves all peers.
fn on_the_beat(now: Time, period: Duration) -> Time {
    Time { nanos: (now.nanos + 1).next_multiple_of(period.as_nanos() as u64) }
}
