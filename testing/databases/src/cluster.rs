//! Three nodes and one volume, run and mounted as a user would.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use parvol_testbed::{Dev, DevDir, Disks, Machines, Process, run, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::site::{Cgroup, MountPoint, Site};

pub struct Cluster<'a> {
    site: &'a Site,
    // Stopped in this order.
    restarted: Vec<Process>,
    dev: Dev,
}

/// A running `parvol mount`. Dropping it is the death of its host: what is in the page cache is lost.
pub struct Host {
    pub process: Process,
    pub point: MountPoint,
    pub cgroup: Option<Cgroup>,
}

impl<'a> Cluster<'a> {
    pub fn start(site: &'a Site, chunk_size: &str) -> Result<Self> {
        let (mib, dir) = (site.disk_mib(), site.disk.path().join("cluster"));
        let dev =
            Dev::start(site.options.binary()?, &format!("--node-capacity {mib}M"), dir, site.scratch.path())?;
        Self::with_volume(site, dev, &format!("--size {mib}M --chunk-size {chunk_size}"))
    }

    /// With an encrypted `db`, a second volume `wal`, and room for the snapshots of both.
    pub fn with_log_volume(site: &'a Site) -> Result<Self> {
        let (mib, dir) = (site.disk_mib(), site.disk.path().join("cluster"));
        let arguments = format!("--node-capacity {}M", 4 * mib);
        let dev = Dev::start(site.options.binary()?, &arguments, dir, site.scratch.path())?;
        dev.configure_key()?;
        dev.ask("volume create wal --size 1G --chunk-size 64M")?;
        Self::with_volume(site, dev, &format!("--size {mib}M --chunk-size 64M --encrypt"))
    }

    /// Runs a command that must succeed.
    pub fn run(&self, arguments: &str) -> Result<()> {
        self.dev.ask(arguments).map(drop)
    }

    /// As users run it: with TLS, and a volume of 200 chunks.
    pub fn deploy(site: &'a Site, disks: &Disks, machines: Machines) -> Result<Self> {
        // A mount may hold a 64th of a node in dirty pages. With small nodes the kernel would throttle the database as it
        // does on no real cluster. A node's file grows only as far as it needs to.
        let arguments = format!("--tls --node-capacity {}M", site.disk_mib().max(64 << 10));
        let dir = disks.spread("cluster", ["node-1", "node-2", "node-3"])?;
        let mut dev = Dev::start(site.options.binary()?, &arguments, dir, site.scratch.path())?;
        dev.spread_over(machines)?;
        Self::with_volume(site, dev, "--size 2000G")
    }

    fn with_volume(site: &'a Site, dev: Dev, arguments: &str) -> Result<Self> {
        dev.ask(&format!("volume create db {arguments}"))?;
        Ok(Self { site, restarted: Vec::new(), dev })
    }

    /// See [`Dev::spread_over`].
    pub fn spread_over(&mut self, machines: Machines) -> Result<()> {
        self.dev.spread_over(machines)?;
        self.await_health()
    }

    /// Always through FUSE, which every kernel has, so that figures from different machines compare.
    pub fn mount(&self, arguments: &str) -> Result<Host> {
        self.mount_named("db", arguments)
    }

    /// The same with a cgroup for the database.
    pub fn mount_with_cgroup(&self, arguments: &str) -> Result<Host> {
        let cgroup = Cgroup::new(self.site)?;
        let mut host = self.mount(&format!("{arguments} --cgroup {}", cgroup.0.display()))?;
        host.cgroup = Some(cgroup);
        Ok(host)
    }

    /// Signals the manager and every node.
    pub fn signal_all(&self, signal: Signal) -> Result<()> {
        kill_process(self.dev.pid("manager").context("the manager has ended")?, signal)?;
        (1..=3).try_for_each(|node| self.signal(node, signal))
    }

    /// Takes a snapshot, and gives its whole name.
    pub fn snapshot(&self, name: &str) -> Result<String> {
        parvol_testbed::run(&mut self.dev.command(&format!("snapshot create db@{name}")))?;
        Ok(format!("db@{name}"))
    }

