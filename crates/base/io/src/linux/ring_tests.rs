//! Which completions are a failed disk, and which only mean that the operation must be submitted again.

use std::io::Write;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use io_uring::types::CancelBuilder;

use super::*;
use crate::Buffer;

const BLOCK: usize = 4096;

fn on_a_file() -> Ring {
    Ring::new(tempfile::tempfile().unwrap(), 0, false).unwrap()
}

fn write(fill: u8) -> DiskOp {
    DiskOp::Write { offset: 0, bytes: Bytes::from(vec![fill; BLOCK]), sync: true }
}

fn read() -> DiskOp {
    DiskOp::Read { offset: 0, buffer: Buffer::zeroed(BLOCK) }
}

/// The outcome of an operation whose first completion has this result. Any retry reaches the real file.
fn after(ring: &mut Ring, op: DiskOp, result: i32) -> io::Result<Option<Buffer>> {
    ring.complete(Job::new(0, op), result);
    ring.wait().unwrap().result
}

#[test]
fn a_read_that_the_kernel_cancels_and_cuts_short_still_completes() {
    let (reader, mut writer) = io::pipe().unwrap();
    let mut ring = Ring::new(OwnedFd::from(reader).into(), 0, false).unwrap();
    writer.write_all(&[7; 512]).unwrap();
    ring.queue(0, read());
    assert!(!ring.turn());
    ring.ring.submitter().register_sync_cancel(None, CancelBuilder::any()).unwrap();
    writer.write_all(&[7; BLOCK - 512]).unwrap();
    assert_eq!(*ring.wait().unwrap().result.unwrap().unwrap(), [7; BLOCK]);
}

#[test]
fn a_transfer_that_was_not_carried_out_is_submitted_again() {
    let mut ring = on_a_file();
    for (fill, errno) in (1..).zip([libc::EAGAIN, libc::EINTR, libc::ECANCELED]) {
        after(&mut ring, write(fill), -errno).unwrap();
        assert_eq!(*after(&mut ring, read(), -errno).unwrap().unwrap(), [fill; BLOCK]);
    }
    after(&mut ring, DiskOp::Sync, -libc::EINTR).unwrap();
    after(&mut ring, DiskOp::Sync, -libc::ECANCELED).unwrap();
}

#[test]
fn a_failed_sync_or_write_is_reported_although_a_retry_would_succeed() {
    let mut ring = on_a_file();
    let syncs = [libc::EIO, libc::ENOSPC, libc::EAGAIN].map(|errno| (DiskOp::Sync, errno));
    for (op, errno) in syncs.into_iter().chain([(write(1), libc::EIO), (write(1), libc::ENOSPC)]) {
        assert_eq!(after(&mut ring, op, -errno).unwrap_err().raw_os_error(), Some(errno));
    }
}

#[test]
fn retries_come_to_an_end() {
    let mut ring = on_a_file();
    ring.complete(Job { retries: MOST_RETRIES, ..Job::new(0, write(1)) }, -libc::EAGAIN);
    assert_eq!(ring.wait().unwrap().result.unwrap_err().raw_os_error(), Some(libc::EAGAIN));
}

#[test]
fn a_short_write_is_continued_and_an_empty_one_means_no_room() {
    let mut ring = on_a_file();
    after(&mut ring, write(1), 512).unwrap();
    let bytes = after(&mut ring, read(), -libc::EINTR).unwrap().unwrap();
    assert!(bytes[..512] == [0; 512] && bytes[512..] == [1; BLOCK - 512]);
    assert_eq!(after(&mut ring, write(1), 0).unwrap_err().kind(), io::ErrorKind::WriteZero);
}

#[test]
fn an_allocation_in_memory_goes_in_steps_and_is_reported_whole() {
    let mut ring = Ring::new(tempfile::tempfile().unwrap(), 0, true).unwrap();
    let (offset, len) = (BLOCK as u64, 3 * MEMORY_ALLOCATION_STEP_BYTES + BLOCK as u64);
    ring.queue(0, DiskOp::Allocate { offset, len });
    ring.fill();
    ring.enter(1);
    assert_eq!(ring.file.metadata().unwrap().len(), offset + MEMORY_ALLOCATION_STEP_BYTES);
    ring.wait().unwrap().result.unwrap();
    assert_eq!((ring.file.metadata().unwrap().len(), ring.size_bytes()), (offset + len, offset + len));
}
