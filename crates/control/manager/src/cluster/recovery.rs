//! Rebuilding the metadata from the copies of it that the nodes hold.
//!
//! Some nodes may be silent, so the result may itself be old. It is therefore made harmless: a chunk
//! gets no orders until its leader agrees with its record, no volume is deleted for being absent, and
//! a node that later shows something newer stops the manager again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parvol_api::{AdminState, Location};
use parvol_types::control::{InitialConfig, Inventory, ReplicaInventory, ReplicaReport};
use parvol_types::limits::{MAX_NAME_BYTES, MAX_VOLUME_CHUNKS, REPLICAS, TRANSACTION_OPS};
use parvol_types::version::Level;
use parvol_types::{
    ChunkId, ClusterId, DiskId, MetadataVersion, NodeId, ReplicaId, Time, TimelineId, TrustId, VolumeId,
};
use serde::Serialize;

use super::fills::Fill;
use super::periods::LastTrust;
use super::records::{ChunkCopy, Member, NodeCopy, split_copy};
use super::registrations::stored_address;
use super::timelines::Timeline;
use super::unproved_moves::UnprovedMove;
use super::{Change, ChunkRecord, Cluster, NodeRecord, VolumeRecord, format};

/// How far the first revision is above the highest that a node reported. No silent node is further ahead.
const REVISION_GAP: u64 = 1 << 32;
/// Chunks in one change, which keeps each change small.
const RUN_CHUNKS: usize = 256;
/// No disk has this id, so a member that is given it counts as lost.
const NO_DISK: DiskId = DiskId(0);
/// No disk has this trust, so a member that is given it and has to be made again starts as untrusted.
pub(super) const NO_TRUST: TrustId = TrustId(0);

/// What the nodes have said of themselves.
#[derive(Debug, Default)]
pub struct Survey(BTreeMap<NodeId, (Location, Inventory)>);

/// Rebuilt metadata.
#[derive(Debug)]
pub struct Rebuilt {
    /// The cluster's identity.
    pub cluster: ClusterId,
    /// The revision at which `changes` are applied to an empty [`Cluster`].
    pub revision: u64,
    /// Every record.
    pub changes: Vec<Change>,
    /// What to tell the operator.
    pub findings: Findings,
}

/// What a recovery found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// The nodes that reported.
    pub nodes: Vec<NodeId>,
    /// The nodes that others or the old metadata know of, and that did not report.
    pub silent_nodes: Vec<NodeId>,
    /// Every volume's name.
    pub volumes: Vec<String>,
    /// The volumes that the old metadata has, and of which no replica was found.
    pub missing_volumes: Vec<String>,
    /// The volumes with a chunk of which no replica was found.
    pub incomplete_volumes: Vec<String>,
    /// The new names of the volumes whose names another volume has taken since.
    pub renamed_volumes: Vec<String>,
    /// The volumes that the old metadata has deleted, and that are kept because their nodes know more than it.
    pub undeleted_volumes: Vec<String>,
    /// The volumes that the old metadata has assigned to hosts. That may have been undone since, so it is not kept.
    pub unassigned_volumes: Vec<String>,
}

/// A chunk that was made twice, with the nodes of each group.
#[derive(Debug, thiserror::Error)]
#[error(
    "chunk {name} was made twice, and nodes {:?} hold other data for it than nodes {:?}, so nothing was changed; stop \
     the nodes of one group, run this again, and check the volume's data before you give up the other group",
    groups[0], groups[1]
)]
pub struct SplitChunk {
    name: String,
    groups: [Vec<u32>; 2],
}

/// One replica, with its copy of the records.
struct Found<'a> {
    disk: DiskId,
    report: &'a ReplicaReport,
    inventory: &'a ReplicaInventory,
    copy: ChunkCopy,
}

type Chunks<'a> = BTreeMap<u32, Vec<Found<'a>>>;

impl Survey {
    /// Takes a node's inventory in place of its last.
    pub fn insert(&mut self, location: Location, inventory: Inventory) {
        self.0.insert(inventory.report.node, (location, inventory));
    }

