//! The wrapped keys of encrypted volumes (C27). A manager can open none, and only keeps them.

use parvol_api::Rejection;
use parvol_types::WrappedKey;
use parvol_types::version::Level;

use super::{Change, Cluster, VolumeRecord};

/// Since level 3: a volume's wrapped key, if it is encrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Encryption(pub Option<WrappedKey>);

impl Encryption {
    /// Whether both have the same data key, or neither has one.
    pub fn has_data_key(&self, key: &Option<WrappedKey>) -> bool {
        self.0.as_ref().map(|it| &it.id) == key.as_ref().map(|it| &it.id)
    }

    /// The later of two copies.
    pub fn merged_with(&self, other: &Self) -> Self {
        Self(other.0.iter().chain(&self.0).max_by_key(|it| it.revision).cloned())
    }

    /// For a fill that is resumed with this key. It leaves the volume with that wrapping, so this is `None` if the volume has
    /// another data key, or another wrapping that is no older.
    pub fn resumed_with(&self, key: &Option<WrappedKey>) -> Option<Self> {
        let merged = self.merged_with(&Self(key.clone()));
        let [kept, wanted] = [&merged.0, key].map(|it| it.as_ref().map(|it| &it.sealed));
        (self.has_data_key(key) && kept == wanted).then_some(merged)
    }
}

impl Cluster {
    /// A program that works only below level 3 would write plain text into the volume. From that level on it is refused.
    pub(super) fn check_new_key(&self, key: &WrappedKey) -> Result<(), Rejection> {
        if self.level < Level::THIRD {
            return Err(Rejection::NeedsLevel("encryption", Level::THIRD));
        }
        key.is_well_formed().then_some(()).ok_or(Rejection::BadWrappedKey)
    }

    /// Replaces a volume's wrapped key with the next revision of it. A repeat succeeds.
    pub fn rekey(&self, name: &str, key: &WrappedKey) -> Result<Vec<Change>, Rejection> {
        let id = self.lookup(name)?;
        let record = &self.volumes[&id].record;
        self.check_new_key(key)?;
        let present = record.encryption.0.as_ref().filter(|it| it.id == key.id);
        let present = present.ok_or_else(|| Rejection::OtherDataKey(name.into()))?;
        if present == key {
            return Ok(Vec::new());
        } else if present.revision.checked_add(1) != Some(key.revision) {
            return Err(Rejection::KeyChanged);
        }
        if let Some(fill) = &record.fill {
            // It has its source's revisions until it is full, and a later one of those would replace this.
            return Err(Rejection::Unfilled { volume: name.into(), origin: fill.source.clone() });
        }
        self.check_confirmed(id)?;
        Ok(vec![Change::Volume(
            id,
            VolumeRecord { encryption: Encryption(Some(key.clone())), ..record.clone() },
        )])
    }
}
