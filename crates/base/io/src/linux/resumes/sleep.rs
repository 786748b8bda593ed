//! Counts the times that the machine has slept. The kernel adds that time to `CLOCK_BOOTTIME`, and not to
//! `CLOCK_MONOTONIC`, before any process runs again.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use rustix::time::{ClockId, clock_gettime};

/// Writing and reading an image takes far longer. The coarse clock lags by a tick, which is far less.
const LEAST_SLEEP_NANOS: i64 = 100_000_000;
const PRECISION_NANOS: i64 = 1_000_000;

pub(super) struct Sleep {
    slept_nanos: AtomicI64,
    count: AtomicU64,
    measuring: Mutex<()>,
}

impl Sleep {
    pub fn new() -> Self {
        Self::by(nanos)
    }

    pub fn count(&self) -> u64 {
        self.count_by(nanos)
    }

    pub(super) fn by(clock: impl Fn(ClockId) -> i64) -> Self {
        Self { slept_nanos: measure(clock).into(), count: 0.into(), measuring: Mutex::new(()) }
    }

    pub(super) fn count_by(&self, clock: impl Fn(ClockId) -> i64) -> u64 {
        let is_new =
            |slept_nanos| slept_nanos - self.slept_nanos.load(Ordering::Acquire) >= LEAST_SLEEP_NANOS;
        // In this order, a delay between the readings can only make the difference greater.
        let awake_nanos = clock(ClockId::MonotonicCoarse);
        if is_new(clock(ClockId::Boottime) - awake_nanos) {
            let _alone = self.measuring.lock().expect("measuring does not panic");
            let slept_nanos = measure(clock);
            if is_new(slept_nanos) {
                self.count.fetch_add(1, Ordering::Relaxed);
                self.slept_nanos.store(slept_nanos, Ordering::Release);
            }
        }
        self.count.load(Ordering::Relaxed)
    }
}

/// The difference between the two clocks, from readings that nothing has delayed.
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
