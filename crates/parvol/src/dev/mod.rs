//! `parvol dev`: a whole cluster on one machine, each server and manager a process of its own.

mod credentials;
mod layout;
mod processes;

use std::fs;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Create, NodeState};
use parvol_types::NodeId;
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, GIB};
use signal_hook::consts::{SIGCHLD, SIGHUP};
use signal_hook::iterator::Signals;
use tracing::warn;

use self::layout::Layout;
use self::processes::Processes;
use crate::admin::{self, TIMEOUT};
use crate::cli::Dev;
use crate::config::{self, ClientConfig};
use crate::process::{self, PidFile};
use crate::{roles, security};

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

pub fn run(options: &Dev, insecure: bool) -> Result<()> {
    let dir = fs::create_dir_all(&options.dir).and_then(|()| options.dir.canonicalize());
    let dir = dir.with_context(|| format!("cannot make the directory {}", options.dir.display()))?;
    let _pid_file = PidFile::claim(&dir.join("dev.lock"))?;
    let signals = process::stop_signals(false)?;
    signals.add_signal(SIGCHLD)?;
    // Servers outlive their terminal, so they would be left behind.
    if !process::is_ignored(SIGHUP) {
        signals.add_signal(SIGHUP)?;
    }
    let layout = layout::write(&dir, options)?;
    let credential = security::load(&dir, layout.admin_credential.as_deref())?;
    let managers = config::managers(layout.manager_addresses.clone(), credential)?;
    let processes = Processes::new(&dir);
    let mut launcher = Launcher { dir, layout, managers, processes, signals, stopping: false };
    let started = launcher.start(options.attach.as_deref(), insecure);
    if started.is_ok() {
        launcher.idle();
    }
    launcher.stop();
    if launcher.stopping { Ok(()) } else { started }
}

impl Launcher {
    fn start(&mut self, volume: Option<&str>, insecure: bool) -> Result<()> {
        let manager_run =
            Vec::from_iter(["manager", "run"].into_iter().chain(insecure.then_some("--insecure")));
        // The manager comes first and goes last, so that it hears each node start and stop.
        self.until(MANAGER_START, |launcher| {
            for name in &launcher.layout.managers {
                launcher.processes.ensure(name, &manager_run)?;
                launcher.processes.check(name)?;
            }
            Ok(launcher.managers.ping().err().map(|error| error.to_string()))
        })?;
        self.until(NODE_START, Self::start_nodes)?;
        self.await_leaders()?;
        let status = self.managers.with_retry_for(TIMEOUT).status();
        // The command that ends this wait needs `client.toml`, so the start must not wait for the volume.
        let waiting = status.as_ref().ok().filter(|status| !status.waiting.is_empty());
        waiting.iter().flat_map(|status| &status.problems).for_each(|problem| warn!("{problem}"));
        let uri = volume.map(|name| self.attach(name, waiting.is_none())).transpose()?;
        let client = self.dir.join("client.toml");
        config::write(&client, &self.client_config())?;

        let dashboard = status.map(|status| admin::dashboard(&status).to_owned());
        println!(
            "A cluster of {} nodes is running in {}. Ctrl-C stops it.\n",
            self.layout.node_ids.iter().flatten().count(),
            self.dir.display()
        );
        println!("  Dashboard  {}", dashboard.unwrap_or_else(|error| error.to_string()));
        println!(
            "  Commands   PARVOL_CONFIG={} {} status",
            shlex::try_quote(&client.to_string_lossy())?,
            shlex::try_quote(&std::env::current_exe()?.to_string_lossy())?
        );
        if let Some(uri) = uri {
            println!("  Volume     {uri}");
            println!("  Try next   qemu-io -f raw -c 'write -P 42 0 1M' -c 'read -P 42 0 1M' '{uri}'");
        }
        Ok(())
    }

