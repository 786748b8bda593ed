//! What a service remembers of its attachment, so that a restart never takes back a volume that was lost.
//!
//! Its clients may reconnect by themselves, with caches that another owner has made stale. The file lies in the service's
//! runtime directory, which systemd keeps through a restart and removes at a stop.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result};
use parvol_api::OwnerProcess;
use parvol_gateway::{AttachmentId, this_process};
use tracing::warn;

const PROCESSES_KEPT: usize = 64;

pub struct LastAttachment(PathBuf);

impl LastAttachment {
    /// `None` outside a service that has a runtime directory.
    pub fn of(volume: &str) -> Option<Self> {
        let directory = env::split_paths(&env::var_os("RUNTIME_DIRECTORY")?).next()?;
        Some(Self(directory.join(format!("{volume}.attachment"))))
    }

    pub fn read(&self) -> Result<Option<AttachmentId>> {
        match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => text.and_then(|text| Ok(serde_json::from_slice(&text)?)).with_context(|| {
                format!("cannot read {}; stop this service, and start it again", self.0.display())
            }),
        }
    }

    /// Records this process, and gives the service's latest ones. A failure can only make a restart be refused.
    pub fn note_start(&self) -> Vec<OwnerProcess> {
        let path = self.0.with_extension("processes");
        let earlier: Vec<_> =
            serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
        let latest: Vec<_> = this_process().into_iter().chain(earlier).take(PROCESSES_KEPT).collect();
        fs::write(path, serde_json::to_vec(&latest).expect("it is plain data")).ok();
        latest
    }

    pub fn write(&self, attachment: AttachmentId) {
        if let Err(error) = fs::write(&self.0, serde_json::to_vec(&attachment).expect("it is plain data")) {
            warn!("cannot write {}, so this service must not restart by itself: {error}", self.0.display());
        }
    }
}
