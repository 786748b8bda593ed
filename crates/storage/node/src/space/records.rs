//! Charges for the manager's record in a replica's saved state.
//!
//! That of a volume's first chunk lists the snapshots, and can be longer than all the rest of the state. A node without
//! room for a longer record keeps the one that it has, like a node that has not heard from a manager (C12).

use parvol_types::ChunkId;
use parvol_types::limits::{KIB, MAX_RECORD_BYTES};

use super::spare_bytes;
use crate::context::Store;

/// Every replica's allowance covers a record of this length.
pub(crate) const SHORT_RECORD_BYTES: u64 = KIB;

fn extra_bytes(record: &[u8]) -> u64 {
    (record.len() as u64).saturating_sub(SHORT_RECORD_BYTES)
}

/// Whether a replica may take this record in place of its own. One that is short, or no longer, always fits.
pub(crate) fn fits(store: &Store, chunk: ChunkId, record: &[u8]) -> bool {
    has_room(store, chunk, extra_bytes(record))
}

/// Whether even the longest record [`fits`].
pub(crate) fn any_fits(store: &Store, chunk: ChunkId) -> bool {
    has_room(store, chunk, MAX_RECORD_BYTES as u64 - SHORT_RECORD_BYTES)
}

fn has_room(store: &Store, chunk: ChunkId, extra_bytes: u64) -> bool {
    let bytes = store.room_bytes_for_extra_allowance(chunk, extra_bytes);
    store.has_room(bytes) && bytes <= spare_bytes(store)
}

/// Keeps room in the journal for the record that a replica now has.
pub(crate) fn charge(store: &mut Store, chunk: ChunkId, record: &[u8]) {
    store.set_extra_allowance(chunk, extra_bytes(record));
}
