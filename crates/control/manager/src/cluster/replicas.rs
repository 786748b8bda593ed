//! What one node has reported of its replicas. These are most of the manager's memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use parvol_types::control::{LeaderReport, Newest, ReplicaReport};
use parvol_types::trust::LossMarks;
use parvol_types::{ChunkId, NodeId, ReplicaId, Term};
use rustc_hash::FxHashMap;

/// A member of a chunk.
pub(super) type ReplicaKey = (ChunkId, ReplicaId);

/// The part of a [`ReplicaReport`] that every replica has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReportedReplica {
    pub term: Term,
    pub untrusted: bool,
    pub marks: LossMarks,
    pub is_leading: bool,
    pub data_bytes: u64,
    pub newest: Newest,
}

impl ReportedReplica {
    fn of(report: &ReplicaReport) -> (ReplicaKey, Self) {
        let ReplicaReport { chunk, replica, term, untrusted, marks, data_bytes, ref leading, newest } =
            *report;
        ((chunk, replica), Self { term, untrusted, marks, is_leading: leading.is_some(), data_bytes, newest })
    }
}

/// The rest, with the term.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Leadership {
    pub term: Term,
    pub report: LeaderReport,
}

impl Leadership {
    fn of(
        ReplicaReport { chunk, replica, term, leading, .. }: ReplicaReport,
    ) -> Option<(ReplicaKey, Box<Self>)> {
        Some(((chunk, replica), Box::new(Self { term, report: leading? })))
    }
}

#[derive(Debug, Default)]
pub(super) struct ReportedReplicas {
    all: BTreeMap<ReplicaKey, ReportedReplica>,
    /// Kept apart, so that the search for a chunk's leader takes no cache miss for its followers.
    leaderships: FxHashMap<ReplicaKey, Box<Leadership>>,
    untrusted: usize,
    with_lost_writes: BTreeSet<ReplicaKey>,
    with_dropped_writes: BTreeSet<ReplicaKey>,
    forked_from: BTreeMap<ReplicaKey, NodeId>,
}

impl Deref for ReportedReplicas {
    type Target = BTreeMap<ReplicaKey, ReportedReplica>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl ReportedReplicas {
    /// From a complete report. Built at once, the map takes half the memory.
    pub fn new(reports: Vec<ReplicaReport>) -> Self {
        let all = BTreeMap::from_iter(reports.iter().map(ReportedReplica::of));
        let leaderships = reports.into_iter().filter_map(Leadership::of);
        // Of two reports of one replica, the later counts.
        let leaderships = leaderships.filter(|(key, _)| all[key].is_leading).collect();
        let untrusted = all.values().filter(|it| it.untrusted).count();
        let with_lost_writes = all.iter().filter(|it| it.1.marks.has_lost_writes).map(|it| *it.0).collect();
        let with_dropped_writes =
            all.iter().filter(|it| it.1.marks.has_dropped_writes).map(|it| *it.0).collect();
        let forked_from = all.iter().filter_map(|(&key, it)| Some((key, it.marks.forked_from?))).collect();
        Self { all, leaderships, untrusted, forked_from, with_lost_writes, with_dropped_writes }
    }

    /// Gives the chunk if more than the replica's size has changed.
    pub fn update(&mut self, report: ReplicaReport) -> Option<ChunkId> {
        let (key, new) = ReportedReplica::of(&report);
        let (old, led) = (self.all.insert(key, new), self.leaderships.remove(&key));
        self.leaderships.extend(Leadership::of(report));
        self.untrusted += usize::from(new.untrusted);
        self.untrusted -= usize::from(old.is_some_and(|old| old.untrusted));
        self.with_lost_writes.remove(&key);
        self.with_lost_writes.extend(new.marks.has_lost_writes.then_some(key));
        self.with_dropped_writes.remove(&key);
        self.with_dropped_writes.extend(new.marks.has_dropped_writes.then_some(key));
        self.forked_from.remove(&key);
        self.forked_from.extend(new.marks.forked_from.map(|node| (key, node)));
        let resized = old.map(|old| ReportedReplica { data_bytes: new.data_bytes, ..old });
        (resized != Some(new) || led.as_ref() != self.leaderships.get(&key)).then_some(key.0)
    }

    pub fn remove(&mut self, key: &ReplicaKey) {
        self.leaderships.remove(key);
        self.with_lost_writes.remove(key);
        self.with_dropped_writes.remove(key);
        self.forked_from.remove(key);
        self.untrusted -= usize::from(self.all.remove(key).is_some_and(|old| old.untrusted));
    }

    pub fn leadership(&self, key: &ReplicaKey) -> Option<&Leadership> {
        self.leaderships.get(key).map(Box::as_ref)
    }

    pub fn chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.all.keys().map(|key| key.0)
    }

    /// The members of this chunk that the node holds.
    pub fn of(&self, chunk: ChunkId) -> impl Iterator<Item = ReplicaId> {
        let later = self.all.range((chunk, ReplicaId::default())..).map(|(&key, _)| key);
        later.take_while(move |key| key.0 == chunk).map(|key| key.1)
    }

    /// How many say that they lead.
    pub fn leading(&self) -> usize {
        self.leaderships.len()
    }

    /// Each chunk whose log has forked, with a node that is on another branch.
    pub fn forks(&self) -> impl Iterator<Item = (ChunkId, NodeId)> {
        self.forked_from.iter().map(|(key, &node)| (key.0, node))
    }

    pub fn with_lost_writes(&self) -> &BTreeSet<ReplicaKey> {
        &self.with_lost_writes
    }

    pub fn with_dropped_writes(&self) -> &BTreeSet<ReplicaKey> {
        &self.with_dropped_writes
    }

    pub fn untrusted(&self) -> usize {
        self.untrusted
    }
}
