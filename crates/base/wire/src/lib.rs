//! Checksummed frames, and the messages between gateways and nodes.
//!
//! A connection carries [`Frame`]s: a header of any serde type, and a [`Payload`] that is never
//! copied. The caller speaks first, with a [`Hello`], and does not wait for a reply. After that a
//! gateway sends [`Request`]s and a node sends [`Response`]s, in any order.

mod frame;
mod message;
mod path_check;
mod payload;
mod transport;

pub use frame::{
    Decoded, Frame, FrameError, PREFIX_BYTES, RawFrame, VERSION, decode, encode_head, payload_digester,
};
pub use message::{
    Caller, DiskIdentity, FenceOrLive, Hello, Request, RequestBody, Response, ResponseBody, SnapshotQuery,
};
pub use path_check::PathCheck;
pub use payload::{Payload, crc32c};
pub use transport::{Transport, receive, receive_hello, send, send_with};
