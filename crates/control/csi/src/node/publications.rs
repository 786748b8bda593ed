//! Which pods have been given which volume. A record is written before its pod gets the volume, and removed after.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use serde::{Deserialize, Serialize};

/// A later version must read it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub volume: String,
    /// Where the volume is staged.
    pub source: PathBuf,
    /// Where the pod finds it.
    pub target: PathBuf,
    pub cgroup: PathBuf,
}

/// A directory with a file for each.
pub struct Publications(pub PathBuf);

impl Publications {
    pub fn add(&self, publication: &Publication) -> Result<()> {
        let file = self.file(&publication.target);
        fs::create_dir_all(&self.0)?;
        fs::write(file.with_extension("draft"), serde_json::to_vec(publication)?)?;
        Ok(fs::rename(file.with_extension("draft"), file)?)
    }

    pub fn remove(&self, target: &Path) -> Result<()> {
        Ok(unless_gone(fs::remove_file(self.file(target))).map(drop)?)
    }

    pub fn all(&self) -> Result<Vec<Publication>> {
        let mut all = Vec::new();
        for entry in unless_gone(fs::read_dir(&self.0))?.into_iter().flatten() {
            let file = entry?.path();
            if file.extension().is_none()
                && let Some(bytes) = unless_gone(fs::read(file))?
            {
                all.push(serde_json::from_slice(&bytes)?);
            }
        }
        Ok(all)
    }

    pub fn of(&self, volume: &str) -> Result<Vec<Publication>> {
        Ok(self.all()?.into_iter().filter(|it| it.volume == volume).collect())
    }

    fn file(&self, target: &Path) -> PathBuf {
        self.0.join(blake3::hash(target.as_os_str().as_encoded_bytes()).to_hex().as_str())
    }
}

pub fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
