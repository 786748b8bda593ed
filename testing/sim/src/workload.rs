//! What clients ask for.
//!
//! A chunk is too large to fill a thousand times a minute, and its middle is dull. So data goes only
//! into *arenas*, which lie across each border and at the two ends of a volume.

use parvol_client::Request;
use parvol_types::limits::{KIB, MAX_REQUEST_BYTES, MIB, MIN_CHUNK_BYTES, SECTOR_BYTES};
use parvol_types::{Range, VolumeId};
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::history::common;
use crate::plan::one_of;
use crate::{Rng, WriteId, fill};

const HOT_BYTES: u64 = 64 * KIB;

/// A mix of requests.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The size of every chunk.
    pub chunk_bytes: u64,
    /// How far an arena reaches on each side of its border.
    pub reach_bytes: u64,
    /// The longest request that is drawn, but for trims and block status.
    pub longest_bytes: u64,
    /// How many requests a gateway keeps in flight.
    pub depth: usize,
    /// The weights of writes, reads, trims and requests for block status.
    pub kinds: [u32; 4],
    /// The weights of log appends, pages, runs of pages and whole arenas.
    pub sizes: [u32; 4],
    /// The chance that a request goes to a volume's second arena.
    pub skew: f64,
    /// The chance that it goes to the few hot pages of its arena.
    pub heat: f64,
    /// The chance that it lies across the border.
    pub crossing: f64,
}

impl Workload {
    pub(crate) fn draw(rng: &mut Rng, chunks: u64) -> Self {
        let widest = match chunks {
            ..=2 if rng.random_ratio(1, 8) => MAX_REQUEST_BYTES / 2,
            ..=4 => 2 * MIB,
            _ => (8 * MIB / chunks.next_power_of_two()).max(64 * KIB),
        };
        Self {
            chunk_bytes: MIN_CHUNK_BYTES,
            reach_bytes: one_of(rng, [64 * KIB, 256 * KIB, widest, widest]).min(widest),
            longest_bytes: MAX_REQUEST_BYTES,
            depth: one_of(rng, [4, 16, 64, 64, 64, 200]),
            kinds: [100, one_of(rng, [5, 30, 100]), one_of(rng, [0, 3, 20]), one_of(rng, [0, 2, 10])],
            sizes: [
                one_of(rng, [20, 400]),
                one_of(rng, [20, 400]),
                one_of(rng, [0, 10, 60]),
                one_of(rng, [0, 1, 4]),
            ],
            skew: one_of(rng, [0.0, 0.5, 0.9]),
            heat: one_of(rng, [0.0, 0.2, 0.7]),
            crossing: one_of(rng, [0.0, 0.02, 0.2]),
        }
    }

    /// Every part of a volume of this size that may be written.
    pub(crate) fn arenas(&self, size_bytes: u64) -> impl Iterator<Item = Range> + use<> {
        let workload = *self;
        (0..=size_bytes / self.chunk_bytes).map(move |border| workload.arena(border, size_bytes))
    }

    /// The parts between the arenas, which are never written.
    pub(crate) fn middles(self, size_bytes: u64) -> impl Iterator<Item = Range> {
        let starts = (0..size_bytes).step_by(self.chunk_bytes as usize);
        starts.map(move |start| Range::new(start + self.reach_bytes, self.chunk_bytes - 2 * self.reach_bytes))
    }

    /// Every part of a chunk that may be written.
    pub(crate) fn ends_of_a_chunk(&self) -> [Range; 2] {
        [0, self.chunk_bytes - self.reach_bytes].map(|offset| Range::new(offset, self.reach_bytes))
    }

    fn arena(&self, border: u64, size_bytes: u64) -> Range {
        let start = (border * self.chunk_bytes).saturating_sub(self.reach_bytes);
        Range::new(start, size_bytes.min(border * self.chunk_bytes + self.reach_bytes) - start)
    }

    pub(crate) fn request(
        &self,
        rng: &mut Rng,
        volume: VolumeId,
        size_bytes: u64,
        write: WriteId,
    ) -> Request {
        let range = self.range(rng, size_bytes);
        match weighted(rng, self.kinds) {
            0 => Request::Write { offset: range.offset, data: fill(volume, write, range) },
            1 => Request::Read(range),
            2 => Request::Zero(self.now_and_then_longer(rng, range, size_bytes)),
            _ => Request::Extents(self.now_and_then_longer(rng, range, size_bytes)),
        }
    }

    fn range(&self, rng: &mut Rng, size_bytes: u64) -> Range {
        let border =
            if rng.random_bool(self.skew) { 1 } else { rng.random_range(0..=size_bytes / self.chunk_bytes) };
        let arena = self.arena(border, size_bytes);
        let (len, grain) = match weighted(rng, self.sizes) {
            0 => (rng.random_range(1..=8 * KIB), SECTOR_BYTES),
            1 => (16 * KIB, 16 * KIB),
            2 => (rng.random_range(1..=320 * KIB), one_of(rng, [SECTOR_BYTES, 4 * KIB])),
            _ => (rng.random_range(1..=arena.len.min(self.longest_bytes)), SECTOR_BYTES),
        };
        let len = len.next_multiple_of(grain).min(arena.len);
        let (offset, grain) = if rng.random_bool(self.crossing) {
            ((border * self.chunk_bytes).saturating_sub(rng.random_range(0..len)), SECTOR_BYTES)
        } else {
            let among = if rng.random_bool(self.heat) { HOT_BYTES / 2 } else { arena.len };
            (arena.offset + rng.random_range(0..among), grain)
        };
        Range::new((offset - offset % grain).clamp(arena.offset, arena.end() - len), len)
    }

    fn now_and_then_longer(&self, rng: &mut Rng, range: Range, size_bytes: u64) -> Range {
        let more = if rng.random_ratio(1, 40) { rng.random_range(1..=2) * MIN_CHUNK_BYTES } else { 0 };
        common(Range::new(range.offset, range.len + more), Range::new(0, size_bytes))
    }
}

/// Roughly what a request takes to simulate, in small writes.
pub(crate) fn cost(request: &Request) -> u64 {
    match request {
        Request::Write { data, .. } => 1 + data.len() as u64 / (24 * KIB),
        Request::Read(range) => 1 + range.len / (96 * KIB),
        Request::Zero(_) | Request::Extents(_) | Request::Changes { .. } => 1,
    }
}

fn weighted(rng: &mut Rng, weights: [u32; 4]) -> usize {
    *[0, 1, 2, 3].choose_weighted(rng, |&at| weights[at]).expect("some weight is positive")
}
