//! The protocol. It keeps no state but the unanswered requests, so any process can take over at any moment.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parvol_client::Reply;
use parvol_gateway::kernel::{self, Connection, FreeSlots, Kind};
use parvol_types::Range;
use parvol_types::limits::{FUSE_REQUEST_BYTES, FUSE_REQUESTS};
use rustix::fs::{FallocateFlags, FileType};
use rustix::io::Errno;
use tracing::warn;
use zerocopy::IntoBytes;

use crate::abi::{self, AttrOut, FallocateIn, InitOut, OpenOut, OutHeader, StatfsOut, TransferIn, WriteOut};
use crate::slots::{Intake, Slot, split};

/// The inode number of every served file, by which a loop device on one can be recognised.
pub const INODE: u64 = u64::from_be_bytes(*b"\0\0parvol");
const BLOCK_BYTES: u32 = 4096;
/// The kernel's limit. Each page of a request may hold as little as one sector.
const REQUEST_PAGES: u16 = 256;

/// Serves a volume as the file that [`mount`](crate::mount) made.
#[derive(Clone)]
pub struct Session {
    device: Arc<OwnedFd>,
    free: FreeSlots<Slot>,
}

impl kernel::Session for Session {
    type Slot = Slot;
    type Intake = Intake;

    fn open(connection: Connection) -> io::Result<(Self, Intake, Vec<Slot>)> {
        let device = Arc::new(connection.device);
        let (intake, left) = Intake::open(device.clone(), &connection.requests)?;
        let session = Self { device, free: intake.free.clone() };
        let (awaited, ended): (Vec<_>, Vec<_>) = left.into_iter().partition(|slot| session.is_awaited(slot));
        ended.into_iter().for_each(|slot| slot.release(&session.free));
        Ok((session, intake, awaited))
    }

    fn device(&self) -> Arc<OwnedFd> {
        self.device.clone()
    }

    fn decode(&mut self, slot: Slot, size_bytes: u64) -> Option<(Slot, Kind, Range)> {
        let (header, body) = slot.message();
        let (transfer, allocation) = (split::<TransferIn>(body).0, split::<FallocateIn>(body).0);
        let zeroing = FallocateFlags::PUNCH_HOLE | FallocateFlags::ZERO_RANGE;
        let (kind, range) = match header.opcode {
            abi::READ => (Kind::Read, Range::new(transfer.offset, transfer.size.into())),
            abi::WRITE => (Kind::Write, Range::new(transfer.offset, transfer.size.into())),
            abi::FALLOCATE if allocation.mode & zeroing.bits() != 0 => {
                (Kind::Trim, Range::new(allocation.offset, allocation.length))
            }
            opcode => {
                answer_about_file(&self.device, opcode, header.unique, size_bytes);
                slot.release(&self.free);
                return None;
            }
        };
        Some((slot, kind, range))
    }

    fn answer(&mut self, mut slot: Slot, result: Result<Reply, Errno>) {
        let (header, body) = slot.message();
        let written = WriteOut { size: split::<TransferIn>(body).0.size, padding: 0 };
        let body = result.map(|reply| match reply {
            // Memory that only ever held zeroes would cause a page fault.
            Reply::Data(data) => {
                let resident = &mut slot.reply_buffer()[..data.len()];
                resident.copy_from_slice(&data);
                &*resident
            }
            _ if header.opcode == abi::WRITE => written.as_bytes(),
            _ => &[],
        });
        reply(&self.device, header.unique, body);
        slot.release(&self.free);
    }

    fn for_another_thread(&self) -> Option<Self> {
        Some(self.clone())
    }
}

impl Session {
    /// The last server may have died between a reply and the release of its slot, or in the middle of a read that
    /// then failed. An empty reply to the request's interruption does nothing, and fails if the request has ended.
    fn is_awaited(&self, slot: &Slot) -> bool {
        send(&self.device, slot.message().0.unique | abi::INTERRUPT_BIT, Ok(&[])) != Err(Errno::NOENT)
    }
}

pub(crate) fn answer_about_file(device: &OwnedFd, opcode: u32, unique: u64, size: u64) {
    let answer = |body: &[u8]| reply(device, unique, Ok(body));
    match opcode {
        abi::INIT => answer(
            InitOut {
                major: abi::MAJOR,
                minor: abi::MINOR,
                flags: abi::ASYNC_READ | abi::BIG_WRITES | abi::ASYNC_DIO | abi::MAX_PAGES,
                max_background: FUSE_REQUESTS as u16,
                congestion_threshold: FUSE_REQUESTS as u16,
                max_write: FUSE_REQUEST_BYTES as u32,
                max_pages: REQUEST_PAGES,
                ..InitOut::default()
            }
            .as_bytes(),
        ),
        abi::GETATTR => answer(
            AttrOut {
                valid_seconds: u32::MAX.into(),
                inode: INODE,
                size,
                mode: FileType::RegularFile.as_raw_mode() | 0o600,
                links: 1,
                block_size: BLOCK_BYTES,
                ..AttrOut::default()
            }
            .as_bytes(),
        ),
        abi::OPEN => {
            let flags = abi::FOPEN_DIRECT_IO | abi::FOPEN_PARALLEL_DIRECT_WRITES;
            answer(OpenOut { flags, ..OpenOut::default() }.as_bytes());
        }
        abi::STATFS => answer(StatfsOut { block_size: BLOCK_BYTES, ..StatfsOut::default() }.as_bytes()),
        abi::RELEASE => answer(&[]),
        abi::FORGET | abi::BATCH_FORGET | abi::INTERRUPT => {}
        // For a flush or a sync, which have nothing to do (C1), the kernel takes this as success and sends no more.
        _ => reply(device, unique, Err(Errno::NOSYS)),
    }
}

pub(crate) fn reply(device: &OwnedFd, unique: u64, body: Result<&[u8], Errno>) {
    match send(device, unique, body) {
        // The connection has ended, which the next read shows.
        Ok(_) | Err(Errno::NOENT | Errno::NODEV) => {}
        Err(error) => warn!("the kernel refused a reply through FUSE: {error}"),
    }
}

fn send(device: &OwnedFd, unique: u64, body: Result<&[u8], Errno>) -> Result<usize, Errno> {
    let (error, body) = (body.err().map_or(0, |error| -error.raw_os_error()), body.unwrap_or_default());
    let header = OutHeader { len: (size_of::<OutHeader>() + body.len()) as u32, error, unique };
    rustix::io::writev(device, &[IoSlice::new(header.as_bytes()), IoSlice::new(body)])
}