    /// The nodes that have not reported, although they share a group with one that has, or are in the
    /// `old` metadata of the same cluster.
    pub fn silent_nodes(&self, old: Option<&Cluster>) -> Vec<NodeId> {
        let peers = self.members().flat_map(|(_, inventory)| &inventory.peers).map(|peer| peer.node);
        let old = old.filter(|old| self.cluster() == Some(old.id));
        let recorded = old.iter().flat_map(|old| &old.nodes).filter(|(_, node)| !node.is_removed());
        let known: BTreeSet<_> = peers.chain(recorded.map(|(&id, _)| id)).collect();
        known.into_iter().filter(|node| !self.0.contains_key(node)).collect()
    }

    /// A node that the metadata would be rebuilt from, if `old` is that of another cluster and has ever
    /// had a volume. Without one it is what a manager makes when the real metadata is lost.
    pub fn foreign_node(&self, old: &Cluster) -> Option<NodeId> {
        let (_, Inventory { report, .. }) = self.members().next()?;
        (report.cluster != Some(old.id) && !old.is_empty()).then_some(report.node)
    }

    /// A node that holds a record in a later format than this program reads, and that format. A rebuild would
    /// take the record for missing.
    pub fn later_format(&self) -> Option<(NodeId, u8)> {
        self.members().find_map(|(_, Inventory { report, record, replicas, .. })| {
            let records = replicas.iter().map(|replica| &replica.record).chain([record]);
            let latest = records.map(|record| split_copy(record).0).max()?;
            (latest > format::CURRENT).then_some((report.node, latest))
        })
    }

    /// A chunk whose replicas belong to two groups that began separately, unless `old` has its volume's deletion.
    /// Nothing tells which group has the wanted data, and a rebuild would take either.
    pub fn split_chunk(&self, old: Option<&Cluster>) -> Option<SplitChunk> {
        let (mut volumes, deleted) = (self.volumes(), self.deletions(old));
        volumes.retain(|id, _| !deleted.contains_key(id));
        volumes.values().flatten().find_map(|(index, found)| {
            let first = &found[0].copy;
            let groups = [true, false].map(|is_first| {
                let is_in =
                    |it: &&Found| (it.copy.chunk.initial_config == first.chunk.initial_config) == is_first;
                Vec::from_iter(found.iter().filter(is_in).map(|it| it.report.replica.node.0))
            });
            (!groups[1].is_empty())
                .then(|| SplitChunk { name: format!("{}/{index}", first.volume.name), groups })
        })
    }

    /// Those of the `old` metadata that stand. If a node still holds the volume and has seen a decision that `old` lacks,
    /// the deletion may have been made on old metadata, by a name that was another volume's by then.
    fn deletions(&self, old: Option<&Cluster>) -> BTreeMap<VolumeId, u64> {
        let Some(old) = old else { return BTreeMap::new() };
        let mut deleted = old.deleted.clone();
        let reports = || self.members().map(|(_, inventory)| &inventory.report);
        let knows_more = |version| old.timelines.end_of(version, old.version()).is_none();
        // Only a resumed manager's metadata is outdated although it has every node's version. Any node may then know more.
        let was_resumed = old.staleness.outdated.is_some() && !reports().any(|it| knows_more(it.version));
        for report in reports().filter(|it| was_resumed || knows_more(it.version)) {
            report.replicas.iter().for_each(|replica| _ = deleted.remove(&replica.chunk.volume));
        }
        deleted
    }

    /// The highest level that a node has stored.
    pub fn level(&self) -> Level {
        self.members().map(|(_, inventory)| inventory.report.level).fold(Level::FIRST, Ord::max)
    }

    /// Whether this metadata already has all that the nodes know.
    pub fn agrees_with(&self, metadata: &Cluster) -> bool {
        self.cluster() == Some(metadata.id)
            && metadata.staleness.outdated.is_none()
            && self.members().all(|(_, inventory)| {
                let knows = |replica: &ReplicaReport| !metadata.is_unknown(replica.chunk.volume);
                !metadata.is_behind_inventory(inventory) && inventory.report.replicas.iter().all(knows)
            })
    }

