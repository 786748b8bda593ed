//! Keeps a disk that has failed from being used again at the next boot (C10).
//!
//! The note of its failure is a file in a directory on another disk, since this one may take no more writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail};
use parvol_io::is_out_of_space;
use parvol_store::{Label, advice};
use tracing::warn;

/// Where the failure of one store is noted, if anywhere. A new store has another name, and starts afresh.
pub struct Retirement(Option<PathBuf>);

impl Retirement {
    /// Fails if this store has been retired.
    pub fn check(directory: Option<&Path>, label: &Label) -> Result<Self> {
        let path = directory.map(|it| it.join(format!("node-{}-{:016x}.retired", label.node, label.disk.0)));
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let reason = fs::read_to_string(path).unwrap_or_default();
            bail!(
                "it was retired when a write or a sync failed ({}); to use it again all the same, delete {}",
                reason.trim(),
                path.display()
            );
        }
        Ok(Self(path))
    }

    /// Retires the store, unless it only lacked space. Gives the error for the operator.
    pub fn note(&self, error: &io::Error) -> anyhow::Error {
        if let Some(path) = self.0.as_ref().filter(|_| !is_out_of_space(error))
            && let Err(cause) = write_durably(path, &error.to_string())
        {
            warn!(
                "the disk will be used again at the next start, since {} cannot be written: {cause}",
                path.display()
            );
        }
        anyhow!(advice(error))
    }
}

fn write_durably(path: &Path, line: &str) -> io::Result<()> {
    let mut file = File::create(path)?;
    writeln!(file, "{line}")?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().expect("a file is in a directory"))?.sync_all()
}
