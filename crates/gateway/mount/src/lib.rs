//! From an NBD socket to a mounted file system: socket, [`Device`], [`Mount`]. A [`Supervisor`] then looks after it.
//!
//! Whatever waits for the device's I/O runs as another process. If a thread of the process that serves
//! the socket waited in the kernel, that process could not be killed: it would keep the socket open
//! and never answer.

mod device;
mod dirty;
mod eviction;
mod filesystem;
mod fuse;
mod guard;
mod kernel;
mod point;
mod processes;
pub mod signatures;
mod supervisor;
mod table;
mod tool;
mod trial;

pub use crate::device::{Device, Driver};
pub use crate::dirty::DirtyLimit;
pub use crate::filesystem::{Mount, check_formatter, flush, format, is_blank, is_read_only, probe};
pub use crate::guard::Guard;
pub use crate::point::MountPoint;
pub use crate::supervisor::{Message, SIGNAL_ECHO, Supervisor};
pub use crate::trial::try_mount;
