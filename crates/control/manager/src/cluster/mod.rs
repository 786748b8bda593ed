//! Every decision of the control plane, as deterministic functions of records, reports and the time.
//!
//! A decision reads a [`Cluster`] and returns [`Change`]s. Its caller stores them and then passes them
//! to [`Cluster::apply`], before it asks for another. Reports are never stored: nodes send them again.

mod audit_log;
mod balance;
mod cells;
mod chunk_index;
mod claims;
mod cluster_summary;
mod control_plane;
mod disk_positions;
mod disputes;
mod epoch_notes;
mod fills;
mod forks;
pub(crate) mod format;
mod founding;
mod gateways;
mod groups;
mod handovers;
mod health;
mod hosts;
mod invariants;
mod inventories;
mod keys;
mod loading;
mod lost_writes;
mod maintenance;
mod nbd_clients;
mod near_nodes;
mod node_spec;
mod nodes;
mod obstacles;
mod older_disks;
mod owner_presence;
mod owners;
mod periods;
mod placement;
mod plain_mounts;
mod planner;
mod preconditions;
mod presence;
mod readers;
mod recent;
mod records;
mod recovery;
mod registrations;
mod removals;
mod repair;
mod replicas;
mod reserve;
mod revocations;
mod rollbacks;
mod sites;
mod snapshot_groups;
mod snapshots;
mod space;
mod staleness;
mod stamps;
mod standbys;
mod standing_trust;
mod status;
mod stop_check;
mod stored_changes;
mod stuck;
mod succession;
mod takeovers;
mod timelines;
mod unproved_moves;
mod usage;
mod versions;
mod views;
mod volumes;
mod waiting;
mod warnings;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use indexmap::IndexMap;
use parvol_types::limits::CAPACITY_PER_REPLICA_BYTES;
use parvol_types::ownership::Sessions;
use parvol_types::version::Level;
use parvol_types::{BootId, ChunkId, ClusterId, Epoch, NodeId, SnapshotId, Term, Time, VolumeId};
use rustc_hash::FxBuildHasher;

use self::audit_log::AuditLog;
use self::cells::Cells;
use self::chunk_index::ChunkIndex;
pub use self::cluster_summary::{Backlog, ClusterSummary, VolumeSummary};
pub use self::disk_positions::STORE_POSITIONS_EVERY;
pub use self::epoch_notes::EpochNotes;
use self::gateways::Gateways;
use self::handovers::Handovers;
pub use self::nbd_clients::ClientLists;
use self::nodes::{Node, WARM_UP};
pub use self::owner_presence::OwnerPresence;
pub use self::planner::Planner;
use self::presence::Presence;
use self::recent::Recent;
pub use self::records::{Change, ChunkRecord, NodeRecord, VolumeRecord};
pub use self::recovery::{Findings, Rebuilt, SplitChunk, Survey};
pub use self::revocations::RevocationList;
pub use self::rollbacks::PendingRollback;
pub use self::snapshots::SnapshotList;
use self::staleness::Staleness;
pub(crate) use self::status::{plural, roughly};
pub use self::timelines::Timeline;
use self::timelines::Timelines;
use self::usage::Usage;
pub use self::watermarks::WatermarkRecord;

/// The operator's settings.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How long a node is silent before its replicas are rebuilt elsewhere.
    pub repair_wait: Duration,
    /// How many replicas one node sends at a time, and how many it receives.
    pub copies_per_node: usize,
    /// Whether healthy replicas move, to even out the nodes and to spread over racks. They move off a
    /// full node, and onto distinct hosts, in any case.
    pub rebalance: bool,
    /// Whether the operator accepts that one host holds two replicas of a chunk while there are not three hosts.
    pub allow_shared_hosts: bool,
    /// How much of a node's capacity each of its replicas needs. Only the simulator changes it.
    pub capacity_per_replica_bytes: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            repair_wait: Duration::from_secs(600),
            copies_per_node: 4,
            rebalance: true,
            allow_shared_hosts: false,
            capacity_per_replica_bytes: CAPACITY_PER_REPLICA_BYTES,
        }
    }
}

/// Something that a node or a gateway follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    /// One node's orders.
    NodeSpec(NodeId),
    /// One volume's layout and epoch.
    Layout(VolumeId),
}

