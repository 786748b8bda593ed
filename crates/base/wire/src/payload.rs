//! Bytes that carry their checksum with them.

use std::fmt;

use bytes::Bytes;
use parvol_io::Digest;
use parvol_types::TrafficClass;
use parvol_types::limits::{MIB, URGENT_WRITE_BYTES};

/// A frame's payload and its CRC32C, so that sending it again, or to a second peer, costs nothing.
#[derive(Clone, Default, Eq)]
pub struct Payload {
    bytes: Bytes,
    checksum: u32,
    class: TrafficClass,
    digest: Digest,
}

/// Leaves out the digest, which may be keyed.
impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Payload").field(&self.class).field(&self.bytes).finish()
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        (self.checksum, self.class, &self.bytes) == (other.checksum, other.class, &other.bytes)
    }
}

impl Payload {
    /// No bytes.
    pub const EMPTY: Self =
        Self { bytes: Bytes::new(), checksum: 0, class: TrafficClass::Urgent, digest: Digest::new_const() };

    /// Checksums `bytes`. Their size decides their class.
    pub fn new(bytes: Bytes) -> Self {
        Self::with_checksum(bytes, None)
    }

    /// Like [`Self::new`], for bytes whose CRC32C may be known already.
    pub fn with_checksum(bytes: Bytes, checksum: Option<u32>) -> Self {
        debug_assert!(checksum.is_none_or(|known| known == crc32c(&bytes)));
        let checksum = checksum.unwrap_or_else(|| crc32c(&bytes));
        Self::verified(bytes, checksum, Digest::new())
    }

    pub(crate) fn verified(bytes: Bytes, checksum: u32, digest: Digest) -> Self {
        Self { checksum, class: TrafficClass::by_size(bytes.len() as u64), bytes, digest }
    }

    /// The same bytes in another class. No bytes are always urgent, and very many never.
    pub fn with_class(self, class: TrafficClass) -> Self {
        let is_free = (1..=URGENT_WRITE_BYTES).contains(&(self.len() as u64));
        Self { class: if is_free { class } else { self.class }, ..self }
    }

    /// The class, which travels with the bytes to every replica.
    pub fn class(&self) -> TrafficClass {
        self.class
    }

    /// The bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The bytes, without their checksum.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    /// Copies the bytes out of the receive buffer that they are a slice of. A few bytes that are
    /// kept for long would otherwise keep all of that buffer alive. Many bytes are most of theirs.
    pub fn detach(&mut self) {
        if (1..MIB).contains(&(self.len() as u64)) {
            self.bytes = Bytes::copy_from_slice(&self.bytes);
        }
    }

    /// Keeps hashes of the bytes with them. They do not travel.
    pub fn with_digest(self, digest: Digest) -> Self {
        Self { digest, ..self }
    }

    /// What this process's [`Digester`](parvol_io::Digester) made of the bytes when they arrived, or nothing.
    pub fn digest(&self) -> &[u64] {
        &self.digest
    }

    /// The CRC32C of the bytes.
    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    /// How many bytes there are.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }
}

/// The checksum that frames use.
pub fn crc32c(bytes: &[u8]) -> u32 {
    if bytes.is_empty() { 0 } else { crc_fast::crc32_iscsi(bytes) }
}
