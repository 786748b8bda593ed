//! What a follower has changed since the last slot that no fork precedes.
//!
//! It may have applied writes of a branch that the leader does not have. The leader's stamps show nothing there, so the
//! follower lists those ranges, and is sent the leader's blocks for them. Listing too much costs only time.

use parvol_types::limits::{MIB, RESUME_RANGES};
use parvol_types::{Index, Range};

use crate::context::Store;
use crate::replica::ReplicaInfo;

/// The store knows the highest stamp in this much without reading its index.
const COARSE_BYTES: u64 = 4 * MIB;
/// After this many steps of the store's walk the rest is coarse, which bounds the work of one turn.
const FINE_STEPS: usize = 256;

/// Ranges in order, which cover all that has a stamp above `since`. It never waits for the disk.
pub(super) fn list(store: &mut Store, replica: &ReplicaInfo, since: Index) -> Vec<Range> {
    let (mut ranges, mut offset, mut steps) = (Vec::new(), 0, 0);
    while offset < replica.chunk_bytes {
        if steps < FINE_STEPS {
            let walk = store.changed_since(replica.chunk, since, offset);
            if walk.resume != Some(offset) {
                ranges.extend(walk.found.iter().map(|change| change.range));
                (offset, steps) = (walk.resume.unwrap_or(u64::MAX), steps + 1);
                continue;
            }
        }
        let part = Range::new(offset, COARSE_BYTES - offset % COARSE_BYTES);
        ranges.extend((store.max_stamp(replica.chunk, part) > since).then_some(part));
        offset = part.end();
    }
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
                kept.len = next.end() - kept.offset;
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
