//! What `volume verify` compares in place of the bytes themselves.
//!
//! It is equal for equal bytes, and not a CRC, which is the same for all blocks that end with their own. Parts that are
//! all zeroes are left out. So it costs what is written, and a range is never in memory as a whole.

use std::collections::BTreeMap;

const PART_BYTES: usize = 64 << 10;

/// Takes the written pieces of a range, in any order.
pub struct Digester {
    len: usize,
    /// The parts that have yet to be filled, each with how many bytes it has been given.
    open: BTreeMap<usize, (Vec<u8>, usize)>,
    hashes: BTreeMap<usize, blake3::Hash>,
}

impl Digester {
    pub fn new(len: usize) -> Self {
        Self { len, open: BTreeMap::new(), hashes: BTreeMap::new() }
    }

    /// No two pieces overlap.
    pub fn add(&mut self, mut offset: usize, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (number, at) = (offset / PART_BYTES, offset % PART_BYTES);
            let part_len = PART_BYTES.min(self.len - number * PART_BYTES);
            let (piece, rest) = bytes.split_at(bytes.len().min(part_len - at));
            (offset, bytes) = (offset + piece.len(), rest);
            if piece.len() == part_len {
                self.hash(number, piece);
                continue;
            }
            let (mut part, filled) = self.open.remove(&number).unwrap_or_else(|| (vec![0; part_len], 0));
            part[at..][..piece.len()].copy_from_slice(piece);
            match filled + piece.len() {
                filled if filled == part_len => self.hash(number, &part),
                filled => drop(self.open.insert(number, (part, filled))),
            }
        }
    }

    fn hash(&mut self, number: usize, part: &[u8]) {
        static ZEROES: [u8; PART_BYTES] = [0; PART_BYTES];
        if *part != ZEROES[..part.len()] {
            self.hashes.insert(number, blake3::hash(part));
        }
    }

    pub fn finish(mut self) -> [u8; 16] {
        for (number, (part, _)) in std::mem::take(&mut self.open) {
            self.hash(number, &part);
        }
        let mut hasher = blake3::Hasher::new();
        for (&number, hash) in &self.hashes {
            hasher.update(&(number as u64).to_le_bytes()).update(hash.as_bytes());
        }
        *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest_of(bytes: &[u8]) -> [u8; 16] {
        let mut digester = Digester::new(bytes.len());
        digester.add(0, bytes);
        digester.finish()
    }

    #[test]
    fn blocks_that_end_with_their_own_crc_have_different_digests() {
        let self_checked = |byte| {
            let body = [byte; 4088];
            [&body[..], &crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &body).to_le_bytes()].concat()
        };
        assert_ne!(digest_of(&self_checked(1)), digest_of(&self_checked(2)));
    }

    #[test]
    fn equal_parts_in_different_places_have_different_digests() {
        let [ones, zeroes] = [1, 0].map(|byte| vec![byte; PART_BYTES]);
        assert_ne!(digest_of(&[&ones[..], &zeroes].concat()), digest_of(&[zeroes, ones].concat()));
    }

    /// A replica on 0.3.0 digests the whole range like this.
    #[test]
    fn pieces_in_any_order_give_the_digest_of_the_whole() {
        let mut whole = vec![0; 5 * PART_BYTES + 1024];
        let mut digester = Digester::new(whole.len());
        for (fill, sectors) in [(1, 641..642), (2, 100..300), (0, 384..512), (3, 0..100), (4, 630..641)] {
            let piece = &mut whole[sectors.start * 512..sectors.end * 512];
            piece.fill(fill);
            digester.add(sectors.start * 512, piece);
        }
        let mut hasher = blake3::Hasher::new();
        for (number, part) in
            (0_u64..).zip(whole.chunks(PART_BYTES)).filter(|it| it.1.iter().any(|&byte| byte > 0))
        {
            hasher.update(&number.to_le_bytes()).update(blake3::hash(part).as_bytes());
        }
        assert_eq!(digester.finish(), hasher.finalize().as_bytes()[..16]);
    }
}
