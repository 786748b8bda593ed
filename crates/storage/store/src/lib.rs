//! Every replica on one disk: entries, block maps, checkpoints and recovery.
//!
//! A payload is written once, to free space, and stays there: applying an entry only changes a map.
//! An append is one synced write, a *batch*, which carries its own description. Everything else is a
//! record in a mirrored *journal*, which follows a moment later and also takes over the description
//! of each batch. `docs/internals/format.md` gives the bytes.
//!
//! The block maps together are the *index*. Each 4 MiB of a chunk has a *leaf*: a page on the disk, and
//! the changes since that page, which the journal holds. Only some pages are cached
//! ([`Options::index_memory_bytes`]), so a read may first wait for a leaf, and a [`Walk`] may stop at
//! one. A change never waits, but the space that it replaces is freed only once its leaf has been read.
//!
//! A chunk's map is a chain of *layers*. [`Store::freeze`] makes the top one a snapshot and starts an empty
//! one above it. A sector that a layer does not map reads as it does in the layer below, its *parent*.
//!
//! The owner's loop is: call the methods of [`Store`]; [`Store::poll`] until it gives `None`;
//! [`Store::flush`]; sleep until the disk has news or [`Store::deadline`] passes.
//!
//! # What survives a crash
//! An append survives once [`Event::Appended`] says so, whatever happens to anything else. All other
//! changes are *ordered*: they take effect in memory at once, and the survivors are a prefix of
//! them, across all chunks, together with every append that was issued before the last survivor.

#[macro_use]
mod planted;

mod appends;
mod assembly;
mod batch;
mod checkpoint;
mod checksum;
mod compaction;
mod completion;
mod copies;
mod cuts;
mod device;
mod digest;
mod format;
mod index;
mod io_stats;
mod journal;
mod latency;
mod layout;
mod margins;
mod merge;
mod overrun;
mod pacing;
mod page;
mod paging;
mod reads;
mod record;
mod recount;
mod recovery;
mod replay;
mod salvage;
mod snapshots;
mod space;
mod state;
mod store;
mod superblock;
mod sweep;
mod trims;
mod v5;
mod waits;
mod write_queues;

use std::io;

use bytes::Bytes;
use parvol_types::version::LaterLevel;
use parvol_types::{ChunkId, DiskId, EntryId, Index, NodeId, Range, TrustId, limits};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use io_stats::{DiskStats, IoStats};
#[cfg(feature = "planted-faults")]
pub use planted::{Fault, PLANTED};
pub use store::Store;
pub use write_queues::WriteQueue;

/// How to open a store.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most that the file may grow to, or the part of a block device to use: at least [`limits::MIN_STORE_BYTES`].
    /// The [margins](limits::STORE_MARGIN_BYTES) come on top. A device that is smaller is used as far as it goes.
    pub capacity_bytes: u64,
    /// The size of a new file. Growth keeps at least a quarter of this free.
    pub initial_bytes: u64,
    /// About the most memory that the index and the map of free space may take. Part of that cannot be
    /// paged out: 64 bytes for each MiB of the file, and 256 for each 4 MiB of a chunk that holds data.
    pub index_memory_bytes: u64,
    /// Fresh randomness, different at every open. Identities are drawn from it.
    pub seed: u64,
    /// The key of a new store's checksums, which no client may know.
    pub secret: [u8; 16],
    /// Recorded in a new store, as [`Label::node`].
    pub node: NodeId,
    /// A recovery appends this to the state of each chunk from which it drops something that may
    /// have been durable. That is in the commit which makes the drop final. If the journal was cut, the node's own
    /// state gets it too.
    pub loss_mark: &'static [u8],
    /// Whether recovery may take a block that fails a few reads in a row for a bad sector, and go on without it.
    /// Whoever can wait for the errors to pass should first try without.
    pub skips_bad_sectors: bool,
}

impl Options {
    /// The defaults. The secret is only as random as `seed`.
    pub fn new(capacity_bytes: u64, seed: u64) -> Self {
        let initial_bytes = limits::INITIAL_STORE_BYTES;
        Self {
            capacity_bytes,
            initial_bytes,
            index_memory_bytes: limits::INDEX_MEMORY_BYTES,
            seed,
            secret: ChaCha8Rng::seed_from_u64(seed).random(),
            node: NodeId(0),
            loss_mark: &[],
            skips_bad_sectors: true,
        }
    }

