//! Compares what fstab lists with what is mounted.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail};

/// Fails if `data` belongs on a file system that fstab lists and that is not mounted. A new store would hide the loss of
/// that disk's, and fill the one beneath.
pub fn check_mounted(data: &Path) -> Result<()> {
    let mounts = table("--kernel", ["TARGET", "FSROOT", "MAJ:MIN"]);
    // systemd binds each of a unit's `ReadWritePaths` over itself, which shows nothing new there.
    let is_bound_over_itself = |[point, root, device]: &[PathBuf; 3]| {
        mounts.iter().any(|[outer, outer_root, outer_device]| {
            let is_same_directory =
                point.strip_prefix(outer).is_ok_and(|rest| outer_root.join(rest) == *root);
            outer != point && outer_device == device && is_same_directory
        })
    };
    let is_mounted =
        |path: &Path| mounts.iter().any(|mount| mount[0] == path && !is_bound_over_itself(mount));
    // One that is mounted is not resolved, since its server may hang.
    let listed = table("--fstab", ["TARGET", "SOURCE"]).into_iter();
    let listed =
        listed.filter(|[point, source]| point.is_absolute() && point != source && !is_mounted(point));
    let listed = Vec::from_iter(listed.filter_map(|[point, _]| resolve(&point).ok()));

    let data = resolve(data)?;
    let mut above = data.ancestors().take_while(|it| it.parent().is_some() && !is_mounted(it));
    match above.find(|it| listed.iter().any(|point| point == it)) {
        Some(point) => bail!(
            "fstab lists {}, which is not mounted; mount it, or take it out of fstab to make a new store beneath it",
            point.display()
        ),
        None => Ok(()),
    }
}

/// The canonical form of a path whose end need not exist.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
    Ok(existing.canonicalize()?.iter().chain(path.iter().skip(existing.iter().count())).collect())
}

/// The rows of one of `findmnt`'s tables. A machine without the tool, as in a container, has no fstab either.
fn table<const N: usize>(name: &str, columns: [&str; N]) -> Vec<[PathBuf; N]> {
    let listed = Command::new("findmnt")
        .args([name, "--raw", "--noheadings", "--output", &columns.join(",")])
        .output();
    let text = String::from_utf8_lossy(&listed.map(|it| it.stdout).unwrap_or_default()).into_owned();
    text.lines().filter_map(|line| Vec::from_iter(line.split(' ').map(unescape)).try_into().ok()).collect()
}

/// `--raw` writes a space, a backslash and any byte outside ASCII as `\xNN`.
fn unescape(field: &str) -> PathBuf {
    let mut parts = field.split("\\x");
    let mut bytes = Vec::from(parts.next().unwrap_or_default());
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(2)) {
        bytes.extend(u8::from_str_radix(digits, 16).into_iter().chain(rest.bytes()));
    }
    OsString::from_vec(bytes).into()
}
