//! An empty file whose close can be made to wait. A process that has it open cannot finish its exit meanwhile.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};

use parvol_io::mailbox;
use rustix::fs::{Mode, OFlags};
use rustix::io::retry_on_intr;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
};
use zerocopy::IntoBytes;

use crate::abi::{self, InHeader, InitOut};
use crate::session::{answer_about_file, reply};
use crate::slots::split;

/// The least that the kernel lets a server read into.
const BUFFER_BYTES: usize = 8192;

/// The file's server, whose thread ends once nobody has the file or its mount open. No close waits after this process's end.
pub struct SlowClose(Arc<Shared>);

struct Shared {
    device: OwnedFd,
    /// While closes are held, the requests of those that wait.
    waiting: Mutex<Option<Vec<u64>>>,
}

impl SlowClose {
    /// Also gives the file's mount, which is in no directory. The file is opened through that descriptor's link in `/proc`.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let device = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
        for (key, value) in [
            ("fd", device.as_raw_fd().to_string()),
            ("rootmode", "100000".into()),
            ("user_id", rustix::process::geteuid().as_raw().to_string()),
            ("group_id", rustix::process::getegid().as_raw().to_string()),
        ] {
            fsconfig_set_string(&context, key, value)?;
        }
        fsconfig_create(&context)?;
        let mount = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        let shared = Arc::new(Shared { device, waiting: Mutex::default() });
        let server = shared.clone();
        mailbox::spawn("slow close", move || server.serve())?;
        Ok((Self(shared), mount))
    }

    /// Each close from now on waits for the [release](Self::release).
    pub fn hold(&self) {
        self.0.waiting().get_or_insert_default();
    }

    /// Whether a close waits.
    pub fn is_awaited(&self) -> bool {
        self.0.waiting().as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Ends every wait.
    pub fn release(&self) {
        self.0
            .waiting()
            .take()
            .into_iter()
            .flatten()
            .for_each(|unique| reply(&self.0.device, unique, Ok(&[])));
    }
}

impl Shared {
    fn serve(&self) {
        // Its owner may have a deadline by which a close must be seen to wait.
        rustix::process::setpriority_process(None, -20).ok();
        let mut buffer = vec![0; BUFFER_BYTES];
        while retry_on_intr(|| rustix::io::read(&self.device, &mut buffer[..])).is_ok() {
            let InHeader { opcode, unique, .. } = split::<InHeader>(&buffer).0;
            match (opcode, self.waiting().as_mut()) {
                (abi::FLUSH, Some(waiting)) => waiting.push(unique),
                (abi::FLUSH, None) => reply(&self.device, unique, Ok(&[])),
                (abi::INIT, _) => {
                    let init = InitOut { major: abi::MAJOR, minor: abi::MINOR, ..InitOut::default() };
                    reply(&self.device, unique, Ok(init.as_bytes()));
                }
                _ => answer_about_file(&self.device, opcode, unique, 0),
            }
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Option<Vec<u64>>> {
        self.waiting.lock().expect("a panic ends the process")
    }
}
