//! What the first block of a volume holds while a mount copies a new file system to the rest.
//!
//! It accounts for every sector that the copy has written or may have. So it shows whether an interrupted format is all
//! that the volume holds, whoever has had the volume since (C17).

use parvol_types::limits::SECTOR_BYTES;

/// The size of a mark. It is written in one request, which is atomic (C4).
pub const BLOCK_BYTES: usize = 4096;
/// So many blocks may be written after each mark.
pub const BATCH_BLOCKS: usize = 60;
/// It is stored, so it must not change.
const TEXT: &[u8] = b"parvol found this volume blank, and has not finished making a file system on it.";

/// The sectors that are not zero, by their fingerprints.
#[derive(Clone, Debug, Default)]
pub struct FormatMark {
    /// How many have certainly been written.
    count: u64,
    /// Of their fingerprints.
    sum: u64,
    /// Any of these may have been written too.
    batch: Vec<u64>,
}

impl FormatMark {
    /// Takes the last batch as written, and announces the next: at most [`BATCH_BLOCKS`] blocks, each with its offset.
    pub fn announce(&mut self, blocks: &[(u64, Vec<u8>)]) {
        self.count += self.batch.len() as u64;
        self.sum = self.batch.iter().fold(self.sum, |sum, &it| sum.wrapping_add(it));
        self.batch = blocks.iter().flat_map(|(offset, block)| fingerprints(*offset, block)).collect();
    }

    /// The text, little-endian words, and zeroes.
    pub fn encode(&self) -> [u8; BLOCK_BYTES] {
        let words = [&[self.count, self.sum, self.batch.len() as u64], &self.batch[..]].concat();
        let mut bytes =
            Vec::from_iter(TEXT.iter().copied().chain(words.iter().flat_map(|it| it.to_le_bytes())));
        bytes.extend(fingerprint(0, &bytes).to_le_bytes());
        let mut block = [0; BLOCK_BYTES];
        block[..bytes.len()].copy_from_slice(&bytes);
        block
    }

    /// `None` unless every byte is as [`Self::encode`] has left it.
    pub(crate) fn decode(block: &[u8]) -> Option<Self> {
        let mut words = block.strip_prefix(TEXT)?.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
        let (count, sum, length) = (words.next()?, words.next()?, words.next()?);
        let most = BATCH_BLOCKS as u64 * BLOCK_BYTES as u64 / SECTOR_BYTES;
        let mark = Self { count, sum, batch: words.take(length.min(most) as usize).collect() };
        (mark.encode() == block).then_some(mark)
    }

    /// Strikes off what the volume holds at this offset. `None` if that is more than the mark accounts for.
    pub(crate) fn strike_off(&mut self, offset: u64, bytes: &[u8]) -> Option<()> {
        for found in fingerprints(offset, bytes).filter(|it| !self.batch.contains(it)) {
            (self.count, self.sum) = (self.count.checked_sub(1)?, self.sum.wrapping_sub(found));
        }
        Some(())
    }

    /// Once all that follows the first block has been struck off: whether that was the copy's work alone.
    pub(crate) fn is_balanced(&self) -> bool {
        (self.count, self.sum) == (0, 0)
    }
}

/// By sectors, because the page cache may cut a block into several requests.
fn fingerprints(offset: u64, bytes: &[u8]) -> impl Iterator<Item = u64> {
    let sectors = (offset..).step_by(SECTOR_BYTES as usize).zip(bytes.chunks(SECTOR_BYTES as usize));
    sectors.filter(|(_, sector)| sector.iter().any(|&byte| byte != 0)).map(|(at, it)| fingerprint(at, it))
}

fn fingerprint(offset: u64, bytes: &[u8]) -> u64 {
    let hash = blake3::Hasher::new().update(&offset.to_le_bytes()).update(bytes).finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTOR: usize = SECTOR_BYTES as usize;

    fn holds_only_a_format(volume: &[u8]) -> bool {
        let (first, rest) = volume.split_at(BLOCK_BYTES);
        FormatMark::decode(first)
            .is_some_and(|mut mark| mark.strike_off(BLOCK_BYTES as u64, rest).is_some() && mark.is_balanced())
    }

    #[test]
    fn a_copy_that_ends_at_any_sector_is_recognised_until_any_sector_is_changed() {
        let (mut volume, mut mark) = (vec![0; 8 * BLOCK_BYTES], FormatMark::default());
        let check = |volume: &[u8]| {
            assert!(holds_only_a_format(volume));
            for at in (SECTOR - 1..volume.len()).step_by(SECTOR) {
                let mut changed = volume.to_vec();
                changed[at] ^= 0x80;
                assert!(!holds_only_a_format(&changed), "a write at {at} would be erased");
            }
        };
        for batch in [&[1, 2][..], &[4], &[6], &[]] {
            let blocks =
                Vec::from_iter(batch.iter().map(|it| (it * BLOCK_BYTES as u64, vec![1; BLOCK_BYTES])));
            mark.announce(&blocks);
            volume[..BLOCK_BYTES].copy_from_slice(&mark.encode());
            check(&volume);
            for (offset, block) in blocks {
                for (index, sector) in block.chunks(SECTOR).enumerate().rev() {
                    volume[offset as usize + index * SECTOR..][..SECTOR].copy_from_slice(sector);
                    check(&volume);
                }
            }
        }
    }

    #[test]
    fn a_full_batch_fits() {
        let (mut volume, mut mark) = (vec![1; (1 + BATCH_BLOCKS) * BLOCK_BYTES], FormatMark::default());
        let offsets = (1..=BATCH_BLOCKS).map(|it| (it * BLOCK_BYTES) as u64);
        mark.announce(&Vec::from_iter(offsets.map(|it| (it, vec![1; BLOCK_BYTES]))));
        volume[..BLOCK_BYTES].copy_from_slice(&mark.encode());
        assert!(holds_only_a_format(&volume));
    }
}
