//! Records: a line with a checksum, and then JSON. Every version has that line and the field `version`.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BackupId, Object};
use crate::{Description, Error};

const PLAIN_VERSION: u32 = 1;
/// It adds the wrapped key. A program that ignored that would restore encrypted sectors as if they were the data.
const ENCRYPTED_VERSION: u32 = 2;

/// Written before any other object of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Start {
    pub snapshot: Description,
    /// The only other backup whose objects this one may use.
    pub base: Option<BackupId>,
}

/// Written after all others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    #[serde(flatten)]
    pub start: Start,
    pub table: Object,
    /// The blocks that it holds.
    pub data_bytes: u64,
    /// The packs that it wrote itself, as they are stored.
    pub stored_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    record: T,
}

#[derive(Deserialize)]
struct Unknown {}

/// It covers the path, so a record that is copied to another name counts as damaged.
fn first_line(path: &str, json: &[u8]) -> String {
    let hash = blake3::Hasher::new().update(path.as_bytes()).update(b"\n").update(json).finalize();
    format!("parvol backup {hash}\n")
}

pub(crate) fn encode_record(path: &str, is_encrypted: bool, record: &impl Serialize) -> Bytes {
    let version = if is_encrypted { ENCRYPTED_VERSION } else { PLAIN_VERSION };
    let json = serde_json::to_string_pretty(&Versioned { version, record }).expect("plain data") + "\n";
    (first_line(path, json.as_bytes()) + &json).into()
}

pub(crate) fn decode_record<T: DeserializeOwned>(path: &str, bytes: &[u8]) -> Result<T, Error> {
    let damaged = || Error::Damaged(path.into());
    let (line, json) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n').ok_or_else(damaged)? + 1);
    if line != first_line(path, json).as_bytes() {
        return Err(damaged());
    }
    match serde_json::from_slice::<Versioned<Unknown>>(json).map_err(|_| damaged())?.version {
        PLAIN_VERSION | ENCRYPTED_VERSION => serde_json::from_slice(json).map_err(|_| damaged()),
        version => Err(Error::Newer { object: path.into(), version }),
    }
}
