//! How much each flow may have waiting for the disk.
//!
//! All together get what the disk has lately done in a fraction of a second, because an election's saves wait behind it.
//! So a window starts small, and grows for as long as a longer queue makes the disk faster. A disk with a high latency is
//! measured over a longer time, since a short queue would not make it answer sooner.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::{DISK_BACKLOG_BYTES, KIB, QUEUE_SHARE_BYTES};
use parvol_types::timing::{POLL, SILENCE};

/// The length of the queue while the disk has one tenant.
const ALONE: Duration = SILENCE.saturating_mul(2);
/// While it has several, each waits for the others' queues, and the rest waits where turns are taken.
const SHARED: Duration = POLL.saturating_mul(4);
/// An operation may wait for the one before it, and a window can grow only if it lasts longer than both.
const ALONE_LATENCIES: u32 = 3;
/// A long write takes several operations in a row.
const SHARED_LATENCIES: u32 = 8;
/// What resyncs start with.
const LEAST_BACKGROUND_BYTES: u64 = 32 * KIB;

/// What has lately been read, or written, in one span of time.
#[derive(Default)]
struct Progress {
    /// When this span began, and the total by then.
    began: (Time, u64),
    last_bytes: u64,
    this_bytes: u64,
}

impl Progress {
    fn measure(&mut self, total_bytes: u64, span: Duration, is_busy: bool, now: Time) {
        let elapsed = now - self.began.0;
        self.this_bytes = total_bytes - self.began.1;
        if elapsed >= span {
            let bytes = std::mem::take(&mut self.this_bytes);
            self.last_bytes = (bytes as f64 * span.div_duration_f64(elapsed)) as u64;
            // A long operation must not count as the work of the one span in which it ends.
            if bytes > 0 || !is_busy {
                self.began = (now, total_bytes);
            }
        }
    }

    fn bytes(&self) -> u64 {
        self.last_bytes.max(self.this_bytes)
    }
}

#[derive(Default)]
pub(super) struct Windows {
    read: Progress,
    written: Progress,
    /// Of what the disk does in a span, the part that it does in the length of a shared queue.
    shared_part: f64,
    /// How long the disk takes from idle to its first result. No queue can raise it.
    first_result: Duration,
    /// The last step that found the disk idle, and all that it had done by then.
    idle: Option<(Time, u64)>,
    /// How many flows are active.
    pub flows: u64,
    pub has_several_tenants: bool,
}

impl Windows {
    /// Called in each step, with all that has been read and written.
    pub fn measure(&mut self, (read, written): (u64, u64), latency: Duration, is_busy: bool, now: Time) {
        let span = ALONE.max(ALONE_LATENCIES * latency);
        self.read.measure(read, span, is_busy, now);
        self.written.measure(written, span, is_busy, now);
        if let Some((since, _)) = self.idle.take_if(|(_, done)| *done < read + written) {
            self.first_result = (self.first_result + (now - since)) / 2;
        }
        if !is_busy {
            self.idle = Some((now, read + written));
        }
        self.shared_part =
            SHARED.max(SHARED_LATENCIES * latency.max(self.first_result)).div_duration_f64(span).min(1.0);
    }

    fn done_bytes(&self) -> u64 {
        self.read.bytes() + self.written.bytes()
    }

    /// What a flow may have in each of the store's queues whatever else it has, so that no kind of write shuts out another.
    pub fn least_bytes(&self) -> u64 {
        QUEUE_SHARE_BYTES / self.flows.max(1)
    }

    /// `entry_bytes` is what other leaders have waiting here. A flow needs a like amount to get its share.
    pub fn read_bytes(&self, entry_bytes: u64) -> u64 {
        let part = if self.has_several_tenants { self.shared_part } else { 1.0 };
        let bytes = ((self.done_bytes() as f64 * part) as u64).max(entry_bytes);
        bytes.clamp(QUEUE_SHARE_BYTES, DISK_BACKLOG_BYTES) / self.flows.max(1)
    }

    /// A disk may read far faster than it writes.
    pub fn write_bytes(&self, entry_bytes: u64) -> u64 {
        self.read_bytes(entry_bytes).min(self.entry_bytes())
    }

    /// For the entries of all other leaders together. It is long, since volumes share the connections that it holds up.
    pub fn entry_bytes(&self) -> u64 {
        self.written.bytes().clamp(QUEUE_SHARE_BYTES, DISK_BACKLOG_BYTES)
    }

    /// A piece that waits takes room beside the blocks that it replaces, which a full follower needs for its groups' writes.
    pub fn install_bytes(&self, entry_bytes: u64) -> u64 {
        self.background_bytes(entry_bytes).min(QUEUE_SHARE_BYTES.max(self.entry_bytes() / 4))
    }

    /// A resync must not make even a very slow disk count as stalled.
    pub fn background_bytes(&self, entry_bytes: u64) -> u64 {
        self.read_bytes(entry_bytes).min(self.done_bytes()).max(LEAST_BACKGROUND_BYTES)
    }
}
