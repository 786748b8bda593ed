//! From a node's configuration to a node that may serve.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_io::{Reactor, now};
use parvol_manager::api::Heard;
use parvol_manager::remote::Managers;
use parvol_manager::reporter::Reporter;
use parvol_node::{CleanMark, Config, Node};
use parvol_types::DiskId;
use tracing::warn;

use super::control;
use super::disk::NodeDisk;
use crate::config::{NodeConfig, Ordering};

/// How long each manager may hold up a start. A node must start without them too (C12).
const REGISTER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);

/// Opens the node's store. `take_mark` is called if the managers may hold its clean-shutdown mark.
pub fn open(
    config: &NodeConfig,
    base: &Path,
    reactor: &mut Reactor,
    take_mark: impl FnOnce(DiskId) -> Result<Option<CleanMark>>,
) -> Result<Node> {
    let mut disk = NodeDisk::claim(config, base, reactor)?;
    let cannot = format!("cannot use {}", disk.path.display());
    let label = disk.identify().context(cannot.clone())?;
    let witness = disk.witness(&label).context(cannot.clone())?;
    if label.mark_issued {
        disk.options.clean_mark = take_mark(label.disk)?;
    }
    Node::open(settings(config), disk.disk, witness, disk.options, now()).context(cannot)
}

/// Stops a node whose witness is out of date, and makes sure that its next start catches up first.
pub fn distrust(node: Node, config: &NodeConfig, base: &Path, reactor: &mut Reactor) -> Result<()> {
    drop(node);
    let mut disk = NodeDisk::claim(config, base, reactor)?;
    let label = disk.identify()?;
    disk.witness(&label)?.forget();
    Ok(())
}

/// Sends the first heartbeat before the node serves, because only a manager can know that another copy
/// of the disk has run on another machine. While one still runs, this waits for as long as `go_on` says.
/// Gives whether this copy is out of date.
pub fn is_superseded(
    node: &Node,
    managers: &Managers,
    reporter: &mut Reporter,
    mut go_on: impl FnMut() -> bool,
) -> Result<bool> {
    let managers = managers.with_timeout(REGISTER_TIMEOUT);
    let mut is_waiting = false;
    loop {
        match control::send(&managers, reporter, node.report()) {
            Ok(Heard::Duplicate(address)) if !std::mem::replace(&mut is_waiting, true) => {
                warn!(
                    "waiting, because another copy of this disk runs as this node at {address}; stop one of them"
                );
            }
            Ok(Heard::Duplicate(_)) => {}
            Err(_) if is_waiting => {}
            heard => return Ok(heard == Ok(Heard::Superseded)),
        }
        ensure!(go_on(), "stopped before it had started");
        std::thread::sleep(RETRY);
    }
}

fn settings(config: &NodeConfig) -> Config {
    let ordering = match config.ordering {
        Ordering::Parallel => parvol_node::Ordering::Parallel,
        Ordering::Strict => parvol_node::Ordering::Strict,
    };
    let mut settings = Config::new(config.id, ordering);
    settings.peer_timeout = config.peer_timeout.unwrap_or(settings.peer_timeout);
    settings.disk_timeout = config.disk_timeout.unwrap_or(settings.disk_timeout);
    settings.copy_bytes_per_second =
        config.copy_rate.map_or(settings.copy_bytes_per_second, |rate| rate.0.max(1));
    settings.scrub_bytes_per_second =
        config.scrub_rate.map_or(settings.scrub_bytes_per_second, |rate| rate.0.max(1));
    settings.scrub_pause = config.scrub_pause.unwrap_or(settings.scrub_pause);
    settings
}