    /// Gives what is still awaited. A cluster that has run before starts without a node that no longer
    /// can, as a real one would.
    fn start_nodes(&mut self) -> Result<Option<String>> {
        for name in &self.layout.nodes {
            self.processes.ensure(name, &["node", "run"])?;
        }
        let listed = match self.managers.nodes() {
            Ok(listed) => listed,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let (mut failures, mut failed_disks) = (Vec::new(), Vec::new());
        for (ids, name) in self.layout.node_ids.iter().zip(&self.layout.nodes) {
            // A node that was removed is not listed, but it is known.
            let state = |id: NodeId| {
                let listed = listed.iter().find(|node| node.id == id).map(|node| node.state);
                listed.or_else(|| self.managers.node(id).ok().map(|node| node.state))
            };
            if let Err(failure) = self.processes.check(name) {
                ensure!(ids.iter().any(|&id| state(id).is_some()), failure);
                failures.push(failure);
                continue;
            }
            for (id, state) in ids.iter().map(|&id| (id, state(id))) {
                if matches!(state, None | Some(NodeState::Down | NodeState::Unknown)) {
                    let Some(reason) = self.processes.logged_after(name, &roles::node::has_ended(id)) else {
                        return Ok(Some(format!("node {id} does not report; see {name}.log")));
                    };
                    let failure = anyhow!("{}{reason}", roles::node::has_ended(id));
                    ensure!(state.is_some(), failure);
                    failed_disks.push(failure);
                }
            }
        }
        if failures.len() == self.layout.nodes.len() {
            return Err(failures.swap_remove(0));
        }
        failures.iter().chain(&failed_disks).for_each(|failure| warn!("{failure}"));
        Ok(None)
    }

    fn await_leaders(&mut self) -> Result<()> {
        let (mut fewest, mut progressed) = (usize::MAX, Instant::now());
        self.until(NODE_START, |launcher| {
            let chunks = launcher.managers.status().map(|status| status.chunks);
            let leaderless = chunks.map_or(usize::MAX, |chunks| chunks.leaderless + chunks.unknown);
            if leaderless < fewest {
                (fewest, progressed) = (leaderless, Instant::now());
            }
            Ok((leaderless > 0 && progressed.elapsed() < ELECTIONS)
                .then(|| "the chunks elect no leaders".into()))
        })
    }

    fn client_config(&self) -> ClientConfig {
        let Layout { manager_addresses, admin_credential, .. } = &self.layout;
        ClientConfig {
            key_command: None,
            managers: manager_addresses.clone(),
            credential: admin_credential.clone(),
            never_restored: None,
        }
    }

    /// Gives the volume's URI.
    fn attach(&mut self, name: &str, awaits_socket: bool) -> Result<String> {
        if let Err(CallError::NotFound(_)) = self.managers.volume(name) {
            let request = Create {
                wrapped_key: None,
                name: name.into(),
                size: VOLUME_BYTES,
                chunk_size: DEFAULT_CHUNK_BYTES,
                token: rand::random(),
            };
            self.managers.with_retry_for(TIMEOUT).create(&request)?;
        }
        let socket = self.dir.join(format!("{name}.sock"));
        let socket = socket.to_str().context("the directory's name must be UTF-8")?;
        config::write(&self.dir.join(format!("{GATEWAY}.toml")), &self.client_config())?;
        let pid_file = format!("--pid-file={}/{GATEWAY}.pid", self.dir.display());
        self.processes.ensure(GATEWAY, &["attach", name, "--force", "--socket", socket, &pid_file])?;
        self.until(NODE_START, |launcher| {
            launcher.processes.check(GATEWAY)?;
            let is_awaited = awaits_socket && UnixStream::connect(socket).is_err();
            Ok(is_awaited.then(|| format!("{name} is not ready; see {GATEWAY}.log")))
        })?;
        Ok(parvol_nbd::socket_uri(name, socket.as_ref()))
    }

    /// Waits until `awaited` gives nothing. Fails if it takes too long or a signal comes.
    fn until(
        &mut self,
        limit: Duration,
        mut awaited: impl FnMut(&mut Self) -> Result<Option<String>>,
    ) -> Result<()> {
        let start = Instant::now();
        while let Some(reason) = awaited(self)? {
            self.stopping |= self.signals.pending().any(|signal| signal != SIGCHLD);
            ensure!(!self.stopping && start.elapsed() < limit, "{reason}");
            self.processes.reap();
            thread::sleep((start.elapsed() / 20).clamp(Duration::from_millis(5), Duration::from_millis(250)));
        }
        Ok(())
    }

    fn idle(&mut self) {
        while !self.stopping {
            for name in self.processes.reap() {
                self.processes.check(&name).unwrap_or_else(|end| warn!("{end}; it is not restarted"));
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
