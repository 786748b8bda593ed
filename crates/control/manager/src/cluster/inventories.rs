//! Comparing rebuilt metadata with a node's copies of the records, before a node spec overwrites them (C16).
//!
//! Rebuilt metadata has lost its earlier timelines, so a version from before the recovery does not tell whether
//! the node knows more. Such a node is asked for its inventory. Until that shows nothing newer, its heartbeats
//! are not taken in: it confirms no volume, and gets no node spec that it would apply.

use parvol_api::Rejection;
use parvol_types::control::{Inventory, NodeReport};
use parvol_types::{ChunkId, Time, VolumeId};

use super::records::ChunkCopy;
use super::recovery::lacks_only_an_unmade_replica;
use super::registrations::{Registration, stored_address};
use super::{Change, ChunkRecord, Cluster};

impl Cluster {
    /// What an inventory changes in the records. [`Self::hear_inventory`] follows.
    pub fn admit_inventory(&self, now: Time, inventory: &Inventory) -> Result<Vec<Change>, Rejection> {
        let node = inventory.report.node;
        if inventory.report.cluster.is_some_and(|cluster| cluster != self.id) {
            return Err(Rejection::ForeignDisk(node));
        }
        if self.check_metadata(now).is_err() {
            return Ok(Vec::new());
        }
        if self.is_behind_inventory(inventory) {
            return Ok(vec![Change::Outdated(node)]);
        }
        // A node spec is about to overwrite that version, and the next manager may need it for an unmade replica.
        let NodeReport { disk, version, .. } = inventory.report;
        let is_kept = self.timelines.precedes_recovery(version)
            && self.nodes.contains_key(&node)
            && !self.staleness.compared.contains_key(&node);
        Ok(Vec::from_iter(is_kept.then_some(Change::Compared(node, disk, version))))
    }

    /// Takes in an inventory whose changes have been applied.
    pub fn hear_inventory(&mut self, now: Time, inventory: &Inventory) {
        let report = &inventory.report;
        if self.check_metadata(now).is_ok() && self.nodes.contains_key(&report.node) {
            if self.timelines.precedes_recovery(report.version) {
                self.staleness.compared.insert(report.node, (report.disk, report.version));
            }
            let registration = Registration {
                trust: report.trust,
                address: stored_address(inventory, report.node),
                holds_unknown_volume: report.replicas.iter().any(|it| self.is_unknown(it.chunk.volume)),
            };
            self.nodes[&report.node].note_registration(registration);
        }
    }

    /// Whether the node must send its inventory before it is heard. Outdated metadata overwrites nothing.
    pub(super) fn awaits_inventory(&self, report: &NodeReport) -> bool {
        self.staleness.outdated.is_none()
            && self.timelines.precedes_recovery(report.version)
            && self.staleness.compared.get(&report.node) != Some(&(report.disk, report.version))
            || self.awaits_registration(report)
    }

    /// Whether a recovery that heard this node would find something that the metadata lacks.
    pub(super) fn is_behind_inventory(&self, inventory: &Inventory) -> bool {
        let Inventory { report, revoked, replicas, .. } = inventory;
        let mut copies = report.replicas.iter().zip(replicas);
        self.is_behind(report)
            || self.timelines.precedes_recovery(report.version)
                && (self.revocations.lacks_any_of(revoked)
                    || copies.any(|(replica, held)| self.is_behind_copy(replica.chunk.volume, &held.record)))
    }

    /// [`lacks_only_an_unmade_replica`], also by the inventories of the nodes that missed the recovery.
    pub(super) fn awaits_an_unmade_replica(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        lacks_only_an_unmade_replica(record, |member| {
            self.nodes[&member.replica.node].live(now)?;
            let &(disk, version) = self.staleness.compared.get(&member.replica.node)?;
            (disk == member.disk && self.timelines.precedes_recovery(version))
                .then(|| (self.word_of(now, chunk, member).is_some(), version))
        })
    }

    fn is_behind_copy(&self, volume: VolumeId, copy: &[u8]) -> bool {
        self.volumes.get(&volume).zip(ChunkCopy::decode(copy)).is_some_and(|(volume, copy)| {
            copy.snapshots.revision > volume.snapshots.revision
                || volume.record.merged_with(&copy.volume.without_rival_of(volume.record.epoch))
                    != volume.record
        })
    }
}
