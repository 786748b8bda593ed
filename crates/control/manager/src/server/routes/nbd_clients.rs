//! The lists of a volume's NBD clients. [`parvol_api::nbd_clients`] has the terms.

use axum::extract::Path;
use axum::{Extension, Json};
use parvol_api::nbd_clients::{ClientList, StoreClients};
use parvol_types::VolumeId;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, json};
use crate::server::access::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(client_lists, store_clients))
}

/// The NBD clients that the volume's gateways have served and replaced, by port
#[utoipa::path(get, path = "/v1/layouts/{volume}/clients", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, body = Vec<ClientList>)))]
async fn client_lists(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    json(
        active
            .block(move |it| it.decide(|_, _| Ok(Vec::new()), |cluster, _| cluster.client_lists(volume)))
            .await?,
    )
}

/// Store one port's list, as the volume's owner
#[utoipa::path(post, path = "/v1/layouts/{volume}/clients", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, description = "Done.")))]
async fn store_clients(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(request): Json<StoreClients>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    active.decide(move |cluster, _| cluster.store_clients(volume, &request)).await
}
