//! Cells: small sets of nodes, each with a slice of every rack. A chunk lives in one cell, which bounds
//! a node's peers, its connections and the number of second failures that would cost it a majority.

use std::collections::BTreeMap;

use parvol_api::AdminState;
use parvol_types::NodeId;
use parvol_types::limits::CELL_NODES;

use super::{Change, Cluster, NodeRecord};

impl NodeRecord {
    /// What fails together with this node.
    pub(super) fn rack(&self) -> &str {
        self.location.rack.as_ref().unwrap_or(&self.location.host)
    }
}

impl Cluster {
    /// Puts a new node in the cell where its rack has the smallest share, and halves that cell if it is too big.
    pub(super) fn enrol(&self, id: NodeId, mut record: NodeRecord) -> Vec<Change> {
        let mut cells = BTreeMap::<u32, Vec<(NodeId, &NodeRecord)>>::new();
        for (&id, node) in self.nodes.iter().filter(|(_, node)| node.record.admin_state != AdminState::Leave)
        {
            cells.entry(node.record.cell).or_default().push((id, &node.record));
        }
        let unused = self.nodes.values().map(|node| node.record.cell + 1).max().unwrap_or(0);
        let best = cells.into_iter().min_by_key(|(_, nodes)| {
            let kin = nodes.iter().filter(|(_, other)| other.rack() == record.rack()).count();
            (1000 * kin / nodes.len(), nodes.len())
        });
        let (cell, mut nodes) = best.unwrap_or((unused, Vec::new()));
        record.cell = cell;
        if nodes.len() < CELL_NODES {
            return vec![Change::Node(id, record)];
        }
        nodes.push((id, &record));
        nodes.sort_by_key(|&(id, node)| (node.rack(), &node.location.host, id));
        let dealt = nodes.into_iter().zip([cell, unused].into_iter().cycle());
        dealt.map(|((id, node), cell)| Change::Node(id, NodeRecord { cell, ..node.clone() })).collect()
    }
}