    /// Gives `None` if no node belongs to a cluster. `timeline` must be random.
    ///
    /// Of the `old` metadata only the audit log is kept, the deletions that stand, and revocations and
    /// the level, which are never undone.
    /// With `is_complete` the operator says that no other node has data, so replicas that were not found are made again, empty.
    pub fn rebuild(&self, timeline: TimelineId, old: Option<&Cluster>, is_complete: bool) -> Option<Rebuilt> {
        let cluster = self.cluster()?;
        let old = old.filter(|old| old.id == cluster);
        let deleted = self.deletions(old);
        let mut volumes = self.volumes();
        volumes.retain(|id, _| !deleted.contains_key(id));
        let level = old.map_or(Level::FIRST, Cluster::level).max(self.level());
        let nodes = self.nodes(&volumes);
        let highest = self.members().map(|(_, inventory)| inventory.report.version.revision).max()?;
        let revision = highest.saturating_add(REVISION_GAP);

        let mut changes =
            vec![Change::Timeline(Timeline { id: timeline, first_revision: revision, is_recovery: true })];
        changes.extend(deleted.into_iter().map(|(id, token)| Change::Deleted(id, token)));
        changes.extend(old.iter().flat_map(|old| old.audit_log.records()));
        changes.push(Change::Level(level));
        let revoked = self.members().flat_map(|(_, inventory)| inventory.revoked.iter().copied());
        changes.extend(
            old.map(|old| old.revocations.clone()).unwrap_or_default().merged_with(revision, revoked),
        );
        changes.extend(nodes.iter().map(|(&id, record)| Change::Node(id, record.clone())));
        let missing = old.iter().flat_map(|old| &old.names).filter(|(_, id)| !volumes.contains_key(id));
        let mut findings = Findings {
            nodes: self.members().map(|(_, inventory)| inventory.report.node).collect(),
            silent_nodes: self.silent_nodes(old),
            missing_volumes: missing.map(|(name, _)| name.clone()).collect(),
            ..Findings::default()
        };
        // A node that missed a deletion or a rename brings back a name that may have been used again.
        let mut volumes: Vec<_> =
            volumes.into_iter().map(|(id, chunks)| (id, volume_record(&chunks), chunks)).collect();
        volumes.sort_by_key(|(_, record, _)| Reverse(record.named_at()));
        let mut names = BTreeSet::new();
        for (volume, mut record, chunks) in volumes {
            if !names.insert(record.name.clone()) {
                let stem: String = record.name.chars().take(MAX_NAME_BYTES - 21).collect();
                record.name = format!("{stem}.{volume}");
                findings.renamed_volumes.push(record.name.clone());
            }
            let mut records = chunk_records(&record, &chunks, &nodes, is_complete);
            for (index, record) in (0..).zip(&mut records) {
                record.unverified &=
                    !chunks.get(&index).is_some_and(|found| self.lacks_only_an_unmade_replica(record, found));
            }
            findings.volumes.push(record.name.clone());
            if old.is_some_and(|old| old.deleted.contains_key(&volume)) {
                findings.undeleted_volumes.push(record.name.clone());
            } else if old.and_then(|old| old.volumes.get(&volume)).is_some_and(|it| it.host.is_some()) {
                findings.unassigned_volumes.push(record.name.clone());
            }
            findings
                .incomplete_volumes
                .extend(records.iter().any(ChunkRecord::is_unknown).then(|| record.name.clone()));
            changes.push(Change::Volume(volume, record));
            let runs = (0..).step_by(RUN_CHUNKS).zip(records.chunks(RUN_CHUNKS));
            changes.extend(runs.map(|(index, run)| Change::Founded(ChunkId { volume, index }, run.to_vec())));
            let lists =
                chunks.values().flatten().map(|found| &found.copy.snapshots).filter(|it| it.revision > 0);
            changes.extend(
                lists.max_by_key(|list| list.revision).map(|list| Change::Snapshots(volume, list.clone())),
            );
        }
        findings.volumes.sort();
        Some(Rebuilt { cluster, revision, changes, findings })
    }

