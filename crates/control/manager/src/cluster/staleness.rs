//! Noticing that the metadata is old or empty, and refusing to act on it (C16).
//!
//! Every node stores the version of the last orders that it obeyed, and reports it. If the metadata
//! does not include that version, the manager records that it is outdated and decides nothing more
//! until `parvol manager recover` has rebuilt it. Before a node has reported, the node itself refuses
//! orders from such metadata, and a volume is not handed to a gateway until it is *confirmed*: a
//! majority of the replicas of its first chunk have stored a version that includes its present size,
//! and the end of its fill if it had one.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::{Attachment, ChunkCounts, Health, Rejection, Status};
use parvol_types::access::CredentialId;
use parvol_types::control::{NodeReport, ReplicaReport};
use parvol_types::limits::{MAX_COUNTER, TRANSACTION_OPS};
use parvol_types::version::Level;
use parvol_types::{ChunkId, DiskId, MetadataVersion, NodeId, ReplicaId, Time, TimelineId, VolumeId};

use super::nodes::DOWN_AFTER;
use super::placement::Placer;
use super::records::Member;
use super::timelines::Timeline;
use super::{Change, ChunkRecord, Cluster, Topic, VolumeRecord, all_chunks};

/// What the manager has learnt of whether its metadata is current.
#[derive(Debug, Default)]
pub(super) struct Staleness {
    /// The node that showed the metadata to be outdated. It is stored.
    pub outdated: Option<NodeId>,
    /// The nodes that [dispute](super::disputes) it, and the credential with which each did.
    pub disputes: BTreeMap<NodeId, CredentialId>,
    /// The last node of another cluster that called, and when.
    foreign: Option<(NodeId, Time)>,
    /// Each node's disk and version when its [inventory](super::inventories) showed nothing newer. The first is stored.
    pub compared: BTreeMap<NodeId, (DiskId, MetadataVersion)>,
    /// The volumes that are not confirmed, each with the revision that its nodes must store.
    pub unconfirmed: BTreeMap<VolumeId, u64>,
    /// Those of them that are growing, and so may be waiting for nodes that do not hold chunk 0.
    pub growing: BTreeSet<VolumeId>,
    /// The chunks whose records are [unverified](ChunkRecord::unverified).
    pub unverified: BTreeSet<ChunkId>,
}

impl Cluster {
    /// The version of the metadata, as of the last change applied.
    pub fn version(&self) -> MetadataVersion {
        MetadataVersion { timeline: self.timelines.current(), revision: self.revision }
    }

    /// The first decision of a manager that has loaded the metadata. `id` must be random. A new cluster starts at the
    /// newest level.
    pub fn begin_timeline(&self, id: TimelineId) -> Vec<Change> {
        let timeline = Timeline { id, first_revision: self.revision + 1, is_recovery: false };
        let level = (self.revision == 0).then_some(Change::Level(Level::NEWEST));
        [Change::Timeline(timeline)].into_iter().chain(level).collect()
    }

    /// Fails if the metadata is known to be old or lost. The manager then must not store a decision,
    /// give orders or describe a volume.
    pub fn check_metadata(&self, now: Time) -> Result<(), Rejection> {
        self.check_level()?;
        if let Some(node) = self.staleness.outdated {
            return Err(Rejection::Outdated(node));
        }
        let foreign = self.staleness.foreign.filter(|&(_, at)| self.is_empty() && now - at < DOWN_AFTER);
        foreign.map_or(Ok(()), |(node, _)| Err(Rejection::EmptyMetadata(node)))
    }

    /// Fails until the volume is confirmed and all its chunks are assigned.
    ///
    /// A gateway learns of growth only once this holds, and a manager that has just loaded the metadata
    /// needs it again. The two majorities share a node, so no gateway is given a size that has gone back.
    pub fn check_confirmed(&self, volume: VolumeId) -> Result<(), Rejection> {
        self.check_undisputed(volume)?;
        if let Some(chunk) = self.unknown_chunks(volume).next() {
            return Err(Rejection::ChunkUnknown(chunk.index));
        }
        let is_growing = self
            .volumes
            .get(&volume)
            .is_some_and(|it| (it.record.assigned_chunks as usize) < it.chunks.len());
        match is_growing || self.staleness.unconfirmed.contains_key(&volume) {
            true => Err(Rejection::Unconfirmed),
            false => Ok(()),
        }
    }

