//! Checks that every block holds the last write issued to it.
//!
//! fio cannot: after a timed run it accepts any intact block, so a lost write, or two overlapping
//! writes in the wrong order, would pass. Its log of writes and its blocks' headers say enough.
//!
//! A replayed trace writes parts of blocks, which cannot carry a header, so each sector's checksum is kept instead.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use crc_fast::CrcAlgorithm;
use parvol_testbed::Process;
use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::workload::log_offset;

const BLOCK_BYTES: usize = 4096;
pub const SECTOR_BYTES: usize = 512;

/// What `--verify=crc32c` puts at the start of a block.
#[derive(FromBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct Header {
    magic: u16,
    kind: u16,
    _len: u32,
    seed: u64,
    offset: u64,
    _time: [u32; 2],
    _thread: u16,
    /// The write's place among its job's writes, wrapping.
    number: u16,
    _header_crc: u32,
    /// Of the rest of the block, without the final inversion.
    crc: u32,
}

/// The writes since the last check: all by fio, or all replayed.
#[derive(Default)]
pub struct Issued {
    /// The number of fio's last write to each block that it wrote.
    numbers: HashMap<u64, u16>,
    /// Each replayed write's offset and its sectors' checksums, in the order of issue.
    replayed: Vec<(u64, Vec<u32>)>,
}

/// The checksums of a block's sectors, for those that were written.
type Sectors = [Option<u32>; BLOCK_BYTES / SECTOR_BYTES];

impl Issued {
    /// Reads one job's `--write_iolog`, whose lines of interest end in `write OFFSET LENGTH`.
    pub fn add_job(&mut self, log: &str) -> Result<()> {
        let writes = log.lines().filter_map(|line| line.rsplit_once(" write ")?.1.split_once(' '));
        ensure!(writes.clone().next().is_some(), "fio logged no write");
        for (number, (offset, len)) in writes.enumerate() {
            let (offset, len): (u64, u64) = (offset.parse()?, len.parse()?);
            self.numbers
                .extend((offset..offset + len).step_by(BLOCK_BYTES).map(|block| (block, number as u16)));
        }
        Ok(())
    }

    pub fn followed_by(mut self, later: Self) -> Self {
        self.numbers.extend(later.numbers);
        self.replayed.extend(later.replayed);
        self
    }

    pub fn add_replayed(&mut self, offset: u64, data: &[u8]) {
        self.replayed.push((offset, data.chunks(SECTOR_BYTES).map(checksum).collect()));
    }

    fn replayed_blocks(&self) -> HashMap<u64, Sectors> {
        let mut blocks = HashMap::<_, Sectors>::new();
        for (start, checksums) in &self.replayed {
            for (offset, &checksum) in (*start..).step_by(SECTOR_BYTES).zip(checksums) {
                let within = offset % BLOCK_BYTES as u64;
                blocks.entry(offset - within).or_default()[within as usize / SECTOR_BYTES] = Some(checksum);
            }
        }
        blocks
    }
}

/// Tells one write's data from another's.
#[derive(Clone, Copy, PartialEq)]
enum Fingerprint {
    Fio { seed: u64, crc: u32 },
    Replayed { crc: u32 },
}

/// What each block of an export held when it was last checked.
#[derive(Clone)]
pub struct Contents {
    blocks: Vec<Option<Fingerprint>>,
    /// From this byte on, overlapping writes keep their order.
    ordered_from: u64,
    /// Whether a block that was never written must hold zeroes.
    began_blank: bool,
}

impl Contents {
    pub fn unknown(size_bytes: u64) -> Self {
        Self { blocks: vec![None; size_bytes as usize / BLOCK_BYTES], ordered_from: 0, began_blank: false }
    }

    /// For a new volume that is not filled first.
    pub fn expect_zeroes(&mut self) {
        self.began_blank = true;
    }

    /// For a device that promises no order among overlapping writes: any of a round's pages may have won. No two
    /// overlapping appends are ever in flight.
    pub fn unordered(self) -> Self {
        Self { ordered_from: log_offset((self.blocks.len() * BLOCK_BYTES) as u64), ..self }
    }

    /// Reads it all back from what `reader` prints, given all the writes since the last check.
    pub fn check(&mut self, reader: &mut Command, issued: &Issued) -> Result<()> {
        let (_copier, _, stream) = Process::piped(reader)?;
        self.check_stream(BufReader::with_capacity(1 << 20, stream), issued)
    }

    fn check_stream(&mut self, mut stream: impl Read, issued: &Issued) -> Result<()> {
        let (mut block, replayed) = ([0; BLOCK_BYTES], issued.replayed_blocks());
        for (offset, known) in (0..).step_by(BLOCK_BYTES).zip(&mut self.blocks) {
            stream.read_exact(&mut block).context("cannot read the data back")?;
            let sectors = replayed.get(&offset);
            if self.began_blank
                && sectors.is_none()
                && known.is_none()
                && !issued.numbers.contains_key(&offset)
            {
                ensure!(block == [0; BLOCK_BYTES], "WRONG DATA at byte {offset}: it was never written");
                continue;
            }
            let found = match sectors {
                Some(sectors) => check_sectors(&block, sectors),
                None => check_block(
                    &block,
                    offset,
                    *known,
                    issued.numbers.get(&offset).copied(),
                    offset >= self.ordered_from,
                ),
            };
            *known = Some(found.with_context(|| format!("WRONG DATA at byte {offset}"))?);
        }
        Ok(())
    }
}

fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Of a block that was written only in part, the rest is not checked.
fn check_sectors(block: &[u8], expected: &Sectors) -> Result<Fingerprint> {
    for (at, (sector, expected)) in block.chunks(SECTOR_BYTES).zip(expected).enumerate() {
        ensure!(expected.is_none_or(|it| it == checksum(sector)), "sector {at} does not hold its last write");
    }
    Ok(Fingerprint::Replayed { crc: checksum(block) })
}

fn check_block(
    block: &[u8],
    offset: u64,
    before: Option<Fingerprint>,
    last_write: Option<u16>,
    is_ordered: bool,
) -> Result<Fingerprint> {
    if let (Some(replayed @ Fingerprint::Replayed { crc }), None) = (before, last_write) {
        ensure!(crc == checksum(block), "it changed without being written");
        return Ok(replayed);
    }
    let (&Header { magic, kind, seed, offset: place, number, crc, .. }, rest) =
        Header::ref_from_prefix(block).expect("a block is longer than its header");
    ensure!(magic == 0xacca, "fio did not write this block");
    ensure!(kind < 0x100, "or this fio writes headers of a form that is not known here; 3.33's is");
    ensure!(crc == !checksum(rest), "the block is damaged");
    ensure!(place == offset, "the block belongs at byte {place}");
    let unchanged = before == Some(Fingerprint::Fio { seed, crc });
    if let Some(last) = last_write {
        ensure!(number == last || !is_ordered, "it holds write {number}, and the last one issued was {last}");
        // The number is not enough, since every run's appends have the same numbers.
        ensure!(!unchanged, "it still holds an earlier run's write");
    } else {
        ensure!(unchanged || before.is_none(), "it changed without being written");
    }
    Ok(Fingerprint::Fio { seed, crc })
}

#[cfg(test)]
#[path = "verify_tests.rs"]
mod tests;
