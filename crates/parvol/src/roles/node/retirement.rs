//! Keeps a disk that has failed from being used again at the next reload or boot (C10).
//!
//! The note of its failure is a file outside the store, since that may take no more writes. It goes to the first of a
//! few directories that takes it.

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

use crate::process;

/// The stores that have failed. A new store has another name, and starts afresh.
pub struct RetiredDisks {
    directories: Vec<PathBuf>,
    /// The failures that are in no file, which a reload must not forget.
    unsaved: Mutex<BTreeMap<DiskId, String>>,
}

impl RetiredDisks {
    /// `chosen` is the operator's directory for the notes.
    pub fn new(chosen: Option<&Path>, config_directory: &Path) -> Self {
        let state = process::service_state_directory().unwrap_or_else(process::user_state_directory);
        let directories = chosen.into_iter().chain([config_directory, &state]).map(Path::to_owned).collect();
        Self { directories, unsaved: Mutex::default() }
    }

    /// Fails if this store has been retired.
    pub fn check(&self, label: &Label) -> Result<()> {
        let (reason, remedy) = if let Some(path) = self.paths(label).find(|path| path.exists()) {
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
        let is_saved = self.paths(label).any(|path| {
            let complain =
                |cause: &io::Error| warn!("cannot note the disk's failure in {}: {cause}", path.display());
            write_durably(&path, &error.to_string()).inspect_err(complain).is_ok()
        });
        if !is_saved {
            warn!(
                "the failed disk may be used again at the next start; give --retired-dir a directory on another disk"
            );
        }
        is_saved
    }

    fn paths(&self, label: &Label) -> impl Iterator<Item = PathBuf> {
        let name = format!("node-{}-{:016x}.retired", label.node, label.disk.0);
        self.directories.iter().map(move |directory| directory.join(&name))
    }

    fn unsaved(&self) -> MutexGuard<'_, BTreeMap<DiskId, String>> {
        self.unsaved.lock().expect("nothing panics under the lock")
    }
}

fn write_durably(path: &Path, line: &str) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let mut file = File::create(path)?;
    writeln!(file, "{line}")?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().expect("a file is in a directory"))?.sync_all()
}

#[cfg(test)]
mod tests {
    use parvol_types::NodeId;

    use super::*;

    /// Bug 2802.
    #[test]
    fn a_note_that_the_chosen_directory_refuses_goes_beside_the_configuration() {
        let config_directory = tempfile::tempdir().unwrap();
        let start = || RetiredDisks::new(Some(Path::new("/dev/null/notes")), config_directory.path());
        let label = Label { disk: DiskId(7), node: NodeId(1), is_damaged: false };
        start().note(&label, &io::ErrorKind::StorageFull.into());
        start().check(&label).unwrap();
        start().note(&label, &io::Error::other("a cable is loose"));
        assert!(start().check(&label).unwrap_err().to_string().contains("a cable is loose"));
    }
}
