//! Who is who: the authority, credentials, grants, and mutual TLS below the network seam.
//!
//! An [`Authority`] issues each party a [`Credential`] that states its [`Role`]. A manager signs a
//! [`Grant`] for each owner of a volume. A [`TlsTransport`] encrypts a process's connections, checks both,
//! and tells the code above the seam only the outcome. `docs/security.md` has the threat model.

mod authority;
mod credential;
mod files;
mod grant;
mod identity;
mod material;
mod revocation;
mod role;
mod tls_transport;

pub use authority::{Authority, Terms};
pub use credential::{Credential, RENEW_WITHIN, expiry};
pub use files::FileError;
pub use grant::Grant;
pub use identity::Identity;
pub use revocation::Revocations;
pub use role::{Role, manager_name, node_name};
pub use tls_transport::{Callers, Detached, TlsNet, TlsTransport};
