//! Three members of etcd, three managers and any number of nodes, all on the sandbox's loopback.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use parvol_testbed::EtcdConfig;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::lab::process::{Process, shell, spawn, start_here};
use crate::lab::{admin, wait_for};

/// 600 nodes make racks of 20.
const RACKS: u32 = 30;
const LOOPBACK: &str = "127.0.0.1";

pub struct Fleet {
    size: u32,
    /// Those that should be running.
    pub nodes: BTreeMap<u32, Process>,
    pub managers: Vec<Process>,
    etcd: Vec<Process>,
}

impl Fleet {
    pub fn start(size: u32) -> Result<Self> {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        shell("ip link set lo up; mkdir disks memory; mount -t tmpfs -o mode=700 memory memory")?;
        let addresses = [0, 1, 2].map(|manager| format!("{LOOPBACK}:{}", 7100 + manager));
        for (manager, address) in addresses.iter().enumerate() {
            fs::write(
                format!("manager-{manager}.toml"),
                format!("listen = '{address}'\n{}", etcd().setting()),
            )?;
        }
        let managers = format!("managers = {addresses:?}\n");
        fs::write("client.toml", &managers)?;
        for id in 1..=size {
            let settings = format!(
                "allow_volatile_store = true\n\
                 id = {id}\nlisten = '{LOOPBACK}:{}'\n{managers}data = 'disks/{id}'\ncapacity = '4T'\n\
                 initial_size = '8M'\nhost = 'host-{id}'\nrack = 'rack-{}'\n",
                10_000 + id,
                id % RACKS
            );
            fs::write(format!("node-{id}.toml"), settings)?;
        }
        let mut fleet = Self { size, nodes: BTreeMap::new(), managers: Vec::new(), etcd: Vec::new() };
        fleet.power_on()?;
        wait_for("every node is up", || {
            fleet.ensure_running()?;
            Ok(admin::nodes().is_ok_and(|nodes| nodes.len() == size as usize))
        })?;
        Ok(fleet)
    }

    /// Starts everything at once.
    pub fn power_on(&mut self) -> Result<()> {
        for member in 0..3 {
            let (name, manager) = (format!("etcd-{member}"), format!("manager-{member}"));
            self.etcd.push(spawn(&name, etcd().add_arguments(member, &mut Command::new("etcd")))?);
            self.managers.push(start_here(&manager, &format!("manager run --config {manager}.toml"))?);
        }
        (1..=self.size).try_for_each(|id| self.start_node(id))
    }

    /// Kills everything.
    pub fn power_off(&mut self) -> Result<()> {
        self.ensure_running()?;
        for signal in [Signal::STOP, Signal::KILL] {
            self.processes().try_for_each(|process| process.signal(signal))?;
        }
        (self.nodes, self.managers, self.etcd) = Default::default();
        Ok(())
    }

    pub fn start_node(&mut self, id: u32) -> Result<()> {
        let node = start_here(&format!("node-{id}"), &format!("node run --config node-{id}.toml"))?;
        self.nodes.insert(id, node);
        Ok(())
    }

    pub fn signal(&mut self, ids: &[u32], signal: Signal) -> Result<()> {
        ids.iter().try_for_each(|id| self.nodes.get_mut(id).context("it is not running")?.signal(signal))
    }

    /// The nodes of one rack.
    pub fn rack(&self) -> Vec<u32> {
        (1..=self.size).step_by(RACKS as usize).collect()
    }

    fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.nodes.values_mut().chain(&mut self.managers).chain(&mut self.etcd)
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.processes().try_for_each(Process::ensure_running)
    }

    /// Until every chunk has three replicas in sync that may vote and stay put.
    pub fn wait_until_whole(&mut self) -> Result<()> {
        wait_for("the cluster is whole", || {
            self.ensure_running()?;
            Ok(admin::status().is_ok_and(|status| status.health == "ok" && status.chunks.moving == 0))
        })
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.processes().for_each(|process| _ = process.signal(Signal::KILL));
        (self.nodes, self.managers, self.etcd) = Default::default();
        fs::remove_dir_all("disks").ok();
    }
}

fn etcd() -> EtcdConfig {
    EtcdConfig::new([2379, 2381, 2383].map(|port| (LOOPBACK.into(), port)), "disks")
}
