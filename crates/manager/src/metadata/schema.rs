//! Which key holds what. A value is a format byte and then postcard.
//!
//! ```text
//! seat                              the cluster's identity, and the active manager
//! challenge                         a standby's doubt that the active manager lives
//! state/deleted/VOLUME
//! state/node/NODE
//! state/volume/VOLUME/0             the volume
//! state/volume/VOLUME/1/FIRST       a run of chunks, as founded
//! state/volume/VOLUME/2/INDEX       a chunk that has changed since
//! ```
//! In key order, everything under `state/` follows what it refers to, so loading is applying.

use parvol_types::VolumeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Entry, Op, StoreError};
use crate::cluster::Change;

pub const SEAT: &str = "seat";
pub const CHALLENGE: &str = "challenge";
pub const STATE: &str = "state/";

const FORMAT: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("records serialise")
}

pub fn decode<T: DeserializeOwned>(entry: &Entry) -> Result<T, StoreError> {
    let value = entry.value.strip_prefix(&[FORMAT]).and_then(|bytes| postcard::from_bytes(bytes).ok());
    value.ok_or_else(|| {
        StoreError(format!("the metadata at {} is damaged, or from a newer parvol", entry.key))
    })
}

pub fn ops(changes: &[Change]) -> Vec<Op> {
    let under = |volume: VolumeId| format!("{STATE}volume/{:010}/", volume.0);
    let mut ops = Vec::with_capacity(changes.len());
    for change in changes {
        let key = match change {
            Change::Node(id, _) => format!("{STATE}node/{:010}", id.0),
            Change::Volume(id, _) => format!("{}0", under(*id)),
            Change::Founded(first, _) => format!("{}1/{:010}", under(first.volume), first.index),
            Change::Chunk(chunk, _) => format!("{}2/{:010}", under(chunk.volume), chunk.index),
            Change::Deleted(id) => {
                ops.push(Op::Clear(under(*id)));
                format!("{STATE}deleted/{:010}", id.0)
            }
        };
        ops.push(Op::Put(key, encode(change)));
    }
    ops
}
