//! Why a disk could not be opened.

use std::io;
use std::path::{Path, PathBuf};

/// Each reads as one sentence for the operator.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The kernel or a sandbox does not allow io_uring.
    #[error(
        "io_uring is not available ({0}): use Linux 5.11 or later, set the sysctl kernel.io_uring_disabled \
         to 0, raise `ulimit -l`, and in a container allow the io_uring system calls in its seccomp profile"
    )]
    NoIoUring(io::Error),
    /// The file system does not do direct I/O.
    #[error("{0} does not support direct I/O (O_DIRECT): put the data on ext4, XFS or a block device")]
    NoDirectIo(PathBuf),
    /// Someone else has it.
    #[error("{0} is in use by another process, or mounted: stop that first, or choose another path")]
    InUse(PathBuf),
    /// Anything else.
    #[error("cannot open {0}: {1}")]
    Io(PathBuf, io::Error),
}

impl OpenError {
    pub(super) fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        |error| Self::Io(path.to_owned(), error.into())
    }
}
