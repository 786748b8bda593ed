//! The control plane: volumes, owners, placement and repair. Nothing here is on the data path.
//!
//! [`cluster`] makes every decision, with no socket, file, clock or thread. [`metadata`] keeps what
//! it decides, in an embedded file or in etcd. [`server`] joins the two behind the HTTP [`api`],
//! which nodes, gateways and the command line call through [`remote`].

pub mod api;
pub mod cluster;
mod https;
pub mod metadata;
pub mod remote;
pub mod reporter;
pub mod server;
