//! From a gateway's NBD socket or FUSE file to a [`Device`], and then to a [`Mount`]. A [`Supervisor`] looks after that.
//!
//! Whatever waits for the device's I/O runs as another process. If a thread of the process that keeps the kernel's
//! connection open waited in the kernel, that process could not be killed: the connection would never close.

mod anchor;
mod cgroup;
mod copies;
mod device;
mod dirty;
mod escape;
mod eviction;
mod fence;
mod filesystem;
pub mod format;
mod freezer;
mod fuse;
mod growth;
mod guard;
mod held;
mod identity;
pub mod json_line;
mod kernel;
mod netlink;
mod node;
mod pin;
mod point;
mod processes;
mod queue;
mod reclaim;
mod shutdown;
pub mod signatures;
mod strays;
mod supervisor;
mod table;
mod tasks;
mod tool;
mod trial;
mod trimmer;
mod write_protection;
mod writers;

pub use crate::cgroup::Cgroup;
pub use crate::copies::COMMAND_INIT;
pub use crate::device::{Device, Driver, Export};
pub use crate::dirty::DirtyLimit;
pub use crate::eviction::check_privileges;
pub use crate::fence::{Fence, evict};
pub use crate::filesystem::{Mount, check_readable, flush, is_read_only, probe};
pub use crate::freezer::Freezer;
pub use crate::growth::{Growth, grow_mounted};
pub use crate::guard::{PrivateDirectory, socket_path};
pub use crate::held::{Held, Placement};
pub use crate::identity::FileSystemId;
pub use crate::kernel::resize_nbd;
pub use crate::node::DeviceNode;
pub use crate::point::{MountPoint, clear_dead_mount};
pub use crate::reclaim::become_io_flusher;
pub use crate::supervisor::{Message, SIGNAL_ECHO, Supervisor};
pub use crate::trial::try_mount;
pub use crate::trimmer::Trimmer;
