//! Telling whether a file or a device is only memory, so that a sync makes nothing durable.
//!
//! This follows a path down through overlays, file systems, partitions, device-mapper and RAID members, and loop
//! devices. It cannot see behind a network, FUSE or a hypervisor.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, major, minor, statfs, statx};

use super::is_on_supported_file_system;

/// In another mount namespace, a backing path can lead back to the device that it backs.
const MAX_LAYERS: u32 = 16;
const RAMFS_MAGIC: u32 = 0x8584_58f6;

/// Why a sync may make nothing durable. The worse reason is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// A loop device whose file cannot be found, or is not on ext4 or XFS.
    HiddenLoopFile,
    /// This kind of memory, such as "tmpfs".
    Memory(&'static str),
}

/// What makes the block device, file or directory at `path` volatile, or may.
/// A path that does not exist yet is judged by where it would be made.
pub fn volatile_backing(path: &Path) -> Option<Volatility> {
    let path = std::path::absolute(path).ok()?;
    of_path(path.ancestors().find(|ancestor| ancestor.exists())?, MAX_LAYERS)
}

/// The name of the path's file system, if that has no device at all.
pub(super) fn memory_file_system(path: &Path) -> Option<&'static str> {
    let kinds = [(libc::TMPFS_MAGIC as u32, "tmpfs"), (RAMFS_MAGIC, "ramfs")];
    let magic = statfs(path).ok()?.f_type as u32;
    kinds.into_iter().find_map(|(kind, name)| (kind == magic).then_some(name))
}

fn of_path(path: &Path, layers: u32) -> Option<Volatility> {
    let (found, layers) = (path.metadata().ok()?, layers.checked_sub(1)?);
    let in_sysfs = |number| PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
    if found.file_type().is_block_device() {
        of_device(&in_sysfs(found.rdev()), layers)
    } else if major(found.dev()) != 0 {
        of_device(&in_sysfs(found.dev()), layers)
    } else {
        memory_file_system(path).map(Volatility::Memory).or_else(|| of_mount(path, layers))
    }
}

/// For a file system whose files do not name their device, such as an overlay or btrfs.
fn of_mount(path: &Path, layers: u32) -> Option<Volatility> {
    let id = format!("{} ", statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id);
    let mounts = fs::read("/proc/self/mountinfo").ok()?;
    let mounts = String::from_utf8_lossy(&mounts);
    let (_, mount) = mounts.lines().find(|line| line.starts_with(&id))?.split_once(" - ")?;
    let below = match mount.split(' ').collect::<Vec<_>>()[..] {
        ["overlay", _, options]
            if options.split(',').any(|it| ["volatile", "fsync=volatile"].contains(&it)) =>
        {
            return Some(Volatility::Memory("an overlay that ignores syncs"));
        }
        ["overlay", _, options] => options.split(',').find_map(|option| option.strip_prefix("upperdir="))?,
        [_, source, _] if source.starts_with("/dev/") => {
            return fs::metadata(source)
                .ok()?
                .file_type()
                .is_block_device()
                .then(|| of_path(source.as_ref(), layers))?;
        }
        _ => return None,
    };
    Some(unescape(below)).filter(|below| below.is_absolute()).and_then(|below| of_path(&below, layers))
}

/// `directory` is the device's in sysfs. One volatile member is enough, since any block may lie on it.
fn of_device(directory: &Path, layers: u32) -> Option<Volatility> {
    let (mut directory, layers) = (directory.canonicalize().ok()?, layers.checked_sub(1)?);
    if directory.join("partition").exists() {
        directory.pop();
    }
    match directory.file_name()?.to_str()?.trim_end_matches(|c: char| c.is_ascii_digit()) {
        "ram" => return Some(Volatility::Memory("a RAM disk")),
        "zram" => return Some(Volatility::Memory("zram")),
        "nullb" => return Some(Volatility::Memory("null_blk")),
        _ => {}
    }
    if let Ok(name) = fs::read(directory.join("loop/backing_file")) {
        return of_backing_file(name.strip_suffix(b"\n")?, layers);
    }
    let members = fs::read_dir(directory.join("slaves")).ok()?.flatten();
    members.filter_map(|member| of_device(&member.path(), layers)).max()
}

fn of_backing_file(name: &[u8], layers: u32) -> Option<Volatility> {
    let file = Path::new(OsStr::from_bytes(name));
    let file = match name.ends_with(b" (deleted)") {
        true if name.starts_with(b"/memfd:") => return Some(Volatility::Memory("a memfd")),
        true => file.parent()?,
        false => file,
    };
    let is_followed = file.metadata().is_ok_and(|found| {
        found.file_type().is_block_device() || is_on_supported_file_system(file).unwrap_or(false)
    });
    of_path(file, layers).or((!is_followed).then_some(Volatility::HiddenLoopFile))
}

/// The kernel writes a space, a comma or a backslash in a mount's options as a backslash and three octal digits.
fn unescape(text: &str) -> PathBuf {
    let mut parts = text.split('\\');
    let mut path = parts.next().unwrap_or_default().to_owned();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.extend(u8::from_str_radix(digits, 8).map(char::from));
        path.push_str(rest);
    }
    path.into()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Few kernels that run the tests have these drivers, so this uses a copy of their entries in sysfs.
    #[test]
    fn a_ram_disk_is_found_under_partitions_and_stacked_devices() {
        let sysfs = tempfile::tempdir().unwrap();
        let at = |name: &str| sysfs.path().join(name);
        for directory in ["zram0", "ram12/ram12p1", "sda/slaves", "md0/slaves", "dm-0/slaves", "dm-1/slaves"]
        {
            fs::create_dir_all(at(directory)).unwrap();
        }
        fs::write(at("ram12/ram12p1/partition"), "1\n").unwrap();
        let members =
            [("md0", "sda"), ("md0", "ram12/ram12p1"), ("dm-0", "md0"), ("dm-1", "sda"), ("dm-1", "dm-1")];
        for (device, member) in members {
            symlink(at(member), at(device).join("slaves").join(at(member).file_name().unwrap())).unwrap();
        }
        let found = ["zram0", "dm-0", "sda", "dm-1"].map(|device| of_device(&at(device), MAX_LAYERS));
        assert_eq!(
            found,
            [Some(Volatility::Memory("zram")), Some(Volatility::Memory("a RAM disk")), None, None]
        );
    }
}
