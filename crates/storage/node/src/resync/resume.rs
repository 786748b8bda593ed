//! What lets an interrupted pass of a resync go on where it was.
//!
//! A block needs no second sending if the follower has acknowledged it and it has changed on neither side
//! since. The leader knows its own changes. The follower may make some too: between two passes it applies
//! the entries that it holds, which can be older than the blocks that it was sent. So it lists them.
//!
//! Both records are only in memory, and the leader's ends when another leads. An acknowledged piece may not be
//! durable yet, so after a restart of either side the resync starts again. A follower that is only reopened keeps its
//! record. It may have been restored with its memory, so it checks that it has reached the leader's [`ResumePoint`].

use std::collections::BTreeSet;

use parvol_consensus::Group;
use parvol_types::limits::RESUME_RANGES;
use parvol_types::{Index, Range, ReplicaId};

use crate::ResumePoint;
use crate::blocks::BlockSet;

/// The leader's record of a pass, which outlives the pass if that fails.
pub(super) struct SentRecord {
    pub acknowledged: ResumePoint,
    pub to: ReplicaId,
    /// The follower's applied prefix at that time.
    pub since: Index,
    /// A slot of the layer that was being sent. The follower has all of the layers below.
    pub layer: Index,
    /// Whether that was the last.
    pub is_top: bool,
    /// The blocks of that layer that the follower has not acknowledged. Once the pass has failed, also all that have
    /// changed here since it began.
    pub left: BlockSet,
    /// Whether it yields to clients.
    pub is_first: bool,
}

/// A leader's records of failed passes, at most one for each follower.
#[derive(Default)]
pub(super) struct InterruptedPasses(Vec<SentRecord>);

impl InterruptedPasses {
    /// Keeps the record of a pass that has failed, given the blocks that have changed since it began.
    pub fn keep(&mut self, group: &Group, mut record: SentRecord, changed: &BlockSet) {
        record.left.insert_all(changed);
        self.0.retain(|old| old.to != record.to && group.peers().any(|peer| peer == old.to));
        self.0.push(record);
    }

    pub fn note_change(&mut self, range: Range) {
        self.0.iter_mut().for_each(|record| record.left.insert(range));
    }

    pub fn resume_point(&self, to: ReplicaId) -> Option<ResumePoint> {
        self.0.iter().find(|record| record.to == to).map(|record| record.acknowledged)
    }

    /// Removes a follower's record. Returns it to go on with, if the follower's answer allows that.
    pub fn resume(
        &mut self,
        to: ReplicaId,
        since: Index,
        overwritten: Option<&[Range]>,
        chunk_bytes: u64,
    ) -> Option<SentRecord> {
        let at = self.0.iter().position(|record| record.to == to)?;
        let mut record = self.0.swap_remove(at);
        for &range in overwritten.filter(|_| since >= record.since)? {
            range.is_sectors_within(chunk_bytes).then(|| record.left.insert(range))?;
        }
        Some(record)
    }
}

/// The follower's record of a pass.
pub(super) struct ReceivedRecord {
    from: ReplicaId,
    /// Where the latest pass went on from. The leader names that again if it gets no acknowledgement in this one.
    resumed: Option<ResumePoint>,
    installed: ResumePoint,
    /// A slot of the layer of the last piece, or zero. The leader's record has all that is left up to that layer.
    pub layer: Index,
    /// The offset and length of each change to its blocks that the leader did not send.
    overwritten: BTreeSet<(u64, u64)>,
}

impl ReceivedRecord {
    pub fn new(from: ReplicaId, pass: u64) -> Self {
        Self {
            from,
            resumed: None,
            layer: Index(0),
            installed: ResumePoint { pass, pieces: 0 },
            overwritten: BTreeSet::new(),
        }
    }

    /// Returns how many pieces of the latest pass are now installed.
    pub fn note_installed(&mut self, layer: Index) -> u64 {
        self.layer = layer;
        self.installed.pieces += 1;
        self.installed.pieces
    }

    /// Returns false once the list is too long to send, and the record is of no more use.
    pub fn note_overwritten(&mut self, range: Range) -> bool {
        self.overwritten.insert((range.offset, range.len));
        self.overwritten.len() <= RESUME_RANGES
    }

    /// Goes on with a new pass, if the follower has all that it acknowledged up to `point`. Returns what it has overwritten.
    pub fn resume(&mut self, from: ReplicaId, point: ResumePoint, pass: u64) -> Option<Vec<Range>> {
        let is_reached = point.pass == self.installed.pass && point.pieces <= self.installed.pieces;
        (from == self.from && (is_reached || self.resumed == Some(point))).then(|| {
            (self.resumed, self.installed) = (Some(point), ResumePoint { pass, pieces: 0 });
            self.overwritten.iter().map(|&(offset, len)| Range::new(offset, len)).collect()
        })
    }
}
