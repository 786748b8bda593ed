//! What a reload checks before it stops any node, so that a file with a mistake changes nothing.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parvol_io::{Reactor, mailbox};
use parvol_store::{Store, advice};

use super::disk::{self, Backing, NodeDisk};
use super::handle::NodeHandle;
use super::plan::NodePlan;

const TIMEOUT: Duration = Duration::from_secs(10);

/// The disks that are being checked. A check locks its store, so a second one could keep the node from starting there.
#[derive(Default)]
pub struct Checks(Mutex<Vec<Weak<Backing>>>);

/// Keeps other checks away from a disk until it is dropped.
pub type CheckGuard = Option<Arc<Backing>>;

impl Checks {
    /// On a hung disk this may never return.
    pub fn begin(&self, data: &Path) -> Result<CheckGuard> {
        let Some(place) = Backing::place_of(data).map(Arc::new) else { return Ok(None) };
        let mut places = self.0.lock().expect("no holder panics");
        places.retain(|other| other.strong_count() > 0);
        let is_free = places.iter().filter_map(Weak::upgrade).all(|other| other != place);
        ensure!(is_free, "an earlier reload is still checking {}", data.display());
        places.push(Arc::downgrade(&place));
        Ok(Some(place))
    }
}

/// Fails if a plan would stop a running node and could not start in its place. One that stops none is left to fail
/// by itself, so that a broken disk does not hold up the others.
pub fn check(plans: &[NodePlan], running: &[Arc<NodeHandle>]) -> Result<()> {
    let displaces = |plan: &&NodePlan| {
        let mut disks = running.iter().map(|node| &node.plan.disk);
        disks.any(|disk| *disk != plan.disk && disk.conflict(&plan.disk).is_some())
    };
    for plan in plans.iter().filter(displaces) {
        let listen = plan.disk.listen;
        let sharers = plans.iter().filter(|other| overlap(listen, other.disk.listen)).count();
        ensure!(sharers <= 1, "`listen` cannot be {listen}, since another disk has that port");
        let (id, plan, running) = (plan.disk.id, plan.clone(), running.to_vec());
        let (sender, verdict) = mpsc::channel();
        // The disk may hang.
        mailbox::spawn("check reload", move || {
            let guard = plan.shared.checks.begin(&plan.disk.data);
            sender.send(guard.and_then(|_guard| check_one(&plan, &running))).ok();
        })?;
        let verdict = verdict.recv_timeout(TIMEOUT).context("its `data` does not answer").flatten();
        verdict.with_context(|| format!("node {id} could not start"))?;
    }
    Ok(())
}

/// Checks the disk that a node's unchanged `data` now leads to, if that is another. The guard must be kept until the node
/// has been told to stop. On a hung disk this may never return.
pub fn check_swapped(
    node: &NodeHandle,
    plan: &NodePlan,
    running: &[Arc<NodeHandle>],
) -> Result<Option<CheckGuard>> {
    if !node.is_swapped() {
        return Ok(None);
    }
    let guard = plan.shared.checks.begin(&plan.disk.data)?;
    (!node.is_stopping()).then(|| check_one(plan, running).map(|()| guard)).transpose()
}

/// Fails if the node could not start once those in its way have stopped.
fn check_one(plan: &NodePlan, running: &[Arc<NodeHandle>]) -> Result<()> {
    for old in running.iter().filter(|old| old.plan.disk.conflict(&plan.disk).is_some()) {
        check_credential(plan, &old.plan)?;
        let data = &plan.disk.data;
        ensure!(
            *data == old.plan.disk.data && !old.has_found_data() || disk::is_device(data)? || data.exists(),
            "{} does not exist; correct `data`, or make that directory to start the node empty there",
            data.display()
        );
    }
    let listen = plan.disk.listen;
    check_address(listen, running).with_context(|| format!("`listen` cannot be {listen}"))?;
    check_disk(plan, running)
}

fn check_credential(plan: &NodePlan, old: &NodePlan) -> Result<()> {
    match (&old.credential, &plan.credential) {
        (None, None) => Ok(()),
        (Some(old), Some(new)) => old
            .latest()
            .acting_as_server()
            .check_replacement(new)
            .map_err(|why| anyhow!("its `credential` {why}")),
        _ => bail!("a reload cannot turn TLS on or off; correct `credential`, or restart the server"),
    }
}

fn check_address(mut address: SocketAddr, running: &[Arc<NodeHandle>]) -> Result<()> {
    let own = running.iter().filter(|node| overlap(address, node.plan.disk.listen)).count();
    // The port cannot be tried while this server has it.
    if own > 0 {
        ensure!(!address.ip().is_unspecified() || listeners(address) <= own, "another program has that port");
        address.set_port(0);
    }
    TcpListener::bind(address)?;
    Ok(())
}

/// Whether listening on one keeps the other from being used.
fn overlap(a: SocketAddr, b: SocketAddr) -> bool {
    let covers = |a: SocketAddr, b: SocketAddr| a.ip().is_unspecified() && (a.is_ipv6() || b.is_ipv4());
    a.port() != 0 && a.port() == b.port() && (a == b || covers(a, b) || covers(b, a))
}

/// How many sockets listen at addresses that a wildcard covers.
fn listeners(wildcard: SocketAddr) -> usize {
    const LISTEN: &str = "0A";
    let tables =
        if wildcard.is_ipv6() { &["/proc/net/tcp", "/proc/net/tcp6"][..] } else { &["/proc/net/tcp"] };
    let text = String::from_iter(tables.iter().filter_map(|path| fs::read_to_string(path).ok()));
    let port = format!(":{:04X}", wildcard.port());
    let rows = text.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    rows.filter(|row| matches!(row[..], [_, local, _, LISTEN, ..] if local.ends_with(&port))).count()
}

fn check_disk(plan: &NodePlan, running: &[Arc<NodeHandle>]) -> Result<()> {
    let config = &plan.disk;
    let cannot = || format!("cannot use {}", config.data.display());
    let backing = Backing::of(&config.data);
    let Some(holder) = running.iter().find(|node| backing.is_some_and(|it| node.has_open(it))) else {
        let mut reactor = Reactor::new()?;
        let mut disk = NodeDisk::claim(&plan.shared.config, config, &mut reactor)?;
        disk.identify().and_then(|label| plan.shared.retired.check(&label)).with_context(cannot)?;
        disk.check_can_hold_store().with_context(cannot)?;
        disk.restore_allocation(|error| anyhow!(advice(error))).with_context(cannot)?;
        return Store::check(disk.disk).with_context(cannot);
    };
    let owner = holder.plan.disk.id;
    ensure!(owner == config.id, "{} belongs to node {owner}; correct `id` or `data`", config.data.display());
    let device_bytes = match backing {
        Some(Backing::Device(_)) => Some(File::open(&config.data)?.seek(SeekFrom::End(0))?),
        _ => None,
    };
    disk::options(&plan.shared.config, config, device_bytes).with_context(cannot)?;
    Ok(())
}
