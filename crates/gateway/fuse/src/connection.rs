//! The kernel's end of a mounted file.

use std::ffi::CString;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use parvol_gateway::kernel::Connection;
use parvol_types::limits::FUSE_REQUEST_BYTES;
use rustix::fs::{Mode, OFlags};
use rustix::mount::MountFlags;
use zerocopy::IntoBytes;

use crate::abi::{self, NotifyStore, OutHeader};
use crate::slots;

/// Mounts a file that only this user can open, on top of an existing one. It does not wait for a server.
pub fn mount(file: &Path) -> io::Result<Connection> {
    let device =
        rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    // Checking permissions makes the kernel fetch the size too. The loop driver of Linux 6.1 would take it as zero.
    let options = CString::new(format!(
        "fd={},rootmode=100000,default_permissions,user_id={},group_id={},max_read={FUSE_REQUEST_BYTES}",
        device.as_raw_fd(),
        rustix::process::geteuid().as_raw(),
        rustix::process::getegid().as_raw(),
    ))?;
    rustix::mount::mount("parvol", file, "fuse", MountFlags::NOSUID | MountFlags::NODEV, &*options)?;
    Connection::new(device, slots::MEMORY_BYTES)
}

/// Tells the kernel that the file has grown. It does not wait for a server.
///
/// A loop device reads the size that the kernel has cached, so invalidating that would not do. Storing the last byte
/// in the page cache raises it. That byte is neither written back nor read, since all I/O is direct.
pub fn grow(connection: &Connection, size_bytes: u64) -> io::Result<()> {
    let header = OutHeader { len: size_of::<NotifyStore>() as u32 + 1, error: abi::NOTIFY_STORE, unique: 0 };
    let notice = NotifyStore { header, node: abi::ROOT, offset: size_bytes - 1, size: 1, padding: 0 };
    Ok(rustix::io::write(&connection.device, &[notice.as_bytes(), &[0]].concat()).map(drop)?)
}
