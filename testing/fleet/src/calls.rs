//! Counts calls of one kind to the managers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parvol_api::remote::CallError;

#[derive(Default)]
pub struct Calls {
    sent: AtomicU64,
    failed: AtomicU64,
    longest_millis: AtomicU64,
}

impl Calls {
    pub fn count<T>(&self, call: impl FnOnce() -> Result<T, CallError>) -> Result<T, CallError> {
        let (start, reply) = (Instant::now(), call());
        self.sent.fetch_add(1, Relaxed);
        self.failed.fetch_add(reply.is_err().into(), Relaxed);
        self.longest_millis.fetch_max(start.elapsed().as_millis() as u64, Relaxed);
        reply
    }

    /// Three cells of a table, about the calls since this was last asked.
    pub fn take(&self) -> String {
        [&self.sent, &self.failed, &self.longest_millis].map(|it| it.swap(0, Relaxed).to_string()).join(" | ")
    }
}
