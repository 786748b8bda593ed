//! Child processes, a local cluster, an etcd and an S3 server that do not outlive a run, however it ends.
//!
//! It knows parvol only by its command line, so it can test or measure any build of it.

mod dev;
mod disks;
mod etcd;
pub mod golden;
mod machines;
pub mod ports;
mod process;
mod random;
mod s3;
pub mod usage;
mod wait;

pub use dev::{Dev, DevDir};
pub use disks::{DiskLayout, Disks};
pub use etcd::{Etcd, EtcdConfig};
pub use machines::Machines;
pub use process::{Process, run, tail};
pub use random::rng;
pub use s3::S3Server;
pub use wait::{TEST_TIMEOUT, catch_signals, interrupt, note_seen, pass, wait_until, wait_within};

/// A new directory in memory. Its path is short enough for Unix sockets, and no other test's syncs can stall it.
pub fn memory_dir(purpose: &str) -> std::io::Result<tempfile::TempDir> {
    tempfile::Builder::new().prefix(&format!("parvol-{purpose}-")).tempdir_in("/dev/shm")
}

/// The top of the cgroups of version 2, which a host may have beside those of version 1.
pub fn cgroup_hierarchy() -> &'static std::path::Path {
    let beside = std::path::Path::new("/sys/fs/cgroup/unified");
    if beside.exists() { beside } else { "/sys/fs/cgroup".as_ref() }
}
