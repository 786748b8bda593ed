//! Replays the writes that `parvol-databases trace` recorded, with new random data.
//!
//! The log's writes and the others are two streams, each with its own connection. A write is issued at its
//! recorded time, or once fewer writes of its stream are in flight than its recorded depth, whichever is later.
//! So a stream that falls behind catches up, as fio's paced jobs do. Every write is synced, so flushes are left
//! out, and so are reads, which the floor does not serve.
//!
//! fio's own replay takes no depth for each write, and its headers cannot check writes of parts of a block.

mod queue;
mod trace;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_testbed::wait_within;

pub use self::queue::Destination;
use self::queue::{Completion, Payload, Queue};
use self::trace::Schedule;
use crate::report::Figures;
use crate::verify::Issued;
use crate::windows::Windows;
use crate::workload::Stream;

/// How long after a run's end its last writes are taken to hang.
const GRACE: Duration = Duration::from_secs(120);

pub struct Replay {
    schedules: [Schedule; 2],
    /// The writes of all runs so far.
    pub issued: Issued,
}

/// What one stream did in one run.
#[derive(Default)]
struct Outcome {
    completions: Vec<Completion>,
    bytes: u64,
    issued: Issued,
}

impl Replay {
    pub fn new(trace: &str, size_bytes: u64) -> Result<Self> {
        Ok(Self { schedules: trace::parse(trace, size_bytes)?, issued: Issued::default() })
    }

    /// Starts from the beginning of the trace, and repeats it if need be. The log's figures come first.
    pub fn run(
        &mut self,
        to: &Destination,
        seconds: u64,
        window_seconds: Option<u64>,
    ) -> Result<Vec<Figures>> {
        let queues = self.schedules.iter().map(|schedule| Queue::open(to, schedule.greatest_depth()));
        let queues: Vec<_> = queues.collect::<Result<_>>()?;
        let (start, length) = (Instant::now(), Duration::from_secs(seconds));
        let spawn = |(schedule, queue)| thread::spawn(move || play(&schedule, queue, start, length));
        let players: Vec<_> = self.schedules.iter().cloned().zip(queues).map(spawn).collect();
        wait_within(length + GRACE, "the replay ends", || Ok(players.iter().all(|it| it.is_finished())))?;

        let mut streams = Vec::new();
        for (schedule, player) in self.schedules.iter().zip(players) {
            let outcome = player.join().expect("a player does not panic")?;
            let mut figures = figures(schedule, &outcome, length)?;
            if let Some(window) =
                window_seconds.filter(|it| schedule.stream == Stream::Log && seconds / it >= 2)
            {
                let entry =
                    |it: &Completion| ((it.at - start).as_millis() as u64, it.waited.as_nanos() as u64);
                let appends: Vec<_> = outcome.completions.iter().map(entry).collect();
                figures.windows = Some(Windows::new(&appends, window, seconds / window)?);
            }
            streams.push(figures);
            self.issued = std::mem::take(&mut self.issued).followed_by(outcome.issued);
        }
        Ok(streams)
    }
}

fn play(schedule: &Schedule, mut queue: Queue, start: Instant, length: Duration) -> Result<Outcome> {
    let (mut outcome, mut in_flight) = (Outcome::default(), 0);
    for write in schedule.within(length) {
        // Made before the write is due, so that making it delays nothing.
        let payload = Payload::random(write.len);
        while in_flight >= write.depth {
            outcome.completions.push(queue.await_completion()?);
            in_flight -= 1;
        }
        if start.elapsed() >= length {
            break;
        }
        outcome.issued.add_replayed(write.offset, payload.data());
        thread::sleep(write.due.saturating_sub(start.elapsed()));
        queue.submit(write.offset, payload)?;
        outcome.bytes += write.len as u64;
        in_flight += 1;
    }
    for _ in 0..in_flight {
        outcome.completions.push(queue.await_completion()?);
    }
    Ok(outcome)
}

fn figures(schedule: &Schedule, outcome: &Outcome, length: Duration) -> Result<Figures> {
    let waits = outcome.completions.iter().map(|it| it.waited).collect();
    Figures::of_waits(schedule.stream, waits, outcome.bytes, Some(schedule.within(length).count()), length)
}

#[cfg(test)]
mod tests;
