//! The order of overlapping requests in one chunk (C3).
//!
//! Every unfinished request has a claim here. What a claim needs of an earlier one that it overlaps:
//!
//! | | earlier `Read` | earlier `Change` | earlier `Exclusive` |
//! |---|---|---|---|
//! | `Read` | nothing | its end | its end |
//! | `Change` | its end | its number, to name it as a predecessor | its end |
//! | `Exclusive` | its end | its end | its end |
//!
//! A `Freeze` is like an `Exclusive`, except that it and reads need nothing of each other. A claim that
//! [yields](Overlaps::yield_to) to it counts as later.
//!
//! The claims lie in one array in order of issue, since a scan of the few dozen that are in flight
//! is a handful of cache lines. A claim that must wait remembers a single obstacle, and looks again
//! when that one moves. So no graph is kept, and any claim can be withdrawn at any time.

use std::collections::VecDeque;

use parvol_types::limits::MAX_PREDECESSORS;
use parvol_types::{Range, Seq};
use smallvec::SmallVec;

use crate::RequestId;

#[cfg(test)]
mod tests;

/// The commands that a command names in `after`.
pub(crate) type Predecessors = SmallVec<[Seq; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    /// A command that the chunk's leader can order by itself.
    Change,
    /// A `Change` that writes zeroes.
    Trim,
    /// Half of a cross-chunk write, or a command whose caller has given up on it.
    Exclusive,
    /// A snapshot's, which covers the chunk.
    Freeze,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Queued in `unchecked`, or cleared and in the caller's hands.
    Open,
    Behind(RequestId),
    Numbered(Seq),
}

#[derive(Debug)]
struct Claim {
    id: RequestId,
    range: Range,
    stage: Stage,
    access: Access,
    /// Whether some claim may be `Behind` this one.
    awaited: bool,
    /// The later freezes up to this one go first.
    yields_to: Option<RequestId>,
}

#[derive(Debug, Default)]
pub(crate) struct Overlaps {
    claims: VecDeque<Claim>,
    unchecked: VecDeque<RequestId>,
}

impl Overlaps {
    /// Adds a claim, which is later than all the others.
    pub fn add(&mut self, id: RequestId, range: Range, access: Access) {
        assert!(self.claims.back().is_none_or(|last| last.id < id));
        self.claims.push_back(Claim {
            id,
            range,
            stage: Stage::Open,
            access,
            awaited: false,
            yields_to: None,
        });
        self.unchecked.push_back(id);
    }

    /// A claim that may now go ahead. Each is returned once, unless it is handed back to `recheck`.
    pub fn next_clear(&mut self) -> Option<(RequestId, Predecessors)> {
        while let Some(id) = self.unchecked.pop_front() {
            let Some(at) = self.find(id) else { continue };
            match self.check(at) {
                Ok(after) => return Some((id, after)),
                Err(obstacle) => {
                    self.claims[obstacle].awaited = true;
                    self.claims[at].stage = Stage::Behind(self.claims[obstacle].id);
                }
            }
        }
        None
    }

    /// Hands back a claim that was clear but not used. Its predecessors may have ended since.
    pub fn recheck(&mut self, id: RequestId) {
        self.unchecked.push_back(id);
    }

    /// A clear `Change` has become a command, which later ones can name.
    pub fn numbered(&mut self, id: RequestId, seq: Seq) {
        let at = self.find(id).expect("a clear claim is held");
        self.claims[at].stage = Stage::Numbered(seq);
        self.wake(at);
    }

    /// From now on, whatever overlaps the claim waits for its end.
    pub fn make_exclusive(&mut self, id: RequestId) {
        let at = self.find(id).expect("an unfinished claim is held");
        self.claims[at].access = Access::Exclusive;
    }

    /// Lets a later freeze pass a claim that has not gone ahead. It must have yielded to any freeze between them.
    pub fn yield_to(&mut self, id: RequestId, freeze: RequestId) {
        let at = self.find(id).expect("an unfinished claim is held");
        self.claims[at].yields_to = Some(freeze);
    }

    /// Whether the request has a claim here.
    pub fn holds(&self, id: RequestId) -> bool {
        self.find(id).is_some()
    }

