//! Tells apart the decisions of a manager that was resumed from an image of its memory (C8, C16).
//!
//! Such a manager keeps its timeline, and so repeats revisions in it. Each decision therefore gets a random *stamp*, which
//! no image holds. The stamp goes into the epochs and volume ids that the decision makes, and to each node with its spec.
//! A node that shows another stamp for a revision has seen a decision that this metadata lacks.
//!
//! The nodes may take seconds to show theirs. So before a volume that seems to have no owner is taken or deleted, its own
//! nodes are asked for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parvol_api::Rejection;
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, DiskId, MetadataVersion, NodeId, ReplicaId, Time, TimelineId, VolumeId};

use super::{Cluster, Topic};

/// A node asks again within seconds, in which no manager makes this many decisions.
const KEPT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Stamps {
    /// That of the decision in progress.
    next: u32,
    /// Those of the latest revisions, in order.
    recent: VecDeque<(u64, u32)>,
    /// The disks whose nodes have shown a stamp which is not among those.
    foreign: BTreeSet<(NodeId, DiskId)>,
    /// For each node that has shown a stamp, whether it has not done so since it showed this manager to be set back.
    is_due: BTreeMap<NodeId, bool>,
    /// When each node last showed one.
    shown_at: BTreeMap<NodeId, Time>,
}

impl Stamps {
    /// The decision in progress has been stored with this revision.
    pub fn note_stored(&mut self, revision: u64) {
        if self.recent.back().is_none_or(|last| last.0 < revision) {
            self.recent.drain(..(self.recent.len() + 1).saturating_sub(KEPT));
            self.recent.push_back((revision, self.next));
        }
    }

    /// A node's report has shown a set-back. Reports come sooner than stamps, and have only the revision.
    pub fn note_set_back(&mut self, node: NodeId) {
        self.is_due.entry(node).and_modify(|it| *it = true);
    }

    /// Whether the revision in the node's report may be that of another decision.
    pub fn doubts(&self, node: NodeId, disk: DiskId) -> bool {
        self.is_due.get(&node) == Some(&true) || self.is_foreign(node, disk)
    }

    pub fn is_foreign(&self, node: NodeId, disk: DiskId) -> bool {
        self.foreign.contains(&(node, disk))
    }
}

impl Cluster {
    /// Call it before each decision, with a number that a resumed machine does not repeat.
    pub fn set_stamp(&mut self, stamp: u32) {
        self.stamps.next = stamp;
    }

    /// That of the present [version](Self::version).
    pub fn stamp(&self) -> u32 {
        self.stamps.recent.back().map_or(0, |last| last.1)
    }

    /// Takes the version and the stamp of the last spec that a node was sent. If they do not match, it gets no further
    /// one, and its next report shows the metadata to be outdated.
    pub fn check_stamp(&mut self, now: Time, node: NodeId, seen: MetadataVersion, stamp: u32) {
        let Stamps { recent, foreign, is_due, shown_at, .. } = &mut self.stamps;
        // A node that has had no spec since it started shows nothing.
        shown_at.extend((seen != MetadataVersion::default()).then_some((node, now)));
        is_due.insert(node, false);
        let is_own = seen.timeline != self.timelines.current()
            || recent.front().is_none_or(|first| seen.revision < first.0)
            || recent.binary_search(&(seen.revision, stamp)).is_ok();
        foreign.extend(self.nodes.get(&node).filter(|_| !is_own).map(|it| (node, it.record.disk)));
    }

    /// If a decision would take this volume to have no owner, wakes the nodes of its chunk 0, which then show their stamps.
    /// [`Self::check_stamps_since`] follows.
    pub fn ask_for_stamps(&mut self, name: &str) -> Option<VolumeId> {
        let volume = self.lookup(name).ok()?;
        if self.owner(volume).is_some() || self.check_confirmed(volume).is_err() {
            return None;
        }
        let members = self.chunk(ChunkId { volume, index: 0 }).members();
        let topics = Vec::from_iter(members.map(|it| Topic::NodeSpec(it.replica.node)));
        self.news.extend(topics);
        Some(volume)
    }

    /// Fails until a majority of those nodes have shown, since `asked`, that they know of no decision which this manager lacks.
    /// Each change to the volume has gone to them.
    pub fn check_stamps_since(&self, now: Time, asked: Time, volume: VolumeId) -> Result<(), Rejection> {
        self.check_metadata(now)?;
        let Some(record) = self.find_chunk(ChunkId { volume, index: 0 }) else { return Ok(()) };
        let agrees = |replica: &&ReplicaId| {
            let node = &self.nodes[&replica.node];
            // One that has yet to show this manager any has only just reported to it.
            self.stamps.shown_at.get(&replica.node).map_or(node.heard.is_some(), |&at| at >= asked)
                && !self.stamps.doubts(replica.node, node.record.disk)
        };
        let members = Vec::from_iter(record.members().map(|it| it.replica));
        let is_majority = members.iter().filter(agrees).count() > REPLICAS / 2;
        is_majority.then_some(()).ok_or(Rejection::Unconfirmed)
    }

    /// A number for the decision in progress, which neither another manager nor another life of this one has.
    pub(super) fn stamped_timeline(&self) -> TimelineId {
        TimelineId(self.timelines.current().0 ^ u64::from(self.stamps.next))
    }
}
