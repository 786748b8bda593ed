//! The seam's Linux side: sockets under epoll, disks under io_uring, one thread waiting for both.

mod allocation;
mod boot;
mod byte_count;
mod connection;
mod direct;
mod error;
mod inbox;
mod io_budget;
mod listener;
mod lock;
mod outbox;
mod polling;
mod reactor;
mod ring;
mod shared_memory;
mod shutdown;
mod signals;
mod sockets;
mod tcp;
mod volatile;
mod watch;

pub use allocation::AllocationError;
pub use boot::boot_id;
pub use byte_count::ByteCount;
pub use direct::DirectDisk;
pub use error::OpenError;
pub use inbox::Blocks;
pub use outbox::Outbox;
pub use polling::Polling;
pub use reactor::{Reactor, Waker, now};
pub use shared_memory::SharedMemory;
pub use shutdown::shut_down_file_system;
pub use signals::block_stop_signals;
pub use sockets::{DetachedSocket, Sockets};
pub use volatile::volatile_backing;
pub use watch::Watched;
