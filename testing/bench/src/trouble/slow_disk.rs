//! A slow disk: a file system of one file, mounted over a node's store, that passes each read and
//! write on to that store after a wait. It is as deep as before, so it adds latency and nothing else.
//!
//! Like a disk without a volatile cache, it syncs each write and has no use for `fsync`. While one
//! waited for an answer, FUSE would block the node's event loop in its next write, as no disk does.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use fuser::{
    BackgroundSession, BsdFileFlags, Config, FileAttr, FileHandle, FileType, Filesystem, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyWrite, Request, TimeOrNow, WriteFlags,
};
use rustix::fs::OFlags;

const DELAY: Duration = Duration::from_millis(10);
/// As many operations as a node has in flight. Each waits on a thread of its own.
const DEPTH: u16 = 256;
const ALIGN_BYTES: usize = 4096;

pub struct SlowDisk {
    switch: Arc<Switch>,
    _mount: BackgroundSession,
}

#[derive(Default)]
struct Switch {
    is_slow: AtomicBool,
    delayed: AtomicU64,
}

impl SlowDisk {
    /// The node must not be running.
    pub fn cover(store: &Path, durable: bool) -> Result<Self> {
        let flags = if durable { OFlags::DIRECT | OFlags::DSYNC } else { OFlags::empty() };
        let file = File::options().read(true).write(true).custom_flags(flags.bits() as i32).open(store)?;
        let (switch, mut config) = (Arc::<Switch>::default(), Config::default());
        config.n_threads = Some(DEPTH.into());
        let mount = fuser::spawn_mount(Relay { file, switch: switch.clone() }, store, &config);
        Ok(Self { switch, _mount: mount.context("cannot mount a FUSE file system")? })
    }

    /// It is slow only while `work` runs. Also gives how many operations waited.
    pub fn slow_during<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
        self.switch.delayed.store(0, Ordering::Relaxed);
        self.switch.is_slow.store(true, Ordering::Relaxed);
        let done = work();
        self.switch.is_slow.store(false, Ordering::Relaxed);
        Ok((done?, self.switch.delayed.load(Ordering::Relaxed)))
    }
}

struct Relay {
    file: File,
    switch: Arc<Switch>,
}

impl Relay {
    /// Waits, and then lends memory that is fit for direct I/O.
    fn later(&self, len: usize, operate: impl FnOnce(&mut [u8])) {
        if self.switch.is_slow.load(Ordering::Relaxed) {
            self.switch.delayed.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(DELAY);
        }
        let mut memory = vec![0; len + ALIGN_BYTES];
        let start = memory.as_ptr().align_offset(ALIGN_BYTES);
        operate(&mut memory[start..start + len]);
    }

    fn describe(&self, changed: io::Result<()>, reply: ReplyAttr) {
        let size = match changed.and_then(|()| self.file.metadata()) {
            Ok(metadata) => metadata.len(),
            Err(error) => return reply.error(error.into()),
        };
        let never = SystemTime::UNIX_EPOCH;
        let attributes = FileAttr {
            ino: INodeNo::ROOT,
            size,
            blocks: size / 512,
            atime: never,
            mtime: never,
            ctime: never,
            crtime: never,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: ALIGN_BYTES as u32,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }
}

impl Filesystem for Relay {
    /// By default the kernel would hand over one direct write at a time.
    fn init(&mut self, _: &Request, kernel: &mut KernelConfig) -> io::Result<()> {
        let is_deep = kernel.add_capabilities(InitFlags::FUSE_ASYNC_DIO).is_ok()
            && kernel.set_max_background(DEPTH).is_ok();
        if is_deep { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
    }

    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.describe(Ok(()), reply);
    }

    fn setattr(
        &self,
        _: &Request,
        _: INodeNo,
        _mode: Option<u32>,
        _uid: Option<u32>,
        _gid: Option<u32>,
        size: Option<u64>,
        _atime: Option<TimeOrNow>,
        _mtime: Option<TimeOrNow>,
        _ctime: Option<SystemTime>,
        _: Option<FileHandle>,
        _crtime: Option<SystemTime>,
        _chgtime: Option<SystemTime>,
        _bkuptime: Option<SystemTime>,
        _: Option<BsdFileFlags>,
        _kill_suid_gid: bool,
        reply: ReplyAttr,
    ) {
        self.describe(size.map_or(Ok(()), |size| self.file.set_len(size)), reply);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.later(size as usize, |memory| match self.file.read_at(memory, offset) {
            Ok(len) => reply.data(&memory[..len]),
            Err(error) => reply.error(error.into()),
        });
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.later(data.len(), |memory| {
            memory.copy_from_slice(data);
            match self.file.write_all_at(memory, offset) {
                Ok(()) => reply.written(data.len() as u32),
                Err(error) => reply.error(error.into()),
            }
        });
    }
}