    fn lacks_only_an_unmade_replica(&self, record: &ChunkRecord, found: &[Found]) -> bool {
        lacks_only_an_unmade_replica(record, |member| {
            let (_, Inventory { report, .. }) = self.0.get(&member.replica.node)?;
            let is_held = found.iter().any(|it| it.report.replica == member.replica);
            (report.disk == member.disk).then_some((is_held, report.version))
        })
    }

    /// The cluster with the most replicas. A disk that is new may have joined a manager on empty metadata.
    fn cluster(&self) -> Option<ClusterId> {
        let mut sizes = BTreeMap::<ClusterId, (usize, usize)>::new();
        for (_, Inventory { report, .. }) in self.0.values() {
            let Some(cluster) = report.cluster else { continue };
            let (replicas, nodes) = sizes.entry(cluster).or_default();
            (*replicas, *nodes) = (*replicas + report.replicas.len(), *nodes + 1);
        }
        sizes.into_iter().max_by_key(|&(_, size)| size).map(|(cluster, _)| cluster)
    }

    fn members(&self) -> impl Iterator<Item = &(Location, Inventory)> {
        let cluster = self.cluster();
        self.0.values().filter(move |(_, inventory)| cluster.is_some() && inventory.report.cluster == cluster)
    }

    fn volumes(&self) -> BTreeMap<VolumeId, Chunks<'_>> {
        let mut volumes = BTreeMap::<_, Chunks>::new();
        for (_, Inventory { report: node, replicas, .. }) in self.members() {
            for (report, inventory) in node.replicas.iter().zip(replicas) {
                let Some(copy) = ChunkCopy::decode(&inventory.record) else { continue };
                let chunks = volumes.entry(report.chunk.volume).or_default();
                chunks.entry(report.chunk.index).or_default().push(Found {
                    disk: node.disk,
                    report,
                    inventory,
                    copy,
                });
            }
        }
        volumes
    }

    /// A silent node's record is made from what its peers know, until its first heartbeat corrects it.
    ///
    /// A recovery admits no move, since it cannot tell one from a copy. A disk keeps its admission only if it has itself
    /// stored its present address, and no peer has since been told another. Otherwise it is recorded at that other address,
    /// and must ask the next manager.
    fn nodes(&self, volumes: &BTreeMap<VolumeId, Chunks>) -> BTreeMap<NodeId, NodeRecord> {
        let mut by_age: Vec<_> = self.members().map(|(_, inventory)| inventory).collect();
        by_age.sort_by_key(|inventory| Reverse(inventory.report.version.revision));
        // Each address that is stored for a node, with the revision of the disk that has it, the latest first.
        let mut known = BTreeMap::<_, Vec<_>>::new();
        for Inventory { report, peers, .. } in by_age {
            for peer in peers {
                known.entry(peer.node).or_default().push((report.version.revision, peer.address));
            }
        }
        let mut nodes = BTreeMap::new();
        for (location, inventory @ Inventory { report, record, .. }) in self.members() {
            let NodeCopy { cell, admin_state } =
                NodeCopy::decode(record).unwrap_or(NodeCopy { cell: 0, admin_state: AdminState::Serve });
            let unproved_move = UnprovedMove::AFTER_RECOVERY;
            let mut record =
                NodeRecord { cell, admin_state, unproved_move, ..NodeRecord::new(location, report) };
            let own = stored_address(inventory, report.node);
            let since = own.map_or(0, |_| report.version.revision);
            let told =
                known.get(&report.node).into_iter().flatten().filter(|it| it.0 >= since).map(|it| it.1);
            if let Some(other) = own.into_iter().chain(told).find(|&it| it != location.address) {
                (record.location.address, record.trust) = (other, NO_TRUST);
            }
            nodes.insert(report.node, record);
        }
        let mut found: Vec<_> = volumes.values().flat_map(Chunks::values).flatten().collect();
        found.sort_by_key(|found| {
            Reverse(self.0.get(&found.report.replica.node).map(|it| it.1.report.version.revision))
        });
        for Found { report, inventory, copy, .. } in found {
            let Some(peer) = nodes.get(&report.replica.node).cloned() else { continue };
            let recorded = copy.chunk.members().map(|member| (member.replica.node, member.disk));
            for (node, disk) in recorded.chain(inventory.members.iter().map(|member| (member.node, NO_DISK)))
            {
                let record = nodes.entry(node).or_insert_with(|| {
                    let address = known.get(&node).map_or(([0, 0, 0, 0], 0).into(), |all| all[0].1);
                    let location = Location { address, host: address.ip().to_string(), rack: None };
                    NodeRecord {
                        location,
                        admin_state: AdminState::Serve,
                        disk,
                        trust: NO_TRUST,
                        program: None,
                        ..peer.clone()
                    }
                });
                if record.disk == NO_DISK {
                    record.disk = disk;
                }
            }
        }
        nodes
    }
}