#[derive(Debug)]
struct Volume {
    record: VolumeRecord,
    chunks: Vec<ChunkRecord>,
    snapshots: SnapshotList,
    notes: EpochNotes,
    watermarks: WatermarkRecord,
    clients: ClientLists,
    /// The host that it is assigned to.
    host: Option<String>,
    /// The latest epoch that any of its replicas has reported. It is not stored.
    reported_epoch: Epoch,
    usage: Usage,
    recent: Recent,
}

/// All that the active manager knows.
#[derive(Debug)]
pub struct Cluster {
    id: ClusterId,
    policy: Policy,
    /// The metadata's, as of the last change applied.
    revision: u64,
    /// The revision at which a node's address last changed.
    readdressed_at: u64,
    timelines: Timelines,
    stamps: stamps::Stamps,
    staleness: Staleness,
    /// A node that has not reported is taken to have been silent since then.
    started: Time,
    started_unix_seconds: u64,
    /// Until when it waits for the nodes that it has not heard.
    warm_at: Time,
    /// This and the next are in the order of their ids. Assessing a chunk takes a dozen lookups in them.
    nodes: IndexMap<NodeId, Node, FxBuildHasher>,
    volumes: IndexMap<VolumeId, Volume, FxBuildHasher>,
    cells: Cells,
    presence: Presence,
    index: ChunkIndex,
    /// The nodes that may hold a [stray](removals) of each chunk.
    strays: BTreeSet<(ChunkId, NodeId)>,
    names: BTreeMap<String, VolumeId>,
    gateways: Gateways,
    listening: owner_presence::Listening,
    readers: readers::Readers,
    proximity: near_nodes::Proximity,
    machine: Option<BootId>,
    owner_sessions: Sessions,
    handovers: Handovers,
    audit_log: AuditLog,
    revocations: RevocationList,
    level: Level,
    managers: control_plane::KnownManagers,
    /// Each with the token of the request that made it.
    deleted: BTreeMap<VolumeId, u64>,
    /// How many moves have ended since this manager started.
    moved: usize,
    /// The floors that leaders have reported and that are yet to be stored.
    new_periods: BTreeMap<ChunkId, Term>,
    /// Whether the last attempt to store positions of disks has failed.
    cannot_store_positions: bool,
    /// The volumes with a snapshot that is being taken or deleted.
    unsettled_snapshots: BTreeSet<VolumeId>,
    snapshot_groups: snapshot_groups::SnapshotGroups,
    /// Each volume's last snapshot, until the nodes have stored that it is ready, and the revision that says so.
    unstored_snapshots: BTreeMap<VolumeId, (SnapshotId, u64)>,
    news: BTreeSet<Topic>,
    stirs: u64,
}

impl Cluster {
    /// Its identity.
    pub fn id(&self) -> ClusterId {
        self.id
    }

    /// A cluster with nothing in it. A stored change is applied after those that it refers to.
    pub fn new(id: ClusterId, policy: Policy, now: Time) -> Self {
        Self {
            id,
            policy,
            revision: 0,
            readdressed_at: 0,
            timelines: Timelines::default(),
            stamps: Default::default(),
            staleness: Staleness::default(),
            started: now,
            started_unix_seconds: 0,
            warm_at: now + WARM_UP,
            nodes: IndexMap::default(),
            volumes: IndexMap::default(),
            cells: Cells::default(),
            presence: Presence::default(),
            index: ChunkIndex::default(),
            strays: BTreeSet::new(),
            names: BTreeMap::new(),
            gateways: Gateways::default(),
            listening: Default::default(),
            readers: Default::default(),
            proximity: Default::default(),
            machine: None,
            owner_sessions: Sessions::new(Default::default(), None, now),
            handovers: Handovers::default(),
            audit_log: AuditLog::default(),
            revocations: RevocationList::default(),
            level: Level::FIRST,
            managers: Default::default(),
            deleted: BTreeMap::new(),
            moved: 0,
            new_periods: BTreeMap::new(),
            cannot_store_positions: false,
            unsettled_snapshots: BTreeSet::new(),
            snapshot_groups: Default::default(),
            unstored_snapshots: BTreeMap::new(),
            news: BTreeSet::new(),
            stirs: 0,
        }
    }