    pub fn mount_named(&self, name: &str, arguments: &str) -> Result<Host> {
        Host::mount(self.site, &self.dev, name, arguments)
    }

    /// Runs a program with a copy of the volume as its last argument, and writes the copy back if that changed it.
    pub fn run_on_image(&self, command: &mut Command) -> Result<()> {
        let (socket, image) = (self.site.fresh("socket"), self.site.disk.path().join("image"));
        let mut gateway = Process::start(
            self.dev.command("attach db --socket").arg(&socket),
            &self.site.fresh("attach.log"),
        )?;
        gateway.await_that("the volume is attached", |it| it.log().contains("is ready at"))?;
        let uri = format!("nbd+unix:///?socket={}", socket.display());
        run(Command::new("nbdcopy").arg(&uri).arg(&image))?;
        let copied_at = image.metadata()?.modified()?;
        run(command.arg(&image))?;
        if image.metadata()?.modified()? != copied_at {
            run(Command::new("nbdcopy").arg(&image).arg(&uri))?;
        }
        fs::remove_file(image)?;
        gateway.stop(Signal::TERM).map(drop)
    }

    /// Kills the gateway under the mount, and waits until the next one has reported.
    pub fn kill_gateway(&self) -> Result<()> {
        let gateway = || anyhow::Ok(self.dev.ask("volume show db")?["gateway_pid"].as_i64());
        let victim = gateway()?.context("the volume has no gateway")?;
        kill_process(Pid::from_raw(victim as i32).context("its process has no id")?, Signal::KILL)?;
        wait_until("another gateway reports", || Ok(gateway()?.is_some_and(|next| next != victim)))
    }

    /// How many chunks each node leads.
    pub fn leaders(&self) -> Result<BTreeMap<u32, usize>> {
        let (volume, mut leaders) = (self.dev.ask("volume show db")?, BTreeMap::new());
        for chunk in volume["chunks"].as_array().context("a volume without chunks")? {
            chunk["leader"]
                .as_u64()
                .into_iter()
                .for_each(|node| *leaders.entry(node as u32).or_default() += 1);
        }
        Ok(leaders)
    }

    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        self.dev.signal(node, signal)
    }

    pub fn restart(&mut self, node: u32) -> Result<()> {
        self.restarted.push(self.dev.restart(node, &self.site.fresh("node.log"))?);
        Ok(())
    }

    pub fn await_health(&self) -> Result<()> {
        wait_until("the cluster is healthy", || Ok(self.dev.ask("status")?["health"] == "ok"))
    }

    /// All three replicas are there, and the same.
    pub fn compare_replicas(&self) -> Result<()> {
        self.await_health()?;
        self.dev.verify("db")
    }
}

impl Drop for Cluster<'_> {
    /// The nodes' logs go where a failure's are looked for.
    fn drop(&mut self) {
        for name in ["node-1.log", "node-2.log", "node-3.log"] {
            fs::copy(self.dev.path(name), self.site.fresh(name)).ok();
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Host {
    pub fn mount(site: &Site, dev: &DevDir, name: &str, arguments: &str) -> Result<Self> {
        let (point, options) = (MountPoint(site.fresh("mount")), &site.options.mount_options);
        let mut mount = dev.command(&format!("mount {name} --driver fuse --options {options} {arguments}"));
        // The gateway ends with the mount, and the other child must live to free the loop device.
        let mut process = Process::start(mount.arg(&point.0), &site.fresh("mount.log"))?.sparing_children();
        process.await_that("the volume is mounted", |it| it.log().contains("is mounted at"))?;
        Ok(Self { process, point, cgroup: None })
    }

    pub fn kill(&mut self) {
        self.process.kill();
    }

    pub fn path(&self) -> &Path {
        &self.point.0
    }

    /// Gives all that it logged.
    pub fn unmount(mut self) -> Result<String> {
        self.process.stop(Signal::TERM)
    }
}
