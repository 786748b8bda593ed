//! The sizes of a chain's frozen layers. Every report of a node needs those of all its chunks, and they seldom change,
//! so they are added up only after a change.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::{BlockIndex, LayerId};
use crate::Snapshot;

#[derive(Clone, Default)]
pub struct FrozenSizes {
    /// Of all frozen layers, the deleted ones too.
    pub data_bytes: u64,
    /// Newest first.
    pub snapshots: Arc<[Snapshot]>,
}

/// By top layer.
#[derive(Default)]
pub struct SizeCache(RefCell<BTreeMap<LayerId, FrozenSizes>>);

impl BlockIndex {
    pub fn frozen_sizes(&self, top: LayerId) -> FrozenSizes {
        if self.parent(top).is_none() {
            return FrozenSizes::default();
        }
        self.sizes.0.borrow_mut().entry(top).or_insert_with(|| self.add_up_sizes(top)).clone()
    }

    fn add_up_sizes(&self, top: LayerId) -> FrozenSizes {
        let bytes = |layer| self.layer(layer).data_bytes;
        let snapshots = self.chain(top).filter_map(|layer| self.parent(layer)).filter_map(|parent| {
            Some(Snapshot {
                id: parent.snapshot?,
                data_bytes: self.with_deleted(parent.layer).map(bytes).sum(),
            })
        });
        FrozenSizes { data_bytes: self.chain(top).skip(1).map(bytes).sum(), snapshots: snapshots.collect() }
    }

    /// Something has changed in the chain that a layer is part of.
    pub(super) fn forget_sizes(&mut self, mut layer: LayerId) {
        while let Some(child) = self.child(layer) {
            layer = child;
        }
        self.sizes.0.get_mut().remove(&layer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LayerName;
    use crate::index::{LeafKey, Parent};

    /// Bug 870.
    #[test]
    fn sizes_are_added_up_again_only_after_a_frozen_layer_has_changed() {
        let resize = |index: &mut BlockIndex, layer, bytes| {
            index.edit(LeafKey { layer: LayerId(layer), first: 0 }, |leaf| leaf.occupancy.data_bytes = bytes)
        };
        let parent = |layer| Parent { layer: LayerId(layer), snapshot: Some(LayerName(layer)) };
        let sizes = |index: &BlockIndex| index.frozen_sizes(LayerId(3)).snapshots;
        let bytes = |index: &BlockIndex| Vec::from_iter(sizes(index).iter().map(|it| it.data_bytes));
        let mut index = BlockIndex::default();
        (1..3).for_each(|layer| index.set_parent(LayerId(layer + 1), Some(parent(layer))));
        let before = sizes(&index);
        resize(&mut index, 3, 512);
        assert!(Arc::ptr_eq(&before, &sizes(&index)));
        resize(&mut index, 1, 4096);
        assert_eq!(bytes(&index), [0, 4096]);
        index.set_parent(LayerId(2), Some(Parent { snapshot: None, ..parent(1) }));
        assert_eq!(bytes(&index), [4096]);
    }
}
