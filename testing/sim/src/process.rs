//! When a process runs, and what its clock says.
//!
//! As on a real event loop, it runs only when it has news or its deadline has come, so a forgotten
//! wake-up shows as a stall.

use std::time::Duration;

use parvol_types::Time;
use rand::{Rng as _, SeedableRng};

use crate::plan::one_of;
use crate::recorder::count;
use crate::{Plan, Rng};

/// How many steps in a row may ask for another at once.
const MOST_SPINS: u32 = 20_000;

#[derive(Clone)]
pub(crate) struct Process {
    rng: Rng,
    offset_nanos: u64,
    /// Its nanoseconds in a thousand of the world's.
    rate: u64,
    step_time: Duration,
    busy_until: Time,
    deadline: Option<Time>,
    spins: u32,
    pub is_paused: bool,
}

impl Process {
    pub fn start(plan: &Plan, rng: &mut Rng) -> Self {
        Self {
            offset_nanos: rng.random_range(1 << 48..1 << 50),
            rate: rng.random_range(1000 - plan.drift..=1000 + plan.drift),
            rng: Rng::from_rng(rng),
            step_time: plan.step_time,
            busy_until: Time::default(),
            deadline: Some(Time::default()),
            spins: 0,
            is_paused: false,
        }
    }

    /// Reads the same clock as another process of its machine's boot.
    pub fn share_clock(&mut self, other: &Self) {
        (self.offset_nanos, self.rate) = (other.offset_nanos, other.rate);
    }

    pub fn clock(&self, now: Time) -> Time {
        Time { nanos: self.offset_nanos + now.nanos * self.rate / 1000 }
    }

    /// Its clock has stood still since `then`, as that of a machine that is resumed may have.
    pub fn set_clock_back(&mut self, then: Time, now: Time) {
        self.offset_nanos -= self.clock(now).nanos - self.clock(then).nanos;
        self.wake();
    }

    /// When it next runs, by the world's clock.
    pub fn next_step(&self, has_news: bool) -> Option<Time> {
        let due = if has_news { Some(Time::default()) } else { self.deadline };
        due.filter(|_| !self.is_paused).map(|due| due.max(self.busy_until))
    }

    /// Something other than its disk or its network wakes it.
    pub fn wake(&mut self) {
        self.deadline = Some(Time::default());
    }

    /// It has made a step, and named a deadline by its own clock.
    pub fn stepped(&mut self, now: Time, deadline: Option<Time>) {
        let by_world =
            |due: Time| due.nanos.saturating_sub(self.offset_nanos).saturating_mul(1000).div_ceil(self.rate);
        self.deadline = deadline.map(|due| Time { nanos: by_world(due) });
        self.spins = if self.deadline.is_some_and(|due| due <= now) { self.spins + 1 } else { 0 };
        self.busy_until = now + self.rng.random_range(Duration::from_micros(1)..=self.step_time);
    }

    pub fn is_spinning(&self) -> bool {
        self.spins > MOST_SPINS
    }
}

/// Stops a process each time that it has run for a while, as a crowded hypervisor does.
pub(crate) struct Stutter {
    stopped: Duration,
    running: Duration,
    next_stop: Time,
}

impl Stutter {
    pub fn draw(rng: &mut Rng) -> Self {
        let [stopped, running] =
            one_of(rng, [[20, 20], [20, 2], [100, 20], [400, 100]]).map(Duration::from_millis);
        Self { stopped, running, next_stop: Time::default() }
    }

    pub fn after_step(&mut self, process: &mut Process) {
        if process.busy_until >= self.next_stop {
            process.busy_until = process.busy_until + self.stopped;
            self.next_stop = process.busy_until + self.running;
            count("stutters", 1);
        }
    }
}
