//! Sets of bytes, as ranges that are in order and do not overlap.

use parvol_types::Range;

pub(super) fn overlap(a: Range, b: Range) -> Option<Range> {
    let offset = a.offset.max(b.offset);
    a.overlaps(b).then(|| Range::new(offset, a.end().min(b.end()) - offset))
}

/// Makes a set of any ranges. Those that touch are joined.
pub(super) fn merged(ranges: impl IntoIterator<Item = Range>) -> Vec<Range> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort();
    ranges.dedup_by(|next, kept| {
        let touches = next.offset <= kept.end();
        if touches {
            kept.len = kept.end().max(next.end()) - kept.offset;
        }
        touches
    });
    ranges
}

pub(super) fn within(set: &[Range], bounds: Range) -> Vec<Range> {
    let first = set.partition_point(|it| it.end() <= bounds.offset);
    set[first..].iter().map_while(|&it| overlap(it, bounds)).collect()
}

pub(super) fn without(set: &[Range], removed: &[Range]) -> Vec<Range> {
    set.iter().flat_map(|&it| Vec::from_iter(it.gaps(&within(removed, it)))).collect()
}