    /// Takes in a decision that was stored at `revision`.
    pub fn apply(&mut self, revision: u64, changes: impl IntoIterator<Item = Change>) {
        assert!(revision >= self.revision, "the metadata went back in time");
        let is_decision = mem::replace(&mut self.revision, revision) < revision;
        if is_decision {
            self.stamps.note_stored(revision);
            self.stirs += 1;
        }
        for change in changes {
            match change {
                Change::Node(id, record) => self.put_node(id, record),
                Change::Volume(id, record) => self.put_volume(id, record),
                Change::Founded(first, records) => self.found(first, records),
                Change::Chunk(id, record) => self.put_chunk(id, record),
                Change::Deleted(id, token) => self.drop_volume(id, token),
                Change::Snapshots(id, list) => self.put_snapshots(id, list),
                Change::EpochNotes(id, notes) => self.volumes[&id].notes = notes,
                Change::Clients(id, clients) => self.volumes[&id].clients = clients,
                Change::Host(id, host) => self.volumes[&id].host = host,
                Change::Watermarks(id, record) => self.put_watermarks(id, record),
                Change::Maintenance(id, until) => self.put_maintenance(id, until),
                Change::Managers(addresses) => self.managers.put(addresses),
                Change::Timeline(timeline) => self.timelines.push(timeline),
                Change::Outdated(node) => self.staleness.outdated = Some(node),
                Change::Compared(node, disk, version) => {
                    _ = self.staleness.compared.insert(node, (disk, version))
                }
                Change::Position(id, disk, position) => self.put_only_position(id, disk, position),
                Change::Positions(_, positions) => self.put_positions(positions),
                Change::Audited(ordinal, event) => self.audit_log.insert(ordinal, event),
                Change::Revoked(list) => self.put_revocations(list),
                Change::Level(level) => self.put_level(level),
            }
        }
        if is_decision && self.timelines.starts_at(revision) {
            self.volumes
                .values_mut()
                .for_each(|volume| volume.recent = Recent { was_loaded: true, ..Recent::default() });
            self.owner_sessions = Sessions::new(self.timelines.current(), self.machine, self.started);
            self.staleness.unconfirmed = self.volumes.keys().map(|&volume| (volume, revision)).collect();
            let is_growing = |&id: &VolumeId| self.confirming_chunks(id).count() > 1;
            self.staleness.growing = self.volumes.keys().copied().filter(is_growing).collect();
        }
    }

    /// Whether the topic's node or volume exists.
    pub fn has(&self, topic: Topic) -> bool {
        match topic {
            Topic::NodeSpec(node) => self.nodes.contains_key(&node),
            Topic::Layout(volume) => self.volumes.contains_key(&volume),
        }
    }

    /// What may have changed since the last call.
    pub fn take_news(&mut self) -> BTreeSet<Topic> {
        mem::take(&mut self.news)
    }

    /// Rises whenever a record or a replica changes, a node returns, or its fill moves by a hundredth.
    /// While it stands still, [`Self::balance`] has nothing new to say.
    pub fn stirs(&self) -> u64 {
        self.stirs
    }

    fn chunk(&self, id: ChunkId) -> &ChunkRecord {
        &self.volumes[&id.volume].chunks[id.index as usize]
    }

    fn chunks_of(&self, volume: VolumeId) -> impl Iterator<Item = (ChunkId, &ChunkRecord)> {
        (0..).map(move |index| ChunkId { volume, index }).zip(&self.volumes[&volume].chunks)
    }

    fn find_chunk(&self, id: ChunkId) -> Option<&ChunkRecord> {
        self.volumes.get(&id.volume)?.chunks.get(id.index as usize)
    }

