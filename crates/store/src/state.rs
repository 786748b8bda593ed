//! Everything that the journal describes, in memory. Only records change it, so replay cannot differ
//! from what happened.

use std::collections::BTreeMap;

use bytes::Bytes;
use parvol_types::{ChunkId, EntryId};

use crate::layout::{CHUNK_SECTORS, Extent, Pieces, Run};
use crate::leaf::Move;
use crate::map::BlockMap;
use crate::record::{Entry, Position, Record};
use crate::space::Pins;

/// Generous guesses at the size of encodings, from which the journal's reserve is worked out.
const RECORD_BYTES: u64 = 32;
const EXTENT_BYTES: u64 = 24;
const PIECE_BYTES: u64 = 10;

pub struct Held {
    pub header: Bytes,
    pub pieces: Pieces,
}

impl Held {
    pub fn payload_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len_bytes() as u64).sum()
    }

    /// Pays ahead for being applied, which a full disk must allow.
    fn checkpoint_bytes(&self) -> u64 {
        RECORD_BYTES + self.header.len() as u64 + self.pieces.len() as u64 * (PIECE_BYTES + EXTENT_BYTES)
    }
}

#[derive(Default)]
pub struct Chunk {
    /// The position of the record that made it.
    pub born: Position,
    pub state: Bytes,
    pub held: BTreeMap<EntryId, Held>,
    pub map: BlockMap,
}

#[derive(Default)]
pub struct State {
    pub node: Option<Bytes>,
    pub chunks: BTreeMap<ChunkId, Chunk>,
    pub totals: Totals,
}

#[derive(Default)]
pub struct Totals {
    /// About how long a checkpoint would be.
    pub checkpoint_bytes: u64,
    /// The sum of [`Extent::waste`].
    pub waste_sectors: u64,
}

/// Keeps the pins and the totals in step with one record's effects.
struct Ledger<'a, P> {
    pins: &'a mut P,
    position: Position,
    totals: &'a mut Totals,
}

impl<P: Pins> Ledger<'_, P> {
    fn count(&mut self, way: Move, bytes: u64, runs: impl IntoIterator<Item = Run>) {
        match way {
            Move::Came => {
                self.totals.checkpoint_bytes += bytes;
                runs.into_iter().for_each(|run| self.pins.pin(run));
            }
            Move::Gone => {
                self.totals.checkpoint_bytes -= bytes;
                runs.into_iter().for_each(|run| self.pins.release(run, self.position));
            }
        }
    }

    fn extent(&mut self, way: Move, extent: Extent) {
        self.count(way, EXTENT_BYTES, [extent.piece.run()]);
        match way {
            Move::Came => self.totals.waste_sectors += extent.waste(),
            Move::Gone => self.totals.waste_sectors -= extent.waste(),
        }
    }

    fn held(&mut self, way: Move, held: &Held) {
        self.count(way, held.checkpoint_bytes(), held.pieces.iter().map(|piece| piece.run()));
    }
}

impl Chunk {
    /// Its share of a checkpoint, entries and extents aside.
    fn checkpoint_bytes(&self) -> u64 {
        self.state.len() as u64 + RECORD_BYTES * (1 + self.map.zeroed.len() as u64)
    }

    fn change(&mut self, record: Record, ledger: &mut Ledger<impl Pins>) {
        match record {
            // Copies, so that a few bytes do not keep alive the large buffer that they came in.
            Record::Save { state, .. } => self.state = Bytes::copy_from_slice(&state),
            Record::Hold(Entry { id, header, pieces, .. }) => {
                let held = Held { header: Bytes::copy_from_slice(&header), pieces };
                ledger.held(Move::Came, &held);
                self.held.insert(id, held).inspect(|old| ledger.held(Move::Gone, old));
            }
            Record::Release { id, .. } => {
                self.held.remove(&id).inspect(|old| ledger.held(Move::Gone, old));
            }
            Record::Put { extents, .. } => {
                for extent in extents {
                    self.map.put(extent, |way, extent| ledger.extent(way, extent));
                }
            }
            Record::Zero { span, stamp, .. } => {
                self.map.zero(span, stamp, |way, extent| ledger.extent(way, extent));
            }
            Record::Zeroed { span, stamp, .. } => self.map.zeroed.raise(span, stamp),
            Record::Remove { .. } => {
                self.held.values().for_each(|held| ledger.held(Move::Gone, held));
                self.map.extents(0..CHUNK_SECTORS).for_each(|extent| ledger.extent(Move::Gone, extent));
            }
            Record::Checkpoint(_) => {}
        }
    }
}

impl State {
    /// Replay may meet a chunk before the checkpoint's copy of its save, so any record makes it.
    pub fn change(&mut self, record: Record, position: Position, pins: &mut impl Pins) {
        let id = match record {
            Record::Checkpoint(_) => return,
            Record::Save { chunk: None, state } => {
                self.totals.checkpoint_bytes += state.len() as u64;
                self.totals.checkpoint_bytes -= self.node.replace(state).map_or(0, |old| old.len() as u64);
                return;
            }
            Record::Save { chunk: Some(chunk), .. }
            | Record::Hold(Entry { chunk, .. })
            | Record::Release { chunk, .. }
            | Record::Put { chunk, .. }
            | Record::Zero { chunk, .. }
            | Record::Zeroed { chunk, .. }
            | Record::Remove { chunk } => chunk,
        };
        let removed = matches!(record, Record::Remove { .. });
        let totals = &mut self.totals;
        let chunk =
            self.chunks.entry(id).and_modify(|chunk| totals.checkpoint_bytes -= chunk.checkpoint_bytes());
        let chunk = chunk.or_insert_with(|| Chunk { born: position, ..Chunk::default() });
        chunk.change(record, &mut Ledger { pins, position, totals });
        if removed {
            self.chunks.remove(&id);
        } else {
            totals.checkpoint_bytes += chunk.checkpoint_bytes();
        }
    }

    pub fn existing(&self, chunk: ChunkId) -> &Chunk {
        self.chunks.get(&chunk).unwrap_or_else(|| panic!("chunk {chunk} is used before its first save"))
    }

    /// A chunk's map, which is empty if it does not exist.
    pub fn map(&self, chunk: ChunkId) -> &BlockMap {
        static EMPTY: BlockMap = BlockMap::new();
        self.chunks.get(&chunk).map_or(&EMPTY, |chunk| &chunk.map)
    }

    /// Pins all that it refers to.
    pub fn pin_all(&self, pins: &mut impl Pins) {
        for chunk in self.chunks.values() {
            chunk.held.values().flat_map(|held| &held.pieces).for_each(|piece| pins.pin(piece.run()));
            chunk.map.extents(0..CHUNK_SECTORS).for_each(|extent| pins.pin(extent.piece.run()));
        }
    }
}
