//! A storage node: many groups on one disk and one event loop.
//!
//! The owner's loop is [`Node::step`], then a wait for the disk, the network or [`Node::deadline`].
//! Between steps it may hand over the manager's orders and take a report. The node needs neither to
//! serve what it already holds.
//!
//! A write comes in through `inbound`, is given to its group in `replica::requests`, and is written
//! and sent on in `replica`. `peers` knows who is alive, once for all groups, and `space`
//! knows who has room.

mod access;
mod blocks;
mod config;
mod context;
mod continuity;
mod disk_history;
mod duplicates;
mod fading_owners;
mod health;
mod inbound;
mod invariants;
mod layers;
mod links;
mod message;
mod meters;
mod node;
mod node_spec;
mod older_copy;
mod owner_questions;
mod peers;
mod relays;
mod reopen;
mod replica;
mod replicas;
mod resync;
mod roll_call;
mod salvage;
mod saved;
mod schedule;
mod space;

pub use config::{Config, HostId};
pub use message::{
    AssignmentMessage, BlockRepairMessage, Condition, CreditGrant, CreditRequest, DiskSpeed, GroupMessage,
    Measurement, OldCopies, PeerMessage, Piece, Pong, Recognition, ResumePoint, ResyncMessage, Slowdown,
    StandbyGrant, StandbyRequest, ViewOfCopies,
};
pub use node::{Node, OpenError};
pub use node_spec::SpecError;
pub use older_copy::Doubt;
pub use parvol_consensus::Ordering;
pub use parvol_store::Options as StoreOptions;
pub use saved::inspect;
