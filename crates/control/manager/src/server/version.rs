//! Refuses a caller that cannot work at the cluster's level, before anything changes (C20).

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parvol_api::{Rejection, checksum, version_header};
use parvol_types::version::{Levels, Program};

use super::Manager;
use super::routes::failure;

/// Versions before the header existed are known by the name of their HTTP library. They may read.
const EARLY_USER_AGENT: &[u8] = b"ureq/";

/// Names this program in every answer. A caller that names none, such as a browser or a script, is served.
/// A recovery has no `manager`.
pub(super) async fn refuse_other_versions(
    State(manager): State<Option<Arc<Manager>>>,
    request: Request,
    next: Next,
) -> Response {
    let refusal = match request.headers().get(version_header::NAME).map(version_header::parse) {
        Some(Some(caller))
            if (is_heartbeat(&request) || is_mounts_own(&request)) && caller.levels.overlaps(Levels::OWN) =>
        {
            None
        }
        Some(Some(caller)) => refusal(manager.as_deref(), caller),
        None if !is_early_change(&request) => None,
        _ => Some(no_common_level()),
    };
    let mut response = match refusal {
        Some(refusal) => failure(StatusCode::MISDIRECTED_REQUEST, refusal),
        None => next.run(request).await,
    };
    response.headers_mut().insert(version_header::NAME, version_header::own());
    response
}

/// A heartbeat names its program, and is refused for its level only once it has been read. It may first show that
/// the metadata was lost, in which case the level is not the cluster's.
fn is_heartbeat(request: &Request) -> bool {
    matches!(request.uri().path(), "/v1/heartbeats" | "/v1/batch/heartbeats")
}

/// A mount's own process is replaced only by a remount, so it outlives a raise. With these calls it hears of a takeover,
/// and gives its volume up. None gives an epoch, so no older gateway can start.
fn is_mounts_own(request: &Request) -> bool {
    let path = request.uri().path();
    let of_volume = path.strip_prefix("/v1/layouts/").map(|it| it.split_once('/').map_or("", |it| it.1));
    path == "/v1/cluster" || matches!(of_volume, Some("" | "mount" | "grant" | "handover" | "release"))
}

fn is_early_change(request: &Request) -> bool {
    let agent = request.headers().get(header::USER_AGENT);
    request.method() != Method::GET && agent.is_some_and(|it| it.as_bytes().starts_with(EARLY_USER_AGENT))
}

fn refusal(manager: Option<&Manager>, caller: Program) -> Option<String> {
    // An active manager works at the cluster's level, so the usual caller needs no look at the cluster.
    if caller.levels == Levels::OWN {
        return None;
    }
    let Some(active) = manager.and_then(|manager| manager.active_manager().ok()) else {
        return (!caller.levels.overlaps(Levels::OWN)).then(no_common_level);
    };
    let level = active.read(|cluster, _| cluster.level());
    (!caller.levels.contains(level)).then(|| Rejection::OtherLevel { level, program: caller }.to_string())
}

fn no_common_level() -> String {
    format!(
        "the manager runs parvol {}, and these versions cannot be mixed, so nothing was changed; upgrade as the \
         changelog says",
        Program::OWN.version
    )
}

/// Answers a request that matches no route. If it is intact and from parvol, its caller has a call that this version
/// lacks. A 404 would pass for damage to the path, and the caller would try again.
pub(super) async fn unknown_call(head: Parts, body: Bytes) -> Response {
    let path = head.uri.path_and_query().map_or("", |path| path.as_str());
    if !path.starts_with("/v1/")
        || head.headers.get(checksum::HEADER) != Some(&checksum::of_request(&head.method, path, &body))
    {
        return StatusCode::NOT_FOUND.into_response();
    }
    let version = Program::OWN.version;
    failure(
        StatusCode::NOT_IMPLEMENTED,
        format!(
            "the manager runs parvol {version}, which does not have this call; upgrade the managers first"
        ),
    )
}
