//! File systems that keep their data on the target: an overlay whose top layer is there, or one on a loop device whose
//! file is. Their users are the target's too.
//!
//! The kernel gives that place only as a path. It is looked up among the earlier mounts of the first table that lists the
//! file system, where it was most likely mounted. That touches no file system. A path can mislead, as after
//! `pivot_root` or with a symbolic link, so the file systems must confirm it before anybody counts as a user.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Dev, StatFs, statfs};
use rustix::io::Errno;

use crate::processes::Process;
use crate::table::{self, Entry};

/// How often the counts of two file systems are compared before they are taken to differ.
const COMPARISONS: usize = 8;

#[derive(Default)]
pub struct Stacked {
    /// Each file system that has been seen, with a claim if it seems to be one of them.
    claims: BTreeMap<Dev, Option<Claim>>,
    mounts: Vec<Entry>,
}

/// Where a file system's path says that its data is. These paths lead there from this process.
struct Claim {
    data: PathBuf,
    holder: PathBuf,
    /// The holder's number, unless that is the target.
    between: Option<Dev>,
    /// The root of an overlay, or else the loop device.
    top: PathBuf,
    is_overlay: bool,
}

impl Stacked {
    /// `root` leads to the root directory of the process that has this table.
    pub fn add_table(&mut self, table: &[Entry], root: &Path, is_target: impl Fn(&Entry) -> bool) {
        let reach = |path: &Path| root.join(path.strip_prefix("/").unwrap_or(path));
        for (index, mount) in table.iter().enumerate() {
            if !self.claims.contains_key(&mount.file_system) {
                let claim = backing_path(mount).and_then(|path| {
                    let (below, is_overlay) = (holder(&table[..index], &path)?, mount.top_layer.is_some());
                    let between = (!is_target(below)).then_some(below.file_system);
                    between.is_none_or(|it| self.claims[&it].is_some()).then(|| Claim {
                        data: reach(&path),
                        holder: reach(&below.point),
                        between,
                        top: if is_overlay { reach(&mount.point) } else { mount.source.clone() },
                        is_overlay,
                    })
                });
                self.claims.insert(mount.file_system, claim);
            }
            if self.claims[&mount.file_system].is_some() {
                self.mounts.push(mount.clone());
            }
        }
    }

    /// Whether one of their mounts `matches`, also in the process's present table, since ids and numbers are used again.
    /// This may wait for a file system.
    pub fn any(
        &self,
        process: &Process,
        matches: impl Fn(&Entry) -> bool,
        is_on_target: impl Fn(&Path) -> bool,
    ) -> bool {
        let key = |it: &Entry| (it.file_system, it.source.clone(), it.top_layer.clone());
        self.mounts.iter().find(|it| matches(it)).is_some_and(|known| {
            table::of(process.directory()).iter().any(|it| matches(it) && key(it) == key(known))
                && self.confirms(known.file_system, is_on_target)
        })
    }

    fn confirms(&self, file_system: Dev, is_on_target: impl Fn(&Path) -> bool) -> bool {
        self.claims[&file_system].as_ref().filter(|it| it.is_true()).is_some_and(|claim| {
            match claim.between {
                None => is_on_target(&claim.holder),
                Some(number) => {
                    fs::metadata(&claim.holder).is_ok_and(|it| it.dev() == number)
                        && self.confirms(number, is_on_target)
                }
            }
        })
    }
}

impl Claim {
    fn is_true(&self) -> bool {
        if self.is_overlay {
            // An overlay reports the counts of its top layer's file system, which may change meanwhile.
            let counts = |it: StatFs| (it.f_bsize, it.f_blocks, it.f_bfree, it.f_files, it.f_ffree);
            return (0..COMPARISONS).any(|_| match (statfs(&self.top), statfs(&self.holder)) {
                (Ok(top), Ok(holder)) => top.f_type != holder.f_type && counts(top) == counts(holder),
                _ => false,
            });
        }
        let behind = File::open(&self.top).and_then(|device| parvol_io::backing_file(&device));
        match (behind, fs::metadata(&self.data)) {
            (Ok(behind), Ok(file)) => behind == (file.dev(), file.ino()),
            // Both are on an XFS that has shut down.
            (Err(first), Err(second)) => {
                [first, second].iter().all(|it| Errno::from_io_error(it) == Some(Errno::IO))
            }
            _ => false,
        }
    }
}

fn backing_path(mount: &Entry) -> Option<PathBuf> {
    mount.top_layer.clone().or_else(|| {
        let number = mount.source.to_str()?.strip_prefix("/dev/loop")?.split('p').next()?;
        let path = fs::read_to_string(format!("/sys/block/loop{number}/loop/backing_file")).ok()?;
        Some(path.trim_end().into())
    })
}

/// The root does not count: a path from another namespace, or from a detached mount, would seem to be on it.
fn holder<'a>(table: &'a [Entry], path: &Path) -> Option<&'a Entry> {
    table.iter().rfind(|it| path.starts_with(&it.point) && it.point != Path::new("/"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlay_counts_only_if_its_upper_directory_was_on_the_target() {
        let host = br"1 0 8:1 / / rw - ext4 /dev/sda1 rw
2 1 0:2 / /earlier rw - overlay none rw,upperdir=/srv/a\040b/up
3 1 43:0 / /srv/a\040b rw - ext4 /dev/nbd0 rw
4 3 0:4 / /srv/a\040b/tmp rw - tmpfs none rw
5 1 0:5 / /on rw - overlay none rw,lowerdir=/usr,upperdir=/srv/a\040b/up,workdir=/srv/a\040b/work
6 1 0:6 / /nested rw - overlay none rw,upperdir=/srv/a\040b/tmp/up
7 1 0:7 / /beside rw - overlay none rw,upperdir=/srv/a\040bc/up
8 1 0:8 / /other rw - overlay none rw,upperdir=/data/up";
        let container = b"9 0 43:0 / /data rw - ext4 /dev/nbd0 rw
10 0 0:8 / /other rw - overlay none rw,upperdir=/data/up
11 0 0:5 / /on rw - overlay none rw";
        let mut stacked = Stacked::default();
        for text in [&host[..], container] {
            stacked.add_table(&table::parse(text), Path::new("/"), |it| it.source == Path::new("/dev/nbd0"));
        }
        assert_eq!(Vec::from_iter(stacked.mounts.iter().map(|it| it.id)), [5, 11]);
    }
}
