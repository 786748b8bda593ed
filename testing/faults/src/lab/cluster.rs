//! Managers and their nodes, each on a host of its own.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::control::Control;
use super::disk::Disk;
use super::machine::Mode;
use super::network::{Host, Network};
use super::process::{Process, shell, start_on};
use super::throttle::{Limits, Throttle};
use super::{admin, wait_for};

/// What a cluster is made of.
#[derive(Clone, Debug)]
pub struct Plan {
    pub nodes: u32,
    /// The nodes are dealt over this many. By default each is its own.
    pub racks: Option<u32>,
    pub capacity_mib: u64,
    /// Whether the disks are loop devices, which can hang, fail and fill.
    pub breakable_disks: bool,
    pub tls: bool,
    /// Whether it has three managers on three members of etcd, and not one with a file.
    pub etcd: bool,
    pub repair_wait: Option<Duration>,
    /// More lines for each node's file.
    pub node_settings: &'static str,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            nodes: 3,
            racks: None,
            capacity_mib: 768,
            breakable_disks: true,
            tls: false,
            etcd: false,
            repair_wait: None,
            node_settings: "",
        }
    }
}

impl Plan {
    /// Issues a credential if the cluster has TLS, and gives the line that names it.
    pub(super) fn credential(&self, role: &str) -> Result<String> {
        if !self.tls {
            return Ok(String::new());
        }
        let directory = format!("{}-tls", role.replace(' ', "-"));
        admin::run(&format!("tls issue {role} --authority ca --out {directory}"))?;
        Ok(format!("credential = '{directory}'\n"))
    }
}

pub struct Cluster {
    pub network: Network,
    pub control: Control,
    /// Those that should be running.
    nodes: BTreeMap<u32, Process>,
    disks: BTreeMap<u32, Disk>,
}

impl Cluster {
    pub fn start(plan: &Plan) -> Result<Self> {
        // The sandbox's mounts are private to it, so this shares them only with its hosts.
        shell("mount --make-rshared /; mkdir memory; mount -t tmpfs -o mode=700 memory memory")?;
        admin::run("tls init ca")?;
        let control = Control::configure(plan)?;
        let others = control.hosts().chain([0, 1].map(Host::Gateway));
        let network = Network::build((1..=plan.nodes).map(Host::Node).chain(others))?;
        let managers = format!("managers = {:?}\n", control.hosts().map(Host::address).collect::<Vec<_>>());
        let mut cluster = Self { network, control, nodes: BTreeMap::new(), disks: BTreeMap::new() };

        let mode = Mode::chosen().node_setting();
        fs::write("client.toml", plan.credential("admin")? + &managers + Mode::chosen().setting())?;
        cluster.start_manager()?;

        for id in 1..=plan.nodes {
            let disk = Disk::make(id, plan.breakable_disks.then_some(plan.capacity_mib * 5 / 4 + 64))?;
            let (host, rack) = (Host::Node(id), (id - 1) % plan.racks.unwrap_or(plan.nodes) + 1);
            let settings = format!(
                "allow_volatile_store = true\n{mode}\
                 id = {id}\nlisten = '{}'\n{managers}data = '{}'\ncapacity = '{}M'\nhost = '{host}'\n\
                 rack = 'rack-{rack}'\n{}",
                host.address(),
                disk.data(),
                plan.capacity_mib,
                plan.node_settings
            );
            fs::write(format!("{host}.toml"), plan.credential(&format!("node {id}"))? + &settings)?;
            cluster.disks.insert(id, disk);
            cluster.start_node(id)?;
        }
        cluster.wait_until_whole()?;
        wait_for("every node is in the chosen mode", || {
            Ok(admin::nodes()?.iter().all(|node| node.waiver.is_some() == (Mode::chosen() == Mode::Waived)))
        })?;
        Ok(cluster)
    }

    pub fn ids(&self) -> Vec<u32> {
        self.disks.keys().copied().collect()
    }

    pub fn disk(&self, id: u32) -> &Disk {
        &self.disks[&id]
    }

