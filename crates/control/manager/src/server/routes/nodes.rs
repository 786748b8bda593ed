//! Nodes, for operators.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use parvol_api::{
    AdminState, AuditEvent, ForgetManager, HEARTBEAT, Maintenance, NodeSeen, NodeView, Rejection, Reserve,
    StopCheck,
};
use parvol_types::{NodeId, Time};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, failure, json};
use crate::cluster::{Change, Cluster};
use crate::server::Manager;
use crate::server::access::Caller;
use crate::server::active_manager::ActiveManager;

/// How long `ok-to-stop` waits for a node to report. One that has not by then does not count.
pub(super) const FRESH_REPORTS: Duration = HEARTBEAT.saturating_mul(2);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_nodes))
        .routes(routes!(show_node))
        .routes(routes!(ok_to_stop))
        .routes(routes!(set_admin_state))
        .routes(routes!(set_maintenance))
        .routes(routes!(forget_manager))
        .routes(routes!(set_reserve))
        .routes(routes!(trust))
        .routes(routes!(trust_new_disk))
        .routes(routes!(accept_loss))
        .routes(routes!(discard_lost_writes))
}

/// Every node that has not been removed
#[utoipa::path(get, path = "/v1/nodes", tag = "nodes", responses((status = OK, body = Vec<NodeView>)))]
async fn list_nodes(active: Active) -> Answer {
    json(active.informed()?.0.read(Cluster::node_views))
}

/// One node, removed or not
#[utoipa::path(get, path = "/v1/nodes/{id}", tag = "nodes", params(("id" = NodeId, Path)),
    responses((status = OK, body = NodeView)))]
async fn show_node(active: Active, Path(id): Path<NodeId>) -> Answer {
    json(active.informed()?.0.read(|cluster, now| cluster.node_view(now, id))?)
}

#[derive(Deserialize, IntoParams)]
struct Stopping {
    /// Their ids, with commas between them.
    nodes: String,
}

/// Whether these nodes can be stopped together without stalling a chunk, and their hosts without stopping the managers
///
/// It goes by reports that come after the request, so the answer takes a second or two.
#[utoipa::path(get, path = "/v1/ok-to-stop", tag = "nodes", params(Stopping),
    responses((status = OK, body = StopCheck)))]
async fn ok_to_stop(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Query(stopping): Query<Stopping>,
) -> Answer {
    let ids = stopping.nodes.split(',').map(|id| id.parse().map(NodeId));
    let Ok(ids) = ids.collect::<Result<BTreeSet<_>, _>>() else {
        return Ok(failure(
            StatusCode::BAD_REQUEST,
            "`nodes` must be ids with commas between them, such as 3,4",
        ));
    };
    let active = active.current()?;
    let asked = active.0.read(|_, now| now);
    while active.0.read(|cluster, now| {
        now - asked < FRESH_REPORTS
            && !(cluster.has_heard_around(now, asked, &ids) && cluster.has_heard_managers(now, asked))
    }) {
        tokio::time::sleep(HEARTBEAT / 20).await;
    }
    let check = move |active_manager: &ActiveManager| {
        let check = active_manager.read(|cluster, now| cluster.check_stop(now, asked, &ids))?;
        let etcd = manager.store.probe_members();
        active_manager.update(|cluster, _| cluster.hear_etcd(etcd));
        // Names are looked up while the cluster is not locked.
        let addresses = active_manager.read(|cluster, _| cluster.control_addresses());
        let found =
            addresses.into_iter().map(|it| (it.clone(), parvol_api::names::host_and_ips(&it))).collect();
        let control_plane =
            active_manager.read(|cluster, _| cluster.check_control_plane(asked, &ids, &found));
        Ok(StopCheck { ok: check.ok && control_plane.is_none(), control_plane, ..check })
    };
    json(active.block(check).await?)
}

/// Begin, prolong or end a node's maintenance
///
/// Meanwhile it hands over what it leads, and is not rebuilt elsewhere while it is down.
#[utoipa::path(post, path = "/v1/nodes/{id}/maintenance", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn set_maintenance(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
    Json(request): Json<Maintenance>,
) -> Answer {
    let length = Duration::from_secs(request.seconds);
    let event = caller.did(
        "maintenance",
        &format!("node {id}"),
        &format!("for {}", humantime::format_duration(length)),
    );
    command(active, id, seen, event, move |cluster, now| cluster.set_maintenance(now, id, length)).await
}

/// Stop missing a manager that has been retired
#[utoipa::path(post, path = "/v1/managers/forget", tag = "cluster", responses((status = OK, description = "Done.")))]
async fn forget_manager(active: Active, Json(ForgetManager { address }): Json<ForgetManager>) -> Answer {
    let forget = move |active_manager: &ActiveManager| {
        active_manager.decide(
            |cluster, now| cluster.forget_manager(now, &address),
            |cluster, _| {
                cluster.drop_standby(&address);
                Ok(())
            },
        )
    };
    json(active.block(forget).await?)
}

