//! The header of a batch: one block that describes its entries until the journal does.
//!
//! A header that fails its checksum looks like any free block. So each half of the block has a copy, or one flipped bit
//! would hide acknowledged appends.

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Checksum, Key, Role};
use crate::layout::BLOCK_BYTES;
use crate::record::{Entry, Position, decode};

const COPY_BYTES: usize = BLOCK_BYTES as usize / 2;
pub const BODY_BYTES: usize = COPY_BYTES - size_of::<Fields>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Fields {
    /// Of the other fields and the body.
    checksum: Checksum,
    len: U32,
    session: U64,
    number: U64,
    durable: U64,
    block: U32,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// Random and never shown outside, so neither a payload nor an older header can pass for this one.
    pub session: u64,
    pub number: u64,
    /// How far the journal was durable when the batch was written.
    pub durable: Position,
    pub block: u32,
}

/// A header as it was read back.
pub struct Found {
    pub header: Header,
    pub entries: Vec<(Position, Entry)>,
    /// Otherwise the first is torn or damaged.
    pub is_first_copy: bool,
}

/// At least the length of an entry's encoding in a body.
pub fn most_bytes(entry: &Entry, payload_blocks: u64) -> usize {
    48 + entry.header.len() + 14 * payload_blocks as usize
}

impl Header {
    /// `body` is a series of encoded `(Position, Entry)`.
    pub fn encode(self, key: &Key, body: &[u8]) -> Bytes {
        let fields = Fields {
            checksum: [0; 8],
            len: (body.len() as u32).into(),
            session: self.session.into(),
            number: self.number.into(),
            durable: self.durable.0.into(),
            block: self.block.into(),
        };
        assert!(body.len() <= BODY_BYTES);
        let len = size_of::<Fields>() + body.len();
        let mut bytes = Vec::with_capacity(COPY_BYTES + len);
        bytes.extend_from_slice(fields.as_bytes());
        bytes.extend_from_slice(body);
        let sum = key.checksum(Role::BatchHeader { block: self.block }, &bytes[size_of::<Checksum>()..]);
        bytes[..sum.len()].copy_from_slice(&sum);
        bytes.resize(COPY_BYTES, 0);
        bytes.extend_from_within(..len);
        bytes.into()
    }

    /// The header that `session` wrote at `block`, if that is what `bytes` are.
    pub fn decode(key: &Key, session: u64, block: u32, bytes: &[u8]) -> Option<Found> {
        // Before 0.4.0 there was one copy, which could fill the block. After a torn write one may be an older header's.
        let copies = [COPY_BYTES, 0].map(|at| {
            let (header, entries) = Self::decode_copy(key, session, block, &bytes[at..])?;
            Some(Found { header, entries, is_first_copy: at == 0 })
        });
        copies.into_iter().flatten().max_by_key(|found| found.header.number)
    }

    fn decode_copy(
        key: &Key,
        session: u64,
        block: u32,
        bytes: &[u8],
    ) -> Option<(Self, Vec<(Position, Entry)>)> {
        let (fields, rest) = Fields::ref_from_prefix(bytes).ok()?;
        if fields.session != session || fields.block != block {
            return None;
        }
        let mut body = rest.get(..fields.len.get() as usize)?;
        let covered = &bytes[size_of::<Checksum>()..size_of::<Fields>() + body.len()];
        if fields.checksum != key.checksum(Role::BatchHeader { block }, covered) {
            return None;
        }
        let mut entries = Vec::new();
        while !body.is_empty() {
            entries.push(decode(&mut body)?);
        }
        let durable = Position(fields.durable.get());
        Some((Self { session, number: fields.number.get(), durable, block }, entries))
    }
}
