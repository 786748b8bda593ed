//! How long the disk keeps its operations waiting, which tells a stuck disk from a busy one.
//!
//! A write's wait is its age. Reads may queue in any number, so theirs is the time since one last ended.
//! Either starts again while the disk is working through the queue ahead of the operation.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::KIB;

use crate::DiskStats;
use crate::latency::Latency;

/// While other reads end, the wait of the oldest counts for this fraction: a disk may reorder its queue.
const OVERTAKEN_READ_DIVISOR: u32 = 8;

/// Writing this much counts as working through the queue.
const PROGRESS_BYTES: u64 = 512 * KIB;

/// Operations are named by their tokens, which rise in the order of submission. The store is told the
/// time only when it is flushed, so what has happened since is dated by [`Waits::note_time`].
#[derive(Default)]
pub struct Waits {
    /// When each write's wait began, and its length.
    writes: BTreeMap<u64, (Time, u64)>,
    /// The length of each read.
    reads: BTreeMap<u64, u64>,
    has_read_ended: bool,
    /// The operations after this one have moved up in the queue since the last flush.
    progress: Option<u64>,
    /// What has been written since the last progress, and the last of those writes in the queue.
    written: (u64, u64),
    no_read_ended_since: Time,
    /// The oldest read, and since when it has been the oldest.
    oldest_read: Option<(u64, Time)>,
    /// One write at a time is timed, so that a single hang gives a single measurement.
    timed_write: Option<(u64, Time)>,
    last_write_times: [Duration; 2],
    pub latency: Latency,
    pub stats: DiskStats,
    /// When the store was last told the time, and how many reads and writes were then in flight.
    noted: (Time, u32, u32),
}

impl Waits {
    pub fn write_started(&mut self, token: u64, started: Time, bytes: u64) {
        self.writes.insert(token, (started, bytes));
        self.timed_write.get_or_insert((token, started));
        self.latency.started(token, bytes);
    }

    pub fn read_started(&mut self, token: u64, bytes: u64) {
        self.reads.insert(token, bytes);
        self.latency.started(token, bytes);
    }

    pub fn ended(&mut self, token: u64) {
        let progress = if let Some((_, bytes)) = self.writes.remove(&token) {
            self.latency.ended(token, bytes);
            self.stats.writes.note_ended(bytes);
            self.written = (self.written.0 + bytes, self.written.1.max(token));
            (self.written.0 >= PROGRESS_BYTES).then(|| std::mem::take(&mut self.written).1)
        } else {
            if let Some(bytes) = self.reads.remove(&token) {
                self.latency.ended(token, bytes);
                self.stats.reads.note_ended(bytes);
                self.has_read_ended = true;
            }
            Some(token)
        };
        self.progress = self.progress.into_iter().chain(progress).min();
    }

    pub fn note_time(&mut self, now: Time) {
        self.latency.note_time(now);
        let (since, reads, writes) =
            std::mem::replace(&mut self.noted, (now, self.reads.len() as u32, self.writes.len() as u32));
        self.stats.reads.note_time(now - since, reads);
        self.stats.writes.note_time(now - since, writes);
        if let Some((_, started)) = self.timed_write.take_if(|(token, _)| !self.writes.contains_key(token)) {
            self.last_write_times = [self.last_write_times[1], now - started];
        }
        if std::mem::take(&mut self.has_read_ended) || self.oldest_read.is_none() {
            self.no_read_ended_since = now;
        }
        if let Some(token) = self.progress.take() {
            self.writes.range_mut(token..).for_each(|(_, (since, _))| *since = now);
            if let Some((_, since)) = self.oldest_read.as_mut().filter(|(read, _)| token < *read) {
                (*since, self.no_read_ended_since) = (now, now);
            }
        }
        let oldest = self.reads.keys().next().copied();
        if oldest != self.oldest_read.map(|(token, _)| token) {
            self.oldest_read = oldest.map(|token| (token, now));
        }
    }

    /// The longest wait that the disk is to blame for. It is zero while nothing is in flight.
    pub fn longest(&self, now: Time) -> Duration {
        let write = self.writes.values().map(|&(since, _)| now - since).max();
        let read = self
            .oldest_read
            .filter(|_| !self.has_read_ended)
            .map(|(_, since)| (now - self.no_read_ended_since).max((now - since) / OVERTAKEN_READ_DIVISOR));
        write.max(read).unwrap_or_default()
    }

    pub fn oldest_write_bytes(&self) -> u64 {
        self.writes.values().next().map_or(0, |&(_, bytes)| bytes)
    }

    pub fn in_flight(&self) -> usize {
        self.reads.len() + self.writes.len()
    }

    /// A time that two writes in a row have taken.
    pub fn usual(&self) -> Duration {
        self.last_write_times[0].min(self.last_write_times[1])
    }
}
