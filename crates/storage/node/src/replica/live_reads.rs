//! Reads by a client that has no epoch (C22). They are confirmed like an owner's, and never wait for an intent.

use bytes::Bytes;
use parvol_consensus::{Group, Intent};
use parvol_store::ReadId;
use parvol_types::Range;
use parvol_types::reader::LiveQuery;
use parvol_types::request::RequestError;
use parvol_wire::ResponseBody;

use super::ReplicaInfo;
use super::reads::{Started, extents_answer};
use crate::context::NodeContext;
use crate::layers::TOP;
use crate::schedule::ReadPurpose;

/// The payload of an intent that has been committed, to be laid over a read's blocks.
pub(super) struct Overlay {
    /// The parts of the payload and of the read that are the same bytes.
    in_payload: Range,
    in_read: u64,
    /// Absent once the payload is here.
    pub reading: Option<ReadId>,
    pub bytes: Bytes,
}

impl Overlay {
    fn start(context: &mut NodeContext, replica: &ReplicaInfo, intent: Intent, read: Range) -> Self {
        let (start, end) = (read.offset.max(intent.range.offset), read.end().min(intent.range.end()));
        let purpose = ReadPurpose::ClientIntent(intent.entry);
        let is_write = intent.payload_bytes() > 0;
        Self {
            in_payload: Range::new(start - intent.range.offset, end - start),
            in_read: start - read.offset,
            reading: is_write.then(|| replica.read_entry(context, intent.entry, intent.range.len, purpose)),
            bytes: if is_write { Bytes::new() } else { vec![0; (end - start) as usize].into() },
        }
    }

    pub fn on_read(&mut self, payload: &[u8]) {
        let part = &payload[self.in_payload.offset as usize..self.in_payload.end() as usize];
        (self.reading, self.bytes) = (None, Bytes::copy_from_slice(part));
    }

    pub fn lay_over(&self, blocks: &[u8]) -> Bytes {
        let (before, rest) = blocks.split_at(self.in_read as usize);
        [before, &self.bytes, &rest[self.bytes.len()..]].concat().into()
    }
}

/// The caller has checked that there is room for it, and that the blocks of a read are sound.
pub(super) fn start(
    context: &mut NodeContext,
    replica: &ReplicaInfo,
    group: &mut Group,
    query: LiveQuery,
) -> Result<(Started, Option<Overlay>), RequestError> {
    match query {
        LiveQuery::Read { range, committed } => {
            let (round, borders, intent) = group.read_live(range, committed)?;
            if intent.is_some_and(|intent| !context.store.holds(replica.chunk, intent.entry)) {
                return Err(RequestError::Busy);
            }
            let overlay = intent.map(|intent| Overlay::start(context, replica, intent, range));
            let blocks = replica.read_blocks(context, TOP, range, ReadPurpose::Reader);
            Ok(((round, ResponseBody::LiveData(Box::new(borders)), Some(blocks)), overlay))
        }
        LiveQuery::Extents(range) => {
            let (round, ..) = group.read_live(range, None)?;
            Ok(((round, extents(context, replica, group, range)?, None), None))
        }
    }
}

/// The written parts of a range. An intent may have been committed, so it counts as written.
pub(super) fn extents(
    context: &mut NodeContext,
    replica: &ReplicaInfo,
    group: &Group,
    range: Range,
) -> Result<ResponseBody, RequestError> {
    Ok(match group.chunk_state().intent.filter(|intent| intent.range.overlaps(range)) {
        Some(intent) if intent.range.offset <= range.offset => {
            ResponseBody::Extents { written: vec![range], through: range.end() }
        }
        intent => {
            let range = intent.map_or(range, |it| Range::new(range.offset, it.range.offset - range.offset));
            extents_answer(range, context.store.extents(replica.chunk, range))?
        }
    })
}
