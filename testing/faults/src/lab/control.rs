//! The control plane: one manager with a file, or three hosts that each run a manager and a member of etcd.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use parvol_testbed::EtcdConfig;
use rustix::process::Signal;

use super::cluster::Plan;
use super::network::Host;
use super::process::{Process, shell, spawn, start_on};

pub struct Control {
    etcd: Option<EtcdConfig>,
    /// The processes of each host that should be running.
    running: BTreeMap<usize, Vec<Process>>,
}

impl Control {
    /// Writes the managers' files, and starts nothing.
    pub fn configure(plan: &Plan) -> Result<Self> {
        let etcd = plan
            .etcd
            .then(|| EtcdConfig::new([0, 1, 2].map(|place| (Host::Manager(place).ip(), 2379)), "disks"));
        let control = Self { etcd, running: BTreeMap::new() };
        let store = control.etcd.as_ref().map_or("metadata = 'manager.redb'\n".into(), EtcdConfig::setting);
        let wait = plan.repair_wait.map(|wait| format!("repair_wait = '{}ms'", wait.as_millis()));
        let settings = plan.credential("manager")? + &store + &wait.unwrap_or_default();
        for host in control.hosts() {
            fs::write(format!("{host}.toml"), format!("listen = '{}'\n{settings}", host.address()))?;
        }
        Ok(control)
    }

    pub fn places(&self) -> Range<usize> {
        0..if self.etcd.is_some() { 3 } else { 1 }
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        self.places().map(Host::Manager)
    }

    pub fn start(&mut self, place: usize) -> Result<()> {
        let host = Host::Manager(place);
        let mut processes = vec![start_on(host, &format!("manager run --config {host}.toml --insecure"))?];
        if let Some(etcd) = &self.etcd {
            processes
                .push(spawn(&format!("etcd-{place}"), etcd.add_arguments(place, host.enter().arg("etcd")))?);
        }
        self.running.insert(place, processes);
        Ok(())
    }

    pub fn kill(&mut self, place: usize) -> Result<()> {
        let mut doomed = self.running.remove(&place).context("the manager is not running")?;
        doomed.iter_mut().try_for_each(Process::ensure_running)
    }

    pub fn signal(&mut self, place: usize, signal: Signal) -> Result<()> {
        let processes = self.running.get_mut(&place).context("the manager is not running")?;
        processes.iter_mut().try_for_each(|process| process.signal(signal))
    }

    /// Copies the file of the one manager as it is at one instant.
    pub fn take_image(&mut self) -> Result<()> {
        self.signal(0, Signal::STOP)?;
        shell("cp manager.redb manager.old")?;
        self.signal(0, Signal::CONT)
    }

    /// The manager must be dead.
    pub fn restore_image(&self) -> Result<()> {
        shell("cp manager.old manager.redb")
    }

    pub fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.running.values_mut().flatten()
    }
}
