//! A cluster with one volume attached or mounted, started as a user would.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use parvol_testbed::{Dev, Process, run, usage, wait_until};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

use crate::device::LoopDevice;
use crate::mounted;
use crate::options::{Build, Options, Through};

pub const VOLUME: &str = "bench";
pub const NODE_DIRS: [&str; 3] = ["node-1", "node-2", "node-3"];

/// Processor time.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Cpu {
    /// Of all three together.
    pub nodes: f64,
    pub gateway: Option<f64>,
}

impl Cpu {
    /// Each part with its like.
    pub fn combine(self, other: Self, how: impl Fn(f64, f64) -> f64) -> Self {
        let gateway = self.gateway.zip(other.gateway).map(|(ours, theirs)| how(ours, theirs));
        Self { nodes: how(self.nodes, other.nodes), gateway }
    }

    /// From seconds.
    pub fn micros_per_request(self, requests: u64) -> Self {
        let each = |seconds: f64| seconds * 1e6 / requests as f64;
        Self { nodes: each(self.nodes), gateway: self.gateway.map(each) }
    }
}

/// A chunk's replicas, as the manager last heard.
#[derive(Deserialize)]
pub struct Group {
    pub leader: Option<u32>,
    pub in_sync: Vec<u32>,
}

pub struct Cluster {
    /// The volume's NBD URI, or the path of a file on its mount.
    pub uri: String,
    scratch: PathBuf,
    gateway_pid: Pid,
    // Stopped in this order.
    _attachment: Process,
    pub dev: Dev,
    _devices: Vec<LoopDevice>,
}

impl Cluster {
    pub fn start(options: &Options, build: &Build, data: PathBuf, scratch: PathBuf) -> Result<Self> {
        let Build { binary, tls, is_encrypted, through, machines, .. } = build.clone();
        fs::create_dir(&scratch)?;
        let (capacity, tls) = (options.node_capacity(), if tls { "--tls" } else { "" });
        let (nodes, ordering) = (options.nodes(), &options.ordering);
        let arguments = format!("--nodes={nodes} --node-capacity={capacity} --ordering={ordering} {tls}");
        let on_devices = (1..=3).filter(|_| options.devices);
        let devices = on_devices.map(|node| put_on_device(node, capacity, &binary, &data));
        let _devices = devices.collect::<Result<_>>()?;
        let mut dev = Dev::start(binary, &arguments, data, &scratch)?;
        dev.spread_over(machines)?;
        let encrypt = if is_encrypted { dev.configure_key().map(|()| "--encrypt")? } else { "" };
        let (uri, attachment) = match through {
            Through::Nbd => create_and_attach(&dev, VOLUME, encrypt, options, &scratch)?,
            Through::Mount => mounted::create_file(&dev, VOLUME, encrypt, options.size, &scratch)?,
        };
        let gateway_pid = if through == Through::Mount { gateway_of_mount(&dev)? } else { attachment.pid() };
        Ok(Self { uri, scratch, gateway_pid, _attachment: attachment, dev, _devices })
    }

    /// A second volume like the first: its URI, and its gateway.
    pub fn add_volume(&self, name: &str, options: &Options) -> Result<(String, Process)> {
        create_and_attach(&self.dev, name, "", options, &self.scratch)
    }

    pub fn attach(&self, name: &str) -> Result<(String, Process)> {
        attach(&self.dev, name, &self.scratch)
    }

    /// In seconds. An error if a process has died, since two nodes would flatter the figures.
    pub fn cpu(&self) -> Result<Cpu> {
        let nodes = (1..=3).map(|node| cpu_seconds(self.dev.node_pid(node)?));
        Ok(Cpu { nodes: nodes.sum::<Result<_>>()?, gateway: Some(cpu_seconds(self.gateway_pid)?) })
    }

    /// What a node has sent to its disk, as the mean of the three. The kernel counts it, so it is the same
    /// measure for every version of parvol. It leaves out what a file system adds.
    pub fn written_bytes(&self) -> Option<f64> {
        let of_node = |node| {
            let counters = fs::read_to_string(format!("/proc/{}/io", self.dev.node_pid(node).ok()?)).ok()?;
            counters.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse::<f64>().ok()
        };
        Some((1..=3).map(of_node).sum::<Option<f64>>()? / 3.0)
    }

    pub fn group_of(&self, chunk: usize) -> Result<Group> {
        Ok(serde_json::from_value(self.dev.ask(&format!("volume show {VOLUME}"))?["chunks"][chunk].take())?)
    }

    pub fn store(&self, node: u32) -> PathBuf {
        self.dev.path(&format!("node-{node}/store"))
    }

    pub fn node_pid(&self, node: u32) -> Result<Pid> {
        self.dev.node_pid(node)
    }

    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        self.dev.signal(node, signal)
    }

    pub fn stop_node(&self, node: u32) -> Result<()> {
        let pid = self.dev.node_pid(node)?;
        self.signal(node, Signal::TERM)?;
        wait_until("the node has stopped", || Ok(cpu_seconds(pid).is_err()))
    }

    pub fn compare_replicas(&self) -> Result<()> {
        self.dev.verify(VOLUME)
    }
}

fn gateway_of_mount(dev: &Dev) -> Result<Pid> {
    let mut pid = None;
    wait_until("the gateway reports", || {
        pid = dev.ask(&format!("volume show {VOLUME}"))?["gateway_pid"].as_i64();
        Ok(pid.is_some())
    })?;
    pid.and_then(|pid| Pid::from_raw(pid as i32)).context("the gateway has no process id")
}

fn create_and_attach(
    dev: &Dev,
    name: &str,
    encrypt: &str,
    options: &Options,
    scratch: &Path,
) -> Result<(String, Process)> {
    dev.ask(&format!(
        "volume create {name} {encrypt} --size={} --chunk-size={}",
        options.size, options.chunk_size
    ))?;
    attach(dev, name, scratch)
}

fn attach(dev: &Dev, name: &str, scratch: &Path) -> Result<(String, Process)> {
    // A binary that is measured for comparison may be older than this option.
    let shared = if run(&mut dev.command("attach --help"))?.contains("--shared") { "--shared" } else { "" };
    let (mut attach, socket) =
        (dev.command(&format!("attach {name} {shared} --socket")), scratch.join(format!("{name}.sock")));
    let mut gateway = Process::start(attach.arg(&socket), &socket.with_extension("log"))?.with_grace();
    gateway.await_that("the volume is attached", |_| socket.exists())?;
    Ok((format!("nbd+unix:///{name}?socket={}", socket.display()), gateway))
}

/// Formats a device for a node, and writes the node's configuration, which `parvol dev` then keeps.
fn put_on_device(node: u32, capacity: u64, binary: &Path, data: &Path) -> Result<LoopDevice> {
    fs::create_dir_all(data)?;
    let device = LoopDevice::create(&data.join(format!("node-{node}.image")), capacity)?;
    let (config, listen) =
        (data.join(format!("node-{node}.toml")), TcpListener::bind("127.0.0.1:0")?.local_addr()?);
    let path = &device.path;
    let text = format!(
        r#"id = {node}
listen = "{listen}"
managers = []
data = {path:?}
allow_volatile_store = true
capacity = "{capacity}"
host = "node-{node}"
pid_file = "node-{node}.pid"
"#
    );
    fs::write(&config, text)?;
    run(Command::new(binary).args(["node", "format", "--force", "--config"]).arg(config))?;
    Ok(device)
}

/// The processor time that a process has used, polling included.
pub fn cpu_seconds(pid: Pid) -> Result<f64> {
    Ok(usage::cpu_time(pid)?.as_secs_f64())
}
