//! Which chunks need attention, so that no view or decision has to assess them all.
//!
//! Each chunk has an [`Entry`], which [`Cluster::reindex`] makes anew whenever its record, a member's report or a
//! member's node changes. An entry takes every last report as current, so time never changes it, and a manager that
//! falls behind does not get more work for that. Whoever reads the index adds the chunks of the nodes that are absent.
//!
//! The index only narrows a search. What it yields is assessed from the records and reports.

use std::collections::BTreeSet;
use std::mem;

use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId, Time, VolumeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::groups::{Serving, is_majority};
use super::{ChunkRecord, Cluster};

/// At this time no report has expired.
const EARLIEST: Time = Time { nanos: 0 };

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    /// Of all its members.
    nodes: SmallVec<[NodeId; REPLICAS + 1]>,
    /// The node of its newest member.
    home: NodeId,
    /// Present if a majority follows this node's log, and no member is untrusted.
    leader: Option<NodeId>,
    /// Whether there is nothing to say of it while all its nodes report and have room.
    is_sound: bool,
    is_moving: bool,
    /// Whether its target shares a host or a rack, or spans cells.
    is_misplaced: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct VolumeChunks {
    entries: Vec<Entry>,
    /// How many have no leader, and how many are not sound.
    unled: usize,
    unsound: usize,
}

/// What the entries say of one node.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct NodeChunks {
    /// How many name it as the leader.
    pub led: usize,
    /// How many have their newest member here, and which of those are misplaced.
    pub homed: usize,
    pub misplaced: BTreeSet<ChunkId>,
    /// Those with a member here that are moving, and that are the first of their volumes.
    pub moving: BTreeSet<ChunkId>,
    pub first: BTreeSet<ChunkId>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct ChunkIndex {
    volumes: FxHashMap<VolumeId, VolumeChunks>,
    nodes: FxHashMap<NodeId, NodeChunks>,
    moving: BTreeSet<ChunkId>,
}

#[derive(Clone, Copy)]
enum Tally {
    Add,
    Subtract,
}

impl Tally {
    fn count(self, count: &mut usize, applies: bool) {
        match self {
            Self::Add => *count += usize::from(applies),
            Self::Subtract => *count -= usize::from(applies),
        }
    }

    fn list(self, set: &mut BTreeSet<ChunkId>, chunk: ChunkId, applies: bool) {
        match self {
            Self::Add if applies => _ = set.insert(chunk),
            Self::Subtract if applies => _ = set.remove(&chunk),
            _ => {}
        }
    }
}

impl ChunkIndex {
    pub fn add_node(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default();
    }

    /// A volume's new chunks are put in order.
    pub fn put(&mut self, chunk: ChunkId, new: Entry) {
        let entries = &mut self.volumes.entry(chunk.volume).or_default().entries;
        match entries.get_mut(chunk.index as usize) {
            Some(entry) if *entry == new => return,
            Some(entry) => {
                let old = mem::replace(entry, new.clone());
                self.tally(Tally::Subtract, chunk, &old);
            }
            None => entries.push(new.clone()),
        }
        self.tally(Tally::Add, chunk, &new);
    }

    pub fn remove_volume(&mut self, volume: VolumeId) {
        let entries = mem::take(&mut self.volumes.entry(volume).or_default().entries);
        for (index, entry) in (0..).zip(&entries) {
            self.tally(Tally::Subtract, ChunkId { volume, index }, entry);
        }
        self.volumes.remove(&volume);
    }

    pub fn on(&self, node: NodeId) -> &NodeChunks {
        &self.nodes[&node]
    }

    /// The chunks with a member leaving.
    pub fn moving(&self) -> &BTreeSet<ChunkId> {
        &self.moving
    }

    fn leader(&self, chunk: ChunkId) -> Option<NodeId> {
        self.volumes.get(&chunk.volume)?.entries.get(chunk.index as usize)?.leader
    }

