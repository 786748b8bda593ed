//! The store for one machine: a redb file, which one process opens at a time.

use std::path::Path;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Entry, Op, Store, StoreError, Transaction, prefix_end};

/// Each key's revision and value.
const KEYS: TableDefinition<&str, (u64, &[u8])> = TableDefinition::new("keys");
/// The last transaction's revision.
const REVISION: TableDefinition<(), u64> = TableDefinition::new("revision");

/// Metadata in a file.
pub struct Embedded(Database);

impl Embedded {
    /// Opens the file, or makes it.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let open = || -> Result<Self, redb::Error> {
            let database = Database::builder().set_cache_size(16 << 20).create(path)?;
            let write = database.begin_write()?;
            write.open_table(KEYS)?;
            write.commit()?;
            Ok(Self(database))
        };
        open().map_err(|error| StoreError(format!("cannot open {}: {error}", path.display())))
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
        let write = self.0.begin_write()?;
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
        Ok(Some(revision))
    }
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        Self(format!("the metadata file failed: {error}"))
    }
}

impl Store for Embedded {
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        Ok(self.range(key, &format!("{key}\0"))?.pop())
    }

    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError> {
        Ok(self.range(prefix, &prefix_end(prefix))?)
    }

    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError> {
        transaction.check_limits()?;
        Ok(self.write(transaction)?)
    }
}
