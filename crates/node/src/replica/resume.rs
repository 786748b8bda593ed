//! What lets an interrupted pass of a copy go on where it was.
//!
//! A block needs no second sending if the follower has acknowledged it and it has changed on neither side
//! since. The leader knows its own changes. The follower may make some too: between two passes it applies
//! the entries that it holds, which can be older than the blocks that it was sent. So it lists them.
//!
//! Both records are only in memory, and the leader's ends with its term. An acknowledged piece may not be
//! durable yet, so after a restart of either side the copy starts again.

use std::collections::BTreeSet;

use parvol_types::limits::RESUME_RANGES;
use parvol_types::{Index, Range, ReplicaId};

use super::Replica;
use super::blocks::Blocks;

/// The leader's record of a pass, which outlives the pass if that fails.
pub(super) struct Sent {
    /// The id of the pass that was planned from scratch. Those that resume it keep the name.
    pub name: u64,
    pub to: ReplicaId,
    /// The follower's applied prefix at that time.
    pub since: Index,
    /// The blocks that the follower has not acknowledged. Once the pass has failed, also all that have
    /// changed here since it began.
    pub left: Blocks,
    /// Whether it yields to clients.
    pub is_first: bool,
}

/// The follower's record of a pass.
pub(super) struct Received {
    name: u64,
    from: ReplicaId,
    /// The offset and length of each change to its blocks that the leader did not send.
    overwritten: BTreeSet<(u64, u64)>,
}

impl Replica {
    /// An entry or a mend has changed this replica's blocks.
    pub(super) fn note_own_change(&mut self, range: Range) {
        let range = self.within_chunk(range);
        self.interrupted.iter_mut().for_each(|sent| sent.left.insert(range));
        if let Some(received) = &mut self.received {
            received.overwritten.insert((range.offset, range.len));
        }
        self.received.take_if(|received| received.overwritten.len() > RESUME_RANGES);
    }

    /// Keeps the record of a pass that has failed, given the blocks that have changed since it began.
    pub(super) fn keep_interrupted(&mut self, mut sent: Sent, changed: &Blocks) {
        sent.left.insert_all(changed);
        self.interrupted.retain(|old| old.to != sent.to && self.group.peers().any(|peer| peer == old.to));
        self.interrupted.push(sent);
    }

    /// The follower's side of a pass's beginning. Returns what it has overwritten, if it can resume.
    pub(super) fn begin_receiving(
        &mut self,
        from: ReplicaId,
        id: u64,
        resumes: Option<u64>,
    ) -> Option<Vec<Range>> {
        match self.received.as_ref().filter(|it| it.from == from && Some(it.name) == resumes) {
            // The list stays, since this answer may be lost.
            Some(received) => {
                Some(received.overwritten.iter().map(|&(offset, len)| Range::new(offset, len)).collect())
            }
            None => {
                self.received = Some(Received { name: id, from, overwritten: BTreeSet::new() });
                None
            }
        }
    }

    /// The leader's side. Returns the record to go on with, if the follower's answer allows that.
    pub(super) fn resume(
        &mut self,
        to: ReplicaId,
        since: Index,
        overwritten: Option<&[Range]>,
    ) -> Option<Sent> {
        let at = self.interrupted.iter().position(|sent| sent.to == to)?;
        let mut sent = self.interrupted.swap_remove(at);
        for &range in overwritten.filter(|_| since >= sent.since)? {
            range.is_sectors_within(self.chunk_bytes).then(|| sent.left.insert(range))?;
        }
        Some(sent)
    }
}
