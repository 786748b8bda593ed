//! How far repair has come, and how long the rest will take.

use std::collections::VecDeque;
use std::time::Duration;

use parvol_api::{Obstacle, Repair, Status};
use parvol_types::Time;

use crate::cluster::Backlog;

/// How far back the pace is judged.
const MEMORY: Duration = Duration::from_secs(30);
/// How long the work may stand still before the forecast is withdrawn.
const STANDSTILL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Forecast {
    /// When there was last nothing to do, and how many moves had ended by then.
    rested: (Time, usize),
    bytes_done: u64,
    /// The glances since, within the memory.
    recent: VecDeque<Pace>,
    progress: Progress,
}

/// Tells copies that get closer to their end from those that stand still or keep starting again.
#[derive(Default)]
struct Progress {
    /// The replicas waiting, those moved, and the chunks out of sync. It changes whenever a copy ends.
    stage: (usize, usize, usize),
    /// When the stage last changed, or the copies under way last had less left.
    at: Time,
    bytes_left: u64,
    /// The most that those copies have had left in this stage, and what has been sent in it.
    most_bytes_left: u64,
    bytes_sent: u64,
}

impl Progress {
    fn observe(&mut self, now: Time, stage: (usize, usize, usize), bytes_left: u64, bytes_sent: u64) {
        if stage != self.stage {
            *self = Self { stage, at: now, ..Self::default() };
        } else {
            self.bytes_sent = self.bytes_sent.saturating_add(bytes_sent);
        }
        // Sending twice what there was to send, with no copy ending, means that copies start again.
        let repeats = self.bytes_sent > self.most_bytes_left.saturating_mul(2);
        if bytes_left < self.bytes_left && !repeats {
            self.at = now;
        }
        (self.bytes_left, self.most_bytes_left) = (bytes_left, self.most_bytes_left.max(bytes_left));
    }
}

struct Pace {
    at: Time,
    moved: usize,
    bytes_per_second: u64,
}

impl Forecast {
    /// Gives how many replicas were placed, and in what time, if that has just ended.
    pub fn observe(
        &mut self,
        now: Time,
        backlog: Backlog,
        status: &Status,
        bytes_per_second: u64,
    ) -> Option<(usize, Duration)> {
        let copy_bytes_left = status.copy_bytes_left;
        if backlog.replicas == 0 && copy_bytes_left == 0 {
            let (since, before) = std::mem::replace(&mut self.rested, (now, backlog.moved));
            self.recent.clear();
            (self.bytes_done, self.progress) = (0, Progress { at: now, ..Progress::default() });
            return (backlog.moved > before).then(|| (backlog.moved - before, now - since));
        }
        let elapsed = now - self.recent.back().map_or(self.rested.0, |pace| pace.at);
        let bytes_sent = (bytes_per_second as f64 * elapsed.as_secs_f64()) as u64;
        self.bytes_done = self.bytes_done.saturating_add(bytes_sent);
        let stage = (backlog.replicas, backlog.moved, status.chunks.degraded);
        self.progress.observe(now, stage, copy_bytes_left, bytes_sent);
        self.recent.retain(|pace| now - pace.at <= MEMORY);
        self.recent.push_back(Pace { at: now, moved: backlog.moved, bytes_per_second });
        None
    }

    pub fn repair(&self, now: Time, backlog: Backlog, copy_bytes_left: u64) -> Option<Repair> {
        if backlog.replicas == 0 && copy_bytes_left == 0 {
            return None;
        }
        let bytes_left =
            backlog.replica_bytes.saturating_mul(backlog.unbegun as u64).saturating_add(copy_bytes_left);
        // The first window that saw a copy saw it for only a part of its length.
        let paces =
            self.recent.iter().map(|pace| pace.bytes_per_second).skip_while(|&rate| rate == 0).skip(1);
        let (sum, count) = paces.fold((0u64, 0), |(sum, count), rate| (sum.saturating_add(rate), count + 1));
        let bytes_per_second = sum.checked_div(count).unwrap_or(0);
        // Replicas that hold little are caught up from the log, with no copy, so only their number tells.
        let by_count = self.recent.front().filter(|first| backlog.moved > first.moved).map(|first| {
            (now - first.at).as_secs_f64() * backlog.replicas as f64 / (backlog.moved - first.moved) as f64
        });
        let by_bytes = (bytes_per_second > 0).then(|| bytes_left as f64 / bytes_per_second as f64);
        let stands_still = now - self.progress.at >= STANDSTILL;
        let blocked = backlog.blocked.or(stands_still.then_some(Obstacle::NoProgress));
        let seconds_left = by_bytes.or(by_count).filter(|_| blocked.is_none());
        Some(Repair {
            replicas_done: backlog.moved.saturating_sub(self.rested.1),
            replicas_left: backlog.replicas,
            bytes_done: self.bytes_done,
            bytes_left,
            bytes_per_second,
            seconds_left: seconds_left.map(|seconds| seconds.ceil() as u64),
            blocked,
        })
    }
}
