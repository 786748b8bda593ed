//! The HTTP API. A standby redirects to the active manager, or answers 503 if it knows of none.
//!
//! A handler's attribute makes both its route and its part of the OpenAPI description.

mod credentials;
mod detach;
mod hosts;
mod nbd_clients;
mod node_calls;
mod nodes;
mod own_attachment;
mod plain_mounts;
mod rollbacks;
mod snapshots;
mod standbys;
mod status_routes;
mod versions;
mod volumes;
mod watermarks;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRequestParts, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use parvol_api::{CUT_OFF, ErrorCode, Failure, Ping, Rejection, WatchCursor, version_header};
use parvol_types::limits::MAX_API_REQUEST_BYTES;
use parvol_types::{ClusterId, Time};
use serde::Serialize;
use tokio::sync::MutexGuard;
use utoipa::OpenApi;
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(super) use self::detach::Detaches;
pub(super) use self::rollbacks::Rollbacks;
use super::Manager;
use super::access::{Caller, keep_out_web_pages, keep_to_roles};
use super::active_manager::{ActiveManager, Denial, deposed, lock};
use super::checksum;
use super::holders::{Holder, take_turns};
use super::json_errors::as_json;
use super::report_budget::await_room;
use super::strictness::refuse_undeclared;
use super::version::{refuse_other_versions, unknown_call};
use crate::cluster::{Change, Cluster, Topic};
use crate::metrics::{self, Page};

/// How long bulk work waits for its turn. Callers wait 3 s for an answer.
const BULK_WAIT: Duration = Duration::from_millis(1500);
/// How long a request waits for its volumes' nodes to show their stamps, before it is answered with 425.
const STAMP_WAIT: Duration = Duration::from_secs(1);

pub(super) type Answer = Result<Response, Denial>;
type Routes = OpenApiRouter<Arc<Manager>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "parvol manager",
        description = "One manager is active. The others redirect to it with 307, or answer 503 while they know of \
                       none. A cluster with credentials asks for mutual TLS, and docs/security.md says which role \
                       may call what."
    ),
    tags(
        (name = "cluster", description = "Looking at the cluster"),
        (name = "volumes", description = "What `parvol volume` does"),
        (name = "nodes", description = "What `parvol node` does"),
        (name = "credentials", description = "What `parvol tls` asks"),
        (name = "gateways", description = "What an attachment asks"),
        (name = "internal", description = "What nodes ask, in postcard. It may change with any level."),
    ),
    components(schemas(Failure, parvol_types::NodeId, parvol_types::VolumeId))
)]
struct Api;

