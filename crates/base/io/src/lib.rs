//! The seam to disks, sockets and time, and its Linux side.
//!
//! `store`, `node`, `client` and `nbd` reach the world only through [`Disk`] and [`Net`],
//! and are told the time, so the simulator runs the code that ships.
//! [`Reactor`] supplies them on Linux, and [`virt`] in memory.

mod buffer;
mod cache;
mod disk;
mod linux;
pub mod mailbox;
mod net;
mod slots;
pub mod virt;

pub use buffer::{ALIGN_BYTES, Buffer};
pub use cache::CpuCache;
pub use disk::{Completion, Disk, DiskOp, Task, is_out_of_space};
pub use linux::ResumeSignals;
pub use linux::{
    AllocationError, Blocks, ByteCount, Deadline, DetachedSocket, DirectDisk, OpenError, Outbox, Polling,
    Reactor, SharedMemory, SharedWord, Sockets, TcpProbe, Volatility, Waker, Watched, bind_read_only,
    block_stop_signals, boot_id, end_unkillable, enter_mounts, fresh_seed, is_disk_worker,
    is_on_supported_file_system, now, shut_down_file_system, spawn_in_pid_namespace, spawn_unkillable,
    take_signals, unblock_signals, unshare_mounts, volatile_backing,
};
pub use net::{Conn, Digest, Digester, Framing, Net, NetEvent, PeerIdentity, Remote, Scan};
pub use slots::release_idle_buffers;
