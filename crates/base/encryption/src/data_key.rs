//! The key that encrypts one volume's sectors, and its wrapping. The labels here are part of the stored format.

use std::fmt;

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use base64::prelude::{BASE64_STANDARD, Engine};
use parvol_types::WrappedKey;
use serde::{Deserialize, Serialize};

use crate::UserKey;

const ID_LABEL: &[u8] = b"parvol data key id";
const WRAPPING_LABEL: &[u8] = b"parvol wrapping key";
/// Key wrap adds this much, by which a wrong key is recognised.
const CHECK_BYTES: usize = 8;

/// The two keys of AES-256-XTS. It never changes, and the volume's snapshots, backups and copies share it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey(pub(crate) [[u8; 32]; 2]);

impl DataKey {
    /// A new one, from the system's random numbers.
    pub fn generate() -> Self {
        let mut halves = [[0; 32]; 2];
        aws_lc_rs::rand::fill(halves.as_flattened_mut()).expect("the system has random numbers");
        Self(halves)
    }

    /// For tests that must repeat. The halves must differ.
    pub fn from_halves(halves: [[u8; 32]; 2]) -> Self {
        Self(halves)
    }

    /// See [`WrappedKey::id`].
    pub fn id(&self) -> String {
        derive(&[], self.0.as_flattened(), ID_LABEL)[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// For a new volume.
    pub fn wrap(&self, key: &UserKey) -> WrappedKey {
        let (id, mut sealed) = (self.id(), [0; size_of::<Self>() + CHECK_BYTES]);
        wrapping_key(key, &id).wrap(self.0.as_flattened(), &mut sealed).expect("the lengths fit");
        WrappedKey { id, revision: 0, sealed: BASE64_STANDARD.encode(sealed) }
    }

    /// `None` if it was wrapped with another key, or has been changed.
    pub fn unwrap(wrapped: &WrappedKey, key: &UserKey) -> Option<Self> {
        let sealed =
            <[u8; size_of::<Self>() + CHECK_BYTES]>::try_from(BASE64_STANDARD.decode(&wrapped.sealed).ok()?);
        let mut halves = [[0; 32]; 2];
        wrapping_key(key, &wrapped.id).unwrap(&sealed.ok()?, halves.as_flattened_mut()).ok()?;
        Some(Self(halves)).filter(|it| it.id() == wrapped.id)
    }
}

impl fmt::Debug for DataKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "DataKey({})", self.id())
    }
}

fn wrapping_key(key: &UserKey, id: &str) -> AesKek {
    AesKek::new(&AES_256, &derive(id.as_bytes(), &key.0, WRAPPING_LABEL)).expect("it has 256 bits")
}

fn derive(salt: &[u8], secret: &[u8], label: &[u8]) -> [u8; 32] {
    let (extracted, mut derived) = (Salt::new(HKDF_SHA256, salt).extract(secret), [0; 32]);
    extracted.expand(&[label], HKDF_SHA256).and_then(|it| it.fill(&mut derived)).expect("it is one block");
    derived
}
