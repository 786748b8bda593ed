//! Keeps a disk that has failed from being used again at the next reload or boot (C10).
//!
//! The note of its failure is a file in a directory on another disk, since this one may take no more writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, anyhow, bail};
use parvol_io::is_out_of_space;
use parvol_store::{Label, advice};
use parvol_types::DiskId;
use tracing::warn;

/// The stores that have failed. A new store has another name, and starts afresh.
pub struct RetiredDisks {
    directory: Option<PathBuf>,
    /// The failures that are in no file, which a reload must not forget.
    unsaved: Mutex<BTreeMap<DiskId, String>>,
}

impl RetiredDisks {
    pub fn new(directory: Option<&Path>) -> Self {
        Self { directory: directory.map(Path::to_owned), unsaved: Mutex::default() }
    }

    /// Fails if this store has been retired.
    pub fn check(&self, label: &Label) -> Result<()> {
        let (reason, remedy) = if let Some(path) = self.path(label).filter(|path| path.exists()) {
            (fs::read_to_string(&path).unwrap_or_default(), format!("delete {}", path.display()))
        } else if let Some(reason) = self.unsaved().get(&label.disk) {
            (reason.clone(), "restart the server".into())
        } else {
            return Ok(());
        };
        bail!(
            "it was retired when a write or a sync failed ({}); to use it again all the same, {remedy}",
            reason.trim()
        )
    }

    /// Retires the store, unless it only lacked space. Gives the error for the operator.
    pub fn note(&self, label: &Label, error: &io::Error) -> anyhow::Error {
        if !is_out_of_space(error) && !self.save(label, error) {
            self.unsaved().insert(label.disk, error.to_string());
        }
        anyhow!(advice(error))
    }

    fn save(&self, label: &Label, error: &io::Error) -> bool {
        let Some(path) = self.path(label) else { return false };
        let complain = |cause: &io::Error| {
            warn!(
                "the disk will be used again at the next start, since {} cannot be written: {cause}",
                path.display()
            );
        };
        write_durably(&path, &error.to_string()).inspect_err(complain).is_ok()
    }

    fn path(&self, label: &Label) -> Option<PathBuf> {
        Some(self.directory.as_ref()?.join(format!("node-{}-{:016x}.retired", label.node, label.disk.0)))
    }

    fn unsaved(&self) -> MutexGuard<'_, BTreeMap<DiskId, String>> {
        self.unsaved.lock().expect("nothing panics under the lock")
    }
}

fn write_durably(path: &Path, line: &str) -> io::Result<()> {
    let mut file = File::create(path)?;
    writeln!(file, "{line}")?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().expect("a file is in a directory"))?.sync_all()
}
