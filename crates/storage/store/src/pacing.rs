//! Decides when bulk goes to the disk while log appends are arriving.
//!
//! An append waits for whatever the disk was given before it. So a batch is written in *portions*, each after the last
//! has ended, and one sync follows them all. `journal/pacing-bursts.md` has the measurements.

use std::time::Duration;

use bytes::Bytes;
use parvol_types::Time;
use parvol_types::timing::TICK;

use crate::layout::blocks_for;

/// An operation takes a disk about as long as this many blocks.
const OPERATION_COST: u64 = 4;
/// The shortest portion costs this much: five pages in a row, or three that are scattered.
const PORTION_COST: u64 = 24;
/// A portion is at least the backlog divided by this.
const PORTIONS_OF_BACKLOG: u64 = 3;
/// A disk that never finishes an append sooner than this would spend most of its time idle between
/// portions, and its appends would gain little.
const FAST_APPEND: Duration = Duration::from_micros(400);
/// A log has stopped if it is silent for this many of its longer pauses.
const SILENT_PAUSES: u32 = 3;
/// No append is expected later than this after the last.
const APPENDS_CONTINUE: Duration = Duration::from_millis(20);
/// How many appends it goes by.
const SAMPLES: usize = 16;

/// How a write queue may give bulk to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Held,
    /// One batch at a time, in portions.
    Portions,
    Free,
}

/// The last few values of a duration.
#[derive(Default)]
struct Samples {
    values: [Duration; SAMPLES],
    next: usize,
}

impl Samples {
    fn add(&mut self, value: Duration) {
        self.values[self.next] = value;
        self.next = (self.next + 1) % SAMPLES;
    }

    /// The greatest, without two outliers.
    fn high(&self) -> Duration {
        let mut sorted = self.values;
        sorted.sort_unstable();
        sorted[SAMPLES - 3]
    }
}

#[derive(Default)]
pub struct Pacing {
    now: Time,
    appends_in_flight: usize,
    /// Whether bulk may start in this turn of the event loop whatever the log does.
    is_open: bool,
    /// When the disk last finished an append.
    ended: Time,
    /// How long it was without any.
    pauses: Samples,
    /// After this many more slow appends in a row, the disk counts as slow. A few may only have met bulk.
    slow_appends_left: usize,
    portions_until: Time,
}

impl Pacing {
    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    pub fn append_started(&mut self) {
        if self.appends_in_flight == 0 {
            self.pauses.add(self.now - self.ended);
        }
        self.appends_in_flight += 1;
    }

    pub fn append_ended(&mut self, started: Time) {
        self.appends_in_flight -= 1;
        self.ended = self.now;
        // So a stream of appends cannot starve bulk.
        self.is_open = true;
        let is_fast = self.now - started < FAST_APPEND;
        self.slow_appends_left = if is_fast { SAMPLES } else { self.slow_appends_left.saturating_sub(1) };
        if self.slow_appends_left > 0 {
            self.portions_until =
                self.now + (self.pauses.high() * SILENT_PAUSES).clamp(TICK, APPENDS_CONTINUE);
        }
    }

    pub fn end_turn(&mut self) {
        self.is_open = false;
    }

    /// A burst of more than `most_paced_bytes` gets the disk's whole depth, since the database may be waiting for it.
    /// Just after an append it takes more, because the next is likely to follow at once. One that is held up by a burst
    /// lets the next burst gather, and the two would go on causing each other.
    pub fn pace(&self, burst_bytes: u64, most_paced_bytes: u64) -> Pace {
        let factor = if self.now < self.ended + TICK { PORTIONS_OF_BACKLOG } else { 1 };
        if self.appends_in_flight > 0 && !self.is_open {
            Pace::Held
        } else if self.now < self.portions_until && burst_bytes <= factor * most_paced_bytes {
            Pace::Portions
        } else {
            Pace::Free
        }
    }
}

/// How many of `parts`, each with its block, make the next portion. Portions grow with the write queue's backlog,
/// however scattered that is, so that it seldom falls behind and has to write everything at once.
pub fn portion_len(parts: &[(u32, Bytes)], backlog_bytes: u64) -> usize {
    let least_blocks = blocks_for(backlog_bytes) / PORTIONS_OF_BACKLOG;
    let (mut blocks, mut operations, mut end) = (0, 0, None);
    let fitting = parts.iter().take_while(|(block, bytes)| {
        let fits = blocks < least_blocks || blocks + operations * OPERATION_COST < PORTION_COST;
        let (block, len) = (u64::from(*block), blocks_for(bytes.len() as u64));
        blocks += len;
        operations += u64::from(end.replace(block + len) != Some(block));
        fits
    });
    fitting.count()
}
