//! Puts the processes of a mount's command back into its cgroup, so that a freeze stops them all.
//!
//! A process can leave a cgroup, or be moved by another, as `su` is by systemd-logind. It cannot leave the command's PID
//! namespace, where even an orphan descends from the first process.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rustix::io::Errno;
use rustix::process::{Pid, RawPid, Signal, kill_process};

use crate::cgroup::{COMMAND_PREFIX, Cgroup};
use crate::copies::COMMAND_INIT;

/// After this many searches a command's processes are taken to be evading them.
const SEARCHES: usize = 100;

/// For each command that has this cgroup or one below it, which the caller has frozen. A command whose processes cannot all
/// be put back is killed. Gives whether all are known to be frozen or killed.
pub(crate) fn put_back(cgroup: &Cgroup) -> bool {
    if !cgroup.is_commands() {
        let entries = fs::read_dir(cgroup.path()).into_iter().flatten().flatten();
        let children = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
        return children
            .fold(true, |all, it| put_back(&cgroup.child(&it.file_name().to_string_lossy())) & all);
    }
    let inits = inits_of(cgroup);
    gather(cgroup, &inits) || !inits.is_empty() && inits.into_iter().all(kill)
}

/// A list of children may skip one while another ends, so it searches until it finds the same processes twice.
fn gather(cgroup: &Cgroup, inits: &[RawPid]) -> bool {
    let mut known = BTreeSet::new();
    for _ in 0..SEARCHES {
        let members = members_of(cgroup.path().into());
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(members.iter().chain(inits).copied()));
        while let Some(process) = next.pop() {
            if !found.insert(process) {
                continue;
            }
            // It is frozen before its children are listed, so it gets no further ones.
            if !members.contains(&process) && !take(cgroup, process) {
                return false;
            }
            next.extend(children_of(process));
        }
        if std::mem::replace(&mut known, found) == known {
            return true;
        }
    }
    false
}

/// The namespace's first process, wherever it is. Its parent is the process that has made the cgroup and named it.
fn inits_of(cgroup: &Cgroup) -> Vec<RawPid> {
    let name = cgroup.path().file_name().unwrap_or_default().to_string_lossy();
    let maker = name.strip_prefix(COMMAND_PREFIX).and_then(|rest| rest.split('-').next()?.parse().ok());
    let is_init = |process: &RawPid| {
        fs::read(format!("/proc/{process}/comm"))
            .is_ok_and(|it| it.trim_ascii_end() == COMMAND_INIT.to_bytes())
    };
    maker.into_iter().flat_map(children_of).filter(is_init).collect()
}

/// With those of the cgroups below it.
fn members_of(directory: PathBuf) -> BTreeSet<RawPid> {
    let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
    let children = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    children.flat_map(|it| members_of(it.path())).chain(read_ids(directory.join("cgroup.procs"))).collect()
}

fn children_of(process: RawPid) -> Vec<RawPid> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.flat_map(|thread| read_ids(thread.path().join("children"))).collect()
}

/// A process that this one's PID namespace does not have is listed as zero.
fn read_ids(file: PathBuf) -> Vec<RawPid> {
    let text = fs::read_to_string(file).unwrap_or_default();
    text.split_whitespace().filter_map(|id| id.parse().ok()).filter(|&id| id > 0).collect()
}

/// Gives whether it is there now, or has ended.
fn take(cgroup: &Cgroup, process: RawPid) -> bool {
    let taken = Pid::from_raw(process).map_or(Ok(()), |process| cgroup.take(process));
    taken.err().is_none_or(|error| Errno::from_io_error(&error) == Some(Errno::SRCH))
}

fn kill(init: RawPid) -> bool {
    Pid::from_raw(init)
        .is_some_and(|init| matches!(kill_process(init, Signal::KILL), Ok(()) | Err(Errno::SRCH)))
}
