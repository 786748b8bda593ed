//! Packs, indexes and tables. Each is one zstd frame, named by its hash, and never changes.

use std::collections::BTreeMap;

use crate::format::{BLOCK_BYTES, BackupId, Index, Kind, OBJECT_BYTES, Object, Pack, Table, parse_segment};
use crate::{Error, Listing, Objects};

/// Level 3 saves a few percent more of a database's pages, at two thirds of the speed.
const ZSTD_LEVEL: i32 = 1;

/// The size of each object that a directory holds.
pub(crate) type Present = BTreeMap<Object, u64>;

/// The objects of one segment, or the tables, of all backups of a volume.
pub(crate) struct Directory<'a> {
    objects: &'a dyn Objects,
    path: String,
}

impl<'a> Directory<'a> {
    pub fn of_segment(objects: &'a dyn Objects, volume: &str, segment: u32) -> Self {
        Self { objects, path: format!("{volume}/segments/{segment}") }
    }

    pub fn of_tables(objects: &'a dyn Objects, volume: &str) -> Self {
        Self { objects, path: format!("{volume}/tables") }
    }

    /// The segments that have a directory.
    pub fn segments(objects: &dyn Objects, volume: &str) -> Result<Vec<u32>, Error> {
        let directories = objects.list(&format!("{volume}/segments"))?.directories;
        Ok(directories.iter().filter_map(|name| parse_segment(name)).collect())
    }

    fn path_of(&self, object: Object) -> String {
        format!("{}/{object}", self.path)
    }

    pub fn list(&self) -> Result<Present, Error> {
        let files = self.objects.list(&self.path)?.files;
        Ok(files.into_iter().filter_map(|(file, bytes)| Some((Object::parse(&file)?, bytes))).collect())
    }

    /// Fails unless each pack is there with its size.
    pub fn check_listed(&self, packs: &[Pack]) -> Result<(), Error> {
        let present = self.list()?;
        packs.iter().try_for_each(|pack| match present.get(&pack.object) {
            None => Err(Error::Missing(self.path_of(pack.object))),
            // Reading it tells whether it is lost.
            Some(&Listing::UNKNOWN_SIZE) => self.get_pack(pack).map(drop),
            Some(&bytes) if bytes != u64::from(pack.stored_bytes) => {
                Err(Error::Damaged(self.path_of(pack.object)))
            }
            Some(_) => Ok(()),
        })
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.objects.sync(&self.path)
    }

    /// Gives the object's name and its stored size. It is not sent again if it is `present`.
    pub fn put(
        &self,
        writer: BackupId,
        kind: Kind,
        raw: &[u8],
        present: &Present,
    ) -> Result<(Object, u32), Error> {
        let stored = zstd::bulk::compress(raw, ZSTD_LEVEL).expect("zstd takes any input");
        let (object, bytes) = (Object { writer, hash: blake3::hash(&stored).into(), kind }, stored.len());
        if present.get(&object) != Some(&(bytes as u64)) {
            self.objects.put(&self.path_of(object), stored.into())?;
        }
        Ok((object, bytes as u32))
    }

    pub fn get_pack(&self, pack: &Pack) -> Result<Vec<u8>, Error> {
        let bytes = u64::from(pack.blocks) * BLOCK_BYTES;
        self.get(pack.object, |raw| (raw.len() as u64 == bytes).then_some(raw))
    }

    pub fn get_index(&self, index: Object) -> Result<Index, Error> {
        self.get(index, |raw| Index::decode(&raw))
    }

    pub fn get_table(&self, table: Object) -> Result<Table, Error> {
        self.get(table, |raw| Table::decode(&raw))
    }

    fn get<T>(&self, object: Object, decode: impl FnOnce(Vec<u8>) -> Option<T>) -> Result<T, Error> {
        let path = self.path_of(object);
        let stored = self.objects.get(&path, OBJECT_BYTES)?;
        let decompress = || {
            let bytes = zstd::zstd_safe::get_frame_content_size(&stored).ok()??;
            zstd::bulk::decompress(&stored, bytes.min(OBJECT_BYTES) as usize).ok()
        };
        let raw = if blake3::hash(&stored) == object.hash { decompress() } else { None };
        raw.and_then(decode).ok_or(Error::Damaged(path))
    }

    pub fn delete(&self, objects: impl Iterator<Item = Object>) -> Result<(), Error> {
        self.objects.delete(objects.map(|object| self.path_of(object)).collect())
    }

    /// Removes what these backups were writing when they were killed.
    pub fn delete_partial(&self, is_deleted: impl Fn(BackupId) -> bool) {
        let is_theirs = |file: &str| Object::parse(file).is_some_and(|object| is_deleted(object.writer));
        self.objects.delete_partial(&self.path, &is_theirs);
    }
}
