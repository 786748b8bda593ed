//! A snapshot in a cluster, as the source of a backup or a clone.

use bytes::Bytes;
use parvol_api::remote::Managers;
use parvol_api::{SnapshotState, SnapshotView, WatchCursor};
use parvol_backup::{Description, Extents, Name, Snapshot, Source, VolumeError};
use parvol_client::{Reply, Request};
use parvol_encryption::KeySource;
use parvol_gateway::{BlockingVolume, Config};
use parvol_types::control::IoLimits;
use parvol_types::{ClusterId, Range, SnapshotId, VolumeId, WrappedKey};
use tracing::warn;

/// A snapshot that this process reads.
pub struct OpenSnapshot {
    managers: Managers,
    volume: BlockingVolume,
    cluster: ClusterId,
    chunk_bytes: u64,
    /// Present if what it reads is encrypted.
    wrapped_key: Option<WrappedKey>,
    view: SnapshotView,
    /// The closest first.
    earlier: Vec<SnapshotView>,
}

impl OpenSnapshot {
    /// Reads the sectors as they are stored. `reader` is how an operator would find this process. A `bandwidth` of zero is no limit.
    pub fn open(
        managers: &Managers,
        name: &Name,
        reader: String,
        bandwidth: u64,
    ) -> Result<Self, VolumeError> {
        Self::open_with(managers, name, reader, bandwidth, KeySource::AsStored)
    }

    /// The same, but with any other `keys` than [`KeySource::AsStored`] it reads plain text.
    pub fn open_with(
        managers: &Managers,
        name: &Name,
        reader: String,
        bandwidth: u64,
        keys: KeySource,
    ) -> Result<Self, VolumeError> {
        let is_as_stored = keys == KeySource::AsStored;
        let view = managers.snapshot(name.volume(), name.snapshot())?;
        let read_limits = IoLimits { iops: 0, bandwidth };
        let config = Config { name: name.to_string(), keys, owner: reader, read_limits, ..Config::default() };
        let volume = BlockingVolume::attach(managers.clone(), config)?;
        let (attached, summary) = (volume.attachment(), managers.volume(name.volume())?.summary);
        // The first answer may be from before the snapshot was ready, when its size could still grow.
        let (asked, view) = (view.id, managers.snapshot(name.volume(), name.snapshot())?);
        if [attached.volume, summary.id] != [view.volume_id; 2]
            || [attached.snapshot, Some(asked)] != [Some(view.id); 2]
        {
            return Err(format!("{name} has just been deleted and made again; repeat the command").into());
        }
        let mut earlier = managers.snapshots(Some(name.volume()))?;
        earlier.retain(|it| {
            it.volume_id == view.volume_id && it.id < view.id && it.state == SnapshotState::Ready
        });
        earlier.reverse();
        let wrapped_key = summary.wrapped_key.filter(|_| is_as_stored);
        Ok(Self {
            managers: managers.clone(),
            volume,
            cluster: attached.cluster,
            chunk_bytes: summary.chunk_size,
            wrapped_key,
            view,
            earlier,
        })
    }

    /// As the managers describe it.
    pub fn view(&self) -> &SnapshotView {
        &self.view
    }

    /// Backups store this, so it must not change.
    fn identity_of(&self, snapshot: &SnapshotView) -> String {
        format!("{}/{}/{}/{}", self.cluster, snapshot.volume_id, snapshot.id, snapshot.created)
    }

    fn extents(&self, request: Request) -> Result<Extents, VolumeError> {
        match self.volume.call([request])?.pop() {
            Some(Reply::Extents { written, through }) => Ok(Extents { found: written, through }),
            reply => unreachable!("{reply:?} answers no question about extents"),
        }
    }
}

/// The id of the snapshot that a backup was made of, if that is one of this very volume.
pub fn snapshot_id(snapshot: &Description, cluster: ClusterId, volume: VolumeId) -> Option<SnapshotId> {
    let (id, _created) = snapshot.identity.strip_prefix(&format!("{cluster}/{volume}/"))?.split_once('/')?;
    id.parse().ok().map(SnapshotId)
}

/// Whether two backups are of one snapshot, or of snapshots that were taken together.
pub fn are_one_instant(one: &Description, other: &Description) -> bool {
    // All but the volume.
    let instant = |it: &Description| {
        Vec::from_iter(
            it.identity.split('/').enumerate().filter(|part| part.0 != 1).map(|part| part.1.to_owned()),
        )
    };
    instant(one) == instant(other)
}

impl Source for OpenSnapshot {
    fn size_bytes(&self) -> u64 {
        self.view.size
    }

    fn allocated(&self, range: Range) -> Result<Extents, VolumeError> {
        self.extents(Request::Extents(range))
    }

    fn read(&self, ranges: &[Range]) -> Result<Vec<Bytes>, VolumeError> {
        let data =
            |reply| if let Reply::Data(data) = reply { data } else { unreachable!("a read gives data") };
        Ok(self.volume.call(ranges.iter().copied().map(Request::Read))?.into_iter().map(data).collect())
    }
}

impl Snapshot for OpenSnapshot {
    fn describe(&self) -> Description {
        let (identity, taken_at) = (self.identity_of(&self.view), self.view.created);
        Description {
            identity,
            size_bytes: self.view.size,
            chunk_bytes: self.chunk_bytes,
            taken_at,
            wrapped_key: self.wrapped_key.clone(),
            group: self.view.group.clone(),
        }
    }

    fn present_key(&self) -> Option<WrappedKey> {
        let latest = self.managers.layout(self.view.volume_id, WatchCursor::default()).inspect_err(|error| {
            warn!("if the volume's key has changed since this command began, repeat the command: {error}");
        });
        latest.ok()??.1.wrapped_key
    }

    fn earlier(&self) -> Vec<String> {
        self.earlier.iter().map(|snapshot| self.identity_of(snapshot)).collect()
    }

    fn changed_since(&self, earlier: &str, range: Range) -> Result<Option<Extents>, VolumeError> {
        let earlier = self.earlier.iter().find(|snapshot| self.identity_of(snapshot) == earlier);
        earlier.map(|earlier| self.extents(Request::Changes { since: earlier.id, range })).transpose()
    }
}
