//! Listing and revoking credentials.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use parvol_api::{CredentialState, CredentialView, HEARTBEAT, Rejection, Revoke, Revoked};
use parvol_tls::Identity;
use parvol_types::access::CredentialId;
use parvol_types::limits::MAX_NAME_BYTES;
use parvol_types::text::printable;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, json};
use crate::server::access::Caller;
use crate::server::active_manager::ActiveManager;
use crate::server::{Manager, unix_millis};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(list_credentials)).routes(routes!(revoke))
}

/// The credentials that are in use at this manager, and those that are revoked
#[utoipa::path(get, path = "/v1/credentials", tag = "credentials",
    responses((status = OK, body = Vec<CredentialView>)))]
async fn list_credentials(active: Active, State(manager): State<Arc<Manager>>) -> Answer {
    json(Vec::from_iter(known(&manager, &active.current()?).into_values()))
}

fn known(manager: &Manager, active: &Active) -> BTreeMap<CredentialId, CredentialView> {
    let own = manager.credential().and_then(|own| Identity::of(own.certificate()));
    let in_use = manager.holders.in_use().into_iter().chain(own);
    let revoked = active.0.read(|cluster, _| cluster.revocations().credentials().to_vec());
    let all = in_use.map(|identity| CredentialView::new(&identity, CredentialState::InUse)).chain(revoked);
    all.map(|credential| (credential.id, credential)).collect()
}

/// Revoke a credential for good, and close its connections
///
/// The answer waits up to two seconds for the nodes to store that.
#[utoipa::path(post, path = "/v1/credentials/{id}/revoke", tag = "credentials", params(("id" = String, Path)),
    responses((status = OK, body = Revoked)))]
async fn revoke(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<CredentialId>,
    Json(request): Json<Revoke>,
) -> Answer {
    let active = active.current()?;
    if manager.credential().ok_or(Rejection::NoCredentials)?.id() == Some(id) {
        return Err(Rejection::RevokesManager.into());
    } else if caller.identity().is_some_and(|identity| identity.id == id) {
        return Err(Rejection::RevokesItself.into());
    }
    let Revoke { holder, expires_unix_seconds } = request;
    let state = CredentialState::Revoked;
    let described = CredentialView { id, holder, expires_unix_seconds, state };
    let credential = known(&manager, &active).remove(&id).unwrap_or(described);
    let holder = credential.holder.as_deref().map(|holder| printable(holder, MAX_NAME_BYTES));
    let event = caller.did("revoke", &id.to_string(), holder.as_deref().unwrap_or_default());
    let credential = CredentialView { holder, state, ..credential };
    let stored = credential.clone();
    let revoke = move |active_manager: &ActiveManager| {
        active_manager.decide(
            |cluster, _| Ok(cluster.audited(cluster.revoke(stored, unix_millis() / 1000)?, event)),
            |cluster, _| {
                manager.refuse(cluster.revocations());
                Ok(())
            },
        )
    };
    active.block(revoke).await?;
    let deadline = Instant::now() + 2 * HEARTBEAT;
    loop {
        let pending_nodes = active.0.read(|cluster, _| cluster.nodes_without_revocations());
        if pending_nodes.is_empty() || Instant::now() >= deadline {
            return json(Revoked { credential, pending_nodes });
        }
        tokio::time::sleep(HEARTBEAT / 20).await;
    }
}
