//! Who may call what (C14). A route that is not named here may be read by operators and changed by admins.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use parvol_api::{AuditEvent, Rejection, SnapshotName};
use parvol_tls::{Identity, Role};
use parvol_types::access::VolumeKey;
use parvol_types::limits::MAX_MESSAGE_BYTES;
use parvol_types::text::printable;
use parvol_types::{ClusterId, NodeId, VolumeId};
use rustls::pki_types::CertificateDer;

use super::active_manager::ActiveManager;
use super::holders::Holder;
use super::routes::failure;
use super::unix_millis;
use crate::cluster::Cluster;

/// Who made a request.
#[derive(Clone)]
pub(super) enum Caller {
    /// The manager has no credential and asks for none, so whoever reaches it may do anything.
    Anonymous,
    Holder(Arc<Holder>),
}

impl Caller {
    pub fn identity(&self) -> Option<&Identity> {
        let Self::Holder(holder) = self else { return None };
        Some(&holder.identity)
    }

    fn role(&self) -> Option<&Role> {
        self.identity().map(|identity| &identity.role)
    }

    /// The event for [`Cluster::audited`]. The kind is one lower-case word, which becomes part of a key.
    pub fn did(&self, kind: &'static str, subject: &str, detail: &str) -> AuditEvent {
        AuditEvent {
            id: 0,
            unix_millis: unix_millis(),
            by: self.identity().map_or("anonymous".into(), Identity::to_string),
            credential: self.identity().map(|identity| identity.id),
            kind: kind.into(),
            subject: printable(subject, MAX_MESSAGE_BYTES),
            detail: printable(detail, MAX_MESSAGE_BYTES),
        }
    }

    /// One event for a command about several snapshots. The first is its subject.
    pub fn did_to_group(&self, kind: &'static str, snapshots: &[SnapshotName], detail: &str) -> AuditEvent {
        let mut names = snapshots.iter().map(ToString::to_string);
        let subject = names.next().unwrap_or_default();
        self.did(
            kind,
            &subject,
            &names.fold(detail.into(), |all: String, name| format!("{all}, with {name}")),
        )
    }

    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        let Self::Holder(holder) = self else { return None };
        Some(&holder.certificate)
    }

    /// The holder, if its share of the manager is limited. An admin's is not, since it is trusted wholly.
    pub fn limited(&self) -> Option<&Arc<Holder>> {
        let Self::Holder(holder) = self else { return None };
        (holder.identity.role != Role::Admin).then_some(holder)
    }

    pub fn is_operator(&self) -> bool {
        matches!(self.role(), None | Some(Role::Viewer | Role::Admin))
    }

    pub fn check_node(&self, node: NodeId) -> Result<(), Rejection> {
        self.role().is_none_or(|role| role.may_be(node)).then_some(()).ok_or(Rejection::Forbidden)
    }

    pub fn check_manager(&self) -> Result<(), Rejection> {
        matches!(self.role(), None | Some(Role::Manager)).then_some(()).ok_or(Rejection::Forbidden)
    }

    /// Keeps a client to the volumes that its credential names, and a host to those that are assigned to it.
    pub fn check_volume(&self, manager: &ActiveManager, volume: VolumeId) -> Result<(), Rejection> {
        match self.role() {
            Some(Role::Host(host)) => manager.read(|cluster, _| cluster.check_assigned(volume, host)),
            _ => self.check_named(manager.manager_lock.cluster, volume),
        }
    }

    /// The same by name. Neither is told which other names exist.
    pub fn check_name(&self, cluster: &Cluster, name: &str) -> Result<(), Rejection> {
        match (self.role(), cluster.lookup(name)) {
            (Some(Role::Client(_) | Role::Reader(_)), Err(_)) => Err(Rejection::Forbidden),
            (Some(Role::Host(host)), Err(_)) => Err(Rejection::NotAssigned(host.clone())),
            (Some(Role::Host(host)), Ok(volume)) => cluster.check_assigned(volume, host),
            (_, volume) => self.check_named(cluster.id(), volume?),
        }
    }

    fn check_named(&self, cluster: ClusterId, volume: VolumeId) -> Result<(), Rejection> {
        match self.role() {
            Some(role @ (Role::Client(_) | Role::Reader(_)))
                if !role.may_read(VolumeKey { cluster, volume }) =>
            {
                Err(Rejection::Forbidden)
            }
            _ => Ok(()),
        }
    }
}

