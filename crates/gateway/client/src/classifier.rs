//! Recognises the writes that a database waits for.
//!
//! A database waits for its log and not for its pages, and size does not tell them apart: PostgreSQL
//! writes both in units of 8 KiB. A *log* is a sequence of writes of which each continues or rewrites
//! the end of the last, and is issued only after that one was answered. A log with many writes in flight is
//! known instead by their uneven lengths, which a file that is being copied lacks. Writes to a log are urgent. Other
//! small writes are urgent too, unless they are so many that they would delay a log.
//!
//! `journal/urgent-writes.md` has the traces and measurements behind the constants.

use std::time::Duration;

use parvol_types::limits::{KIB, MIB, SECTOR_BYTES, SMALL_WRITE_BYTES, URGENT_WRITE_BYTES};
use parvol_types::{Range, Time, TrafficClass};

use crate::RequestId;

/// How many recent writes are remembered as possible beginnings of a log. With more, random writes
/// would continue one by chance more often.
const CANDIDATES: usize = 512;
/// A sequence is taken for a log once it has advanced this often.
const ADVANCES_TO_CONFIRM: u8 = 3;
/// How far before the end of the last write an append may begin. A log rewrites its last, partly
/// filled block, and these are the block sizes in use.
const LOG_BLOCK_BYTES: [u64; 5] = [0, SECTOR_BYTES, 4 * KIB, 8 * KIB, 16 * KIB];
/// Enough for a log that is striped over eight files, beside pages that pass for one by chance.
const MOST_LOGS: usize = 12;
/// A long flush reaches us as several writes at once, so a log may have a few in a row that did not wait.
const MOST_CONFIDENCE: u8 = 8;
/// A block that is rewritten more often than this without the log advancing is a hot page.
const MOST_REWRITES: u8 = 128;
/// A busy log that goes on in another file does so within this time.
const MOVE_WITHIN: Duration = Duration::from_millis(100);
/// A log does not go back to what it wrote this recently, unless it has been elsewhere for `MOVE_WITHIN`. Neighbouring hot pages do.
const SETTLED_BYTES: u64 = MIB;
/// A log that has not been written for this long needs no protection from other small writes.
const LOG_IDLE_AFTER: Duration = Duration::from_secs(1);
/// Beyond this rate, small writes that belong to no log are pages.
const STRAY_WRITES_PER_SECOND: u64 = 200;
/// Beyond this rate, appends that are not small are a file being copied.
const LONG_APPEND_BYTES_PER_SECOND: u64 = 128 * MIB;
/// The same for appends of uneven lengths, which are less likely to be one.
const UNEVEN_APPEND_BYTES_PER_SECOND: u64 = 256 * MIB;

/// The last write of a sequence.
#[derive(Clone, Copy, Debug)]
struct Tail {
    /// Where the sequence began.
    start: u64,
    end: u64,
    len: u64,
    request: RequestId,
    /// For a candidate, how often it has advanced. For a log, it falls with each write that was unlike a log's.
    confidence: u8,
}

impl Tail {
    /// Whether the next write has another length, and neither can be a full part of a longer write.
    fn is_uneven_with(&self, next: Range) -> bool {
        next.offset == self.end && next.len != self.len && next.len.max(self.len) < URGENT_WRITE_BYTES
    }
}

#[derive(Debug)]
struct Log {
    tail: Tail,
    rewrites: u8,
    written_at: Time,
}

/// Tells whether something has lately happened at more than a given rate.
#[derive(Debug, Default)]
struct RateMeter {
    /// When all that was counted would have been done at that rate.
    caught_up_at: Time,
}

impl RateMeter {
    /// How much may come at once, as time at the rate.
    const BURST: Duration = Duration::from_millis(100);

    /// Counts an amount, and says whether the rate is still kept.
    fn admits(&mut self, now: Time, amount: u64, per_second: u64) -> bool {
        let cost = Duration::from_nanos(amount * 1_000_000_000 / per_second);
        self.caught_up_at = (self.caught_up_at.max(now) + cost).min(now + 2 * Self::BURST);
        self.caught_up_at - now <= Self::BURST
    }
}

/// Gives each of a volume's writes its [`TrafficClass`].
#[derive(Debug)]
pub(crate) struct Classifier {
    /// Each is in the slot that its end hashes to, until another takes that slot.
    candidates: Box<[Option<Tail>; CANDIDATES]>,
    logs: Vec<Log>,
    /// Where the last sequence ended that turned out to be hot pages, and when. No log is believed to begin there for
    /// `LOG_IDLE_AFTER`.
    hot_spot: Option<(u64, Time)>,
    strays: RateMeter,
    long_appends: RateMeter,
}

impl Classifier {
    pub fn new() -> Self {
        Self {
            candidates: Box::new([None; CANDIDATES]),
            logs: Vec::new(),
            hot_spot: None,
            strays: RateMeter::default(),
            long_appends: RateMeter::default(),
        }
    }

