//! Counts the times that the machine has slept. The kernel adds that time to `CLOCK_BOOTTIME`, and not to
//! `CLOCK_MONOTONIC`, before any process runs again.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use rustix::time::{ClockId, clock_gettime};

/// Writing and reading an image takes far longer.
const LEAST_SLEEP_NANOS: i64 = 100_000_000;
const PRECISION_NANOS: i64 = 1_000_000;

pub(super) struct Sleep {
    /// How far the time of day was ahead of the monotonic clock, before the last measurement. Only sleep and setting the
    /// time change that, and both clocks have a coarse form that is much cheaper to read.
    offset_nanos: AtomicI64,
    slept_nanos: Mutex<i64>,
    count: AtomicU64,
}

impl Sleep {
    pub fn new() -> Self {
        Self::by(nanos)
    }

    pub fn count(&self) -> u64 {
        self.count_by(nanos)
    }

    pub(super) fn by(clock: impl Fn(ClockId) -> i64) -> Self {
        Self { offset_nanos: i64::MIN.into(), slept_nanos: measure(clock).into(), count: 0.into() }
    }

    pub(super) fn count_by(&self, clock: impl Fn(ClockId) -> i64) -> u64 {
        // In this order, a delay between the readings can only make the offset greater, as sleep does.
        let awake_nanos = clock(ClockId::MonotonicCoarse);
        let offset_nanos = clock(ClockId::RealtimeCoarse) - awake_nanos;
        if offset_nanos != self.offset_nanos.load(Ordering::Acquire) {
            let mut known_nanos = self.slept_nanos.lock().expect("measuring does not panic");
            let slept_nanos = measure(clock);
            if slept_nanos - *known_nanos >= LEAST_SLEEP_NANOS {
                self.count.fetch_add(1, Ordering::Relaxed);
                *known_nanos = slept_nanos;
            }
            self.offset_nanos.store(offset_nanos, Ordering::Release);
        }
        self.count.load(Ordering::Relaxed)
    }
}

/// The difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`, from readings that nothing has delayed.
fn measure(clock: impl Fn(ClockId) -> i64) -> i64 {
    loop {
        let [before, boot, after] = [ClockId::Monotonic, ClockId::Boottime, ClockId::Monotonic].map(&clock);
        if after - before < PRECISION_NANOS {
            return boot - after;
        }
    }
}

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
