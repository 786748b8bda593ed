//! A reader's answers that wait for a manager's word (C22).
//!
//! A leader that has done without a voter may be one of the replicas that an owner's vouch has left behind. The manager
//! stores each vouch's term before it is used, so a floor that it gives after the answer tells. So does the chunk's
//! watermark, if the leader has forgotten what an owner that has left was promised.

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::Term;
use parvol_types::limits::OWNER_QUERY_CHUNKS;

use super::call::Call;
use super::{Answered, CallId};

#[derive(Debug)]
pub(super) struct HeldRead {
    pub call: Box<Call>,
    pub term: Term,
    pub watermark_version: u8,
    pub answer: Answered,
}

#[derive(Debug, Default)]
pub(crate) struct HeldReads {
    /// Each with whether the unanswered query was made after it came.
    reads: BTreeMap<CallId, (HeldRead, bool)>,
}

impl HeldReads {
    pub(super) fn hold(&mut self, id: CallId, read: HeldRead) {
        self.reads.insert(id, (read, false));
    }

    pub(super) fn forget(&mut self, id: CallId) {
        self.reads.remove(&id);
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// The manager is about to be asked. Returns for which chunks.
    pub fn begin_query(&mut self) -> Vec<u32> {
        let mut chunks = BTreeSet::new();
        for (read, is_asked_for) in self.reads.values_mut() {
            *is_asked_for = chunks.len() < OWNER_QUERY_CHUNKS;
            chunks.extend(is_asked_for.then(|| read.call.chunk() as u32));
        }
        chunks.into_iter().collect()
    }

    /// Takes out those that the last query was made for.
    pub(super) fn end_query(&mut self) -> Vec<(CallId, HeldRead)> {
        let (asked_for, later): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.reads).into_iter().partition(|(_, it)| it.1);
        self.reads = later;
        asked_for.into_iter().map(|(id, (read, _))| (id, read)).collect()
    }
}