    /// The volume's chunks whose entries are wanted. None is looked at unless the volume `may_have_any`.
    fn find(
        &self,
        volume: VolumeId,
        may_have_any: impl FnOnce(&&VolumeChunks) -> bool,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = ChunkId> {
        let entries = self.volumes.get(&volume).filter(may_have_any).map_or(&[][..], |it| &it.entries);
        (0..).zip(entries).filter(move |it| is_wanted(it.1)).map(move |(index, _)| ChunkId { volume, index })
    }

    fn tally(&mut self, tally: Tally, chunk: ChunkId, entry: &Entry) {
        let volume = self.volumes.entry(chunk.volume).or_default();
        tally.count(&mut volume.unled, entry.leader.is_none());
        tally.count(&mut volume.unsound, !entry.is_sound);
        tally.list(&mut self.moving, chunk, entry.is_moving);
        let home = self.nodes.entry(entry.home).or_default();
        tally.count(&mut home.homed, true);
        tally.list(&mut home.misplaced, chunk, entry.is_misplaced);
        if let Some(leader) = entry.leader {
            tally.count(&mut self.nodes.entry(leader).or_default().led, true);
        }
        for &node in &entry.nodes {
            let node = self.nodes.entry(node).or_default();
            tally.list(&mut node.moving, chunk, entry.is_moving);
            tally.list(&mut node.first, chunk, chunk.index == 0);
        }
    }
}

impl Cluster {
    /// Follows every change to what the chunk's entry is made from. A chunk without a record has none.
    pub(super) fn reindex(&mut self, chunk: ChunkId) {
        if let Some(record) = self.find_chunk(chunk) {
            self.index.put(chunk, self.entry(chunk, record));
        }
    }

    pub(super) fn entry(&self, chunk: ChunkId, record: &ChunkRecord) -> Entry {
        // Whether a full voter counts depends on its node's report, which does not make the entry anew.
        let is_followed = |Serving { report, .. }: &Serving| {
            is_majority(&report.voters, |voter| self.in_sync(record, report).any(|it| it.replica == *voter))
        };
        let serving = self
            .serving(EARLIEST, chunk, record)
            .filter(|it| is_followed(it) && !self.has_untrusted_member(EARLIEST, chunk, record));
        let is_moving = !record.leaving.is_empty();
        let is_whole = |serving: Serving| {
            serving.in_sync >= REPLICAS
                && serving.has_reached(record)
                && serving.report.copy_bytes_left == 0
                && self.indispensable_host(serving).is_none()
        };
        let sites = || record.target.iter().map(|member| &self.nodes[&member.replica.node]);
        let mut pairs = sites().enumerate().flat_map(|(at, one)| sites().take(at).map(move |it| (one, it)));
        Entry {
            nodes: record.members().map(|member| member.replica.node).collect(),
            home: record.newest().replica.node,
            leader: serving.map(|serving| serving.leader),
            is_sound: !is_moving && serving.is_some_and(is_whole),
            is_moving,
            is_misplaced: pairs
                .any(|(a, b)| a.host == b.host || a.rack == b.rack || a.record.cell != b.record.cell),
        }
    }

    /// The volume's chunks that are not sound, or have a member on a node that `is_troubled`.
    /// With `None`, no node is.
    pub(super) fn doubtful_chunks(
        &self,
        volume: VolumeId,
        is_troubled: Option<impl Fn(&NodeId) -> bool>,
    ) -> impl Iterator<Item = ChunkId> {
        let is_any_troubled = is_troubled.is_some();
        self.index.find(
            volume,
            move |chunks| is_any_troubled || chunks.unsound > 0,
            move |entry| !entry.is_sound || is_troubled.as_ref().is_some_and(|it| entry.nodes.iter().any(it)),
        )
    }

    /// The volume's chunks for which the index names no leader that is present.
    pub(super) fn unled_chunks(&self, now: Time, volume: VolumeId) -> impl Iterator<Item = ChunkId> {
        self.index.find(
            volume,
            move |chunks| chunks.unled > 0 || self.presence.absent(now).next().is_some(),
            move |entry| entry.leader.is_none_or(|leader| self.presence.is_absent(now, leader)),
        )
    }

    /// The leader of [`Self::serving`], if the chunk exists. It is found without the reports where it can be.
    pub(super) fn leader(&self, now: Time, chunk: ChunkId) -> Option<NodeId> {
        let indexed = self.index.leader(chunk).filter(|&leader| !self.presence.is_absent(now, leader));
        indexed.or_else(|| Some(self.serving(now, chunk, self.find_chunk(chunk)?)?.leader))
    }
}
