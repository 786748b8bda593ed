//! What one node has reported of its replicas. These are most of the manager's memory.

use std::collections::BTreeMap;
use std::ops::Deref;

use parvol_types::control::{LeaderReport, Newest, ReplicaReport};
use parvol_types::{ChunkId, ReplicaId, Term};

/// A member of a chunk.
pub(super) type ReplicaKey = (ChunkId, ReplicaId);

/// A [`ReplicaReport`] without its key, in a third of the space.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct ReportedReplica {
    pub term: Term,
    pub untrusted: bool,
    pub data_bytes: u64,
    pub leading: Option<Box<LeaderReport>>,
    pub newest: Newest,
}

fn split(report: ReplicaReport) -> (ReplicaKey, ReportedReplica) {
    let ReplicaReport { chunk, replica, term, untrusted, data_bytes, leading, newest } = report;
    (
        (chunk, replica),
        ReportedReplica { term, untrusted, data_bytes, leading: leading.map(Box::new), newest },
    )
}

#[derive(Debug, Default)]
pub(super) struct ReportedReplicas {
    all: BTreeMap<ReplicaKey, ReportedReplica>,
    leading: usize,
    untrusted: usize,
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
        let all = BTreeMap::from_iter(reports.into_iter().map(split));
        let leading = all.values().filter(|it| it.leading.is_some()).count();
        let untrusted = all.values().filter(|it| it.untrusted).count();
        Self { all, leading, untrusted }
    }

    /// Gives the chunk if more than the replica's size has changed.
    pub fn update(&mut self, report: ReplicaReport) -> Option<ChunkId> {
        let (key, new) = split(report);
        self.leading += usize::from(new.leading.is_some());
        self.untrusted += usize::from(new.untrusted);
        let data_bytes = new.data_bytes;
        let old = self.all.insert(key, new).inspect(|old| self.discount(old));
        old.is_none_or(|old| ReportedReplica { data_bytes, ..old } != self.all[&key]).then_some(key.0)
    }

    pub fn remove(&mut self, key: &ReplicaKey) {
        self.all.remove(key).inspect(|old| self.discount(old));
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
        self.leading
    }

    pub fn untrusted(&self) -> usize {
        self.untrusted
    }

    fn discount(&mut self, old: &ReportedReplica) {
        self.leading -= usize::from(old.leading.is_some());
        self.untrusted -= usize::from(old.untrusted);
    }
}
