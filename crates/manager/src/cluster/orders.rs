//! What nodes and gateways are told.

use std::collections::BTreeSet;

use parvol_types::control::{Assignment, Layout, NodeAddress, Orders};
use parvol_types::{ChunkId, NodeId, ReplicaId, Time, VolumeId};

use super::nodes::Node;
use super::{Cluster, Rejection};
use crate::api::Attachment;

impl Cluster {
    /// A node's orders, once it has registered.
    pub fn orders(&self, id: NodeId) -> Option<Orders> {
        let node = self.nodes.get(&id)?;
        let mut assignments = Vec::with_capacity(node.chunks.len());
        let mut peers = BTreeSet::new();
        for &chunk in &node.chunks {
            let record = self.chunk(chunk);
            let mine = record.members().find(|m| m.replica.node == id && m.disk == node.record.disk);
            let Some(member) = mine else { continue };
            peers.extend(record.members().map(|member| member.replica.node).filter(|&peer| peer != id));
            assignments.push(Assignment {
                chunk,
                chunk_bytes: self.volumes[&chunk.volume].record.chunk_bytes,
                replica: member.replica,
                trust: member.trust,
                founding: record.founding.clone(),
                target: record.target(),
                preferred_leader: Some(record.preferred_leader),
            });
        }
        Some(Orders {
            cluster: self.id,
            disk: node.record.disk,
            revision: self.revision,
            assignments,
            removals: self.removals(node).collect(),
            peers: self.addresses(peers),
            trusted: node.record.trusted,
        })
    }

    /// A volume's layout and its latest epoch.
    pub fn attachment(&self, now: Time, id: VolumeId) -> Result<Attachment, Rejection> {
        let missing =
            if self.deleted.contains(&id) { Rejection::VolumeGone } else { Rejection::VolumeUnknown };
        let volume = &self.volumes.get(&id).ok_or(missing)?.record;
        let chunks: Vec<Vec<NodeId>> = self
            .chunks_of(id)
            .map(|(chunk, record)| {
                let leader = self.serving(now, chunk, record);
                let mut nodes = vec![leader.map_or(record.preferred_leader.node, |serving| serving.leader)];
                for member in record.members() {
                    if !nodes.contains(&member.replica.node) {
                        nodes.push(member.replica.node);
                    }
                }
                nodes
            })
            .collect();
        let layout = Layout {
            cluster: self.id,
            volume: id,
            size_bytes: volume.size_bytes,
            chunk_bytes: volume.chunk_bytes,
            nodes: self.addresses(chunks.iter().flatten().copied().collect()),
            chunks,
        };
        Ok(Attachment { epoch: volume.epoch, owner: volume.owner.as_ref().map(|o| o.name.clone()), layout })
    }

    /// The replicas that the node reports and that the records prove to be finished with.
    pub(super) fn removals(&self, node: &Node) -> impl Iterator<Item = (ChunkId, ReplicaId)> {
        node.heard.iter().flat_map(|heard| heard.replicas.keys().copied()).filter(|&(chunk, replica)| {
            let record = self.volumes.get(&chunk.volume).and_then(|v| v.chunks.get(chunk.index as usize));
            record.map_or(self.deleted.contains(&chunk.volume), |record| record.has_retired(replica))
        })
    }

    fn addresses(&self, nodes: BTreeSet<NodeId>) -> Vec<NodeAddress> {
        let locate = |node| NodeAddress { node, address: self.nodes[&node].record.location.address };
        nodes.into_iter().map(locate).collect()
    }
}
