//! The processes of a cluster: each joins its state machine to real sockets, disks and managers.

pub mod gateway;
mod mailbox;
pub mod manager;
pub mod node;