    /// [`Self::attachment`], as far as a gateway that is attached may be told of it. Until a growth is confirmed,
    /// it still follows the moves of the chunks that it has.
    pub fn confirmed_attachment(&self, now: Time, volume: VolumeId) -> Result<Attachment, Rejection> {
        self.check_metadata(now)?;
        let Err(rejection) = self.check_confirmed(volume) else { return self.attachment(now, volume) };
        let confirmed_bytes = self.volumes.get(&volume).and_then(|it| it.recent.confirmed_bytes);
        let size_bytes = confirmed_bytes.ok_or(rejection)?;
        let mut attachment = self.attachment(now, volume)?;
        let layout = &mut attachment.layout;
        let chunks = size_bytes.div_ceil(layout.chunk_bytes) as usize;
        layout.size_bytes = size_bytes;
        layout.chunks.truncate(chunks);
        layout.floors.retain(|&(chunk, _)| (chunk as usize) < chunks);
        Ok(attachment)
    }

    /// Notes that a heartbeat was rejected because the node's disk belongs to another cluster.
    pub fn note_foreign(&mut self, now: Time, node: NodeId) {
        if let Some(known) = self.nodes.get_mut(&node) {
            known.foreign_at = Some(now);
        }
        let last = self.staleness.foreign.replace((node, now));
        self.stirs += u64::from(last.is_none_or(|(_, at)| now - at >= DOWN_AFTER));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.volumes.is_empty() && self.deleted.is_empty()
    }

    /// Whether the node has seen a decision that the metadata lacks.
    pub(super) fn is_behind(&self, report: &NodeReport) -> bool {
        self.timelines.end_of(report.version, self.version()).is_none()
            || self.stamps.is_foreign(report.node, report.disk)
            || report.cluster.is_some() && report.level > self.level
            || report.replicas.iter().any(|replica| self.is_behind_replica(replica))
    }

    /// This finds what a version cannot: decisions that reached the node only through its peers,
    /// and those of a node that was down while the metadata was rebuilt.
    fn is_behind_replica(&self, replica: &ReplicaReport) -> bool {
        let Some(volume) = self.volumes.get(&replica.chunk.volume) else { return false };
        let Some(record) = volume.chunks.get(replica.chunk.index as usize) else { return true };
        let leader = replica.leading.as_ref().filter(|_| record.unverified);
        replica.newest.volume_bytes > volume.record.size_bytes
            || replica.newest.generation > record.generation
            || replica.replica.serial > record.last_serial()
            || record.is_unknown()
            || leader.is_some_and(|it| !record.explains(it.generation, it.voters.iter().chain(&it.learners)))
    }

    /// The volume's record, with a later owner if a replica reports one. That does not show the metadata to
    /// be outdated, because without TLS any client can invent an epoch.
    pub(super) fn with_reported_owner(&self, volume: VolumeId) -> VolumeRecord {
        let volume = &self.volumes[&volume];
        volume.record.clone().with_epochs([volume.reported_epoch].into_iter())
    }

    /// Remembers the epochs that a node's replicas report, for [`Self::with_reported_owner`]. A node is believed
    /// only about the chunks that it is a member of.
    pub(super) fn note_epochs(&mut self, node: NodeId, replicas: &[ReplicaReport]) {
        for replica in replicas.iter().filter(|replica| replica.newest.epoch.number <= MAX_COUNTER) {
            if let Some(volume) = self.volumes.get_mut(&replica.chunk.volume)
                && let Some(record) = volume.chunks.get(replica.chunk.index as usize)
                && record.members().any(|member| member.replica.node == node)
            {
                volume.reported_epoch = volume.reported_epoch.max(replica.newest.epoch);
            }
        }
    }

    /// Confirms the volumes that this node's report has made ready for it, and gives whether there were any.
    pub(super) fn confirm_volumes(&mut self, now: Time, node: NodeId) -> bool {
        let is_confirmed = |&(volume, &revision): &(&VolumeId, &u64)| {
            self.confirming_chunks(*volume).all(|it| {
                self.every_majority(now, it, |voters| self.has_majority_stored(it, voters, revision))
            })
        };
        let firsts = self.index.on(node).first.iter().map(|chunk| &chunk.volume);
        let waiting = firsts
            .chain(&self.staleness.growing)
            .filter_map(|id| self.staleness.unconfirmed.get_key_value(id));
        let confirmed: Vec<_> = waiting.filter(is_confirmed).map(|it| *it.0).collect();
        for &volume in &confirmed {
            self.staleness.unconfirmed.remove(&volume);
            self.staleness.growing.remove(&volume);
            self.news.insert(Topic::Layout(volume));
        }
        !confirmed.is_empty()
    }

