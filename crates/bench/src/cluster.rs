//! A three-node cluster with one volume attached, started as a user would.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

use crate::options::Options;
use crate::process::{Child, await_that, cpu_seconds};

const VOLUME: &str = "bench";

/// Processor time.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Cpu {
    /// Of all three together.
    pub nodes: f64,
    pub gateway: Option<f64>,
}

impl Cpu {
    /// From two readings in seconds to microseconds for each request.
    pub fn per_request_since(self, earlier: Self, requests: u64) -> Self {
        let each = |seconds: f64| seconds * 1e6 / requests as f64;
        let gateway = self.gateway.zip(earlier.gateway).map(|(now, earlier)| each(now - earlier));
        Self { nodes: each(self.nodes - earlier.nodes), gateway }
    }
}

/// A chunk's replicas, as the manager last heard.
#[derive(Deserialize)]
pub struct Group {
    pub leader: Option<u32>,
    pub in_sync: Vec<u32>,
}

pub struct Cluster {
    pub uri: String,
    parvol: Parvol,
    // Stopped in this order.
    gateway: Child,
    _dev: Child,
}

struct Parvol {
    binary: PathBuf,
    data: PathBuf,
    scratch: PathBuf,
}

impl Parvol {
    fn start(&self, arguments: &[&str]) -> Result<Child> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).env("PARVOL_CONFIG", self.data.join("client.toml"));
        Child::start(&mut command, &self.scratch.join(format!("{}.log", arguments[0])))
    }
}

impl Cluster {
    pub fn start(
        options: &Options,
        binary: PathBuf,
        tls: bool,
        data: PathBuf,
        scratch: PathBuf,
    ) -> Result<Self> {
        fs::create_dir(&scratch)?;
        let (socket, witnesses) = (scratch.join("nbd.sock"), scratch.join("witnesses"));
        let parvol = Parvol { binary, data, scratch };
        let arguments = [
            "dev",
            &format!("--dir={}", parvol.data.display()),
            &format!("--node-capacity={}", options.node_capacity()),
            &format!("--ordering={}", options.ordering),
            &format!("--witness-dir={}", witnesses.display()),
        ];
        let mut dev =
            parvol.start(&arguments.into_iter().chain(tls.then_some("--tls")).collect::<Vec<_>>())?;
        dev.await_file(&parvol.data.join("client.toml"))?;

        let (size, chunk) =
            (format!("--size={}", options.size), format!("--chunk-size={}", options.chunk_size));
        parvol.start(&["volume", "create", VOLUME, &size, &chunk])?.finish(Duration::from_secs(60))?;
        let mut gateway = parvol.start(&["attach", VOLUME, &format!("--socket={}", socket.display())])?;
        gateway.await_file(&socket)?;
        Ok(Self {
            uri: format!("nbd+unix:///{VOLUME}?socket={}", socket.display()),
            parvol,
            gateway,
            _dev: dev,
        })
    }

    /// In seconds. An error if a process has died, since two nodes would flatter the figures.
    pub fn cpu(&self) -> Result<Cpu> {
        let node = |id| cpu_seconds(self.pid(id)?);
        let nodes = (1..=3).map(|id| node(id).with_context(|| format!("node {id} is not running")));
        Ok(Cpu { nodes: nodes.sum::<Result<_>>()?, gateway: Some(cpu_seconds(self.gateway.pid())?) })
    }

    /// That of the first chunk.
    pub fn group(&self) -> Result<Group> {
        let said =
            self.parvol.start(&["volume", "show", VOLUME, "--json"])?.finish(Duration::from_secs(60))?;
        Ok(serde_json::from_value(serde_json::from_str::<serde_json::Value>(&said)?["chunks"][0].take())?)
    }

    pub fn store(&self, node: u32) -> PathBuf {
        self.parvol.data.join(format!("node-{node}/store"))
    }

    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid(node)?.try_into()?).context("no process has the id 0")?;
        Ok(rustix::process::kill_process(pid, signal)?)
    }

    pub fn stop_node(&self, node: u32) -> Result<()> {
        let pid = self.pid(node)?;
        self.signal(node, Signal::TERM)?;
        await_that("the node has stopped", || Ok(cpu_seconds(pid).is_err()))
    }

    pub fn start_node(&self, node: u32) -> Result<Child> {
        let config = format!("--config={}/node-{node}.toml", self.parvol.data.display());
        self.parvol.start(&["node", "run", &config])
    }

    fn pid(&self, node: u32) -> Result<u32> {
        Ok(fs::read_to_string(self.parvol.data.join(format!("node-{node}.pid")))?.trim().parse()?)
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.parvol.start(&["volume", "verify", VOLUME])?.finish(Duration::from_secs(3600)).map(drop)
    }
}
