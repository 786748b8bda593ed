//! What the node counts and times for its reports.

use std::time::Duration;

use parvol_types::control::NodeCounters;
use parvol_types::meters::NodeMeters;
use parvol_types::{Histogram, Time};

use crate::context::Store;

#[derive(Default)]
pub(crate) struct Meters {
    pub counters: NodeCounters,
    pub started: Time,
    write_times: Histogram,
    read_times: Histogram,
}

impl Meters {
    pub fn new(now: Time) -> Self {
        Self { started: now, ..Self::default() }
    }

    pub fn record_write(&mut self, latency: Duration) {
        self.counters.writes += 1;
        self.write_times.record(latency);
    }

    pub fn record_read(&mut self, latency: Duration) {
        self.counters.reads += 1;
        self.read_times.record(latency);
    }

    /// A replica here has won an election, and has filled or skipped this many holes in its log.
    pub fn record_election(&mut self, filled: u64, skipped: u64) {
        self.counters.elections += 1;
        self.counters.elections_with_holes += u64::from(filled + skipped > 0);
        self.counters.holes_filled += filled;
        self.counters.holes_skipped += skipped;
    }

    pub fn report(&self, store: &Store, now: Time) -> NodeMeters {
        NodeMeters {
            uptime: now - self.started,
            writes: self.write_times.clone(),
            reads: self.read_times.clone(),
            store: store.meters(),
        }
    }
}
