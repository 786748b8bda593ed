//! Streams of requests that run until they are stopped, and whose figures can then be taken over any stretch
//! of time. fio cannot do that, and nobody knows beforehand how long a rebuild lasts.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_faults::{Address, Connection, raw_header};
use parvol_testbed::wait_until;

use super::versions::Versions;
use crate::report::Figures;
use crate::workload::{Job, Stream, log_offset};

/// A request that could not be sent within this time of being due is dropped, and counts as not delivered.
/// Otherwise a stall before a window would raise the rate within it.
const LATEST: Duration = Duration::from_millis(100);
/// So short that it lies in one chunk.
const LOG_BYTES: u64 = 16 << 20;
/// As in fio's `zipf:0.9`.
const SKEW: f64 = 0.9;
/// A prime, which scatters the busiest pages over the volume.
const SCATTER: u64 = 2_654_435_761;

pub type Window = Range<Instant>;

/// Spreads a small volume over a large one, of which it uses the start of each stretch. No request may be longer than that.
#[derive(Clone, Copy)]
pub struct Spacing {
    pub used_bytes: u64,
    pub of_bytes: u64,
}

impl Spacing {
    const NONE: Self = Self { used_bytes: 1 << 20, of_bytes: 1 << 20 };

    fn place(self, offset: u64) -> u64 {
        offset / self.used_bytes * self.of_bytes + offset % self.used_bytes
    }
}

/// An attached volume, and what it must hold.
pub struct Volume {
    address: Address,
    size_bytes: u64,
    spacing: Spacing,
    versions: Arc<Versions>,
}

impl Volume {
    /// Writes all of it.
    pub fn fill(uri: &str, size_bytes: u64) -> Result<Self> {
        Self::fill_spaced(uri, size_bytes, Spacing::NONE)
    }

    pub fn fill_spaced(uri: &str, size_bytes: u64, spacing: Spacing) -> Result<Self> {
        let volume =
            Self { address: uri.parse()?, size_bytes, spacing, versions: Versions::new(size_bytes).into() };
        volume.sweep(Stream::First)?;
        Ok(volume)
    }

    /// Overwrites so many bytes, flat out.
    pub fn age(&self, job: Job, bytes: u64) -> Result<()> {
        let offsets = self.offsets(job).take((bytes / request_bytes(job)) as usize);
        self.start_at(job, offsets)?.finish().map(drop)
    }

    /// An error unless every block holds its last write. No stream may be running.
    pub fn check(&self) -> Result<()> {
        self.sweep(Stream::Reads)
    }

    /// The same for a volume that should hold what this one does.
    pub fn check_copy(&self, uri: &str) -> Result<()> {
        Self { address: uri.parse()?, versions: self.versions.clone(), ..*self }.check()
    }

    /// No stream may read or write where another one writes.
    pub fn start(&self, job: Job) -> Result<Running> {
        self.start_at(job, self.offsets(job))
    }

    fn sweep(&self, stream: Stream) -> Result<()> {
        let bytes = self.spacing.used_bytes;
        let (kib, requests) = ((bytes >> 10) as u32, self.size_bytes / bytes);
        let job = Job { stream, depth: 16, per_second: None, is_even: false, kib: (kib, kib) };
        let offsets = (0..requests).map(move |it| it * SCATTER % requests * bytes);
        self.start_at(job, offsets)?.finish().map(drop)
    }

    fn offsets(&self, job: Job) -> impl Iterator<Item = u64> + Send + use<> {
        let (log, bytes) = (log_offset(self.size_bytes), request_bytes(job));
        let pages = log / bytes;
        (0..).map(move |number| match job.stream {
            Stream::Log => log + number * bytes % LOG_BYTES,
            Stream::Pages => {
                let point = ((pages as f64).powf(1.0 - SKEW) - 1.0) * rand::random::<f64>() + 1.0;
                point.powf(1.0 / (1.0 - SKEW)) as u64 * SCATTER % pages * bytes
            }
            _ => rand::random_range(0..pages) * bytes,
        })
    }

    fn start_at(&self, job: Job, offsets: impl Iterator<Item = u64> + Send + 'static) -> Result<Running> {
        let connection = Connection::open(&self.address)?;
        let player = Arc::new(Player {
            job,
            connection,
            spacing: self.spacing,
            versions: self.versions.clone(),
            is_stopped: false.into(),
        });
        let playing = player.clone();
        Ok(Running { player, thread: Some(thread::spawn(move || playing.play(offsets))) })
    }
}

fn request_bytes(job: Job) -> u64 {
    u64::from(job.kib.0) << 10
}

/// Dropping it ends its threads.
pub struct Running {
    player: Arc<Player>,
    thread: Option<JoinHandle<Result<Record>>>,
}

impl Running {
    pub fn stop(self) -> Result<Record> {
        self.player.is_stopped.store(true, Ordering::Relaxed);
        self.finish()
    }

    fn finish(mut self) -> Result<Record> {
        let thread = self.thread.take().expect("it finishes once");
        wait_until("every request is answered", || Ok(thread.is_finished()))?;
        thread.join().expect("a player does not panic")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.player.connection.close();
    }
}

struct Player {
    job: Job,
    connection: Connection,
    spacing: Spacing,
    versions: Arc<Versions>,
    is_stopped: AtomicBool,
}