    /// Whether a store can be opened with these.
    pub fn check(&self) -> Result<(), OpenError> {
        let is_in_range = (limits::MIN_STORE_BYTES..=limits::MAX_STORE_BYTES).contains(&self.capacity_bytes);
        if is_in_range { Ok(()) } else { Err(OpenError::Capacity(self.capacity_bytes)) }
    }
}

/// What the superblocks say, which can be read without opening the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Drawn at random by the format. Every copy of the store has the same.
    pub disk: DiskId,
    /// The node that it was formatted for.
    pub node: NodeId,
    /// Whether one of the two superblocks is bad.
    pub is_damaged: bool,
}

/// What [`Store::open`] found. All of it is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// New if the disk was blank.
    pub disk: DiskId,
    /// New at every open, because nothing on a disk can show that it is not an old copy (C9).
    pub trust: TrustId,
    /// The last surviving [`Store::save_node`].
    pub node_state: Option<Bytes>,
    /// The chunks, in order.
    pub chunks: Vec<RecoveredChunk>,
}

/// One chunk, as [`Store::open`] found it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredChunk {
    /// The chunk.
    pub chunk: ChunkId,
    /// Its last surviving [`Store::save`].
    pub state: Bytes,
    /// The entries that it holds, in order.
    pub entries: Vec<RecoveredEntry>,
}

/// One held entry, as [`Store::open`] found it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredEntry {
    /// Its name.
    pub id: EntryId,
    /// Its header, which is never damaged.
    pub header: Bytes,
    /// The length of its payload.
    pub payload_bytes: u64,
    /// Its last surviving [`Store::mark_applied`], or false. Absent if it was stored below level 3 and has had none since.
    pub is_applied: Option<bool>,
    /// Whether the payload was found damaged. Only the newest [`limits::OPEN_VERIFY_BYTES`] are
    /// looked at; as at any other time, a read may find more.
    pub damaged: bool,
}

/// Names a save. Later saves have greater tickets, and are reported later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Names a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// The parts of a read that are damaged, in order: ranges of the chunk, or of an entry's payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage(pub Vec<Range>);

/// News from the store.
#[derive(Debug)]
pub enum Event {
    /// An append is durable. There is one for each call, even if the entry has since been released.
    /// Appends of one id that are in flight together are reported when all of them are durable, so
    /// the report of an earlier one is never taken for that of a later one.
    Appended {
        /// The chunk.
        chunk: ChunkId,
        /// The entry.
        id: EntryId,
    },
    /// A save is durable, and so is everything issued before it. There is one for each call.
    Saved {
        /// The chunk, or `None` for the node's own state.
        chunk: Option<ChunkId>,
        /// As the save returned.
        ticket: Ticket,
    },
    /// A read has ended.
    Read {
        /// As the read returned.
        id: ReadId,
        /// All the bytes, or none.
        result: Result<Bytes, Damage>,
        /// The CRC32C of a long read, computed while its bytes were being checked.
        crc: Option<u32>,
    },
    /// A write or a sync failed. See [`advice`]. Only reads are answered from now on.
    Failed(io::Error),
}

/// One step of a walk over a chunk. A step does a bounded amount of work, and may find nothing.
/// If it does not advance at all, the store is reading that part of its index: ask again after a poll.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Walk<T> {
    /// What was found, in order and without overlap.
    pub found: Vec<T>,
    /// The offset to go on from, or `None` at the end.
    pub resume: Option<u64>,
}

/// A range that may have been written or zeroed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// Rounded out to 64 KiB, or at least 1 MiB where zeroed, so it may pass the end of the chunk.
    pub range: Range,
    /// At least the highest stamp in the range, and one that the chunk was really given.
    pub stamp: Index,
}

/// Names a frozen layer among those of its chunk. The owner chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LayerName(pub u64);

/// A chunk as it is now, or as one of its snapshots. Naming a snapshot that does not exist is a panic.
///
/// A change to a snapshot shows in the later layers that do not map those sectors, so make it there first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    /// The chunk.
    pub chunk: ChunkId,
    /// `None` for the top layer.
    pub snapshot: Option<LayerName>,
}

