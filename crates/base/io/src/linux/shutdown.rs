//! Shutting a mounted file system down.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;

use rustix::ioctl::{NoArg, Opcode, Setter, ioctl, opcode};

/// `EXT4_IOC_SHUTDOWN` and `XFS_IOC_GOINGDOWN` share this number.
const SHUTDOWN: Opcode = opcode::read::<u32>(b'X', 125);
const WITHOUT_FLUSHING: u32 = 2;
/// `FITHAW`.
const THAW: Opcode = opcode::read_write::<i32>(b'X', 120);

/// Makes every later open, read and write on the file's file system fail, even if the page cache could serve it.
/// Nothing is written out first. A file system that has no such call returns an error, and is unchanged.
/// A frozen one is thawed afterwards, since it would keep its device even once it was unmounted.
pub fn shut_down_file_system(file: &File) -> io::Result<()> {
    // SAFETY: the kernel only reads one `u32` through the argument, although the number's direction says otherwise.
    unsafe { ioctl(file, Setter::<SHUTDOWN, u32>::new(WITHOUT_FLUSHING)) }?;
    // SAFETY: the kernel ignores the argument.
    unsafe { ioctl(file, NoArg::<THAW>::new()) }.ok();
    Ok(())
}
