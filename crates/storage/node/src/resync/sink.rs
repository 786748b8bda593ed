//! Stores what a follower is sent by a resync.

use std::collections::BTreeSet;

use parvol_store::View;
use parvol_types::limits::{MAX_COUNTER, space_for_entry, space_for_trim};
use parvol_types::{Index, Range};
use parvol_wire::Payload;

use crate::blocks::BLOCK_BYTES;
use crate::context::{NodeContext, Store};
use crate::{Piece, layers};

/// The other functions take only pieces that pass this check.
pub(super) fn is_well_formed(piece: &Piece, chunk_bytes: u64) -> bool {
    let fits = |part: &Range| part.is_sectors_within(chunk_bytes) && piece.range.covers(*part);
    piece.range.is_sectors_within(chunk_bytes)
        && piece.stamp.0 <= MAX_COUNTER
        && piece.written.iter().chain(&piece.inherited).all(fits)
        && piece.inherited.is_sorted_by_key(|part| part.offset)
        && piece.data().is_sorted_by(|a, b| a.end() <= b.offset)
}

/// Zeroes a range if the view's own layer may hold data there, and says whether it did. Trims only free space early, so one that needs
/// room and finds none is left to its piece.
pub(super) fn trim(context: &mut NodeContext, view: View, range: Range, stamp: Index) -> bool {
    let is_worthwhile = context.store.may_hold_data(view, range)
        && may_free_space(&mut context.store, view, range)
        && context.space.has_room_for_resync(&context.store, space_for_trim(range), true, context.now)
        && context.store.reserve_for_hiding(view, range);
    if is_worthwhile {
        context.store.zero(view, range, stamp);
    }
    is_worthwhile
}

fn may_free_space(store: &mut Store, view: View, range: Range) -> bool {
    let own = store.layer_extents(view, range);
    own.resume.is_some() || own.found.iter().any(|extent| !extent.is_zero)
}

pub(super) fn has_room_for(context: &mut NodeContext, view: View, piece: &Piece) -> bool {
    // The leader's store may have filled the gaps within a block with zeroes, so blocks are compared.
    let blocks = |ranges: &[Range]| {
        let touched = |range: &Range| range.offset / BLOCK_BYTES..range.end().div_ceil(BLOCK_BYTES);
        ranges.iter().flat_map(touched).collect::<BTreeSet<u64>>().len()
    };
    // Only what this layer holds is freed. An earlier snapshot keeps the rest.
    let own = context.store.layer_extents(view, piece.range).found;
    let replaced: Vec<_> = own.iter().filter(|extent| !extent.is_zero).map(|extent| extent.range).collect();
    let is_overwrite = blocks(&piece.written) <= blocks(&replaced);
    let data_bytes: u64 = piece.written.iter().map(|part| space_for_entry(part.len)).sum();
    let bytes = data_bytes + piece.range.gaps(&piece.data()).map(space_for_trim).sum::<u64>();
    context.space.has_room_for_resync(
        &context.store,
        bytes,
        is_overwrite || piece.may_use_headroom,
        context.now,
    )
}

/// Whether a piece without room may turn out to be an overwrite, once the store has read that part of its index.
pub(super) fn may_fit_soon(store: &mut Store, view: View, piece: &Piece) -> bool {
    store.layer_extents(view, piece.range).resume.is_some()
}

/// Whether this layer holds something where the leader's shows the layer below, as a write of another branch does.
/// Unknown while the store reads that part of its index.
pub(super) fn is_shadowed(store: &mut Store, view: View, piece: &Piece) -> Option<bool> {
    let below = layers::end_before(store, view.chunk, piece.layer);
    for &part in &piece.inherited {
        // A layer that was merged and frozen again may show later writes, which a rollback has since undone.
        if below > Index(0) && store.max_stamp(layers::view(store, view.chunk, below), part) > below {
            return Some(true);
        }
        let mut offset = Some(part.offset);
        while let Some(from) = offset {
            let walk = store.layer_extents(view, Range::new(from, part.end() - from));
            if !walk.found.is_empty() {
                return Some(true);
            } else if walk.resume == Some(from) {
                return None;
            }
            offset = walk.resume;
        }
    }
    Some(false)
}

/// Gives a piece's stamp to its zeroes, which the follower has already, wherever that takes no room. A short run of
/// them would split an extent if it lies within written data, and would add one above a snapshot.
pub(super) fn stamp_zeroes(store: &mut Store, view: View, piece: &Piece) {
    let has_parent =
        layers::end_before(store, view.chunk, piece.layer) > Index(0) || store.is_merging(view.chunk);
    for gap in piece.range.gaps(&piece.data()) {
        if store.stamp_hole(view, gap, piece.stamp) {
            continue;
        }
        if space_for_trim(gap) == 0 && store.reserve_for_hiding(view, gap)
            || !has_parent && !store.may_hold_data(view, gap)
        {
            store.zero(view, gap, piece.stamp);
        }
    }
}

/// Returns whether all of the piece was stored.
///
/// Each sector changes once, straight to the leader's value. Zeroing the whole range first would
/// let a crash leave zeroes where no entry will ever put the data back.
pub(super) fn install(store: &mut Store, view: View, piece: &Piece, payload: &Payload) -> bool {
    for gap in piece.range.gaps(&piece.data()) {
        if store.stamp_hole(view, gap, piece.stamp) {
            continue;
        } else if !store.reserve_for_hiding(view, gap) {
            return false;
        }
        store.zero(view, gap, piece.stamp);
    }
    // Other replicas may hold something here that a rollback has undone, and only the stamp tells them from this one.
    if let Some((first, last)) = piece.inherited.first().zip(piece.inherited.last()) {
        store.stamp(view, Range::new(first.offset, last.end() - first.offset), piece.stamp);
    }
    let mut rest = payload.bytes().clone();
    for part in &piece.written {
        // The file may have yet to grow.
        if !store.has_room(part.len) {
            return false;
        }
        store.install(view, part.offset, rest.split_to(part.len as usize), piece.stamp);
    }
    assert!(rest.is_empty(), "a piece describes all of its payload");
    true
}

#[cfg(test)]
mod tests {
    use parvol_io::virt::World;
    use parvol_types::limits::{KIB, MIB};
    use parvol_types::{ChunkId, VolumeId};

    use super::*;

    /// Bug 356. A replica that this one resyncs later is sent only what has a later stamp than it has applied.
    #[test]
    fn the_zeroes_of_an_equal_piece_get_its_stamp_unless_that_would_split_written_data() {
        let chunk = ChunkId { volume: VolumeId(1), index: 0 };
        let disk = Box::new(World::new(1).drive(Default::default()).open());
        let (mut store, _) = Store::open(disk, crate::StoreOptions::new(32 * MIB, 1)).unwrap();
        store.save(chunk, "state".into(), false);
        let (view, page) = (layers::view(&store, chunk, layers::TOP), Range::new(0, 16 * KIB));
        let mut bytes = vec![1; page.len as usize];
        bytes[512..1024].fill(0);
        store.install(view, 0, bytes.into(), Index(1));
        let piece = Piece {
            layer: layers::TOP,
            range: Range::new(0, MIB),
            written: vec![Range::new(0, 512), Range::new(KIB, 15 * KIB)],
            inherited: Vec::new(),
            stamp: Index(9),
            may_use_headroom: false,
            is_catching_up: false,
        };
        stamp_zeroes(&mut store, view, &piece);
        assert_eq!(store.max_stamp(view, Range::new(MIB / 2, KIB)), piece.stamp);
        assert_eq!(store.extents(view, piece.range).found, [page]);
    }
}