impl From<ChunkId> for View {
    fn from(chunk: ChunkId) -> Self {
        Self { chunk, snapshot: None }
    }
}

/// A frozen layer of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// As given to [`Store::freeze`].
    pub id: LayerName,
    /// About how much space the blocks take that were written between the snapshot before it and this one.
    pub data_bytes: u64,
}

/// A range that one layer maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerExtent {
    /// Gaps of under 4 KiB may be counted in, as by [`Store::extents`].
    pub range: Range,
    /// Whether it was trimmed or zeroed, and so holds no data.
    pub is_zero: bool,
}

/// The records that are issued and not yet durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JournalBacklog {
    /// Their length.
    pub bytes: u64,
    /// The length that the journal has room for. It may be understated while they take less than half of it.
    pub limit_bytes: u64,
}

impl JournalBacklog {
    /// Whether new work should wait, so that what has begun can finish.
    pub fn is_half_full(self) -> bool {
        self.bytes >= self.limit_bytes / 2
    }

    /// Whether all work that adds to it must wait.
    pub fn is_full(self) -> bool {
        self.bytes >= self.limit_bytes
    }
}

/// How full a store is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// What cannot be reused, metadata included.
    pub used_bytes: u64,
    /// The present size of the file, without its margins.
    pub file_bytes: u64,
    /// As configured, or the size of the file while its file system refuses it more.
    pub capacity_bytes: u64,
    /// Whether payloads are being turned away and growth will not change that.
    pub full: bool,
}

/// Why a store did not open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A write or a sync failed.
    #[error("{}", advice(.0))]
    Io(io::Error),
    /// A read failed where acknowledged writes may lie. Another attempt may succeed.
    #[error(
        "the block at byte {offset} cannot be read ({cause}), and may hold acknowledged writes; nothing has been given \
         up, so check the disk and its connection and start the node again, and replace the disk only once `parvol \
         status` shows that every chunk serves without this node"
    )]
    Unreadable {
        /// From the start of the file or device.
        offset: u64,
        /// The disk's error.
        cause: String,
    },
    /// The options are out of range.
    #[error("a store's capacity must be from 4 MiB to 15 TiB, not {0} bytes")]
    Capacity(u64),
    /// The file or device cannot hold the store and its margins.
    #[error(
        "it has {size_bytes} bytes and the store needs {needed_bytes}; give the node a larger device, or a \
         complete copy of its store"
    )]
    TooSmall {
        /// The size of the file or device.
        size_bytes: u64,
        /// The least size that would do.
        needed_bytes: u64,
    },
    /// The disk holds a store of another version.
    #[error("the store has format version {0}, which this parvol cannot read; run the version that wrote it")]
    Version(u32),
    /// The store may hold what only a later version understands.
    #[error(transparent)]
    Level(#[from] LaterLevel),
    /// The disk is not blank, and has no sound superblock.
    #[error(
        "it holds data but no superblock of a store: it is something else, or a store that has lost both; check \
         the path, and once `parvol status` shows that every chunk serves without this node, erase it with \
         `parvol node format --force`"
    )]
    NotAStore,
    /// Nothing on the disk can be trusted.
    #[error(
        "the store cannot be read, because {0}; check that the disk can be read, and once `parvol status` shows \
         that every chunk serves without this node, erase it with `parvol node format --force`"
    )]
    Damaged(&'static str),
}

impl OpenError {
    pub(crate) fn unreadable(offset: u64, cause: &impl ToString) -> Self {
        Self::Unreadable { offset, cause: cause.to_string() }
    }
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// What an error of the disk means for the store, and what its operator should do.
pub fn advice(error: &io::Error) -> String {
    if parvol_io::is_out_of_space(error) {
        format!(
            "the store has run out of space ({error}); the disk is sound and its data is intact, so free some space \
             in its file system or raise its `capacity`, and start the node again"
        )
    } else {
        format!(
            "the disk failed ({error}); check it and its connection, and replace it only once `parvol status` shows \
             that every chunk serves without this node"
        )
    }
}
