//! How much space each node has, and when the checker takes it to have room.
//!
//! The checker never asks a node whether it is full, since a node that leaks space would then excuse
//! itself. It adds up the data that the histories say a node's chunks may hold.

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::limits::{MIB, MIN_STORE_BYTES, REPLICAS, STORE_MARGIN_BYTES};
use parvol_types::{ChunkId, NodeId};
use rand::Rng as _;

use crate::plan::one_of;
use crate::{Rng, Simulation};

/// What a store may need for itself, beside a quarter of its capacity.
const OVERHEAD_BYTES: u64 = 2 * MIB;

/// The space of one node. A run enlarges it only at a stated limit of C11.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// What the node is told that it may use.
    pub store_bytes: u64,
    /// How large its file system lets the file become, apart from its margins. The node is not told.
    pub file_system_bytes: u64,
}

impl Capacity {
    /// More than any workload writes.
    pub const AMPLE: Self = Self::of(512 * MIB);

    /// A store of this size on a file system that has room for it.
    pub const fn of(store_bytes: u64) -> Self {
        Self { store_bytes, file_system_bytes: u64::MAX }
    }

    /// Unequal capacities, of which at least one is small enough to fill.
    pub(crate) fn draw(rng: &mut Rng, nodes: usize) -> Vec<Self> {
        let (small_share, always_small) = (one_of(rng, [0.2, 0.7, 1.0]), rng.random_range(0..nodes));
        let unit_bytes = one_of(rng, [1, 2, 2, 3]) * MIN_STORE_BYTES;
        let draw = |node| {
            let bytes = unit_bytes + rng.random_range(0..=unit_bytes / MIB) * MIB;
            match rng.random_bool(small_share) || node == always_small {
                false => Self::AMPLE,
                true if rng.random_ratio(1, 5) => Self { file_system_bytes: bytes, ..Self::AMPLE },
                true => Self::of(bytes),
            }
        };
        (0..nodes).map(draw).collect()
    }

    /// How large its file system lets the file become, with its margins.
    pub(crate) fn room_bytes(self) -> u64 {
        self.file_system_bytes.saturating_add(STORE_MARGIN_BYTES)
    }

    pub(crate) fn bytes(self) -> u64 {
        self.store_bytes.min(self.file_system_bytes)
    }

    /// The clients' data that a node must be able to hold.
    pub(crate) fn promised_bytes(self) -> u64 {
        self.bytes() / 4 * 3 - OVERHEAD_BYTES
    }
}

/// Who holds what, at one moment.
pub(crate) struct Occupancy {
    /// By how much each node's data, with one more write, exceeds what it must be able to hold.
    pub excess_bytes: BTreeMap<NodeId, u64>,
    /// The nodes that hold a replica of each chunk, or that the manager has given one.
    pub holders: BTreeMap<ChunkId, BTreeSet<NodeId>>,
    /// The nodes that a lasting fault keeps from taking part.
    broken: Option<NodeId>,
}

impl Occupancy {
    pub fn has_room(&self, node: NodeId) -> bool {
        !self.excess_bytes.contains_key(&node)
    }

    /// Whether C11 lets writes to a chunk stall. A moving chunk has more than three holders, and any
    /// three of them may be its voters.
    pub fn may_stall(&self, chunk: ChunkId) -> bool {
        let holders = self.holders.get(&chunk).into_iter().flatten();
        holders.filter(|&&node| !self.has_room(node) || self.broken == Some(node)).count() > REPLICAS / 2
    }
}

impl Simulation {
    pub(crate) fn occupancy(&self) -> Occupancy {
        self.occupancy_with(self.holders())
    }

    /// The same if every node had to take the replicas of one that is lost.
    pub(crate) fn occupancy_after_repair(&self) -> Occupancy {
        let mut holders = self.holders();
        for nodes in
            holders.values_mut().filter(|nodes| self.broken.is_some_and(|lost| nodes.contains(&lost)))
        {
            nodes.extend(self.machines.iter().map(|machine| machine.id));
        }
        self.occupancy_with(holders)
    }

    pub(crate) fn holders(&self) -> BTreeMap<ChunkId, BTreeSet<NodeId>> {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (chunk, group) in self.groups() {
            holders.entry(chunk).or_default().extend(group.iter().map(|report| report.replica.node));
        }
        for gateway in &self.gateways {
            let newest = self.control.attachment(self.now(), gateway.id).map(|attachment| attachment.layout);
            for (index, nodes) in (0..).zip(&newest.as_ref().unwrap_or(gateway.layout()).chunks) {
                holders.entry(ChunkId { volume: gateway.id, index }).or_default().extend(nodes);
            }
        }
        holders
    }

    fn occupancy_with(&self, holders: BTreeMap<ChunkId, BTreeSet<NodeId>>) -> Occupancy {
        // An overwrite needs room for the old data and the new at once.
        let waiting = self.gateways.iter().flat_map(|gateway| gateway.waiting_writes());
        let longest_bytes = waiting.map(|range| range.len).max().unwrap_or(0);
        let mut needs = BTreeMap::new();
        for (&volume, history) in &self.histories {
            for range in history.occupied_with(self.snapshots.taking_space(volume)) {
                let chunk = ChunkId { volume, index: (range.offset / self.plan.workload.chunk_bytes) as u32 };
                for &node in holders.get(&chunk).into_iter().flatten() {
                    *needs.entry(node).or_insert(0) += range.len;
                }
            }
        }
        let excess_bytes = self.machines.iter().filter_map(|machine| {
            let need_bytes = needs.get(&machine.id).unwrap_or(&0) + longest_bytes;
            let excess_bytes = need_bytes.saturating_sub(machine.capacity.promised_bytes());
            (excess_bytes > 0).then_some((machine.id, excess_bytes))
        });
        Occupancy { excess_bytes: excess_bytes.collect(), holders, broken: self.broken }
    }
}
