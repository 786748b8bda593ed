//! What each block of a volume must hold. Its bytes follow from its place and from how often it was written.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use rand::RngCore;

const BLOCK_BYTES: usize = 4096;
const STAMP_BYTES: usize = 8;
/// Far more than a compressor looks back.
const NOISE_BYTES: usize = 64 << 20;

/// Blocks are cut from this, since making new random bytes would limit a stream of large writes.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; NOISE_BYTES + BLOCK_BYTES];
    rand::rng().fill_bytes(&mut noise);
    noise
});

pub struct Versions {
    writes: Vec<AtomicU32>,
    /// Differs between volumes.
    hasher: RandomState,
}

impl Versions {
    pub fn new(size_bytes: u64) -> Self {
        let writes = (0..size_bytes).step_by(BLOCK_BYTES).map(|_| AtomicU32::new(0)).collect();
        Self { writes, hasher: RandomState::new() }
    }

    /// Appends the next contents of these bytes to `request`.
    pub fn overwrite(&self, bytes: Range<u64>, request: &mut Vec<u8>) {
        request.reserve((bytes.end - bytes.start) as usize);
        for block in bytes.start as usize / BLOCK_BYTES..bytes.end as usize / BLOCK_BYTES {
            self.writes[block].fetch_add(1, Ordering::Relaxed);
            let (stamp, rest) = self.contents(block);
            request.extend_from_slice(&stamp);
            request.extend_from_slice(rest);
        }
    }

    pub fn check(&self, offset: u64, data: &[u8]) -> Result<()> {
        for (block, found) in (offset as usize / BLOCK_BYTES..).zip(data.chunks(BLOCK_BYTES)) {
            let (stamp, rest) = self.contents(block);
            ensure!(
                found.split_at(STAMP_BYTES) == (&stamp, rest),
                "WRONG DATA at byte {}: it does not hold its last write",
                block * BLOCK_BYTES
            );
        }
        Ok(())
    }

    fn contents(&self, block: usize) -> ([u8; STAMP_BYTES], &'static [u8]) {
        let stamp = self.hasher.hash_one((block, self.writes[block].load(Ordering::Relaxed)));
        (stamp.to_le_bytes(), &NOISE[stamp as usize % NOISE_BYTES..][..BLOCK_BYTES - STAMP_BYTES])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_write_in_its_own_place_passes() {
        let (volume, other) = (Versions::new(1 << 20), Versions::new(1 << 20));
        let write = |versions: &Versions, bytes| {
            let mut data = Vec::new();
            versions.overwrite(bytes, &mut data);
            data
        };
        let (first, beside, foreign) =
            (write(&volume, 0..8192), write(&volume, 8192..16384), write(&other, 0..8192));
        volume.check(0, &first).unwrap();
        let mut damaged = first.clone();
        damaged[8191] ^= 1;
        for wrong in [beside, foreign, damaged] {
            assert!(volume.check(0, &wrong).is_err());
        }
        let second = write(&volume, 4096..8192);
        volume.check(4096, &second).unwrap();
        assert!(volume.check(0, &first).unwrap_err().to_string().contains("at byte 4096"));
    }
}
