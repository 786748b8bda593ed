//! Clients that keep requests in flight, and the longest that each has gone without an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Request, RequestId};
use parvol_types::limits::{KIB, MIB, MIN_CHUNK_BYTES};
use parvol_types::{Range, Time};

use crate::cluster::{Cluster, PAGE};

/// Writers use the second half of a chunk, so that the first may hold pages that the cluster checks.
const WRITTEN: Range = Range::new(MIN_CHUNK_BYTES / 2, MIN_CHUNK_BYTES / 2);
/// Readers use this much of the first half.
pub const READ_BYTES: u64 = 4 * MIB;

/// One client.
#[derive(Clone, Debug, Default)]
pub struct Client {
    chunk: u64,
    bytes: u64,
    is_writer: bool,
    /// The part of the chunk that a writer uses.
    written: Range,
    /// How many places each request is from the last. A gateway takes sequential writes for a log.
    stride: u64,
    depth: usize,
    /// The least time from one request to the next.
    interval: Duration,
    sent: u64,
    in_flight: usize,
    next_at: Time,
    waiting_since: Time,
    longest_wait: Duration,
}

impl Client {
    /// It sends one request at a time, up to 50 in a second.
    pub fn reader(chunk: u64, bytes: u64) -> Self {
        Self { chunk, bytes, stride: 1, depth: 1, interval: Duration::from_millis(20), ..Self::default() }
    }

    pub fn writer(chunk: u64, bytes: u64) -> Self {
        Self { is_writer: true, written: WRITTEN, ..Self::reader(chunk, bytes) }
    }

    /// A database's log, which overlaps no other writer.
    pub fn log(chunk: u64) -> Self {
        Self { written: Range::new(READ_BYTES, READ_BYTES), ..Self::writer(chunk, 4 * KIB) }
    }

    pub fn with_length(self, bytes: u64) -> Self {
        Self { bytes, ..self }
    }

    pub fn flat_out(self, depth: usize) -> Self {
        Self { depth, interval: Duration::ZERO, ..self }
    }

    pub fn scattered(self) -> Self {
        Self { stride: 37, ..self }
    }

    pub fn every(self, interval: Duration) -> Self {
        Self { interval, ..self }
    }

    pub fn note_answer(&mut self, now: Time) {
        (self.in_flight, self.waiting_since) = (self.in_flight - 1, now);
    }

    pub fn next_request(&mut self, now: Time) -> Option<Request> {
        if self.in_flight == self.depth || now < self.next_at {
            return None;
        }
        if self.in_flight == 0 {
            self.waiting_since = now;
        }
        (self.sent, self.in_flight, self.next_at) = (self.sent + 1, self.in_flight + 1, now + self.interval);
        let start = self.chunk * MIN_CHUNK_BYTES;
        let position = |within_bytes: u64| self.sent * self.stride % (within_bytes / self.bytes) * self.bytes;
        Some(if self.is_writer {
            let data = Bytes::from(vec![self.sent as u8 | 1; self.bytes as usize]);
            Request::Write { offset: start + self.written.offset + position(self.written.len), data }
        } else {
            Request::Read(Range::new(start + position(READ_BYTES), self.bytes))
        })
    }
}

pub struct Load {
    clients: Vec<Client>,
    in_flight: BTreeMap<RequestId, usize>,
}

impl Load {
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Self {
        Self { clients: clients.into_iter().collect(), in_flight: BTreeMap::new() }
    }

    pub fn add(&mut self, client: Client) {
        self.clients.push(client);
    }

    /// Runs for a time. Returns the longest that any client went without an answer in it.
    pub fn run(&mut self, cluster: &mut Cluster, time: Duration) -> Duration {
        self.clients.iter_mut().for_each(|client| client.longest_wait = Duration::ZERO);
        self.run_until(cluster, time, |_| false);
        self.clients.iter().map(|client| client.longest_wait).max().unwrap()
    }

    /// The longest that one client went without an answer since the last [`Self::run`] began.
    pub fn longest_wait(&self, client: usize) -> Duration {
        self.clients[client].longest_wait
    }

    /// How many requests a client has made.
    pub fn sent(&self, client: usize) -> u64 {
        self.clients[client].sent
    }

    /// Whether a client has a request in flight.
    pub fn is_waiting(&self, client: usize) -> bool {
        self.clients[client].in_flight > 0
    }

    /// Whether the condition came true in time. It is tested every 10 ms.
    pub fn run_until(
        &mut self,
        cluster: &mut Cluster,
        limit: Duration,
        done: impl Fn(&Cluster) -> bool,
    ) -> bool {
        let end = cluster.world.now() + limit;
        while cluster.world.now() < end && !done(cluster) {
            cluster.run_within(Duration::from_millis(10), |cluster| {
                self.step(cluster);
                false
            });
        }
        done(cluster)
    }

    /// Waits for the requests in flight.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        cluster.run_until(|cluster| {
            self.take_answers(cluster);
            self.in_flight.is_empty()
        });
    }

    fn take_answers(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        for client in self.clients.iter_mut().filter(|client| client.in_flight > 0) {
            client.longest_wait = client.longest_wait.max(now - client.waiting_since);
        }
        while let Some(completion) = cluster.volume.poll() {
            completion.result.unwrap();
            self.clients[self.in_flight.remove(&completion.id).unwrap()].note_answer(now);
        }
    }

    fn step(&mut self, cluster: &mut Cluster) {
        self.take_answers(cluster);
        let now = cluster.world.now();
        for (at, client) in self.clients.iter_mut().enumerate() {
            while let Some(request) = client.next_request(now) {
                self.in_flight.insert(cluster.volume.submit(now, request).unwrap(), at);
            }
        }
    }
}

impl Cluster {
    /// Three nodes with default settings, and data for readers in every chunk.
    pub fn with_data(chunks: u64) -> Self {
        let mut cluster = Self::start(chunks as u32, |_| {});
        let pages = |chunk| {
            (0..READ_BYTES).step_by(PAGE as usize).map(move |at| (chunk * MIN_CHUNK_BYTES + at) / PAGE)
        };
        cluster.write((0..chunks).flat_map(pages));
        cluster.settle();
        cluster.run_within(Duration::from_secs(5), |_| false);
        cluster
    }

    /// The elections that the running nodes have won.
    pub fn elections(&self) -> u64 {
        (0..3).filter(|&at| self.machines[at].running.is_some()).map(|at| self.counters(at).elections).sum()
    }

    pub fn limit_disks(&self, mib_per_second: [u64; 3]) {
        for (machine, mib) in self.machines.iter().zip(mib_per_second) {
            machine.drive.set_bytes_per_second(Some(mib * MIB));
        }
    }
}
