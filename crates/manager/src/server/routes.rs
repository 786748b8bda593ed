//! The HTTP API. A standby answers 503, which sends its caller to the next manager on its list.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use parvol_tls::Grant;
use parvol_types::access::VolumeKey;
use parvol_types::limits::{MAX_API_REQUEST_BYTES, MAX_CONTROL_BYTES};
use parvol_types::{Epoch, NodeId, Time, VolumeId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Manager;
use super::access::{Caller, keep_out_web_pages, keep_to_roles};
use super::tenure::{Denial, Tenure, deposed};
use crate::api::{Attach, Create, Delete, Duty, Failure, Heartbeat, LONG_POLL, Owner, Release, Resize, Tag};
use crate::cluster::{Change, Cluster, Rejection, Topic};

type Answer = Result<Response, Denial>;

pub(super) fn router(manager: Arc<Manager>, on_loopback: bool) -> Router {
    Router::new()
        .route("/", get(Html(include_str!("dashboard.html"))))
        .route("/v1/ping", get(ping))
        .route("/v1/cluster", get(identity))
        .route("/v1/status", get(status))
        .route("/v1/volumes", get(list_volumes).post(create))
        .route("/v1/volumes/{name}", get(show).delete(delete))
        .route("/v1/volumes/{name}/resize", post(resize))
        .route("/v1/volumes/{name}/attach", post(attach))
        .route("/v1/layouts/{volume}", get(layout))
        .route("/v1/layouts/{volume}/grant", post(renew_grant))
        .route("/v1/layouts/{volume}/release", post(release))
        .route("/v1/nodes", get(list_nodes))
        .route("/v1/nodes/{id}", get(show_node))
        .route("/v1/nodes/{id}/duty", post(set_duty))
        .route("/v1/nodes/{id}/trust", post(trust))
        .route("/v1/nodes/{id}/orders", get(orders))
        .route("/v1/nodes/{id}/farewell", post(keep_farewell).delete(take_farewell))
        .route("/v1/heartbeats", post(heartbeat).layer(DefaultBodyLimit::max(MAX_CONTROL_BYTES)))
        .route_layer(middleware::from_fn(keep_to_roles))
        .layer(DefaultBodyLimit::max(MAX_API_REQUEST_BYTES))
        .layer(middleware::from_fn_with_state(on_loopback, keep_out_web_pages))
        .with_state(manager)
}

/// The tenure, for a request that only the active manager can serve.
struct Active(Arc<Tenure>);

impl FromRequestParts<Arc<Manager>> for Active {
    type Rejection = Denial;

    async fn from_request_parts(_: &mut Parts, manager: &Arc<Manager>) -> Result<Self, Denial> {
        manager.tenure().map(Self)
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

    async fn block<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Tenure) -> Result<T, Denial> + Send + 'static,
    ) -> Result<T, Denial> {
        let tenure = self.0.clone();
        tokio::task::spawn_blocking(move || work(&tenure)).await.map_err(|_| deposed())?
    }

    /// Makes a decision that has nothing to tell but that it was made.
    async fn decide(
        self,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection> + Send + 'static,
    ) -> Answer {
        json(self.block(|tenure| tenure.decide(decide, |_, _| Ok(()))).await?)
    }

    /// Waits until the topic's edition is not `seen`, and gives it. Whatever is read next is no older.
    async fn news(&self, topic: Topic, seen: Tag) -> Result<Option<Tag>, Denial> {
        let tenure = self.0.seat.tenure;
        if seen == Tag::default() {
            // The caller has just started, and cannot tell a deposed manager's word from the latest.
            self.block(Tenure::confirm).await?;
        }
        let mut editions = self.0.follow(topic);
        let changed = editions.wait_for(|&edition| (tenure, edition) != (seen.tenure, seen.edition));
        match tokio::time::timeout(LONG_POLL, changed).await {
            Ok(edition) => Ok(Some(Tag { tenure, edition: *edition.map_err(|_| deposed())?, revision: 0 })),
            Err(_) => Ok(None),
        }
    }
}

async fn ping(active: Active) -> Answer {
    json(active.block(Tenure::confirm).await?)
}

async fn identity(active: Active) -> Answer {
    json(active.0.seat.cluster)
}

async fn status(active: Active, State(manager): State<Arc<Manager>>) -> Answer {
    let scheme = if manager.credential.is_some() { "https" } else { "http" };
    let dashboard = format!("{scheme}://{}/", manager.address);
    let mut status = active.informed()?.0.read(|cluster, now| cluster.status(now, dashboard));
    status.problems.extend(manager.credential.as_ref().and_then(|own| manager.crowd.expiry_warning(own)));
    json(status)
}

async fn list_volumes(active: Active) -> Answer {
    json(active.informed()?.0.read(Cluster::volume_summaries))
}

async fn show(active: Active, Extension(caller): Extension<Caller>, Path(name): Path<String>) -> Answer {
    json(active.informed()?.0.read(|cluster, now| {
        caller.check_name(cluster, &name).and_then(|()| cluster.volume_view(now, &name))
    })?)
}

async fn create(active: Active, Json(request): Json<Create>) -> Answer {
    active.informed()?.decide(move |cluster, now| cluster.create(now, &request)).await
}

async fn resize(active: Active, Path(name): Path<String>, Json(request): Json<Resize>) -> Answer {
    active.informed()?.decide(move |cluster, now| cluster.resize(now, &name, request.size)).await
}