    fn put_node(&mut self, id: NodeId, record: NodeRecord) {
        self.news.insert(Topic::NodeSpec(id));
        let (cell, (host, rack)) = (record.cell, self.cells.number_domains(&record));
        self.cells.assign(id, self.nodes.get(&id).map(|node| node.record.cell), cell, self.stirs);
        let Some(node) = self.nodes.get_mut(&id) else {
            self.nodes.insert_sorted(id, Node::new(record, self.revision, host, rack));
            self.index.add_node(id);
            return;
        };
        let old = mem::replace(&mut node.record, record);
        let has_new_word = (old.trusted, old.trusted_at) != (node.record.trusted, node.record.trusted_at);
        let has_new_disk = old.disk != node.record.disk;
        let has_moved = (old.cell, node.host, node.rack) != (cell, host, rack);
        (node.changed, node.host, node.rack) = (self.revision, host, rack);
        if old.location.address != node.record.location.address {
            self.readdressed_at = self.revision;
            self.news.extend(node.peers.keys().copied().map(Topic::NodeSpec));
            self.news.extend(node.chunks.keys().map(|chunk| Topic::Layout(chunk.volume)));
        }
        if has_new_disk || has_moved {
            let forgotten = node.heard.take_if(|_| has_new_disk);
            let reported = forgotten.iter().flat_map(|heard| heard.replicas.chunks());
            let chunks = Vec::from_iter(reported.chain(node.chunks.keys().copied()));
            self.reassess(id, chunks);
        }
        if has_new_word {
            self.review_strays_on(id);
        }
    }

    fn put_volume(&mut self, id: VolumeId, record: VolumeRecord) {
        if let Some(old) = self.volumes.get(&id) {
            self.names.remove(&old.record.name);
        }
        self.names.insert(record.name.clone(), id);
        let was_confirmed = self.volumes.contains_key(&id) && self.check_confirmed(id).is_ok();
        self.news.insert(Topic::Layout(id));
        let Some(old) = self.volumes.get_mut(&id) else {
            let (chunks, snapshots, notes, watermarks, clients, reported_epoch, usage, recent) =
                Default::default();
            self.volumes.insert_sorted(
                id,
                Volume {
                    record,
                    chunks,
                    snapshots,
                    notes,
                    watermarks,
                    clients,
                    host: None,
                    reported_epoch,
                    usage,
                    recent,
                },
            );
            return;
        };
        if old.record.size_bytes < record.size_bytes {
            if was_confirmed {
                old.recent.confirmed_bytes = Some(old.record.size_bytes);
            }
            self.staleness.unconfirmed.insert(id, self.revision);
            self.staleness.growing.insert(id);
        }
        if old.record.fill.is_some() && record.fill.is_none() {
            self.staleness.unconfirmed.insert(id, self.revision);
        }
        let is_progress = record.is_progress_of(&old.record);
        old.record = record;
        // Every replica keeps a copy of the record.
        for (index, chunk) in (0..).zip(&old.chunks).filter(|_| !is_progress) {
            for node in chunk.members().map(|member| member.replica.node) {
                self.nodes[&node].note_chunk(ChunkId { volume: id, index }, self.revision);
                self.news.insert(Topic::NodeSpec(node));
            }
        }
    }

    fn found(&mut self, first: ChunkId, records: Vec<ChunkRecord>) {
        for (index, record) in (first.index..).zip(&records) {
            self.link(ChunkId { index, ..first }, record);
        }
        let chunks = &mut self.volumes.get_mut(&first.volume).expect("a chunk has a volume").chunks;
        assert_eq!(chunks.len(), first.index as usize, "runs of chunks adjoin");
        chunks.extend(records);
        for index in first.index..chunks.len() as u32 {
            self.reindex(ChunkId { index, ..first });
        }
    }

    fn put_chunk(&mut self, id: ChunkId, record: ChunkRecord) {
        let volume = self.volumes.get_mut(&id.volume).expect("a chunk has a volume");
        let old = mem::replace(&mut volume.chunks[id.index as usize], record.clone());
        volume.recent.changed_chunks.insert(id.index, self.revision);
        volume.recent.note_chunk(id.index, &old, &record);
        self.moved += usize::from(!old.leaving.is_empty() && record.leaving.is_empty());
        if old.unverified && !record.unverified && self.confirming_chunks(id.volume).any(|it| it == id) {
            // Only from now on are its replicas sent the volume's record.
            self.staleness.unconfirmed.entry(id.volume).and_modify(|revision| *revision = self.revision);
            self.unstored_snapshots.entry(id.volume).and_modify(|it| it.1 = self.revision);
        }
        self.unlink(id, &old);
        self.link(id, &record);
        for member in old.target.iter().filter(|member| !record.target.contains(member)) {
            self.note_replaced(id, member.replica);
        }
        self.note_misfit(id, &old, &record);
        self.reindex(id);
        self.review_strays(id..=id);
        self.forget_stored_period(id);
        self.news.insert(Topic::Layout(id.volume));
    }

