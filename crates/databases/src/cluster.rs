//! Three nodes and one volume, run and mounted as a user would.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};
use parvol_mount::Driver;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::process::{Process, run, wait_until};
use crate::site::{MountPoint, Site};

pub struct Cluster<'a> {
    site: &'a Site,
    binary: PathBuf,
    dir: PathBuf,
    /// `parvol dev`, and the nodes that were started again.
    processes: Vec<Process>,
}

/// A running `parvol mount`. Dropping it is the death of its host: what is in the page cache is lost.
pub struct Host {
    pub process: Process,
    pub point: MountPoint,
}

impl<'a> Cluster<'a> {
    pub fn start(site: &'a Site, chunk_size: &str) -> Result<Self> {
        let binary = site.options.parvol.clone().unwrap_or(env::current_exe()?.with_file_name("parvol"));
        let mut cluster = Self { site, binary, dir: site.disk.path().join("cluster"), processes: Vec::new() };
        let mut dev = cluster.command(&format!("dev --node-capacity {}M", site.disk_mib()));
        dev.arg("--dir").arg(&cluster.dir).arg("--witness-dir").arg(site.fresh("witnesses"));
        let mut dev = Process::start(&mut dev, &site.fresh("dev.log"))?;
        dev.await_that("the cluster is ready", |_| cluster.dir.join("client.toml").exists())?;
        cluster.processes.push(dev);
        cluster.ask(&format!("volume create db --size {}M --chunk-size {chunk_size}", site.disk_mib()))?;
        Ok(cluster)
    }

    /// Always through FUSE, which every kernel has, so that figures from different machines compare.
    pub fn mount(&self, arguments: &str) -> Result<Host> {
        let (point, options) = (MountPoint(self.site.fresh("mount")), &self.site.options.mount_options);
        let mut mount = self.command(&format!("mount db --driver fuse --options {options} {arguments}"));
        let mut process = Process::start(mount.arg(&point.0), &self.site.fresh("mount.log"))?;
        process.await_that("the volume is mounted", |it| it.log().contains("is mounted at"))?;
        Ok(Host { process, point })
    }

    /// Runs a program with the volume's device as its last argument.
    pub fn run_on_device(&self, command: &mut Command) -> Result<()> {
        let (mut attach, socket) = (self.command("attach db --socket"), self.site.fresh("socket"));
        let mut gateway = Process::start(attach.arg(&socket), &self.site.fresh("attach.log"))?;
        gateway.await_that("the volume is attached", |it| it.log().contains("is ready at"))?;
        Driver::Fuse.connect(&socket).and_then(|device| run(command.arg(device.path())))?;
        gateway.stop(Signal::TERM).map(drop)
    }

    /// How many chunks each node leads.
    pub fn leaders(&self) -> Result<BTreeMap<u64, usize>> {
        let (volume, mut leaders) = (self.ask("volume show db")?, BTreeMap::new());
        for chunk in volume["chunks"].as_array().context("a volume without chunks")? {
            chunk["leader"].as_u64().into_iter().for_each(|node| *leaders.entry(node).or_default() += 1);
        }
        Ok(leaders)
    }

    pub fn signal(&self, node: u64, signal: Signal) -> Result<()> {
        let file = fs::File::open(self.pid_file(node))?;
        file.try_lock_shared().err().with_context(|| format!("node {node} has died"))?;
        let pid = Pid::from_raw(fs::read_to_string(self.pid_file(node))?.trim().parse()?);
        Ok(kill_process(pid.context("a bad pid file")?, signal)?)
    }

    pub fn restart(&mut self, node: u64) -> Result<()> {
        let (mut command, before) = (self.command("node run --config"), fs::read(self.pid_file(node))?);
        command.arg(self.dir.join(format!("node-{node}.toml")));
        let mut process = Process::start(&mut command, &self.site.fresh("node.log"))?;
        let claimed = || fs::read(self.pid_file(node)).is_ok_and(|now| !now.is_empty() && now != before);
        process.await_that("the node runs", |_| claimed())?;
        self.processes.push(process);
        Ok(())
    }

    pub fn await_health(&self) -> Result<()> {
        wait_until("the cluster is healthy", || Ok(self.ask("status")?["health"] == "ok"))
    }

    /// All three replicas are there, and the same.
    pub fn compare_replicas(&self) -> Result<()> {
        self.await_health()?;
        run(&mut self.command("volume verify db")).map(drop)
    }

    fn ask(&self, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&run(self.command(arguments).args(["--json", "--log=error"]))?)?)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("PARVOL_CONFIG", self.dir.join("client.toml"));
        command
    }

    fn pid_file(&self, node: u64) -> PathBuf {
        self.dir.join(format!("node-{node}.pid"))
    }
}

impl Drop for Cluster<'_> {
    /// The nodes' logs go where a failure's are looked for.
    fn drop(&mut self) {
        for name in ["node-1.log", "node-2.log", "node-3.log"] {
            fs::copy(self.dir.join(name), self.site.fresh(name)).ok();
        }
    }
}

impl Host {
    pub fn path(&self) -> &Path {
        &self.point.0
    }

    /// Gives all that it logged.
    pub fn unmount(mut self) -> Result<String> {
        self.process.stop(Signal::TERM)
    }
}
