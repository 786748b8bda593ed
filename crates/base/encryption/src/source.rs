//! Where a process gets a volume's key, and the one rule for whether that fits the volume.

use std::fs::File;
use std::path::Path;

use parvol_types::WrappedKey;
use serde::{Deserialize, Serialize};

use crate::user_key::read_saved;
use crate::{DataKey, KeyCommand, KeyError, UserKey};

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
            Ok(key) => Ok(Self::Given { origin, key }),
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
            (Self::AsStored, _) | (Self::None | Self::Command(_), None) => Ok(None),
            (Self::Given { .. }, None) => Err(KeyError::NotEncrypted(name.into())),
            (Self::Unlocked(key), Some(wrapped)) if key.id() == wrapped.id => Ok(Some(key.clone())),
            (Self::Unlocked(_), _) => Err(KeyError::Replaced(name.into())),
            (_, Some(wrapped)) => Ok(Some(self.unlock_any(name, std::slice::from_ref(wrapped))?.0)),
        }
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
        let (origin, key) = self.user_key(name, &wrappings[0].id)?;
        let opened = wrappings.iter().find_map(|wrapped| Some((DataKey::unwrap(wrapped, &key)?, wrapped)));
        opened.ok_or_else(|| KeyError::Wrong { name: name.into(), origin })
    }

    /// Wraps a data key with the user's key.
    pub fn wrap(&self, name: &str, key: &DataKey) -> Result<WrappedKey, KeyError> {
        Ok(key.wrap(&self.user_key(name, &key.id())?.1))
    }

    fn user_key(&self, name: &str, key_id: &str) -> Result<(String, UserKey), KeyError> {
        match self {
            Self::Given { origin, key } => Ok((origin.clone(), key.clone())),
            Self::Command(command) => {
                let volume = name.split_once('@').map_or(name, |(volume, _)| volume);
                let printed = command.run(volume, key_id)?;
                Self::parse("the output of `key_command`".into(), &printed)?.user_key(name, key_id)
            }
            Self::None | Self::Unlocked(_) | Self::AsStored => Err(KeyError::Missing(name.into())),
        }
    }
}