    /// Chunk 0 and, while the volume grows, the chunk at its old end. That refuses writes past the end until it knows
    /// the new size, which no manager may be there to tell it later (C12).
    pub(super) fn confirming_chunks(&self, id: VolumeId) -> impl Iterator<Item = ChunkId> + use<> {
        let volume = &self.volumes[&id];
        let is_growing = volume.recent.confirmed_bytes.is_some()
            || (volume.record.assigned_chunks as usize) < volume.chunks.len();
        let last = volume.record.assigned_chunks.checked_sub(1).filter(|&last| is_growing && last > 0);
        [0].into_iter().chain(last).map(move |index| ChunkId { volume: id, index })
    }

    /// Whether a majority of these replicas of a chunk have stored the volume's size and the end of its fill, as of `revision`.
    fn has_majority_stored(&self, chunk: ChunkId, replicas: &[ReplicaId], revision: u64) -> bool {
        let record = &self.volumes[&chunk.volume].record;
        self.is_true_of_most(chunk, replicas, |node, replica| {
            let has_size = replica.newest.volume_bytes == record.size_bytes;
            if node.version.timeline == self.timelines.current() {
                return node.version.revision >= revision && (has_size || !replica.marks.may_lack_record);
            }
            // It may wait seconds for orders from a manager that has gone, so what that one told it counts,
            // once the version of those orders is durable. No report shows a fill, so that takes the last of them.
            let may_lack_end =
                record.may_have_just_been_filled() && node.version != self.timelines.previous_end();
            !node.is_saving_node_spec && has_size && !may_lack_end
        })
    }

    /// Calls off each move of a chunk that alone keeps its volume unconfirmed: a majority of the voters has
    /// stored the size, but the new node is down and so the target has no such majority. The chunk goes back to
    /// the voters that it has, so old metadata cannot choose nodes that know no better.
    pub(super) fn call_off_blocking_moves(&self, now: Time) -> Vec<Change> {
        let mut placer = None;
        let call_off = |chunk: ChunkId| {
            let revision = self.staleness.unconfirmed[&chunk.volume];
            let record = Some(self.chunk(chunk)).filter(|record| !record.leaving.is_empty())?;
            let (newcomer, serving) = (record.newest(), self.serving(now, chunk, record)?);
            let voters = &serving.report.voters;
            // A group can tell that it has removed a member only if that is older than the rest.
            let is_older = |member: &&Member| member.replica.serial < newcomer.replica.serial;
            let leaver = record.leaving.iter().filter(is_older).find(|it| voters.contains(&it.replica))?;
            let downtime = self.downtime(now, &self.nodes[&newcomer.replica.node]);
            let is_blocking = (self.is_lost(newcomer) || downtime.is_some_and(|down| down >= DOWN_AFTER))
                && !record.unverified
                && !voters.contains(&newcomer.replica)
                && self.has_majority_stored(chunk, voters, revision)
                && !self.has_majority_stored(chunk, &record.target().voters, revision);
            is_blocking.then(|| {
                let placer = placer.get_or_insert_with(|| Placer::new(self, now));
                let mut next = placer.replace_with(record, newcomer, serving.leader, *leaver);
                next.leaving.retain(|member| member != leaver);
                Change::Chunk(chunk, next)
            })
        };
        let chunks = self.staleness.unconfirmed.keys().flat_map(|&volume| self.confirming_chunks(volume));
        chunks.filter_map(call_off).take(TRANSACTION_OPS).collect()
    }

    /// The chunk that confirms a volume stays where it is until it has. Otherwise old metadata could move it
    /// to nodes that know no better. So does one that may have been rolled back, or its old data would pass for current.
    pub(super) fn may_retarget(&self, chunk: ChunkId) -> bool {
        (chunk.index > 0 || !self.staleness.unconfirmed.contains_key(&chunk.volume))
            && !self.is_rolled_back(self.chunk(chunk))
    }

