//! Sectors that say which write they belong to. Every byte follows from the run, the write and the
//! sector's place, so data that is damaged, misplaced or left from another run cannot pass for any.

use crate::SECTOR_BYTES;
use crate::history::{Content, Moment};

type Sector = [u8; SECTOR_BYTES];

/// Tells one run's data from another's.
#[derive(Clone, Copy)]
pub struct Salt(pub u64);

impl Salt {
    /// The write's name, then incompressible bytes.
    pub fn sector(self, write: Moment, place: u64) -> Sector {
        let mut sector = [0; SECTOR_BYTES];
        let mut state = scramble(scramble(self.0 ^ write.0) ^ place);
        for word in sector.as_chunks_mut().0 {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            *word = scramble(state).to_le_bytes();
        }
        sector[..8].copy_from_slice(&write.0.to_le_bytes());
        sector
    }

    /// The runs of sectors in `data`, which was read from sector `start` on.
    pub fn describe(self, start: u64, data: &[u8]) -> Vec<(u64, Content)> {
        let mut runs: Vec<(u64, Content)> = Vec::new();
        for (sector, place) in data.as_chunks().0.iter().zip(start..) {
            let content = self.identify(sector, place);
            match runs.last_mut() {
                Some((sectors, last)) if *last == content => *sectors += 1,
                _ => runs.push((1, content)),
            }
        }
        runs
    }

    fn identify(self, sector: &Sector, place: u64) -> Content {
        let write = Moment(u64::from_le_bytes(sector.as_chunks().0[0]));
        if *sector == [0; SECTOR_BYTES] {
            Content::Zeroes
        } else if *sector == self.sector(write, place) {
            Content::Of(write)
        } else {
            Content::Garbage
        }
    }
}

/// The finisher of SplitMix64.
fn scramble(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
