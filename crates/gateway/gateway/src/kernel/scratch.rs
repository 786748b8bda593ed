//! A local file behind a connection, or nothing, one request at a time.

use std::fs::File;
use std::io;

use parvol_client::{Reply, Request};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};
use std::os::unix::fs::FileExt;

use super::{Connection, Intake, Session, Slot};

/// Serves `disk`, and syncs nothing. It returns, with an error, when the connection ends.
pub fn serve_scratch_disk<S: Session>(connection: Connection, disk: &File) -> io::Result<()> {
    serve::<S>(connection, disk.metadata()?.len(), |request| carry_out(request, disk))
}

/// The same, but it fails every request, also those that the last server left unanswered.
pub fn fail_requests<S: Session>(connection: Connection) -> io::Result<()> {
    serve::<S>(connection, u64::MAX, |_| Err(Errno::IO.into()))
}

fn serve<S: Session>(
    connection: Connection,
    size_bytes: u64,
    carry_out: impl Fn(Request) -> io::Result<Reply>,
) -> io::Result<()> {
    let (mut session, mut intake, inherited) = S::open(connection)?;
    let answer = |session: &mut S, slot| {
        if let Some((slot, kind, range)) = session.decode(slot, size_bytes) {
            let request = slot.request(kind, range);
            session.answer(slot, carry_out(request).map_err(|_| Errno::IO));
        }
    };
    inherited.into_iter().for_each(|slot| answer(&mut session, slot));
    loop {
        session.flush();
        let awaited = if session.has_unsent_replies() { PollFlags::OUT } else { PollFlags::IN };
        retry_on_intr(|| poll(&mut [PollFd::new(&session.device(), awaited)], None))?;
        match intake.has_room().then(|| intake.receive()) {
            Some(Ok(slot)) => answer(&mut session, slot),
            Some(Err(error)) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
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
