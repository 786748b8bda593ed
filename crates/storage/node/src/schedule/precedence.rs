//! Lets an urgent write's round trip to its witnesses pass the pages on the node's one thread.
//!
//! What each of that trip's messages causes would leave only at the end of a long step. So a step that has news for an
//! urgent write *defers* the pages to the next: it leaves their connections unread, and advances only the groups that have
//! the news. `journal/wait-for-witnesses.md` has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_types::timing::POLL;
use parvol_types::{ChunkId, Time};

/// Steps in a row defer pages for this long at most.
const LONGEST: Duration = Duration::from_micros(300);
/// Deferring runs up a debt of this many times its length, so pages keep the loop for the rest of the time.
const DEBT_FACTOR: u32 = 2;
/// It goes on under this much debt, since appends come unevenly.
const CREDIT: Duration = POLL;

#[derive(Default)]
pub(crate) struct Precedence {
    now: Time,
    /// The groups that this step has news for.
    news: BTreeSet<ChunkId>,
    /// Whether this step has deferred anything, and since when every step has.
    has_deferred: bool,
    deferring_since: Time,
    /// When the debt will have gone.
    repaid_at: Time,
}

impl Precedence {
    pub fn begin_step(&mut self, now: Time) {
        let last = std::mem::replace(&mut self.now, now);
        if std::mem::take(&mut self.has_deferred) {
            self.repaid_at = self.repaid_at.max(last) + (now - last).min(LONGEST) * DEBT_FACTOR;
        } else {
            self.deferring_since = now;
        }
        self.news.clear();
    }

    /// An urgent entry of this group is announced or echoed, or has its witnesses.
    pub fn note_news(&mut self, chunk: ChunkId) {
        self.news.insert(chunk);
    }

    pub fn has_news_for(&self, chunk: ChunkId) -> bool {
        self.news.contains(&chunk)
    }

    /// Whether the caller must leave some work for pages to the next step.
    pub fn defer(&mut self) -> bool {
        let defers = !self.news.is_empty()
            && self.now - self.deferring_since < LONGEST
            && self.repaid_at - self.now < CREDIT;
        self.has_deferred |= defers;
        defers
    }

    /// The next step follows at once if this one has deferred anything.
    pub fn deadline(&self) -> Option<Time> {
        self.has_deferred.then_some(self.now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(10);
    const STEPS: u32 = 100_000;

    /// One step in so many has news. Returns in how many pages are deferred, and in how many in a row.
    fn deferrals(period: u32) -> (u32, u32) {
        let (mut precedence, mut all, mut in_a_row, mut most) = (Precedence::default(), 0, 0, 0);
        for step in 0..STEPS {
            precedence.begin_step(Time::default() + step * STEP);
            if step % period == 0 {
                precedence.note_news(ChunkId::default());
            }
            let defers = precedence.defer();
            assert_eq!(defers, precedence.deadline().is_some());
            in_a_row = if defers { in_a_row + 1 } else { 0 };
            (all, most) = (all + u32::from(defers), most.max(in_a_row));
        }
        (all, most)
    }

    #[test]
    fn all_news_of_one_log_passes_the_pages() {
        assert_eq!(deferrals(25), (STEPS / 25, 1));
    }

    #[test]
    fn many_logs_leave_pages_half_of_the_time() {
        let (all, in_a_row) = deferrals(1);
        assert!(all < STEPS * 51 / 100 && in_a_row * STEP <= LONGEST, "{all} steps, and {in_a_row} in a row");
    }
}
