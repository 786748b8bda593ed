//! The reserve: space that each node keeps from clients' writes until the operator releases it.
//!
//! A file system must write before it can free anything, so a full cluster needs some space to start
//! from. A node holds its reserve again by itself once it has room, so that nobody has to remember to.

use parvol_api::{Rejection, Reserve};
use parvol_types::control::NodeReport;
use parvol_types::limits::reserve_bytes;
use parvol_types::{NodeId, Time};

use super::space::{NEARLY_FULL, Space};
use super::{Change, Cluster, NodeRecord};

/// Whether a node is too full to do without a reserve that has been released.
pub(super) fn needs_reserve(report: &NodeReport) -> bool {
    report.full || Space::of(report).fill() > NEARLY_FULL
}

impl Cluster {
    /// Releases a node's reserve, unless it is known to have no need of it, or holds it again.
    pub fn set_reserve(&self, now: Time, id: NodeId, wanted: Reserve) -> Result<Vec<Change>, Rejection> {
        let node = self.node(id)?;
        let is_needed = node.live(now).is_none_or(|heard| needs_reserve(&heard.report));
        let reserve = if is_needed { wanted } else { Reserve::Held };
        let change = Change::Node(id, NodeRecord { reserve, ..node.record.clone() });
        Ok((reserve != node.record.reserve).then_some(change).into_iter().collect())
    }

    /// The smallest reserve of these nodes, whether or not it is released.
    pub(super) fn least_reserve_bytes<'a>(&self, nodes: impl Iterator<Item = &'a NodeId>) -> u64 {
        nodes.map(|id| reserve_bytes(self.nodes[id].record.capacity_bytes)).min().unwrap_or(0)
    }

    /// A sentence for `status`, while any reserve is released.
    pub(super) fn explain_reserves(&self) -> Option<String> {
        let present = self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let mut released = present.filter(|(_, node)| node.record.reserve == Reserve::Released);
        let (first, _) = released.next()?;
        let which = match released.count() {
            0 => format!("node {first}"),
            more => format!("node {first} and {more} more"),
        };
        let percent = NEARLY_FULL * 100.0;
        Some(format!(
            "The reserve of {which} is released; free space now. A node holds it again once it is under {percent}% full."
        ))
    }
}
