//! Gives a file back the space that it lost by being copied.
//!
//! A store counts on being able to overwrite any part of its file on a full file system (C11). A sparse
//! copy has holes where the original was allocated, and a reflink shares its blocks with the original.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parvol_types::limits::MIB;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};

/// XFS and ZFS want as much free space as a call names, even if most of that is allocated already.
const STEP_BYTES: u64 = 16 * MIB;

/// Why a file does not have all its space.
#[derive(Debug, thiserror::Error)]
pub enum AllocationError {
    /// It is a reflink, or has one, and there is no room to separate them.
    #[error("it shares its blocks with a copy")]
    Shared,
    /// There is no room for its holes.
    #[error("it is a sparse copy")]
    Sparse,
    /// The disk gave an error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Whether `path` is on ext4 or XFS, or would be once made. They overwrite in place, and pass a sync on to their device.
/// btrfs, ZFS and others need free space for every write, and nothing shows what lies behind FUSE or a network.
pub fn is_on_supported_file_system(path: &Path) -> io::Result<bool> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|ancestor| ancestor.exists()).ok_or(io::ErrorKind::NotFound)?;
    let kind = rustix::fs::statfs(existing)?.f_type as u32;
    Ok([libc::EXT4_SUPER_MAGIC as u32, libc::XFS_SUPER_MAGIC as u32].contains(&kind))
}

/// Allocates all of a file, without changing its contents.
pub fn restore(file: &File) -> Result<(), AllocationError> {
    let size_bytes = file.metadata()?.len();
    // Few file systems can do this. XFS may refuse it for lack of space although nothing is shared.
    let unshared = retry_on_intr(|| fallocate(file, FallocateFlags::UNSHARE_RANGE, 0, size_bytes));
    if matches!(unshared, Err(Errno::NOSPC | Errno::DQUOT)) && has_shared_blocks(file)? {
        return Err(AllocationError::Shared);
    }
    if unshared.is_err() && file.metadata()?.blocks() * 512 < size_bytes {
        for offset in (0..size_bytes).step_by(STEP_BYTES as usize) {
            let len = STEP_BYTES.min(size_bytes - offset);
            match retry_on_intr(|| fallocate(file, FallocateFlags::empty(), offset, len)) {
                Err(Errno::OPNOTSUPP) => break,
                Err(Errno::NOSPC | Errno::DQUOT) => return Err(AllocationError::Sparse),
                result => result.map_err(io::Error::from)?,
            }
        }
    }
    Ok(file.sync_all()?)
}

const FS_IOC_FIEMAP: u32 = 0xc020_660b;
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;

/// The kernel's `struct fiemap`, with room for some extents.
#[derive(Default)]
#[repr(C)]
struct ExtentMap {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extents: u32,
    extent_count: u32,
    reserved: u32,
    extents: [Extent; 32],
}

/// The kernel's `struct fiemap_extent`.
#[derive(Default)]
#[repr(C)]
struct Extent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved64: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

fn has_shared_blocks(file: &File) -> io::Result<bool> {
    let mut map = ExtentMap::default();
    loop {
        (map.length, map.extent_count) = (u64::MAX, map.extents.len() as u32);
        // SAFETY: `map` has the layout that this request takes, and room for `extent_count` extents.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut map) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let extents = &map.extents[..map.mapped_extents as usize];
        let Some(last) = extents.last() else { return Ok(false) };
        if extents.iter().any(|extent| extent.flags & FIEMAP_EXTENT_SHARED != 0) {
            return Ok(true);
        }
        map.start = last.logical + last.length;
    }
}
