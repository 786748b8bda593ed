//! Which nodes are near each volume's owner. Only an owner that finds some to be far says so, and only to this process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_api::NearNodes;
use parvol_types::{NodeId, Time, VolumeId};

use super::Cluster;

/// A new manager has heard every such owner by then.
const ALL_HEARD_AFTER: Duration = Duration::from_secs(6);
/// It outlasts a restart of the database, so that the leaders stay for the next owner.
const REMEMBERED: Duration = Duration::from_secs(600);

/// What each owner last said, and when.
#[derive(Debug, Default)]
pub(super) struct Proximity(BTreeMap<VolumeId, (Time, BTreeSet<NodeId>)>);

impl Proximity {
    pub fn forget(&mut self, volume: VolumeId) {
        self.0.remove(&volume);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Cluster {
    /// Takes an owner's word for the nodes that are near it.
    pub fn hear_near_nodes(&mut self, now: Time, volume: VolumeId, said: &NearNodes) {
        if self.latest_epoch(volume) != Some(said.epoch) {
            return;
        }
        let near = BTreeSet::from_iter(said.nodes.iter().copied().filter(|it| self.nodes.contains_key(it)));
        if self.near_nodes(now, volume) != Some(&near) {
            self.stirs += 1;
            let cells =
                self.chunks_of(volume).map(|(_, it)| self.nodes[&it.preferred_leader.node].record.cell);
            BTreeSet::from_iter(cells).into_iter().for_each(|cell| self.cells.stir(cell, self.stirs));
        }
        self.proximity.0.insert(volume, (now, near));
    }

    /// Absent if no node is known to be far from the volume's owner.
    pub(super) fn near_nodes(&self, now: Time, volume: VolumeId) -> Option<&BTreeSet<NodeId>> {
        self.proximity.0.get(&volume).filter(|it| now - it.0 < REMEMBERED).map(|it| &it.1)
    }

    pub(super) fn has_heard_all_owners(&self, now: Time) -> bool {
        now - self.started >= ALL_HEARD_AFTER
    }

    /// Whether its leaders may be where they are for a reason that this manager has yet to hear.
    pub(super) fn awaits_near_nodes(&self, now: Time, volume: VolumeId) -> bool {
        !self.has_heard_all_owners(now)
            && self.volumes[&volume].record.owner.is_some()
            && !self.proximity.0.contains_key(&volume)
    }
}
