//! The control plane: volumes, owners, placement and repair. Nothing here is on the data path.
//!
//! [`cluster`] makes every decision, with no socket, file, clock or thread. [`metadata`] keeps what
//! it decides, in an embedded file or in etcd. [`server`] joins the two behind the HTTP API,
//! whose types and client are in [`parvol_api`]. [`monitor`] and [`metrics`]
//! show it all to people.

pub mod cluster;
pub mod metadata;
pub mod metrics;
pub mod monitor;
pub mod server;