async fn delete(active: Active, Path(name): Path<String>, Query(request): Query<Delete>) -> Answer {
    active.decide(move |cluster, _| cluster.delete(&name, request.force)).await
}

async fn attach(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Json(request): Json<Attach>,
) -> Answer {
    let attach = move |tenure: &Tenure| {
        let mut attachment = tenure.decide(
            |cluster, _| caller.check_name(cluster, &name).and_then(|()| cluster.attach(&name, &request)),
            |cluster, now| cluster.attachment(now, cluster.lookup(&name)?),
        )?;
        let volume = VolumeKey { cluster: attachment.layout.cluster, volume: attachment.layout.volume };
        attachment.grant = grant(&manager, &caller, volume, attachment.epoch);
        Ok(attachment)
    };
    json(active.block(attach).await?)
}

async fn renew_grant(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(owner): Json<Owner>,
) -> Answer {
    let key = VolumeKey { cluster: active.0.seat.cluster, volume };
    caller.check_volume(key.cluster, volume)?;
    let epoch = active.0.read(|cluster, _| cluster.epoch_of(volume, &owner));
    json(epoch.and_then(|epoch| grant(&manager, &caller, key, epoch)))
}

fn grant(manager: &Manager, caller: &Caller, volume: VolumeKey, epoch: Epoch) -> Option<Grant> {
    Grant::sign(manager.credential.as_ref()?, volume, epoch, caller.certificate()?)
}

async fn release(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(request): Json<Release>,
) -> Answer {
    caller.check_volume(active.0.seat.cluster, volume)?;
    active.decide(move |cluster, _| Ok(cluster.release(volume, request.epoch))).await
}

async fn layout(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Query(seen): Query<Tag>,
) -> Answer {
    caller.check_volume(active.0.seat.cluster, volume)?;
    let exists = active.0.read(|cluster, _| cluster.has(Topic::Layout(volume)));
    let tag = if exists { active.news(Topic::Layout(volume), seen).await? } else { Some(seen) };
    let Some(tag) = tag else { return json(()) };
    json((tag, active.0.read(|cluster, now| cluster.attachment(now, volume))?))
}

async fn list_nodes(active: Active) -> Answer {
    json(active.informed()?.0.read(Cluster::node_views))
}

async fn show_node(active: Active, Path(id): Path<NodeId>) -> Answer {
    json(active.informed()?.0.read(|cluster, now| cluster.node_view(now, id))?)
}

async fn set_duty(active: Active, Path(id): Path<NodeId>, Json(duty): Json<Duty>) -> Answer {
    active.decide(move |cluster, _| cluster.set_duty(id, duty)).await
}

async fn trust(active: Active, Path(id): Path<NodeId>) -> Answer {
    active.informed()?.decide(move |cluster, now| cluster.trust(now, id)).await
}

async fn heartbeat(active: Active, Extension(caller): Extension<Caller>, body: Bytes) -> Answer {
    let Some(beat) = unpack::<Box<Heartbeat>>(&body) else { return Ok(garbled()) };
    caller.check_node(beat.report.node)?;
    match active.0.hear(beat) {
        Ok(heard) => pack(heard),
        Err(beat) => pack(active.block(move |tenure| tenure.admit(&beat)).await?),
    }
}

async fn orders(active: Active, Path(id): Path<NodeId>, Query(seen): Query<Tag>) -> Answer {
    if !active.0.read(|cluster, _| cluster.has(Topic::Orders(id))) {
        return Err(Rejection::NoSuchNode(id).into());
    }
    let tag = active.news(Topic::Orders(id), seen).await?;
    pack(tag.and_then(|tag| {
        let since = if seen.tenure == tag.tenure { seen.revision } else { 0 };
        let orders = active.0.read(|cluster, _| cluster.orders(id, since))?;
        Some((Tag { revision: orders.revision, ..tag }, orders))
    }))
}

async fn keep_farewell(active: Active, Path(id): Path<NodeId>, body: Bytes) -> Answer {
    let Some(farewell) = unpack(&body) else { return Ok(garbled()) };
    let keep = move |cluster: &Cluster, _| Ok((cluster.keep_farewell(id, farewell)?, ()));
    pack(active.block(move |tenure| tenure.edit(id, keep)).await?)
}

async fn take_farewell(active: Active, Path(id): Path<NodeId>) -> Answer {
    pack(active.block(move |tenure| tenure.edit(id, move |cluster, _| Ok(cluster.take_farewell(id)))).await?)
}

fn json(value: impl Serialize) -> Answer {
    Ok(Json(value).into_response())
}

fn pack(value: impl Serialize) -> Answer {
    Ok(postcard::to_stdvec(&value).expect("answers serialise").into_response())
}

fn unpack<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    postcard::from_bytes(body).ok()
}

fn garbled() -> Response {
    failure(StatusCode::BAD_REQUEST, "the request is garbled; run the same version of parvol everywhere")
}

pub(super) fn failure(status: StatusCode, error: impl ToString) -> Response {
    (status, Json(Failure { error: error.to_string() })).into_response()
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        use Rejection::{NoSuchNode, NoSuchVolume, VolumeGone};
        let status = match self {
            Self::Rejected(NoSuchVolume(_) | NoSuchNode(_) | VolumeGone) => StatusCode::NOT_FOUND,
            Self::Rejected(Rejection::Forbidden) => StatusCode::FORBIDDEN,
            Self::Rejected(_) => StatusCode::CONFLICT,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        failure(status, self)
    }
}
