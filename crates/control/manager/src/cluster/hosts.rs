//! Which host's credential may attach each volume (C14).

use parvol_api::{Rejection, VolumeSeen, check_host_name};
use parvol_types::VolumeId;
use parvol_types::version::Level;

use super::{Change, Cluster};

impl Cluster {
    /// Fails unless the volume is assigned to this host. A deleted one has nothing left to guard, and its mount must hear
    /// of the deletion.
    pub fn check_assigned(&self, id: VolumeId, host: &str) -> Result<(), Rejection> {
        let is_assigned = self.volumes.get(&id).is_some_and(|it| it.host.as_deref() == Some(host));
        (is_assigned || self.deleted.contains_key(&id))
            .then_some(())
            .ok_or_else(|| Rejection::NotAssigned(host.into()))
    }

    /// Assigns a volume that has no host. A repeat succeeds.
    pub fn assign(&self, name: &str, seen: VolumeSeen, host: &str) -> Result<Vec<Change>, Rejection> {
        check_host_name(host)?;
        self.check_same_volume(name, VolumeSeen { epoch: None, ..seen })?;
        let id = self.lookup(name)?;
        match &self.volumes[&id].host {
            Some(present) if present == host => Ok(Vec::new()),
            Some(present) => Err(Rejection::Assigned { volume: name.into(), host: present.clone() }),
            None if self.level < Level::THIRD => Err(Rejection::NeedsLevel("an assignment", Level::THIRD)),
            None => self.check_same_volume(name, seen).map(|()| vec![Change::Host(id, Some(host.into()))]),
        }
    }

    /// Ends the volume's assignment, if that is to this host. It must be stored with a new epoch, which makes a late request
    /// of either kind fail.
    pub fn unassign(&self, name: &str, seen: VolumeSeen, host: &str) -> Result<Option<Change>, Rejection> {
        self.check_same_volume(name, VolumeSeen { epoch: None, ..seen })?;
        let id = self.lookup(name)?;
        if self.check_assigned(id, host).is_err() {
            return Ok(None);
        }
        self.check_same_volume(name, seen).map(|()| Some(Change::Host(id, None)))
    }
}
