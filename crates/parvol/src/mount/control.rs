//! What a mount and its gateway say to each other: one JSON value in each packet of a Unix socket.
//!
//! After a reload the gateway is a newer program than the mount. A field may be added if it has a default, and a message
//! if it can be ignored. Any other
//! change here, to the gateway's arguments or to the memory that gateways share needs a new [`PROTOCOL`].

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use parvol_api::OwnerProcess;
use parvol_api::standby::Claim;
use parvol_encryption::{DataKey, KeySource};
use parvol_gateway::AttachmentId;
use parvol_mount::Driver;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const PROTOCOL: u32 = 1;
const PACKET_BYTES: usize = 64 << 10;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(4));

/// From the mount.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Follows [`Report::Prepared`], once the last gateway's process has ended. Its first descriptor is the memory
    /// for [`parvol_gateway::Gateway::record_commands`], or a snapshot's [`parvol_gateway::kernel::Overlay`].
    Start(Box<Start>),
    /// End the requests in progress, release the volume and exit. A second one does not wait for the requests.
    Stop,
    /// Comes just before `Start`, with the descriptor of the mount's [`parvol_gateway::Lease`].
    Lease,
    /// Comes just before `Stop` if the file system has gone. See [`Start::withholds_release`].
    AllowRelease,
    /// Comes just before `Start`, with the descriptor for [`parvol_gateway::Gateway::record_attachment`].
    LastAttachment,
}

/// How to attach. The fields are those of [`parvol_gateway::Config`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub owner: String,
    pub token: u64,
    pub process: Option<OwnerProcess>,
    pub force: bool,
    pub resume: bool,
    pub succeeds: Option<AttachmentId>,
    pub checks_blank: bool,
    /// Whose connection the packet's other descriptors are.
    pub driver: Driver,
    /// See [`parvol_gateway::kernel::Server::withholding_refusals`].
    #[serde(default)]
    pub withholds_refusals: bool,
    /// The volume is released only after [`Command::AllowRelease`].
    #[serde(default)]
    pub withholds_release: bool,
    #[serde(default)]
    pub host_is_off: bool,
    #[serde(default)]
    pub claim: Option<Claim>,
    /// With none, the gateway has its configuration's command.
    #[serde(default)]
    pub keys: KeySource,
}

/// From the gateway.
#[derive(Serialize, Deserialize)]
pub enum Report {
    /// The program runs and has read its configuration.
    Prepared,
    /// It has an epoch, and has not used it yet.
    Attached(AttachmentId),
    Ready(Ready),
    /// The volume has this size now.
    Grown(u64),
    /// The kernel has closed its end.
    Disconnected,
    /// No gateway of this mount can use the volume again.
    Lost(String),
    /// It exits for some other reason.
    Failed(String),
    /// The kind of the failure that it reports next.
    FailureCode(parvol_api::ErrorCode),
    /// See [`parvol_gateway::Event::Checking`].
    Checking,
    /// See [`parvol_gateway::Event::Reserve`].
    Reserve(u64),
    /// See [`parvol_gateway::Event::Unlocked`].
    Unlocked(DataKey),
}

/// The fields are those of [`parvol_gateway::Event::Ready`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ready {
    pub size_bytes: u64,
    pub reserve_bytes: u64,
    pub is_blank: bool,
}

pub fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

/// It does nothing if the other process has ended, which [`receive`] shows.
pub fn send(socket: impl AsFd, message: &impl Serialize, descriptors: &[BorrowedFd]) {
    let packet = serde_json::to_vec(message).expect("every message has a JSON form");
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    assert!(descriptors.is_empty() || ancillary.push(SendAncillaryMessage::ScmRights(descriptors)));
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(&packet)], &mut ancillary, SendFlags::NOSIGNAL)).ok();
}

/// Whether the other process has left so much unread that [`send`] will soon block.
pub fn is_backed_up(socket: impl AsFd) -> bool {
    rustix::event::poll(&mut [PollFd::new(&socket, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
}

/// Waits for a message that this program knows. Gives `None` once the other process has ended.
pub fn receive<T: DeserializeOwned>(socket: impl AsFd) -> Option<(T, Vec<OwnedFd>)> {
    let (mut packet, mut space) = (vec![0; PACKET_BYTES], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
    loop {
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let received =
            recvmsg(&socket, &mut [IoSliceMut::new(&mut packet)], &mut ancillary, RecvFlags::CMSG_CLOEXEC);
        let length = match received {
            // A process that dies with input unread causes a reset, which is reported before its last messages.
            Err(rustix::io::Errno::INTR | rustix::io::Errno::CONNRESET) => continue,
            received => received.ok().filter(|received| received.bytes > 0)?.bytes,
        };
        if let Ok(message) = serde_json::from_slice(&packet[..length]) {
            let descriptors = match ancillary.drain().next() {
                Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
                _ => Vec::new(),
            };
            return Some((message, descriptors));
        }
    }
}

#[cfg(test)]
mod tests {
    use parvol_testbed::golden::{assert_file, json_samples};

    use super::*;

    #[test]
    fn golden_messages_between_a_mount_and_its_gateway() {
        let head =
            format!("protocol {PROTOCOL}, {} bytes of commands\n", parvol_client::COMMAND_RECORD_BYTES);
        assert_file(
            "mount.txt",
            &[head, json_samples::<Command>("mount"), json_samples::<Report>("gateway")].concat(),
        );
    }
}
