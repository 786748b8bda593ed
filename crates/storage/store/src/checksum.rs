//! The keyed checksum of everything that a client can influence.
//!
//! A CRC would not do, with or without a seed: all blocks that end with their own CRC, as ext4's do,
//! have the same one, so a stale block could pass for the one that should have replaced it.
//!
//! This is GMAC with AES-128, cut to 64 bits. Whatever two contents of up to 16 KiB are, they have the
//! same checksum for about one key in 2^54 at most. That needs the key to be secret, and since nonces repeat, the
//! checksums too: neither ever leaves the store.

use std::rc::Rc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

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
pub struct Key(Rc<LessSafeKey>);

impl Key {
    pub fn new(secret: [u8; 16]) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &secret).expect("AES-128 takes 16 bytes");
        Self(Rc::new(LessSafeKey::new(key)))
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
