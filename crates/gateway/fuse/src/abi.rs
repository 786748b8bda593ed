//! The part of `linux/fuse.h` that one file with direct I/O needs. Fields at the end that are never read are left out.

use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAJOR: u32 = 7;
pub const MINOR: u32 = 31;

pub const FORGET: u32 = 2;
pub const GETATTR: u32 = 3;
pub const OPEN: u32 = 14;
pub const READ: u32 = 15;
pub const WRITE: u32 = 16;
pub const STATFS: u32 = 17;
pub const RELEASE: u32 = 18;
pub const FLUSH: u32 = 25;
pub const INIT: u32 = 26;
pub const INTERRUPT: u32 = 36;
pub const BATCH_FORGET: u32 = 42;
pub const FALLOCATE: u32 = 43;

/// In place of a reply's error.
pub const NOTIFY_STORE: i32 = 4;
/// The number of the only file.
pub const ROOT: u64 = 1;

pub const ASYNC_READ: u32 = 1;
pub const BIG_WRITES: u32 = 1 << 5;
pub const ASYNC_DIO: u32 = 1 << 15;
pub const MAX_PAGES: u32 = 1 << 22;

pub const FOPEN_DIRECT_IO: u32 = 1;
pub const FOPEN_PARALLEL_DIRECT_WRITES: u32 = 1 << 6;

/// Added to a request's number, it names the interruption of that request.
pub const INTERRUPT_BIT: u64 = 1;

#[derive(FromBytes)]
#[repr(C)]
pub struct InHeader {
    _len: u32,
    pub opcode: u32,
    pub unique: u64,
    _node_and_caller: [u64; 3],
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct OutHeader {
    pub len: u32,
    /// Zero, or a negated error number.
    pub error: i32,
    pub unique: u64,
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct NotifyStore {
    pub header: OutHeader,
    pub node: u64,
    pub offset: u64,
    pub size: u32,
    pub padding: u32,
}

/// `fuse_read_in` and `fuse_write_in`. A write's data follows it.
#[derive(FromBytes)]
#[repr(C)]
pub struct TransferIn {
    _handle: u64,
    pub offset: u64,
    pub size: u32,
    _flags_and_lock: [u32; 5],
}

#[derive(FromBytes)]
#[repr(C)]
pub struct FallocateIn {
    _handle: u64,
    pub offset: u64,
    pub length: u64,
    pub mode: u32,
}

#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct InitOut {
    pub major: u32,
    pub minor: u32,
    pub max_readahead: u32,
    pub flags: u32,
    pub max_background: u16,
    pub congestion_threshold: u16,
    pub max_write: u32,
    pub time_gran: u32,
    pub max_pages: u16,
    pub unused: [u16; 17],
}

#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct AttrOut {
    pub valid_seconds: u64,
    pub valid_nanos_and_padding: u64,
    pub inode: u64,
    pub size: u64,
    pub blocks_and_times: [u32; 11],
    pub mode: u32,
    pub links: u32,
    pub owner_and_device: [u32; 3],
    pub block_size: u32,
    pub flags: u32,
}

#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct OpenOut {
    pub handle: u64,
    pub flags: u32,
    pub padding: u32,
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct WriteOut {
    pub size: u32,
    pub padding: u32,
}

#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatfsOut {
    pub counts: [u64; 5],
    /// A loop device takes this as the granularity of its trims.
    pub block_size: u32,
    pub unused: [u32; 9],
}

const _: () = {
    assert!(size_of::<InHeader>() == 40 && size_of::<TransferIn>() == 40);
    assert!(size_of::<InitOut>() == 64 && size_of::<AttrOut>() == 104 && size_of::<StatfsOut>() == 80);
};
