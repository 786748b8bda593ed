//! Walks over a chain of layers. Each step does bounded work, and stops at a leaf that must be read first.

use std::collections::BTreeSet;

use parvol_types::Index;

use super::{BlockIndex, LEAF_SECTORS, LayerId, LeafKey, Releases, overlay};
use crate::layout::{CHUNK_SECTORS, Extent, Extents, Span, byte_range};
use crate::{Change, Walk};

/// Changes are reported in grains of 64 KiB.
const GRAIN_SECTORS: u32 = 128;
/// Bounds one step of a walk, in extents looked at.
const WALK_EXTENTS: usize = 4096;
/// What settling a leaf counts as.
const LEAF_WORK: usize = 256;
/// How many leaves a list of all changes describes by their grains.
const FINE_LEAVES: usize = 2048;

fn offset(sector: u32) -> u64 {
    byte_range(sector..sector).offset
}

impl BlockIndex {
    /// The sectors of the first leaf that overlaps `span` in any of the layers.
    fn first_leaf(&self, layers: &[LayerId], span: Span) -> Option<Span> {
        let firsts = layers.iter().filter_map(|&layer| Some(self.layer(layer).overlapping(&span).next()?.0));
        firsts.min().map(|first| first..first + LEAF_SECTORS)
    }

    /// Those of the layers' leaves from sector `first` whose top stamp is wanted.
    fn leaves_at(&self, layers: &[LayerId], first: u32, is_wanted: impl Fn(Index) -> bool) -> Vec<LeafKey> {
        let keys = layers.iter().map(|&layer| LeafKey { layer, first });
        keys.filter(|&key| self.leaf(key).is_some_and(|leaf| is_wanted(leaf.saved.top_stamp))).collect()
    }

    /// Settles the leaves and gives the number of their extents, unless one must be read first.
    fn settle_all(&mut self, keys: &[LeafKey], releases: &mut Releases) -> Option<usize> {
        let extents = keys.iter().map(|&key| Some(self.settle(key, releases)?.len())).sum::<Option<usize>>();
        keys.iter().filter(|_| extents.is_none()).for_each(|&key| self.keep_cached(key));
        extents
    }

    /// Gives `note` the first extents that are visible in `span`, and returns the offset to go on from.
    pub fn visible(
        &mut self,
        layers: &[LayerId],
        mut span: Span,
        releases: &mut Releases,
        mut note: impl FnMut(Extent),
    ) -> Option<u64> {
        let mut work = 0;
        while let Some(leaf) = self.first_leaf(layers, span.clone()) {
            let keys = self.leaves_at(layers, leaf.start, |_| true);
            let extents = if work < WALK_EXTENTS { self.settle_all(&keys, releases) } else { None };
            let Some(extents) = extents else { return Some(offset(span.start.max(leaf.start))) };
            let within = |&key: &LeafKey| -> Extents {
                let extents = self.leaf(key).and_then(|leaf| leaf.current()).expect("it was just settled");
                extents.within(span.clone()).collect()
            };
            overlay(keys.iter().map(within)).into_iter().for_each(&mut note);
            work += extents.max(LEAF_WORK);
            span.start = span.end.min(leaf.end);
        }
        None
    }

    pub fn max_stamp(&self, layers: impl Iterator<Item = LayerId>, span: Span) -> Index {
        layers.map(|layer| self.layer(layer)).fold(Index(0), |most, layer| {
            if layer.top_stamp > most { most.max(layer.max_stamp(span.clone())) } else { most }
        })
    }

    /// Spans in no order, which cover all that has a stamp above `since` in these layers. It visits each of their leaves
    /// once, and gives the whole of one that must be read first.
    pub fn all_changes(&mut self, layers: &[LayerId], since: Index, releases: &mut Releases) -> Vec<Span> {
        let (mut spans, mut whole, mut fine) = (Vec::new(), BTreeSet::new(), Vec::new());
        for &layer in layers {
            let zeroed = self.layer(layer).zeroed.within(0..CHUNK_SECTORS);
            spans.extend(zeroed.filter(|&(_, stamp)| stamp > since).map(|(span, _)| span));
            for (&first, leaf) in self.layer(layer).leaves.iter().filter(|(_, it)| it.saved.top_stamp > since)
            {
                if leaf.is_loaded() && fine.len() < FINE_LEAVES {
                    fine.push(LeafKey { layer, first });
                } else {
                    whole.insert(first);
                }
            }
        }
        for key in fine {
            let Some(extents) = self.settle(key, releases) else {
                whole.insert(key.first);
                continue;
            };
            let mut listed_to = key.first;
            for extent in extents.within(key.span()).filter(|extent| extent.stamp > since) {
                let start = listed_to.max(extent.start - extent.start % GRAIN_SECTORS);
                listed_to = extent.end().next_multiple_of(GRAIN_SECTORS);
                spans.extend((start < listed_to).then_some(start..listed_to));
            }
        }
        spans.extend(whole.into_iter().map(|first| first..first + LEAF_SECTORS));
        spans
    }

    pub fn changed_since(
        &mut self,
        layers: &[LayerId],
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
            let leaf = self.first_leaf(layers, from..CHUNK_SECTORS).unwrap_or(CHUNK_SECTORS..CHUNK_SECTORS);
            let keys =
                self.leaves_at(layers, leaf.start, |top_stamp| leaf.start <= from && top_stamp > since);
            if keys.is_empty() {
                let span = from..if leaf.start <= from { leaf.end } else { leaf.start };
                let steps =
                    layers.iter().filter_map(|&layer| self.layer(layer).zeroed.within(span.clone()).next());
                let (end, stamp) = steps.fold((span.end, Index(0)), |(end, most), (step, stamp)| {
                    (end.min(step.end), most.max(stamp))
                });
                note(from..end, stamp);
                from = end;
                work += 4 * layers.len();
                continue;
            }
            let Some(extents) = self.settle_all(&keys, releases) else { break };
            work += extents + (LEAF_SECTORS / GRAIN_SECTORS) as usize * 8 * layers.len();
            while from < leaf.end {
                let grain = from..(from + 1).next_multiple_of(GRAIN_SECTORS);
                from = grain.end;
                note(grain.clone(), self.max_stamp(layers.iter().copied(), grain));
            }
        }
        Walk { found, resume: (from < CHUNK_SECTORS).then(|| offset(from)) }
    }
}
