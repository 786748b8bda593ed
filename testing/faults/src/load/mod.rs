//! A client that keeps a volume busy and records all that it sees.
//!
//! It is given the addresses at which the volume may be attached, and takes each gateway that it reaches
//! for a new owner. It goes on using the old owner as well, until that one refuses or disappears.

mod recorder;
mod sector;
mod session;
mod snapshots;
mod workload;

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::recorder::Totals;
pub use self::snapshots::SnapshotTaker;
pub use self::workload::{Mix, Workload};
use self::{recorder::Recorder, session::CONNECTIONS, session::Session};
use crate::history::{Exchange, Moment, READER, Record, Request, Verb};
use crate::lab::{TIMEOUT, wait_for};
use crate::{Address, MIB};

/// A rate at which only the number in flight limits the load.
pub const FLAT_OUT: u32 = u32::MAX;
const NAP: Duration = Duration::from_millis(4);
/// An idle load is woken for all that is urgent. There may be hundreds.
const IDLE_NAP: Duration = Duration::from_millis(250);
/// How far a paced load may fall behind and still make up for it.
const ARREARS: Duration = Duration::from_millis(100);

/// A running load. It draws no requests until it is given a rate.
pub struct Load {
    shared: Arc<Shared>,
    keepers: Vec<JoinHandle<()>>,
    reader: Option<Arc<Session>>,
}

struct Shared {
    workload: Workload,
    recorder: Arc<Recorder>,
    rate: AtomicU32,
    /// The chunks in which drawn requests start. If it is empty, any.
    confined_to: Mutex<Vec<u64>>,
    stopping: AtomicBool,
    /// The newest last.
    sessions: Mutex<Vec<Arc<Session>>>,
}

/// Requests that were made by hand.
pub struct Tickets {
    answers: Receiver<Exchange>,
    count: usize,
    ended: Vec<Exchange>,
}

impl Load {
    /// The volume must read as zeroes wherever the load reads before it has written.
    pub fn start(addresses: Vec<Address>, workload: Workload, history: &Path) -> Result<Self> {
        let recorder =
            Recorder::create(history).with_context(|| format!("cannot write {}", history.display()))?;
        recorder.record(&Record::Chunk(workload.chunk));
        let shared = Arc::new(Shared {
            workload,
            recorder: Arc::new(recorder),
            rate: AtomicU32::new(0),
            confined_to: Mutex::default(),
            stopping: AtomicBool::new(false),
            sessions: Mutex::default(),
        });
        let keep = |address| {
            let shared = shared.clone();
            thread::spawn(move || shared.keep(&address))
        };
        let keepers = addresses.into_iter().map(keep).collect();
        Ok(Self { shared, keepers, reader: None })
    }

    /// Also reads through a read-only attachment, which must be ready. It draws as many reads as an owner does.
    pub fn add_reader(&mut self, address: &Address) -> Result<()> {
        let session = Arc::new(Session::open(address, self.shared.recorder.clone(), true)?);
        let shared = self.shared.clone();
        self.reader = Some(session.clone());
        self.keepers.push(thread::spawn(move || shared.run(&session)));
        Ok(())
    }

    /// Whether the read-only attachment still has a request in flight that was sent before `moment`.
    pub fn has_reader_waited_since(&self, moment: Moment) -> bool {
        self.reader.as_ref().and_then(|session| session.oldest_in_flight()).is_some_and(|sent| sent <= moment)
    }

    /// Sets how many requests it draws in a second.
    pub fn set_rate(&self, rate: u32) {
        self.shared.rate.store(rate, Relaxed);
        self.keepers.iter().for_each(|keeper| keeper.thread().unpark());
    }

    /// From now on it draws only requests that start in these chunks.
    pub fn confine_to(&self, chunks: &[u64]) {
        *self.shared.confined_to.lock().unwrap() = chunks.to_vec();
    }

    /// The time on the history's clock.
    pub fn now(&self) -> Moment {
        self.shared.recorder.now()
    }

    /// What has happened so far.
    pub fn totals(&self) -> Totals {
        self.shared.recorder.totals()
    }

    /// Of the owners' requests that have ended since this was last asked.
    pub fn take_longest_wait(&self) -> Duration {
        self.shared.recorder.take_longest_wait()
    }

    /// How many requests the newest owner has in flight.
    pub fn in_flight(&self) -> usize {
        self.newest().map_or(0, |session| session.in_flight())
    }

    /// Sends these requests to the newest owner, in order.
    pub fn submit(&self, requests: impl IntoIterator<Item = Request>) -> Result<Tickets> {
        self.owner()?.submit(requests)
    }

    /// The newest owner, which can then be sent requests after a takeover too.
    pub fn owner(&self) -> Result<Owner> {
        self.newest().map(Owner)
    }

    /// Has these requests served, a few at a time. One that fails is repeated; the history keeps the error.
    pub fn perform(&self, requests: impl IntoIterator<Item = Request>) -> Result<()> {
        let requests: Vec<_> = requests.into_iter().collect();
        requests.chunks(16).map(<[_]>::to_vec).try_for_each(|mut left| {
            wait_for("requests stop failing", || {
                let ended = self.submit(left.drain(..))?.ended()?;
                left.extend(ended.into_iter().filter(|it| !it.answer.is_success()).map(|it| it.request));
                Ok(left.is_empty())
            })
        })
    }

    /// Zeroes all that the workload can reach.
    pub fn blank(&self) -> Result<()> {
        let (Workload { chunk, reach, .. }, volume) = (self.shared.workload, self.newest()?.sectors());
        let borders = (0..=volume.div_ceil(chunk)).map(|index| volume.min(index * chunk));
        self.perform(borders.map(|at| Request(Verb::Zero, at.saturating_sub(reach)..volume.min(at + reach))))
    }