    /// Takes the writes in the order of their arrival.
    pub fn classify(
        &mut self,
        now: Time,
        request: RequestId,
        range: Range,
        is_answered: impl Fn(RequestId) -> bool,
    ) -> TrafficClass {
        let is_uneven = self.logs.iter().any(|log| log.tail.is_uneven_with(range));
        let is_append = self.extends_log(now, request, range, &is_answered)
            || self.extends_candidate(now, request, range, &is_answered);
        let is_urgent = match (is_append, range.len <= SMALL_WRITE_BYTES) {
            (true, true) => true,
            (true, false) => {
                let rate =
                    if is_uneven { UNEVEN_APPEND_BYTES_PER_SECOND } else { LONG_APPEND_BYTES_PER_SECOND };
                self.long_appends.admits(now, range.len, rate) && range.len <= URGENT_WRITE_BYTES
            }
            (false, true) => {
                self.strays.admits(now, 1, STRAY_WRITES_PER_SECOND)
                    || self.logs.iter().all(|log| now - log.written_at >= LOG_IDLE_AFTER)
            }
            (false, false) => false,
        };
        if is_urgent { TrafficClass::Urgent } else { TrafficClass::Bulk }
    }

    /// Whether a write would continue or rewrite the end of a log.
    pub fn is_append(&self, range: Range) -> bool {
        self.continued_log(range).is_some()
    }

    fn continued_log(&self, range: Range) -> Option<usize> {
        self.logs.iter().position(|log| ends_within(range).any(|end| end == log.tail.end))
    }

    fn extends_log(
        &mut self,
        now: Time,
        request: RequestId,
        range: Range,
        is_answered: impl Fn(RequestId) -> bool,
    ) -> bool {
        let Some(at) = self.continued_log(range) else {
            let is_just_behind = |log: &Log| {
                let start = log.tail.start.max(log.tail.end.saturating_sub(SETTLED_BYTES));
                (start..log.tail.end).contains(&range.offset) && now - log.written_at < MOVE_WITHIN
            };
            if let Some(at) = self.logs.iter().position(is_just_behind) {
                self.hot_spot = Some((self.logs.swap_remove(at).tail.end, now));
            }
            return false;
        };
        let log = &mut self.logs[at];
        let confidence = if is_answered(log.tail.request) || log.tail.is_uneven_with(range) {
            MOST_CONFIDENCE.min(log.tail.confidence + 1)
        } else {
            log.tail.confidence - 1
        };
        let rewrites = if range.end() == log.tail.end { log.rewrites + 1 } else { 0 };
        *log = Log {
            tail: Tail { end: range.end(), len: range.len, request, confidence, ..log.tail },
            rewrites,
            written_at: now,
        };
        let is_still_log = confidence > 0 && rewrites <= MOST_REWRITES;
        if !is_still_log {
            self.logs.swap_remove(at);
        }
        is_still_log
    }

    /// Remembers a write, and says whether it has made its sequence a log.
    fn extends_candidate(
        &mut self,
        now: Time,
        request: RequestId,
        range: Range,
        is_answered: impl Fn(RequestId) -> bool,
    ) -> bool {
        let earlier =
            ends_within(range).find_map(|end| self.candidates[slot(end)].take_if(|tail| tail.end == end));
        let earlier = earlier.filter(|tail| is_answered(tail.request) || tail.is_uneven_with(range));
        let confidence = match earlier {
            None => 0,
            Some(tail) if range.end() == tail.end => tail.confidence,
            Some(tail) if self.take_moved_log(now, tail.request) => ADVANCES_TO_CONFIRM,
            Some(tail) => tail.confidence + 1,
        };
        let start = earlier.map_or(range.offset, |tail| tail.start);
        let tail = Tail { start, end: range.end(), len: range.len, request, confidence };
        if confidence < ADVANCES_TO_CONFIRM {
            self.candidates[slot(tail.end)] = Some(tail);
            return false;
        }
        let is_near =
            |(spot, at): (u64, Time)| spot.abs_diff(tail.end) < SETTLED_BYTES && now - at < LOG_IDLE_AFTER;
        if self.hot_spot.is_some_and(is_near) {
            return false;
        }
        if self.logs.len() == MOST_LOGS {
            self.logs.sort_unstable_by_key(|log| std::cmp::Reverse(log.written_at));
            self.logs.pop();
        }
        self.logs.push(Log { tail, rewrites: 0, written_at: now });
        true
    }

    /// Whether a well-established log has been silent since this request, which may then have been its first
    /// write to a new file. Each silence explains only one sequence.
    fn take_moved_log(&mut self, now: Time, request: RequestId) -> bool {
        let has_moved = |log: &&mut Log| {
            log.tail.confidence == MOST_CONFIDENCE
                && log.tail.request < request
                && now - log.written_at < MOVE_WITHIN
        };
        self.logs.iter_mut().find(has_moved).map(|log| log.tail.confidence -= 1).is_some()
    }
}

/// Where the last write may have ended, if this one continues or rewrites it.
fn ends_within(range: Range) -> impl Iterator<Item = u64> {
    LOG_BLOCK_BYTES
        .into_iter()
        .filter(move |&bytes| bytes <= range.len)
        .map(move |bytes| range.offset + bytes)
}

/// Fibonacci hashing, since ends are multiples of large powers of two.
fn slot(end: u64) -> usize {
    (end.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CANDIDATES.ilog2())) as usize
}

#[cfg(test)]
mod tests;
