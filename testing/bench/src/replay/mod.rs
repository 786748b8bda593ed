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
use self::queue::{Payload, Queue};
use self::trace::{Schedule, Write};
use crate::turn::{Sample, Timed, Turn};
use crate::verify::Issued;

/// How long after a run's end its last writes are taken to hang.
const GRACE: Duration = Duration::from_secs(120);

pub struct Replay {
    schedules: [Schedule; 2],
    /// The writes of all turns so far.
    pub issued: Issued,
}

/// What one stream did in one turn.
struct Outcome {
    requests: Vec<Timed>,
    issued: Issued,
}

impl Replay {
    pub fn new(trace: &str, size_bytes: u64) -> Result<Self> {
        Ok(Self { schedules: trace::parse(trace, size_bytes)?, issued: Issued::default() })
    }

    /// Each turn goes on where the one before ended, and the trace is repeated if need be. The log comes first.
    pub fn take_turn(&mut self, to: &Destination, turn: Turn) -> Result<Vec<Sample>> {
        let queues = self.schedules.iter().map(|schedule| Queue::open(to, schedule.greatest_depth()));
        let queues: Vec<_> = queues.collect::<Result<_>>()?;
        let parts = self.schedules.each_ref().map(|it| it.part(turn.end() * turn.number, turn.end()));
        let start = Instant::now();
        let spawn =
            |(writes, queue): (Vec<_>, _)| thread::spawn(move || play(&writes, queue, start, turn.end()));
        let players: Vec<_> = parts.iter().cloned().zip(queues).map(spawn).collect();
        wait_within(turn.end() + GRACE, "the replay ends", || Ok(players.iter().all(|it| it.is_finished())))?;

        let mut samples = Vec::new();
        for ((schedule, writes), player) in self.schedules.iter().zip(parts).zip(players) {
            let outcome = player.join().expect("a player does not panic")?;
            let offered = writes.iter().filter(|write| write.due >= turn.ramp).count();
            samples.push(Sample::new(schedule.stream, turn, &outcome.requests, Some(offered as f64)));
            self.issued = std::mem::take(&mut self.issued).followed_by(outcome.issued);
        }
        Ok(samples)
    }
}

fn play(writes: &[Write], mut queue: Queue, start: Instant, length: Duration) -> Result<Outcome> {
    let (mut issued, mut completions, mut lengths) = (Issued::default(), Vec::new(), Vec::new());
    for write in writes {
        // Made before the write is due, so that making it delays nothing.
        let payload = Payload::random(write.len);
        while lengths.len() - completions.len() >= write.depth {
            completions.push(queue.await_completion()?);
        }
        if start.elapsed() >= length {
            break;
        }
        issued.add_replayed(write.offset, payload.data());
        thread::sleep(write.due.saturating_sub(start.elapsed()));
        queue.submit(write.offset, payload)?;
        lengths.push(write.len as u64);
    }
    while completions.len() < lengths.len() {
        completions.push(queue.await_completion()?);
    }
    // Writes may be answered out of order, so only the sum of their bytes is exact.
    let requests = completions.iter().zip(lengths);
    let requests = requests.map(|(it, bytes)| Timed { at: it.at - start, waited: it.waited, bytes });
    Ok(Outcome { requests: requests.collect(), issued })
}

#[cfg(test)]
mod tests;
