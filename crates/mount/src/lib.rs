//! From an NBD socket to a mounted file system: socket, [`Device`], [`Mount`].
//!
//! Whatever waits for the device's I/O runs as another process. If a thread of the process that serves
//! the socket waited in the kernel, that process could not be killed: it would keep the socket open
//! and never answer.

mod device;
mod dirty;
mod filesystem;
mod fuse;
mod guard;
mod kernel;
pub mod signatures;
mod tool;

pub use crate::device::{Device, Driver};
pub use crate::dirty::DirtyLimit;
pub use crate::filesystem::{Mount, check_formatter, flush, format, is_blank, probe};
pub use crate::guard::Guard;