    fn drop_volume(&mut self, id: VolumeId, token: u64) {
        self.deleted.insert(id, token);
        self.staleness.unconfirmed.remove(&id);
        self.staleness.growing.remove(&id);
        self.unsettled_snapshots.remove(&id);
        self.unstored_snapshots.remove(&id);
        self.gateways.forget(id);
        self.readers.forget(id);
        self.proximity.forget(id);
        self.owner_sessions.forget(id);
        let Some(volume) = self.volumes.shift_remove(&id) else { return };
        self.snapshot_groups.replace(id, &volume.snapshots, &SnapshotList::default());
        self.index.remove_volume(id);
        self.review_strays(all_chunks(id));
        self.new_periods.retain(|chunk, _| chunk.volume != id);
        self.names.remove(&volume.record.name);
        self.nodes.values_mut().for_each(|node| node.misfits.retain(|chunk, _| chunk.volume != id));
        for (index, record) in (0..).zip(&volume.chunks) {
            self.unlink(ChunkId { volume: id, index }, record);
            self.forget_stuck(ChunkId { volume: id, index }, record.target.iter());
            record.members().for_each(|member| self.nodes[&member.replica.node].note_if_unused());
        }
        self.news.insert(Topic::Layout(id));
    }

    /// Follows a change of the node that may matter to these chunks.
    fn reassess(&mut self, node: NodeId, mut chunks: Vec<ChunkId>) {
        self.presence.set(node, self.nodes[&node].expiry());
        chunks.sort();
        chunks.dedup();
        for chunk in chunks {
            self.reindex(chunk);
            self.review(node, chunk);
        }
    }

    /// Enters a chunk with the nodes of its members.
    fn link(&mut self, id: ChunkId, record: &ChunkRecord) {
        for member in record.members() {
            let node = self.nodes.get_mut(&member.replica.node).expect("nodes are never forgotten");
            node.note_chunk(id, self.revision);
            if node.chunks.len() == 1 {
                self.presence.set(member.replica.node, node.expiry());
            }
            self.cells.stir(node.record.cell, self.stirs);
            for peer in record.peers_of(member) {
                *node.peers.entry(peer).or_default() += 1;
            }
            if record.target.contains(member) && !record.is_unknown() {
                *node.targeted.entry(member.disk).or_default() += 1;
            }
            node.preferred += usize::from(member.replica == record.preferred_leader);
            self.news.insert(Topic::NodeSpec(member.replica.node));
        }
        if record.unverified {
            self.staleness.unverified.insert(id);
        }
    }

    /// Takes out a record that is no longer the chunk's.
    fn unlink(&mut self, id: ChunkId, record: &ChunkRecord) {
        for member in record.members() {
            let node = self.nodes.get_mut(&member.replica.node).expect("nodes are never forgotten");
            node.chunks.remove(&id);
            if node.chunks.is_empty() {
                self.presence.set(member.replica.node, None);
            }
            self.cells.stir(node.record.cell, self.stirs);
            for peer in record.peers_of(member) {
                let shared = node.peers.remove(&peer).expect("it was linked") - 1;
                node.peers.extend((shared > 0).then_some((peer, shared)));
            }
            if record.target.contains(member) && !record.is_unknown() {
                *node.targeted.entry(member.disk).or_default() -= 1;
            }
            node.preferred -= usize::from(member.replica == record.preferred_leader);
            self.news.insert(Topic::NodeSpec(member.replica.node));
            self.review(member.replica.node, id);
        }
        self.staleness.unverified.remove(&id);
    }
}

/// Every chunk that a volume could have.
fn all_chunks(volume: VolumeId) -> RangeInclusive<ChunkId> {
    ChunkId { volume, index: 0 }..=ChunkId { volume, index: u32::MAX }
}
