//! Who runs which version, and raising the cluster's level.

use std::time::Instant;

use axum::{Extension, Json};
use parvol_api::{HEARTBEAT, Upgrade, Versions};
use parvol_types::Time;
use utoipa_axum::routes;

use super::nodes::FRESH_REPORTS;
use super::{Active, Answer, Routes, json};
use crate::cluster::Cluster;
use crate::server::access::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(versions)).routes(routes!(upgrade))
}

/// The cluster's level, and the version of every manager, node, gateway and reader
#[utoipa::path(get, path = "/v1/versions", tag = "cluster", responses((status = OK, body = Versions)))]
async fn versions(active: Active) -> Answer {
    json(active.current()?.0.read(Cluster::versions))
}

/// Raise the cluster's level, after which no machine can go back to the version before
///
/// It is refused while any member cannot work at that level. The answer waits up to two seconds for the nodes to
/// store it.
#[utoipa::path(post, path = "/v1/upgrade", tag = "cluster", responses((status = OK, body = Versions)))]
async fn upgrade(
    active: Active,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Upgrade>,
) -> Answer {
    let active = active.informed()?;
    let asked = active.0.read(|_, now| now);
    let awaits_reports = |cluster: &Cluster, now: Time| {
        now - asked < FRESH_REPORTS && cluster.check_versions_are_fresh(now, asked).is_err()
    };
    while active.0.read(awaits_reports) {
        tokio::time::sleep(HEARTBEAT / 20).await;
    }
    let raise = move |cluster: &Cluster, now| {
        let changes = cluster.upgrade(now, request.level)?;
        if !changes.is_empty() {
            cluster.check_versions_are_fresh(now, asked)?;
        }
        let detail = format!("from level {} to {}", cluster.level(), request.level);
        Ok(cluster.audited(changes, caller.did("upgrade", "cluster", &detail)))
    };
    active.clone().decide(raise).await?;
    let deadline = Instant::now() + 2 * HEARTBEAT;
    while Instant::now() < deadline && !active.0.read(|cluster, _| cluster.nodes_without_level().is_empty()) {
        tokio::time::sleep(HEARTBEAT / 20).await;
    }
    json(active.0.read(Cluster::versions))
}
