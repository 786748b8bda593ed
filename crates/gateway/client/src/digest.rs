//! The two hashes of a write's data: the CRC32C for its frame, and the one in its fingerprint.

use bytes::Bytes;
use parvol_io::Digest;
use parvol_wire::{Payload, crc32c};
use twox_hash::XxHash3_64;

/// Hashes a write's data for [`Volume::submit_digested`](crate::Volume::submit_digested). Any thread may call it.
pub fn write_digest(data: &[u8]) -> Digest {
    [crc32c(data).into(), XxHash3_64::oneshot(data)].into()
}

/// `digest` is of exactly this data, or empty.
pub(crate) fn payload_of(data: Bytes, digest: Digest) -> Payload {
    Payload::with_checksum(data, digest.first().map(|&crc| crc as u32)).with_digest(digest)
}

pub(crate) fn content_hash(payload: &Payload) -> u64 {
    payload.digest().get(1).copied().unwrap_or_else(|| XxHash3_64::oneshot(payload.bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_changes_neither_hash() {
        let data = Bytes::from_iter((0..=255).cycle().take(5120));
        let (digested, plain) = (payload_of(data.clone(), write_digest(&data)), Payload::new(data));
        assert_eq!((digested.checksum(), content_hash(&digested)), (plain.checksum(), content_hash(&plain)));
    }
}
