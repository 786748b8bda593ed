//! `parvol cgroup`, and the socket through which a running mount takes a cgroup on or forgets it.
//!
//! The mount may be an older program than the command. Each request and answer is one line of JSON.

use std::fs;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parvol_io::mailbox;
use parvol_mount::json_line::{receive, send};
use parvol_mount::{Cgroup, FileSystemId, Freezer, Placement, socket_path};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::cli::{AddCgroup, Global};
use crate::output::report;

/// How long a caller may keep the next one waiting.
const REQUEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Request {
    /// The id shows whether the path means the same to both, who may be in different containers.
    AddCgroup {
        path: PathBuf,
        id: u64,
    },
    RemoveCgroup {
        path: PathBuf,
    },
}

type Answer = Result<(), String>;

pub fn add(global: &Global, options: &AddCgroup) -> Result<()> {
    let point = options.mountpoint.display();
    let cgroup = options.cgroup.as_deref().map_or_else(Cgroup::own, Cgroup::at)?;
    ask(&options.mountpoint, &Request::AddCgroup { path: cgroup.path().into(), id: cgroup.id()? })?;
    FileSystemId::at(&options.mountpoint)?.iter().for_each(|it| Placement::from(it).mark(&cgroup));
    let (path, point) = (cgroup.path().to_string_lossy(), point.to_string());
    report(global.json, &json!({ "mountpoint": point, "cgroup": path }), |_| {
        format!("{path} runs only while the mount at {point} owns its volume.")
    })
}

pub fn remove(global: &Global, mountpoint: &Path, cgroup: &Path) -> Result<()> {
    let path = Cgroup::at(cgroup).map_or(cgroup.into(), |it| it.path().to_owned());
    ask(mountpoint, &Request::RemoveCgroup { path: path.clone() })?;
    let (path, point) = (path.to_string_lossy(), mountpoint.to_string_lossy());
    report(global.json, &json!({ "mountpoint": point, "cgroup": path }), |_| {
        format!("{path} is not among the cgroups of the mount at {point}.")
    })
}

fn ask(mountpoint: &Path, request: &Request) -> Result<()> {
    let point = mountpoint.display();
    let target = FileSystemId::at(mountpoint)?;
    let target = target.with_context(|| format!("no volume is mounted at {point}"))?;
    let mount = UnixStream::connect(socket_path(target.device())).map_err(|error| {
        anyhow!("cannot reach the mount at {point} ({error}); run this as root, and restart a mount that 0.3.0 began")
    })?;
    send(&mount, request)?;
    receive::<Answer>(&mount).context("the mount did not answer")?.map_err(|reason| anyhow!(reason))
}

/// Takes requests on a thread. The socket is removed when the device is given back. `on_added` is called for each cgroup.
pub fn listen(device: &Path, freezer: Freezer, on_added: impl Fn() + Send + 'static) -> Result<()> {
    let path = socket_path(device);
    // A mount that was killed together with its guard has left it.
    fs::remove_file(&path).ok();
    // By this process's umask, only root can connect.
    let listener = UnixListener::bind(&path).with_context(|| format!("cannot make {}", path.display()))?;
    Ok(mailbox::spawn("requests", move || {
        for caller in listener.incoming() {
            let Ok(caller) = caller else {
                std::thread::sleep(REQUEST_WAIT / 50);
                continue;
            };
            let answer = serve(&caller, &freezer).inspect(|()| on_added());
            send(&caller, &answer.map_err(|error| format!("{error:#}"))).ok();
        }
    })?)
}

fn serve(caller: &UnixStream, freezer: &Freezer) -> Result<()> {
    caller.set_read_timeout(Some(REQUEST_WAIT))?;
    let (path, id) = match receive(caller).context("the mount does not know this request")? {
        Request::AddCgroup { path, id } => (path, id),
        Request::RemoveCgroup { path } => return freezer.remove(&path),
    };
    let cgroup = Cgroup::at(&path)?;
    ensure!(
        cgroup.id()? == id,
        "{} is another cgroup to the mount; run this in its namespaces",
        path.display()
    );
    cgroup.check()?;
    freezer.add(cgroup)?;
    tracing::info!("{} is among this mount's cgroups", path.display());
    Ok(())
}
