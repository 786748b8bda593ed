//! Worker threads that move the bytes of busy connections.
//!
//! Every connection starts on its event loop's thread. One that carries a stream of bulk is *offloaded*: its socket,
//! its TLS session and its buffers move to a worker, which runs the same code on them and passes the loop whole,
//! verified messages. It comes back when it goes quiet, and for anything irregular, so only the loop's own code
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
