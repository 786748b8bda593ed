//! Cells: small sets of nodes, each with a slice of every rack. A chunk lives in one cell, which bounds
//! a node's peers, its connections and the number of second failures that would cost it a majority.

use std::collections::{BTreeMap, BTreeSet};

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

/// Where the nodes are.
#[derive(Debug, Default)]
pub(super) struct Cells {
    /// None is empty.
    cells: BTreeMap<u32, Cell>,
    /// A number for the name of each host and rack, which is quicker to compare.
    domains: BTreeMap<String, usize>,
}

#[derive(Debug, Default)]
struct Cell {
    nodes: BTreeSet<NodeId>,
    /// [`Cluster::stirs`] when it last rose because of one of these nodes.
    stirred: u64,
}

impl Cells {
    /// The numbers of the node's host and rack.
    pub fn number_domains(&mut self, record: &NodeRecord) -> (usize, usize) {
        let mut number = |name: &str| {
            let next = self.domains.len();
            *self.domains.entry(name.into()).or_insert(next)
        };
        (number(&record.location.host), number(record.rack()))
    }

    pub fn assign(&mut self, node: NodeId, from: Option<u32>, to: u32, stirs: u64) {
        if let Some(old) = from.and_then(|from| self.cells.get_mut(&from)) {
            old.nodes.remove(&node);
            old.stirred = stirs;
        }
        self.cells.entry(to).or_default().nodes.insert(node);
        self.cells.retain(|_, cell| !cell.nodes.is_empty());
        self.stir(to, stirs);
    }

    pub fn stir(&mut self, cell: u32, stirs: u64) {
        self.cells.get_mut(&cell).expect("a node is in its cell").stirred = stirs;
    }

    pub fn stirred(&self, cell: u32) -> u64 {
        self.cells[&cell].stirred
    }

    pub fn ids(&self) -> impl Iterator<Item = u32> {
        self.cells.keys().copied()
    }

    pub fn nodes(&self, cell: u32) -> impl Iterator<Item = NodeId> {
        self.cells[&cell].nodes.iter().copied()
    }
}

impl Cluster {
    /// Puts a new node in the cell where its rack has the smallest share, and halves that cell if it is too big.
    pub(super) fn enrol(&self, id: NodeId, mut record: NodeRecord) -> Vec<Change> {
        let staying = |cell| {
            let nodes = self.cells.nodes(cell).map(|id| (id, &self.nodes[&id].record));
            (cell, Vec::from_iter(nodes.filter(|(_, node)| node.admin_state != AdminState::Leave)))
        };
        let cells = self.cells.ids().map(staying).filter(|(_, nodes)| !nodes.is_empty());
        let unused = self.cells.ids().last().map_or(0, |last| last + 1);
        let best = cells.min_by_key(|(_, nodes)| {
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
