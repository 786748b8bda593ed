//! A cluster whose processes each run the older or the newer of two programs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use parvol_testbed::{DevDir, Etcd, Process, run, wait_until};
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::site::Site;

pub const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];
pub const MANAGERS: [&str; 2] = ["manager", "manager-2"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Older,
    Newer,
}

pub struct Machines<'a> {
    pub site: &'a Site,
    binaries: [PathBuf; 2],
    // Stopped in this order.
    restarted: BTreeMap<String, Process>,
    _dev: Process,
    _etcd: Etcd,
}

impl<'a> Machines<'a> {
    /// Starts all with the older program, under TLS and on etcd, and makes the volume `db`.
    pub fn start(site: &'a Site, older: &Path, newer: &Path) -> Result<Self> {
        let find =
            |path: &Path| path.canonicalize().with_context(|| format!("cannot run {}", path.display()));
        let (binaries, etcd, mib) = ([find(older)?, find(newer)?], Etcd::start(1), site.disk_mib());
        let arguments = format!("--tls --managers 2 --etcd {} --node-capacity {}M", etcd.urls(), 2 * mib);
        let dir = DevDir::new(&binaries[0], site.disk.path().join("cluster"));
        let dev = dir.start_all(Process::start, &arguments, &site.fresh("dev.log"))?;
        let machines = Self { site, binaries, restarted: BTreeMap::new(), _dev: dev, _etcd: etcd };
        // Small chunks, so that every node leads some and that writes cross borders.
        machines.ask(Version::Older, &format!("volume create db --size {mib}M --chunk-size 64M"))?;
        Ok(machines)
    }

    /// Gives each node a machine of its own, in the safe mode. Only then do writes need witnesses, and their messages.
    pub fn spread_over_virtual_machines(&mut self) -> Result<()> {
        let dir = self.dir(Version::Older);
        dir.set_never_restored("client", false)?;
        for node in NODES {
            dir.set_never_restored(node, false)?;
            dir.give_own_machine(node)?;
            self.stop(node)?;
            self.run(node, Version::Older)?;
            self.settle(Version::Older)?;
        }
        Ok(())
    }

    pub fn binary(&self, version: Version) -> &Path {
        &self.binaries[version as usize]
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.site.disk.path().join("cluster").join(name)
    }

    pub fn dir(&self, version: Version) -> DevDir {
        DevDir::new(self.binary(version), self.path(""))
    }

    pub fn command(&self, version: Version, arguments: &str) -> Command {
        let mut command = self.dir(version).command(arguments);
        command.current_dir(self.path(""));
        command
    }

    /// Runs a command that must succeed, and gives its report.
    pub fn ask(&self, version: Version, arguments: &str) -> Result<Value> {
        let report = run(self.command(version, arguments).args(["--json", "--log=error"]));
        Ok(serde_json::from_str(&report.with_context(|| format!("`parvol {arguments}`"))?)?)
    }

    /// Runs a command that must fail with these words, and gives all that it said.
    pub fn refuses(&self, version: Version, arguments: &str, words: &str) -> Result<String> {
        let mut process = Process::start(&mut self.command(version, arguments), &self.site.fresh("refusal"))?;
        let (status, said) = (process.wait()?, process.output());
        ensure!(
            status.code() == Some(1) && said.contains(words),
            "`parvol {arguments}` should have failed with `{words}`, and ended with {status}: {said}"
        );
        Ok(said)
    }

    /// Checks that the older program refuses a stopped node's store with these words, and leaves it as it is.
    pub fn check_store_is_refused(&self, node: &str, words: &str) -> Result<()> {
        let digest = || run(Command::new("cksum").arg(self.path(node).join("store")));
        let before = digest()?;
        self.refuses(Version::Older, &format!("node run --config {node}.toml"), words)?;
        self.refuses(Version::Older, &format!("node format --config {node}.toml"), words)?;
        ensure!(digest()? == before, "C19: the older program has changed a store that it refuses");
        Ok(())
    }

    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let pid = self.dir(Version::Older).pid(name).with_context(|| format!("{name} is not running"))?;
        Ok(kill_process(pid, signal)?)
    }

    pub fn stop(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::TERM)?;
        wait_until(&format!("{name} has stopped"), || Ok(self.dir(Version::Older).pid(name).is_none()))
    }

    pub fn run(&mut self, name: &str, version: Version) -> Result<()> {
        let log = self.site.fresh(&format!("{name}.log"));
        self.restarted.insert(name.into(), self.dir(version).start_one(Process::start, name, &log)?);
        Ok(())
    }

    /// Waits until a process that was started again has logged these words.
    pub fn await_log(&mut self, name: &str, words: &str) -> Result<()> {
        let process = self.restarted.get_mut(name).context("it was not started again")?;
        process.await_that(&format!("{name} logs `{words}`"), |it| it.log().contains(words))
    }

    pub fn settle(&self, version: Version) -> Result<()> {
        self.ask(version, "status --wait 2m").map(drop)
    }

    pub fn compare_replicas(&self, volume: &str) -> Result<()> {
        self.settle(Version::Newer)?;
        self.ask(Version::Newer, &format!("volume verify {volume}")).map(drop)
    }
}
