//! What nodes and gateways are told.

use std::collections::BTreeSet;

use parvol_api::{Attachment, Rejection, Reserve};
use parvol_types::control::{Assignment, Layout, NodeAddress, NodeSpec};
use parvol_types::{ChunkId, NodeId, ReplicaId, Term, Time, VolumeId};

use super::nodes::{DOWN_AFTER, Node};
use super::records::{ChunkCopy, NodeCopy};
use super::{Cluster, Topic};

impl Cluster {
    /// A node's orders, once it has registered and unless the metadata is outdated. If it has
    /// obeyed orders of revision `since` from this very `Cluster`, what has not changed is left out; zero
    /// leaves out nothing.
    pub fn node_spec(&self, id: NodeId, since: u64) -> Option<NodeSpec> {
        let node = self.nodes.get(&id).filter(|_| self.staleness.outdated.is_none())?;
        let version = self.version();
        let stored = node.heard.as_ref().map(|heard| heard.report.version);
        // A node that is still in an earlier timeline may have refused the last orders.
        let earlier = stored.filter(|stored| !stored.is_within(version));
        let since = if node.changed > since || earlier.is_some() { 0 } else { since };
        let ancestor = earlier.and_then(|stored| self.timelines.end_of(stored, version));
        let removals: Vec<_> = node.heard.iter().flat_map(|heard| &heard.doomed).copied().collect();
        // A new member waits for the removal of an old one on its disk, and must then be named again.
        let replaces = |chunk: ChunkId| removals.binary_search_by_key(&chunk, |removal| removal.0).is_ok();
        let mut assignments = Vec::new();
        for (&chunk, _) in node.chunks.iter().filter(|&(&chunk, &changed)| changed > since || replaces(chunk))
        {
            let record = self.chunk(chunk);
            let mine = record.members().find(|m| m.replica.node == id && m.disk == node.record.disk);
            let volume = &self.volumes[&chunk.volume].record;
            let is_withheld = record.unverified || chunk.index >= volume.assigned_chunks;
            let Some(member) = mine.filter(|_| !is_withheld) else { continue };
            let snapshots = &self.volumes[&chunk.volume].snapshots;
            let copied = if chunk.index == 0 { snapshots.clone() } else { Default::default() };
            assignments.push(Assignment {
                chunk,
                chunk_bytes: volume.chunk_bytes,
                replica: member.replica,
                trust: member.trust,
                initial_config: record.initial_config.clone(),
                target: record.target(),
                floor: record.floor,
                leaving: record.leaving.iter().map(|member| member.replica).collect(),
                preferred_leader: Some(record.preferred_leader),
                vouched_successor: record.vouched_successor,
                deleted_snapshots: snapshots.deleted(),
                volume_bytes: volume.size_bytes,
                record: ChunkCopy::encode(volume, record, copied),
            });
        }
        Some(NodeSpec {
            cluster: self.id,
            level: self.level,
            disk: node.record.disk,
            version,
            ancestor: ancestor.unwrap_or_else(|| self.timelines.previous_end()),
            record: NodeCopy::encode(&node.record),
            assignments,
            removals,
            peers: self.addresses(node.peers.keys().copied()),
            keep_peers: self.timelines.recovered_at().is_some()
                && node.heard.as_ref().is_none_or(|heard| self.holds_unknown_volume(heard)),
            is_first: self.has_first_replicas(node),
            contact: node.contact(),
            trusted: node.record.trusted,
            trusted_at: node.record.trusted_at,
            reserve_released: node.record.reserve == Reserve::Released,
            revoked: self.revocations.ids(),
        })
    }

    /// A volume's layout and its latest epoch.
    pub fn attachment(&self, now: Time, id: VolumeId) -> Result<Attachment, Rejection> {
        let missing =
            if self.deleted.contains_key(&id) { Rejection::VolumeGone } else { Rejection::VolumeUnknown };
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
        let floors = self.chunks_of(id).map(|(chunk, record)| (chunk.index, record.floor));
        let layout = Layout {
            cluster: self.id,
            level: self.level,
            volume: id,
            size_bytes: volume.size_bytes,
            chunk_bytes: volume.chunk_bytes,
            nodes: self.addresses(chunks.iter().flatten().copied().collect::<BTreeSet<_>>()),
            chunks,
            floors: floors.filter(|&(_, floor)| floor > Term(0)).collect(),
        };
        Ok(Attachment {
            epoch: volume.epoch,
            owner: volume.owner.as_ref().map(|o| o.name.clone()),
            reserve_bytes: self.least_reserve_bytes(layout.nodes.iter().map(|each| &each.node)),
            layout,
            limits: volume.limits,
            snapshot: self.wanted_snapshot(id, volume.epoch),
            grant: None,
            signer: None,
            revoked: self.revocations.ids(),
        })
    }

    /// Dooms the node's replica of a chunk, if it reports one that the records prove to be finished with.
    pub(super) fn review(&mut self, id: NodeId, chunk: ChunkId) {
        let Some(heard) = self.nodes.get_mut(&id).and_then(|node| node.heard.as_mut()) else { return };
        let record =
            self.volumes.get(&chunk.volume).and_then(|volume| volume.chunks.get(chunk.index as usize));
        let held = heard.replicas.range((chunk, ReplicaId::default())..).map(|(&key, _)| key);
        for (_, replica) in held.take_while(|key| key.0 == chunk) {
            let finished =
                record.map_or(self.deleted.contains_key(&chunk.volume), |record| record.has_retired(replica));
            if finished && heard.doomed.insert((chunk, replica)) {
                self.news.insert(Topic::NodeSpec(id));
            }
        }
    }

    /// Whether the node cannot have used any of its replicas yet. A node that is restored with its memory to a time
    /// before it had them asks for the same orders, but later, or after its first life has reported a contact (C9).
    fn has_first_replicas(&self, node: &Node) -> bool {
        let hearings = node.peers.keys().map(|peer| &self.nodes[peer]).chain([node]).flat_map(|it| &it.heard);
        node.unused_at
            .is_some_and(|unused_at| hearings.into_iter().all(|heard| heard.at < unused_at + DOWN_AFTER))
    }

    fn addresses(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeAddress> {
        let locate = |node| NodeAddress { node, address: self.nodes[&node].record.location.address };
        nodes.into_iter().map(locate).collect()
    }
}
