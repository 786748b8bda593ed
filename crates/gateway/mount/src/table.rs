//! The kernel's table of mounts, in the format of `/proc/PID/mountinfo`. Reading it touches no file system.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{Dev, makedev};

/// One mount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Unique across all mount namespaces, but used again once the mount has gone.
    pub id: u64,
    /// The file system's device number. For btrfs, that is not the number of its block device.
    pub file_system: Dev,
    pub point: PathBuf,
    pub source: PathBuf,
}

/// The mounts that this process sees, oldest first.
pub fn own() -> Result<Vec<Entry>> {
    Ok(parse(&fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?))
}

/// The same for the process or thread that has this directory in `/proc`. Empty if it has ended.
pub fn of(process: &Path) -> Vec<Entry> {
    parse(&fs::read(process.join("mountinfo")).unwrap_or_default())
}

pub fn parse(table: &[u8]) -> Vec<Entry> {
    table.split(|&byte| byte == b'\n').filter_map(parse_line).collect()
}

fn parse_line(line: &[u8]) -> Option<Entry> {
    let mut fields = line.split(|&byte| byte == b' ');
    Some(Entry {
        id: str::from_utf8(fields.next()?).ok()?.parse().ok()?,
        file_system: parse_device_number(str::from_utf8(fields.nth(1)?).ok()?, 10)?,
        point: unescape(fields.nth(1)?),
        source: unescape(fields.by_ref().skip_while(|field| *field != b"-").nth(2)?),
    })
}

/// Parses `MAJOR:MINOR`.
pub fn parse_device_number(text: &str, radix: u32) -> Option<Dev> {
    let (major, minor) = text.split_once(':')?;
    Some(makedev(u32::from_str_radix(major, radix).ok()?, u32::from_str_radix(minor, radix).ok()?))
}

/// The kernel writes a space, tab, newline or backslash as a backslash and three octal digits.
fn unescape(mut field: &[u8]) -> PathBuf {
    let mut path = Vec::new();
    while let [first, rest @ ..] = field {
        let digits = rest.get(..3).filter(|_| *first == b'\\');
        let escaped = digits.and_then(|digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok());
        path.push(escaped.unwrap_or(*first));
        field = if escaped.is_some() { &rest[3..] } else { rest };
    }
    OsString::from_vec(path).into()
}
