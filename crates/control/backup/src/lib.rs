//! Incremental backups in a directory or an S3 bucket, and filling a volume from a backup or another volume.
//!
//! A volume is cut into *segments* of 1 GiB, which are backed up, restored and collected each by itself. So memory does
//! not grow with the volume, and work that is interrupted resumes at a segment. `docs/internals/backup-format.md` gives the bytes.
//!
//! | Module | What it does |
//! |---|---|
//! | `repository` | [`Repository`]: the backups under one URL |
//! | `source` | the traits for what is read and what is filled |
//! | `create` | starts or resumes a backup, and confirms that it is complete |
//! | `upload` | uploads its segments |
//! | `plan` | decides which blocks of a segment are uploaded, and which stay in the base's packs |
//! | `restore` | restores and verifies |
//! | `fill` | fills a sink in order and notes how far it has come; [`copy`] does so from a source |
//! | `prune` | decides which backups have expired |
//! | `collect` | removes what only deleted backups use |
//! | `keys` | keeps and finds the wrappings of encrypted volumes' keys |
//! | `catalog` | the records, which say which backups exist |
//! | `data` | packs, indexes and tables: compressed, and named by their hash |
//! | `format` | the names and the bytes of all objects |
//! | `bucket` | [`Bucket`]: a directory or S3 |
//! | `workers` | the threads |
//!
//! Every call blocks. Any number of processes may use a repository at once, and nothing depends on their clocks.

mod bucket;
mod catalog;
mod collect;
mod create;
mod data;
mod error;
mod fill;
mod format;
mod keys;
mod plan;
mod prune;
mod repository;
mod restore;
mod source;
mod upload;
mod workers;

pub use bucket::{Bucket, Listing, Objects, S3Settings};
pub use create::Created;
pub use error::{Error, VolumeError};
pub use fill::{allocated_bytes, copy};
pub use format::{Name, SEGMENT_BYTES};
pub use prune::{Pruning, Retention};
pub use repository::{Backup, Deleted, Repository, State, Summary};
pub use restore::Verdict;
pub use source::{Description, Extents, Progress, Sink, Snapshot, Source};
