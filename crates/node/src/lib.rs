//! A storage node: many groups on one disk and one event loop.
//!
//! The owner's loop is [`Node::step`], then a wait for the disk, the network or [`Node::deadline`].
//! Between steps it may hand over the manager's orders and take a report. The node needs neither to
//! serve what it already holds.
//!
//! A write comes in through `inbound`, is given to its group in `replica::requests`, and is written
//! and sent on in `replica`. `peers` knows who is alive, once for all groups, and `space` and
//! `credit` know who has room.

mod access;
mod backlog;
mod config;
mod credit;
mod detour;
mod disk_history;
mod disk_speed;
mod duplicates;
mod host;
mod inbound;
mod links;
mod message;
mod node;
mod orders;
mod peers;
mod replica;
mod replicas;
mod saved;
mod scrub;
mod space;

pub use config::Config;
pub use message::{
    AssignmentMessage, Claim, Condition, CopyMessage, DiskLoad, Grant, MendMessage, PeerMessage, Piece,
    Recognition, Talk,
};
pub use node::{Node, OpenError};
pub use orders::Disobeyed;
pub use parvol_consensus::Ordering;
pub use parvol_store::Options as StoreOptions;
