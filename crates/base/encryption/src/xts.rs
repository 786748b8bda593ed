//! AES-256-XTS of AWS-LC. `journal/encryption.md` compares it with what can be had without `unsafe`.

#![allow(unsafe_code)]

use std::ptr::{NonNull, null, null_mut};

use aws_lc_sys::{
    EVP_CIPHER_CTX, EVP_CIPHER_CTX_free, EVP_CIPHER_CTX_new, EVP_Cipher, EVP_CipherInit_ex, EVP_aes_256_xts,
};

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Decrypt = 0,
    Encrypt = 1,
}

/// Tells `EVP_CipherInit_ex` to keep the direction.
const SAME_DIRECTION: i32 = -1;

pub(crate) struct Xts(NonNull<EVP_CIPHER_CTX>);

// SAFETY: a context belongs to no thread, and only `&mut self` reaches it.
unsafe impl Send for Xts {}

impl Xts {
    /// The two keys must differ.
    pub fn new(keys: &[[u8; 32]; 2], direction: Direction) -> Self {
        aws_lc_rs::init();
        // SAFETY: it has no preconditions.
        let xts = Self(NonNull::new(unsafe { EVP_CIPHER_CTX_new() }).expect("there is memory"));
        // SAFETY: the context is valid, and this cipher reads 64 bytes of key, which it copies.
        let status = unsafe {
            let (cipher, key) = (EVP_aes_256_xts(), keys.as_ptr().cast());
            EVP_CipherInit_ex(xts.0.as_ptr(), cipher, null_mut(), key, null(), direction as i32)
        };
        assert_eq!(status, 1, "AES-XTS refused a key");
        xts
    }

    /// Transforms one data unit, of at least 16 bytes, and appends the result.
    pub fn append(&mut self, number: u64, unit: &[u8], output: &mut Vec<u8>) {
        let (context, tweak) = (self.0.as_ptr(), u128::from(number).to_le_bytes());
        output.reserve(unit.len());
        // SAFETY: the context is valid and has a key, the tweak has 16 bytes, and the output has room for as many bytes as
        // the unit has. On success all of those have been written.
        unsafe {
            let end = output.spare_capacity_mut().as_mut_ptr().cast();
            let is_done =
                EVP_CipherInit_ex(context, null(), null_mut(), null(), tweak.as_ptr(), SAME_DIRECTION) == 1
                    && EVP_Cipher(context, end, unit.as_ptr(), unit.len()) == 1;
            assert!(is_done, "AES-XTS refused a data unit");
            output.set_len(output.len() + unit.len());
        }
    }
}

impl Drop for Xts {
    fn drop(&mut self) {
        // SAFETY: the context is valid, and is not used again.
        unsafe { EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}
