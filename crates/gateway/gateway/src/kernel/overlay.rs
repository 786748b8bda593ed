//! What a file system writes while it mounts a snapshot.
//!
//! A snapshot of a mounted volume has a journal that was not closed, and its files are right only once that is
//! replayed. The replay's writes go to a sparse file in memory, which outlives the gateway. It has a byte for each
//! sector, which says whether that has been written, and then the sectors.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use parvol_types::Range;
use parvol_types::limits::{MAX_REQUEST_BYTES, SECTOR_BYTES};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

const SECTOR: usize = SECTOR_BYTES as usize;
/// Where the sectors begin. The marks of the largest volume end before it.
const SECTORS_AT: u64 = 1 << 41;

/// The sectors that have been written over a snapshot.
#[derive(Debug)]
pub struct Overlay(pub File);

impl Overlay {
    /// An empty one.
    pub fn new() -> io::Result<Self> {
        let file =
            File::from(memfd_create("parvol-overlay", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(SECTORS_AT)?;
        Ok(Self(file))
    }

    /// Makes every later write fail, in all processes. One that succeeded would be lost at the unmount.
    pub fn seal(&self) -> io::Result<()> {
        Ok(fcntl_add_seals(&self.0, SealFlags::WRITE)?)
    }

    /// A gateway that dies in between has not answered, so its successor writes the same again.
    pub(super) fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_all_at(data, SECTORS_AT + offset)?;
        self.0.write_all_at(&vec![1; data.len() / SECTOR], offset / SECTOR_BYTES)
    }

    /// A replay zeroes little, so more than a write's length is refused.
    pub(super) fn zero(&self, range: Range) -> io::Result<()> {
        if range.len > MAX_REQUEST_BYTES {
            return Err(io::ErrorKind::Unsupported.into());
        }
        self.write(range.offset, &vec![0; range.len as usize])
    }

    /// Gives the snapshot's data from `offset` on, with what has been written over it.
    pub(super) fn cover(&self, offset: u64, data: Bytes) -> io::Result<Bytes> {
        let mut marks = vec![0; data.len() / SECTOR];
        self.0.read_exact_at(&mut marks, offset / SECTOR_BYTES)?;
        if !marks.contains(&1) {
            return Ok(data);
        }
        let mut data = data.to_vec();
        for (at, sector) in data.chunks_mut(SECTOR).enumerate().filter(|(at, _)| marks[*at] == 1) {
            self.0.read_exact_at(sector, SECTORS_AT + offset + (at * SECTOR) as u64)?;
        }
        Ok(data.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_exactly_the_sectors_written_before_it_was_sealed() {
        let (overlay, far) = (Overlay::new().unwrap(), (512 << 40) - 4 * SECTOR_BYTES);
        overlay.write(far + SECTOR_BYTES, &[7; 2 * SECTOR]).unwrap();
        overlay.zero(Range::new(far + 2 * SECTOR_BYTES, SECTOR_BYTES)).unwrap();
        overlay.seal().unwrap();
        assert!(overlay.write(far, &[8; SECTOR]).is_err());
        let read = overlay.cover(far, vec![1; 4 * SECTOR].into()).unwrap();
        assert_eq!(read, [1, 7, 0, 1].map(|byte| [byte; SECTOR]).concat());
    }
}