    pub fn start_node(&mut self, id: u32) -> Result<()> {
        let process = start_on(Host::Node(id), &format!("node run --config node-{id}.toml --insecure"))?;
        self.nodes.insert(id, process);
        Ok(())
    }

    /// Restarts a node with a clock that all but stands still: it never takes a silent peer for dead.
    pub fn make_credulous(&mut self, id: u32) -> Result<()> {
        shell(&format!("printf \"\\npeer_timeout = '1h'\\n\" >> node-{id}.toml"))?;
        self.kill(&[id])?;
        self.start_node(id)
    }

    pub fn node(&mut self, id: u32) -> Result<&mut Process> {
        self.nodes.get_mut(&id).with_context(|| format!("node {id} is not running"))
    }

    /// Limits a running node's use of its disk.
    pub fn throttle(&mut self, id: u32, limits: Limits) -> Result<Throttle> {
        Throttle::new(self.node(id)?.pid(), self.disk(id).device()?, limits)
    }

    /// Hands over a node that is no longer expected to live.
    pub fn disown(&mut self, id: u32) -> Result<Process> {
        self.node(id)?.ensure_running()?;
        Ok(self.nodes.remove(&id).expect("it is running"))
    }

    /// Kills them at the same instant, as nearly as can be.
    pub fn kill(&mut self, ids: &[u32]) -> Result<()> {
        let mut doomed = ids.iter().map(|&id| self.disown(id)).collect::<Result<Vec<_>>>()?;
        doomed.iter_mut().try_for_each(|process| process.signal(Signal::KILL))
    }

    /// Stops a node cleanly.
    pub fn shut_down(&mut self, id: u32) -> Result<()> {
        let mut process = self.disown(id)?;
        process.signal(Signal::TERM)?;
        let status = process.wait()?;
        ensure!(status.success(), "node {id} did not stop cleanly ({status})");
        Ok(())
    }

    /// Their file systems lose what was not synced.
    pub fn cut_power(&mut self, ids: &[u32]) -> Result<()> {
        ids.iter().try_for_each(|&id| self.node(id)?.signal(Signal::STOP))?;
        ids.iter().try_for_each(|&id| self.disk(id).fail())?;
        self.kill(ids)?;
        ids.iter().try_for_each(|&id| self.disk(id).revive())
    }

    /// Starts the whole control plane.
    pub fn start_manager(&mut self) -> Result<()> {
        self.control.places().try_for_each(|place| self.control.start(place))?;
        wait_for("the manager answers", || self.ensure_running().map(|()| admin::status().is_ok()))
    }

    /// Kills every manager, and all of etcd.
    pub fn kill_manager(&mut self) -> Result<()> {
        self.control.places().try_for_each(|place| self.control.kill(place))
    }

    /// Stops the one manager, rebuilds its metadata from the nodes, and starts it again.
    pub fn recover_metadata(&mut self) -> Result<()> {
        self.kill_manager()?;
        let host = Host::Manager(0);
        let status = start_on(host, &format!("manager recover --config {host}.toml --insecure"))?.wait()?;
        ensure!(status.success(), "C16: the metadata was not recovered ({status})");
        self.start_manager()
    }

    pub fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.nodes.values_mut().chain(self.control.processes())
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.processes().try_for_each(Process::ensure_running)
    }

    /// Until every running node is up and may vote, and every chunk has three replicas in sync that stay put.
    pub fn wait_until_whole(&mut self) -> Result<()> {
        wait_for("the cluster is whole", || {
            self.ensure_running()?;
            let (status, nodes) = (admin::status()?, admin::nodes()?);
            let is_well = |&id| {
                nodes.iter().any(|node| {
                    node.id == id
                        && !["down", "unknown"].contains(&&*node.state)
                        && node.untrusted_replicas == 0
                })
            };
            let settled = status.health == "ok" && status.chunks.moving == 0;
            Ok(self.nodes.keys().all(is_well) && settled)
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.disks.values().for_each(Disk::release);
        self.nodes.clear();
        self.control.places().for_each(|place| _ = self.control.kill(place));
        self.disks.clear();
        fs::remove_dir_all("disks").ok();
    }
}
