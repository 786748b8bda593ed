//! Which key holds what. A value is a format byte, a CRC-32C of the key and all the other bytes, and then postcard.
//!
//! ```text
//! seat                              the cluster's identity, and the active manager
//! challenge                         a standby's doubt that the active manager lives
//! head                              the revision, and a checksum of all under state/
//! state/compared/NODE               the version that its disk had before a recovery
//! state/position/NODE               how far its disk has got, at level 3
//! state/positions/NUMBER            the same for every disk of 64 nodes
//! state/deleted/VOLUME
//! state/event/KIND/SLOT             the audit log, a ring for each kind
//! state/level                       the cluster's level; the lowest, if this is absent
//! state/managers                    their addresses, once there have been several
//! state/node/NODE
//! state/node/NODE/maintenance       when that ends
//! state/outdated                    present once a node has shown that the metadata is old
//! state/revoked                     the revoked credentials
//! state/timeline/FIRST_REVISION
//! state/volume/VOLUME/0             the volume
//! state/volume/VOLUME/1/FIRST       a run of chunks, as founded
//! state/volume/VOLUME/2/INDEX       a chunk that has changed since
//! state/volume/VOLUME/3             its snapshots
//! state/volume/VOLUME/4             the notes on its epochs
//! state/volume/VOLUME/5             its watermarks
//! state/volume/VOLUME/9             its NBD clients
//! ```
//! In key order, everything under `state/` follows what it refers to, so loading is applying.
//!
//! Each value keeps the format in which it was last written, so nothing is migrated. A manager writes `manager_lock` before
//! anything else and `head` with every decision, and an older program refuses the metadata when it sees either.

use parvol_types::limits::AUDIT_EVENTS_PER_KIND;
use parvol_types::version::LaterLevel;
use parvol_types::{ClusterId, TimelineId, VolumeId};

use super::{Entry, MetadataStore, Op, StoreError};
use crate::cluster::Change;
use crate::cluster::format::{self, CURRENT, OLDEST, Record};

pub const MANAGER_LOCK: &str = "seat";
pub const CHALLENGE: &str = "challenge";
pub const STATE: &str = "state/";
pub const REVOKED: &str = "state/revoked";
pub const LEVEL: &str = "state/level";
pub const HEAD: &str = "head";

/// Up to this format, the checksum left out the format byte.
const LAST_UNCOVERED_FORMAT: u8 = 2;

/// The value of [`MANAGER_LOCK`].
#[derive(Clone, Debug)]
pub struct Holder {
    pub cluster: ClusterId,
    pub address: String,
    pub timeline: TimelineId,
}

/// The value of [`HEAD`].
#[derive(Clone, Debug)]
pub struct Head {
    pub cluster: ClusterId,
    /// Counts decisions. It is not the store's own revision, which starts again in a new store.
    pub revision: u64,
    /// The exclusive or of every record's checksum.
    pub digest: u64,
}

pub fn put(key: String, value: &impl Record) -> Op {
    let body = format::encode(&[], value);
    let value = [&[CURRENT][..], &checksum(CURRENT, &key, &body), &body].concat();
    Op::Put(key, value)
}

pub fn decode<T: Record>(entry: &Entry) -> Result<T, StoreError> {
    let (version, body) = verify(entry)?;
    format::decode(version, body)
        .ok_or_else(|| StoreError::damaged(format_args!("{:?} is unreadable", entry.key)))
}

/// Gives a value's format and body, if its checksum is right and this program reads that format.
fn verify(entry: &Entry) -> Result<(u8, &[u8]), StoreError> {
    match entry.value.split_first_chunk::<5>() {
        Some((&[format, ref sum @ ..], body)) if *sum == checksum(format, &entry.key, body) => match format {
            OLDEST..=CURRENT => Ok((format, body)),
            found => Err(StoreError::OtherVersion { found }),
        },
        _ => Err(StoreError::damaged(format_args!("{:?} fails its checksum", entry.key))),
    }
}

/// Fails if the store holds sound metadata of a level or in a format that this program cannot read, which nothing may
/// overwrite.
pub fn check_version(store: &dyn MetadataStore) -> Result<(), StoreError> {
    check_level(store.get(LEVEL)?.as_ref())?;
    for key in [MANAGER_LOCK, HEAD] {
        if let Some(Err(error @ StoreError::OtherVersion { .. })) = store.get(key)?.as_ref().map(verify) {
            return Err(error);
        }
    }
    Ok(())
}

/// Takes the value of [`LEVEL`]. It is checked before any other record is read, since one of a later level would pass
/// for damage. Damage to this one is left for the whole load to report.
pub fn check_level(entry: Option<&Entry>) -> Result<(), LaterLevel> {
    match entry.map(decode) {
        Some(Ok(Change::Level(level))) => LaterLevel::check(level),
        _ => Ok(()),
    }
}

fn checksum(format: u8, key: &str, body: &[u8]) -> [u8; 4] {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    if format > LAST_UNCOVERED_FORMAT {
        digest.update(&[format]);
    }
    digest.update(key.as_bytes());
    digest.update(body);
    (digest.finalize() as u32).to_le_bytes()
}

pub fn ops(changes: &[Change]) -> Vec<Op> {
    let under = |volume: VolumeId| format!("{STATE}volume/{:020}/", volume.0);
    let mut ops = Vec::with_capacity(changes.len());
    for change in changes {
        let key = match change {
            Change::Node(id, _) => format!("{STATE}node/{:010}", id.0),
            Change::Maintenance(id, _) => format!("{STATE}node/{:010}/maintenance", id.0),
            Change::Managers(_) => format!("{STATE}managers"),
            Change::Volume(id, _) => format!("{}0", under(*id)),
            Change::Founded(first, _) => format!("{}1/{:010}", under(first.volume), first.index),
            Change::Chunk(chunk, _) => format!("{}2/{:010}", under(chunk.volume), chunk.index),
            Change::Snapshots(id, _) => format!("{}3", under(*id)),
            Change::EpochNotes(id, _) => format!("{}4", under(*id)),
            Change::Clients(id, _) => format!("{}9", under(*id)),
            Change::Host(id, _) => format!("{}host", under(*id)),
            Change::Watermarks(id, _) => format!("{}5", under(*id)),
            Change::Timeline(timeline) => format!("{STATE}timeline/{:020}", timeline.first_revision),
            Change::Compared(id, ..) => format!("{STATE}compared/{:010}", id.0),
            Change::Position(id, ..) => format!("{STATE}position/{:010}", id.0),
            Change::Positions(number, _) => format!("{STATE}positions/{number:010}"),
            Change::Outdated(_) => format!("{STATE}outdated"),
            Change::Revoked(_) => REVOKED.into(),
            Change::Level(_) => LEVEL.into(),
            Change::Audited(ordinal, event) => {
                format!("{STATE}event/{}/{:05}", event.kind, ordinal % AUDIT_EVENTS_PER_KIND)
            }
            Change::Deleted(id, _) => {
                ops.push(Op::Clear(under(*id)));
                format!("{STATE}deleted/{:020}", id.0)
            }
        };
        ops.push(put(key, change));
    }
    ops
}
