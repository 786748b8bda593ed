//! Nodes and volumes, as the operator sees them.

use std::collections::BTreeMap;

use parvol_api::{ChunkView, Health, NodeView, Rejection, VolumeSummary, VolumeView};
use parvol_types::{NodeId, Time, VolumeId};

use super::Cluster;
use super::health::{Assessment, Fault};
use super::nodes::Node;
use super::records::Member;

impl Cluster {
    /// Every node that has not been removed.
    pub fn node_views(&self, now: Time) -> Vec<NodeView> {
        let assessment = Assessment::new(self, now);
        let leaders = self.leader_counts(now);
        let present = self.nodes.iter().filter(|(_, node)| !node.is_removed());
        present.map(|(&id, node)| self.view_of(&assessment, id, node, leaders[&id])).collect()
    }

    /// One node, removed or not.
    pub fn node_view(&self, now: Time, id: NodeId) -> Result<NodeView, Rejection> {
        Ok(self.view_of(&Assessment::new(self, now), id, self.node(id)?, self.leader_count(now, id)))
    }

    /// Every volume, by name.
    pub fn volume_summaries(&self, now: Time) -> Vec<VolumeSummary> {
        let assessment = Assessment::new(self, now);
        self.names.values().map(|&id| self.volume_summary(&assessment, id)).collect()
    }

    /// One volume and its chunks.
    pub fn volume_view(&self, now: Time, name: &str) -> Result<VolumeView, Rejection> {
        let (id, assessment) = (self.lookup(name)?, Assessment::new(self, now));
        let chunks = self.chunks_of(id).map(|(chunk, record)| {
            let (serving, fault) = assessment.chunk(chunk, record);
            ChunkView {
                index: chunk.index,
                health: fault.as_ref().map_or(Health::Ok, Fault::health),
                leader: serving.map(|serving| serving.leader),
                replicas: nodes_of(&record.target),
                in_sync: nodes_of(serving.iter().flat_map(|serving| self.in_sync(record, serving.report))),
                floor: record.floor,
                leaving: nodes_of(&record.leaving),
                voters: match serving {
                    Some(serving) => serving.report.voters.clone(),
                    None => record.members().map(|member| member.replica).collect(),
                },
            }
        });
        Ok(VolumeView {
            summary: self.volume_summary(&assessment, id),
            has_unstored_change: self.check_stored(now, id, self.revision_to_store(id)).is_err(),
            last_owned_epoch: Some(self.last_owned_epoch(id)),
            filled_with: self.untouched_contents(id),
            last_rollback: self.volumes[&id].notes.rolled_back.0,
            gateway_pid: self.gateway_pid(id),
            owner_process: self.with_reported_owner(id).owner.and_then(|owner| owner.process),
            owner_silent_seconds: self.owner_silence(now, id).map(|silence| silence.as_secs()),
            is_owner_gone: self.is_owner_missed(now, id),
            has_owner_served: self.has_owner_served(id),
            chunks: chunks.collect(),
        })
    }

    fn volume_summary(&self, assessment: &Assessment, id: VolumeId) -> VolumeSummary {
        let record = self.with_reported_owner(id);
        let findings = assessment.findings([id]);
        let unserved = self.explain_unserved(assessment.now, id);
        let (health, problems) = match self.check_metadata(assessment.now) {
            Ok(()) if unserved.is_some() => (
                findings.health().max(Health::Degraded),
                self.explain(assessment.now, &findings).into_iter().chain(unserved.clone()).collect(),
            ),
            Ok(()) => (findings.health(), self.explain(assessment.now, &findings)),
            Err(rejection) => (Health::Unknown, vec![format!("This manager refuses to act: {rejection}.")]),
        };
        VolumeSummary {
            name: record.name.clone(),
            id,
            size: record.size_bytes,
            chunk_size: record.chunk_bytes,
            used_bytes: self.volumes[&id].usage.bytes(),
            snapshots: self.volumes[&id].snapshots.ready_count(),
            snapshot_bytes: self.volumes[&id].usage.snapshot_bytes(),
            limits: record.limits,
            limits_revision: record.limits_revision,
            wrapped_key: record.encryption.0.clone(),
            epoch: record.epoch,
            owner: record.owner.as_ref().map(|owner| owner.name.clone()),
            host: self.volumes[&id].host.clone(),
            is_disposable: self.is_disposable(id),
            readers: self.readers.of(assessment.now, id),
            standbys: self.volumes[&id].recent.standbys.waiting(assessment.now),
            is_unserved: unserved.is_some(),
            last_backup: record.last_backup,
            fill: record.fill_view(),
            gateway: self.gateway(assessment.now, id).map(|(state, _)| state),
            health,
            problems,
        }
    }

    /// How many chunks the node leads.
    pub(super) fn leader_count(&self, now: Time, id: NodeId) -> usize {
        self.nodes[&id].chunks.keys().filter(|&&chunk| self.leader(now, chunk) == Some(id)).count()
    }

    /// The same for every node, without a look at the chunks whose leaders the index knows.
    pub(super) fn leader_counts(&self, now: Time) -> BTreeMap<NodeId, usize> {
        let indexed = |&id| (id, if self.presence.is_absent(now, id) { 0 } else { self.index.on(id).led });
        let mut counts = BTreeMap::from_iter(self.nodes.keys().map(indexed));
        let others = self.volumes.keys().flat_map(|&volume| self.unled_chunks(now, volume));
        others.filter_map(|chunk| self.leader(now, chunk)).for_each(|id| *counts.entry(id).or_default() += 1);
        counts
    }

    fn view_of(&self, assessment: &Assessment, id: NodeId, node: &Node, leaders: usize) -> NodeView {
        let now = assessment.now;
        NodeView {
            id,
            state: assessment.node_state(id, node),
            location: node.record.location.clone(),
            cell: node.record.cell,
            replicas: node.chunks.len(),
            leaders,
            untrusted_replicas: node.live(now).map_or(0, |heard| heard.replicas.untrusted()),
            capacity_bytes: node.record.capacity_bytes,
            used_bytes: node.heard.as_ref().map_or(0, |heard| heard.report.used_bytes),
            reserve: node.record.reserve,
            full: node.is_full(now),
            nearly_full: node.nearly_full_percent(now).is_some(),
            room_bytes: node
                .live(now)
                .map(|heard| if heard.report.full { 0 } else { heard.report.room_bytes }),
            slow: node.slowness(now).is_some(),
            volatile: node.is_volatile(),
            waiver: node.waiver(),
            maintenance_seconds: self.maintenance_left(now, node).map(|left| left.as_secs()),
            counters: node.heard.as_ref().map(|heard| heard.report.counters).unwrap_or_default(),
            revision: node.record.revision,
        }
    }
}

pub(super) fn nodes_of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<NodeId> {
    let mut nodes: Vec<_> = members.into_iter().map(|member| member.replica.node).collect();
    nodes.sort();
    nodes.dedup();
    nodes
}
