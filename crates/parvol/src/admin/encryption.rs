//! `parvol volume rekey`, and the keys of new volumes.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use parvol_api::remote::CallError;
use parvol_api::{ErrorCode, Rejection};
use parvol_backup::{Backup, Name};
use parvol_encryption::{DataKey, KeyError, KeySource};
use parvol_types::WrappedKey;

use super::Admin;
use crate::keys::{self, KeyFile};
use crate::output::report;

impl Admin {
    /// The file if one is named, and otherwise the configuration's command.
    pub fn keys(&self, file: &Option<PathBuf>) -> Result<KeySource> {
        Ok(keys::read(file)?.or(self.key_command.clone()))
    }

    pub fn rekey(&self, name: &str, old: &KeyFile, new: &Path) -> Result<()> {
        let (old, new) = (self.keys(&old.key_file)?, KeySource::file(new)?);
        let (id, wrapped_key) = self.managers.wrapped_key(name)?;
        let advice = "`parvol volume clone --encrypt` makes an encrypted copy of it";
        let present = wrapped_key
            .ok_or_else(|| ErrorCode::Refused.because(format!("{name} is not encrypted; {advice}")))?;
        // An earlier run may have been interrupted.
        let is_repeat = new.unlock(name, Some(&present)).is_ok();
        if !is_repeat {
            let (key, _) = old.unlock_any(name, std::slice::from_ref(&present))?;
            let revision = present.revision.saturating_add(1);
            self.managers.rekey(name, id, &WrappedKey { revision, ..new.wrap(name, &key)? })?;
        }
        let volume = self.once_stored(name, |_| true)?;
        let is_kept = new.unlock(name, volume.summary.wrapped_key.as_ref()).is_ok();
        ensure!(is_kept, Rejection::KeyChanged);
        report(self.json, &volume, |_| match is_repeat {
            true => format!("{name} has that key already."),
            false => format!(
                "Changed the key of {name}. Keep the old one for its earlier clones, and for its backups until a \
                 later one is beside them."
            ),
        })
    }

    /// For a command that needs no key, and may have been given one.
    pub(super) fn check_key(&self, name: &str, given: &KeySource) -> Result<()> {
        if *given != KeySource::None {
            given.unlock(name, self.managers.volume(name)?.summary.wrapped_key.as_ref())?;
        }
        Ok(())
    }

    /// The key for a volume that is to be filled with plain text. One whose fill was interrupted has its key already.
    pub(super) fn key_to_fill(&self, name: &str, keys: &KeySource) -> Result<(DataKey, WrappedKey)> {
        let unfinished = match self.managers.volume(name) {
            Err(CallError::NotFound(_)) => None,
            found => Some(found?.summary).filter(|it| it.fill.is_some()),
        };
        match unfinished.and_then(|it| it.wrapped_key) {
            Some(wrapped) => Ok((keys.unlock_any(name, std::slice::from_ref(&wrapped))?.0, wrapped)),
            None => new_key(name, keys),
        }
    }
}

pub(super) fn new_key(name: &str, keys: &KeySource) -> Result<(DataKey, WrappedKey)> {
    let advice = "--encrypt needs a key; pass --key-file, or set `key_command` in the configuration";
    ensure!(*keys != KeySource::None, ErrorCode::Invalid.because(advice));
    let key = DataKey::generate();
    let wrapped = keys.wrap(name, &key)?;
    let advice = "`key_command` prints another key each time, so nothing would open the volume; correct it";
    match keys.unlock(name, Some(&wrapped)) {
        Err(KeyError::Wrong { .. }) => Err(ErrorCode::Invalid.because(advice).into()),
        opened => Ok(opened.map(|_| (key, wrapped))?),
    }
}

/// The wrapped key for the volume that is restored from a backup. The volume's other backups there may have the same data
/// key under another user's key, and that serves as well.
pub(super) fn key_to_restore(name: &Name, backup: &Backup, keys: &KeySource) -> Result<Option<WrappedKey>> {
    let (name, own) = (name.to_string(), backup.snapshot().wrapped_key.clone());
    match (keys, own) {
        (KeySource::Given { .. }, None) => Err(KeyError::NotEncrypted(name).into()),
        (KeySource::None, own) | (_, own @ None) => Ok(own),
        (_, Some(_)) => Ok(Some(keys.unlock_any(&name, &backup.wrapped_keys()?)?.1.clone())),
    }
}
