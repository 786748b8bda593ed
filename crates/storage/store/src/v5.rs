//! The layout of the journal's records and of the entries in a batch header, in versions 5 and 6 of the store.
//!
//! It is frozen: see [`parvol_types::format`]. `docs/internals/format.md` says what each field means.

use bytes::Bytes;
use parvol_types::{ChunkId, EntryId, Index, TrustId, layout};

use crate::LayerName;
use crate::checkpoint::Progress;
use crate::index::{LayerId, LeafChange, LeafKey, LeafPage, Occupancy, Parent, SavedLeaf};
use crate::layout::{Extent, Extents, Piece, Pieces, Run, Span};
use crate::page::Link;
use crate::record::{Entry, Position, Record, References, Summary};
use crate::sweep::Cursor;

pub struct V5;

layout!([V5] {
    struct Summary {
        session: u64; unused Option<u64>,
        trust: TrustId,
        position: Position,
        blocks: u32,
        written: u32,
        first_batch: u64,
        reserved_space: Vec<u32>,
    };
    enum Record {
        0 => Save { chunk: Option<(ChunkId, LayerId)>, state: Bytes },
        1 => Hold(entry: Entry),
        2 => Release { chunk: ChunkId, id: EntryId },
        3 => Put { layer: LayerId, extents: Extents },
        4 => Zero { layer: LayerId, span: Span, stamp: Index },
        5 => Zeroed { layer: LayerId, span: Span, stamp: Index },
        6 => Remove { chunk: ChunkId },
        7 => Checkpoint { progress: Progress, records: Bytes },
        8 => Leaf { key: LeafKey, leaf: SavedLeaf, references: Vec<(Run, u32)> },
        9 => References(references: References),
        10 => Parent { layer: LayerId, parent: Option<Parent> },
        11 => Hide { layer: LayerId, span: Span, stamp: Index, leaves: Vec<u32> },
        12 => HoldMarked(entry: Entry, is_applied: bool),
        13 => Mark { chunk: ChunkId, id: EntryId, is_applied: bool },
    };

    struct Position { 0: u64 };
    struct Entry { chunk: ChunkId, id: EntryId, header: Bytes, pieces: Pieces };
    struct Piece { block: u32, sectors: u8, checksum: [u8; 8] };
    struct Extent { start: u32, len: u16, skip: u8, piece: Piece, stamp: Index };
    struct Span { start: u32, end: u32 };
    struct Run { start: u32, len: u32 };
    struct References { first_word: u32, bits: Bytes, shared: Vec<(u32, u32)> };

    struct LayerId { 0: u64 };
    struct LayerName { 0: u64 };
    struct Parent { layer: LayerId, snapshot: Option<LayerName> };
    struct LeafKey { layer: LayerId, first: u32 };
    struct SavedLeaf { page: Option<LeafPage>, changes: Vec<LeafChange>, top_stamp: Index };
    struct LeafPage { pieces: Pieces, split: u8, extents: u16, base_stamp: u64, occupancy: Occupancy };
    struct Occupancy { data_bytes: u32, waste_sectors: u32 };
    enum LeafChange { 0 => Put(extent: Extent), 1 => Zero(span: Span) };

    struct Progress { start: Link, cursor: Cursor };
    struct Link { number: u64, blocks: [u32; 2], previous: [u8; 8] };
    enum Cursor {
        0 => Node,
        1 => ChunkAfter(chunk: Option<ChunkId>),
        2 => EntryAfter(chunk: ChunkId, id: Option<EntryId>),
        3 => LayerFrom(layer: LayerId),
        4 => ZeroedFrom(layer: LayerId, sector: u32),
        5 => LeafFrom(key: LeafKey),
        6 => ReferencesFrom(word: u32),
        7 => Done,
        8 => ParentFrom(layer: LayerId),
    };
});

#[cfg(test)]
mod tests;
