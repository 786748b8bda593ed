//! Serves a volume as one file, through FUSE, from the gateway's own event loop. A loop device makes that file a disk.
//!
//! A [`Connection`] outlives the process that serves it. Whoever keeps a copy can hand it to a new [`Server`], which
//! carries out the requests that the last one left unanswered, in their order (C23).
//!
//! | Module | What it does |
//! |---|---|
//! | `connection` | mounts the file, and holds the two descriptors that a server needs |
//! | `abi` | the kernel's messages |
//! | `slots` | keeps each request in shared memory until it is answered |
//! | `session` | turns the kernel's messages into a volume's requests, and their results into replies |
//! | `server` | the gateway's front end |
//! | `scratch` | serves a local file in the same way, for a trial mount |

mod abi;
mod connection;
mod scratch;
mod server;
mod session;
mod slots;

pub use connection::Connection;
pub use scratch::serve_scratch_disk;
pub use server::Server;
pub use session::INODE;
