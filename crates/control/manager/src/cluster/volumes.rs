//! Making, growing, limiting, owning and deleting volumes. Each is one transaction, so none can be cut short.

use parvol_api::{Attach, Create, Owner, Rejection, SetLimits, VolumeSeen, check_name};
use parvol_types::control::IoLimits;
use parvol_types::limits::{
    MAX_CHUNK_BYTES, MAX_NAME_BYTES, MAX_VOLUME_CHUNKS, MIB, MIN_BANDWIDTH_LIMIT, MIN_CHUNK_BYTES,
    SECTOR_BYTES,
};
use parvol_types::text::printable;
use parvol_types::version::Level;
use parvol_types::{ChunkId, Epoch, Time, VolumeId};

use super::fills::Fill;
use super::founding::Founder;
use super::keys::Encryption;
use super::records::RenamedAt;
use super::{Change, Cluster, Volume, VolumeRecord};

impl Cluster {
    /// The volume with this name.
    pub fn lookup(&self, name: &str) -> Result<VolumeId, Rejection> {
        self.names.get(name).copied().ok_or_else(|| Rejection::NoSuchVolume(printable(name, MAX_NAME_BYTES)))
    }

    /// For whatever people read. Volumes are kept in the order of their ids, which are random.
    pub(super) fn volumes_by_name(&self) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.names.values().map(|&id| (id, &self.volumes[&id]))
    }

    /// Makes a volume.
    pub fn create(&self, now: Time, request: &Create) -> Result<Vec<Change>, Rejection> {
        self.create_with(now, request, None)
    }

    pub(super) fn create_with(
        &self,
        now: Time,
        request: &Create,
        fill: Option<Fill>,
    ) -> Result<Vec<Change>, Rejection> {
        let Create { name, size, chunk_size, token, wrapped_key } = request.clone();
        if self.deleted.values().any(|&used| used == token) {
            return Err(Rejection::TokenUsed);
        } else if let Some(made) = self.made_with(token, &name) {
            let is_repeat = (&made.name, made.first_size_bytes(), made.chunk_bytes)
                == (&name, size, chunk_size)
                && made.encryption.has_data_key(&wrapped_key);
            return if is_repeat { Ok(Vec::new()) } else { Err(Rejection::TokenReused) };
        } else if self.names.contains_key(&name) {
            return Err(Rejection::NameTaken(name));
        }
        check_name(&name)?;
        wrapped_key.iter().try_for_each(|key| self.check_new_key(key))?;
        if !(MIN_CHUNK_BYTES..=MAX_CHUNK_BYTES).contains(&chunk_size) || !chunk_size.is_multiple_of(MIB) {
            return Err(Rejection::BadChunkSize);
        }
        let record = VolumeRecord {
            name,
            size_bytes: size,
            chunk_bytes: chunk_size,
            assigned_chunks: size.div_ceil(chunk_size).min(MAX_VOLUME_CHUNKS) as u32,
            epoch: Epoch::default(),
            owner: None,
            token,
            created: self.revision,
            renamed_at: RenamedAt(None),
            filled_with: Default::default(),
            grown_from_bytes: None,
            limits: IoLimits::default(),
            limits_revision: 0,
            encryption: Encryption(wrapped_key),
            fill,
            last_backup: None,
        };
        self.grow(now, self.next_volume_id(), record, 0)
    }

    /// The volume that a request with this token made. 0.1.0 let several share one, so `name` is preferred.
    fn made_with(&self, token: u64, name: &str) -> Option<&VolumeRecord> {
        let records = self.volumes.values().map(|volume| &volume.record);
        records.filter(|record| record.token == token).max_by_key(|record| record.name == name)
    }

    /// The id of the next volume. Ids are counted from a random number.
    pub fn next_volume_id(&self) -> VolumeId {
        let ids = (self.stamped_timeline().0 + 1..).map(VolumeId);
        let mut unused = ids.skip(self.volumes.len() + self.deleted.len()).filter(|&id| self.is_unknown(id));
        unused.next().expect("there are more ids than volumes")
    }

    /// Grows a volume. Its new chunks begin in its present epoch, so they refuse earlier owners (C6).
    pub fn resize(&self, now: Time, name: &str, size_bytes: u64) -> Result<Vec<Change>, Rejection> {
        let id = self.lookup(name)?;
        let volume = &self.volumes[&id];
        volume.record.check_filled(None)?;
        if size_bytes < volume.record.size_bytes {
            return Err(Rejection::Shrinks(volume.record.size_bytes));
        }
        self.check_confirmed(id)?;
        if size_bytes == volume.record.size_bytes {
            return Ok(Vec::new());
        }
        let grown_from_bytes = Some(volume.record.first_size_bytes()).filter(|&first| first < size_bytes);
        let record = VolumeRecord { size_bytes, grown_from_bytes, ..self.with_reported_owner(id) };
        self.grow(now, id, record, volume.chunks.len() as u32)
    }

    /// Gives a volume that nothing has attached another name. It takes an epoch, which makes a late request fail. A repeat
    /// succeeds.
    pub fn rename(
        &self,
        now: Time,
        name: &str,
        seen: VolumeSeen,
        new: &str,
    ) -> Result<Vec<Change>, Rejection> {
        check_name(new)?;
        if name != new && seen.id.is_some() && self.names.get(new).map(|id| id.0) == seen.id {
            return Ok(Vec::new());
        }
        self.check_same_volume(name, seen)?;
        let id = self.lookup(name)?;
        if self.names.contains_key(new) {
            return Err(Rejection::NameTaken(new.into()));
        } else if self.level < Level::THIRD {
            return Err(Rejection::NeedsLevel("a new name", Level::THIRD));
        }
        self.check_confirmed(id)?;
        self.check_unused(now, id)?;
        // The gateway of a snapshot looks its name up again when it is replaced.
        if let Some(reader) = self.readers.of(now, id).pop() {
            return Err(Rejection::HasReader { volume: name.into(), reader });
        }
        let renamed_at = RenamedAt((self.level >= Level::FOURTH).then_some(self.revision));
        let record = VolumeRecord { name: new.into(), renamed_at, ..self.with_reported_owner(id) };
        Ok(self.take_unowned_epoch(id, record).1.into())
    }

    /// Changes a volume's limits. Its owner is sent them with the layout.
    pub fn set_limits(&self, name: &str, request: SetLimits) -> Result<Vec<Change>, Rejection> {
        let id = self.lookup(name)?;
        let record = &self.volumes[&id].record;
        let limits = IoLimits {
            iops: request.iops.unwrap_or(record.limits.iops),
            bandwidth: request.bandwidth.unwrap_or(record.limits.bandwidth),
        };
        if (1..MIN_BANDWIDTH_LIMIT).contains(&limits.bandwidth) {
            return Err(Rejection::BadBandwidth);
        } else if request.limits_revision.is_some_and(|seen| seen != record.limits_revision) {
            let is_repeat = limits == record.limits;
            return if is_repeat { Ok(Vec::new()) } else { Err(Rejection::LimitsChanged) };
        }
        self.check_confirmed(id)?;
        let limits_revision = record.limits_revision.wrapping_add(1);
        Ok(vec![Change::Volume(id, VolumeRecord { limits, limits_revision, ..record.clone() })])
    }

    /// Deletes a volume. Nodes destroy its replicas as they report them.
    pub fn delete(&self, name: &str, force: bool) -> Result<Vec<Change>, Rejection> {
        let id = self.lookup(name)?;
        let record = self.with_reported_owner(id);
        // A volume that is being filled has no data of its own.
        let is_unfilled = matches!(record.check_filled(None), Err(Rejection::Unfilled { .. }));
        let owner = record.owner.filter(|_| !is_unfilled);
        if owner.is_none() && !force {
            self.check_confirmed(id)?;
        }
        match &owner {
            Some(owner) if !force => Err(Rejection::Owned { volume: name.into(), owner: owner.name.clone() }),
            None if !force && self.volumes[&id].snapshots.ready_count() > 0 => {
                Err(Rejection::HasSnapshots(name.into()))
            }
            _ => Ok([vec![Change::Deleted(id, self.volumes[&id].record.token)], self.give_up_groups_of(id)]
                .concat()),
        }
    }

    /// Gives a volume its next epoch. The new owner must be sent [`Self::attachment`] as it is before
    /// any other decision, so that every chunk is either in its layout or founded in its epoch.
    pub fn attach(&self, name: &str, request: &Attach) -> Result<Vec<Change>, Rejection> {
        let id = self.lookup(name)?;
        let record = &self.with_reported_owner(id);
        if request.owner.name.len() > 2 * MAX_NAME_BYTES
            || request.owner.name.starts_with(parvol_api::ROLLBACK_OWNER)
        {
            return Err(Rejection::BadOwner);
        }
        self.check_owner_token(id, &request.owner)?;
        self.check_confirmed(id)?;
        self.check_not_rolled_back(id)?;
        record.check_filled(Some(&request.owner))?;
        match &record.owner {
            Some(owner) if *owner == request.owner => Ok(Vec::new()),
            Some(owner) if !request.force && record.fill.is_none() => {
                Err(Rejection::Owned { volume: name.into(), owner: owner.name.clone() })
            }
            last => {
                last.iter().try_for_each(|last| self.check_users_stopped(id, last, &request.owner))?;
                let epoch = Epoch { timeline: self.stamped_timeline(), ..record.epoch.next() };
                let owner = Some(request.owner.clone());
                let fill = record.fill.clone().map(|fill| Fill { epoch, ..fill });
                Ok(vec![Change::Volume(id, VolumeRecord { epoch, owner, fill, ..record.clone() })])
            }
        }
    }

    /// The volume's epoch, if it is still this owner's.
    pub fn epoch_of(&self, id: VolumeId, owner: &Owner) -> Result<Option<Epoch>, Rejection> {
        self.check_owner_token(id, owner)?;
        let record = self.volumes.get(&id).map(|volume| &volume.record);
        Ok(record.filter(|record| record.owner.as_ref() == Some(owner)).map(|record| record.epoch))
    }

    /// Fails if the token is that of a present owner, but not of this volume under this name.
    fn check_owner_token(&self, id: VolumeId, sender: &Owner) -> Result<(), Rejection> {
        let owners =
            self.volumes.iter().filter_map(|(&id, volume)| Some((id, volume.record.owner.as_ref()?)));
        let holders: Vec<_> = owners.filter(|(_, owner)| owner.token == sender.token).collect();
        if holders.is_empty() || holders.contains(&(id, sender)) {
            Ok(())
        } else {
            Err(Rejection::TokenReused)
        }
    }

    /// The epoch and the name of the owner of a volume that exists, if it has one.
    pub fn owner(&self, id: VolumeId) -> Option<(Epoch, String)> {
        let record = self.with_reported_owner(id);
        record.owner.map(|owner| (record.epoch, owner.name))
    }

    /// The epoch of the volume's latest owner.
    pub fn latest_epoch(&self, id: VolumeId) -> Option<Epoch> {
        self.volumes.get(&id).map(|volume| volume.record.epoch.max(volume.reported_epoch))
    }

    /// Lets the next `attach` go ahead without force, if this epoch is still the latest.
    pub fn release(&self, id: VolumeId, epoch: Epoch) -> Vec<Change> {
        if self.latest_epoch(id) != Some(epoch) || self.with_reported_owner(id).check_no_rollback().is_err() {
            return Vec::new();
        }
        vec![Change::Volume(id, VolumeRecord { owner: None, ..self.with_reported_owner(id) })]
    }

    fn grow(
        &self,
        now: Time,
        volume: VolumeId,
        record: VolumeRecord,
        present: u32,
    ) -> Result<Vec<Change>, Rejection> {
        if record.size_bytes == 0 || !record.size_bytes.is_multiple_of(SECTOR_BYTES) {
            return Err(Rejection::BadSize);
        }
        let needed = record.size_bytes.div_ceil(record.chunk_bytes);
        if needed > MAX_VOLUME_CHUNKS {
            return Err(Rejection::TooManyChunks(needed));
        }
        let mut founder = Founder::new(self, now, ChunkId { volume, index: present });
        let chunks = (present..needed as u32)
            .map_while(|index| founder.found(ChunkId { volume, index }, record.epoch))
            .collect::<Vec<_>>();
        let (wanted, placed) = (needed - u64::from(present), chunks.len() as u64);
        if placed < wanted {
            return Err(if founder.is_limited() {
                Rejection::ReplicaLimit { wanted, placed }
            } else {
                Rejection::TooFewNodes
            });
        }
        let mut changes = vec![Change::Volume(volume, record)];
        if !chunks.is_empty() {
            if !self.has_three_hosts() && !self.policy.allow_shared_hosts {
                return Err(Rejection::TooFewHosts);
            }
            changes.push(Change::Founded(ChunkId { volume, index: present }, chunks));
        }
        Ok(changes)
    }
}
