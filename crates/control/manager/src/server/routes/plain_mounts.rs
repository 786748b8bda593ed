//! Between a mount that has no cgroup and whoever wants its volume. [`parvol_api::lease`] has the terms.

use axum::extract::{Path, Query};
use axum::{Extension, Json};
use parvol_api::lease::{ReleaseProgress, RequestRelease};
use parvol_api::{OwnerProcess, VolumeSeen};
use parvol_types::VolumeId;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, json};
use crate::server::access::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(request_release)).routes(routes!(report_mount))
}

/// Ask a mount that has no cgroup to stop its users and release the volume
///
/// Such a mount can be replaced or detached only after this has been answered with `done`, or with `silent` to a request
/// that has `host_is_off`.
#[utoipa::path(post, path = "/v1/volumes/{name}/request-release", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = ReleaseProgress)))]
async fn request_release(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<RequestRelease>,
) -> Answer {
    json(active.current()?.0.update(|cluster, now| {
        caller.check_name(cluster, &name)?;
        cluster.check_same_volume(&name, seen)?;
        cluster.request_release(now, cluster.lookup(&name)?, request)
    })?)
}

/// Report as a mount that has no cgroup
///
/// The answer is true if the mount is to stop its users and release the volume.
#[utoipa::path(post, path = "/v1/layouts/{volume}/mount", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, body = bool, content_type = "application/json")))]
async fn report_mount(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(process): Json<OwnerProcess>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    json(active.0.update(|cluster, now| cluster.hear_mount(now, volume, process)))
}
