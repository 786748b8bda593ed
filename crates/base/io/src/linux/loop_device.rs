//! Which file is behind a loop device.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;

use rustix::ioctl::{Getter, Opcode, ioctl};

/// Its device number and inode, as `stat` gives them. It fails if that does.
pub fn backing_file(device: &File) -> io::Result<(u64, u64)> {
    const LOOP_GET_STATUS64: Opcode = 0x4C05;
    // SAFETY: the kernel fills in a `loop_info64`, which has these 232 bytes.
    let [number, inode, ..] = unsafe { ioctl(device, Getter::<LOOP_GET_STATUS64, [u64; 29]>::new()) }?;
    Ok((number, inode))
}