pub(super) fn router(manager: Arc<Manager>, on_loopback: bool) -> Router {
    let own = Routes::with_openapi(Api::openapi()).routes(routes!(ping)).routes(routes!(identity));
    let parts = [
        status_routes::routes(),
        volumes::routes(),
        snapshots::routes(),
        rollbacks::routes(),
        detach::routes(),
        hosts::routes(),
        watermarks::routes(),
        plain_mounts::routes(),
        nbd_clients::routes(),
        standbys::routes(),
        nodes::routes(),
        node_calls::routes(),
        credentials::routes(),
        versions::routes(),
    ];
    let (router, mut description) = parts.into_iter().fold(own, Routes::merge).split_for_parts();
    describe_failures(&mut description);
    let paths = Arc::new(description.paths.clone());
    let description = description.to_pretty_json().expect("it serialises");
    // Each list begins with the outermost. Layers that are added one by one clone all those within them for each request.
    let around_all = (
        middleware::map_response_with_state(manager.clone(), count_and_mark),
        middleware::from_fn_with_state(Some(manager.clone()), refuse_other_versions),
        middleware::from_fn_with_state(on_loopback, keep_out_web_pages),
        middleware::from_fn(take_turns),
        DefaultBodyLimit::max(MAX_API_REQUEST_BYTES),
    );
    let around_routes = (
        middleware::from_fn(keep_to_roles),
        middleware::from_fn(await_room),
        middleware::from_fn(checksum::check_and_add),
        // The listener does this too, but the checksum must cover the final body.
        middleware::map_response(as_json),
        middleware::from_fn_with_state(paths, refuse_undeclared),
    );
    router
        .route("/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], description)))
        .route_layer(around_routes)
        .fallback(unknown_call)
        .layer(around_all)
        .with_state(manager)
}

async fn count_and_mark(State(manager): State<Arc<Manager>>, mut response: Response) -> Response {
    manager.requests.fetch_add(1, Ordering::Relaxed);
    if lock(&manager.cut_off).is_some() {
        response.headers_mut().insert(CUT_OFF, HeaderValue::from_static("true"));
    }
    response
}

/// Every operation fails in the same way.
fn describe_failures(description: &mut openapi::OpenApi) {
    let failure = ResponseBuilder::new()
        .description(
            "307: ask the active manager, at `Location`. 400: an unknown parameter, or a body where none is taken. \
             403: not for this credential. 404: no such volume, snapshot or node. 409: refused. 412: it has changed \
             since it was read. 421: this manager may have another cluster's metadata, or the caller's version does not \
             work at the cluster's level. 425: ask again shortly. \
             503: ask another manager. A request that cannot be parsed, or whose body has an unknown field, gets \
             another 4xx.",
        )
        .content("application/json", Content::new(Some(Ref::from_schema_name("Failure"))))
        .build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
}

/// The tenure, for a request that only the active manager can serve, and the caller if its share is limited.
#[derive(Clone)]
struct Active(Arc<ActiveManager>, Option<Arc<Holder>>);

impl FromRequestParts<Arc<Manager>> for Active {
    type Rejection = Denial;

    async fn from_request_parts(parts: &mut Parts, manager: &Arc<Manager>) -> Result<Self, Denial> {
        let mut active_manager = manager.active_manager();
        if let (Err(Denial::Standby { location, .. }), Some(path)) =
            (&mut active_manager, parts.uri.path_and_query())
        {
            location.push_str(path.as_str());
        }
        Ok(Self(active_manager?, parts.extensions.get().and_then(Caller::limited).cloned()))
    }
}

impl Active {
    /// For a request whose answer depends on which nodes are up.
    fn informed(self) -> Result<Self, Denial> {
        if self.0.read(Cluster::is_warming_up) {
            return Err(Denial::Unavailable("this manager is still hearing from the nodes".into()));
        }
        Ok(self)
    }

    /// For a request that old or empty metadata would answer wrongly.
    fn current(self) -> Result<Self, Denial> {
        self.0.read(Cluster::check_metadata)?;
        self.informed()
    }

    async fn block<T: Send + 'static>(
        &self,
        work: impl FnOnce(&ActiveManager) -> Result<T, Denial> + Send + 'static,
    ) -> Result<T, Denial> {
        let active_manager = self.0.clone();
        let turn = match &self.1 {
            Some(holder) => Some((holder.clone(), holder.turn_to_block().await)),
            None => None,
        };
        // The work keeps the turn even if its caller has gone.
        let work = move || (work(&active_manager), turn).0;
        tokio::task::spawn_blocking(work).await.map_err(|_| deposed())?
    }

    /// Makes a decision that has nothing to tell but that it was made.
    async fn decide(
        self,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection> + Send + 'static,
    ) -> Answer {
        json(self.block(|active_manager| active_manager.decide(decide, |_, _| Ok(()))).await?)
    }

    /// Comes before a decision that takes or deletes those of these volumes that have no owner. A manager that was resumed from
    /// an image of its memory may have forgotten one (C8).
    async fn confirm_unowned(&self, names: impl IntoIterator<Item = &str>) -> Result<(), Denial> {
        let (asked, volumes) = self.0.update(|cluster, now| {
            (now, Vec::from_iter(names.into_iter().filter_map(|name| cluster.ask_for_stamps(name))))
        });
        loop {
            let (outcome, waited) = self.0.read(|cluster, now| {
                (volumes.iter().try_for_each(|&it| cluster.check_stamps_since(now, asked, it)), now - asked)
            });
            match outcome {
                Err(Rejection::Unconfirmed) if waited < STAMP_WAIT => {
                    tokio::time::sleep(waited / 4 + Duration::from_millis(1)).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    /// A turn to take in or send all of some nodes' replicas, unless too many wait for one. A new manager is asked for
    /// that by every node at once, and routine requests would time out behind it all.
    async fn bulk_turn(&self) -> Option<MutexGuard<'_, ()>> {
        tokio::time::timeout(BULK_WAIT, self.0.bulk_work.lock()).await.ok()
    }

    /// Waits until some topic's edition is not the one seen, and gives each that is not. Whatever is read next is no older.
    async fn news(
        &self,
        topics: &[(Topic, WatchCursor)],
        wait: Duration,
    ) -> Result<Vec<Option<WatchCursor>>, Denial> {
        let manager_term = self.0.manager_lock.timeline.0;
        if topics.iter().any(|&(_, seen)| seen == WatchCursor::default()) {
            // The caller has just started, and cannot tell a deposed manager's word from the latest.
            self.block(ActiveManager::confirm).await?;
        }
        let if_new = |seen: WatchCursor, edition| {
            ((manager_term, edition) != (seen.manager_term, seen.edition)).then_some(WatchCursor {
                manager_term,
                edition,
                revision: 0,
            })
        };
        let mut followed = Vec::from_iter(topics.iter().map(|&(topic, seen)| (self.0.follow(topic), seen)));
        let mut changes = Vec::with_capacity(topics.len());
        for (editions, seen) in &mut followed {
            changes.push(Box::pin(async {
                editions.wait_for(|&it| if_new(*seen, it).is_some()).await.map(drop)
            }));
        }
        let any = poll_fn(move |context| {
            changes
                .iter_mut()
                .map(|it| it.as_mut().poll(context))
                .find(Poll::is_ready)
                .unwrap_or(Poll::Pending)
        });
        if let Ok(Err(_)) = tokio::time::timeout(wait, any).await {
            return Err(deposed());
        }
        Ok(followed.iter().map(|(editions, seen)| if_new(*seen, *editions.borrow())).collect())
    }
}

/// Succeed if this manager is active and can reach its metadata
///
/// A standby answers 503 and does not redirect, so a load balancer can use this as its health check.
#[utoipa::path(get, path = "/v1/ping", tag = "cluster", params(Ping),
    responses((status = OK, description = "Done.")))]
async fn ping(
    active: Result<Active, Denial>,
    Extension(caller): Extension<Caller>,
    Query(ping): Query<Ping>,
    headers: HeaderMap,
) -> Answer {
    let active = active.map_err(|denial| Denial::Unavailable(denial.to_string()))?;
    let program = headers.get(version_header::NAME).and_then(version_header::parse);
    if let Some((address, program)) = ping.standby.zip(program) {
        caller.check_manager()?;
        active.0.update(|cluster, now| cluster.hear_standby(now, &address, program));
    }
    json(active.block(ActiveManager::confirm).await?)
}

/// The cluster's identity
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", responses((status = OK, body = ClusterId)))]
async fn identity(active: Active) -> Answer {
    json(active.0.manager_lock.cluster)
}

pub(super) fn exposition(page: Page) -> Response {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], page.render()).into_response()
}

