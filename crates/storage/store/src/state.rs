//! Everything that the journal describes, in memory. Replay makes the same changes as the records did
//! when they were issued, except that it pins and settles nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parvol_types::{ChunkId, DequeMap, EntryId};

use crate::index::{BlockIndex, CHANGE_BYTES, LEAF_BYTES, LayerId, Releases};
use crate::layout::{Pieces, Run};
use crate::record::{Entry, Position, Record};
use crate::space::Counts;

/// Generous guesses at the size of encodings, from which the journal's reserve is worked out.
const RECORD_BYTES: u64 = 32;
const PIECE_BYTES: u64 = 14 + 28;
/// The most that a trim adds for a leaf of a snapshot.
pub const HIDDEN_LEAF_BYTES: u64 = LEAF_BYTES + CHANGE_BYTES;

pub struct Held {
    pub header: Bytes,
    pub pieces: Pieces,
    /// Absent if it was stored below level 3, and has not been marked since.
    pub is_applied: Option<bool>,
}

impl Held {
    pub fn payload_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len_bytes() as u64).sum()
    }

    /// Pays ahead for being applied, which a full disk must allow.
    fn checkpoint_bytes(&self) -> u64 {
        RECORD_BYTES + self.header.len() as u64 + self.pieces.len() as u64 * PIECE_BYTES
    }

    fn runs(&self) -> impl Iterator<Item = Run> {
        self.pieces.iter().map(|piece| piece.run())
    }
}

#[derive(Default)]
pub struct Chunk {
    /// The position of the record that made it.
    pub born: Position,
    /// Its top layer.
    pub layer: LayerId,
    pub state: Bytes,
    pub held: DequeMap<EntryId, Held>,
    /// The leaves to which trims that have been accepted will add a zero extent, by first sector.
    pub promised_leaves: BTreeSet<u32>,
    /// How much longer than [`State::allowance_bytes`] its state may become.
    pub extra_allowance_bytes: u64,
}

#[derive(Default)]
pub struct State {
    pub node: Option<Bytes>,
    pub chunks: BTreeMap<ChunkId, Chunk>,
    pub index: BlockIndex,
    /// The share of a checkpoint that is saved states and held entries.
    saved_bytes: u64,
    /// The part of that which is the chunks' states.
    chunk_state_bytes: u64,
    /// How long each chunk's state is expected to become.
    pub allowance_bytes: u64,
    /// The sum of all [`Chunk::promised_leaves`].
    promised_leaves: u64,
    /// The sum of all [`Chunk::extra_allowance_bytes`].
    extra_allowance_bytes: u64,
}

