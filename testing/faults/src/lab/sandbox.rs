//! Runs each job in network, mount and process namespaces of its own. So it never touches the machine's
//! firewall, and however it ends, the kernel takes its processes, links and mounts with it.

use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

const OUTCOME: &str = "outcome.json";
/// The first process. A frozen file system is the one thing that would outlive the namespaces.
const INIT: &str = r#""$@"; status=$?; for disk in disks/*/; do mountpoint -q "$disk" && fsfreeze -u "$disk" 2>/dev/null; done; exit $status"#;

/// Starts this program again through `sudo`, unless it is root already.
pub fn become_root() -> Result<()> {
    if rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let error = Command::new("sudo").arg(env::current_exe()?).args(env::args_os().skip(1)).exec();
    Err(error).context("loop devices and namespaces need root, and sudo cannot be run")
}

/// Runs this program with `arguments` in a new sandbox in `dir`. A failure leaves its logs and history there.
pub fn run<T: DeserializeOwned>(
    dir: &Path,
    parvol: &Path,
    arguments: &[String],
    stop: &AtomicBool,
) -> Result<T> {
    fs::remove_dir_all(dir).ok();
    fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let mut child = Command::new("unshare")
        .args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c", INIT, "sh"])
        .arg(env::current_exe()?)
        .args(arguments)
        .env(super::process::BINARY, parvol)
        .current_dir(dir)
        .stdin(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot run unshare")?;
    while child.try_wait()?.is_none() {
        if stop.load(Ordering::Relaxed) {
            child.stdin = None;
        }
        thread::sleep(Duration::from_millis(20));
    }
    let outcome = fs::read(dir.join(OUTCOME));
    if outcome.is_err() && !stop.load(Ordering::Relaxed) {
        bail!("its logs and history are in {}", dir.display());
    }
    fs::remove_dir_all(dir).ok();
    Ok(serde_json::from_slice(&outcome.ok().context("it was interrupted")?)?)
}

/// The other side of [`run`]. The job is interrupted when its input closes, as it does if the parent dies.
pub fn inside<T: Serialize>(job: impl FnOnce() -> Result<T>) -> Result<()> {
    anyhow::ensure!(std::os::unix::process::parent_id() == 1, "this command is only for use in a sandbox");
    thread::spawn(|| {
        io::stdin().read_to_end(&mut Vec::new()).ok();
        super::interrupt();
    });
    Ok(fs::write(OUTCOME, serde_json::to_vec(&job()?)?)?)
}
