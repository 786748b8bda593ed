//! Which key holds what. A value is a format byte, a CRC-32C of the key and all the other bytes, and then postcard.
//!
//! ```text
//! seat                              the cluster's identity, and the active manager
//! challenge                         a standby's doubt that the active manager lives
//! head                              the revision, and a checksum of all under state/
//! state/deleted/VOLUME
//! state/node/NODE
//! state/outdated                    present once a node has shown that the metadata is old
//! state/timeline/FIRST_REVISION
//! state/volume/VOLUME/0             the volume
//! state/volume/VOLUME/1/FIRST       a run of chunks, as founded
//! state/volume/VOLUME/2/INDEX       a chunk that has changed since
//! ```
//! In key order, everything under `state/` follows what it refers to, so loading is applying.

use parvol_types::VolumeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Entry, Op, Store, StoreError};
use crate::cluster::Change;

pub const SEAT: &str = "seat";
pub const CHALLENGE: &str = "challenge";
pub const STATE: &str = "state/";
pub const HEAD: &str = "head";

const FORMAT: u8 = 3;
/// Up to this format, the checksum left out the format byte.
const LAST_UNCOVERED_FORMAT: u8 = 2;

pub fn put(key: String, value: &impl Serialize) -> Op {
    let body = postcard::to_stdvec(value).expect("records serialise");
    let value = [&[FORMAT][..], &checksum(FORMAT, &key, &body), &body].concat();
    Op::Put(key, value)
}

pub fn decode<T: DeserializeOwned>(entry: &Entry) -> Result<T, StoreError> {
    let damaged = |how: &str| StoreError::damaged(format_args!("{:?} {how}", entry.key));
    match entry.value.split_first_chunk::<5>() {
        Some((&[format, ref sum @ ..], body)) if *sum == checksum(format, &entry.key, body) => match format {
            FORMAT => postcard::from_bytes(body).map_err(|_| damaged("is unreadable")),
            found => Err(StoreError::OtherVersion { found, expected: FORMAT }),
        },
        _ => Err(damaged("fails its checksum")),
    }
}

/// Fails if the store holds sound metadata of another version, which nothing may overwrite.
pub fn check_version(store: &dyn Store) -> Result<(), StoreError> {
    for key in [SEAT, HEAD] {
        if let Some(Err(error @ StoreError::OtherVersion { .. })) = store.get(key)?.as_ref().map(decode::<()>)
        {
            return Err(error);
        }
    }
    Ok(())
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
            Change::Volume(id, _) => format!("{}0", under(*id)),
            Change::Founded(first, _) => format!("{}1/{:010}", under(first.volume), first.index),
            Change::Chunk(chunk, _) => format!("{}2/{:010}", under(chunk.volume), chunk.index),
            Change::Timeline(timeline) => format!("{STATE}timeline/{:020}", timeline.first_revision),
            Change::Outdated(_) => format!("{STATE}outdated"),
            Change::Deleted(id, _) => {
                ops.push(Op::Clear(under(*id)));
                format!("{STATE}deleted/{:020}", id.0)
            }
        };
        ops.push(put(key, change));
    }
    ops
}
