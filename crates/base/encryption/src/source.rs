//! Where a process gets a volume's key, and the one rule for whether that fits the volume.

use std::fs::File;
use std::path::Path;

use parvol_types::WrappedKey;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::user_key::{is_misread, read_saved};
use crate::{DataKey, KeyCommand, KeyError, Malformed, UserKey};

/// What a process has to open a volume with. Methods take the volume's or the snapshot's name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeySource {
    /// Nothing, which opens only a volume that is not encrypted.
    #[default]
    None,
    /// A key for this very volume. One that is not encrypted is refused, since the user believes that it is.
    Given {
        /// Where it came from, for messages.
        origin: String,
        /// The key.
        key: UserKey,
        /// It is text that does not spell this key. It still opens what release 0.4.0 made with it, and wraps nothing.
        #[serde(default)]
        is_misread: bool,
    },
    /// It is run for each volume that is encrypted.
    Command(KeyCommand),
    /// The volume's data key, which outlasts any change of the user's key.
    Unlocked(DataKey),
    /// The sectors are copied as they are stored, which needs no key.
    AsStored,
}

impl KeySource {
    /// Reads the file now and never again, so it may be a pipe.
    pub fn file(path: &Path) -> Result<Self, KeyError> {
        let shown = path.display().to_string();
        let saved = File::open(path).and_then(read_saved);
        let saved = saved.map_err(|reason| KeyError::Unreadable { path: shown.clone(), reason })?;
        Self::parse(format!("the key in {shown}"), &saved)
    }

    /// `origin` is for messages, as in "the key in db.key".
    pub fn parse(origin: String, saved: &[u8]) -> Result<Self, KeyError> {
        match UserKey::parse(saved) {
            Ok(key) => Ok(Self::Given { origin, key, is_misread: is_misread(saved) }),
            Err(problem) => Err(KeyError::Malformed { origin, problem }),
        }
    }

    /// This, or the other if this is nothing.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        if self == Self::None { other } else { self }
    }

    /// The key with which to encrypt and decrypt a volume's sectors, unless they are to be left as they are.
    pub fn unlock(&self, name: &str, wrapped: Option<&WrappedKey>) -> Result<Option<DataKey>, KeyError> {
        match (self, wrapped) {
            (Self::AsStored, _) | (Self::None, None) => Ok(None),
            (Self::Command(command), None) => {
                command.known.iter().try_for_each(|known| known.check_plain(volume_of(name))).map(|()| None)
            }
            (Self::Given { .. }, None) => Err(KeyError::NotEncrypted(name.into())),
            (Self::Unlocked(key), Some(wrapped)) if key.id() == wrapped.id => Ok(Some(key.clone())),
            (Self::Unlocked(_), _) => Err(KeyError::Replaced(name.into())),
            (_, Some(wrapped)) => {
                let (key, _) = self.unlock_any(name, std::slice::from_ref(wrapped))?;
                self.note(name, true);
                Ok(Some(key))
            }
        }
    }

    /// With a command, it remembers whether the name is to be an encrypted volume's. Only the user's own word may deny that.
    pub fn note(&self, name: &str, is_encrypted: bool) {
        if let Self::Command(KeyCommand { known: Some(known), .. }) = self {
            known.set(volume_of(name), is_encrypted);
        }
    }

    /// The same for a volume that the user has renamed. `is_encrypted` is what the managers say of it.
    pub fn note_rename(&self, name: &str, new: &str, is_encrypted: bool) {
        let was_known = matches!(self.unlock(name, None), Err(KeyError::NoLongerEncrypted { .. }));
        self.note(new, is_encrypted || was_known);
    }

    /// The same as a source, which from then on needs neither the user's key nor a command.
    pub fn unlocked(&self, name: &str, wrapped: Option<&WrappedKey>) -> Result<Self, KeyError> {
        Ok(self.unlock(name, wrapped)?.map_or_else(|| self.clone(), Self::Unlocked))
    }

    /// Gives a data key, and the first of its wrappings that the user's key opens. There must be at least one.
    pub fn unlock_any<'a>(
        &self,
        name: &str,
        wrappings: &'a [WrappedKey],
    ) -> Result<(DataKey, &'a WrappedKey), KeyError> {
        let (origin, key, is_misread) = self.user_key(name, &wrappings[0].id)?;
        let opened = wrappings.iter().find_map(|wrapped| Some((DataKey::unwrap(wrapped, &key)?, wrapped)));
        match opened {
            None if is_misread => Err(KeyError::Malformed { origin, problem: Malformed::OtherText }),
            None => Err(KeyError::Wrong { name: name.into(), origin }),
            Some(opened) => {
                if is_misread {
                    warn!(
                        "{origin} is text that does not spell the key of {name}, which only those very bytes open; \
                         give it a new key with `parvol volume rekey`"
                    );
                }
                Ok(opened)
            }
        }
    }

    /// Wraps a data key with the user's key.
    pub fn wrap(&self, name: &str, data_key: &DataKey) -> Result<WrappedKey, KeyError> {
        match self.user_key(name, &data_key.id())? {
            (origin, _, true) => Err(KeyError::Malformed { origin, problem: Malformed::OtherText }),
            (_, key, false) => Ok(data_key.wrap(&key)),
        }
    }

    /// The fields of [`Self::Given`].
    fn user_key(&self, name: &str, key_id: &str) -> Result<(String, UserKey, bool), KeyError> {
        match self {
            Self::Given { origin, key, is_misread } => Ok((origin.clone(), key.clone(), *is_misread)),
            Self::Command(command) => {
                let printed = command.run(volume_of(name), key_id)?;
                Self::parse("the output of `key_command`".into(), &printed)?.user_key(name, key_id)
            }
            Self::None | Self::Unlocked(_) | Self::AsStored => Err(KeyError::Missing(name.into())),
        }
    }
}

fn volume_of(name: &str) -> &str {
    name.split_once('@').map_or(name, |(volume, _)| volume)
}
