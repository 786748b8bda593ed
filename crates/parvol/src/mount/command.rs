//! Runs the command of `parvol mount -- COMMAND` in a cgroup and a PID namespace of its own.
//!
//! The cgroup is what the lease freezes. The namespace makes the kernel kill all of the command's processes when the mount
//! dies, whatever else has died with it. Its first process is `parvol mount-init`, which [holds](Held) the command's volumes.

use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{env, fmt, fs, io, path};

use anyhow::{Context, Result, bail, ensure};
use parvol_io::mailbox;
use parvol_mount::{Cgroup, Held, Placement};
use rustix::fs::Mode;
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, WaitOptions, getrlimit, kill_process, pidfd_open,
    pidfd_send_signal, setrlimit, wait,
};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};

use crate::cli::MountInit;

/// As in a shell, a command that a signal has ended exits with this plus the signal's number.
const SIGNALLED: i32 = 128;

/// A command that has failed. The mount exits with its code.
#[derive(Debug)]
pub struct CommandFailed(u8);

impl CommandFailed {
    pub fn exit_code(&self) -> ExitCode {
        self.0.into()
    }
}

impl fmt::Display for CommandFailed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the command ended with exit code {}", self.0)
    }
}

impl std::error::Error for CommandFailed {}

/// Dropping it removes the cgroup.
pub struct Command {
    words: Vec<OsString>,
    pub cgroup: Cgroup,
    handle: Handle,
}

/// Reaches a [`Command`] from other threads.
#[derive(Clone, Default)]
pub struct Handle(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Of the namespace's first process, while that runs.
    process: Option<OwnedFd>,
    /// The first that asked for a stop.
    signal: Option<i32>,
    exit_code: Option<i32>,
}

impl Command {
    /// Makes the cgroup, below `parent` or this process's own. It fails if the program is known to be missing.
    pub fn prepare(words: &[OsString], parent: Option<&Cgroup>, point: &Path) -> Result<Option<Self>> {
        let Some(program) = words.first().map(Path::new) else { return Ok(None) };
        let is_program = |file: &Path| {
            fs::metadata(file).is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
                || path::absolute(file)
                    .is_ok_and(|file| path::absolute(point).is_ok_and(|it| file.starts_with(it)))
        };
        let is_found = match env::var_os("PATH").filter(|_| !program.to_string_lossy().contains('/')) {
            Some(directories) => env::split_paths(&directories).any(|it| is_program(&it.join(program))),
            None => is_program(program),
        };
        ensure!(is_found, "there is no program {}; give its whole path", program.display());
        working_directory()?;
        ensure!(
            Path::new("/proc/thread-self/children").exists(),
            "this kernel lacks CONFIG_PROC_CHILDREN, so a command could leave its cgroup unseen; use --cgroup instead"
        );
        let cgroup = parent.map_or_else(|| Cgroup::own()?.make_child(), Cgroup::make_child)?;
        let command = Self { words: words.to_vec(), cgroup, handle: Handle::default() };
        command.cgroup.check().map(|()| Some(command))
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Does nothing if a stop has been asked for. It fails at once unless all these volumes are mounted.
    pub fn start(&self, volumes: &[Placement], on_end: impl FnOnce() + Send + 'static) -> Result<()> {
        let (umask, files) = crate::process::inherited();
        let mut init = process::Command::new("/proc/self/exe");
        init.arg0("parvol").args(["mount-init", "--cgroup"]).arg(self.cgroup.path());
        volumes.iter().for_each(|it| _ = init.arg("--volume").args([&it.device, &it.point]));
        init.arg(format!("--umask={}", umask.bits())).args(files.map(|files| format!("--files={files}")));
        init.arg("--").args(&self.words).env_remove("NOTIFY_SOCKET");
        parvol_io::block_stop_signals(&mut init);
        let ((started, outcome), handle) = (mpsc::channel(), self.handle());
        mailbox::spawn("command", move || _ = started.send(handle.run(&mut init, &started, on_end)))?;
        outcome.recv()?.context("cannot start the command in a PID namespace")
    }

    /// Fails if the command has, unless it has only obeyed a request to stop.
    pub fn outcome(&self) -> Result<()> {
        let State { signal, exit_code, .. } = *self.handle.state();
        match exit_code.filter(|&code| code != 0 && Some(code - SIGNALLED) != signal) {
            Some(code) => Err(CommandFailed(code as u8).into()),
            None => Ok(()),
        }
    }
}

impl Drop for Command {
    fn drop(&mut self) {
        fs::remove_dir(self.cgroup.path()).ok();
    }
}

impl Handle {
    /// Passes on a request to stop, and gives whether the command runs.
    pub fn stop(&self, signal: i32) -> bool {
        let mut state = self.state();
        let is_first = state.signal.is_none();
        state.signal.get_or_insert(signal);
        if let Some((process, signal)) =
            state.process.as_ref().zip(Signal::from_named_raw(signal)).filter(|_| is_first)
        {
            pidfd_send_signal(process, signal).ok();
        }
        state.process.is_some()
    }

