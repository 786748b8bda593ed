//! A raw block device for a node: a loop device with direct I/O on a written file.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The kernel frees it when it was last closed, even if this process is killed.
pub struct LoopDevice {
    pub path: PathBuf,
    _open: File,
}

impl LoopDevice {
    pub fn create(image: &Path, bytes: u64) -> Result<Self> {
        crate::direct::write_file(image, bytes)?;
        let path = PathBuf::from(as_root("losetup --find --show --direct-io=on $0", image)?);
        let user = rustix::process::geteuid().as_raw();
        let opened = as_root(&format!("chown {user} $0"), &path).and_then(|_| Ok(File::open(&path)?));
        // On a device that is open, this takes effect at the last close.
        as_root("losetup --detach $0", &path)?;
        let device = Self { _open: opened?, path };
        let is_direct = as_root("losetup --noheadings --output DIO $0", &device.path)? == "1";
        ensure!(is_direct, "{} does not allow direct I/O: choose another --dir", image.display());
        Ok(device)
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        as_root("chown 0 $0", &self.path).ok();
    }
}

/// Runs a script with the path as `$0`, and gives what it printed.
fn as_root(script: &str, path: &Path) -> Result<String> {
    let mut command = Command::new(if rustix::process::geteuid().is_root() { "env" } else { "sudo" });
    let output = command.args(["sh", "-c", &script.replace("$0", "\"$0\"")]).arg(path).output();
    let output = output.context("loop devices take root, and sudo did not run")?;
    ensure!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
