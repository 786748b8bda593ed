//! From a gateway's NBD socket or FUSE file to a [`Device`], and then to a [`Mount`]. A [`Supervisor`] looks after that.
//!
//! Whatever waits for the device's I/O runs as another process. If a thread of the process that keeps the kernel's
//! connection open waited in the kernel, that process could not be killed: the connection would never close.

mod device;
mod dirty;
mod eviction;
mod expiry;
mod fence;
mod filesystem;
mod fuse;
mod gate;
mod growth;
mod guard;
mod identity;
mod kernel;
mod netlink;
mod node;
mod point;
mod processes;
mod queue;
mod reclaim;
mod shutdown;
pub mod signatures;
mod stacked;
mod supervisor;
mod suspended;
mod table;
mod tasks;
mod tool;
mod trial;
mod users;

pub use crate::device::{Device, Driver, Export};
pub use crate::dirty::DirtyLimit;
pub use crate::eviction::check_privileges;
pub use crate::expiry::enforce_lease;
pub use crate::fence::{Fence, evict};
pub use crate::filesystem::{Mount, check_formatter, check_readable, flush, format, is_read_only, probe};
pub use crate::gate::SharedGate;
pub use crate::growth::Growth;
pub use crate::guard::PrivateDirectory;
pub use crate::identity::FileSystemId;
pub use crate::node::DeviceNode;
pub use crate::point::MountPoint;
pub use crate::reclaim::become_io_flusher;
pub use crate::supervisor::{Message, SIGNAL_ECHO, Supervisor};
pub use crate::trial::try_mount;