impl State {
    /// About how long a checkpoint would be.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.saved_bytes + self.chunks.len() as u64 * RECORD_BYTES + self.index.checkpoint_bytes()
    }

    /// How long it may become without asking for room again: the chunks' states may grow within their allowances,
    /// and the trims that have been accepted may be applied.
    pub fn charged_bytes(&self) -> u64 {
        self.checkpoint_bytes()
            + self.allowed_bytes().saturating_sub(self.chunk_state_bytes)
            + self.promised_leaves * HIDDEN_LEAF_BYTES
    }

    /// How long all the chunks' states together are expected to become.
    pub fn allowed_bytes(&self) -> u64 {
        self.chunks.len() as u64 * self.allowance_bytes + self.extra_allowance_bytes
    }

    pub fn set_extra_allowance(&mut self, chunk: ChunkId, bytes: u64) {
        let Some(chunk) = self.chunks.get_mut(&chunk) else { return };
        self.extra_allowance_bytes += bytes;
        self.extra_allowance_bytes -= std::mem::replace(&mut chunk.extra_allowance_bytes, bytes);
    }

    /// Changes the [`Chunk::promised_leaves`] of a chunk, if it exists.
    pub fn edit_promised(&mut self, chunk: ChunkId, change: impl FnOnce(&mut BTreeSet<u32>)) {
        let Some(Chunk { promised_leaves, .. }) = self.chunks.get_mut(&chunk) else { return };
        self.promised_leaves -= promised_leaves.len() as u64;
        change(promised_leaves);
        self.promised_leaves += promised_leaves.len() as u64;
    }

    /// `releases` is absent in replay, which may also meet a chunk before the checkpoint's copy of its save.
    pub fn change(&mut self, record: Record, mut releases: Option<&mut Releases>) {
        let position = releases.as_ref().map_or(Position(0), |releases| releases.position);
        let born = || Chunk { born: position, ..Chunk::default() };
        match record {
            Record::Save { chunk, state } => {
                // A copy, so that a few bytes do not keep alive the large buffer that they came in.
                let state = Bytes::copy_from_slice(&state);
                self.saved_bytes += state.len() as u64;
                let saved = match chunk {
                    Some((id, layer)) => {
                        let chunk = self.chunks.entry(id).or_insert_with(born);
                        chunk.layer = layer;
                        self.chunk_state_bytes += state.len() as u64;
                        self.chunk_state_bytes -= chunk.state.len() as u64;
                        &mut chunk.state
                    }
                    None => self.node.get_or_insert_default(),
                };
                self.saved_bytes -= std::mem::replace(saved, state).len() as u64;
            }
            Record::Hold(entry) => self.hold(entry, None, born, releases),
            Record::HoldMarked(entry, is_applied) => self.hold(entry, Some(is_applied), born, releases),
            Record::Mark { chunk, id, is_applied } => {
                if let Some(held) = self.chunks.get_mut(&chunk).and_then(|chunk| chunk.held.get_mut(&id)) {
                    held.is_applied = Some(is_applied);
                }
            }
            Record::Release { chunk, id } => {
                let Some(chunk) = self.chunks.get_mut(&chunk) else { return };
                let old = chunk.held.remove(&id);
                if chunk.held.is_empty() {
                    // Any that are left are of trims that were dropped.
                    self.promised_leaves -= std::mem::take(&mut chunk.promised_leaves).len() as u64;
                }
                self.release(old, releases);
            }
            Record::Remove { chunk } => {
                let Some(chunk) = self.chunks.remove(&chunk) else { return };
                self.promised_leaves -= chunk.promised_leaves.len() as u64;
                self.extra_allowance_bytes -= chunk.extra_allowance_bytes;
                self.saved_bytes -= chunk.state.len() as u64;
                self.chunk_state_bytes -= chunk.state.len() as u64;
                if releases.is_some() {
                    let layers: Vec<_> = self.index.chain(chunk.layer).collect();
                    layers.into_iter().for_each(|layer| self.index.orphan(layer));
                }
                self.release(chunk.held.into_iter().map(|(_, held)| held), releases);
            }
            Record::Put { layer, extents } => {
                extents.into_iter().for_each(|extent| self.index.put(layer, extent, releases.as_deref_mut()));
            }
            Record::Zero { layer, span, stamp } => self.index.zero(layer, span, stamp, releases),
            Record::Hide { layer, span, stamp, leaves } => {
                self.index.hide(layer, span, stamp, &leaves, releases)
            }
            Record::Zeroed { layer, span, stamp } => {
                self.index.edit_zeroed(layer, |layer| {
                    layer.note_zeroed(span, stamp);
                    // A checkpoint repeats a layer's stamps before the leaves that allow for them.
                    if releases.is_some() {
                        layer.bound_zeroed();
                    }
                });
            }
            Record::Leaf { key, leaf, references } => {
                self.index.restore(key, leaf);
                references.into_iter().for_each(|(run, count)| self.index.page_references.set(run, count));
            }
            Record::References(references) => references.restore(&mut self.index.page_references),
            Record::Parent { layer, parent } => self.index.set_parent(layer, parent),
            Record::Checkpoint { .. } => {}
        }
    }

    fn hold(
        &mut self,
        Entry { chunk, id, header, pieces }: Entry,
        is_applied: Option<bool>,
        born: impl FnOnce() -> Chunk,
        mut releases: Option<&mut Releases>,
    ) {
        // In replay it is a slice of the journal's page.
        let header = if releases.is_some() { header } else { Bytes::copy_from_slice(&header) };
        let held = Held { header, pieces, is_applied };
        self.saved_bytes += held.checkpoint_bytes();
        if let Some(releases) = &mut releases {
            held.runs().for_each(|run| releases.space.pin(run));
        }
        let old = self.chunks.entry(chunk).or_insert_with(born).held.insert(id, held);
        self.release(old, releases);
    }

    fn release(&mut self, entries: impl IntoIterator<Item = Held>, mut releases: Option<&mut Releases>) {
        for held in entries {
            self.saved_bytes -= held.checkpoint_bytes();
            if let Some(releases) = &mut releases {
                held.runs().for_each(|run| releases.space.release(run, releases.position));
            }
        }
    }

    pub fn existing(&self, chunk: ChunkId) -> &Chunk {
        self.chunks.get(&chunk).unwrap_or_else(|| panic!("chunk {chunk} is used before its first save"))
    }

    /// A chunk's top layer. That of a chunk that does not exist is empty.
    pub fn layer_of(&self, chunk: ChunkId) -> LayerId {
        self.chunks.get(&chunk).map_or(LayerId(u64::MAX), |chunk| chunk.layer)
    }

    /// Ends replay, and gives a count of all that the state refers to.
    pub fn resume(&mut self) -> Counts {
        let layers: BTreeSet<LayerId> =
            self.chunks.values().flat_map(|chunk| self.index.chain(chunk.layer)).collect();
        let mut pins = self.index.resume(|layer| layers.contains(&layer));
        self.chunks
            .values()
            .flat_map(|chunk| chunk.held.values())
            .flat_map(Held::runs)
            .for_each(|run| pins.add(run));
        pins
    }
}
