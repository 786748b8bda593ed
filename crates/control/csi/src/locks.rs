//! Lets one call at a time work on each name.

use std::collections::BTreeSet;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use anyhow::Result;

use crate::grpc::Code;

/// Less than a sidecar waits for an answer.
const WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Locks(Arc<(Mutex<BTreeSet<String>>, Condvar)>);

pub struct Lock(Locks, String);

impl Locks {
    pub fn take(&self, name: &str) -> Result<Lock> {
        self.take_within(name, WAIT).ok_or_else(|| {
            Code::Aborted.because(format!(
                "an earlier call about {name} is still at work; `parvol status` says if that is stalled"
            ))
        })
    }

    pub fn try_take(&self, name: &str) -> Option<Lock> {
        self.take_within(name, Duration::ZERO)
    }

    fn take_within(&self, name: &str, wait: Duration) -> Option<Lock> {
        let (names, freed) = &*self.0;
        let (mut names, _) =
            freed.wait_timeout_while(names.lock().ok()?, wait, |names| names.contains(name)).ok()?;
        names.insert(name.into()).then(|| Lock(self.clone(), name.into()))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let (names, freed) = &*self.0.0;
        names.lock().expect("nothing panics under this lock").remove(&self.1);
        freed.notify_all();
    }
}
