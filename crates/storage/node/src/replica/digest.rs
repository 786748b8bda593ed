//! What `volume verify` compares in place of the bytes themselves.

/// Parts of this size that are all zeroes are left out, so that unwritten space costs little.
const PART_BYTES: usize = 64 << 10;

/// Equal for equal bytes. It is not a CRC, which is the same for all blocks that end with their own.
pub fn digest_of(bytes: &[u8]) -> u128 {
    static ZEROES: [u8; PART_BYTES] = [0; PART_BYTES];
    let mut hasher = blake3::Hasher::new();
    for (number, part) in (0_u64..).zip(bytes.chunks(PART_BYTES)) {
        if *part != ZEROES[..part.len()] {
            hasher.update(&number.to_le_bytes()).update(blake3::hash(part).as_bytes());
        }
    }
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
