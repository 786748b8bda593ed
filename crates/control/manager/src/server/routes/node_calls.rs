//! What nodes ask, each alone or together with the others of its server ([`parvol_api::server_link`]).

use std::time::Duration;

use axum::Extension;
use axum::extract::{DefaultBodyLimit, Path, Query};
use parvol_api::server_link::{NewNodeSpec, NodeSpecPoll};
use parvol_api::{Heartbeat, HeartbeatReply, LONG_POLL, Location, NodeSeen, Rejection, WatchCursor};
use parvol_types::control::Inventory;
use parvol_types::limits::MAX_CONTROL_BYTES;
use parvol_types::{MetadataVersion, NodeId, TimelineId};
use utoipa_axum::routes;

use super::{Active, Answer, Routes, garbled, pack};
use crate::cluster::{Cluster, Topic};
use crate::server::access::Caller;
use crate::server::active_manager::Denial;
use crate::server::packed::Packed;

/// A request about this many replicas is [bulk work](Active::bulk_turn).
const BULK_REPLICAS: usize = 256;
/// An answer that has this many assignments takes no further node spec. The next poll gets those.
const ANSWER_ASSIGNMENTS: usize = 8192;
/// A node only hands its cursor back, so the [stamp](Cluster::stamp) of its spec travels above this bit of the edition.
const STAMP_SHIFT: u32 = 32;

pub(super) fn routes() -> Routes {
    let reports =
        Routes::new().routes(routes!(heartbeat)).routes(routes!(heartbeats)).routes(routes!(inventory));
    let reports = reports.layer(DefaultBodyLimit::max(MAX_CONTROL_BYTES));
    Routes::new().routes(routes!(node_spec)).routes(routes!(node_specs)).merge(reports)
}

/// Report as a node
#[utoipa::path(post, path = "/v1/heartbeats", tag = "internal", params(NodeSeen),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn heartbeat(
    active: Active,
    Extension(caller): Extension<Caller>,
    Query(seen): Query<NodeSeen>,
    body: Packed,
) -> Answer {
    let Some(beat) = body.unpack::<Box<Heartbeat>>() else { return Ok(garbled()) };
    caller.check_node(beat.report.node)?;
    match active.0.hear(vec![beat]).remove(0) {
        Ok(heard) => pack(heard),
        Err(beat) => {
            pack(active.block(move |active_manager| active_manager.admit(&caller, &beat, seen)).await?)
        }
    }
}

/// Report as several nodes
///
/// A heartbeat that is refused or needs a decision gets no reply, and must be sent alone.
#[utoipa::path(post, path = "/v1/batch/heartbeats", tag = "internal",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn heartbeats(active: Active, Extension(caller): Extension<Caller>, body: Packed) -> Answer {
    let Some(beats) = body.unpack_batch::<Vec<Box<Heartbeat>>>() else { return Ok(garbled()) };
    beats.iter().try_for_each(|beat| caller.check_node(beat.report.node))?;
    let mut turn = None;
    if beats.iter().map(|beat| beat.report.replicas.len()).sum::<usize>() >= BULK_REPLICAS {
        turn = active.bulk_turn().await;
        // Putting off a list of changes would only bring a complete report instead.
        if turn.is_none() && beats.iter().all(|beat| beat.since.is_none()) {
            return pack(vec![Some(HeartbeatReply::Resend); beats.len()]);
        }
    }
    let replies = active.0.hear(beats);
    drop(turn);
    pack(Vec::from_iter(replies.into_iter().map(Result::ok)))
}

/// Show a node's copies of the records, after a recovery
#[utoipa::path(post, path = "/v1/inventories", tag = "internal",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn inventory(active: Active, Extension(caller): Extension<Caller>, body: Packed) -> Answer {
    let Some((_, inventory)) = body.unpack::<(Location, Inventory)>() else { return Ok(garbled()) };
    caller.check_node(inventory.report.node)?;
    active.block(move |active_manager| active_manager.admit_inventory(&caller, &inventory)).await?;
    pack(())
}

/// Wait a few seconds for orders other than those seen
#[utoipa::path(get, path = "/v1/nodes/{id}/orders", tag = "internal", params(("id" = NodeId, Path), WatchCursor),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn node_spec(active: Active, Path(id): Path<NodeId>, Query(seen): Query<WatchCursor>) -> Answer {
    pack(await_node_specs(&active, &[(id, seen)], LONG_POLL).await?.remove(0))
}

/// Wait for new orders for any of several nodes
#[utoipa::path(post, path = "/v1/batch/orders", tag = "internal",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn node_specs(active: Active, Extension(caller): Extension<Caller>, body: Packed) -> Answer {
    let Some(NodeSpecPoll { seen, wait }) = body.unpack_batch() else { return Ok(garbled()) };
    seen.iter().try_for_each(|&(id, _)| caller.check_node(id))?;
    pack(await_node_specs(&active, &seen, wait.min(LONG_POLL)).await?)
}

async fn await_node_specs(
    active: &Active,
    nodes: &[(NodeId, WatchCursor)],
    wait: Duration,
) -> Result<Vec<NewNodeSpec>, Denial> {
    let version = |seen: WatchCursor| MetadataVersion {
        timeline: TimelineId(seen.manager_term),
        revision: seen.revision,
    };
    let topics = active.0.update(|cluster, now| {
        let topic = |&(id, seen): &(NodeId, WatchCursor)| {
            if !cluster.has(Topic::NodeSpec(id)) {
                return Err(Rejection::NoSuchNode(id));
            }
            cluster.check_stamp(now, id, version(seen), (seen.edition >> STAMP_SHIFT) as u32);
            Ok((Topic::NodeSpec(id), WatchCursor { edition: seen.edition % (1 << STAMP_SHIFT), ..seen }))
        };
        let topics = nodes.iter().map(topic).collect::<Result<Vec<_>, _>>()?;
        cluster.check_metadata(now).map(|()| topics)
    })?;
    let tags = active.news(&topics, wait).await?;
    let since = |cluster: &Cluster, seen| cluster.revision_of(version(seen));
    let _turn = match active.0.read(|cluster, _| nodes.iter().any(|it| since(cluster, it.1) == 0)) {
        true => match active.bulk_turn().await {
            None => return Ok(vec![None; nodes.len()]),
            turn => turn,
        },
        false => None,
    };
    let mut assignments = 0;
    let answer = |(&(id, seen), tag): (_, Option<WatchCursor>)| {
        let tag = tag.filter(|_| assignments < ANSWER_ASSIGNMENTS)?;
        let (node_spec, stamp) = active
            .0
            .read(|cluster, _| Some((cluster.node_spec(id, since(cluster, seen))?, cluster.stamp())))?;
        let edition = tag.edition | u64::from(stamp) << STAMP_SHIFT;
        assignments += node_spec.assignments.len();
        Some((WatchCursor { edition, revision: node_spec.version.revision, ..tag }, node_spec))
    };
    Ok(nodes.iter().zip(tags).map(answer).collect())
}
