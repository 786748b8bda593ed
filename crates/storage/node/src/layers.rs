//! Which of the store's layers a slot belongs to (C21).
//!
//! Each frozen layer is named by the slot of its freeze. Whatever shows the chunk at some slot, be it an entry, a
//! piece of a resync or a repaired block, goes to the first layer that was frozen at or after that slot, or else to
//! the top. So a replica may have its layers before it has applied their freezes, and each layer may be fuzzy as
//! the blocks of a chunk without snapshots are. `journal/snapshots.md` has the argument.

use parvol_store::{LayerName, View};
use parvol_types::{ChunkId, Index};

use crate::context::Store;

/// A slot that belongs to the top layer, whatever has been frozen.
pub(crate) const TOP: Index = Index(u64::MAX);

/// The slots of a chunk's frozen layers, newest first.
fn frozen(store: &Store, chunk: ChunkId) -> impl Iterator<Item = Index> {
    store.layer_names(chunk).map(|LayerName(slot)| Index(slot))
}

/// The slot of the newest frozen layer, or zero.
pub(crate) fn newest(store: &Store, chunk: ChunkId) -> Index {
    frozen(store, chunk).next().unwrap_or_default()
}

pub(crate) fn view(store: &Store, chunk: ChunkId, slot: Index) -> View {
    View { chunk, snapshot: store.layer_names(chunk).take_while(|name| name.0 >= slot.0).last() }
}

/// The last slot of a view's layer.
pub(crate) fn end_of(view: View) -> Index {
    view.snapshot.map_or(TOP, |LayerName(slot)| Index(slot))
}

/// The last slot before the layer that `slot` belongs to.
pub(crate) fn end_before(store: &Store, chunk: ChunkId, slot: Index) -> Index {
    frozen(store, chunk).find(|&frozen| frozen < slot).unwrap_or_default()
}

/// Freezes a layer at each of these slots, which are in order, that comes after the newest.
pub(crate) fn freeze(store: &mut Store, chunk: ChunkId, slots: &[Index]) {
    let newest = newest(store, chunk);
    let names: Vec<_> = slots.iter().filter(|&&slot| slot > newest).map(|slot| LayerName(slot.0)).collect();
    store.freeze(chunk, &names);
}

/// Empties the layers above the one that ends at `base`, or all if that is zero, up to the layer of `slot` (C26).
///
/// They get that slot as their stamp, so to a resync and to a repair it is like a write of all that it changes. A replica
/// that lacks the snapshot's layer is log-only, and is left to a resync.
pub(crate) fn roll_back(store: &mut Store, chunk: ChunkId, base: Index, slot: Index) {
    if base == Index(0) || has(store, chunk, base) {
        store.revert(view(store, chunk, slot), (base > Index(0)).then_some(LayerName(base.0)), slot);
    }
}

/// Deletes the layers up to `through` that are not among the snapshots there. Returns whether there were any.
pub(crate) fn keep_only(store: &mut Store, chunk: ChunkId, snapshots: &[Index], through: Index) -> bool {
    let is_deleted = |slot: &Index| *slot <= through && snapshots.binary_search(slot).is_err();
    let deleted: Vec<_> = frozen(store, chunk).filter(is_deleted).collect();
    deleted.iter().for_each(|slot| store.delete_snapshot(chunk, LayerName(slot.0)));
    !deleted.is_empty()
}

/// Whether a frozen layer ends at this slot.
pub(crate) fn has(store: &Store, chunk: ChunkId, slot: Index) -> bool {
    end_of(view(store, chunk, slot)) == slot
}

/// Whether the layers up to `through` are exactly these.
pub(crate) fn are(store: &Store, chunk: ChunkId, snapshots: &[Index], through: Index) -> bool {
    frozen(store, chunk).filter(|&slot| slot <= through).eq(snapshots.iter().rev().copied())
}

/// Whether one of these layers is missing, and can no longer be frozen.
pub(crate) fn has_skipped(store: &Store, chunk: ChunkId, snapshots: &[Index]) -> bool {
    let newest = newest(store, chunk);
    snapshots.iter().any(|&slot| slot < newest && !has(store, chunk, slot))
}