/// A request in flight. Its cookie is its slot, of which there are as many as the job is deep.
#[derive(Clone, Copy)]
struct Sent {
    slot: usize,
    offset: u64,
    at: Instant,
}

impl Player {
    fn play(&self, offsets: impl Iterator<Item = u64>) -> Result<Record> {
        let ((free, slots), (announce, sent)) = (mpsc::channel(), mpsc::channel());
        (0..self.job.depth as usize).try_for_each(|slot| free.send(slot))?;
        thread::scope(|scope| {
            let receiver =
                scope.spawn(move || self.receive(&sent, &free).inspect_err(|_| self.connection.close()));
            let offered = self.send(offsets, &slots, &announce);
            self.connection.close();
            let served = receiver.join().expect("a receiver does not panic")?;
            Ok(Record { job: self.job, offered: offered.context("the gateway hung up")?, served })
        })
    }

    /// Returns once all are answered, with the time at which each request was due.
    fn send(
        &self,
        offsets: impl Iterator<Item = u64>,
        slots: &mpsc::Receiver<usize>,
        announce: &mpsc::Sender<Sent>,
    ) -> Result<Vec<Instant>> {
        let Job { stream, depth, per_second, .. } = self.job;
        let (bytes, is_write) = (request_bytes(self.job), !stream.is_read());
        let (mut due, mut offered, mut slot) = (Instant::now(), Vec::new(), slots.recv()?);
        for offset in offsets {
            while let Some(rate) = per_second {
                let gap = if stream.is_log() { 1.0 } else { -(1.0 - rand::random::<f64>()).ln() };
                due += Duration::from_secs_f64(gap / f64::from(rate));
                offered.push(due);
                // Once stopped, it only counts what it still owed.
                if due.elapsed() <= if self.is_stopped() { Duration::ZERO } else { LATEST } {
                    break;
                }
            }
            if self.is_stopped() {
                break;
            }
            let mut request =
                raw_header(is_write.into(), slot as u64, self.spacing.place(offset), bytes as u32);
            if is_write {
                self.versions.overwrite(offset..offset + bytes, &mut request);
            }
            thread::sleep(due.saturating_duration_since(Instant::now()));
            announce.send(Sent { slot, offset, at: Instant::now() })?;
            self.connection.send(&request)?;
            slot = slots.recv()?;
        }
        (1..depth).try_for_each(|_| slots.recv().map(drop))?;
        Ok(offered)
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Until the connection closes. The sender knows whether that was too early.
    fn receive(&self, sent: &mpsc::Receiver<Sent>, free: &mpsc::Sender<usize>) -> Result<Vec<Window>> {
        let (mut in_flight, mut served) = (vec![None; self.job.depth as usize], Vec::new());
        let mut data = vec![0; if self.job.stream.is_read() { request_bytes(self.job) as usize } else { 0 }];
        while let Ok((cookie, error)) = self.connection.receive() {
            ensure!(error == 0, "a request failed with NBD error {error}");
            self.connection.receive_data(&mut data)?;
            let answered = Instant::now();
            sent.try_iter().for_each(|request| in_flight[request.slot] = Some(request));
            let request = in_flight.get_mut(cookie as usize).and_then(Option::take);
            let Sent { slot, offset, at } = request.context("a reply answers no request")?;
            self.versions.check(offset, &data)?;
            served.push(at..answered);
            free.send(slot)?;
        }
        Ok(served)
    }
}

/// What one stream did.
pub struct Record {
    job: Job,
    offered: Vec<Instant>,
    /// From sending each request to its answer.
    served: Vec<Window>,
}

impl Record {
    /// The two as one stream.
    pub fn beside(mut self, other: Self) -> Self {
        self.offered.extend(other.offered);
        self.served.extend(other.served);
        self
    }

    /// The waits are of all requests that were in flight in the window, and the rate is of those answered in it.
    pub fn within(&self, window: &Window) -> Result<Figures> {
        let overlapping = self.served.iter().filter(|it| it.start < window.end && window.start < it.end);
        let waits = overlapping.map(|it| it.end - it.start).collect();
        let answered = self.served.iter().filter(|it| window.contains(&it.end)).count();
        let offered =
            self.job.per_second.map(|_| self.offered.iter().filter(|it| window.contains(it)).count());
        let (bytes, length) = (answered as u64 * request_bytes(self.job), window.end - window.start);
        let figures = Figures::of_waits(self.job.stream, waits, bytes, offered, length)?;
        Ok(Figures { per_second: answered as f64 / length.as_secs_f64(), ..figures })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn a_stall_that_outlasts_the_window_shows_in_its_waits_and_its_rate() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let mut served: Vec<_> = (0..1500).map(|it| at(it)..at(it) + Duration::from_micros(300)).collect();
        served[0].end = at(999);
        served.push(at(1500)..at(2200));
        let record = Record { job: Workload::Steady.jobs()[0], offered: (0..2200).map(at).collect(), served };

        let figures = record.within(&(at(1000)..at(2000))).unwrap();
        assert_eq!((figures.offered_per_second, figures.per_second), (Some(1000), 500.0));
        assert_eq!((figures.p99_us.round(), figures.max_us.round()), (300.0, 700_000.0));
    }
}
