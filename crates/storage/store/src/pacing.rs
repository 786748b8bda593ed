//! Decides when bulk goes to the disk while log appends are arriving.
//!
//! An append waits for whatever the disk was given before it. If the log is regular, bulk is written in the *pause*
//! after an append, and held when the next is near. Otherwise a batch is written in *portions*, each after the last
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
/// How many appends, and how many batches of pages, a forecast goes by.
const SAMPLES: usize = 16;

/// How a write queue may give bulk to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Held,
    /// One batch at a time, in portions.
    Portions,
    /// One whole batch at a time.
    Batches,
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

    /// The least and the greatest, without two outliers at each end.
    fn usual_range(&self) -> [Duration; 2] {
        let mut sorted = self.values;
        sorted.sort_unstable();
        [sorted[2], sorted[SAMPLES - 3]]
    }
}

#[derive(Default)]
pub struct Pacing {
    now: Time,
    appends_in_flight: usize,
    /// Whether bulk may start in this turn of the event loop whatever the log does.
    is_open: bool,
    /// When the disk last got an append while it had none, and when it last finished all that it had.
    started: Time,
    ended: Time,
    /// From one such start to the next, and from an end to the next start.
    periods: Samples,
    pauses: Samples,
    /// What a batch that started in a pause took.
    batch_times: Samples,
    /// Bulk that starts between these times would be in the way of the next append.
    forecast: Option<[Time; 2]>,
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
            self.periods.add(self.now - self.started);
            self.pauses.add(self.now - self.ended);
            self.started = self.now;
        }
        self.appends_in_flight += 1;
    }

    pub fn append_ended(&mut self, started: Time) {
        self.appends_in_flight -= 1;
        // So a stream of appends cannot starve bulk.
        self.open();
        let is_fast = self.now - started < FAST_APPEND;
        self.slow_appends_left = if is_fast { SAMPLES } else { self.slow_appends_left.saturating_sub(1) };
        if self.slow_appends_left > 0 {
            let [_, pause] = self.pauses.usual_range();
            self.portions_until = self.now + (pause * SILENT_PAUSES).clamp(TICK, APPENDS_CONTINUE);
        }
        self.forecast = None;
        if self.appends_in_flight == 0 {
            self.ended = self.now;
            self.forecast = self.make_forecast();
        }
    }

    pub fn paced_batch_ended(&mut self, started: Time) {
        self.batch_times.add(self.now - started);
    }

    /// A log that follows a clock has a regular period, and one that follows its last answer a regular pause.
    fn make_forecast(&self) -> Option<[Time; 2]> {
        let (periods, pauses) = (self.periods.usual_range(), self.pauses.usual_range());
        let [earliest, latest] = std::cmp::min_by_key(
            periods.map(|period| self.started + period),
            pauses.map(|pause| self.ended + pause),
            |&[earliest, latest]| latest - earliest,
        );
        let is_regular = latest - earliest < periods[0] / 2 && periods[1] < APPENDS_CONTINUE;
        let has_pauses = pauses[1] > periods[1] / 2;
        (is_regular && has_pauses).then(|| {
            let [_, batch_time] = self.batch_times.usual_range();
            let spare = (earliest - self.now).saturating_sub(batch_time);
            [self.now + spare, latest + batch_time.min(periods[0] / 2)]
        })
    }

    /// Holds nothing until the turn ends.
    pub fn open(&mut self) {
        self.is_open = true;
    }

    pub fn end_turn(&mut self) {
        self.is_open = false;
    }

    /// A burst of more than `most_paced_bytes` gets the disk's whole depth, since the database may be waiting for it.
    /// Just after an append it takes more, because the next is likely to follow at once. One that is held up by a burst
    /// lets the next burst gather, and the two would go on causing each other.
    pub fn pace(&self, burst_bytes: u64, most_paced_bytes: u64) -> Pace {
        let factor = if self.now < self.ended + TICK { PORTIONS_OF_BACKLOG } else { 1 };
        let (is_behind, has_portions) = (burst_bytes > most_paced_bytes, self.now < self.portions_until);
        match self.forecast {
            _ if self.appends_in_flight > 0 && !self.is_open => Pace::Held,
            _ if is_behind && has_portions && burst_bytes <= factor * most_paced_bytes => Pace::Portions,
            _ if self.held_until().is_some() => Pace::Held,
            _ if is_behind => Pace::Free,
            Some([_, overdue]) if self.now < overdue => Pace::Batches,
            _ if has_portions => Pace::Portions,
            _ => Pace::Free,
        }
    }

    /// When bulk stops waiting for an append that has yet to come.
    pub fn held_until(&self) -> Option<Time> {
        let [near, overdue] = self.forecast.filter(|_| !self.is_open)?;
        (near..overdue).contains(&self.now).then_some(overdue)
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
