//! A local file behind a connection, one request at a time.

use std::fs::File;
use std::io;

use parvol_client::{Reply, Request};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};
use std::os::unix::fs::FileExt;

use super::{Connection, Session};

/// Serves `disk`, and syncs nothing. It returns, with an error, when the connection ends.
pub fn serve_scratch_disk<S: Session>(connection: Connection, disk: &File) -> io::Result<()> {
    let ((mut session, _), size_bytes) = (S::open(connection)?, disk.metadata()?.len());
    loop {
        session.flush();
        let awaited = if session.has_unsent_replies() { PollFlags::OUT } else { PollFlags::IN };
        retry_on_intr(|| poll(&mut [PollFd::new(&session.device(), awaited)], None))?;
        let slot = match session.receive() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
            received => received?,
        };
        if let Some((slot, kind, range)) = session.decode(slot, size_bytes) {
            let request = session.request(&slot, kind, range);
            session.answer(slot, carry_out(request, disk).map_err(|_| Errno::IO));
        }
    }
}

fn carry_out(request: Request, disk: &File) -> io::Result<Reply> {
    match request {
        Request::Read(range) => {
            let mut data = vec![0; range.len as usize];
            return disk.read_exact_at(&mut data, range.offset).map(|()| Reply::Data(data.into()));
        }
        Request::Write { offset, data } => disk.write_all_at(&data, offset)?,
        Request::Zero(range) => {
            fallocate(disk, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range.offset, range.len)?;
        }
        Request::Extents(_) | Request::Changes { .. } => {
            unreachable!("no message of the kernel's is decoded as that")
        }
    }
    Ok(Reply::Done)
}
