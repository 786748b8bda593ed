//! The NBD front end of a volume.
//!
//! [`Server`] serves one [`parvol_client::Volume`] to any number of NBD connections: fixed newstyle
//! negotiation, simple and structured replies, and read, write, flush, trim, write-zeroes and block
//! status. Every write is durable when it is answered (C1), so flush and FUA have nothing to do, and
//! all connections see one disk. [`Writers`] says which of them may change it.
//!
//! A mount serves the kernel's NBD driver through [`kernel`] instead.

mod client_file;
mod clients;
mod cluster_copy;
mod connection;
mod endpoint;
mod handshake;
pub mod kernel;
pub mod parse;
mod predecessors;
mod reply;
mod server;
mod size_check;
mod writers;

pub use cluster_copy::ClusterCopy;
pub use endpoint::{Endpoint, socket_uri};
pub use server::Server;
pub use writers::Writers;
