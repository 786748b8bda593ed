//! The signatures by which the system recognises file systems, partition tables, RAID members, LVM and
//! swap on a device or in a file.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::tool::{BLOCKDEV, WIPEFS, run};

/// The type of each signature, such as `ext4` or `gpt`. Unlike blkid, wipefs lists all of them when
/// there are several.
pub fn find(path: &Path) -> Result<Vec<String>> {
    let listed = run(WIPEFS.command()?.args(["--noheadings", "--output", "TYPE", "--"]).arg(path))?;
    let kinds: BTreeSet<_> = listed.lines().map(|kind| kind.trim().to_owned()).collect();
    Ok(kinds.into_iter().collect())
}

/// Erases every signature. The caller must hold the device exclusively, because wipefs is told not to
/// check that it is unused.
pub fn erase(path: &Path) -> Result<()> {
    run(WIPEFS.command()?.args(["--all", "--force", "--quiet", "--"]).arg(path))?;
    let left = find(path)?;
    ensure!(left.is_empty(), "wipefs left the signatures of {}", left.join(", "));
    Ok(())
}

/// Makes the kernel drop the partitions of a device whose table was erased. Nothing may hold the device.
pub fn reread_partitions(device: &Path) -> Result<()> {
    run(BLOCKDEV.command()?.arg("--rereadpt").arg(device)).map(drop)
}
