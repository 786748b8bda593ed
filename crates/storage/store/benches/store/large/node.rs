//! The event loop of a node with many chunks, which times each of its turns.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parvol_store::{Event, Options, Store};
use parvol_types::limits::{DISK_BACKLOG_BYTES, GIB, KIB};
use parvol_types::{ChunkId, EntryId, Index, Range, Time, VolumeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp, Zipf};
use rustix::time::{ClockId, clock_gettime};

use super::disk::{Hardware, LargeDisk, Traffic};
use super::image::FILLER;
use crate::driver::{LOG_BYTES, PAGE};

pub const CHUNK_BYTES: u64 = 10 * GIB;
const APPEND: u64 = 4 * KIB;
const FILL_BYTES: u64 = 256 * KIB;
const DEPTH: usize = 64;
const LOG_GAP: Duration = Duration::from_millis(1);
const STEADY_PAGES: f64 = 12_000.0;
const LOG_CHUNK: ChunkId = ChunkId { volume: VolumeId(2), index: 0 };

pub fn chunk(index: u64) -> ChunkId {
    ChunkId { volume: VolumeId(1), index: index as u32 }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[derive(Clone, Copy)]
pub struct Load {
    /// Otherwise the offsets are Zipf 0.9, with the hot pages scattered.
    pub is_uniform: bool,
    /// Otherwise the pages go as fast as they can.
    pub is_steady: bool,
}

/// What happened in one run.
#[derive(Default)]
pub struct Tally {
    pub time: Duration,
    pub pages: u64,
    pub log_waits: Vec<Duration>,
    pub traffic: Traffic,
    pub busy: Duration,
    turns: u64,
    slow_turns: u64,
    longest_turn: Duration,
    leaf_reads: u64,
    leaf_writes: u64,
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (appends, traffic) = (self.log_waits.len() as u64, self.traffic);
        let writes = (self.pages + appends) as f64;
        write!(
            f,
            "{:.1?}, {:.0} pages/s, {} checkpoints; longest turn {} µs, {} of {} over 1 ms\n{:24} for each \
             write: {:.1?} of processor, {:.3} disk bytes a byte, {:.3} disk writes, {:.3} leaves read, {:.3} written",
            self.time,
            self.pages as f64 / self.time.as_secs_f64(),
            traffic.superblocks / 2,
            self.longest_turn.as_micros(),
            self.slow_turns,
            self.turns,
            "",
            self.busy.div_f64(writes.max(1.0)),
            traffic.written_bytes as f64 / (self.pages * PAGE + appends * APPEND) as f64,
            traffic.writes as f64 / writes,
            self.leaf_reads as f64 / writes,
            self.leaf_writes as f64 / writes,
        )?;
        write!(f, "\n{:24} log", "")?;
        for (name, share) in [(" p50", 0.5), (", p99", 0.99), (", p99.9", 0.999), (", most", 1.0)] {
            let wait = self.log_waits.get((appends.saturating_sub(1) as f64 * share) as usize);
            write!(f, "{name} {} µs", wait.map_or(0, Duration::as_micros))?;
        }
        Ok(())
    }
}

pub struct Node {
    pub store: Store<LargeDisk>,
    /// How much of the chunks, from the first on, the pages are spread over.
    pub data_bytes: u64,
    disk: LargeDisk,
    options: Options,
    rng: ChaCha8Rng,
    filler: Bytes,
    /// Where each entry in flight is to be applied, and when it was issued.
    in_flight: BTreeMap<EntryId, (ChunkId, Range, Time)>,
    next_index: u64,
}

impl Node {
    /// Also gives the real time that the store took to open.
    pub fn open(hardware: Hardware, options: Options) -> (Self, Duration) {
        let open = if hardware.image.is_blank() { Store::format } else { Store::open };
        let (disk, start) = (LargeDisk(Rc::new(RefCell::new(hardware))), Instant::now());
        let (mut store, found) = open(disk.clone(), options).unwrap();
        let took = start.elapsed();
        for found in &found.chunks {
            found.entries.iter().for_each(|entry| store.release(found.chunk, entry.id));
        }
        store.save(LOG_CHUNK, Bytes::new(), true);
        let stamps = found.chunks.iter().map(|found| store.max_stamp(found.chunk, Range::ALL).0);
        let node = Self {
            data_bytes: (0..)
                .map(|index| store.data_bytes(chunk(index)))
                .take_while(|&bytes| bytes > 0)
                .sum(),
            next_index: stamps.max().unwrap_or(0) + 1,
            store,
            disk,
            options,
            rng: ChaCha8Rng::from_os_rng(),
            filler: vec![FILLER; FILL_BYTES as usize].into(),
            in_flight: BTreeMap::new(),
        };
        (node, took)
    }

