//! A mount's lease, as its processes share it. [`parvol_api::lease`] has the terms.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parvol_api::lease::LEASE;
use parvol_io::{SharedWord, now};
use parvol_types::Time;

use crate::event_loop::CHECK_EVERY;

/// A gateway's checks keep a lease younger than this, as long as the chunks answer them.
const OVERDUE: Duration = CHECK_EVERY.saturating_mul(4);

/// When the mount was last known to own its volume. It is in shared memory, so that no paused process holds up another.
#[derive(Clone, Debug)]
pub struct Lease(Arc<SharedWord>);

impl Lease {
    /// One that has yet to be renewed.
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(SharedWord::new()?)))
    }

    /// The one whose descriptor another process has sent.
    pub fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Ok(Self(Arc::new(SharedWord::map(descriptor)?)))
    }

    /// When it expires, unless it is renewed. From then on another owner may be serving, or soon will be.
    pub fn end(&self) -> Time {
        self.renewed_at() + LEASE
    }

    /// Whether other means than the gateway's checks should be used to renew it.
    pub(crate) fn is_overdue(&self) -> bool {
        now() - self.renewed_at() >= OVERDUE
    }

    /// A chunk has confirmed the owner, in answer to a request that was made at this time. A manager's word does not
    /// count, since its metadata may be from before a takeover.
    pub(crate) fn renew(&self, asked_at: Time) {
        self.0.fetch_max(asked_at.nanos, Ordering::Relaxed);
    }

    fn renewed_at(&self) -> Time {
        Time { nanos: self.0.load(Ordering::Relaxed) }
    }
}

impl AsFd for Lease {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
