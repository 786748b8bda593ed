//! Finds and describes the leader's blocks for a resync.
//!
//! The store answers from the part of its index that it has cached. Where it must read more, a function here
//! returns [`IndexNotCached`], and the caller tries again soon.

use bytes::Bytes;
use parvol_store::View;
use parvol_types::limits::{EXTENT_BYTES, MIB, REPAIR_PIECE_BYTES};
use parvol_types::{Index, Range};
use parvol_wire::Payload;

use crate::blocks::{BlockSet, slice_of};
use crate::context::Store;
use crate::replica::ReplicaInfo;
use crate::{Piece, layers};

/// How many extents and runs of blocks are searched for zeroes in one step.
const TRIM_SEARCH_EXTENTS: usize = 256;
const TRIM_SEARCH_BYTES: u64 = 16 * MIB;

pub(super) struct IndexNotCached;

/// Adds to `blocks` one stretch of what changed after `since`. Returns where to go on, unless that was the last.
pub(super) fn find_changed(
    store: &mut Store,
    replica: &ReplicaInfo,
    layer: Index,
    since: Index,
    offset: u64,
    blocks: &mut BlockSet,
) -> Result<Option<u64>, IndexNotCached> {
    let walk = store.changed_since(replica.view(store, layer), since, offset);
    walk.found.iter().for_each(|change| blocks.insert(replica.clip(change.range)));
    if walk.resume == Some(offset) { Err(IndexNotCached) } else { Ok(walk.resume) }
}

/// Takes the first blocks out of `unsearched`. Those with data go into `written`, and the ranges of zeroes into
/// `zeroes`, each with its stamp. What was found before an error is valid too.
pub(super) fn find_zeroes(
    store: &mut Store,
    replica: &ReplicaInfo,
    layer: Index,
    unsearched: &mut BlockSet,
    written: &mut BlockSet,
    zeroes: &mut Vec<(Range, Index)>,
) -> Result<(), IndexNotCached> {
    let (view, mut searched) = (replica.view(store, layer), 0);
    while searched < TRIM_SEARCH_EXTENTS
        && let Some(run) = unsearched.first_run(TRIM_SEARCH_BYTES)
    {
        unsearched.remove(run);
        let range = replica.clip(run);
        let walk = store.extents(view, range);
        let known = Range::new(range.offset, walk.resume.unwrap_or(range.end()) - range.offset);
        walk.resume.inspect(|&offset| unsearched.insert(Range::new(offset, range.end() - offset)));
        zeroes.extend(known.gaps(&walk.found).map(|gap| (gap, store.max_stamp(view, gap))));
        written.remove(known);
        walk.found.iter().for_each(|&part| written.insert(part));
        if known.len == 0 {
            return Err(IndexNotCached);
        }
        searched += 1 + walk.found.iter().map(|part| part.len.div_ceil(EXTENT_BYTES) as usize).sum::<usize>();
    }
    Ok(())
}

/// The shape of the first run of `blocks`, which must not be empty.
pub(super) fn describe_first(
    store: &mut Store,
    replica: &ReplicaInfo,
    layer: Index,
    blocks: &mut BlockSet,
    most_bytes: u64,
) -> Result<Piece, IndexNotCached> {
    let range = replica.clip(blocks.first_run(most_bytes).expect("there is something to send"));
    let view = replica.view(store, layer);
    let (mut data, mut offset) = (Vec::new(), Some(range.offset));
    // A long run is of interest only if it is empty.
    while let Some(from) = offset.filter(|_| data.is_empty() || range.len <= REPAIR_PIECE_BYTES) {
        let walk = store.extents(view, Range::new(from, range.end() - from));
        if walk.resume == Some(from) {
            return Err(IndexNotCached);
        }
        data.extend(walk.found);
        offset = walk.resume;
    }
    let (mut written, mut inherited) = (Vec::new(), Vec::new());
    if layers::end_before(store, replica.chunk, layer) == Index(0) || range.len > REPAIR_PIECE_BYTES {
        written = data;
    } else {
        for part in data {
            let own = own_parts(store, view, part)?;
            inherited.extend(part.gaps(&own));
            written.extend(own);
        }
    }
    Ok(Piece {
        layer,
        range,
        written,
        inherited,
        stamp: store.max_stamp(view, range),
        may_use_headroom: false,
        is_catching_up: false,
    })
}

/// The parts of a range in which a view's own layer holds data.
fn own_parts(store: &mut Store, view: View, range: Range) -> Result<Vec<Range>, IndexNotCached> {
    let (mut parts, mut offset) = (Vec::new(), Some(range.offset));
    while let Some(from) = offset {
        let walk = store.layer_extents(view, Range::new(from, range.end() - from));
        if walk.resume == Some(from) {
            return Err(IndexNotCached);
        }
        parts.extend(walk.found.iter().filter(|extent| !extent.is_zero).map(|extent| extent.range));
        offset = walk.resume;
    }
    Ok(parts)
}

/// About how much the layers above that of a slot hold.
pub(super) fn bytes_above(store: &Store, replica: &ReplicaInfo, layer: Index) -> u64 {
    let snapshots = store.snapshots(replica.chunk);
    let below =
        snapshots.iter().filter(|snapshot| snapshot.id.0 <= layer.0).map(|snapshot| snapshot.data_bytes);
    store.data_bytes(replica.chunk) - below.sum::<u64>()
}

/// A piece's written parts, end to end, given the bytes of its whole range.
pub(super) fn pack(piece: &Piece, bytes: &Bytes) -> Payload {
    Payload::new(match piece.written[..] {
        [only] => slice_of(bytes, piece.range, only),
        ref parts => {
            let parts: Vec<Bytes> = parts.iter().map(|&part| slice_of(bytes, piece.range, part)).collect();
            parts.concat().into()
        }
    })
}
