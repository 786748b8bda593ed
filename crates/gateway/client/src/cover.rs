//! Cancelled writes that wait for the trims that cover them (C11).
//!
//! A trim waits for the earlier writes that it overlaps (C3), and on a full disk those wait for the
//! space that the trim would free. But no read can ever see a write that a later trim wholly covers,
//! unless it was issued between the two. So such a write is cancelled, and is acknowledged when the
//! trim has taken effect: the volume is then just as if both had. If the trim fails, so does the write.
//!
//! A short trim needs space too, and is treated as a write here. It may also cover earlier writes.

use std::collections::{BTreeMap, BTreeSet};

use crate::RequestId;
use crate::job::Job;
use crate::overlap::Access;
use crate::session::Sessions;

type Jobs = BTreeMap<RequestId, Box<Job>>;

/// One chunk's piece of a write, and the trim that covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cover {
    pub trim: RequestId,
    pub chunk: usize,
    pub write: RequestId,
}

#[derive(Debug, Default)]
pub(crate) struct Covers(BTreeSet<Cover>);

impl Covers {
    /// The trims for which a write that has stalled in `chunk` may be cancelled.
    ///
    /// From then on it waits for them, even once it has room. So they must not need room in any other chunk (C7):
    /// each cross-chunk write in their way must be covered too, and so must all that it waits for beyond the border.
    pub fn choose(
        &self,
        id: RequestId,
        chunk: usize,
        jobs: &Jobs,
        sessions: &Sessions,
    ) -> Option<Vec<Cover>> {
        let covers_of =
            |write: RequestId, chunk| match jobs[&write].needs_space() && self.is_needed(write, jobs) {
                true => jobs[&write].covers(chunk, sessions, |later, chunk| jobs[&later].can_cover(chunk)),
                false => Some(Vec::new()),
            };
        let covers = jobs[&id].covers(chunk, sessions, |later, chunk| jobs[&later].can_cover(chunk))?;
        let is_own = |other| covers.iter().any(|cover| cover.chunk == other);
        let (mut unvisited, mut visited) = (covers.clone(), BTreeSet::new());
        while let Some(Cover { trim, chunk, .. }) = unvisited.pop() {
            if !visited.insert((trim, chunk)) {
                continue;
            }
            for (across, access) in sessions.overlaps(chunk).obstacles(trim) {
                if access != Access::Exclusive || !jobs[&across].is_cross_chunk_write() {
                    continue;
                }
                unvisited.extend(covers_of(across, chunk)?);
                for beyond in jobs[&across].chunks().filter(|&it| !is_own(it) && visited.insert((across, it)))
                {
                    for (write, access) in sessions.overlaps(beyond).obstacles(across) {
                        // A freeze has no job, and no trim can cover it.
                        if access == Access::Freeze {
                            return None;
                        }
                        unvisited.extend(covers_of(write, beyond)?);
                    }
                }
            }
        }
        Some(covers)
    }

    pub fn add(&mut self, cover: Cover) {
        assert!(cover.write < cover.trim && self.0.insert(cover), "a write is cancelled once");
    }

    /// Whether the request has a caller, or one that has was cancelled for it, perhaps through other trims.
    pub fn is_needed(&self, id: RequestId, jobs: &Jobs) -> bool {
        let mut unvisited = BTreeSet::from([id]);
        // The latest comes first, so each is visited once.
        while let Some(id) = unvisited.pop_last() {
            if jobs[&id].has_caller() {
                return true;
            }
            unvisited.extend(self.of(id).map(|cover| cover.write));
        }
        false
    }

    /// Whether some write was cancelled for this trim.
    pub fn is_awaited(&self, trim: RequestId) -> bool {
        self.of(trim).next().is_some()
    }

    /// Removes a trim's covers in the chunks for which `outcome` is known, and pairs each write with it.
    pub fn take_decided<T>(
        &mut self,
        trim: RequestId,
        outcome: impl Fn(usize) -> Option<T>,
    ) -> Vec<(RequestId, T)> {
        let decided: Vec<_> =
            self.of(trim).filter_map(|&cover| Some((cover, outcome(cover.chunk)?))).collect();
        decided.iter().for_each(|(cover, _)| _ = self.0.remove(cover));
        decided.into_iter().map(|(cover, outcome)| (cover.write, outcome)).collect()
    }

    fn of(&self, trim: RequestId) -> impl Iterator<Item = &Cover> {
        let first = Cover { trim, chunk: 0, write: RequestId(0) };
        self.0.range(first..).take_while(move |cover| cover.trim == trim)
    }
}
