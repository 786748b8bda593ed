//! Why an attachment ends, other than by being told to stop.

use std::io;
use std::time::Duration;

use parvol_api::remote::CallError;
use parvol_client::LayoutError;
use parvol_encryption::KeyError;
use parvol_types::Epoch;

use crate::ResumeError;

/// Why a gateway could not attach its volume, or could not go on serving it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The system refused a descriptor or a thread.
    #[error("cannot start the event loop: {0}")]
    Start(io::Error),
    /// The front end has nowhere to serve the volume.
    #[error(transparent)]
    FrontEnd(io::Error),
    /// The managers refused the attachment.
    #[error(transparent)]
    Refused(#[from] CallError),
    /// The key does not fit the volume.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The volume's owner is not a dead attachment of this host.
    #[error(
        "{name} was not resumed: it is attached by {owner}, {reason}; stop that, or take it over with --force"
    )]
    NotResumed {
        /// The volume's name.
        name: String,
        /// Its owner's.
        owner: String,
        /// What is known of that owner.
        reason: ResumeError,
    },
    /// The attachment that it was to [resume](crate::Config::resumes_only) no longer owns the volume of this name.
    #[error(
        "{0} was not resumed: this service lost it before it was restarted, and another host may have changed it; stop \
         whatever used it here, then stop this service and start it again"
    )]
    LostBeforeRestart(String),
    /// A takeover waited this long for a manager, or met a new owner after this long.
    #[error(
        "the takeover has waited for over {0:?}, and the volume may have a new owner by now; when a manager answers, \
         check who owns it and repeat the takeover"
    )]
    TakeoverExpired(Duration),
    /// The manager's layout cannot be used.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// The volume of this name no longer exists.
    #[error("volume {0} has been deleted")]
    Deleted(String),
    /// The volume exists, but this attachment can no longer use it.
    #[error(transparent)]
    Lost(#[from] Loss),
}

/// Why every further request of an attachment fails.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    /// The volume has a later owner.
    #[error(
        "this attachment was fenced: {name} was taken over in epoch {by}, and `parvol volume show {name}` names its \
         owner"
    )]
    Fenced {
        /// The volume's name.
        name: String,
        /// The later owner's epoch.
        by: Epoch,
    },
    /// A node refused a request as invalid, so the order of later ones cannot be kept.
    #[error(
        "chunk {chunk} of {name} refused a request as invalid; check that every node runs this version of parvol, and \
         attach again"
    )]
    Broken {
        /// The volume's name.
        name: String,
        /// The chunk that the request was for.
        chunk: u32,
    },
    /// It was reading the volume itself, whose bytes would change under it.
    #[error("{name} has been rolled back since this reader attached; attach again")]
    RolledBack {
        /// The volume's name.
        name: String,
    },
    /// It was reading a snapshot.
    #[error("snapshot {name} has been deleted")]
    SnapshotDeleted {
        /// As `VOLUME@SNAPSHOT`.
        name: String,
    },
    /// Another copy of this process has written to the volume.
    #[error(
        "chunk {chunk} of {name} has writes of this attachment that it does not remember, so this machine was restored \
         from a snapshot or cloned; stop whatever uses the volume, and attach again"
    )]
    Restored {
        /// The volume's name.
        name: String,
        /// A chunk that the other copy wrote to.
        chunk: u32,
    },
}
