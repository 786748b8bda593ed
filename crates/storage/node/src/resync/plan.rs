//! The layers that a pass sends, oldest first: a zero is stored only where a layer below already has data.

use std::collections::VecDeque;

use parvol_consensus::Checkpoint;
use parvol_types::Index;

use crate::blocks::BlockSet;

pub(super) struct LayerPlan {
    /// A slot of each layer that is left, the present one first. The last is the slot after the checkpoint: if the
    /// leader freezes meanwhile, that slot stays with the blocks that are no later than the freeze.
    left: VecDeque<Index>,
    /// The follower needs what has changed after this slot in the present layer.
    since: Index,
    /// All the blocks that the follower may need in the layers that are left, if that is known without their stamps.
    known: Option<BlockSet>,
}

impl LayerPlan {
    /// For a follower whose blocks are current through `since`.
    pub fn new(checkpoint: &Checkpoint, since: Index) -> Self {
        let frozen = checkpoint.chunk_state.snapshots.slots().filter(|&slot| slot > since);
        Self { left: frozen.chain([checkpoint.index.next()]).collect(), since, known: None }
    }

    pub fn layer(&self) -> Index {
        self.left[0]
    }

    pub fn since(&self) -> Index {
        self.since
    }

    pub fn is_at_top(&self) -> bool {
        self.left.len() == 1
    }

    pub fn set_known(&mut self, blocks: BlockSet) {
        self.known = Some(blocks);
    }

    /// The blocks to send in the present layer, unless its stamps must be searched.
    pub fn take_known(&mut self) -> Option<BlockSet> {
        if self.is_at_top() { self.known.take() } else { self.known.clone() }
    }

    pub fn advance(&mut self) {
        assert!(!self.is_at_top(), "the top layer is the last");
        self.since = self.left.pop_front().expect("it has two");
    }

    /// The present layer has taken in a deleted one that ended at `slot`, whose blocks need no search.
    pub fn search_after(&mut self, slot: Index) {
        self.since = self.since.max(slot);
    }

    /// Leaves out the layers that end before a slot.
    pub fn skip_to(&mut self, slot: Index) {
        while !self.is_at_top() && self.layer() < slot {
            self.advance();
        }
    }
}
