//! Where managers keep their records: revisioned keys, changed by compare-and-swap.

mod embedded;
mod etcd;
pub(crate) mod schema;
pub(crate) mod state;

use std::time::SystemTime;

use parvol_types::limits::{TRANSACTION_BYTES, TRANSACTION_OPS};
use parvol_types::version::LaterLevel;

pub use self::embedded::Embedded;
pub use self::etcd::Etcd;
pub use self::schema::check_version;
use crate::cluster::format::{CURRENT, OLDEST};

/// The store could not be used. Unless it [refused](Self::Refused) a transaction, that may or may not take effect.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// It could not be opened, reached, read or written. What it holds may be sound.
    #[error("{0}")]
    Failed(String),
    /// It takes no such change at present. The transaction has had no effect, and never will.
    #[error("{0}")]
    Refused(String),
    /// It was read, and what it holds cannot be used.
    #[error("the metadata is damaged ({0}); stop every manager and run `parvol manager recover`")]
    Damaged(String),
    /// It is sound, and in a format that this version cannot use.
    #[error(
        "the metadata was written by another version of parvol (format {found}, and this one reads {OLDEST} to \
         {CURRENT}); nothing was changed, so run the version that wrote it"
    )]
    OtherVersion {
        /// The metadata's format.
        found: u8,
    },
    /// It is sound, and this program is too old for the cluster.
    #[error(transparent)]
    Level(#[from] LaterLevel),
}

impl StoreError {
    /// The metadata cannot be used, for this reason.
    pub fn damaged(what: impl std::fmt::Display) -> Self {
        Self::Damaged(what.to_string())
    }
}

/// One key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its name.
    pub key: String,
    /// Its value.
    pub value: Vec<u8>,
    /// The transaction that last wrote it.
    pub revision: u64,
}

/// One step of a transaction. No two steps of one transaction may touch the same key.
#[derive(Clone, Debug)]
pub enum Op {
    /// Writes a key.
    Put(String, Vec<u8>),
    /// Deletes every key with this prefix.
    Clear(String),
}

/// Steps that take effect together, if every guard holds.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// Keys and the revisions that they must have, zero meaning absent.
    pub guards: Vec<(String, u64)>,
    /// At least one `Put`.
    pub ops: Vec<Op>,
}

impl Transaction {
    /// Every store keeps to etcd's default limits, so that what works on one works on the other.
    fn check_limits(&self) -> Result<(), StoreError> {
        let size = |op: &Op| match op {
            Op::Put(key, value) => key.len() + value.len(),
            Op::Clear(prefix) => 2 * prefix.len(),
        };
        if self.ops.len() > TRANSACTION_OPS + 1
            || self.ops.iter().map(size).sum::<usize>() > TRANSACTION_BYTES
        {
            return Err(StoreError::Refused("the change is too large for one metadata transaction".into()));
        }
        Ok(())
    }
}

/// A linearizable store. Every call blocks.
///
/// There is no watch: one manager at a time writes, so it never has to learn of another's changes.
pub trait MetadataStore: Send + Sync {
    /// One key.
    fn get(&self, key: &str) -> Result<Option<Entry>, StoreError>;

    /// Every key with this prefix, in order. It is no snapshot if someone writes meanwhile.
    fn scan(&self, prefix: &str) -> Result<Vec<Entry>, StoreError>;

    /// Gives the transaction's revision once it is durable, or `None` if a guard failed. Revisions rise.
    fn commit(&self, transaction: &Transaction) -> Result<Option<u64>, StoreError>;

    /// Fails if the store is known to refuse every change. It writes nothing to find out.
    fn check_writable(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Asks each of its members whether it serves, if it has several. It takes a second at most.
    fn probe_members(&self) -> Vec<parvol_api::ControlMember> {
        Vec::new()
    }

    /// What the operator must change in how the store is set up. This does not block.
    fn problem(&self) -> Option<String> {
        None
    }

    /// When each certificate that the store depends on expires, and whose it is. This does not block.
    fn expiries(&self) -> Vec<(SystemTime, String)> {
        Vec::new()
    }
}

/// The least key that follows every key with this prefix, which is ASCII and not empty.
fn prefix_end(prefix: &str) -> String {
    let mut end = prefix.to_owned();
    let last = end.pop().expect("a prefix is not empty");
    end.push(char::from(last as u8 + 1));
    end
}