impl Cluster {
    /// A recovery does not know the disk of a member that only a log names. This gives such a member the disk
    /// that reports it. It would otherwise count as lost while it votes.
    pub(super) fn correct_guessed_disks(&self, now: Time) -> Vec<Change> {
        if self.timelines.recovered_at().is_none() {
            return Vec::new();
        }
        let with_lost =
            self.nodes.values().filter(|node| node.lost() > 0).flat_map(|node| node.chunks.keys());
        let correct = |&chunk: &ChunkId| {
            let is_guessed = |member: &Member| member.trust == NO_TRUST && self.is_lost(member);
            let mut record = Some(self.chunk(chunk)).filter(|it| it.members().any(is_guessed))?.clone();
            for member in record.target.iter_mut().chain(&mut record.leaving) {
                if is_guessed(member) && self.word_of(now, chunk, member).is_some() {
                    member.disk = self.nodes[&member.replica.node].record.disk;
                }
            }
            (record != *self.chunk(chunk)).then_some(Change::Chunk(chunk, record))
        };
        let chunks: BTreeSet<_> = with_lost.chain(self.index.moving()).collect();
        chunks.into_iter().filter_map(correct).take(TRANSACTION_OPS).collect()
    }
}

/// Whether two founders are held, and the third's node had no orders as late as theirs. It would destroy its replica
/// only after a move, and they know of none. So it has yet to make it, and the record is current.
///
/// `examine` gives whether a member's own disk holds it, and the version of that disk's last orders before the recovery.
pub(super) fn lacks_only_an_unmade_replica(
    record: &ChunkRecord,
    examine: impl Fn(&Member) -> Option<(bool, MetadataVersion)>,
) -> bool {
    let (held, missing): (Vec<_>, Vec<_>) = record.target.iter().filter_map(examine).partition(|it| it.0);
    let ([_, _], [(_, earlier)]) = (&held[..], &missing[..]) else { return false };
    record.generation == 0 && held.iter().all(|&(_, later)| *earlier != later && earlier.is_within(later))
}

/// The latest that any replica knows of the volume.
fn volume_record(chunks: &Chunks) -> VolumeRecord {
    let found = || chunks.values().flatten();
    let logged = || found().map(|found| found.report.newest.epoch);
    // A rival that is in no log has fenced nothing. To name it would stop the owner that has.
    let last_fence = logged().max().unwrap_or_default();
    let copies = found().map(|found| found.copy.volume.clone().without_rival_of(last_fence));
    let mut record = copies.reduce(|merged, copy| merged.merged_with(&copy)).expect("a volume has a replica");
    record.size_bytes = record.size_bytes.min(MAX_VOLUME_CHUNKS * record.chunk_bytes);
    // A fill that has not ended starts over, since the copies lack its progress.
    record.fill = record.fill.map(|fill| Fill { filled_bytes: 0, ..fill });
    record.with_epochs(logged())
}

