//! `parvol dev`: a whole cluster on one machine, each node and manager a process of its own.

mod credentials;
mod layout;
mod processes;

use std::fs;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_manager::api::{Create, NodeState};
use parvol_manager::remote::{CallError, Managers};
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, GIB};
use signal_hook::consts::SIGCHLD;
use signal_hook::iterator::Signals;

use self::layout::Layout;
use self::processes::Processes;
use crate::admin::{self, PATIENCE};
use crate::cli::Dev;
use crate::config::{self, ClientConfig};
use crate::process::{self, PidFile};
use crate::security;

const MANAGER_START: Duration = Duration::from_secs(20);
const NODE_START: Duration = Duration::from_secs(300);
/// Chunks that have no leader after this long without progress are for `parvol status` to explain.
const ELECTIONS: Duration = Duration::from_secs(10);
const VOLUME_BYTES: u64 = 100 * GIB;
const GATEWAY: &str = "gateway";

struct Launcher {
    dir: PathBuf,
    layout: Layout,
    managers: Managers,
    processes: Processes,
    signals: Signals,
    stopping: bool,
}

pub fn run(options: &Dev) -> Result<()> {
    let dir = fs::create_dir_all(&options.dir).and_then(|()| options.dir.canonicalize());
    let dir = dir.with_context(|| format!("cannot make the directory {}", options.dir.display()))?;
    let _pid_file = PidFile::claim(&dir.join("dev.lock"))?;
    let signals = process::stop_signals(false)?;
    signals.add_signal(SIGCHLD)?;
    let layout = layout::write(&dir, options)?;
    let credential = security::load(&dir, layout.admin_credential.as_deref())?;
    let managers = config::managers(layout.manager_addresses.clone(), credential)?;
    let processes = Processes::new(&dir);
    let mut launcher = Launcher { dir, layout, managers, processes, signals, stopping: false };
    let started = launcher.start(options.attach.as_deref());
    if started.is_ok() {
        launcher.idle();
    }
    launcher.stop();
    if launcher.stopping { Ok(()) } else { started }
}

impl Launcher {
    fn start(&mut self, volume: Option<&str>) -> Result<()> {
        // The manager comes first and goes last, since nodes leave their marks with it.
        self.until(MANAGER_START, |launcher| {
            for name in &launcher.layout.managers {
                launcher.processes.ensure(name, &["manager", "run"], name)?;
            }
            Ok(launcher.managers.ping().err().map(|error| error.to_string()))
        })?;
        self.until(NODE_START, Self::start_nodes)?;
        self.await_leaders()?;
        let client = self.dir.join("client.toml");
        let (managers, credential) =
            (self.layout.manager_addresses.clone(), self.layout.admin_credential.clone());
        config::write(&client, &ClientConfig { managers, credential })?;
        let uri = volume.map(|name| self.attach(name)).transpose()?;

        let dashboard =
            self.managers.with_patience(PATIENCE).status().map(|status| admin::dashboard(&status).to_owned());
        println!(
            "A cluster of {} nodes is running in {}. Ctrl-C stops it.\n",
            self.layout.nodes.len(),
            self.dir.display()
        );
        println!("  Dashboard  {}", dashboard.unwrap_or_else(|error| error.to_string()));
        println!(
            "  Commands   PARVOL_CONFIG={} {} status",
            client.display(),
            std::env::current_exe()?.display()
        );
        if let Some(uri) = uri {
            println!("  Volume     {uri}");
            println!("  Try next   qemu-io -f raw -c 'write -P 42 0 1M' -c 'read -P 42 0 1M' '{uri}'");
        }
        Ok(())
    }

    /// Gives what is still awaited.
    fn start_nodes(&mut self) -> Result<Option<String>> {
        for name in &self.layout.nodes {
            self.processes.ensure(name, &["node", "run"], name)?;
        }
        let nodes = self.managers.nodes().unwrap_or_default();
        let awaited = |id: &u32| match nodes.iter().find(|node| node.id.0 == *id) {
            Some(node) => node.state == NodeState::Down,
            // A node that was removed is not listed, but it is known.
            None => !self.managers.node((*id).into()).is_ok_and(|node| node.state == NodeState::Removed),
        };
        let late = (1..=self.layout.nodes.len() as u32).find(awaited);
        Ok(late.map(|id| format!("node {id} does not report; see node-{id}.log")))
    }

    fn await_leaders(&mut self) -> Result<()> {
        let (mut fewest, mut progressed) = (usize::MAX, Instant::now());
        self.until(NODE_START, |launcher| {
            let leaderless = launcher.managers.status().map_or(usize::MAX, |status| status.chunks.leaderless);
            if leaderless < fewest {
                (fewest, progressed) = (leaderless, Instant::now());
            }
            Ok((leaderless > 0 && progressed.elapsed() < ELECTIONS)
                .then(|| "the chunks elect no leaders".into()))
        })
    }

    /// Gives the volume's URI.
    fn attach(&mut self, name: &str) -> Result<String> {
        if let Err(CallError::NotFound(_)) = self.managers.volume(name) {
            let request =
                Create { name: name.into(), size: VOLUME_BYTES, chunk_size: DEFAULT_CHUNK_BYTES, token: 0 };
            self.managers.with_patience(PATIENCE).create(&request)?;
        }
        let socket = self.dir.join(format!("{name}.sock"));
        let socket = socket.to_str().context("the directory's name must be UTF-8")?;
        let pid_file = format!("--pid-file={}/{GATEWAY}.pid", self.dir.display());
        self.processes.ensure(
            GATEWAY,
            &["attach", name, "--force", "--socket", socket, &pid_file],
            "client",
        )?;
        self.until(NODE_START, |_| {
            Ok(UnixStream::connect(socket).err().map(|_| format!("{name} is not ready; see {GATEWAY}.log")))
        })?;
        Ok(format!("nbd+unix:///{name}?socket={socket}"))
    }

    /// Waits until `awaited` gives nothing. Fails if it takes too long, a process ends or a signal comes.
    fn until(
        &mut self,
        limit: Duration,
        mut awaited: impl FnMut(&mut Self) -> Result<Option<String>>,
    ) -> Result<()> {
        let start = Instant::now();
        while let Some(reason) = awaited(self)? {
            self.stopping |= self.signals.pending().any(|signal| signal != SIGCHLD);
            ensure!(!self.stopping && start.elapsed() < limit, "{reason}");
            self.processes.check()?;
            thread::sleep((start.elapsed() / 20).clamp(Duration::from_millis(5), Duration::from_millis(250)));
        }
        Ok(())
    }

    fn idle(&mut self) {
        while !self.stopping {
            for (name, status) in self.processes.reap() {
                tracing::warn!("{name} has ended ({status}), and is not restarted");
            }
            self.stopping = self.signals.wait().any(|signal| signal != SIGCHLD);
        }
    }

    fn stop(&mut self) {
        self.processes.stop(&[GATEWAY.into()]);
        fs::remove_file(self.dir.join("client.toml")).ok();
        self.processes.stop(&self.layout.nodes);
        self.processes.stop(&self.layout.managers);
    }
}
