//! Three members of etcd, three managers and any number of servers, all on the sandbox's loopback.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_testbed::EtcdConfig;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::lab::process::{Process, shell, spawn, start_here};
use crate::lab::{admin, pass, wait_for};

/// 600 nodes make racks of 20.
const RACKS: u32 = 30;
/// Long enough for leaders to be handed back, and for every node to have reported.
pub const CALM: Duration = Duration::from_secs(4);
const LOOPBACK: &str = "127.0.0.1";

pub struct Fleet {
    size: u32,
    disks: u32,
    /// Those that should be running. A server with one disk has the number of its node.
    pub servers: BTreeMap<u32, Process>,
    pub managers: Vec<Process>,
    etcd: Vec<Process>,
}

impl Fleet {
    pub fn start(size: u32, disks: u32) -> Result<Self> {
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
        let mut fleet =
            Self { size, disks, servers: BTreeMap::new(), managers: Vec::new(), etcd: Vec::new() };
        for server in 1..=size {
            let mut settings = format!(
                "allow_volatile_store = true\n{managers}capacity = '4T'\ninitial_size = '8M'\n\
                 host = 'host-{server}'\nrack = 'rack-{}'\n",
                server % RACKS
            );
            for id in fleet.nodes_of(server) {
                let port = 10_000 + id;
                settings +=
                    &format!("[[disk]]\nid = {id}\nlisten = '{LOOPBACK}:{port}'\ndata = 'disks/{id}'\n");
            }
            fs::write(format!("node-{server}.toml"), settings)?;
        }
        fleet.power_on()?;
        wait_for("every node is up", || {
            fleet.ensure_running()?;
            Ok(admin::nodes().is_ok_and(|nodes| nodes.len() == (size * disks) as usize))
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
        (1..=self.size).try_for_each(|id| self.start_server(id))
    }

    /// Kills everything.
    pub fn power_off(&mut self) -> Result<()> {
        self.ensure_running()?;
        for signal in [Signal::STOP, Signal::KILL] {
            self.processes().try_for_each(|process| process.signal(signal))?;
        }
        (self.servers, self.managers, self.etcd) = Default::default();
        Ok(())
    }

    pub fn start_server(&mut self, id: u32) -> Result<()> {
        let node = start_here(&format!("node-{id}"), &format!("node run --config node-{id}.toml"))?;
        self.servers.insert(id, node);
        Ok(())
    }

    pub fn signal(&mut self, ids: &[u32], signal: Signal) -> Result<()> {
        ids.iter().try_for_each(|id| self.servers.get_mut(id).context("it is not running")?.signal(signal))
    }

    pub fn nodes_of(&self, server: u32) -> RangeInclusive<u32> {
        (server - 1) * self.disks + 1..=server * self.disks
    }

    /// The servers of one rack.
    pub fn rack(&self) -> Vec<u32> {
        (1..=self.size).step_by(RACKS as usize).collect()
    }

    fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.servers.values_mut().chain(&mut self.managers).chain(&mut self.etcd)
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.processes().try_for_each(Process::ensure_running)
    }

    pub fn settle(&mut self) -> Result<()> {
        self.wait_until_whole()?;
        pass(CALM)?;
        self.wait_until_whole()
    }

    /// Until every chunk has three replicas in sync that may vote and stay put.
    fn wait_until_whole(&mut self) -> Result<()> {
        wait_for("the cluster is whole", || {
            self.ensure_running()?;
            Ok(admin::status().is_ok_and(|status| status.health == "ok" && status.chunks.moving == 0))
        })
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.processes().for_each(|process| _ = process.signal(Signal::KILL));
        (self.servers, self.managers, self.etcd) = Default::default();
        fs::remove_dir_all("disks").ok();
    }
}

fn etcd() -> EtcdConfig {
    EtcdConfig::new([2379, 2381, 2383].map(|port| (LOOPBACK.into(), port)), "disks")
}
