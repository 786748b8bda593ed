//! What can go wrong, as one sentence each.

use crate::Name;

/// The failure of a [`Source`](crate::Source) or a [`Sink`](crate::Sink).
pub type VolumeError = Box<dyn std::error::Error + Send + Sync>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The URL, a setting or a name cannot be used.
    #[error("{0}")]
    Invalid(String),
    /// The directory or the bucket refused a call, or did not answer.
    #[error("cannot {verb} {object}: {reason}")]
    Storage {
        /// What was tried.
        verb: &'static str,
        /// On what.
        object: String,
        /// The storage's words.
        reason: String,
    },
    /// An object that a backup needs is not there.
    #[error("the object {0} is missing")]
    Missing(String),
    /// An object does not hold what was written.
    #[error("the object {0} is damaged")]
    Damaged(String),
    /// A later release wrote it.
    #[error(
        "the object {object} has backup format {version}, which this program does not know; run the program that wrote it"
    )]
    Newer {
        /// The record.
        object: String,
        /// Its version.
        version: u32,
    },
    /// No backup has the name.
    #[error("there is no backup {0} here; `parvol backup list` shows those that exist")]
    NotFound(Name),
    /// The backup is running, or was interrupted.
    #[error("the backup {0} is unfinished; repeat its `parvol backup create` to finish it")]
    Unfinished(Name),
    /// A backup of another snapshot has the name.
    #[error("the name {0} belongs to a backup of another snapshot; delete that one, or use another URL")]
    NameTaken(Name),
    /// A full backup was asked for, and the snapshot has an incremental one.
    #[error("{0} is backed up there already, and not in full; delete that backup, or back up a new snapshot")]
    NotFull(Name),
    /// The storage lacks an object that it had accepted.
    #[error("the storage has not kept all of the backup {name}: {reason}; repeat the command")]
    NotStored {
        /// The backup, which stays unfinished.
        name: Name,
        /// What is lost.
        reason: Box<Error>,
    },
    /// The backup was finished earlier, and has lost an object.
    #[error("the backup {name} exists, but {reason}; delete that backup, and repeat the command")]
    Broken {
        /// The backup.
        name: Name,
        /// What is lost.
        reason: Box<Error>,
    },
    /// Someone deleted the backup that was being made.
    #[error("the backup {0} was deleted while it was being made")]
    DeletedMeanwhile(Name),
    /// Nothing is removed unless it is known that no backup needs it.
    #[error("cannot tell what the backup {name} needs, because {reason}; delete that backup too")]
    UnknownNeeds {
        /// The backup that cannot be read.
        name: Name,
        /// Why not.
        reason: Box<Error>,
    },
    /// Others kept adding or deleting backups.
    #[error("the backups of {0} keep changing; try again")]
    Unsettled(String),
    /// The volume could not be read or written.
    #[error(transparent)]
    Volume(#[from] VolumeError),
}

impl Error {
    /// Whether an object is gone for good, so that trying again is of no use.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }
}

/// Gives `None` for an object that is missing or damaged.
pub(crate) fn unless_lost<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is_loss() => Ok(None),
        result => result.map(Some),
    }
}
