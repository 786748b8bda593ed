//! The copies of a mount that other mounts' commands took with them into their mount namespaces.

use std::ffi::CStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;

use crate::identity::FileSystemId;
use crate::processes::Process;
use crate::table;
use crate::tool::{NSENTER, UMOUNT, run};

/// The name of the first process in the namespaces of a mount's command.
pub const COMMAND_INIT: &CStr = c"parvol-init";

/// Unmounts those that are idle, as Linux does by itself where mounts are shared. The device must still be the target's.
pub(crate) fn unmount_from_commands(target: &FileSystemId) {
    for process in Process::all().flatten().filter(|it| is_command(it.directory())) {
        let copy = table::of(process.directory()).into_iter().rfind(|it| it.point == target.point);
        if copy.is_some_and(|it| it.file_system == target.number && it.source == target.device()) {
            unmount(process.directory(), &target.point).ok();
        }
    }
}

/// Any process can take the name, so it must also have this one's root directory and user namespace.
fn is_command(process: &Path) -> bool {
    let file = |process: &Path, link| fs::metadata(process.join(link)).ok().map(|it| (it.dev(), it.ino()));
    fs::read(process.join("comm")).is_ok_and(|name| name.trim_ascii_end() == COMMAND_INIT.to_bytes())
        && ["ns/user", "root"].iter().all(|link| file(process, link) == file("/proc/self".as_ref(), link))
}

/// `umount` must find itself in that namespace's `/proc`. No program of that namespace is run.
fn unmount(process: &Path, point: &Path) -> Result<String> {
    let mut nsenter = NSENTER.command()?;
    nsenter.arg(format!("--pid={}/ns/pid", process.display())).arg(UMOUNT.find()?);
    nsenter.args(["--internal-only", "--no-mtab", "--no-canonicalize", "--namespace"]);
    run(nsenter.arg(process.join("ns/mnt")).arg(point))
}
