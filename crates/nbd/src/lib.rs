//! The NBD front end of a volume.
//!
//! [`Gateway`] serves one [`parvol_client::Volume`] to any number of NBD connections: fixed newstyle
//! negotiation, simple and structured replies, and read, write, flush, trim, write-zeroes and block
//! status. Every write is durable when it is answered (C1), so flush and FUA have nothing to do, and
//! all connections see one disk.

mod connection;
mod gateway;
mod handshake;
mod order;
pub mod parse;
mod reply;
mod usage;

pub use gateway::Gateway;
