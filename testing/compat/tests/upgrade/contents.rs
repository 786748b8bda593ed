//! What was written to a volume, and the check of every byte against it.

use std::collections::BTreeMap;
use std::io::{BufReader, Read};

use anyhow::{Result, ensure};
use serde::Deserialize;

const SECTOR_BYTES: usize = 512;

/// Each of its sectors repeats that sector's offset and `number`, as in `make-images`. Number 0 stands for zeroes.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Write {
    pub offset: u64,
    pub len: u64,
    pub number: u64,
}

impl Write {
    pub fn bytes(self) -> Vec<u8> {
        self.sectors().flat_map(|(offset, number)| sector(offset, number)).collect()
    }

    fn sectors(self) -> impl Iterator<Item = (u64, u64)> {
        (self.offset..self.offset + self.len).step_by(SECTOR_BYTES).map(move |offset| (offset, self.number))
    }
}

fn sector(offset: u64, number: u64) -> Vec<u8> {
    let words = if number == 0 { [0, 0] } else { [offset, number] };
    words.map(u64::to_le_bytes).as_flattened().repeat(SECTOR_BYTES / 16)
}

#[derive(Default, Deserialize)]
pub struct History {
    /// In the order in which they took effect.
    pub acknowledged: Vec<Write>,
    /// Sent after every acknowledged write that they overlap, and never answered. No two overlap.
    pub undecided: Vec<Write>,
}

impl History {
    /// Reads the whole volume. Each undecided write must be wholly present or wholly absent (C4), and must be
    /// the same in every later check (C5).
    pub fn check(&mut self, volume: impl Read, size_bytes: u64) -> Result<()> {
        let mut numbers: BTreeMap<_, _> = BTreeMap::new();
        numbers.extend(self.acknowledged.iter().flat_map(|write| write.sectors()));
        let undecided: BTreeMap<_, _> = self.undecided.drain(..).map(|write| (write.offset, write)).collect();
        let (mut volume, mut found) = (BufReader::with_capacity(1 << 20, volume), [0; SECTOR_BYTES]);
        for offset in (0..size_bytes).step_by(SECTOR_BYTES) {
            volume.read_exact(&mut found)?;
            if let Some(&write) = undecided.get(&offset).filter(|write| sector(offset, write.number) == found)
            {
                numbers.extend(write.sectors());
                self.acknowledged.push(write);
            }
            let number = numbers.get(&offset).copied().unwrap_or(0);
            ensure!(sector(offset, number) == found, "at {offset}, {:?} is not write {number}", &found[..16]);
        }
        ensure!(volume.read(&mut found)? == 0, "the volume is too long");
        Ok(())
    }
}
