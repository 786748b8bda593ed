//! A device's name in `/dev`, which the kernel gives to another disk as soon as nobody has this one open.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use anyhow::{Context, Result, ensure};

use crate::{queue, tool};

/// The name of one disk. Every program that is given the [path](Self::path) must be run through this.
///
/// The program inherits an open descriptor, so the name stays this disk's for as long as it lives, also after this
/// process has gone.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct DeviceNode {
    path: PathBuf,
    /// Changes when a loop device's name goes to another disk. The NBD driver keeps it.
    disk_sequence: Option<String>,
    label: Option<String>,
}

impl DeviceNode {
    /// The disk that has this name now.
    pub(crate) fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), disk_sequence: disk_sequence(path), label: label(path) }
    }

    /// Such as `/dev/loop0`.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if the disk has lost the name. This process must not keep the file, because the last close waits for I/O.
    pub fn open(&self) -> Result<File> {
        let shown = self.path.display();
        let device = File::open(&self.path).with_context(|| format!("cannot open {shown}"))?;
        self.check().map(|()| device)
    }

    /// Like [`open`](Self::open), for a process that must not wait for the device.
    pub fn reserve(&self) -> Result<impl Sized> {
        self.check().map(|()| reserve(self.path.clone()))
    }

    pub(crate) fn size_bytes(&self) -> Result<u64> {
        let sectors: u64 = fs::read_to_string(queue::sysfs(&self.path).join("size"))?.trim().parse()?;
        Ok(sectors * 512)
    }

    pub(crate) fn has_sectors(&self) -> bool {
        !self.size_bytes().is_ok_and(|bytes| bytes == 0)
    }

    /// Whether another disk has the name now, and with it the device's number. Its mount may even have the same id.
    pub(crate) fn is_reassigned(&self) -> bool {
        label(&self.path).is_some_and(|label| Some(label) != self.label)
    }

    fn check(&self) -> Result<()> {
        let is_same = disk_sequence(&self.path) == self.disk_sequence && !self.is_reassigned();
        ensure!(is_same, "{} has been detached", self.path.display());
        Ok(())
    }

    pub(crate) fn spawn(&self, command: &mut Command) -> Result<Child> {
        let child = command.stdin(self.open()?).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        // The command would keep the device open.
        command.stdin(Stdio::null());
        child.with_context(|| tool::cannot_run(command))
    }

    pub(crate) fn output(&self, command: &mut Command) -> Result<Output> {
        Ok(self.spawn(command)?.wait_with_output()?)
    }

    /// Runs a program that must succeed, and gives what it printed.
    pub(crate) fn run(&self, command: &mut Command) -> Result<String> {
        let output = self.output(command)?;
        tool::expect_success(command, &output)
    }
}

/// Keeps the device open until the result is dropped. A thread opens it, since that waits while `sync` waits for its I/O.
pub(crate) fn reserve(device: PathBuf) -> impl Sized {
    std::thread::Builder::new().name("reserve".into()).spawn(|| File::open(device))
}

/// What a device that is in use was set up with. A mount's is its [own](parvol_gateway::device_label).
fn label(device: &Path) -> Option<String> {
    let read = |file| fs::read_to_string(queue::sysfs(device).join(file)).ok();
    // An NBD device that was connected without netlink has only the last.
    ["loop/sizelimit", "backend", "pid"].into_iter().find_map(read)
}

fn disk_sequence(device: &Path) -> Option<String> {
    fs::read_to_string(queue::sysfs(device).join("diskseq")).ok()
}
