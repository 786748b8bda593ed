//! Walks over a layer. Each step does bounded work, and stops at a leaf that must be read first.

use parvol_types::{Index, Range};

use super::{BlockIndex, LEAF_SECTORS, LayerId, LeafKey, Releases};
use crate::layout::{CHUNK_SECTORS, Span, byte_range, push_joined};
use crate::{Change, Walk};

/// Changes are reported in grains of 64 KiB.
const GRAIN_SECTORS: u32 = 128;
/// Bounds one step of a walk, in extents looked at.
const WALK_EXTENTS: usize = 4096;
/// What settling a leaf counts as.
const LEAF_WORK: usize = 256;

fn offset(sector: u32) -> u64 {
    byte_range(sector..sector).offset
}

impl BlockIndex {
    /// The first leaf of a layer that overlaps `span`, and its top stamp.
    fn first_leaf(&self, layer: LayerId, span: Span) -> Option<(LeafKey, Index)> {
        let (first, leaf) = self.layer(layer).overlapping(&span).next()?;
        Some((LeafKey { layer, first }, leaf.saved.top_stamp))
    }

    pub fn written(&mut self, layer: LayerId, mut span: Span, releases: &mut Releases) -> Walk<Range> {
        let (mut found, mut work) = (Vec::new(), 0);
        while let Some((key, _)) = self.first_leaf(layer, span.clone()) {
            let extents = if work < WALK_EXTENTS { self.settle(key, releases) } else { None };
            let Some(extents) = extents else {
                return Walk { found, resume: Some(offset(span.start.max(key.first))) };
            };
            extents
                .within(span.clone())
                .for_each(|extent| push_joined(&mut found, byte_range(extent.span())));
            work += extents.len().max(LEAF_WORK);
            span.start = span.end.min(key.span().end);
        }
        Walk { found, resume: None }
    }

    pub fn changed_since(
        &mut self,
        id: LayerId,
        since: Index,
        mut from: u32,
        releases: &mut Releases,
    ) -> Walk<Change> {
        let mut found: Vec<Change> = Vec::new();
        let mut note = |span: Span, stamp: Index| match (found.last_mut(), byte_range(span)) {
            _ if stamp <= since => {}
            (Some(last), range) if last.stamp == stamp && last.range.end() == range.offset => {
                last.range.len += range.len;
            }
            (_, range) => found.push(Change { range, stamp }),
        };
        let mut work = 0;
        while from < CHUNK_SECTORS && work < WALK_EXTENTS {
            match self.first_leaf(id, from..CHUNK_SECTORS) {
                Some((key, top_stamp)) if key.first <= from && top_stamp > since => {
                    let Some(extents) = self.settle(key, releases) else { break };
                    work += extents.len() + (LEAF_SECTORS / GRAIN_SECTORS) as usize * 8;
                    while from < key.span().end {
                        let grain = from..(from + 1).next_multiple_of(GRAIN_SECTORS);
                        from = grain.end;
                        note(grain.clone(), self.layer(id).max_stamp(grain));
                    }
                }
                leaf => {
                    let border = |span: Span| if span.start <= from { span.end } else { span.start };
                    let end = leaf.map_or(CHUNK_SECTORS, |(key, _)| border(key.span()));
                    let (step, stamp) =
                        self.layer(id).zeroed.within(from..end).next().expect("the span is not empty");
                    from = step.end;
                    note(step, stamp);
                    work += 4;
                }
            }
        }
        Walk { found, resume: (from < CHUNK_SECTORS).then(|| offset(from)) }
    }
}
