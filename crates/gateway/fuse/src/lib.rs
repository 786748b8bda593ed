//! Serves a volume as one file, through FUSE, from the gateway's own event loop. A loop device makes that file a disk.
//!
//! A [connection](parvol_gateway::kernel) outlives the process that serves it. Whoever keeps a copy can hand it to a new server, which
//! carries out the requests that the last one left unanswered, in their order (C23).
//!
//! | Module | What it does |
//! |---|---|
//! | `connection` | mounts the file, and grows it |
//! | `abi` | the kernel's messages |
//! | `slots` | keeps each request in shared memory until it is answered |
//! | `session` | turns the kernel's messages into a volume's requests, and their results into replies |
//! | `slow_close` | serves an empty file, by which a mount holds up a process's exit |

mod abi;
mod connection;
mod session;
mod slots;
mod slow_close;

pub use connection::{grow, mount};
pub use session::{INODE, Session};
pub use slow_close::SlowClose;
