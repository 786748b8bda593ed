//! What the store's stamps tell a group about the entries that it applied before a restart.

use parvol_types::{ChunkId, Index, Range};

use crate::blocks::BLOCK_BYTES;
use crate::context::Store;

/// No write of this whole range with a later slot shows in the blocks, and no such trim if it `counts_trims`.
pub(super) fn highest_in(store: &mut Store, chunk: ChunkId, range: Range, counts_trims: bool) -> Index {
    // The stamp is a neighbour's until that part of the index has been read, which this starts.
    let is_all_data = store.extents(chunk, range).found == [range];
    // Compaction may fill the hole of a shorter trim with zeroes that have an older stamp.
    let shows_no_trim = is_all_data && range.len >= BLOCK_BYTES;
    match counts_trims && !shows_no_trim {
        true => store.max_stamp(chunk, range),
        false => store.max_written_stamp(chunk, range),
    }
}

#[cfg(test)]
mod tests {
    use parvol_io::virt::World;
    use parvol_types::VolumeId;
    use parvol_types::limits::{KIB, MIB};

    use super::*;

    /// Bug 984.
    #[test]
    fn a_nearby_trim_casts_doubt_only_on_a_range_that_has_a_hole_or_is_short() {
        let chunk = ChunkId { volume: VolumeId(1), index: 0 };
        let disk = Box::new(World::new(1).drive(Default::default()).open());
        let (mut store, _) = Store::open(disk, crate::StoreOptions::new(32 * MIB, 1)).unwrap();
        store.save(chunk, "state".into(), false);
        store.install(chunk, 0, vec![1; 32 * KIB as usize].into(), Index(1));
        store.zero(chunk, Range::new(28 * KIB, 4 * KIB), Index(9));
        for (offset, len, stamp) in [(0, 28, 1), (4, 4, 1), (4, 3, 9), (24, 5, 9), (28, 4, 9)] {
            let range = Range::new(offset * KIB, len * KIB);
            assert_eq!(highest_in(&mut store, chunk, range, true), Index(stamp), "{range:?}");
        }
    }
}
