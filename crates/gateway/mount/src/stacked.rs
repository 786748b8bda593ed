//! File systems that keep their data on the target: an overlay whose upper directory is there, or one on a loop device whose
//! file is. Their users are the target's too.
//!
//! The kernel gives that place only as a path. It is looked up among the earlier mounts of the first table that lists the
//! file system, where it was most likely mounted. That touches no file system.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::Dev;

use crate::processes::Process;
use crate::table::{self, Entry};

#[derive(Default)]
pub struct Stacked {
    /// Whether each file system that has been seen is one of them.
    verdicts: BTreeMap<Dev, bool>,
    mounts: Vec<Entry>,
}

impl Stacked {
    pub fn add_table(&mut self, table: &[Entry], is_target: impl Fn(&Entry) -> bool) {
        for (index, mount) in table.iter().enumerate() {
            if !self.verdicts.contains_key(&mount.file_system) {
                let below = backing_path(mount).and_then(|path| holder(&table[..index], &path));
                let verdict = below.is_some_and(|it| is_target(it) || self.verdicts[&it.file_system]);
                self.verdicts.insert(mount.file_system, verdict);
            }
            if self.verdicts[&mount.file_system] {
                self.mounts.push(mount.clone());
            }
        }
    }

    /// Whether one of their mounts `matches`, also in the process's present table, since ids and numbers are used again.
    pub fn any(&self, process: &Process, matches: impl Fn(&Entry) -> bool) -> bool {
        let key = |it: &Entry| (it.file_system, it.source.clone(), it.upper_directory.clone());
        self.mounts.iter().find(|it| matches(it)).is_some_and(|known| {
            table::of(process.directory()).iter().any(|it| matches(it) && key(it) == key(known))
        })
    }
}

fn backing_path(mount: &Entry) -> Option<PathBuf> {
    mount.upper_directory.clone().or_else(|| {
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
            stacked.add_table(&table::parse(text), |it| it.source == Path::new("/dev/nbd0"));
        }
        assert_eq!(Vec::from_iter(stacked.mounts.iter().map(|it| it.id)), [5, 11]);
    }
}
