//! Being a well-behaved process: logs, signals, limits and pid files.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::Write;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::cli::Global;
use crate::log;

/// How long a process that was just killed may take to let go of its pid file.
const HANDOVER: Duration = Duration::from_secs(3);

static INHERITED: OnceLock<(Mode, Option<u64>)> = OnceLock::new();

pub fn prepare(global: &Global) -> Result<()> {
    log::start(global.log)?;
    // Sockets, configurations, metadata and logs are all private to their owner.
    let umask = rustix::process::umask(Mode::RWXG | Mode::RWXO);
    // A manager has two connections for each node, and the usual soft limit is 1,024.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).ok();
    INHERITED.get_or_init(|| (umask, files.current));
    if global.supervised {
        signal_hook::flag::register(SIGINT, Arc::default())?;
    }
    Ok(())
}

/// The umask and the soft limit of open files that this process had before [`prepare`].
pub fn inherited() -> (Mode, Option<u64>) {
    *INHERITED.get().expect("the process is prepared first")
}

/// The signals that ask this process to stop. From now on they no longer kill it.
pub fn stop_signals(supervised: bool) -> Result<Signals> {
    let interrupt = (!supervised).then_some(SIGINT);
    Ok(Signals::new([SIGTERM].into_iter().chain(interrupt))?)
}

/// A database must not lose its disk because a terminal was closed or a log was rotated.
pub fn survive_hang_ups() -> Result<()> {
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    Ok(())
}

thread_local! {
    static CONTAINS_PANIC: Cell<bool> = const { Cell::new(false) };
}

/// Gives `None` if the work panics. It must share no state that it changes. A panic anywhere else aborts the process.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    let before = CONTAINS_PANIC.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work)).ok();
    CONTAINS_PANIC.set(before);
    result
}

pub fn is_panic_contained() -> bool {
    CONTAINS_PANIC.get()
}

/// Whether this process ignores a signal, as it does SIGHUP under `nohup`.
pub fn is_ignored(signal: i32) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// A file that names this process. It is locked for as long as the process lives, so a stale one is
/// never taken for the name of whoever has that number now.
pub struct PidFile {
    _locked: File,
}

impl PidFile {
    pub fn claim(path: &Path) -> Result<Self> {
        let cannot = || format!("cannot write {}", path.display());
        let mut file =
            File::options().write(true).create(true).truncate(false).open(path).with_context(cannot)?;
        let deadline = Instant::now() + HANDOVER;
        while file.try_lock().is_err() {
            ensure!(
                Instant::now() < deadline,
                "the process named in {} is still running; stop it first",
                path.display()
            );
            thread::sleep(Duration::from_millis(10));
        }
        file.set_len(0)
            .and_then(|()| file.write_all(format!("{}\n", std::process::id()).as_bytes()))
            .with_context(cannot)?;
        Ok(Self { _locked: file })
    }

    /// The living process that has claimed the file.
    pub fn holder(path: &Path) -> Option<Pid> {
        File::open(path).ok()?.try_lock_shared().err()?;
        Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse::<i32>().ok()?.max(0))
    }
}

/// Where systemd, or the user, has said to keep what must outlast this process.
pub fn service_state_directory() -> Option<PathBuf> {
    directory_in("STATE_DIRECTORY")
}

/// Where such things go otherwise.
pub fn user_state_directory() -> PathBuf {
    let of_user = directory_in("XDG_STATE_HOME").or_else(|| Some(env::home_dir()?.join(".local/state")));
    of_user.unwrap_or("/var/lib".into()).join("parvol")
}

fn directory_in(variable: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os(variable)?).find(|it| it.is_absolute())
}
