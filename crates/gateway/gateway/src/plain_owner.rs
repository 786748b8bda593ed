//! Gets a volume from a mount that has no cgroup, once its users are known to have stopped (C6).
//!
//! [`parvol_api::lease`] has the terms.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use parvol_api::lease::{ReleaseProgress, RequestRelease, UNRECORDED_OWNER, is_plain_mount};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{OwnerProcess, VolumeIdentity, VolumeView};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::identity;

/// The least [label](device_label).
const LABEL_BASE: u64 = 1 << 62;

/// Succeeds once no plain mount stands in the way of replacing the attachment that was `seen`, and gives whether a silent
/// one still owns the volume. Repeat it within a second while it is too early.
pub fn await_plain_owner(
    managers: &Managers,
    volume: &VolumeView,
    seen: VolumeIdentity,
    host_is_off: bool,
) -> Result<bool, CallError> {
    let (name, own) = (&volume.summary.name, identity::this_process());
    if volume.summary.owner.as_deref() == Some(UNRECORDED_OWNER) && !host_is_off {
        return Err(CallError::refused(format!(
            "{name} is attached by {UNRECORDED_OWNER}, which may be a mount whose users answer from their caches; make \
             sure that they have stopped, and then repeat this with --force --host-is-off"
        )));
    }
    let Some(owner) = volume.summary.owner.as_deref().filter(|owner| is_plain_mount(owner)) else {
        return Ok(false);
    };
    let request = |host_is_off| match managers.request_release(name, seen, RequestRelease { host_is_off }) {
        // A manager of 0.3.0 cannot pass it on.
        Err(error) if error.is_unknown_call() => Ok(ReleaseProgress::Silent),
        progress => progress,
    };
    let mut progress = request(host_is_off)?;
    if progress == ReleaseProgress::Silent && !host_is_off {
        let local = volume.owner_process.filter(|it| own.is_some_and(|own| own.host == it.host));
        if !local.map_or(Ok(false), has_gone)? {
            return Err(CallError::refused(format!(
                "{name} is attached by {owner}, which does not answer, so its users may still be answering from their \
                 caches; turn that host off or stop them, and then repeat this with --force --host-is-off"
            )));
        }
        progress = request(true)?;
    }
    match progress {
        ReleaseProgress::Done => Ok(false),
        ReleaseProgress::Silent => Ok(true),
        ReleaseProgress::Asked => Err(CallError::TooEarly(format!(
            "{owner} has been asked to stop its users, and releases {name} once nothing on its host uses the file system"
        ))),
    }
}

/// Whether the volume's owner is a plain mount that the managers would replace without regard to its users, as 0.3.0 does.
pub fn is_unguarded(managers: &Managers, volume: &VolumeView) -> Result<bool, CallError> {
    if !volume.summary.owner.as_deref().is_some_and(is_plain_mount) {
        return Ok(false);
    }
    // No attachment has this epoch, so no mount is asked. A manager that knows the call also guards plain mounts.
    let nobody = VolumeIdentity { id: volume.summary.id, epoch: 0 };
    match managers.request_release(&volume.summary.name, nobody, RequestRelease { host_is_off: false }) {
        Ok(_) | Err(CallError::Changed(_)) => Ok(false),
        Err(error) if error.is_unknown_call() => Ok(true),
        Err(error) => Err(error),
    }
}

/// The number by which a mount's block device can be found from anywhere on its host, also after the mount's death.
///
/// A loop device has it as its limit of size, so it is a multiple of the sector and larger than any volume.
pub fn device_label(mount: OwnerProcess) -> u64 {
    let bits = mount.start.wrapping_add(mount.pid.into()) % (1 << 53);
    LABEL_BASE | (bits << 9)
}

/// Whether a mount of this host has ended, and its file system with it. One that is left and idle is unmounted.
fn has_gone(mount: OwnerProcess) -> Result<bool, CallError> {
    if identity::is_running_here(mount) {
        return Ok(false);
    }
    let Some(device) = device_of(mount) else { return Ok(true) };
    // Or else the mount runs in another PID namespace.
    if !disconnect_if_abandoned(&device) {
        return Ok(device_of(mount).is_none());
    }
    let is_in_use = || device_of(mount).is_some() && is_claimed(&device);
    if is_in_use() {
        Command::new("umount").args(["--all-targets", "--no-canonicalize"]).arg(&device).output().ok();
    }
    if is_in_use() {
        return Err(CallError::TooEarly(format!(
            "the last mount has died, but its file system is still in use; stop what `fuser -vm {}` lists, and any \
             container that holds it",
            device.display()
        )));
    }
    Ok(true)
}

/// Gives whether this is the device of a mount that was killed together with the guard that locks it. The NBD driver
/// keeps the requests of such a device, and so their processes, until it is disconnected.
pub fn disconnect_if_abandoned(device: &Path) -> bool {
    // While it is open, it goes to no other mount.
    let Some(held) = File::open(device).ok().filter(|held| held.try_lock().is_ok()) else { return false };
    let is_a_mounts = label_of(device).is_some_and(|label| label >= LABEL_BASE);
    if is_a_mounts && device.to_string_lossy().starts_with("/dev/nbd") {
        let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
        Command::new("nbd-client").env("PATH", path).arg("-d").arg(device).stdin(held).output().ok();
    }
    is_a_mounts
}

fn device_of(mount: OwnerProcess) -> Option<PathBuf> {
    let names = fs::read_dir("/sys/block").ok()?.flatten().map(|entry| entry.file_name());
    names
        .map(|name| Path::new("/dev").join(name))
        .find(|device| label_of(device) == Some(device_label(mount)))
}

fn label_of(device: &Path) -> Option<u64> {
    let sysfs = Path::new("/sys/block").join(device.file_name()?);
    let read = |file| fs::read_to_string(sysfs.join(file)).ok()?.trim().parse().ok();
    ["loop/sizelimit", "backend"].into_iter().find_map(read)
}

/// Whether a file system, or anything else, has the block device to itself.
pub fn is_claimed(device: &Path) -> bool {
    let flags = OFlags::RDONLY | OFlags::EXCL | OFlags::CLOEXEC;
    rustix::fs::open(device, flags, Mode::empty()).err() == Some(Errno::BUSY)
}
