//! From a node's configuration to a node that may serve.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parvol_api::HeartbeatReply;
use parvol_api::remote::Managers;
use parvol_api::reporter::Reporter;
use parvol_io::{Disk, Reactor, ResumeSignals, now};
use parvol_node::{Config, HostId, Node, OpenError};
use parvol_store::{Label, OpenError as StoreError};
use parvol_types::resumes::Waiver;
use tracing::warn;

use super::disk::{Backing, NodeDisk};
use super::plan::NodePlan;
use super::{control, device_lock};
use crate::config::Ordering;

/// How long each manager may hold up a start. A node must start without them too (C12).
const REGISTER_TIMEOUT: Duration = Duration::from_secs(1);
pub const RETRY: Duration = Duration::from_millis(200);
/// Enough for a path to a disk to fail over.
const OPEN_ATTEMPTS: u32 = 6;
const OPEN_PAUSE: Duration = Duration::from_secs(1);
const IF_REFUSED: &str = "to use this disk, make sure that the other process has stopped for good and start this one \
     with --replace; otherwise keep its data until `parvol status` is ok without it";

/// Opens the node's store, trying again for a while if its disk fails to read.
pub fn open(plan: &NodePlan, reactor: &mut Reactor) -> Result<(Node, Label, Backing)> {
    for _ in 1..OPEN_ATTEMPTS {
        match try_open(plan, reactor, false) {
            Err(error) if is_read_error(&error) => warn!("trying again: {error:#}"),
            opened => return opened,
        }
        std::thread::sleep(OPEN_PAUSE);
    }
    try_open(plan, reactor, true)
}

fn is_read_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StoreError::Unreadable { .. }))
        || matches!(error.downcast_ref(), Some(OpenError::Store(StoreError::Unreadable { .. })))
}

fn try_open(plan: &NodePlan, reactor: &mut Reactor, is_last_attempt: bool) -> Result<(Node, Label, Backing)> {
    let config = &plan.disk;
    let mut disk = NodeDisk::claim(&plan.shared.config, config, reactor)?;
    let settings = Config { is_volatile: disk.is_volatile, ..settings(plan) };
    let cannot = format!("cannot use {}", disk.path.display());
    let label = disk.identify().context(cannot.clone())?;
    if disk.disk.is_device() {
        device_lock::hold(&label, &mut disk.disk).context(cannot.clone())?;
    }
    plan.shared.retired.check(&label).context(cannot.clone())?;
    let failed = |error: &std::io::Error| plan.shared.retired.note(&label, error);
    disk.restore_allocation(failed).context(cannot.clone())?;
    let backing = disk.disk.metadata().context(cannot.clone())?.into();
    disk.options.skips_bad_sectors = is_last_attempt;
    let opened = Node::open(settings, disk.disk, disk.options, now()).map_err(|error| match error {
        OpenError::Store(StoreError::Io(error)) => failed(&error),
        error => error.into(),
    });
    let mut node = opened.context(cannot)?;
    node.watch_resumes(ResumeSignals::own().watch());
    let store_bytes = node.report().capacity_bytes;
    if store_bytes > config.capacity.0 {
        warn!(
            "`capacity` is {} bytes, but the store already has {store_bytes} and never shrinks; to make it smaller, \
             drain the node and format it again",
            config.capacity.0
        );
    }
    if settings.is_volatile {
        warn!("{} is in memory: NOTHING WRITTEN THERE IS DURABLE", disk.path.display());
    }
    Ok((node, label, backing))
}

/// Sends the first heartbeat before the node serves, because only a manager can know that another copy
/// of the disk runs or has run on another machine. Gives the answer, if there is one. With `needs_answer`,
/// or once a manager has told it to wait, this goes on asking for as long as `go_on` says.
pub fn register(
    node: &Node,
    managers: &Managers,
    reporter: &mut Reporter,
    needs_answer: bool,
    mut go_on: impl FnMut() -> bool,
) -> Result<Option<HeartbeatReply>> {
    let managers = managers.with_timeout(REGISTER_TIMEOUT);
    let mut is_waiting = false;
    loop {
        let reason = match control::send(|beat| managers.heartbeat(beat), reporter, node.report()) {
            Ok(HeartbeatReply::Wait(address)) => control::may_be_running(address),
            Ok(HeartbeatReply::SendInventory) if is_waiting || needs_answer => {
                // If this fails, it is asked for again.
                managers.send_inventory(reporter.location(), &node.inventory()).ok();
                "this disk has been moved or copied, and the metadata is being recovered".into()
            }
            Err(error) if is_waiting || needs_answer => {
                format!("this disk has been moved or copied, and {error}")
            }
            heard => return Ok(heard.ok()),
        };
        if !std::mem::replace(&mut is_waiting, true) {
            warn!("waiting, because {reason}");
        }
        ensure!(go_on(), "stopped before it had started");
        std::thread::sleep(RETRY);
    }
}

/// Fails if the disk was once refused as a duplicate, unless the operator now wants it to `replace` the node.
/// Otherwise a service manager that keeps restarting it would get it in whenever the real node is missed.
pub fn check_not_refused(node: &mut Node, replace: bool) -> Result<()> {
    if node.is_refused() {
        ensure!(
            replace,
            "this disk was refused earlier, because the node was running elsewhere; {IF_REFUSED}"
        );
        node.forget_refusal();
    }
    Ok(())
}

/// Stops a duplicate of the node that runs at `address`, for good. Always fails.
pub fn stop_duplicate(node: Node, address: SocketAddr) -> Result<()> {
    node.stop_refused().context("this node is already running elsewhere, and the disk cannot record that")?;
    bail!("this node is already running at {address}, so this disk is refused; {IF_REFUSED}")
}

fn settings(plan: &NodePlan) -> Config {
    let config = &plan.shared.config;
    let ordering = match config.ordering {
        Ordering::Parallel => parvol_node::Ordering::Parallel,
        Ordering::Strict => parvol_node::Ordering::Strict,
    };
    let mut settings = Config::new(plan.disk.id, ordering);
    settings.address = Some(plan.location.address);
    settings.host = Some(HostId::of(&plan.location.host));
    settings.boot = parvol_io::boot_id();
    settings.waiver = match ResumeSignals::own().waiver(config.never_restored) {
        Ok(Waiver::NeverRestored) if config.auto_trust == Some(false) => Some(Waiver::NeverResumed),
        waiver => waiver.ok(),
    };
    settings.server = Some(plan.shared.id);
    settings.peer_timeout = config.peer_timeout.unwrap_or(settings.peer_timeout);
    settings.disk_timeout = config.disk_timeout.unwrap_or(settings.disk_timeout);
    settings.copy_bytes_per_second = config.copy_rate.map_or(settings.copy_bytes_per_second, |rate| rate.0);
    settings.scrub_bytes_per_second =
        config.scrub_rate.map_or(settings.scrub_bytes_per_second, |rate| rate.0);
    settings.scrub_pause = config.scrub_pause.unwrap_or(settings.scrub_pause);
    settings
}