    pub fn is_running(&self) -> bool {
        self.state().process.is_some()
    }

    /// Kills all its processes.
    pub fn kill(&self) {
        self.state().process.iter().for_each(|process| _ = pidfd_send_signal(process, Signal::KILL));
    }

    /// Needs a thread of its own, and returns when the command has ended.
    fn run(
        &self,
        init: &mut process::Command,
        started: &Sender<io::Result<()>>,
        on_end: impl FnOnce(),
    ) -> io::Result<()> {
        let mut state = self.state();
        if state.signal.is_some() {
            return Ok(());
        }
        let mut child = parvol_io::spawn_in_pid_namespace(init)?;
        state.process = Some(pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?);
        drop(state);
        started.send(Ok(())).ok();
        let status = child.wait()?;
        let mut state = self.state();
        (state.process, state.exit_code) = (None, Some(exit_code(status.code(), status.signal())));
        on_end();
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// `parvol mount-init`: starts the command, passes signals on to it, reaps orphans, and exits as the command does.
pub fn init(options: &MountInit) -> Result<()> {
    ensure!(process::id() == 1, "only `parvol mount` runs this command");
    rustix::thread::set_name(parvol_mount::COMMAND_INIT)?;
    let cgroup = Cgroup::at(&options.cgroup)?;
    cgroup.enter().context("cannot enter the command's cgroup")?;
    let volumes = enter_volumes(&options.volume, &cgroup).context("the command was not started")?;
    // A terminal's signals come through the mount alone.
    rustix::process::setsid()?;
    rustix::process::configure_io_flusher_behavior(false).ok();
    rustix::process::umask(Mode::from_bits_truncate(options.umask));
    setrlimit(Resource::Nofile, Rlimit { current: options.files, ..getrlimit(Resource::Nofile) }).ok();

    let signals = parvol_io::take_signals(&[SIGCHLD, SIGINT, SIGTERM]);
    mailbox::spawn("volumes", move || {
        if let Ok(point) = Held::await_removal(&volumes) {
            eprintln!(
                "parvol: the mount point {} has been removed or renamed, so the command is killed",
                point.display()
            );
            process::exit(1);
        }
        // They stay held, although they can no longer be watched.
        std::mem::forget(volumes);
    })?;
    let mut command = process::Command::new(&options.command[0]);
    parvol_io::unblock_signals(command.args(&options.command[1..]));
    let child = command.spawn().with_context(|| format!("cannot run {}", options.command[0].display()))?;
    let child = Pid::from_child(&child);
    for signal in signals {
        if let Some(stop) = Signal::from_named_raw(signal).filter(|_| signal != SIGCHLD) {
            kill_process(child, stop).ok();
        }
        while let Ok(Some((ended, status))) = wait(WaitOptions::NOHANG) {
            if ended == child {
                process::exit(exit_code(status.exit_status(), status.terminating_signal()));
            }
        }
    }
    bail!("cannot wait for signals")
}

/// Gives this process a mount namespace in which it holds the `named` volumes, and those of other mounts that have its cgroup.
fn enter_volumes(named: &[PathBuf], cgroup: &Cgroup) -> Result<Vec<Held>> {
    let mut all = Placement::marked_on(cgroup)?;
    all.extend(named.chunks(2).map(|it| Placement { device: it[0].clone(), point: it[1].clone() }));
    // A volume that is mounted inside another comes after it.
    all.sort();
    all.dedup();
    let mut volumes = Result::<Vec<_>>::from_iter(all.into_iter().map(Placement::hold))?;
    mount_proc().context("cannot mount /proc for the command")?;
    volumes.iter_mut().try_for_each(Held::stack)?;
    // The one that it has inherited may lie beneath a volume now, on the host's own disk.
    working_directory()?.iter().try_for_each(env::set_current_dir)?;
    Ok(volumes)
}

/// The path by which this process could enter it again. One that has been removed has none, and can take no file.
fn working_directory() -> Result<Option<PathBuf>> {
    match env::current_dir().and_then(|path| fs::metadata(path.join(".")).map(|_| path)) {
        Err(_) if fs::metadata(".").is_ok_and(|it| it.nlink() == 0) => Ok(None),
        path => path
            .map(Some)
            .context("the working directory cannot be entered again; start in another, such as /"),
    }
}

/// So that the command finds its own processes there. The host's later mounts and unmounts still reach it.
fn mount_proc() -> io::Result<()> {
    parvol_io::unshare_mounts()?;
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    Ok(mount("proc", "/proc", "proc", MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC, None)?)
}

pub(super) fn exit_code(code: Option<i32>, signal: Option<i32>) -> i32 {
    code.unwrap_or(SIGNALLED + signal.unwrap_or_default())
}
