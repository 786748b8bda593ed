//! Standby hosts and planned moves. [`parvol_api::standby`] has the terms.

use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use parvol_api::standby::{Move, MoveProgress, StandbyAdvice, StandbyReport};
use parvol_api::{VolumeSeen, version_header};
use parvol_types::VolumeId;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, json};
use crate::server::access::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(report_standby)).routes(routes!(request_move))
}

/// Report as a standby host
#[utoipa::path(post, path = "/v1/layouts/{volume}/standby", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, body = StandbyAdvice)))]
async fn report_standby(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    headers: HeaderMap,
    Json(report): Json<StandbyReport>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let (process, program) =
        (report.process, headers.get(version_header::NAME).and_then(version_header::parse));
    json(active.0.update(|cluster, now| {
        let advice = cluster.hear_standby_host(now, volume, report);
        cluster.note_standby_program(volume, process, program);
        advice
    })?)
}

/// Move a volume and its database to a standby host
///
/// The owner stops its command and releases the volume, and the standby mounts it. Repeat the call, with the same `epoch` and
/// the answer's `to`, until the standby is serving.
#[utoipa::path(post, path = "/v1/volumes/{name}/move", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = MoveProgress)))]
async fn request_move(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<Move>,
) -> Answer {
    json(active.current()?.0.update(|cluster, now| {
        caller.check_name(cluster, &name)?;
        cluster.request_move(now, &name, seen, request.to.as_deref())
    })?)
}
