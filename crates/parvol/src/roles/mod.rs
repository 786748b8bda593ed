//! The processes of a cluster: each joins its state machine to real sockets, disks and managers.

mod follower;
pub mod gateway;
pub mod manager;
pub mod node;
