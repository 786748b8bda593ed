//! Assigning a volume to a host, and taking it away again (C14).

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use parvol_api::{Detach, Host, Rejection, VolumeSeen, VolumeView};
use utoipa_axum::routes;

use super::volumes::{await_confirmation, change};
use super::{Active, Answer, Routes, detach, json};
use crate::cluster::Cluster;
use crate::server::Manager;
use crate::server::access::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(assign)).routes(routes!(unassign))
}

/// Let a host's credential attach a volume
#[utoipa::path(post, path = "/v1/volumes/{name}/assign", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn assign(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(Host { host }): Json<Host>,
) -> Answer {
    let assign = move |cluster: &Cluster, _, name: &str| {
        Ok(cluster
            .audited(cluster.assign(name, seen, &host)?, caller.did("assign", name, &format!("to {host}"))))
    };
    change(active, name, assign).await
}

/// Take a volume from a host, and fence whatever that host has attached before
///
/// It changes nothing unless the volume is assigned to that host. Without `force`, the volume must have no owner. After a
/// 425, repeat the call.
#[utoipa::path(post, path = "/v1/volumes/{name}/unassign", tag = "volumes",
    params(Detach, VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn unassign(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(request): Query<Detach>,
    Query(seen): Query<VolumeSeen>,
    Json(Host { host }): Json<Host>,
) -> Answer {
    let (deadline, active) = (detach::deadline(request), active.current()?);
    await_confirmation(&active.0, active.0.read(|cluster, _| cluster.lookup(&name))?).await;
    let (volume, by) = (name.clone(), caller.clone());
    // A release leaves the host's grant valid, so the volume is fenced even if it has no owner.
    let take = move |cluster: &Cluster, name: &str| {
        let Some(change) = cluster.unassign(name, seen, &host)? else { return Ok(Vec::new()) };
        let owner = cluster.owner(cluster.lookup(name)?).map(|(_, owner)| owner);
        if let Some(owner) = owner.filter(|it| !request.force && !detach::has_begun(it)) {
            return Err(Rejection::Owned { volume: name.into(), owner });
        }
        let changes = [vec![change], detach::begin(cluster, name)?].concat();
        Ok(cluster.audited(changes, by.did("assign", name, &format!("taken from {host}"))))
    };
    let view = active
        .block(move |it| {
            it.decide(|cluster, _| take(cluster, &volume), |cluster, now| cluster.volume_view(now, &volume))
        })
        .await?;
    if !view.summary.owner.as_deref().is_some_and(detach::has_begun) {
        return json(view);
    }
    let seen = VolumeSeen { id: Some(view.summary.id.0), epoch: Some(view.summary.epoch.number) };
    let job =
        detach::Job { active: Active(active.0.clone(), None), manager, caller, name, seen, force: false };
    detach::finish(&active, job, deadline).await
}
