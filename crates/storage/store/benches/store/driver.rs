//! Drives one store as a node would: append, then apply and release, with a save now and then.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parvol_io::{Buffer, Disk, DiskOp, Reactor, now};
use parvol_store::{Event, Options, Store};
use parvol_types::limits::MIB;
use parvol_types::{ChunkId, EntryId, Index, Range, Time, VolumeId};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp, Zipf};

use crate::disks::Counted;

pub const PAGE: u64 = 16 << 10;
const APPEND: u64 = 4 << 10;
/// The log is a ring before the pages.
pub const LOG_BYTES: u64 = 16 * MIB;
const DEPTH: usize = 64;
const CHUNK: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };

/// Which pages are written.
#[derive(Clone, Copy)]
pub enum Offsets {
    From(u64),
    Uniform(u64),
    Zipf(u64),
}

pub struct Load {
    offsets: Offsets,
    pages: u64,
    time: Duration,
    page_rate: Option<f64>,
    log_gap: Option<Duration>,
}

impl Load {
    pub fn count(offsets: Offsets, pages: u64) -> Self {
        Self { offsets, pages, time: Duration::MAX, page_rate: None, log_gap: None }
    }

    pub fn flat_out(offsets: Offsets, time: Duration) -> Self {
        Self { time, ..Self::count(offsets, u64::MAX) }
    }

    pub fn steady(offsets: Offsets, time: Duration) -> Self {
        Self {
            page_rate: Some(12_000.0),
            log_gap: Some(Duration::from_millis(1)),
            ..Self::flat_out(offsets, time)
        }
    }

    pub fn log_alone(time: Duration) -> Self {
        Self {
            page_rate: Some(1e-6),
            log_gap: Some(Duration::ZERO),
            ..Self::flat_out(Offsets::From(0), time)
        }
    }
}

#[derive(Default)]
pub struct Tally {
    pages: u64,
    log_waits: Vec<Duration>,
    time: Duration,
    ops: u64,
    written_bytes: u64,
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let appends = self.log_waits.len() as u64;
        write!(
            f,
            "{:>6.0} pages/s, {:.2} disk bytes a byte, {:.2} disk operations a write",
            self.pages as f64 / self.time.as_secs_f64(),
            self.written_bytes as f64 / (self.pages * PAGE + appends * APPEND) as f64,
            self.ops as f64 / (self.pages + appends) as f64,
        )?;
        for (name, share) in [("; log p50", 0.5), (", p99", 0.99), (", p99.9", 0.999)] {
            if let Some(wait) = self.log_waits.get((appends as f64 * share) as usize) {
                write!(f, "{name} {} µs", wait.as_micros())?;
            }
        }
        Ok(())
    }
}

pub struct Driver {
    reactor: Reactor,
    store: Store<Counted>,
    rng: ChaCha8Rng,
    /// Payloads are cut from this at any byte, so they are incompressible and hardly ever equal.
    noise: Bytes,
    /// For each 4 KiB of the chunk, where in the noise it was cut from.
    expected: Vec<Option<u32>>,
    /// The range of each entry in flight, where it was cut from, and when it was issued.
    in_flight: BTreeMap<EntryId, (Range, u32, Time)>,
    next_index: u64,
    log_offset: u64,
}

fn open_store(reactor: &mut Reactor, path: &Path, capacity: u64) -> Store<Counted> {
    let disk = Counted { disk: reactor.open_disk(path).unwrap(), ops: 0, written_bytes: 0 };
    Store::open(disk, Options::new(capacity, rand::random())).unwrap().0
}

impl Driver {
    pub fn open(path: &Path, capacity: u64, pages: u64) -> Self {
        let mut reactor = Reactor::new().unwrap();
        let mut store = open_store(&mut reactor, path, capacity);
        store.save(CHUNK, Bytes::new(), true);
        let mut rng = ChaCha8Rng::from_os_rng();
        let mut noise = vec![0; 64 * MIB as usize];
        rng.fill_bytes(&mut noise);
        let expected = vec![None; ((LOG_BYTES + pages * PAGE) / APPEND) as usize];
        Self {
            reactor,
            store,
            rng,
            noise: noise.into(),
            expected,
            in_flight: BTreeMap::new(),
            next_index: 1,
            log_offset: 0,
        }
    }

