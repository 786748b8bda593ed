//! What a client that knows of no acknowledged write brings from the managers: a new owner, or a reader (C9).

use parvol_types::request::RequestError;
use parvol_wire::{RequestBody, ResponseBody};

use super::Replica;
use super::client::Request;
use crate::context::NodeContext;

impl Replica {
    /// Whether it is a reader's request that a replica would answer wrongly if it had forgotten something. A snapshot
    /// never changes, so any replica that holds it will do. But one that lacks it may only have forgotten its freeze.
    pub(super) fn needs_latest_state(&self, ask: &RequestBody) -> bool {
        match ask {
            RequestBody::Snapshot(id, _) => {
                ask.is_readers() && self.group.chunk_state().snapshots.slot_of(*id).is_none()
            }
            _ => matches!(ask, RequestBody::Live(_)),
        }
    }

    /// What a leader answers instead, if voters run on older copies of their disks or the client has yet to find out.
    pub(super) fn check_disks(
        &self,
        context: &NodeContext,
        Request { ask, expected, .. }: &mut Request,
    ) -> Option<Result<ResponseBody, RequestError>> {
        if ask.is_readers() && !self.needs_latest_state(ask) {
            (expected.watermark, expected.disks) = (None, Vec::new());
        }
        if expected.disks.is_empty() || !self.group.is_serving() {
            return None;
        }
        let voters = self.group.counted_voters();
        expected.disks.retain(|known| voters.iter().any(|voter| voter.node == known.node));
        // A disk that has been told of a position no longer lacks it.
        if expected.disks.iter().any(|known| context.lacks_position(known))
            || context.has_two_older_copies(&self.group)
        {
            return Some(Err(RequestError::NotLeader { leader: None }));
        }
        let runs = context.runs_unknown_to_reader(&expected.disks).filter(|_| ask.is_readers())?;
        Some(Ok(ResponseBody::NewRuns(runs)))
    }
}
