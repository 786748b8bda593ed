//! How far each node's disks have got, as a manager keeps and stores it from level 3 on (C9).
//!
//! Peers keep the same, and do so without a manager. This finds older copies of disks that were restored together.
//!
//! What is known of a disk only grows, and a gateway is told only what the next manager will know too. Storing a position is
//! no [decision](Change::is_decision), so no node has to store a new version for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_api::Heartbeat;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::lineage::{DISKS_PER_NODE, DiskPosition};
use parvol_types::version::Level;
use parvol_types::{DiskId, NodeId, VolumeId};

use super::nodes::Node;
use super::{Change, Cluster};

/// With a heartbeat's wait and the transaction, this makes the 2 s within which a write's position is stored.
pub const STORE_POSITIONS_EVERY: Duration = Duration::from_millis(750);
/// From level 4 on, one record has the positions of the nodes whose ids have the same quotient by this.
const NODES_PER_RECORD: u32 = 64;
/// So many of the longest such records fit in a transaction.
const RECORDS_PER_TRANSACTION: usize = 48;

/// The furthest position that one of a node's disks has reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeptPosition {
    disk: DiskId,
    reported: DiskPosition,
    /// What the metadata has of it.
    stored: Option<DiskPosition>,
}

impl Node {
    fn kept_position(&self, disk: DiskId) -> Option<&KeptPosition> {
        self.kept_positions.iter().find(|kept| kept.disk == disk)
    }

    pub(super) fn reached_by(&self, disk: DiskId) -> Option<DiskPosition> {
        self.kept_position(disk).map(|kept| kept.reported)
    }

    /// Whether the disk that reports lacks the position. One from before level 3 has none.
    pub(super) fn lacks_position(&self, beat: &Heartbeat) -> bool {
        let store = &beat.report.store;
        let durable = store.journal.map_or(0, |journal| journal.durable);
        let lacks = |position| store.lineage.as_ref().is_none_or(|it| it.0.lacks(position, durable));
        self.reached_by(beat.report.disk).is_some_and(lacks)
    }

    /// A position that the disk lacks is kept until the node has taken note of it.
    pub(super) fn keep_position(&mut self, beat: &Heartbeat) {
        if let Some((_, Some(position))) = beat.report.store.lineage
            && !self.lacks_position(beat)
        {
            self.raise_position(beat.report.disk, position);
        }
    }

    /// The disk then comes last in the list. If that is full, the first makes room.
    fn raise_position(&mut self, disk: DiskId, position: DiskPosition) -> &mut KeptPosition {
        let list = &mut self.kept_positions;
        let known = list.iter().position(|kept| kept.disk == disk).map(|at| list.remove(at));
        let mut kept = known.unwrap_or(KeptPosition { disk, reported: position, stored: None });
        if position.follows(kept.reported) {
            kept.reported = position;
        }
        list.drain(..(list.len() + 1).saturating_sub(DISKS_PER_NODE));
        list.push(kept);
        list.last_mut().expect("it has just been added")
    }
}

impl Cluster {
    /// For gateways, which may reach a node that no manager does. One that had a position which the next manager lacks
    /// would wait for good beside an older copy, which nobody would tell. That is still better than reading from it.
    pub(super) fn position_of(&self, id: NodeId) -> Option<(NodeId, DiskId, DiskPosition)> {
        let kept = self.nodes[&id].kept_position(self.nodes[&id].record.disk)?;
        Some((id, kept.disk, if self.cannot_store_positions { kept.reported } else { kept.stored? }))
    }

    /// The same for every node of a volume.
    pub fn positions_under(&self, volume: VolumeId) -> Vec<(NodeId, DiskId, DiskPosition)> {
        self.nodes_under(volume).into_iter().filter_map(|node| self.position_of(node)).collect()
    }

    fn nodes_under(&self, volume: VolumeId) -> BTreeSet<NodeId> {
        let chunks = self.volumes.get(&volume).into_iter().flat_map(|it| &it.chunks);
        chunks.flat_map(|it| it.members()).map(|it| it.replica.node).collect()
    }

    /// The transactions that store the latest positions of a volume's nodes, or of all. They are due
    /// [at intervals](STORE_POSITIONS_EVERY), before a gateway first gets them or asks again, and when the manager stops.
    pub fn store_positions(&self, under: Option<VolumeId>) -> Vec<Vec<Change>> {
        if under.is_some() && self.cannot_store_positions {
            return Vec::new();
        }
        let nodes = under.map_or_else(|| self.nodes.keys().copied().collect(), |it| self.nodes_under(it));
        let kept_of = |id: NodeId| self.nodes[&id].kept_positions.iter().map(move |kept| (id, kept));
        let unstored = nodes.into_iter().flat_map(kept_of).filter(|(_, it)| it.stored != Some(it.reported));
        if self.level < Level::FOURTH {
            let present = unstored.filter(|(id, kept)| kept.disk == self.nodes[id].record.disk);
            let changes = Vec::from_iter(present.map(|(id, it)| Change::Position(id, it.disk, it.reported)));
            return changes.chunks(TRANSACTION_OPS).map(Vec::from).collect();
        }
        let mut records = BTreeMap::from_iter(unstored.map(|(id, _)| (id.0 / NODES_PER_RECORD, Vec::new())));
        for (id, kept) in self.nodes.keys().copied().flat_map(kept_of) {
            records.entry(id.0 / NODES_PER_RECORD).and_modify(|it| it.push((id, (kept.disk, kept.reported))));
        }
        let changes = Vec::from_iter(records.into_iter().map(|(number, it)| Change::Positions(number, it)));
        changes.chunks(RECORDS_PER_TRANSACTION).map(Vec::from).collect()
    }

    /// The metadata has not taken those transactions. Until it takes the next, no gateway waits for it.
    pub fn note_unstorable_positions(&mut self) {
        self.cannot_store_positions = true;
    }

    /// This record takes the place of the node's last one, whichever disk that was about.
    pub(super) fn put_only_position(&mut self, id: NodeId, disk: DiskId, position: DiskPosition) {
        self.nodes[&id].kept_positions.iter_mut().for_each(|kept| kept.stored = None);
        self.put_positions(vec![(id, (disk, position))]);
    }

    pub(super) fn put_positions(&mut self, all: Vec<(NodeId, (DiskId, DiskPosition))>) {
        self.cannot_store_positions = false;
        for (id, (disk, position)) in all {
            self.nodes[&id].raise_position(disk, position).stored = Some(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::TrustId;
    use parvol_types::limits::TRANSACTION_BYTES;

    use super::*;
    use crate::cluster::format;

    #[test]
    fn the_longest_records_fit_in_a_transaction() {
        let position = DiskPosition { generation: u64::MAX, run: TrustId(u64::MAX), journal: u64::MAX };
        let all = vec![
            (NodeId(u32::MAX), (DiskId(u64::MAX), position));
            NODES_PER_RECORD as usize * DISKS_PER_NODE
        ];
        let with_its_key = format::encode(&[0; 64], &Change::Positions(u32::MAX, all)).len();
        assert!(with_its_key * RECORDS_PER_TRANSACTION < TRANSACTION_BYTES);
    }
}
