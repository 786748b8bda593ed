//! Which requests a load draws. They gather around the borders between chunks, where most can go wrong,
//! and leave the middle of each chunk to requests that a test makes by hand.

use rand::Rng;

use crate::history::{Request, Verb};
use crate::{MIB, PAGE};

/// The longest write that a volume takes.
const LONGEST: u64 = 32 * MIB;

/// The kinds of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Reads, writes and trims of every size and alignment, in bursts
    Everything,
    /// Writes of whole pages, evenly paced
    Pages,
    /// Whole pages, one request in sixteen a read, and half of them to an eighth of the chunks
    Skewed,
    /// A mebibyte each, and seven in eight of them reads
    LargeReads,
    /// The same with writes
    LargeWrites,
}

/// What a load draws its requests from.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The kinds of request.
    pub mix: Mix,
    /// The size of the volume's chunks.
    pub chunk: u64,
    /// How far from a border requests go. Twice this is the longest request.
    pub reach: u64,
    /// Of the draws.
    pub seed: u64,
}

impl Workload {
    /// How many requests go at once when the load is paced.
    pub(super) fn burst(&self) -> u32 {
        match self.mix {
            Mix::Everything => 64,
            Mix::Pages => 4,
            Mix::Skewed | Mix::LargeReads | Mix::LargeWrites => 1,
        }
    }

    /// A request to a volume of that many sectors.
    pub(super) fn draw(&self, rng: &mut impl Rng, volume: u64) -> Request {
        let (verb, length, alignment) = match self.mix {
            Mix::Everything => (verb(rng), self.length(rng), if rng.random_bool(0.5) { PAGE } else { 1 }),
            Mix::Pages => (Verb::Write, PAGE, PAGE),
            Mix::Skewed => (read_if(rng.random_ratio(1, 16)), PAGE, PAGE),
            Mix::LargeReads => (read_if(rng.random_ratio(7, 8)), MIB, PAGE),
            Mix::LargeWrites => (read_if(rng.random_ratio(1, 8)), MIB, PAGE),
        };
        // A quarter of the requests fall within a 256th of the reach.
        let distance = (rng.random::<f64>().powi(4) * self.reach as f64) as u64;
        let border = self.border(rng, volume);
        let middle = if rng.random() { border + distance } else { border.saturating_sub(distance) };
        let (low, high) = (border.saturating_sub(self.reach), volume.min(border + self.reach));
        let length = length.min(high - low);
        let start = middle.saturating_sub(length / 2).clamp(low, high - length) / alignment * alignment;
        Request(verb, start..start + length)
    }

    fn length(&self, rng: &mut impl Rng) -> u64 {
        match rng.random_range(0..1000) {
            0..400 => rng.random_range(1..=16),
            400..900 => PAGE,
            900..995 => rng.random_range(1..=8 * PAGE),
            995..999 => rng.random_range(1..=MIB),
            _ => rng.random_range(1..=LONGEST.min(2 * self.reach)),
        }
    }

    /// The two ends of the volume count as borders.
    fn border(&self, rng: &mut impl Rng, volume: u64) -> u64 {
        let chunks = volume.div_ceil(self.chunk);
        let border = match self.mix {
            Mix::Everything if rng.random_bool(0.25) => 1,
            Mix::Everything | Mix::Pages | Mix::LargeReads | Mix::LargeWrites => rng.random_range(0..=chunks),
            Mix::Skewed => (rng.random::<f64>().powi(3) * (chunks + 1) as f64) as u64,
        };
        volume.min(self.chunk * border)
    }
}

fn read_if(is_read: bool) -> Verb {
    if is_read { Verb::Read } else { Verb::Write }
}

fn verb(rng: &mut impl Rng) -> Verb {
    match rng.random_range(0..100) {
        0..58 => Verb::Write,
        58..96 => Verb::Read,
        96..98 => Verb::Trim,
        _ => Verb::Zero,
    }
}
