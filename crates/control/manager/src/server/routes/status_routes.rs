//! Looking at the cluster: its status, the dashboard, and metrics.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use parvol_api::{AuditEvent, AuditQuery, Health, Overview, Status};
use parvol_tls::RENEW_WITHIN;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, exposition, json};
use crate::cluster::Cluster;
use crate::metrics::{ClusterFigures, ManagerFigures, Page};
use crate::server::Manager;
use crate::server::active_manager::{ActiveManager, Denial, lock};

/// The dashboard loads nothing from elsewhere, and no name of a host or an owner can become a script.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'";

const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/style.css", "text/css", include_str!("../dashboard/style.css")),
    ("/main.js", "text/javascript", include_str!("../dashboard/main.js")),
    ("/nodes.js", "text/javascript", include_str!("../dashboard/nodes.js")),
    ("/plot.js", "text/javascript", include_str!("../dashboard/plot.js")),
    ("/parts.js", "text/javascript", include_str!("../dashboard/parts.js")),
];

pub(super) fn routes() -> Routes {
    let routes = Routes::new()
        .routes(routes!(status))
        .routes(routes!(overview))
        .routes(routes!(events))
        .routes(routes!(metrics));
    FILES.into_iter().fold(routes, |routes, (path, kind, text)| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        let serve = async move |active: Result<Active, Denial>| match active {
            Err(standby @ Denial::Standby { .. }) => standby.into_response(),
            _ => (headers, text).into_response(),
        };
        routes.route(path, get(serve))
    })
}

/// What is wrong, what is being done about it, and how long that will take
#[utoipa::path(get, path = "/v1/status", tag = "cluster", responses((status = OK, body = Status)))]
async fn status(active: Active, State(manager): State<Arc<Manager>>) -> Answer {
    json(active.informed()?.block(move |active_manager| Ok(describe(&manager, active_manager))).await?)
}

/// The status, every node and volume with its rates, a few minutes of history, and recent events
#[utoipa::path(get, path = "/v1/overview", tag = "cluster", responses((status = OK, body = Overview)))]
async fn overview(active: Active, State(manager): State<Arc<Manager>>) -> Answer {
    let make = move |active_manager: &ActiveManager| {
        let overview = active_manager.watch.overview.get_or_make(|| {
            let status = describe(&manager, active_manager);
            let (nodes, volumes) =
                (active_manager.read(Cluster::node_views), active_manager.read(Cluster::volume_summaries));
            let overview = lock(&active_manager.watch.monitor).overview(status, nodes, volumes);
            serde_json::to_vec(&overview).expect("answers serialise").into()
        });
        Ok(([(header::CONTENT_TYPE, "application/json")], overview).into_response())
    };
    active.informed()?.block(make).await
}

/// The audit log: who changed what, the oldest first
#[utoipa::path(get, path = "/v1/events", tag = "cluster", params(AuditQuery),
    responses((status = OK, body = Vec<AuditEvent>)))]
async fn events(active: Active, Query(query): Query<AuditQuery>) -> Answer {
    let list = move |active_manager: &ActiveManager| {
        // A manager that has been deposed would leave out its successor's.
        active_manager.confirm()?;
        Ok(active_manager.read(|cluster, _| cluster.events(&query)))
    };
    json(active.current()?.block(list).await?)
}

#[derive(Deserialize, IntoParams)]
struct Scope {
    /// False leaves out the nodes' and gateways' series, for when those are scraped at their own ports.
    relay: Option<bool>,
}

/// Metrics for Prometheus: the cluster's, and those that nodes and gateways last reported
///
/// A standby answers too, and says only that it is not active and when its credentials expire.
#[utoipa::path(get, path = "/metrics", tag = "cluster", params(Scope),
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
async fn metrics(
    active: Result<Active, Denial>,
    State(manager): State<Arc<Manager>>,
    Query(scope): Query<Scope>,
) -> Answer {
    let first_expiry = manager.expiries().first().and_then(|(at, _)| at.duration_since(UNIX_EPOCH).ok());
    let figures = ManagerFigures {
        is_active: active.is_ok(),
        is_cut_off: active.is_ok() && lock(&manager.cut_off).is_some(),
        requests: manager.requests.load(std::sync::atomic::Ordering::Relaxed),
        first_expiry: first_expiry.map(|at| at.as_secs()),
    };
    let mut page = Page { manager: Some(figures), ..Page::default() };
    let Ok(active) = active.and_then(Active::informed) else { return Ok(exposition(page)) };
    let measure = move |active_manager: &ActiveManager| {
        let (nodes, volumes) =
            (active_manager.read(Cluster::node_views), active_manager.read(Cluster::volume_summaries));
        page.cluster = Some(ClusterFigures {
            status: describe(&manager, active_manager),
            nodes: nodes.into_iter().map(|node| (node.id.to_string(), node)).collect(),
            volumes: volumes.into_iter().map(|volume| (volume.name.clone(), volume)).collect(),
            decisions: lock(&active_manager.watch.decisions).clone(),
        });
        if scope.relay != Some(false) {
            page.nodes = active_manager.read(Cluster::node_figures);
            let monitor = lock(&active_manager.watch.monitor);
            page.gateways = monitor.gateway_meters().map(|(name, it)| (name.into(), it)).collect();
        }
        Ok(exposition(page))
    };
    active.block(measure).await
}

fn describe(manager: &Manager, active_manager: &ActiveManager) -> Status {
    let dashboard = manager.origin(&manager.address) + "/";
    let (now, backlog, mut status) =
        active_manager.read(|cluster, now| (now, cluster.backlog(now), cluster.status(now, dashboard)));
    lock(&active_manager.watch.monitor).annotate(now, backlog, &mut status);
    if let Some(problem) = lock(&manager.cut_off).clone() {
        status.health = status.health.max(Health::Degraded);
        status.problems.insert(0, problem);
    }
    status.problems.extend(expiry_warning(manager));
    status.problems.extend(manager.store.problem());
    status
}

fn expiry_warning(manager: &Manager) -> Option<String> {
    let mut expiring = manager.expiries();
    expiring.retain(|(at, _)| *at < SystemTime::now() + RENEW_WITHIN);
    let (at, holder) = expiring.first()?;
    Some(format!(
        "{} of the credentials in use must be renewed with `parvol tls issue`, first that of {holder} by {}.",
        expiring.len(),
        humantime::format_rfc3339_seconds(*at)
    ))
}