    /// Ends a claim: it was answered, or it is withdrawn before it could have any effect.
    pub fn remove(&mut self, id: RequestId) {
        let at = self.find(id).expect("a claim ends once");
        self.wake(at);
        self.claims.remove(at);
        if self.claims.is_empty() {
            self.unchecked.clear();
        }
    }

    /// The first later trim that covers the whole claim, unless a read or a freeze between the two overlaps the claim.
    pub fn covering_trim(&self, id: RequestId, is_trim: impl Fn(RequestId) -> bool) -> Option<RequestId> {
        let at = self.find(id).expect("an unfinished claim is held");
        let range = self.claims[at].range;
        let overlapping = self.claims.range(at + 1..).filter(|later| later.range.overlaps(range));
        overlapping
            .take_while(|later| !matches!(later.access, Access::Read | Access::Freeze))
            .find(|later| later.range.covers(range) && is_trim(later.id))
            .map(|trim| trim.id)
    }

    /// Whether a claim covers every earlier one that it overlaps, and none of those is a read.
    pub fn covers_all_before(&self, id: RequestId) -> bool {
        let at = self.find(id).expect("an unfinished claim is held");
        let range = self.claims[at].range;
        let mut overlapped = self.claims.range(..at).filter(|earlier| range.overlaps(earlier.range));
        overlapped.all(|earlier| earlier.access != Access::Read && range.covers(earlier.range))
    }

    /// The earlier claims that a claim may have to wait for, also by way of others.
    pub fn obstacles(&self, id: RequestId) -> impl Iterator<Item = (RequestId, Access)> {
        let at = self.find(id).expect("an unfinished claim is held");
        let mut span = self.claims[at].range;
        self.claims.range(..at).rev().filter_map(move |earlier| {
            if !span.overlaps(earlier.range) {
                return None;
            }
            let start = span.offset.min(earlier.range.offset);
            span = Range::new(start, span.end().max(earlier.range.end()) - start);
            Some((earlier.id, earlier.access))
        })
    }

    fn find(&self, id: RequestId) -> Option<usize> {
        self.claims.binary_search_by_key(&id, |claim| claim.id).ok()
    }

    fn wake(&mut self, at: usize) {
        if !std::mem::take(&mut self.claims[at].awaited) {
            return;
        }
        let behind = Stage::Behind(self.claims[at].id);
        let first = if self.claims[at].access == Access::Freeze { 0 } else { at };
        for claim in self.claims.range_mut(first..).filter(|claim| claim.stage == behind) {
            claim.stage = Stage::Open;
            self.unchecked.push_back(claim.id);
        }
    }

    /// The predecessors of a claim that is clear, or else the position of an obstacle. The scan runs
    /// backwards because the latest obstacle is likely to be the last to move.
    fn check(&self, at: usize) -> Result<Predecessors, usize> {
        let claim = &self.claims[at];
        if let Some(last) = claim.yields_to {
            let mut later = self.claims.range(at..).take_while(|later| later.id <= last);
            if let Some(distance) = later.position(|later| later.access == Access::Freeze) {
                return Err(at + distance);
            }
        }
        let mut named = SmallVec::<[(Seq, Range); 2]>::new();
        for (position, earlier) in self.claims.range(..at).enumerate().rev() {
            let yields = claim.access == Access::Freeze && earlier.yields_to >= Some(claim.id);
            if yields || !earlier.range.overlaps(claim.range) {
                continue;
            }
            match (claim.access, earlier.access, earlier.stage) {
                (Access::Read, Access::Read | Access::Freeze, _) | (Access::Freeze, Access::Read, _) => {}
                (Access::Change | Access::Trim, Access::Change | Access::Trim, Stage::Numbered(seq)) => {
                    // A named command that overlaps this one follows it, unless this gateway was restored and the
                    // chunk has another command under that number. Only between two trims does that do no harm.
                    if (claim.access, earlier.access) == (Access::Trim, Access::Trim)
                        && named.iter().any(|(_, range)| range.overlaps(earlier.range))
                    {
                        continue;
                    }
                    if named.len() == MAX_PREDECESSORS {
                        return Err(position);
                    }
                    named.push((seq, earlier.range));
                }
                _ => return Err(position),
            }
        }
        Ok(named.iter().rev().map(|(seq, _)| *seq).collect())
    }
}
