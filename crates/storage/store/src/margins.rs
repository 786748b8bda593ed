//! The two ends of the file or device, which hold nothing that a client can influence.
//!
//! udev, blkid, mdadm and wipefs look there for the signatures of file systems, RAID members and the
//! like, and act on what they find. The store's blocks lie between the margins. The first margin holds
//! the superblocks, and all else in both is zeroes. The last margin moves as a file grows.

use parvol_io::Disk;
use parvol_types::limits::{MAX_STORE_BYTES, MIB, STORE_MARGIN_BYTES};

use crate::OpenError;
use crate::layout::BLOCK_BYTES;

/// The furthest signature from the start is the second header of LUKS2, at 4 MiB.
pub const HEAD_BYTES: u64 = 5 * MIB;
/// The furthest from the end that blkid and wipefs know is that of Promise RAID, at 1.5 MiB.
pub const FILE_TAIL_BYTES: u64 = STORE_MARGIN_BYTES - HEAD_BYTES;
/// Newer versions of mdadm search this much of a device for a header of DDF RAID.
pub const DEVICE_TAIL_BYTES: u64 = 32 * MIB;

/// The size of both margins together.
fn total_bytes(disk: &impl Disk) -> u64 {
    HEAD_BYTES + if disk.is_device() { DEVICE_TAIL_BYTES } else { FILE_TAIL_BYTES }
}

/// How many blocks lie between the margins, at the disk's present size.
pub fn blocks_between(disk: &impl Disk) -> u32 {
    (disk.size_bytes().saturating_sub(total_bytes(disk)).min(MAX_STORE_BYTES) / BLOCK_BYTES) as u32
}

/// Fails unless this many blocks lie between the margins.
pub fn check_fit(blocks: u32, disk: &impl Disk) -> Result<(), OpenError> {
    let (size_bytes, needed_bytes) = (disk.size_bytes(), u64::from(blocks) * BLOCK_BYTES + total_bytes(disk));
    if blocks <= blocks_between(disk) {
        Ok(())
    } else {
        Err(OpenError::TooSmall { size_bytes, needed_bytes })
    }
}
