//! When a peer is pinged, and when it is given up on.
//!
//! It is pinged often only while the two talk so much that pings cost little beside it, or when something waits
//! for its answer; `journal/pings.md` says why. Of many busy links only those to the node's *neighbours* are pinged on
//! every beat, since a few suffice for it to compare itself (`journal/cost-of-peers.md`).

use std::time::Duration;

use parvol_types::Time;
use parvol_types::timing::{BEAT, Backoff, HANG_UP, HICCUP, IDLE_PING, OVERDUE, POLL, SILENCE};

pub(super) struct PingSchedule {
    /// Whether the peer is one of the few whose ids come just before or after this node's.
    pub is_neighbour: bool,
    /// When the unanswered ping left.
    asked: Option<Time>,
    next_ping: Time,
    /// When the link's heat will have gone. Each message warms it and time cools it, so heat builds above 200 messages
    /// a second. A busy link stays hot for a second after the peer's silence has stopped the traffic.
    cold_at: Time,
    /// Until then it is pinged on every beat for a comparison.
    watched_until: Time,
    /// How often the connection has been given up since the last pong.
    hang_ups: u32,
    /// Whether the last connection has had a pong, or has ended without one.
    has_been_tried: bool,
}

impl PingSchedule {
    pub fn new(now: Time) -> Self {
        Self {
            is_neighbour: true,
            asked: None,
            next_ping: now,
            cold_at: now,
            watched_until: now,
            hang_ups: 0,
            has_been_tried: false,
        }
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.asked
    }

    pub fn has_been_tried(&self) -> bool {
        self.has_been_tried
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
        self.cold_at = (self.cold_at.max(now) + POLL).min(now + SILENCE + OVERDUE);
        needs_news && self.need_news(now) || self.is_hot(now) && self.ping_within(self.period(now), now)
    }

    /// Something waits for the peer. Returns the same.
    pub fn need_news(&mut self, now: Time) -> bool {
        self.ping_within(BEAT, now)
    }

    fn period(&self, now: Time) -> Duration {
        if self.is_watched(now) {
            BEAT
        } else if self.is_hot(now) {
            HICCUP
        } else {
            IDLE_PING
        }
    }

    fn ping_within(&mut self, period: Duration, now: Time) -> bool {
        let is_sooner = self.next_ping > now + period;
        if is_sooner {
            self.next_ping = on_the_beat(now, period);
        }
        is_sooner
    }

    pub fn on_ping_sent(&mut self, now: Time) {
        self.asked = Some(now);
    }

    pub fn on_pong(&mut self, needs_news: bool, now: Time) {
        (self.asked, self.hang_ups, self.has_been_tried) = (None, 0, true);
        self.next_ping = on_the_beat(now, if needs_news { BEAT } else { self.period(now) });
    }

    /// Gives an unanswered ping its whole time again.
    pub fn restart_wait(&mut self, now: Time) {
        self.asked = self.asked.map(|_| now);
    }

    pub fn on_hang_up(&mut self, now: Time) {
        let waited = self.asked.take().map_or(Duration::ZERO, |asked| now - asked);
        let redial = Backoff { first: 2 * POLL, longest: IDLE_PING };
        self.next_ping = now + redial.after(self.hang_ups).saturating_sub(waited);
        // A connection that used to work says nothing of whether the next will.
        self.has_been_tried = self.hang_ups > 0 || !self.has_been_tried;
        self.hang_ups = self.hang_ups.saturating_add(1);
    }

    pub fn redial_now(&mut self, now: Time) {
        (self.next_ping, self.hang_ups, self.has_been_tried) = (now, 0, false);
    }

    /// Returns whether the next ping is now due sooner.
    pub fn watch(&mut self, now: Time) -> bool {
        self.watched_until = now + OVERDUE;
        self.need_news(now)
    }

    /// Whether it is pinged on every beat.
    pub fn is_watched(&self, now: Time) -> bool {
        self.is_neighbour && self.is_hot(now) || now < self.watched_until
    }

    /// When the unanswered ping should have left.
    pub fn due_since(&self) -> Option<Time> {
        self.asked.map(|asked| asked.min(self.next_ping))
    }

    pub fn is_hot(&self, now: Time) -> bool {
        self.cold_at >= now + SILENCE
    }
}

/// How long a ping may be unanswered before all connections to the peer are closed.
pub(super) fn hang_up_after(peer_timeout: Duration) -> Duration {
    HANG_UP.max(peer_timeout)
}

/// The next multiple of `period`, so that one wake-up serves all peers.
fn on_the_beat(now: Time, period: Duration) -> Time {
    Time { nanos: (now.nanos + 1).next_multiple_of(period.as_nanos() as u64) }
}
