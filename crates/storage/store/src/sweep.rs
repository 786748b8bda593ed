//! The order in which a checkpoint repeats the state.

use std::ops::Bound::{Excluded, Unbounded};

use parvol_types::{ChunkId, EntryId, Index};

use crate::index::{LayerId, LeafKey};
use crate::layout::CHUNK_SECTORS;
use crate::record::{Entry, Record, References};
use crate::state::State;

/// What a sweep will repeat next. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    Node,
    ChunkAfter(Option<ChunkId>),
    EntryAfter(ChunkId, Option<EntryId>),
    LayerFrom(LayerId),
    ZeroedFrom(LayerId, u32),
    LeafFrom(LeafKey),
    ReferencesFrom(u32),
    Done,
    ParentFrom(LayerId),
}

impl Cursor {
    /// The record here, if there is one, and the cursor after it.
    pub fn step(self, state: &State) -> (Option<Record>, Self) {
        let index = &state.index;
        match self {
            Self::Node => {
                (state.node.clone().map(|state| Record::Save { chunk: None, state }), Self::ChunkAfter(None))
            }
            Self::ChunkAfter(last) => {
                match state.chunks.range((last.map_or(Unbounded, Excluded), Unbounded)).next() {
                    Some((&id, chunk)) => (
                        Some(Record::Save { chunk: Some((id, chunk.layer)), state: chunk.state.clone() }),
                        Self::EntryAfter(id, None),
                    ),
                    None => (None, Self::ParentFrom(LayerId(0))),
                }
            }
            Self::EntryAfter(chunk, last) => {
                let held = state.chunks.get(&chunk).map(|it| it.held.iter_from(last.unwrap_or_default()));
                match held.and_then(|mut held| held.find(|&(&id, _)| Some(id) > last)) {
                    Some((&id, held)) => {
                        let entry =
                            Entry { chunk, id, header: held.header.clone(), pieces: held.pieces.clone() };
                        (Some(Record::hold(entry, held.is_applied)), Self::EntryAfter(chunk, Some(id)))
                    }
                    None => (None, Self::ChunkAfter(Some(chunk))),
                }
            }
            Self::ParentFrom(from) => {
                match index.parent_from(from).filter(|_| !planted!(CheckpointOmitsParents)) {
                    Some((layer, parent)) => {
                        let next = layer.0.checked_add(1).map(LayerId);
                        let next = next.map_or(Self::LayerFrom(LayerId(0)), Self::ParentFrom);
                        (Some(Record::Parent { layer, parent: Some(parent) }), next)
                    }
                    None => (None, Self::LayerFrom(LayerId(0))),
                }
            }
            Self::LayerFrom(from) => (
                None,
                index.layer_from(from).map_or(Self::ReferencesFrom(0), |layer| Self::ZeroedFrom(layer, 0)),
            ),
            Self::ZeroedFrom(layer, from) => {
                match index
                    .layer(layer)
                    .zeroed
                    .within(from..CHUNK_SECTORS)
                    .find(|&(_, stamp)| stamp > Index(0))
                {
                    Some((span, stamp)) => {
                        let next = Self::ZeroedFrom(layer, span.end);
                        (Some(Record::Zeroed { layer, span, stamp }), next)
                    }
                    None => (None, Self::LeafFrom(LeafKey { layer, first: 0 })),
                }
            }
            Self::LeafFrom(from) => match index.layer(from.layer).leaves.range(from.first..).next() {
                Some((&first, leaf)) => {
                    let key = LeafKey { first, ..from };
                    let record =
                        Record::Leaf { key, leaf: leaf.to_saved(key.span()), references: Vec::new() };
                    (Some(record), Self::LeafFrom(LeafKey { first: key.span().end, ..from }))
                }
                None => (
                    None,
                    from.layer
                        .0
                        .checked_add(1)
                        .map_or(Self::ReferencesFrom(0), |next| Self::LayerFrom(LayerId(next))),
                ),
            },
            Self::ReferencesFrom(word) => match References::slice(&index.page_references, word) {
                Some((references, next)) => {
                    (Some(Record::References(references)), Self::ReferencesFrom(next))
                }
                None => (None, Self::Done),
            },
            Self::Done => (None, Self::Done),
        }
    }
}
