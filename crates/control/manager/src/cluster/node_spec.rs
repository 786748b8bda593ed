//! What nodes and gateways are told.

use std::collections::BTreeSet;

use parvol_api::{Attachment, Rejection, Reserve};
use parvol_types::control::{Assignment, Layout, NodeAddress, NodeSpec};
use parvol_types::watermark::Watermarks;
use parvol_types::{ChunkId, MetadataVersion, NodeId, Term, Time, VolumeId};

use super::Cluster;
use super::nodes::{DOWN_AFTER, Node};
use super::records::{ChunkCopy, NodeCopy};

impl Cluster {
    /// The `since` of a running node whose last orders had this version.
    ///
    /// A manager does not know when the records that it loaded last changed. But a node that had the last version of
    /// the timeline before has them all, since a timeline's first decision changes none.
    pub fn revision_of(&self, version: MetadataVersion) -> u64 {
        let is_known =
            version.timeline == self.timelines.current() || version == self.timelines.previous_end();
        if is_known { version.revision } else { 0 }
    }

    /// A node's orders, once it has registered and unless the metadata is outdated. If it has
    /// obeyed orders of revision [`since`](Self::revision_of), what has not changed is left out; zero
    /// leaves out nothing.
    pub fn node_spec(&self, id: NodeId, since: u64) -> Option<NodeSpec> {
        let may_know_more =
            self.staleness.outdated.is_some() || self.disputing_nodes().any(|node| node == id);
        let node =
            self.nodes.get(&id).filter(|it| !may_know_more && !self.stamps.is_foreign(id, it.record.disk))?;
        let version = self.version();
        let stored = node.heard.as_ref().map(|heard| heard.report.version);
        // A node that is still in an earlier timeline may have refused the last orders.
        let earlier = stored.filter(|stored| !stored.is_within(version));
        let since = earlier.map_or(since, |stored| since.min(self.revision_of(stored)));
        let since = if node.changed > since { 0 } else { since };
        let ancestor = earlier.and_then(|stored| self.timelines.end_of(stored, version));
        let removals: Vec<_> = node.heard.iter().flat_map(|heard| &heard.doomed).copied().collect();
        // A new member waits for the removal of an old one on its disk, and must then be named again.
        let replaced = removals.iter().map(|it| it.0).filter(|chunk| node.chunks.contains_key(chunk));
        let mut chunks = node.chunks_changed_since(since);
        chunks.extend(replaced.chain(self.chunks_with_waiver(id)));
        let mut assignments = Vec::with_capacity(chunks.len());
        for chunk in chunks {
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
            trusted: self.scoped_word_for(id),
            trusted_at: node.record.trusted_at,
            reserve_released: node.record.reserve == Reserve::Released,
            revoked: self.revocations.ids(),
        })
    }

    /// A volume's layout and its latest epoch.
    pub fn attachment(&self, now: Time, id: VolumeId) -> Result<Attachment, Rejection> {
        let chunks = self.volumes.get(&id).map_or(0, |volume| volume.chunks.len() as u32);
        self.attachment_of(now, id, 0..chunks, self.all_watermarks(id))
    }

    /// [`Self::confirmed_attachment`] for a caller that has `kept` the layout of this revision and size. If that leaves
    /// out chunks, it comes with the indexes of those that it has.
    pub fn attachment_since(
        &self,
        now: Time,
        id: VolumeId,
        kept: Option<(u64, u64)>,
    ) -> Result<(Attachment, Option<Vec<u32>>), Rejection> {
        self.check_metadata(now)?;
        if let Some(((since, size_bytes), volume)) = kept.zip(self.volumes.get(&id))
            && size_bytes == volume.record.size_bytes
            && since >= self.readdressed_at
            && self.check_confirmed(id).is_ok()
        {
            let changed = volume.recent.changed_chunks.iter().filter(|it| *it.1 > since).map(|it| *it.0);
            let watermarks =
                (volume.recent.watermarks_changed > since).then(|| self.all_watermarks(id)).flatten();
            return Ok((self.attachment_of(now, id, changed.clone(), watermarks)?, Some(changed.collect())));
        }
        Ok((self.confirmed_attachment(now, id)?, None))
    }

    fn attachment_of(
        &self,
        now: Time,
        id: VolumeId,
        indexes: impl Iterator<Item = u32> + Clone,
        watermarks: Option<Watermarks>,
    ) -> Result<Attachment, Rejection> {
        let missing =
            if self.deleted.contains_key(&id) { Rejection::VolumeGone } else { Rejection::VolumeUnknown };
        let volume = &self.volumes.get(&id).ok_or(missing)?.record;
        let records = indexes.map(|index| ChunkId { volume: id, index }).map(|it| (it, self.chunk(it)));
        let chunks: Vec<Vec<NodeId>> = records
            .clone()
            .map(|(chunk, record)| {
                let mut nodes = vec![self.leader(now, chunk).unwrap_or(record.preferred_leader.node)];
                for member in record.members() {
                    if !nodes.contains(&member.replica.node) {
                        nodes.push(member.replica.node);
                    }
                }
                nodes
            })
            .collect();
        let floors = records.map(|(chunk, record)| (chunk.index, record.floor));
        let nodes = BTreeSet::from_iter(chunks.iter().flatten().copied());
        let layout = Layout {
            cluster: self.id,
            level: self.level,
            volume: id,
            size_bytes: volume.size_bytes,
            chunk_bytes: volume.chunk_bytes,
            positions: nodes.iter().filter_map(|&node| self.position_of(node)).collect(),
            nodes: self.addresses(nodes),
            chunks,
            floors: floors.filter(|&(_, floor)| floor > Term(0)).collect(),
            watermarks,
        };
        Ok(Attachment {
            epoch: volume.epoch,
            owner: volume.owner.as_ref().map(|o| o.name.clone()),
            reserve_bytes: self.least_reserve_bytes(layout.nodes.iter().map(|each| &each.node)),
            layout,
            limits: volume.limits,
            snapshot: self.wanted_snapshot(id, volume.epoch),
            wrapped_key: volume.encryption.0.clone(),
            grant: None,
            signer: None,
            revoked: self.revocations.ids(),
        })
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