/// Checks the caller's role before any body is read. Handlers check which volume a client means.
pub(super) async fn keep_to_roles(
    Extension(caller): Extension<Caller>,
    route: MatchedPath,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Response {
    let node = parameters.iter().next().and_then(|(_, id)| id.parse().ok()).map(NodeId);
    // Its connection is closed only at the listener's next look.
    let is_revoked = matches!(&caller, Caller::Holder(holder) if holder.is_revoked());
    if is_revoked || caller.role().is_some_and(|role| !allows(role, request.method(), route.as_str(), node)) {
        return failure(StatusCode::FORBIDDEN, Rejection::Forbidden);
    }
    next.run(request).await
}

fn allows(role: &Role, method: &Method, route: &str, node: Option<NodeId>) -> bool {
    match (route, role) {
        ("/v1/ping" | "/v1/cluster", _) => true,
        ("/v1/heartbeats" | "/v1/inventories" | "/v1/batch/heartbeats" | "/v1/batch/orders", role) => {
            matches!(role, Role::Node(_))
        }
        ("/v1/nodes/{id}/orders" | "/v1/nodes/{id}/owner-questions" | "/v1/nodes/{id}/handover", role) => {
            node.is_some_and(|node| role.may_be(node))
        }
        (_, Role::Admin) => true,
        ("/v1/layouts/{volume}/read-grant", Role::Host(_)) => false,
        ("/v1/volumes/{name}/snapshots/{snapshot}/backup", Role::Client(_) | Role::Reader(_)) => true,
        (
            "/v1/layouts/{volume}/read-grant" | "/v1/layouts/{volume}/reader" | "/v1/layouts/{volume}/floors",
            Role::Reader(_),
        ) => true,
        (
            "/v1/volumes/{name}"
            | "/v1/volumes/{name}/snapshots"
            | "/v1/volumes/{name}/snapshots/{snapshot}"
            | "/v1/layouts/{volume}",
            Role::Reader(_),
        ) => method == Method::GET,
        (_, Role::Reader(_)) => false,
        ("/v1/volumes/{name}/attach" | "/v1/volumes/{name}/identity", Role::Client(_) | Role::Host(_)) => {
            true
        }
        (
            "/v1/volumes/{name}/detach" | "/v1/volumes/{name}/request-release",
            Role::Client(_) | Role::Host(_),
        ) => true,
        ("/v1/volumes/{name}/snapshots" | "/v1/volumes/{name}/move", Role::Client(_)) => true,
        ("/v1/snapshots", Role::Client(_)) => method == Method::POST,
        ("/v1/volumes/{name}/snapshots/{snapshot}", Role::Client(_)) => method == Method::GET,
        ("/v1/volumes/{name}/identity", _) => false,
        (_, Role::Client(_) | Role::Host(_)) if route.starts_with("/v1/layouts/{volume}") => true,
        ("/v1/volumes/{name}", Role::Client(_) | Role::Host(_)) | (_, Role::Viewer | Role::Node(_)) => {
            method == Method::GET
        }
        (_, Role::Client(_) | Role::Host(_) | Role::Manager) => false,
    }
}

/// A foreign web page gives itself away by its origin, or by a name of its own that resolves to loopback.
/// Nor may one show ours in a frame, or load an answer as a script.
pub(super) async fn keep_out_web_pages(
    State(on_loopback): State<bool>,
    request: Request,
    next: Next,
) -> Response {
    let headers = request.headers();
    let field = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let host = field(header::HOST).unwrap_or_default();
    let is_local = |host: Authority| {
        host.host() == "localhost" || host.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    let rebound = on_loopback && !host.parse().is_ok_and(is_local);
    if rebound || field(header::ORIGIN).is_some_and(|origin| origin.split("://").nth(1) != Some(host)) {
        return failure(
            StatusCode::FORBIDDEN,
            "other sites may not use this manager; call it by its IP address",
        );
    }
    let mut response = next.run(request).await;
    for (name, value) in [
        ("x-frame-options", "DENY"),
        ("x-content-type-options", "nosniff"),
        ("cross-origin-resource-policy", "same-origin"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
