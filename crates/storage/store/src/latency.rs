//! How long the disk takes over an operation apart from the bytes that it has to move.
//!
//! The latency is at most the time of any operation, and at least what remains of that time after the bytes in
//! flight have been allowed for. So a queue that a caller builds up does not raise it.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::KIB;

/// The bytes in flight are allowed for at this speed.
const SLOWEST_BYTES_PER_SECOND: u64 = 64 * KIB;
/// A longer queue never raises the latency, which bounds the error on a disk that is slower still.
const SHORT_QUEUE_BYTES: u64 = 128 * KIB;

#[derive(Default)]
pub struct Latency {
    pub estimate: Duration,
    /// One operation at a time is timed.
    timed: Option<Timed>,
    bytes_in_flight: u64,
}

struct Timed {
    token: u64,
    /// Absent until the store is next told the time.
    started: Option<Time>,
    /// What was in flight when it started, itself included.
    queue_bytes: u64,
    has_ended: bool,
}

impl Latency {
    pub fn started(&mut self, token: u64, bytes: u64) {
        self.bytes_in_flight += bytes;
        let queue_bytes = self.bytes_in_flight;
        self.timed.get_or_insert(Timed { token, started: None, queue_bytes, has_ended: false });
    }

    pub fn ended(&mut self, token: u64, bytes: u64) {
        self.bytes_in_flight -= bytes;
        if let Some(timed) = &mut self.timed {
            timed.has_ended |= timed.token == token;
        }
    }

    pub fn note_time(&mut self, now: Time) {
        if let Some(Timed { started: Some(started), queue_bytes, .. }) =
            self.timed.take_if(|timed| timed.has_ended)
        {
            let took = now - started;
            self.estimate = self.estimate.min(took);
            if queue_bytes <= SHORT_QUEUE_BYTES {
                let transfer = Duration::from_millis(1000 * queue_bytes / SLOWEST_BYTES_PER_SECOND);
                self.estimate = self.estimate.max(took.saturating_sub(transfer));
            }
        }
        if let Some(timed) = &mut self.timed {
            timed.started.get_or_insert(now);
        }
    }
}
