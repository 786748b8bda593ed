//! Which volumes a client knows to be encrypted.
//!
//! A `key_command` is run only for a volume that the managers present as encrypted. If they were always believed, they
//! could have a client write plain text. So it keeps an empty file for each such name, much as SSH keeps its known hosts.
//! It goes by the name, because all else comes from the managers.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::KeyError;

/// The directory of those files, for one configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownVolumes(pub PathBuf);

impl KnownVolumes {
    pub(crate) fn check_plain(&self, volume: &str) -> Result<(), KeyError> {
        let file = self.file(volume);
        match file.exists() {
            true => {
                Err(KeyError::NoLongerEncrypted { name: volume.into(), file: file.display().to_string() })
            }
            false => Ok(()),
        }
    }

    /// A host on which nothing can be written must still be able to open its volumes, so a failure is only told.
    pub(crate) fn set(&self, volume: &str, is_encrypted: bool) {
        let file = self.file(volume);
        let create = || -> io::Result<()> {
            fs::create_dir_all(&self.0)?;
            File::create(&file)?.sync_all()?;
            // Some of those further up may not be readable.
            self.0.ancestors().for_each(|it| _ = File::open(it).and_then(|it| it.sync_all()));
            Ok(())
        };
        if file.exists() != is_encrypted
            && let Err(error) = if is_encrypted { create() } else { fs::remove_file(&file) }
        {
            warn!(
                "cannot note whether {volume} is encrypted, so a manager could hide that from the next command: {}: {error}; \
                 name another directory in STATE_DIRECTORY",
                file.display()
            );
        }
    }

    fn file(&self, volume: &str) -> PathBuf {
        self.0.join(volume.replace('/', "_"))
    }
}