/// Drain a node, remove it, or put it back to work
#[utoipa::path(post, path = "/v1/nodes/{id}/duty", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn set_admin_state(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
    Json(admin_state): Json<AdminState>,
) -> Answer {
    let kind = match admin_state {
        AdminState::Serve => "resume",
        AdminState::Drain => "drain",
        AdminState::Leave => "remove",
    };
    let event = caller.did(kind, &format!("node {id}"), "");
    command(active, id, seen, event, move |cluster, _| cluster.set_admin_state(id, admin_state)).await
}

async fn command(
    active: Active,
    id: NodeId,
    seen: NodeSeen,
    event: AuditEvent,
    decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection> + Send + 'static,
) -> Answer {
    let command = move |cluster: &Cluster, now| {
        Ok(cluster.audited(cluster.command_node(id, seen, decide(cluster, now)?)?, event))
    };
    active.decide(command).await
}

/// A [`command`] that trusts a disk. Once it is known not to be refused, the periods that it will start are stored first.
async fn trust_command(
    active: Active,
    (id, seen): (NodeId, NodeSeen),
    event: AuditEvent,
    trust: fn(&Cluster, Time, NodeId) -> Result<Vec<Change>, Rejection>,
) -> Answer {
    let active = active.informed()?;
    let reserve = move |cluster: &Cluster, now| {
        let is_repeat = cluster.command_node(id, seen, trust(cluster, now, id)?)?.is_empty();
        Ok(if is_repeat { Vec::new() } else { cluster.reserve_periods(now, id) })
    };
    while !active.0.read(reserve)?.is_empty() {
        active.block(move |manager| manager.decide(reserve, |_, _| Ok(()))).await?;
    }
    command(active, id, seen, event, move |cluster, now| trust(cluster, now, id)).await
}

/// Release a node's reserve to clients' writes, or hold it again
///
/// A node that is under 85% full holds its reserve whatever is asked.
#[utoipa::path(post, path = "/v1/nodes/{id}/reserve", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn set_reserve(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
    Json(reserve): Json<Reserve>,
) -> Answer {
    let event = caller.did(
        "reserve",
        &format!("node {id}"),
        if reserve == Reserve::Held { "hold" } else { "release" },
    );
    command(active.informed()?, id, seen, event, move |cluster, now| cluster.set_reserve(now, id, reserve))
        .await
}

/// Vouch that a node's disk has forgotten nothing
///
/// Vouching for a disk that is in fact old can lose acknowledged writes.
#[utoipa::path(post, path = "/v1/nodes/{id}/trust", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn trust(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
) -> Answer {
    let event = caller.did("trust", &format!("node {id}"), "");
    trust_command(active, (id, seen), event, Cluster::trust).await
}

/// Vouch for a node's disk, and that the disk which it replaces has not served since
///
/// If the old disk has served, its writes are lost.
#[utoipa::path(post, path = "/v1/nodes/{id}/trust-new-disk", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn trust_new_disk(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
) -> Answer {
    let event = caller.did("trust", &format!("node {id}"), "new disk");
    trust_command(active, (id, seen), event, Cluster::trust_new_disk).await
}

/// Vouch for a node's disk, although it has dropped data that it may have acknowledged
///
/// Such writes are lost.
#[utoipa::path(post, path = "/v1/nodes/{id}/accept-loss", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn accept_loss(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
) -> Answer {
    let event = caller.did("trust", &format!("node {id}"), "accepting a loss");
    let give_up = move |cluster: &Cluster, now| {
        cluster.command_node(id, seen, cluster.accept_loss(now, id)?)?;
        cluster.give_up_watermarks(now, id)
    };
    while !active.clone().informed()?.0.read(give_up)?.is_empty() {
        active.clone().decide(give_up).await?;
    }
    trust_command(active, (id, seen), event, Cluster::accept_loss).await
}

/// Let a node give up the writes that its chunks have lost
///
/// It may have their last copy.
#[utoipa::path(post, path = "/v1/nodes/{id}/discard-lost-writes", tag = "nodes", params(("id" = NodeId, Path), NodeSeen),
    responses((status = OK, description = "Done.")))]
async fn discard_lost_writes(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(id): Path<NodeId>,
    Query(seen): Query<NodeSeen>,
) -> Answer {
    let event = caller.did("discard", &format!("node {id}"), "lost writes");
    command(active.informed()?, id, seen, event, move |cluster, now| cluster.discard_lost_writes(now, id))
        .await
}
