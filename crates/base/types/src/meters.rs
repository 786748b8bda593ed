//! What nodes and gateways measure of themselves, since they started. Only the reports of health use it.
//!
//! Every duration is a difference of times that the event loop was told anyway.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Histogram;

/// A node's measurements, beside its counters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMeters {
    /// How long it has run.
    pub uptime: Duration,
    /// From a leader's taking a command to its answer.
    pub writes: Histogram,
    /// The same for reads.
    pub reads: Histogram,
    /// Its store's.
    pub store: StoreMeters,
}

/// A store's measurements.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreMeters {
    /// From the start of a batch's write until it is durable.
    pub syncs: Histogram,
    /// The payload that it has written, and both copies of each page of its index.
    pub written_bytes: u64,
    /// The part of that which compaction moved.
    pub compacted_bytes: u64,
    /// The present size of its file.
    pub file_bytes: u64,
    /// The space that partly overwritten pieces pin and do not use, at present.
    pub waste_bytes: u64,
    /// How many pages of its index it has read because they were not in memory.
    pub index_reads: u64,
    /// How many pages of its index it has written. The two copies of a page count as one.
    pub index_writes: u64,
}

/// An attachment's measurements.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeMeters {
    /// From taking a write, a trim or a zeroing to its success.
    pub writes: Histogram,
    /// The same for reads.
    pub reads: Histogram,
    /// The data of those writes.
    pub write_bytes: u64,
    /// The data of those reads.
    pub read_bytes: u64,
    /// Those of the writes that were urgent, as a database's log appends are.
    pub urgent_writes: Histogram,
    /// Their data.
    pub urgent_write_bytes: u64,
    /// Requests that were taken, and then failed or timed out.
    pub failures: u64,
    /// The requests in progress at present.
    pub in_flight: u64,
    /// How long the oldest of them has waited, or the oldest of the gateway's own fences and health
    /// checks. A stall shows here long before it does in a histogram.
    pub oldest_wait: Duration,
}
