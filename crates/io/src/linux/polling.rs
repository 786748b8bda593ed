//! Whether to poll for the next event or to sleep.
//!
//! Waking a thread costs more than a hop over loopback, so a busy loop polls. That pays only while
//! events come close together and nobody else needs the core, so both are watched.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use parvol_types::Time;

/// How long a busy loop polls before it sleeps: longer than a replicated write takes.
const WINDOW: Duration = Duration::from_micros(500);

/// Each event warms the loop by this much, and time cools it: heat builds above 1,000 events a second.
const EVENT_HEAT: Duration = Duration::from_millis(1);
/// More than a round of heartbeats can bring.
const HOT: Duration = Duration::from_millis(100);
const HOTTEST: Duration = Duration::from_millis(150);

/// With fewer cores, a polling thread is usually in the way of the one that it waits for.
const LEAST_CORES: usize = 4;
const CENSUS_INTERVAL: Duration = Duration::from_millis(5);

/// When an event loop polls instead of sleeping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Polling {
    /// Briefly, while it is busy and the machine has cores to spare.
    #[default]
    Adaptive,
    /// For this long after every event. For a thread that has a core to itself.
    Fixed(Duration),
    /// Never.
    Never,
}

pub struct Poller {
    pub policy: Polling,
    /// When the heat will have gone.
    warm_until: Time,
    cores: usize,
    loadavg: Option<File>,
    next_census: Time,
    /// A moving average of the machine's runnable threads.
    runnable: f32,
    /// Judging by how long yields take, in place of the census, while the two are being compared.
    by_stalls: bool,
    repaid_at: Time,
}

impl Poller {
    pub fn new() -> Self {
        Self {
            policy: Polling::default(),
            warm_until: Time::default(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            loadavg: File::open("/proc/loadavg").ok(),
            next_census: Time::default(),
            runnable: 0.0,
            by_stalls: std::env::var_os("PARVOL_STALLS").is_some(),
            repaid_at: Time::default(),
        }
    }

    pub fn note_event(&mut self, now: Time) {
        self.warm_until = (self.warm_until.max(now) + EVENT_HEAT).min(now + HOTTEST);
    }

    pub fn pause(&mut self, before: Time) {
        if self.by_stalls {
            std::thread::yield_now();
            let lost = super::now() - before;
            if lost > Duration::from_millis(1) {
                self.repaid_at = self.repaid_at.max(before) + lost.min(Duration::from_millis(4)) * 200;
            }
        }
    }

    /// How long to poll from now.
    pub fn window(&mut self, now: Time, disk_busy: bool) -> Duration {
        match self.policy {
            Polling::Never => Duration::ZERO,
            Polling::Fixed(window) => window,
            Polling::Adaptive => {
                let busy = disk_busy || self.warm_until - now >= HOT;
                if busy && self.cores_to_spare(now) { WINDOW } else { Duration::ZERO }
            }
        }
    }

    fn cores_to_spare(&mut self, now: Time) -> bool {
        if self.by_stalls {
            return self.repaid_at - now < Duration::from_secs(2);
        }
        if self.cores < LEAST_CORES {
            return false;
        }
        if now >= self.next_census {
            self.next_census = now + CENSUS_INTERVAL;
            self.runnable += (self.census().unwrap_or(self.cores) as f32 - self.runnable) / 4.0;
        }
        self.runnable <= 0.75 * self.cores as f32
    }

    /// How many threads are runnable this instant, polling ones included.
    fn census(&self) -> Option<usize> {
        let mut text = [0; 64];
        let len = self.loadavg.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..len]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
    }
}
