//! Which of the nodes that hold replicas are absent, without a walk over the nodes.

use std::collections::BTreeSet;

use parvol_types::{NodeId, Time};
use rustc_hash::FxHashMap;

/// When each such node's last report stops counting.
#[derive(Debug, Default)]
pub(super) struct Presence {
    expiries: FxHashMap<NodeId, Time>,
    by_expiry: BTreeSet<(Time, NodeId)>,
}

impl Presence {
    /// `None` is for a node that holds nothing.
    pub fn set(&mut self, node: NodeId, expiry: Option<Time>) {
        if let Some(old) = self.expiries.remove(&node) {
            self.by_expiry.remove(&(old, node));
        }
        if let Some(new) = expiry {
            self.expiries.insert(node, new);
            self.by_expiry.insert((new, node));
        }
    }

    pub fn is_absent(&self, now: Time, node: NodeId) -> bool {
        self.expiries.get(&node).is_some_and(|&expiry| expiry <= now)
    }

    pub fn absent(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.by_expiry.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }
}
