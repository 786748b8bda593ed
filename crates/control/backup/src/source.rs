//! What is read, and what is filled. Ranges are relative to the volume, and methods are called from many threads at once.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parvol_types::{Range, WrappedKey};
use serde::{Deserialize, Serialize};

use crate::format::{PACK_BYTES, PACK_EXTENTS};
use crate::{Error, VolumeError};

/// Some parts of the beginning of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extents {
    /// In order, and without overlaps.
    pub found: Vec<Range>,
    /// The offset at which the account stops: past the range's start, perhaps short of its end.
    pub through: u64,
}

/// Bytes that do not change while they are read.
pub trait Source: Sync {
    /// The volume's size.
    fn size_bytes(&self) -> u64;

    /// The parts that are written. All else reads as zeroes.
    fn allocated(&self, range: Range) -> Result<Extents, VolumeError>;

    /// The bytes of each range. There are at most 1,024, with 4 MiB in all.
    fn read(&self, ranges: &[Range]) -> Result<Vec<Bytes>, VolumeError>;
}

/// A source that can be backed up.
pub trait Snapshot: Source {
    /// What the backup records of it.
    fn describe(&self) -> Description;

    /// The wrapped key that its volume has now, if that can be learnt.
    fn present_key(&self) -> Option<WrappedKey>;

    /// The [identities](Description::identity) of the snapshots that it can be compared with, the closest first.
    fn earlier(&self) -> Vec<String>;

    /// Covers every byte that differs from an earlier snapshot, by a write or by a trim. `None` if that one is gone.
    fn changed_since(&self, earlier: &str, range: Range) -> Result<Option<Extents>, VolumeError>;
}

/// The snapshot that a backup was made of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// `CLUSTER/VOLUME/SNAPSHOT/TIME`, by their ids. No other snapshot of any cluster ever has it.
    pub identity: String,
    /// The volume's size.
    pub size_bytes: u64,
    /// The size of its chunks.
    pub chunk_bytes: u64,
    /// When the snapshot was taken, in seconds since 1970. It is only shown.
    pub taken_at: u64,
    /// Present if the bytes are encrypted. It is the one that the volume had when the record was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrapped_key: Option<WrappedKey>,
    /// The snapshots of other volumes that were taken together with it, by their names then. Release 0.4.0 recorded none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub group: Vec<String>,
}

impl Description {
    /// The part of the identity that all snapshots of one volume share, whatever its name.
    pub(crate) fn volume_identity(&self) -> &str {
        self.identity.rsplitn(3, '/').last().unwrap_or_default()
    }
}

/// A new volume that is being filled.
pub trait Sink: Sync {
    /// Everything before this offset is in place. Everything after it reads as zeroes.
    fn filled_bytes(&self) -> u64;

    /// Writes each piece at its offset, durably. There are at most 1,024, with 4 MiB in all.
    fn write(&self, pieces: Vec<(u64, Bytes)>) -> Result<(), VolumeError>;

    /// Notes that an interrupted run may resume at this offset. It only grows, and ends at the volume's size.
    fn set_filled_bytes(&self, offset: u64) -> Result<(), VolumeError>;
}

/// How far a call has come, for another thread to show.
#[derive(Debug, Default)]
pub struct Progress {
    covered: AtomicU64,
    transferred: AtomicU64,
}

impl Progress {
    /// How much of the volume has been dealt with, unwritten and unchanged space included.
    pub fn covered_bytes(&self) -> u64 {
        self.covered.load(Ordering::Relaxed)
    }

    /// For a call that is repeated, which counts the volume from its start again.
    pub fn restart(&self) {
        self.covered.store(0, Ordering::Relaxed);
    }

    /// How much data has been moved, before compression.
    pub fn transferred_bytes(&self) -> u64 {
        self.transferred.load(Ordering::Relaxed)
    }

    pub(crate) fn cover(&self, bytes: u64) {
        self.covered.fetch_add(bytes, Ordering::Relaxed);
    }

    pub(crate) fn transfer(&self, bytes: u64) {
        self.transferred.fetch_add(bytes, Ordering::Relaxed);
    }
}

/// Repeats a question until its answers cover the range. `None` if one of them is.
pub(crate) fn all_extents(
    range: Range,
    ask: impl Fn(Range) -> Result<Option<Extents>, VolumeError>,
) -> Result<Option<Vec<Range>>, Error> {
    let (mut all, mut at) = (Vec::new(), range.offset);
    while at < range.end() {
        let rest = Range::new(at, range.end() - at);
        let Some(Extents { found, through }) = ask(rest)? else { return Ok(None) };
        if through <= at || !found.iter().all(|&part| rest.covers(part)) {
            return Err(Error::Volume("the source listed ranges that were not asked for".into()));
        }
        all.extend(found);
        at = through;
    }
    Ok(Some(all))
}

pub(crate) fn all_allocated(source: &impl Source, range: Range) -> Result<Vec<Range>, Error> {
    Ok(all_extents(range, |rest| source.allocated(rest).map(Some))?.unwrap_or_default())
}

/// Reads one batch.
pub(crate) fn read(source: &impl Source, ranges: &[Range]) -> Result<Vec<Bytes>, Error> {
    let pieces = source.read(ranges)?;
    if !pieces.iter().map(|piece| piece.len() as u64).eq(ranges.iter().map(|range| range.len)) {
        return Err(Error::Volume("the source returned other lengths than were asked for".into()));
    }
    Ok(pieces)
}

/// Cuts ranges into batches that each fit a pack.
pub(crate) fn batches(ranges: impl IntoIterator<Item = Range>) -> Vec<Vec<Range>> {
    let (mut batches, mut room) = (Vec::<Vec<Range>>::new(), 0);
    for mut range in ranges {
        while range.len > 0 {
            if room == 0 || batches.last().is_some_and(|batch| batch.len() == PACK_EXTENTS) {
                batches.push(Vec::new());
                room = PACK_BYTES;
            }
            let len = range.len.min(room);
            batches.last_mut().expect("there is room in one").push(Range::new(range.offset, len));
            (range, room) = (Range::new(range.offset + len, range.len - len), room - len);
        }
    }
    batches
}
