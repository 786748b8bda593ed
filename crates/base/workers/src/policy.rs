//! How many workers there may be, and which connections get one.

use std::time::Duration;

/// Workers gain nothing unless they have cores beside those of the loop, the kernel and the database.
const RESERVED_CORES: usize = 4;
/// A connection stays offloaded at this share of the rate for which it was offloaded, which may have been a burst's.
const KEPT_SHARE: f64 = 0.4;

/// When connections are offloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The most workers of all the process's loops together.
    pub process_threads: usize,
    /// The most workers of one loop. Further connections share them.
    pub loop_threads: usize,
    /// The same for connections without long messages: enough for one group's leader.
    pub page_threads: usize,
    /// The most threads that copy and check for one disk.
    pub disk_threads: usize,
    /// Whether a worker that has a single connection polls.
    pub may_poll: bool,
    /// How often a loop considers offloading.
    pub period: Duration,
    /// It offloads encrypted connections if it has been busy for this much of that time. An urgent write waits for a busy loop at
    /// each hop. Without a cipher to take with them, workers gain nothing before the loop is overloaded.
    pub busy_percent: u32,
    /// It offloads each connection whose long transfers add up to this much in that time.
    pub streamed_bytes: usize,
    /// However idle it is, it offloads a connection that carries long messages and streams this much in that time.
    pub long_streamed_bytes: usize,
    /// A connection comes back after this long at well under the rate for which it was offloaded.
    pub linger: Duration,
    /// A loop that has been this busy in the last few periods is *overloaded*. It also offloads *light* connections, which have
    /// had fewer long transfers than that. Those of a hundred volumes take half of its time. They come back once it is less than a third as busy.
    pub overloaded_percent: u32,
    /// A light connection also comes back if it streams less than this in one `linger`.
    pub light_bytes: usize,
}

impl Policy {
    /// For the cores that this process may use, given its affinity and its CPU quota.
    pub fn for_this_machine() -> Self {
        Self::for_cores(std::thread::available_parallelism().map_or(1, usize::from))
    }

    /// For a process that may use this many cores.
    pub fn for_cores(cores: usize) -> Self {
        Self {
            process_threads: cores.saturating_sub(RESERVED_CORES) / 2,
            loop_threads: 4,
            page_threads: 3,
            disk_threads: (cores / RESERVED_CORES).min(3),
            may_poll: true,
            period: Duration::from_millis(10),
            busy_percent: 50,
            streamed_bytes: 64 << 10,
            long_streamed_bytes: 512 << 10,
            linger: Duration::from_millis(500),
            overloaded_percent: 85,
            light_bytes: 64 << 10,
        }
    }

    /// Whether to offload a connection that has streamed `bytes`, and if so what it must stream in each `linger` to stay.
    pub(crate) fn least_bytes(
        &self,
        bytes: usize,
        elapsed: Duration,
        has_long_messages: bool,
        is_saturated: bool,
    ) -> Option<usize> {
        let in_linger =
            |bytes, time| (bytes as f64 * self.linger.div_duration_f64(time) * KEPT_SHARE) as usize;
        let (own, long) = (in_linger(bytes, elapsed), in_linger(self.long_streamed_bytes, self.period));
        if has_long_messages && own >= long { Some(long) } else { is_saturated.then_some(own) }
    }

    /// A connection gets a worker of its own while its loop has fewer than this.
    pub(crate) fn most_threads(&self, has_long_messages: bool) -> usize {
        if has_long_messages { self.loop_threads } else { self.loop_threads.min(self.page_threads) }
    }

    /// What a connection at the threshold streams in this time.
    pub(crate) fn streamed_bytes_in(&self, elapsed: Duration) -> usize {
        (self.streamed_bytes as f64 * elapsed.div_duration_f64(self.period)) as usize
    }
}
