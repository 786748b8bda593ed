//! The header of a batch: one block that describes its entries until the journal does.

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Checksum, Key, Role};
use crate::layout::BLOCK_BYTES;
use crate::record::{Entry, Position, decode};

pub const BODY_BYTES: usize = BLOCK_BYTES as usize - size_of::<Fields>();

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
        let mut bytes = [fields.as_bytes(), body].concat();
        assert!(bytes.len() <= BLOCK_BYTES as usize);
        let sum = key.checksum(Role::BatchHeader { block: self.block }, &bytes[size_of::<Checksum>()..]);
        bytes[..sum.len()].copy_from_slice(&sum);
        bytes.into()
    }

    /// The header that `session` wrote at `block`, if that is what `bytes` are.
    pub fn decode(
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