fn json(value: impl Serialize) -> Answer {
    Ok(Json(value).into_response())
}

pub(super) fn pack(value: impl Serialize) -> Answer {
    Ok(postcard::to_stdvec(&value).expect("answers serialise").into_response())
}

pub(super) fn garbled() -> Response {
    failure(StatusCode::BAD_REQUEST, "the request is garbled; only parvol's own roles can make this call")
}

pub(crate) fn failure(status: StatusCode, error: impl ToString) -> Response {
    (status, Json(ErrorCode::of_status(status).because(error))).into_response()
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        use Rejection::{EmptyMetadata, FirstLevel, ForeignDisk, OtherLevel, VolumeUnknown};
        let rejection = match &self {
            Self::Standby { location, .. } => {
                let redirect = failure(StatusCode::TEMPORARY_REDIRECT, &self);
                return ([(header::LOCATION, location)], redirect).into_response();
            }
            Self::Unavailable(_) => return failure(StatusCode::SERVICE_UNAVAILABLE, self),
            Self::Rejected(rejection) => rejection,
        };
        let status = match (rejection, rejection.code()) {
            (ForeignDisk(_) | EmptyMetadata(_) | VolumeUnknown | OtherLevel { .. } | FirstLevel, _) => {
                StatusCode::MISDIRECTED_REQUEST
            }
            (_, ErrorCode::NotFound) => StatusCode::NOT_FOUND,
            (_, ErrorCode::Forbidden) => StatusCode::FORBIDDEN,
            (_, ErrorCode::NotYet) => StatusCode::TOO_EARLY,
            (_, ErrorCode::Changed) => StatusCode::PRECONDITION_FAILED,
            _ => StatusCode::CONFLICT,
        };
        (status, Json(rejection.code().because(&self))).into_response()
    }
}
