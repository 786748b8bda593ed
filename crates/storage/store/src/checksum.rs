//! The keyed checksum of everything that a client can influence.
//!
//! A CRC would not do, with or without a seed: all blocks that end with their own CRC, as ext4's do,
//! have the same one, so a stale block could pass for the one that should have replaced it.
//!
//! This is GMAC with AES-128, cut to 64 bits. Whatever two contents of up to 16 KiB are, they have the
//! same checksum for about one key in 2^54 at most. That needs the key to be secret, and since nonces repeat, the
//! checksums too: neither ever leaves the store.

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parvol_io::Digest;

use crate::layout::{BLOCK_BYTES, PIECE_BLOCKS};

const PIECE_BYTES: usize = PIECE_BLOCKS as usize * BLOCK_BYTES as usize;

pub type Checksum = [u8; 8];

/// What is checked, and where it belongs. The same bytes have unrelated checksums in different roles.
#[derive(Clone, Copy)]
pub enum Role {
    Piece { block: u32 },
    BatchHeader { block: u32 },
    JournalPage { number: u64 },
}

/// One store's key. Clones share it.
#[derive(Clone)]
pub struct Key(Arc<LessSafeKey>);

impl Key {
    pub fn new(secret: [u8; 16]) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &secret).expect("AES-128 takes 16 bytes");
        Self(Arc::new(LessSafeKey::new(key)))
    }

    /// Hashes each 16 KiB of a payload, for [`Self::piece_checksum`].
    ///
    /// GMAC is a hash of the bytes XOR a mask that depends only on the nonce, and no bytes hash to zero. So the hash
    /// can be computed before the place is known.
    pub fn digester(&self) -> impl Fn(&[u8]) -> Digest + Send + Sync + use<> {
        let (key, role) = (self.clone(), Role::Piece { block: 0 });
        let mask = key.mask(role);
        move |payload| {
            payload
                .chunks(PIECE_BYTES)
                .map(|piece| u64::from_ne_bytes(key.checksum(role, piece)) ^ mask)
                .collect()
        }
    }

    /// The checksum at `block` of a part of a payload. It reads the bytes only if the digest lacks that part.
    pub fn piece_checksum(&self, block: u32, payload: &[u8], part: Range<usize>, digest: &[u64]) -> Checksum {
        let role = Role::Piece { block };
        let is_whole =
            part.start.is_multiple_of(PIECE_BYTES) && part.end == payload.len().min(part.start + PIECE_BYTES);
        let Some(hash) = digest.get(part.start / PIECE_BYTES).filter(|_| is_whole) else {
            return self.checksum(role, &payload[part]);
        };
        let checksum = (hash ^ self.mask(role)).to_ne_bytes();
        debug_assert_eq!(checksum, self.checksum(role, &payload[part]));
        checksum
    }

    fn mask(&self, role: Role) -> u64 {
        u64::from_ne_bytes(self.checksum(role, &[]))
    }

    pub fn checksum(&self, role: Role, bytes: &[u8]) -> Checksum {
        let (kind, place): (u8, u64) = match role {
            Role::Piece { block } => (0, block.into()),
            Role::BatchHeader { block } => (1, block.into()),
            Role::JournalPage { number } => (2, number),
        };
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&place.to_le_bytes());
        nonce[8] = kind;
        // GMAC is GCM with nothing to encrypt.
        let tag = self
            .0
            .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(bytes), &mut [])
            .expect("GCM fails only on gigabytes");
        *tag.as_ref().first_chunk().expect("a tag has 16 bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_gives_the_same_checksums_however_the_payload_is_cut() {
        let key = Key::new([9; 16]);
        let payload = Vec::from_iter((0..41 << 10).map(|at: u32| (at % 251) as u8));
        let digest = key.digester()(&payload);
        assert_eq!(digest.len(), 3);
        for (block, (start, end)) in
            (5..).zip([(0, 16), (16, 32), (32, 41), (0, 8), (8, 24), (32, 36), (36, 41)])
        {
            let part = start << 10..end << 10;
            let expected = key.checksum(Role::Piece { block }, &payload[part.clone()]);
            assert_eq!(key.piece_checksum(block, &payload, part, &digest), expected);
        }
    }
}
