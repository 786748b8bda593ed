//! The names and the bytes of all objects, as `docs/internals/backup-format.md` gives them. Version 1 must stay readable (C19).

use std::fmt;
use std::str::FromStr;

use parvol_types::Range;
use serde::{Deserialize, Serialize};

use crate::Error;

mod index;
mod record;

pub(crate) use index::{Extent, Index, Pack, Table};
pub(crate) use record::{Manifest, Start, decode_record, encode_record};

/// The part of a volume that one index describes, and at whose borders interrupted work resumes.
pub const SEGMENT_BYTES: u64 = 1 << 30;
/// The unit in which an index counts.
pub(crate) const BLOCK_BYTES: u64 = 4 << 10;
pub(crate) const SEGMENT_BLOCKS: u32 = (SEGMENT_BYTES / BLOCK_BYTES) as u32;
/// The most that a pack holds, before compression.
pub(crate) const PACK_BYTES: u64 = 4 << 20;
pub(crate) const PACK_EXTENTS: usize = (PACK_BYTES / BLOCK_BYTES) as usize;
/// The most that any object holds, compressed or not. An index with a pack for each block has 16 MiB.
pub(crate) const OBJECT_BYTES: u64 = 32 << 20;

/// No volume can have this name, so release 0.4.0 takes it for foreign.
pub(crate) const KEYS_DIRECTORY: &str = "_keys";
pub(crate) const KEY_SUFFIX: &str = ".key";

pub(crate) fn segment_range(number: u32, size_bytes: u64) -> Range {
    let offset = u64::from(number) * SEGMENT_BYTES;
    Range::new(offset, SEGMENT_BYTES.min(size_bytes.saturating_sub(offset)))
}

pub(crate) fn parse_segment(name: &str) -> Option<u32> {
    name.parse().ok().filter(|number: &u32| number.to_string() == name)
}

/// Whether no object or directory of a repository can have this name there.
pub(crate) fn is_foreign(directory: &str, name: &str) -> bool {
    match directory.split_once('/') {
        None => parvol_api::check_name(name).is_err(),
        Some((KEYS_DIRECTORY, _)) => !name.ends_with(KEY_SUFFIX),
        Some((volume, "records")) => Record::parse(volume, name).is_none(),
        Some((_, "segments")) => parse_segment(name).is_none(),
        Some(_) => Object::parse(name).is_none(),
    }
}

/// `VOLUME@SNAPSHOT`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Name {
    volume: String,
    snapshot: String,
}

impl Name {
    /// The part before the `@`.
    pub fn volume(&self) -> &str {
        &self.volume
    }

    /// The part after it.
    pub fn snapshot(&self) -> &str {
        &self.snapshot
    }
}

impl FromStr for Name {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let Some((volume, snapshot)) = text.split_once('@') else {
            return Err(Error::Invalid(format!("{text:?} names no snapshot; write VOLUME@SNAPSHOT")));
        };
        let checked = parvol_api::check_name(volume).and(parvol_api::check_name(snapshot));
        checked.map_err(|rejection| Error::Invalid(rejection.to_string()))?;
        Ok(Self { volume: volume.into(), snapshot: snapshot.into() })
    }
}

impl TryFrom<String> for Name {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

impl From<Name> for String {
    fn from(name: Name) -> Self {
        name.to_string()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.volume, self.snapshot)
    }
}

/// Drawn at random when a backup starts, so a name that is used again means other objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct BackupId(pub u64);

impl TryFrom<String> for BackupId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse(&text).ok_or("not 16 hexadecimal digits")
    }
}

impl BackupId {
    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text)
    }
}

impl From<BackupId> for String {
    fn from(id: BackupId) -> Self {
        id.to_string()
    }
}

impl fmt::Display for BackupId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The three records that a backup can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Start,
    Manifest,
    Deleted,
}

impl Record {
    /// In the order in which they are written, and removed.
    pub const ALL: [Self; 3] = [Self::Start, Self::Manifest, Self::Deleted];

    fn suffix(self) -> &'static str {
        match self {
            Self::Start => "start",
            Self::Manifest => "manifest",
            Self::Deleted => "deleted",
        }
    }

    pub fn directory(volume: &str) -> String {
        format!("{volume}/records")
    }

    pub fn path(self, name: &Name, id: BackupId) -> String {
        format!("{}/{}.{id}.{}", Self::directory(&name.volume), name.snapshot, self.suffix())
    }

    pub fn parse(volume: &str, file: &str) -> Option<(Name, BackupId, Self)> {
        let (rest, suffix) = file.rsplit_once('.')?;
        let (snapshot, id) = rest.rsplit_once('.')?;
        let record = Self::ALL.into_iter().find(|record| record.suffix() == suffix)?;
        Some((format!("{volume}@{snapshot}").parse().ok()?, BackupId::parse(id)?, record))
    }
}

/// What a data object holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Pack,
    Index,
    Table,
}

impl Kind {
    fn suffix(self) -> &'static str {
        match self {
            Self::Pack => "pack",
            Self::Index => "index",
            Self::Table => "table",
        }
    }
}

/// Names a data object within its directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Object {
    /// The backup that wrote it.
    pub writer: BackupId,
    /// BLAKE3 of the bytes as they are stored.
    pub hash: [u8; 32],
    pub kind: Kind,
}

impl Object {
    pub fn parse(file: &str) -> Option<Self> {
        let (writer, rest) = file.split_once('.')?;
        let (hash, suffix) = rest.split_once('.')?;
        let kind = [Kind::Pack, Kind::Index, Kind::Table].into_iter().find(|kind| kind.suffix() == suffix)?;
        let hash = blake3::Hash::from_hex(hash).ok().filter(|it| *it.to_hex() == *hash)?;
        Some(Self { writer: BackupId::parse(writer)?, hash: hash.into(), kind })
    }
}

impl TryFrom<String> for Object {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse(&text).ok_or("not an object's name")
    }
}

impl From<Object> for String {
    fn from(object: Object) -> Self {
        object.to_string()
    }
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{}", self.writer, blake3::Hash::from(self.hash), self.kind.suffix())
    }
}
