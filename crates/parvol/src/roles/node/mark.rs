//! The mark that a node leaves with the managers at a clean shutdown (C9).
//!
//! It vouches for the disk as it was then, so they must have forgotten it before the disk changes.
//! Otherwise it would later vouch for an image taken while the node was stopped. A note beside the
//! store says that they may hold one, and the node does not start until they have been asked.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_manager::api::Farewell;
use parvol_manager::remote::{CallError, Managers};
use parvol_node::CleanMark;
use parvol_types::NodeId;
use tracing::warn;

const PATIENCE: Duration = Duration::from_secs(1);

pub struct Mark {
    node: NodeId,
    directory: PathBuf,
    note: PathBuf,
    managers: Managers,
}

impl Mark {
    pub fn new(node: NodeId, directory: &Path, managers: &Managers) -> Self {
        let note = directory.join(format!("mark-{node}-left"));
        Self { node, directory: directory.to_owned(), note, managers: managers.with_patience(PATIENCE) }
    }

    /// Leaves none if no manager answers now, so that the node can also start without one.
    pub fn leave(&self, farewell: &Farewell) -> Result<()> {
        self.ask()?;
        File::create(&self.note).and_then(|_| self.sync()).context("cannot write beside the store")?;
        Ok(self.managers.leave_farewell(self.node, farewell)?)
    }

    /// Takes back the mark, if one may have been left. Waits for a manager for as long as `go_on` says.
    pub fn take(&self, mut go_on: impl FnMut() -> bool) -> Result<Option<CleanMark>> {
        let mut warned = false;
        while self.note.exists() {
            match self.ask() {
                Ok(mark) => {
                    // Should the note outlive a crash, the next start only asks again.
                    fs::remove_file(&self.note).context("cannot write beside the store")?;
                    return Ok(mark);
                }
                Err(error) if !go_on() => return Err(error).context("stopped before it had started"),
                Err(error) if !std::mem::replace(&mut warned, true) => warn!(
                    "waiting for a manager to take back the mark of the last shutdown, since {error}; to start \
                     without one, delete {} and never restore an image taken since that shutdown",
                    self.note.display()
                ),
                Err(_) => std::thread::sleep(PATIENCE / 10),
            }
        }
        Ok(None)
    }

    /// Asking makes the managers forget.
    fn ask(&self) -> Result<Option<CleanMark>, CallError> {
        let farewell = self.managers.take_farewell(self.node)?;
        Ok(farewell.and_then(|farewell| farewell.mark.try_into().ok()).map(CleanMark))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}
