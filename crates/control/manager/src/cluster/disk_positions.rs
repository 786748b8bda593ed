//! How far each node's disk has got, as a manager keeps and stores it from level 3 on (C9).
//!
//! Peers keep the same, and do so without a manager. This finds older copies of disks that were restored together.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_api::Heartbeat;
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::lineage::DiskPosition;
use parvol_types::{DiskId, NodeId, Time, VolumeId};

use super::nodes::Node;
use super::{Change, Cluster};

/// Every decision makes every node write. So the positions of nodes that run get one transaction in this time.
const STORE_EVERY: Duration = Duration::from_secs(10);

/// The furthest position that a node has reported.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeptPosition {
    disk: DiskId,
    position: DiskPosition,
    /// Since when the metadata has had an earlier one, if it has.
    unstored_since: Option<Time>,
}

impl Node {
    pub(super) fn reached_by(&self, disk: DiskId) -> Option<DiskPosition> {
        self.kept_position.filter(|kept| kept.disk == disk).map(|kept| kept.position)
    }

    /// Whether the disk that reports lacks the position. One from before level 3 has none.
    pub(super) fn lacks_position(&self, beat: &Heartbeat) -> bool {
        let store = &beat.report.store;
        let durable = store.journal.map_or(0, |journal| journal.durable);
        let lacks = |position| store.lineage.as_ref().is_none_or(|it| it.0.lacks(position, durable));
        self.reached_by(beat.report.disk).is_some_and(lacks)
    }

    /// A position that the disk lacks is kept until the node has taken note of it.
    pub(super) fn keep_position(&mut self, now: Time, beat: &Heartbeat) {
        let disk = beat.report.disk;
        if let Some((_, Some(position))) = beat.report.store.lineage
            && self.reached_by(disk).is_none_or(|kept| position.follows(kept))
            && !self.lacks_position(beat)
        {
            let unstored_since = self.kept_position.and_then(|kept| kept.unstored_since).or(Some(now));
            self.kept_position = Some(KeptPosition { disk, position, unstored_since });
        }
    }
}

impl Cluster {
    /// For gateways, which may reach a node that no manager does.
    pub(super) fn position_of(&self, id: NodeId) -> Option<(NodeId, DiskId, DiskPosition)> {
        let node = &self.nodes[&id];
        Some((id, node.record.disk, node.reached_by(node.record.disk)?))
    }

    /// The same for every node of a volume.
    pub fn positions_under(&self, volume: VolumeId) -> Vec<(NodeId, DiskId, DiskPosition)> {
        let chunks = self.volumes.get(&volume).into_iter().flat_map(|it| &it.chunks);
        let nodes = BTreeSet::from_iter(chunks.flat_map(|it| it.members()).map(|it| it.replica.node));
        nodes.into_iter().filter_map(|node| self.position_of(node)).collect()
    }

    /// At once for a node that has fallen silent, since its disk may be restored next.
    pub(super) fn store_positions(&self, now: Time) -> Vec<Change> {
        let unstored = self.nodes.iter().filter_map(|(&id, node)| {
            let KeptPosition { disk, position, unstored_since } = node.kept_position?;
            Some(((node.live(now).is_some(), unstored_since?), Change::Position(id, disk, position)))
        });
        let is_due = |&(is_live, since): &(bool, Time)| {
            !is_live || now - since.max(self.positions_stored_at) >= STORE_EVERY
        };
        if !unstored.clone().any(|it| is_due(&it.0)) {
            return Vec::new();
        }
        let mut unstored = Vec::from_iter(unstored);
        unstored.sort_by_key(|it| it.0);
        unstored.into_iter().take(TRANSACTION_OPS).map(|it| it.1).collect()
    }

    pub(super) fn put_position(&mut self, id: NodeId, disk: DiskId, position: DiskPosition) {
        let node = &mut self.nodes[&id];
        let heard_at = node.heard.as_ref().map_or(self.started, |heard| heard.at);
        self.positions_stored_at = self.positions_stored_at.max(heard_at);
        // The node may have reported while this was being stored.
        let later = node
            .kept_position
            .filter(|kept| kept.unstored_since.is_some() && (kept.disk, kept.position) != (disk, position));
        node.kept_position = Some(match later {
            Some(later) => KeptPosition { unstored_since: Some(heard_at), ..later },
            None => KeptPosition { disk, position, unstored_since: None },
        });
    }
}
