//! What a follower has changed since the last slot that no fork precedes.
//!
//! It may have applied writes of a branch that the leader does not have. The leader's stamps show nothing there, so the
//! follower lists those ranges, and is sent the leader's blocks for them. Listing too much costs only time.

use parvol_types::limits::RESUME_RANGES;
use parvol_types::{Index, Range};

use crate::context::Store;
use crate::replica::ReplicaInfo;

/// Ranges in order, which cover all that has a stamp above `since` in the layers that end after the slot `after`, up to
/// that of the slot `through`. It never waits for the disk.
pub(super) fn list(
    store: &mut Store,
    replica: &ReplicaInfo,
    since: Index,
    after: Index,
    through: Index,
) -> Vec<Range> {
    let base = store.layer_names(replica.chunk).find(|name| name.0 <= after.0);
    let mut ranges = store.all_changes(replica.view(store, through), base, since);
    ranges.sort_unstable_by_key(|range| range.offset);
    ranges.retain(|range| range.offset < replica.chunk_bytes);
    joined(ranges.into_iter().map(|range| replica.clip(range)).collect(), RESUME_RANGES)
}

/// Joins ordered ranges that touch, and then across ever longer gaps, until no more than `most` are left.
fn joined(mut ranges: Vec<Range>, most: usize) -> Vec<Range> {
    let mut gap = 0;
    while gap == 0 || ranges.len() > most {
        ranges.dedup_by(|next, kept| {
            let is_near = next.offset <= kept.end() + gap;
            if is_near {
                kept.len = next.end().max(kept.end()) - kept.offset;
            }
            is_near
        });
        gap = 2 * gap + 1;
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_is_too_long_is_joined_across_its_shortest_gaps() {
        let ranges =
            |pairs: &[(u64, u64)]| Vec::from_iter(pairs.iter().map(|&(at, len)| Range::new(at, len)));
        let all = ranges(&[(0, 4), (4, 4), (10, 2), (100, 1), (1000, 1)]);
        assert_eq!(joined(all.clone(), 4), ranges(&[(0, 8), (10, 2), (100, 1), (1000, 1)]));
        assert_eq!(joined(all, 2), ranges(&[(0, 101), (1000, 1)]));
    }
}