    pub fn run(&mut self, load: Load) -> Tally {
        let (start, mut tally, mut issued) = (now(), Tally::default(), 0);
        let mut next_page = start + self.page_gap(&load);
        let mut next_log = load.log_gap.map(|_| start);
        let disk = self.store.disk_mut();
        (disk.ops, disk.written_bytes) = (0, 0);
        loop {
            let now = now();
            let going = now - start < load.time && issued < load.pages;
            while let Some(event) = self.store.poll() {
                match self.finish(event) {
                    Some((APPEND, at)) => {
                        tally.log_waits.push(now - at);
                        next_log = load.log_gap.map(|gap| at + gap);
                    }
                    Some(_) => tally.pages += 1,
                    None => {}
                }
            }
            if !going && self.in_flight.is_empty() {
                break;
            }
            if going && self.store.has_room(APPEND) && next_log.take_if(|next| *next <= now).is_some() {
                self.issue(Range::new(self.log_offset, APPEND), now);
                self.log_offset = (self.log_offset + APPEND) % LOG_BYTES;
            }
            let may = |driver: &Self| going && driver.in_flight.len() < DEPTH && driver.store.has_room(PAGE);
            while may(self) && issued < load.pages && next_page <= now {
                let page = self.page(load.offsets, issued);
                self.issue(Range::new(LOG_BYTES + page * PAGE, PAGE), now);
                next_page = next_page + self.page_gap(&load);
                issued += 1;
            }
            self.store.flush(now);
            let timers = [may(self).then_some(next_page), next_log.filter(|_| going), self.store.deadline()];
            self.reactor.wait(timers.into_iter().flatten().chain([now + Duration::from_millis(10)]).min());
        }
        tally.log_waits.sort_unstable();
        let disk = self.store.disk_mut();
        Tally { time: now() - start, ops: disk.ops, written_bytes: disk.written_bytes, ..tally }
    }

    /// Reads everything back.
    pub fn verify(&mut self) {
        let blocks = (32 * MIB / APPEND) as usize;
        for (offset, expected) in (0..).step_by(32 * MIB as usize).zip(self.expected.clone().chunks(blocks)) {
            self.store.read(CHUNK, Range::new(offset, expected.len() as u64 * APPEND));
            let bytes =
                self.until(
                    |event| if let Event::Read { result, .. } = event { Some(result.unwrap()) } else { None },
                );
            for (found, cut) in bytes.chunks(APPEND as usize).zip(expected) {
                assert!(
                    found
                        == cut.map_or(&[0; APPEND as usize][..], |cut| &self.noise[cut as usize..]
                            [..found.len()])
                );
            }
        }
    }

    fn until<T>(&mut self, mut wanted: impl FnMut(Event) -> Option<T>) -> T {
        loop {
            self.store.flush(now());
            self.reactor.wait(self.store.deadline());
            if let Some(found) = std::iter::from_fn(|| self.store.poll()).find_map(&mut wanted) {
                return found;
            }
        }
    }

    fn page_gap(&mut self, load: &Load) -> Duration {
        load.page_rate
            .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(self.rng.sample(Exp::new(rate).unwrap())))
    }

    fn page(&mut self, offsets: Offsets, issued: u64) -> u64 {
        match offsets {
            Offsets::From(first) => first + issued,
            Offsets::Uniform(pages) => self.rng.random_range(0..pages),
            // The hot pages are scattered.
            Offsets::Zipf(pages) => {
                self.rng.sample(Zipf::new(pages as f64, 0.9).unwrap()) as u64 * 2_654_435_761 % pages
            }
        }
    }

    fn issue(&mut self, range: Range, now: Time) {
        let id = EntryId { index: Index(self.next_index), ..EntryId::default() };
        self.next_index += 1;
        let cut = self.rng.random_range(0..self.noise.len() - PAGE as usize);
        self.store.append(
            CHUNK,
            id,
            self.noise.slice(..100),
            self.noise.slice(cut..cut + range.len as usize),
        );
        self.in_flight.insert(id, (range, cut as u32, now));
        if self.next_index.is_multiple_of(256) {
            self.store.save(CHUNK, self.noise.slice(..150), false);
        }
    }

    /// For an append, its length and when it was issued.
    fn finish(&mut self, event: Event) -> Option<(u64, Time)> {
        let id = match event {
            Event::Appended { id, .. } => id,
            Event::Failed(error) => panic!("{error}"),
            _ => return None,
        };
        let (range, cut, issued) = self.in_flight.remove(&id).unwrap();
        self.store.apply(CHUNK, id, range.offset, id.index);
        self.store.release(CHUNK, id);
        for within in (0..range.len).step_by(APPEND as usize) {
            self.expected[((range.offset + within) / APPEND) as usize] = Some(cut + within as u32);
        }
        Some((range.len, issued))
    }
}

/// Synced page writes a second to random places of a written file, as deep as the store's.
pub fn bare_rate(path: &Path, time: Duration) -> f64 {
    let mut reactor = Reactor::new().unwrap();
    let mut disk = reactor.open_disk(path).unwrap();
    let mut noise = Buffer::zeroed(64 * MIB as usize);
    rand::rng().fill_bytes(&mut noise);
    let noise = Bytes::from_owner(noise);
    let (start, mut issued, mut done) = (Instant::now(), 0, 0);
    while start.elapsed() < time {
        done += std::iter::from_fn(|| disk.poll()).inspect(|done| assert!(done.result.is_ok())).count();
        while issued < done + DEPTH {
            let offset = rand::random_range(0..disk.size_bytes() / PAGE) * PAGE;
            let cut = issued * PAGE as usize % noise.len();
            disk.submit(
                0,
                DiskOp::Write { offset, bytes: noise.slice(cut..cut + PAGE as usize), sync: true },
            );
            issued += 1;
        }
        reactor.wait(None);
    }
    done as f64 / start.elapsed().as_secs_f64()
}