    /// Ends the withholding of chunks from the nodes' orders: those that growth added, once their volume is
    /// confirmed, and those that were rebuilt, once their leaders agree with their records.
    pub(super) fn release_assignments(&self, now: Time) -> Vec<Change> {
        let verify = |&chunk: &ChunkId| {
            let record = self.chunk(chunk);
            let agrees = match self.serving(now, chunk, record).map(|serving| serving.report) {
                Some(leader) => {
                    record.explains(leader.generation, leader.voters.iter().chain(&leader.learners))
                }
                None => {
                    self.awaits_news_of_a_move(now, chunk, record)
                        || self.awaits_an_unmade_replica(now, chunk, record)
                }
            };
            agrees.then(|| Change::Chunk(chunk, ChunkRecord { unverified: false, ..record.clone() }))
        };
        let grown = self.volumes.iter().filter_map(|(&id, volume)| {
            let assigned_chunks = volume.chunks.len() as u32;
            let is_due = volume.record.assigned_chunks < assigned_chunks
                && !self.staleness.unconfirmed.contains_key(&id);
            is_due.then(|| Change::Volume(id, VolumeRecord { assigned_chunks, ..volume.record.clone() }))
        });
        grown.chain(self.staleness.unverified.iter().filter_map(verify)).take(TRANSACTION_OPS).collect()
    }

    /// Whether some member has missed the record's move, and so may not hear the only candidate that can win. A later
    /// move would be known to two of the members, so all of them must be accounted for.
    fn awaits_news_of_a_move(&self, now: Time, chunk: ChunkId, record: &ChunkRecord) -> bool {
        let known = |member| self.word_of(now, chunk, member).map(|word| word.newest.generation);
        let is_up = |member: &Member| self.downtime(now, &self.nodes[&member.replica.node]).is_none();
        record.target.iter().all(|member| known(member).is_some_and(|it| it <= record.generation))
            && record.target.iter().any(|member| known(member) < Some(record.generation))
            && record.leaving.iter().all(is_up)
    }

    /// Puts what is wrong with the metadata first in the status.
    pub(super) fn add_metadata_problem(&self, now: Time, status: &mut Status) {
        let Some(problem) = self.metadata_problem(now) else { return };
        // Records that are known to be wrong prove neither that I/O is served nor that it is not (C18).
        if self.check_metadata(now).is_err() {
            let total = status.chunks.total;
            status.chunks = ChunkCounts { total, unknown: total, ..ChunkCounts::default() };
            (status.health, status.problems) = (Health::Unknown, vec![problem]);
        } else {
            status.health = status.health.max(Health::Degraded);
            status.problems.insert(0, problem);
        }
    }

    fn metadata_problem(&self, now: Time) -> Option<String> {
        if let Err(rejection) = self.check_metadata(now) {
            return Some(format!("This manager refuses to act: {rejection}."));
        }
        if let Some(node) = self.disputing_nodes().next() {
            return Some(format!(
                "The volumes on node {node} cannot be attached: {}.",
                Rejection::Disputed(node)
            ));
        }
        if self.nodes.is_empty() {
            return Some("The metadata is empty and no node has reported yet; start the nodes.".into());
        }
        self.timelines.recovered_at()?;
        if let Some(chunk) = self.volumes.keys().find_map(|&volume| self.unknown_chunks(volume).next()) {
            let name = &self.volumes[&chunk.volume].record.name;
            return Some(format!("Volume {name} is incomplete: {}.", Rejection::ChunkUnknown(chunk.index)));
        }
        let unmade = |&&chunk: &&ChunkId| {
            let is_up = |member: &&Member| {
                !self.is_lost(member) && self.nodes[&member.replica.node].live(now).is_some()
            };
            self.chunk(chunk).members().filter(is_up).any(|member| self.word_of(now, chunk, member).is_none())
                && self.serving(now, chunk, self.chunk(chunk)).is_none()
        };
        if let Some(chunk) = self.staleness.unverified.iter().find(unmade) {
            return Some(format!(
                "Chunk {}/{} has had no leader since the recovery, and a node that should hold it does not. Start \
                 every node. If the volume was deleted, delete it again with --force; if it had just been made or \
                 grown, run `parvol manager recover --no-other-nodes`.",
                self.volumes[&chunk.volume].record.name, chunk.index
            ));
        }
        let node =
            self.holders_of_unknown_volumes().filter(|node| self.nodes[node].live(now).is_some()).min()?;
        Some(format!(
            "Node {node} holds a volume that the last recovery did not find; stop every manager and run `parvol \
             manager recover` again, then delete the volume if it is not wanted."
        ))
    }

    /// Whether the metadata has no record of the volume, not even of its deletion.
    pub(super) fn is_unknown(&self, volume: VolumeId) -> bool {
        !self.volumes.contains_key(&volume) && !self.deleted.contains_key(&volume)
    }

    fn unknown_chunks(&self, volume: VolumeId) -> impl Iterator<Item = ChunkId> {
        self.staleness
            .unverified
            .range(all_chunks(volume))
            .copied()
            .filter(|&chunk| self.chunk(chunk).is_unknown())
    }
}
