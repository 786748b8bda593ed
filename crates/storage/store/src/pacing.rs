//! Keeps the disk's queue short while log appends are arriving.
//!
//! An append waits for whatever the disk was given before it. So a batch of pages is then written in
//! *portions*, each after the last has ended, and one sync follows them all.

use std::time::Duration;

use bytes::Bytes;
use parvol_types::Time;

use crate::layout::blocks_for;

/// An operation takes a disk about as long as this many blocks.
const OPERATION_COST: u64 = 4;
/// A portion ends once it costs this much: five pages in a row, or three that are scattered.
const PORTION_COST: u64 = 24;
/// A disk that never finishes an append sooner than this would spend most of its time idle between
/// portions, and its appends would gain little.
const FAST_APPEND: Duration = Duration::from_micros(400);
/// For this long after a fast append, another is expected.
const APPENDS_CONTINUE: Duration = Duration::from_millis(20);
/// With more batches than this waiting, portions are too slow for the load, and batches go whole.
const MOST_WAITING_BATCHES: usize = 2;

#[derive(Default)]
pub struct Pacing {
    until: Time,
}

impl Pacing {
    pub fn append_ended(&mut self, started: Time, now: Time) {
        if now - started < FAST_APPEND {
            self.until = now + APPENDS_CONTINUE;
        }
    }

    /// Whether pages go in portions, and one batch at a time.
    pub fn applies(&self, waiting_batches: usize, now: Time) -> bool {
        now < self.until && waiting_batches <= MOST_WAITING_BATCHES
    }
}

/// How many of `parts`, each with its block, make the next portion.
pub fn portion_len(parts: &[(u32, Bytes)]) -> usize {
    let (mut cost, mut end) = (0, None);
    let fitting = parts.iter().take_while(|(block, bytes)| {
        let (fits, block, blocks) = (cost < PORTION_COST, u64::from(*block), blocks_for(bytes.len() as u64));
        cost += blocks + if end == Some(block) { 0 } else { OPERATION_COST };
        end = Some(block + blocks);
        fits
    });
    fitting.count()
}
