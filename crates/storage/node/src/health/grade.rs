//! How well a node works, and how long it must have done so before it is trusted to lead.

use parvol_types::Time;
use parvol_types::timing::Backoff;

/// How well a node works, compared with its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grade {
    /// A new peer is believed to be good, so that nothing waits for a first ping.
    #[default]
    Good,
    /// It gets its work done, and others would do it much sooner. It votes and follows, and should not lead.
    Slow,
    /// It answers pings, and gets no work done. Groups do without it if they can.
    Stuck,
    /// It does not answer.
    Down,
}

/// Makes a fault count for a while after its last sign, and twice as long after each relapse. So a fault that comes
/// and goes moves leaderships ever more rarely.
#[derive(Clone, Copy, Default)]
pub(crate) struct HoldDown {
    ends: Option<Time>,
    relapses: u32,
}

impl HoldDown {
    pub fn note_fault(&mut self, lengths: Backoff, now: Time) {
        if let Some(ended) = self.ends.filter(|&ends| ends <= now) {
            let is_relapse = now - ended < 4 * lengths.longest;
            self.relapses = if is_relapse { self.relapses.saturating_add(1) } else { 0 };
        }
        self.ends = Some(now + lengths.after(self.relapses));
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.ends.is_some_and(|ends| now < ends)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use parvol_types::timing::HOLD_DOWN;

    use super::*;

    #[test]
    fn only_a_relapse_doubles_the_hold_down_and_a_long_calm_resets_it() {
        let mut hold_down = HoldDown::default();
        let lengths = [0, 1, 10, 20, 30, 50, 90, 300].map(|second| {
            let now = Time::default() + Duration::from_secs(second);
            hold_down.note_fault(HOLD_DOWN, now);
            (hold_down.ends.unwrap() - now).as_secs()
        });
        assert_eq!(lengths, [2, 2, 4, 8, 16, 32, 32, 2]);
    }
}
