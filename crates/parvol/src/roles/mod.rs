//! The processes of a cluster: each joins its state machine to real sockets, disks and managers.

pub mod gateway;
mod last_attachment;
pub mod manager;
mod metrics;
pub mod node;
