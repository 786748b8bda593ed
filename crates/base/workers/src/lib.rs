//! Worker threads that move the bytes of busy connections.
//!
//! Every connection starts on its event loop's thread. When that is saturated, those with bulk are *offloaded*: the socket,
//! the TLS session and the buffers move to a worker, which runs the same code on them and passes the loop whole,
//! verified messages. One comes back when it slows down, and for anything irregular, so only the loop's own code
//! ever handles a damaged message or a half-close. Urgent and unauthenticated connections never leave.
//!
//! A worker exists only while it has a connection. `journal/worker-threads.md` has the measurements.

mod net;
mod offloaded;
mod policy;
mod pool;
mod transport;
mod worker;

pub use net::ThreadedNet;
pub use policy::Policy;
pub use transport::ThreadedTransport;
