//! How the layers of a chunk lie on each other.
//!
//! A chunk's *chain* is its top layer, which takes all changes, and then each layer's parent. A sector
//! reads as the first extent in the chain that maps it. Every layer but the top is frozen.

use super::{BlockIndex, LayerId, LeafKey};
use crate::LayerName;
use crate::layout::{Extent, Extents};

/// The frozen layer below another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    /// Lower than its child's, so a chain has no cycle.
    pub layer: LayerId,
    /// Its name, or `None` once it has been deleted and is being merged into its child.
    pub snapshot: Option<LayerName>,
}

impl BlockIndex {
    /// A layer and those below it.
    pub fn chain(&self, layer: LayerId) -> impl Iterator<Item = LayerId> + use<'_> {
        std::iter::successors(Some(layer), |&layer| self.parent(layer).map(|parent| parent.layer))
    }

    /// A layer and the deleted ones that will be merged into it.
    pub fn with_deleted(&self, layer: LayerId) -> impl Iterator<Item = LayerId> + use<'_> {
        std::iter::successors(Some(layer), |&layer| self.deleted_parent(layer))
    }

    pub fn parent(&self, layer: LayerId) -> Option<Parent> {
        self.parents.get(&layer).copied()
    }

    /// The layer above one that is frozen.
    pub fn child(&self, layer: LayerId) -> Option<LayerId> {
        self.children.range((layer, layer)..=(layer, LayerId(u64::MAX))).next().map(|&(_, child)| child)
    }

    pub fn deleted_parent(&self, layer: LayerId) -> Option<LayerId> {
        self.parent(layer).filter(|parent| parent.snapshot.is_none()).map(|parent| parent.layer)
    }

    /// The first layer from `layer` on that has a parent.
    pub fn parent_from(&self, layer: LayerId) -> Option<(LayerId, Parent)> {
        self.parents.range(layer..).next().map(|(&layer, &parent)| (layer, parent))
    }

    pub fn set_parent(&mut self, layer: LayerId, parent: Option<Parent>) {
        self.forget_sizes(layer);
        parent.inspect(|parent| self.forget_sizes(parent.layer));
        if let Some(old) = self.parents.remove(&layer) {
            self.children.remove(&(old.layer, layer));
        }
        self.children.extend(parent.map(|parent| (parent.layer, layer)));
        self.merging.remove(&layer);
        self.parents.extend(parent.map(|parent| (layer, parent)));
        self.merging.extend(self.deleted_parent(layer).map(|_| layer));
    }

    /// Each layer whose parent has been deleted, and that parent.
    pub fn merges(&self) -> impl Iterator<Item = (LayerId, LayerId)> + use<'_> {
        self.merging.iter().map(|child| (*child, self.parents[child].layer))
    }

    /// Whether a sector that this leaf does not map may read as anything but zeroes.
    pub fn has_leaf_below(&self, key: LeafKey) -> bool {
        self.chain(key.layer).skip(1).any(|layer| self.leaf(LeafKey { layer, ..key }).is_some())
    }
}

/// The parts of `lower` that `upper` does not cover. Both are in order.
pub fn uncovered(upper: &[Extent], lower: &[Extent]) -> Vec<Extent> {
    let mut parts = Vec::new();
    for extent in lower {
        let first = upper.partition_point(|cover| cover.end() <= extent.start);
        let mut from = extent.start;
        for cover in upper[first..].iter().take_while(|cover| cover.start < extent.end()) {
            parts.extend(extent.clip(from..cover.start));
            from = cover.end();
        }
        parts.extend(extent.clip(from..extent.end()));
    }
    parts
}

/// What is visible of the extents of a chain, given top first. Each list is in order, and so is the result.
pub fn overlay(layers: impl IntoIterator<Item = Extents>) -> Extents {
    let visible = layers.into_iter().filter(|extents| !extents.is_empty()).reduce(|mut upper, lower| {
        upper.extend(uncovered(&upper, &lower));
        upper.sort_by_key(|extent| extent.start);
        upper
    });
    visible.unwrap_or_default()
}
