//! The mark that a node leaves with the managers at a clean shutdown (C9).
//!
//! It vouches for the disk as it was then, so they must have forgotten it before the disk changes.
//! Otherwise it would later vouch for an image taken while the node was stopped. The store's label says
//! whether they may hold one, so every copy of that store asks them before it starts.

use std::time::Duration;

use anyhow::{Context, Result};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Farewell, MarkRequest};
use parvol_node::{CleanMark, Node};
use parvol_types::{DiskId, Incarnation, NodeId};
use tracing::warn;

const PATIENCE: Duration = Duration::from_secs(1);

pub struct Mark {
    node: NodeId,
    incarnation: Incarnation,
    managers: Managers,
}

impl Mark {
    pub fn new(node: NodeId, incarnation: Incarnation, managers: &Managers) -> Self {
        Self { node, incarnation, managers: managers.with_patience(PATIENCE) }
    }

    /// Stops the node. It leaves no mark unless a manager says now that it would keep one, so that it can
    /// also start without a manager. An error is the disk's.
    pub fn stop_and_leave(&self, node: Node) -> std::io::Result<()> {
        let (disk, incarnation) = (node.report().disk, self.incarnation);
        let request = MarkRequest { disk, incarnation, is_stopping: true };
        if let Err(error) = self.managers.take_farewell(self.node, request) {
            warn!("if this machine restarts, the node must catch up before it votes, since {error}");
            return node.stop();
        }
        let CleanMark(words) = node.close()?;
        let farewell = Farewell { disk, incarnation, mark: words.to_vec() };
        if let Err(error) = self.managers.leave_farewell(self.node, &farewell) {
            warn!("at its next start the node may have to catch up before it votes, since {error}");
        }
        Ok(())
    }

    /// Takes back the mark. Waits for a manager for as long as `go_on` says.
    pub fn take(&self, disk: DiskId, mut go_on: impl FnMut() -> bool) -> Result<Option<CleanMark>> {
        let mut warned = false;
        loop {
            match self.ask(disk) {
                Ok(mark) => return Ok(mark),
                Err(error) if !go_on() => return Err(error).context("stopped before it had started"),
                Err(error) if !std::mem::replace(&mut warned, true) => warn!(
                    "waiting for a manager to take back the mark of the last shutdown, since {error}; with \
                     --without-manager the node starts now, and catches up before it votes"
                ),
                Err(_) => std::thread::sleep(PATIENCE / 10),
            }
        }
    }

    /// Asking makes the managers forget.
    pub fn ask(&self, disk: DiskId) -> Result<Option<CleanMark>, CallError> {
        let request = MarkRequest { disk, incarnation: self.incarnation, is_stopping: false };
        let farewell = self.managers.take_farewell(self.node, request)?;
        Ok(farewell.and_then(|farewell| farewell.mark.try_into().ok()).map(CleanMark))
    }
}