fn chunk_records(
    volume: &VolumeRecord,
    chunks: &Chunks,
    nodes: &BTreeMap<NodeId, NodeRecord>,
    is_complete: bool,
) -> Vec<ChunkRecord> {
    let mut known: BTreeMap<_, _> =
        chunks.iter().map(|(&index, found)| (index, chunk_record(found))).collect();
    // A chunk that was not found is given the nodes of one that was.
    let hosts =
        known.values().next().expect("a volume has a replica").target.iter().map(|it| it.replica.node);
    let founder = |(serial, node)| {
        let (disk, trust) =
            if is_complete { (nodes[&node].disk, nodes[&node].trust) } else { (NO_DISK, NO_TRUST) };
        Member { replica: ReplicaId { node, serial }, disk, trust }
    };
    let target: Vec<_> = (1..).zip(hosts).map(founder).collect();
    let voters = target.iter().filter(|_| is_complete).map(|member| member.replica).collect();
    let missing = ChunkRecord {
        initial_config: InitialConfig { voters, epoch: volume.epoch },
        generation: 0,
        preferred_leader: target[0].replica,
        vouched_successor: None,
        target,
        leaving: Vec::new(),
        unverified: true,
        floor: Default::default(),
        last_trust: Default::default(),
    };
    let record = |index| {
        let record = known.remove(&index).unwrap_or_else(|| missing.clone());
        ChunkRecord { unverified: record.unverified && !is_complete, ..record }
    };
    (0..volume.size_bytes.div_ceil(volume.chunk_bytes) as u32).map(record).collect()
}

/// The latest copy of the record, unless the group itself has gone further.
fn chunk_record(found: &[Found]) -> ChunkRecord {
    let group =
        found.iter().max_by_key(|it| (it.inventory.generation, it.report.leading.is_some(), it.report.term));
    let group = group.expect("a chunk has a replica");
    let ReplicaInventory { generation, ref members, .. } = *group.inventory;
    let copies = || found.iter().map(|found| &found.copy.chunk);
    let latest = copies()
        .max_by_key(|it| (it.generation, it.explains(generation, members), Reverse(it.leaving.len())));
    let mut record = latest.expect("a chunk has a replica").clone();
    record.floor = copies().map(|copy| copy.floor).fold(record.floor, Ord::max);
    // No word of the operator outlives a recovery, so each later one follows this trust.
    let period = copies().map(|copy| copy.last_trust.period).fold(record.last_trust.period, Ord::max);
    record.last_trust = LastTrust { period, revision: 0 };
    // A waiver does not raise the generation, so a node that has missed it may have the latest copy.
    let as_new = copies().filter(|copy| copy.generation == record.generation);
    record.vouched_successor = as_new.filter_map(|copy| copy.vouched_successor).max_by_key(|it| it.serial);
    let member = |&replica: &ReplicaId| {
        let held = found.iter().find(|found| found.report.replica == replica).map(|found| found.disk);
        let recorded =
            copies().flat_map(ChunkRecord::members).find(|it| it.replica == replica).map(|it| it.disk);
        // The node's present disk may be a later one, on which the member would be made again, empty.
        Member { replica, disk: held.or(recorded).unwrap_or(NO_DISK), trust: NO_TRUST }
    };
    if !record.explains(generation, members) && members.len() >= REPLICAS {
        // The target that the group was moving to is unknown, so a new one calls the move off.
        let (voters, others) = members.split_at(REPLICAS);
        (record.target, record.leaving) =
            (voters.iter().map(member).collect(), others.iter().map(member).collect());
        (record.generation, record.preferred_leader) = (generation.saturating_add(1), voters[0]);
    }
    record.target.iter_mut().chain(&mut record.leaving).for_each(|member| member.trust = NO_TRUST);
    let leader = group.report.leading.as_ref().filter(|it| 2 * it.in_sync.len() > it.voters.len());
    record.unverified =
        !leader.is_some_and(|it| record.explains(it.generation, it.voters.iter().chain(&it.learners)));
    record
}
