//! What a virtual drive holds: a durable image, and over it the writes that power loss may undo.

use std::ops::Range;

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Image;

/// A write that reads see but the durable image does not hold yet.
#[derive(Clone)]
struct Cached {
    number: u64,
    offset: u64,
    bytes: Bytes,
    /// A durable write waits here while an earlier one that it overlaps is not, to stay on top of it.
    durable: bool,
    /// It never reaches the durable image.
    has_failed: bool,
}

impl Cached {
    fn span(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes.len() as u64
    }
}

#[derive(Clone, Default)]
pub(super) struct Medium {
    durable: Image,
    cache: Vec<Cached>,
    writes: u64,
    size_bytes: u64,
}

impl Medium {
    pub fn holding(image: Image) -> Self {
        Self { size_bytes: image.size_bytes(), durable: image, ..Self::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// How many writes have landed, which names them for [`Self::sync`].
    pub fn writes(&self) -> u64 {
        self.writes
    }

    pub fn write(&mut self, offset: u64, bytes: Bytes, durable: bool) {
        self.land(Cached { number: self.writes, offset, bytes, durable, has_failed: false });
    }

    pub fn write_to_cache_only(&mut self, offset: u64, bytes: Bytes) {
        self.land(Cached { number: self.writes, offset, bytes, durable: false, has_failed: true });
    }

    fn land(&mut self, write: Cached) {
        self.writes += 1;
        self.size_bytes = self.size_bytes.max(write.span().end);
        self.place(write);
    }

    fn place(&mut self, write: Cached) {
        if write.durable && self.cache.iter().all(|other| overlap(other.span(), write.span()).is_empty()) {
            self.durable.write(write.offset, &write.bytes);
        } else {
            self.cache.push(write);
        }
    }

    /// Makes the first `writes` writes durable.
    pub fn sync(&mut self, writes: u64) {
        for write in std::mem::take(&mut self.cache) {
            self.place(Cached {
                durable: write.durable || write.number < writes && !write.has_failed,
                ..write
            });
        }
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) {
        self.durable.read(offset, into);
        for write in &self.cache {
            overlay(offset, into, write.offset, &write.bytes);
        }
    }

    /// What reads would see.
    pub fn image(&self) -> Image {
        let mut image = self.durable.clone();
        self.cache.iter().for_each(|write| image.write(write.offset, &write.bytes));
        image
    }

    /// Keeps any subset of the sectors that are not durable. True if any was lost.
    pub fn lose_cache(&mut self, sector_bytes: usize, rng: &mut ChaCha8Rng) -> bool {
        let mut lost = false;
        for write in std::mem::take(&mut self.cache) {
            if write.has_failed {
                lost = true;
                continue;
            }
            let len = write.bytes.len();
            let kept = if write.durable { whole(len) } else { tear(len, sector_bytes, rng) };
            lost |= kept != whole(len);
            for part in kept {
                self.durable.write(write.offset + part.start as u64, &write.bytes[part]);
            }
            // A file's size and its data reach the disk separately.
            if rng.random() {
                self.durable.grow(write.span().end);
            }
        }
        self.size_bytes = self.durable.size_bytes();
        lost
    }

    /// Changes bytes behind everyone's back, in every version of them.
    pub fn damage(&mut self, offset: u64, bytes: &[u8]) {
        self.durable.write(offset, bytes);
        self.size_bytes = self.size_bytes.max(self.durable.size_bytes());
        for write in &mut self.cache {
            if !overlap(write.span(), offset..offset + bytes.len() as u64).is_empty() {
                let mut copy = write.bytes.to_vec();
                overlay(write.offset, &mut copy, offset, bytes);
                write.bytes = copy.into();
            }
        }
    }
}

/// The parts of an interrupted write that land. The shapes are drawn first, because tossing a coin
/// for each sector would almost never give all of a long write, none of it, or all but one sector.
pub(super) fn tear(len: usize, sector_bytes: usize, rng: &mut ChaCha8Rng) -> Vec<Range<usize>> {
    let cut = rng.random_range(0..len / sector_bytes) * sector_bytes;
    let mut parts = match rng.random_range(0..8) {
        0 | 1 => Vec::new(),
        2 | 3 => whole(len),
        4 => whole(cut),
        5 => std::iter::once(cut..len).collect(),
        6 => vec![0..cut, cut + sector_bytes..len],
        _ => {
            (0..len).step_by(sector_bytes).filter(|_| rng.random()).map(|at| at..at + sector_bytes).collect()
        }
    };
    parts.retain(|part| !part.is_empty());
    parts
}

fn whole(len: usize) -> Vec<Range<usize>> {
    std::iter::once(0..len).collect()
}

pub(super) fn overlap(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Copies the part of `from` that lies over `into`, each being at its own offset on the disk.
pub(super) fn overlay(into_offset: u64, into: &mut [u8], from_offset: u64, from: &[u8]) {
    let both =
        overlap(into_offset..into_offset + into.len() as u64, from_offset..from_offset + from.len() as u64);
    if !both.is_empty() {
        let within = |offset| (both.start - offset) as usize..(both.end - offset) as usize;
        into[within(into_offset)].copy_from_slice(&from[within(from_offset)]);
    }
}
