//! Whether a gateway polls while it has no request in progress.
//!
//! An answer is sure to come soon, so polling for it saves a wake-up at a bounded cost. The next request may not, and the
//! core is the database's. So the gateway polls for that only if requests have lately followed soon after the last answer,
//! as they do when the database waits for its volume. `journal/polling.md` has the measurements.

use std::time::Duration;

use parvol_io::Polling;
use parvol_types::Time;

/// About ten wake-ups.
const SHORT_PAUSE: Duration = Duration::from_micros(400);
/// Half of this many pauses of the other kind change its mind.
const MOST_SCORE: u8 = 16;

#[derive(Default)]
pub(crate) struct IdlePolling {
    idle_since: Option<Time>,
    /// Rises with each short pause, and falls with each long one.
    score: u8,
}

impl IdlePolling {
    /// To be called before each wait.
    pub fn policy(&mut self, now: Time, is_idle: bool) -> Polling {
        if is_idle {
            self.idle_since.get_or_insert(now);
        } else if let Some(since) = self.idle_since.take() {
            let change = if now - since <= SHORT_PAUSE { 1 } else { -1 };
            self.score = self.score.saturating_add_signed(change).min(MOST_SCORE);
        }
        if is_idle && self.score < MOST_SCORE / 2 { Polling::Never } else { Polling::Adaptive }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_polls_for_every_answer_and_only_for_requests_that_have_lately_come_soon() {
        let (mut it, mut now) = (IdlePolling::default(), Time::default());
        let mut polled_pauses = |micros| {
            let polls = |_: &u32| {
                let policy = it.policy(now, true);
                now = now + Duration::from_micros(micros);
                assert_eq!(it.policy(now, false), Polling::Adaptive);
                policy == Polling::Adaptive
            };
            (0..100).filter(polls).count()
        };
        assert_eq!([700, 100, 100, 700, 700].map(&mut polled_pauses), [0, 92, 100, 9, 0]);
    }
}