    pub fn hardware(&self) -> RefMut<'_, Hardware> {
        self.disk.0.borrow_mut()
    }

    pub fn end(self, is_crash: bool) -> (Hardware, Options) {
        if is_crash {
            drop(self.store);
        } else {
            self.store.stop().unwrap();
        }
        let mut hardware = Rc::into_inner(self.disk.0).unwrap().into_inner();
        hardware.restart();
        (hardware, Options { seed: rand::random(), ..self.options })
    }

    /// Writes the rest of the last chunk, or a new one, but no further than `most_bytes` in all.
    pub fn fill_chunk(&mut self, most_bytes: u64) {
        let index = self.data_bytes / CHUNK_BYTES;
        self.store.save(chunk(index), Bytes::new(), false);
        while self.data_bytes < most_bytes.min((index + 1) * CHUNK_BYTES) {
            if self.store.backlog_bytes() < DISK_BACKLOG_BYTES {
                assert!(self.store.has_room(FILL_BYTES));
                self.store.install(
                    chunk(index),
                    self.data_bytes % CHUNK_BYTES,
                    self.filler.clone(),
                    Index(1),
                );
                self.data_bytes += FILL_BYTES;
            }
            let now = self.hardware().now();
            self.store.flush(now);
            self.hardware().sleep(Duration::ZERO, now + LOG_GAP, true);
            while self.store.poll().is_some() {}
        }
    }

    /// Writes until `goes_on` says no. That is called in each turn, and its work counts as the turn's.
    pub fn run(&mut self, load: Load, mut goes_on: impl FnMut(&mut Self, &Tally) -> bool) -> Tally {
        let (start, meters, mut tally) = (self.hardware().now(), self.store.meters(), Tally::default());
        let (mut next_page, mut next_log, mut is_going) = (start, Some(start), true);
        self.hardware().traffic = Traffic::default();
        while (is_going || !self.in_flight.is_empty()) && !self.hardware().is_stopped {
            let (began, now) = (processor_time(), self.hardware().now());
            while let Some(event) = self.store.poll() {
                match self.finish(event) {
                    Some((LOG_CHUNK, issued)) => {
                        tally.log_waits.push(now - issued);
                        next_log = Some(issued + LOG_GAP);
                    }
                    Some(_) => tally.pages += 1,
                    None => {}
                }
            }
            (tally.time, tally.traffic) = (now - start, self.hardware().traffic);
            is_going = is_going && goes_on(self, &tally);
            if is_going && next_log.take_if(|next| *next <= now).is_some() {
                let offset = tally.log_waits.len() as u64 * APPEND % LOG_BYTES;
                self.issue(LOG_CHUNK, Range::new(offset, APPEND), now);
            }
            let may_write = |node: &Self| {
                is_going && node.in_flight.len() < DEPTH && node.store.backlog_bytes() < DISK_BACKLOG_BYTES
            };
            // A node takes in a few pages at a time, so a turn that starts 64 would not be its own.
            for _ in 0..16 {
                if may_write(self) && next_page <= now {
                    let (chunk, range) = self.page(load.is_uniform);
                    self.issue(chunk, range, now);
                    let gap =
                        if load.is_steady { self.rng.sample(Exp::new(STEADY_PAGES).unwrap()) } else { 0.0 };
                    next_page = next_page + Duration::from_secs_f64(gap);
                }
            }
            self.store.flush(now);
            let timers =
                [may_write(self).then_some(next_page), next_log.filter(|_| is_going), self.store.deadline()];
            let busy = processor_time() - began;
            (tally.turns, tally.busy) = (tally.turns + 1, tally.busy + busy);
            tally.slow_turns += u64::from(busy > Duration::from_millis(1));
            tally.longest_turn = tally.longest_turn.max(busy);
            let deadline = timers.into_iter().flatten().fold(now + LOG_GAP, Time::min);
            self.hardware().sleep(busy, deadline, next_log.is_some());
        }
        tally.log_waits.sort_unstable();
        tally.leaf_reads = self.store.meters().index_reads - meters.index_reads;
        tally.leaf_writes = self.store.meters().index_writes - meters.index_writes;
        tally
    }

    /// Reads a page and checks it. Gives the time, the processor time, and whether a leaf was read.
    pub fn read(&mut self, chunk: ChunkId, range: Range) -> (Duration, Duration, bool) {
        let (start, leaf_reads) = (self.hardware().now(), self.store.meters().index_reads);
        let mut began = processor_time();
        self.store.read(chunk, range);
        let mut busy = processor_time() - began;
        let is_miss = self.store.meters().index_reads > leaf_reads;
        loop {
            began = processor_time();
            let event = self.store.poll();
            let now = self.hardware().now();
            self.store.flush(now);
            busy += processor_time() - began;
            match event {
                Some(Event::Read { result, .. }) => {
                    assert!(result.unwrap() == self.filler[..range.len as usize]);
                    return (now - start, busy, is_miss);
                }
                Some(_) => {}
                None => self.hardware().sleep(
                    Duration::ZERO,
                    self.store.deadline().unwrap_or(now + LOG_GAP),
                    true,
                ),
            }
        }
    }

    pub fn page(&mut self, is_uniform: bool) -> (ChunkId, Range) {
        let pages = self.data_bytes / PAGE;
        let page = if is_uniform {
            self.rng.random_range(0..pages)
        } else {
            self.rng.sample(Zipf::new(pages as f64, 0.9).unwrap()) as u64 * 2_654_435_761 % pages
        };
        (chunk(page * PAGE / CHUNK_BYTES), Range::new(page * PAGE % CHUNK_BYTES, PAGE))
    }

    fn issue(&mut self, chunk: ChunkId, range: Range, now: Time) {
        let id = EntryId { index: Index(self.next_index), ..EntryId::default() };
        self.next_index += 1;
        assert!(self.store.has_room(range.len));
        self.store.append(chunk, id, Bytes::from_static(&[1; 100]), self.filler.slice(..range.len as usize));
        self.in_flight.insert(id, (chunk, range, now));
        if self.next_index.is_multiple_of(256) {
            self.store.save(chunk, Bytes::from_static(&[2; 150]), false);
        }
    }

    /// For an append, its chunk and when it was issued.
    fn finish(&mut self, event: Event) -> Option<(ChunkId, Time)> {
        let id = match event {
            Event::Appended { id, .. } => id,
            Event::Failed(error) => panic!("{error}"),
            _ => return None,
        };
        let (chunk, range, issued) = self.in_flight.remove(&id).unwrap();
        self.store.apply(chunk, id, range.offset, id.index);
        self.store.release(chunk, id);
        Some((chunk, issued))
    }
}
