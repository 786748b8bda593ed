//! The store for one machine: a redb file, which one process opens at a time.

use std::io::ErrorKind::{InvalidData, UnexpectedEof};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use super::{Entry, MetadataStore, Op, StoreError, Transaction, prefix_end};

/// Each key's revision and value.
const KEYS: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("keys");
/// The last transaction's revision.
const REVISION: TableDefinition<(), u64> = TableDefinition::new("revision");

/// Metadata in a file.
pub struct Embedded {
    path: PathBuf,
    /// Absent after an error, such as a full file system. redb then refuses all use until it is opened again.
    file: Mutex<Option<Arc<File>>>,
}

struct File(Database);

impl Embedded {
    /// Opens the file and verifies all of it, or makes it.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        Ok(Self { path: path.to_owned(), file: Mutex::new(Some(Arc::new(File::open(path)?))) })
    }

    fn with_file<T>(&self, action: impl FnOnce(&File) -> Result<T, redb::Error>) -> Result<T, StoreError> {
        let lock = || self.file.lock().expect("a panic ends the manager");
        let file = match &mut *lock() {
            Some(file) => file.clone(),
            closed => closed.insert(Arc::new(File::open(&self.path)?)).clone(),
        };
        Ok(action(&file).inspect_err(|_| *lock() = None)?)
    }
}

impl File {
    fn open(path: &Path) -> Result<Self, StoreError> {
        let open = || -> Result<Self, redb::Error> {
            let mut database = Database::builder().set_cache_size(16 << 20).create(path)?;
            database.check_integrity()?;
            let file = Self(database);
            let write = file.begin_write()?;
            write.open_table(KEYS)?;
            write.commit()?;
            Ok(file)
        };
        open().map_err(|error| match error {
            redb::Error::DatabaseAlreadyOpen => {
                StoreError::Failed(format!("another process has {} open", path.display()))
            }
            redb::Error::Io(error) if !matches!(error.kind(), InvalidData | UnexpectedEof) => {
                StoreError::Failed(format!("cannot open {}: {error}", path.display()))
            }
            redb::Error::PreviousIo => StoreError::Failed(format!("cannot open {}: {error}", path.display())),
            error => StoreError::damaged(format_args!("{}: {error}", path.display())),
        })
    }

    /// With one phase, redb cannot tell a damaged commit from a torn one, and goes back to the one before.
    fn begin_write(&self) -> Result<WriteTransaction, redb::Error> {
        let mut write = self.0.begin_write()?;
        write.set_two_phase_commit(true);
        Ok(write)
    }

    fn range(&self, start: &str, end: &str) -> Result<Vec<Entry>, redb::Error> {
        let mut entries = Vec::new();
        for row in self.0.begin_read()?.open_table(KEYS)?.range(start..end)? {
            let (key, stored) = row?;
            let (revision, value) = stored.value();
            entries.push(Entry { key: key.value().to_owned(), value: value.to_vec(), revision });
        }
        Ok(entries)
    }

    fn write(&self, transaction: &Transaction) -> Result<Option<u64>, redb::Error> {
        let write = self.begin_write()?;
        let (mut keys, mut counter) = (write.open_table(KEYS)?, write.open_table(REVISION)?);
        for (key, expected) in &transaction.guards {
            if keys.get(key.as_str())?.map_or(0, |stored| stored.value().0) != *expected {
                return Ok(None);
            }
        }
        let revision = counter.get(())?.map_or(0, |last| last.value()) + 1;
        counter.insert((), revision)?;
        for op in &transaction.ops {
            match op {
                Op::Put(key, value) => drop(keys.insert(key.as_str(), (revision, value.as_slice()))?),
                Op::Clear(prefix) => {
                    keys.retain_in(prefix.as_str()..prefix_end(prefix).as_str(), |_, _| false)?
                }
            }
        }
        drop((keys, counter));
        write.commit()?;
        // One bit with no checksum chooses between the last two commits, so both must hold this one's keys.
        self.begin_write()?.commit()?;
        Ok(Some(revision))
    }
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        Self::Failed(format!("the metadata file failed: {error}"))
    }
}

impl MetadataStore for Embedded {
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        Ok(self.with_file(|file| file.range(key, &format!("{key}\0")))?.pop())
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        self.with_file(|file| file.range(prefix, &prefix_end(prefix)))
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        transaction.check_limits()?;
        self.with_file(|file| file.write(transaction))
    }
}
