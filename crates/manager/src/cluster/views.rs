//! Nodes and volumes, as the operator sees them.

use parvol_types::{ChunkId, NodeId, Time, VolumeId};

use super::groups::health;
use super::nodes::Node;
use super::records::Member;
use super::{Cluster, Rejection};
use crate::api::{ChunkView, Duty, Health, NodeState, NodeView, VolumeSummary, VolumeView};

impl Cluster {
    /// Every node that has not been removed.
    pub fn node_views(&self, now: Time) -> Vec<NodeView> {
        let present = self.nodes.iter().filter(|(_, node)| !node.is_removed());
        present.map(|(&id, node)| self.view_of(now, id, node)).collect()
    }

    /// One node, removed or not.
    pub fn node_view(&self, now: Time, id: NodeId) -> Result<NodeView, Rejection> {
        Ok(self.view_of(now, id, self.node(id)?))
    }

    /// Every volume, by name.
    pub fn volume_summaries(&self, now: Time) -> Vec<VolumeSummary> {
        self.names.values().map(|&id| self.volume_summary(now, id)).collect()
    }

    /// One volume and its chunks.
    pub fn volume_view(&self, now: Time, name: &str) -> Result<VolumeView, Rejection> {
        let id = self.lookup(name)?;
        let chunks = self.chunks_of(id).map(|(chunk, record)| {
            let serving = self.serving(now, chunk, record);
            ChunkView {
                index: chunk.index,
                leader: serving.map(|serving| serving.leader),
                replicas: nodes_of(&record.target),
                in_sync: nodes_of(serving.iter().flat_map(|serving| self.in_sync(record, serving.report))),
                leaving: nodes_of(&record.leaving),
            }
        });
        Ok(VolumeView { summary: self.volume_summary(now, id), chunks: chunks.collect() })
    }

    fn volume_summary(&self, now: Time, id: VolumeId) -> VolumeSummary {
        let record = &self.volumes[&id].record;
        let healths = self.chunks_of(id).map(|(chunk, record)| health(self.serving(now, chunk, record)));
        VolumeSummary {
            name: record.name.clone(),
            id,
            size: record.size_bytes,
            chunk_size: record.chunk_bytes,
            epoch: record.epoch,
            owner: record.owner.as_ref().map(|owner| owner.name.clone()),
            health: healths.max().unwrap_or(Health::Ok),
        }
    }

    fn view_of(&self, now: Time, id: NodeId, node: &Node) -> NodeView {
        let live = node.live(now);
        let reports = || live.iter().flat_map(|heard| heard.replicas.values());
        let leads = |chunk: ChunkId| {
            node.chunks.contains_key(&chunk)
                && self.serving(now, chunk, self.chunk(chunk)).is_some_and(|serving| serving.leader == id)
        };
        NodeView {
            id,
            state: node.state(now),
            location: node.record.location.clone(),
            cell: node.record.cell,
            replicas: node.chunks.len(),
            leaders: reports().filter(|report| report.leading.is_some() && leads(report.chunk)).count(),
            suspects: reports().filter(|report| report.suspect).count(),
            capacity_bytes: node.record.capacity_bytes,
            used_bytes: node.heard.as_ref().map_or(0, |heard| heard.report.used_bytes),
            reserve: node.record.reserve,
            full: node.is_full(now),
            counters: node.heard.as_ref().map(|heard| heard.report.counters).unwrap_or_default(),
        }
    }
}

impl Node {
    pub fn state(&self, now: Time) -> NodeState {
        match self.record.duty {
            Duty::Leave if self.is_removed() => NodeState::Removed,
            Duty::Leave => NodeState::Removing,
            Duty::Drain if self.chunks.is_empty() => NodeState::Drained,
            _ if self.live(now).is_none() => NodeState::Down,
            Duty::Drain => NodeState::Draining,
            Duty::Serve => NodeState::Up,
        }
    }
}

pub(super) fn nodes_of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<NodeId> {
    let mut nodes: Vec<_> = members.into_iter().map(|member| member.replica.node).collect();
    nodes.sort();
    nodes.dedup();
    nodes
}
