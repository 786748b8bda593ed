//! Keeps an expired lease's [`AccessGate`] closed when the process that has closed it ends.
//!
//! The kernel grants every waiting open at a gate's last close. So a gate is kept as an unread message in a socket that the
//! mount, its sentinel and its evictor share. Any of them can then open it, even while the others are paused.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;

use parvol_io::AccessGate;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

/// Holds a file system's gate while that is closed.
#[derive(Clone)]
pub struct SharedGate(Arc<[OwnedFd; 2]>);

impl SharedGate {
    /// It is open.
    pub fn new() -> io::Result<Self> {
        let (sender, receiver) = UnixDatagram::pair()?;
        Ok(Self::from_descriptors([sender.into(), receiver.into()]))
    }

    /// The one whose [descriptors](Self::descriptors) another process has sent.
    pub fn from_descriptors(descriptors: [OwnedFd; 2]) -> Self {
        Self(Arc::new(descriptors))
    }

    /// The socket's sending and receiving ends.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        self.0.each_ref().map(AsFd::as_fd)
    }

    pub(crate) fn receiver(&self) -> BorrowedFd<'_> {
        self.0[1].as_fd()
    }

    pub(crate) fn keep(&self, gate: &AccessGate) -> io::Result<()> {
        let (mut space, descriptors) = ([MaybeUninit::uninit(); ANCILLARY_BYTES], [gate.as_fd()]);
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&self.0[0], &[IoSlice::new(&[0])], &mut ancillary, SendFlags::DONTWAIT)?;
        Ok(())
    }

    /// Grants the opens that wait, and all later ones.
    pub(crate) fn open(&self) {
        while receive(self.receiver(), RecvFlags::empty()).is_some() {}
    }
}

/// A copy of the gate in this [receiving end](SharedGate::receiver), if it is closed.
pub fn closed_gate(receiver: BorrowedFd) -> Option<AccessGate> {
    receive(receiver, RecvFlags::PEEK)
}

fn receive(receiver: BorrowedFd, flags: RecvFlags) -> Option<AccessGate> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(receiver, &mut [IoSliceMut::new(&mut [0])], &mut ancillary, flags).ok()?;
    match ancillary.drain().next()? {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next().map(AccessGate::from),
        _ => None,
    }
}
