//! What the journal says.
//!
//! A record states a result, never how it was reached, so replay may begin at any commit with
//! nothing and arrive at a part of the truth. A checkpoint merely repeats the rest.

use bytes::Bytes;
use parvol_types::{ChunkId, EntryId, Index, TrustId};
use serde::{Deserialize, Serialize};

use crate::checkpoint::Progress;
use crate::layout::{CHUNK_SECTORS, Extents, Pieces, Span};

/// Numbers the records of a disk, from 1, in the order issued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// An entry and the place of its payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub chunk: ChunkId,
    pub id: EntryId,
    pub header: Bytes,
    pub pieces: Pieces,
}

impl Entry {
    pub fn is_within(&self, blocks: u32) -> bool {
        let sectors: u64 = self.pieces.iter().map(|piece| u64::from(piece.sectors)).sum();
        sectors <= u64::from(CHUNK_SECTORS) && self.pieces.iter().all(|piece| piece.is_within(blocks))
    }
}

/// The order of the variants is part of the format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Save {
        chunk: Option<ChunkId>,
        state: Bytes,
    },
    Hold(Entry),
    Release {
        chunk: ChunkId,
        id: EntryId,
    },
    Put {
        chunk: ChunkId,
        extents: Extents,
    },
    Zero {
        chunk: ChunkId,
        span: Span,
        stamp: Index,
    },
    /// The stamp of a `Zero` alone, since the span may have been written again.
    Zeroed {
        chunk: ChunkId,
        span: Span,
        stamp: Index,
    },
    Remove {
        chunk: ChunkId,
    },
    Checkpoint(Progress),
}

impl Record {
    /// Whether it names only places that exist. A checksum does not show that.
    pub fn is_within(&self, blocks: u32) -> bool {
        match self {
            Self::Hold(entry) => entry.is_within(blocks),
            Self::Put { extents, .. } => extents.iter().all(|extent| extent.is_within(blocks)),
            Self::Zero { span, .. } | Self::Zeroed { span, .. } => {
                span.start <= span.end && span.end <= CHUNK_SECTORS
            }
            Self::Save { .. } | Self::Release { .. } | Self::Remove { .. } | Self::Checkpoint(_) => true,
        }
    }
}

/// Begins each commit. Only the last one on the disk matters.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub session: u64,
    pub heir_of: Option<u64>,
    pub trust: TrustId,
    /// The position of the commit's last record.
    pub position: Position,
    /// How much of the file has been written.
    pub blocks: u32,
    /// The journal holds every entry of this session's earlier batches.
    pub first_batch: u64,
    /// The segments in which later batches may have their headers.
    pub intake: Vec<u32>,
}

/// Adds the encoding of `value` to `bytes`.
pub fn encode(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("a vector takes any encoding");
}

/// Decodes a value from the front of `bytes`, and moves past it.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}