    /// Reads all that was ever written, so that a loss cannot hide where the workload seldom goes.
    pub fn sweep(&self) -> Result<()> {
        let volume = self.newest()?.sectors();
        let read = |mib| Request(Verb::Read, mib * MIB..volume.min((mib + 1) * MIB));
        self.perform(self.shared.recorder.touched().into_iter().map(read))
    }

    /// Starts to take snapshots of the lab's volume.
    pub fn take_snapshots(&self) -> SnapshotTaker {
        SnapshotTaker::start(self.shared.recorder.clone())
    }

    /// Disconnects, and completes the file.
    pub fn stop(&mut self) -> Result<()> {
        self.shared.stopping.store(true, Relaxed);
        self.shared.sessions.lock().unwrap().iter().chain(&self.reader).for_each(|session| session.close());
        self.keepers.drain(..).for_each(|keeper| keeper.join().expect("the load does not panic"));
        self.shared.recorder.flush().context("cannot write the history")
    }

    fn newest(&self) -> Result<Arc<Session>> {
        self.shared.sessions.lock().unwrap().last().cloned().context("the volume is not attached")
    }
}

/// One attachment's connections.
pub struct Owner(Arc<Session>);

impl Owner {
    /// Sends these requests, in order.
    pub fn submit(&self, requests: impl IntoIterator<Item = Request>) -> Result<Tickets> {
        let (session, (waiter, answers), mut count) = (&self.0, mpsc::channel(), 0);
        for request in requests {
            wait_for("the request can be sent", || {
                ensure!(!session.is_over(), "the gateway has gone");
                Ok(session.issue(&request, CONNECTIONS, Some(&waiter)))
            })?;
            count += 1;
        }
        Ok(Tickets { answers, count, ended: Vec::new() })
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop().ok();
    }
}

impl Shared {
    /// Uses each gateway that appears at one address.
    fn keep(&self, address: &Address) {
        while !self.stopping.load(Relaxed) {
            let Ok(session) = Session::open(address, self.recorder.clone(), false).map(Arc::new) else {
                thread::sleep(NAP);
                continue;
            };
            self.sessions.lock().unwrap().push(session.clone());
            self.recorder.record(&Record::Attached(session.owner));
            self.run(&session);
            self.sessions.lock().unwrap().retain(|other| other.owner != session.owner);
        }
    }

    /// Uses a gateway until it is of no more use.
    fn run(&self, session: &Session) {
        thread::scope(|scope| {
            for connection in 0..=CONNECTIONS {
                let keeper = thread::current();
                scope.spawn(move || {
                    session.listen(connection);
                    keeper.unpark();
                });
            }
            self.drive(session);
            session.close();
        });
        session.abandon();
    }

    fn allows(&self, request: &Request) -> bool {
        let chunks = self.confined_to.lock().unwrap();
        chunks.is_empty() || chunks.contains(&(request.1.start / self.workload.chunk))
    }

    fn drive(&self, session: &Session) {
        let mut rng = ChaCha8Rng::seed_from_u64(self.workload.seed);
        rng.set_stream(self.recorder.totals().owners);
        let (mut due, mut left_in_burst) = (Instant::now(), 0);
        while !session.is_over() && !self.stopping.load(Relaxed) {
            let (rate, now) = (self.rate.load(Relaxed), Instant::now());
            if rate == 0 {
                thread::park_timeout(IDLE_NAP);
            } else if left_in_burst == 0 && now < due && rate != FLAT_OUT {
                thread::sleep(NAP.min(due - now));
            } else if left_in_burst == 0 {
                left_in_burst = self.workload.burst();
                due = due.max(now - ARREARS) + Duration::from_secs(left_in_burst.into()) / rate;
            } else if session.has_room() {
                let request = self.workload.draw(&mut rng, session.sectors());
                if !self.allows(&request) {
                    continue;
                }
                if session.owner == READER && request.0 != Verb::Read {
                    left_in_burst -= 1;
                    continue;
                }
                // Changes near one border favour one connection, or long ones would seldom be free to go.
                let home = (request.1.start + self.workload.chunk / 2) / self.workload.chunk;
                let strays = request.0 == Verb::Read || rng.random_bool(0.2);
                let connection =
                    if strays { rng.random_range(0..CONNECTIONS) } else { home as usize % CONNECTIONS };
                left_in_burst -= u32::from(session.issue(&request, connection, None));
            }
        }
    }
}

impl Tickets {
    /// Those that have ended, once all have or the time is up.
    pub fn ended_within(&mut self, time: Duration) -> &[Exchange] {
        let deadline = Instant::now() + time;
        while self.ended.len() < self.count
            && let Ok(exchange) =
                self.answers.recv_timeout(deadline.saturating_duration_since(Instant::now()))
        {
            self.ended.push(exchange);
        }
        &self.ended
    }

    /// Waits for all of them to end, well or badly.
    pub fn ended(mut self) -> Result<Vec<Exchange>> {
        let count = self.count;
        let waited = wait_for("they end", || Ok(self.ended_within(TIMEOUT / 1000).len() == count));
        waited.with_context(|| format!("{} of {count} requests got no answer", count - self.ended.len()))?;
        Ok(self.ended)
    }

    /// Waits for all of them to be served.
    pub fn served(self) -> Result<Vec<Exchange>> {
        let ended = self.ended()?;
        match ended.iter().find(|exchange| !exchange.answer.is_success()) {
            Some(failed) => bail!("a request that should have been served was not: {failed}"),
            None => Ok(ended),
        }
    }
}
