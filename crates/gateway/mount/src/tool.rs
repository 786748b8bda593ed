//! The programs that do the work, and where to get them.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};

#[derive(Clone, Copy)]
pub struct Tool {
    name: &'static str,
    package: &'static str,
}

pub const BLKID: Tool = Tool { name: "blkid", package: "util-linux" };
pub const BLOCKDEV: Tool = Tool { name: "blockdev", package: "util-linux" };
pub const BTRFS: Tool = Tool { name: "btrfs", package: "btrfs-progs" };
pub const DD: Tool = Tool { name: "dd", package: "coreutils" };
pub const FSFREEZE: Tool = Tool { name: "fsfreeze", package: "util-linux" };
pub const FSTRIM: Tool = Tool { name: "fstrim", package: "util-linux" };
pub const LOSETUP: Tool = Tool { name: "losetup", package: "mount" };
pub const MKFS: Tool = Tool { name: "mkfs.ext4", package: "e2fsprogs" };
pub const MKFS_BTRFS: Tool = Tool { name: "mkfs.btrfs", package: "btrfs-progs" };
pub const MKFS_XFS: Tool = Tool { name: "mkfs.xfs", package: "xfsprogs" };
pub const MODPROBE: Tool = Tool { name: "modprobe", package: "kmod" };
pub const MOUNT: Tool = Tool { name: "mount", package: "mount" };
pub const NBD_CLIENT: Tool = Tool { name: "nbd-client", package: "nbd-client" };
pub const NSENTER: Tool = Tool { name: "nsenter", package: "util-linux" };
pub const RESIZE2FS: Tool = Tool { name: "resize2fs", package: "e2fsprogs" };
pub const RMDIR: Tool = Tool { name: "rmdir", package: "coreutils" };
pub const SH: Tool = Tool { name: "sh", package: "dash" };
pub const SYNC: Tool = Tool { name: "sync", package: "coreutils" };
pub const UMOUNT: Tool = Tool { name: "umount", package: "mount" };
pub const UNSHARE: Tool = Tool { name: "unshare", package: "util-linux" };
pub const WIPEFS: Tool = Tool { name: "wipefs", package: "util-linux" };
pub const XFS_GROWFS: Tool = Tool { name: "xfs_growfs", package: "xfsprogs" };

impl Tool {
    /// Looks in `PATH`, and where `su` leaves out of it.
    pub fn find(self) -> Result<PathBuf> {
        let Self { name, package } = self;
        let path = env::var_os("PATH").unwrap_or_default();
        let directories = env::split_paths(&path).chain(["/usr/sbin".into(), "/sbin".into()]);
        let found = directories.map(|directory| directory.join(name)).find(|file| file.is_file());
        found.with_context(|| format!("{name} is missing; install it (on Debian: apt install {package})"))
    }

    /// No request to stop takes it from under the file system: neither Ctrl-C, nor the SIGTERM that a
    /// service manager sends to every process of a service.
    pub fn command(self) -> Result<Command> {
        let mut command = Command::new(self.find()?);
        command.process_group(0).stdin(Stdio::null()).env("LC_ALL", "C");
        parvol_io::block_stop_signals(&mut command);
        Ok(command)
    }
}

/// Runs a program that must succeed, and gives what it printed. One that is given a volume's device is run by its
/// [`DeviceNode`](crate::DeviceNode).
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| cannot_run(command))?;
    expect_success(command, &output)
}

pub fn cannot_run(command: &Command) -> String {
    format!("cannot run {}", command.get_program().display())
}

pub fn expect_success(command: &Command, output: &Output) -> Result<String> {
    ensure!(output.status.success(), "{} failed: {}", command.get_program().display(), line(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// A program's complaint, on one line.
pub fn line(text: &[u8]) -> String {
    String::from_utf8_lossy(text).split_whitespace().take(60).collect::<Vec<_>>().join(" ")
}
