//! The control plane: volumes, owners, placement and repair. Nothing here is on the data path.
//!
//! [`cluster`] makes every decision, with no socket, file, clock or thread. [`metadata`] keeps what
//! it decides, in an embedded file or in etcd. [`server`] joins the two behind the HTTP [`api`],
//! which nodes, gateways and the command line call through [`remote`]. [`observatory`] and [`metrics`]
//! show it all to people.

pub mod api;
mod checksum;
pub mod cluster;
mod https;
pub mod metadata;
pub mod metrics;
pub mod observatory;
pub mod remote;
pub mod reporter;
pub mod server;
