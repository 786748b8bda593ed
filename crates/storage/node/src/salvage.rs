//! Answers `volume salvage` from one replica's own data. It never touches the replica, which may be stopped.

use bytes::Bytes;
use parvol_consensus::Overlay;
use parvol_store::Damage;
use parvol_types::Range;
use parvol_types::limits::{CLIENT_UNSENT_BYTES, MAX_EXTENTS, MAX_REQUEST_BYTES, NODE_HELD_BYTES};
use parvol_types::request::RequestError;
use parvol_types::salvage::{MAX_PATCHES, Patch, SalvageRequest, SalvageView};
use parvol_wire::{Payload, ResponseBody};

use crate::context::{NodeContext, Turn};
use crate::replica::{Client, Replica, extents_answer};
use crate::schedule::ReadPurpose;

/// A node that has no such replica, or has it with another etag, calls the request invalid.
pub(crate) fn on_request(
    turn: &mut Turn,
    replica: Option<&Replica>,
    client: Client,
    view: SalvageView,
    ask: SalvageRequest,
) {
    let started =
        replica.ok_or(RequestError::Invalid).and_then(|it| start(turn.context, it, client, view, ask));
    if let Some(answer) = started.transpose() {
        client.answer(turn, answer);
    }
}

/// Gives the answer, unless it waits for the disk.
fn start(
    context: &mut NodeContext,
    replica: &Replica,
    client: Client,
    view: SalvageView,
    ask: SalvageRequest,
) -> Result<Option<ResponseBody>, RequestError> {
    let (info, continuity) = (replica.info(), &context.peers.continuity);
    // Replicas are reopened only when no read is in flight.
    if context.scheduler.memory.bytes() >= NODE_HELD_BYTES / 2
        || continuity.is_isolated() && continuity.can_rejoin()
    {
        return Err(RequestError::Busy);
    }
    let (holdings, Overlay { layer, patches }) = replica.group().holdings(view);
    let layer = layer.unwrap_or(crate::layers::TOP);
    match ask {
        SalvageRequest::Holdings => return Ok(Some(ResponseBody::Holdings(Box::new(holdings)))),
        SalvageRequest::Patches(etag, _)
        | SalvageRequest::Extents(etag, _)
        | SalvageRequest::Blocks(etag, _)
        | SalvageRequest::Payload(etag, _)
            if etag != holdings.etag =>
        {
            return Err(RequestError::Invalid);
        }
        SalvageRequest::Patches(_, after) => {
            let later = patches.into_iter().filter(|patch| patch.index > after);
            return Ok(Some(ResponseBody::Patches(later.take(MAX_PATCHES).collect())));
        }
        SalvageRequest::Extents(_, range) if range.is_sectors_within(info.chunk_bytes) => {
            let view = info.view(&context.store, layer);
            return extents_answer(range, context.store.extents(view, range)).map(Some);
        }
        SalvageRequest::Blocks(_, range)
            if range.len <= MAX_REQUEST_BYTES && range.is_sectors_within(info.chunk_bytes) =>
        {
            info.read_blocks(context, layer, range, ReadPurpose::Salvage(client));
        }
        SalvageRequest::Payload(_, Patch { payload: Some(entry), range, .. }) => {
            let held =
                replica.group().payload_bytes_of(entry).filter(|_| context.store.holds(info.chunk, entry));
            let Some(bytes) = held else {
                return Ok(Some(ResponseBody::Damaged(vec![Range::new(0, range.len)])));
            };
            info.read_entry(context, entry, bytes, ReadPurpose::Salvage(client));
        }
        _ => return Err(RequestError::Invalid),
    }
    Ok(None)
}

pub(crate) fn on_read(turn: &mut Turn, client: Client, result: Result<Bytes, Damage>) {
    match result {
        _ if turn.net.unsent_bytes(client.conn) as u64 > CLIENT_UNSENT_BYTES => {
            client.answer(turn, Err(RequestError::Busy))
        }
        Ok(bytes) => {
            let response = client.response(Ok(ResponseBody::Data));
            parvol_wire::send_with(turn.net, client.conn, &response, &Payload::new(bytes));
        }
        Err(Damage(mut ranges)) => {
            ranges.truncate(MAX_EXTENTS);
            client.answer(turn, Ok(ResponseBody::Damaged(ranges)));
        }
    }
}
