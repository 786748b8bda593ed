//! What the journal says.
//!
//! A record states a result, never how it was reached, so replay may begin at any commit with
//! nothing and arrive at a part of the truth. A checkpoint merely repeats the rest.

use bytes::Bytes;
use parvol_types::format::Codec;
use parvol_types::{ChunkId, EntryId, Index, TrustId};

use crate::checkpoint::Progress;
use crate::index::{LEAF_SECTORS, LayerId, LeafKey, Parent, SavedLeaf};
use crate::layout::{CHUNK_SECTORS, Extents, Pieces, Run, Span};
use crate::space::{Counts, WORD_BLOCKS};
use crate::v5::V5;

/// Numbers the records of a disk, from 1, in the order issued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(pub u64);

/// An entry and the place of its payload.
#[derive(Clone, Debug)]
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

/// One change to the store. [`crate::v5`] has its bytes.
#[derive(Clone, Debug)]
pub enum Record {
    Save {
        chunk: Option<(ChunkId, LayerId)>,
        state: Bytes,
    },
    /// Holds an entry, and does not say whether it has been applied.
    Hold(Entry),
    /// From level 3 on: the same, and whether it has.
    HoldMarked(Entry, bool),
    /// From level 3 on: whether the blocks show a held entry.
    Mark {
        chunk: ChunkId,
        id: EntryId,
        is_applied: bool,
    },
    Release {
        chunk: ChunkId,
        id: EntryId,
    },
    Put {
        layer: LayerId,
        extents: Extents,
    },
    Zero {
        layer: LayerId,
        span: Span,
        stamp: Index,
    },
    /// The stamp of a `Zero` alone, since the span may have been written again.
    Zeroed {
        layer: LayerId,
        span: Span,
        stamp: Index,
    },
    Remove {
        chunk: ChunkId,
    },
    /// A slice of a checkpoint: encoded records that repeat part of the state.
    Checkpoint {
        progress: Progress,
        records: Bytes,
    },
    /// All that there is to say of a leaf. If its page is new, the blocks whose count of references
    /// from pages has changed come with it, each with its new count.
    Leaf {
        key: LeafKey,
        leaf: SavedLeaf,
        references: Vec<(Run, u32)>,
    },
    References(References),
    Parent {
        layer: LayerId,
        parent: Option<Parent>,
    },
    /// A `Zero` in a layer that has a parent. It names the leaves that get a zero extent, each by its first
    /// sector, since replay may not yet know which the parent has.
    Hide {
        layer: LayerId,
        span: Span,
        stamp: Index,
        leaves: Vec<u32>,
    },
}

/// How often the leaves' pages refer to each of a range of blocks.
#[derive(Clone, Debug)]
pub struct References {
    /// The first block, divided by 64.
    pub first_word: u32,
    /// A bit for each block that is referred to at all.
    pub bits: Bytes,
    /// The blocks with more than one reference, and their counts.
    pub shared: Vec<(u32, u32)>,
}

impl References {
    pub const WORDS: u32 = 512;

    /// The slice of `counts` that begins at a word, if there is one, and the word after it.
    pub fn slice(counts: &Counts, first_word: u32) -> Option<(Self, u32)> {
        let end = (counts.size().0 as u32).min(first_word.saturating_add(Self::WORDS));
        (first_word < end).then(|| {
            let bits = (first_word..end).flat_map(|word| counts.word(word as usize).to_le_bytes()).collect();
            let shared = counts.shared(first_word * WORD_BLOCKS..end * WORD_BLOCKS).collect();
            (Self { first_word, bits, shared }, end)
        })
    }

    pub fn restore(self, counts: &mut Counts) {
        counts.set_words(self.first_word as usize, self.words());
        self.shared.into_iter().for_each(|(block, count)| counts.set(Run::block(block), count));
    }

    fn words(&self) -> impl ExactSizeIterator<Item = u64> + DoubleEndedIterator {
        self.bits.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word))
    }

    fn is_within(&self, blocks: u32) -> bool {
        let unused = self.words().next_back().map_or(0, u64::leading_zeros);
        let end = (u64::from(self.first_word) + self.words().len() as u64) * u64::from(WORD_BLOCKS);
        end - u64::from(unused) <= blocks.into()
            && self.shared.iter().all(|&(block, count)| block < blocks && count <= MOST_REFERENCES)
    }
}

/// No block has nearly so many, and a count below it cannot overflow.
const MOST_REFERENCES: u32 = 1 << 24;

impl Record {
    /// Holds an entry. Whether it has been applied may be known only from level 3 on.
    pub fn hold(entry: Entry, is_applied: Option<bool>) -> Self {
        match is_applied {
            Some(is_applied) => Self::HoldMarked(entry, is_applied),
            None => Self::Hold(entry),
        }
    }

    /// Whether it names only places that exist. A checksum does not show that.
    pub fn is_within(&self, blocks: u32) -> bool {
        match self {
            Self::Hold(entry) | Self::HoldMarked(entry, _) => entry.is_within(blocks),
            Self::Put { extents, .. } => extents.iter().all(|extent| extent.is_within(blocks)),
            Self::Zero { span, .. } | Self::Zeroed { span, .. } => {
                span.start <= span.end && span.end <= CHUNK_SECTORS
            }
            Self::Leaf { key, leaf, references } => {
                key.first.is_multiple_of(LEAF_SECTORS)
                    && key.first < CHUNK_SECTORS
                    && leaf.is_within(key.first, blocks)
                    && references
                        .iter()
                        .all(|&(run, count)| run.is_within(blocks) && count <= MOST_REFERENCES)
            }
            Self::References(references) => references.is_within(blocks),
            Self::Hide { span, leaves, .. } => {
                let overlaps =
                    |&first: &u32| span.start.max(first) < span.end.min(first.saturating_add(LEAF_SECTORS));
                span.start <= span.end
                    && span.end <= CHUNK_SECTORS
                    && leaves.iter().all(|first| first.is_multiple_of(LEAF_SECTORS) && overlaps(first))
            }
            Self::Parent { layer, parent } => parent.is_none_or(|parent| parent.layer < *layer),
            Self::Save { .. }
            | Self::Mark { .. }
            | Self::Release { .. }
            | Self::Remove { .. }
            | Self::Checkpoint { .. } => true,
        }
    }
}

/// Begins each commit. Only the last one on the disk matters.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    pub session: u64,
    pub trust: TrustId,
    /// The position of the commit's last record.
    pub position: Position,
    /// How much of the file is durably allocated.
    pub blocks: u32,
    /// The blocks from here on are taken never to have been written. Only placement depends on it.
    pub written: u32,
    /// The journal holds every entry of this session's earlier batches.
    pub first_batch: u64,
    /// The segments in which later batches may have their headers.
    pub reserved_space: Vec<u32>,
}

/// Adds the encoding of `value` to `bytes`.
pub fn encode(value: &impl Codec<V5>, bytes: &mut Vec<u8>) {
    value.encode(bytes);
}

/// Decodes a value from the front of `bytes`, and moves past it.
pub fn decode<T: Codec<V5>>(bytes: &mut &[u8]) -> Option<T> {
    T::decode(bytes)
}
