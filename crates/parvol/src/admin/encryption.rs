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
        self.key_command.note(name, true);
        let volume = self.once_stored(name, |_| true)?;
        let is_kept = new.unlock(name, volume.summary.wrapped_key.as_ref()).is_ok();
        ensure!(is_kept, Rejection::KeyChanged);
        let advice = "Keep the old key for other volumes that have it, such as earlier clones, and for the backups at each \
                      URL until a `backup create` that you start from now on has succeeded there.";
        report(self.json, &volume, |_| match is_repeat {
            true => format!("{name} has that key already. {advice}"),
            false => format!("Changed the key of {name}. {advice}"),
        })
    }

    /// For every source of a copy, with the very wrapped key that the copy goes by. That needs no key, but one that is
    /// given must fit, and a volume that this host knows as encrypted must not pass for plain.
    pub(super) fn check_source(
        &self,
        name: &str,
        wrapped: Option<&WrappedKey>,
        given: &KeySource,
    ) -> Result<()> {
        if *given != KeySource::None {
            given.unlock(name, wrapped)?;
        } else if wrapped.is_none() {
            self.key_command.unlock(name, None)?;
        }
        Ok(())
    }

    /// The key for a volume that is to be made. If one that exists will do, a key that opens it need not be fit for a new one.
    pub(super) fn key_to_create(&self, name: &str, keys: &KeySource, may_exist: bool) -> Result<WrappedKey> {
        new_key(name, keys).map(|it| it.1).or_else(|error| {
            let is_malformed = matches!(error.downcast_ref(), Some(KeyError::Malformed { .. }));
            let existing =
                (may_exist && is_malformed).then(|| self.managers.wrapped_key(name).ok()?.1).flatten();
            existing.filter(|it| keys.unlock(name, Some(it)).is_ok()).ok_or(error)
        })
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

fn new_key(name: &str, keys: &KeySource) -> Result<(DataKey, WrappedKey)> {
    let advice = "--encrypt needs a key; pass --key-file, or set `key_command` in the configuration";
    ensure!(*keys != KeySource::None, ErrorCode::Invalid.because(advice));
    let key = DataKey::generate();
    let wrapped = keys.wrap(name, &key)?;
    let advice = "`key_command` prints another key each time, so nothing would open the volume; correct it";
    match keys.unlock_any(name, std::slice::from_ref(&wrapped)).map(drop) {
        Err(KeyError::Wrong { .. }) => Err(ErrorCode::Invalid.because(advice).into()),
        opened => Ok(opened.map(|()| (key, wrapped))?),
    }
}

/// The wrapped key for the volume that is restored from a backup: any of the repository's that the key opens. Without a key
/// it is the latest, since the earlier ones may have been thrown away.
pub(super) fn key_to_restore(name: &Name, backup: &Backup, keys: &KeySource) -> Result<Option<WrappedKey>> {
    let (name, wrappings) = (name.to_string(), backup.wrapped_keys()?);
    let unlock = |wrappings: &[WrappedKey]| keys.unlock_any(&name, wrappings).map(|it| Some(it.1.clone()));
    match (keys, wrappings.first()) {
        (KeySource::Given { .. }, None) => Err(KeyError::NotEncrypted(name).into()),
        (_, None) => Ok(None),
        (KeySource::None, Some(_)) => Ok(backup.search_wrapped_keys()?.into_iter().next()),
        (_, Some(_)) => match unlock(&wrappings) {
            Err(KeyError::Wrong { .. } | KeyError::Malformed { .. }) => {
                Ok(unlock(&backup.search_wrapped_keys()?)?)
            }
            opened => Ok(opened?),
        },
    }
}
