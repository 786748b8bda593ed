//! Gives a file back the space that it lost by being copied.
//!
//! A store counts on being able to overwrite any part of its file on a full file system (C11). A sparse
//! copy has holes where the original was allocated, and a reflink shares its blocks with the original.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use parvol_types::limits::MIB;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};

/// XFS and ZFS want as much free space as a call names, even if most of that is allocated already.
const STEP_BYTES: u64 = 16 * MIB;

/// Allocates all of a file, without changing its contents.
pub fn restore(file: &File) -> io::Result<()> {
    let size_bytes = file.metadata()?.len();
    // Few file systems can do this. XFS may refuse it for lack of space although nothing is shared.
    let unshared = retry_on_intr(|| fallocate(file, FallocateFlags::UNSHARE_RANGE, 0, size_bytes));
    if unshared.is_err() && file.metadata()?.blocks() * 512 < size_bytes {
        for offset in (0..size_bytes).step_by(STEP_BYTES as usize) {
            let len = STEP_BYTES.min(size_bytes - offset);
            match retry_on_intr(|| fallocate(file, FallocateFlags::empty(), offset, len)) {
                Err(Errno::OPNOTSUPP) => break,
                result => result?,
            }
        }
    }
    file.sync_all()
}
