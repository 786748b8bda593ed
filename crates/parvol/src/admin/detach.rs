//! `parvol volume detach` and `unassign`, which have a manager fence an owner and wait for that, and `assign`.

use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::lease::UNRECORDED_OWNER;
use parvol_api::remote::CallError;
use parvol_api::{Rejection, VolumeView};
use serde_json::json;

use super::{Admin, TIMEOUT};
use crate::output::report;

const RETRY: Duration = Duration::from_millis(100);

impl Admin {
    pub fn detach(&self, name: &str, force: bool, host_is_off: bool) -> Result<()> {
        let (seen, managers) = (self.managers.identify(name)?, self.managers.with_retry_for(Duration::ZERO));
        let detach = || {
            let volume = managers.volume(name)?;
            let may_be_fenced = force || volume.owner_silent_seconds.is_some();
            if may_be_fenced && volume.summary.owner.as_deref() == Some(UNRECORDED_OWNER)
                || parvol_gateway::is_unguarded(&managers, &volume)?
            {
                parvol_gateway::await_plain_owner(&managers, &volume, seen, host_is_off)?;
            }
            let answer = managers.detach(name, seen, force);
            let Err(CallError::TooEarly(reason)) = &answer else { return answer };
            // A plain mount is asked to stop only once the manager would otherwise fence it.
            if volume
                .summary
                .owner
                .clone()
                .is_some_and(|it| *reason == Rejection::UsersMayRun(it).to_string())
            {
                parvol_gateway::await_plain_owner(&managers, &volume, seen, host_is_off)?;
                return managers.detach(name, seen, force);
            }
            answer
        };
        await_fence(detach)?;
        report(self.json, &json!({ "name": name, "detached": true }), |_| format!("{name} has no owner."))
    }

    pub fn assign(&self, name: &str, host: &str) -> Result<()> {
        let volume = self.managers.assign(name, self.managers.identify(name)?, host)?;
        report(self.json, &volume, |_| format!("{name} is assigned to {host}."))
    }

    pub fn unassign(&self, name: &str, host: &str, force: bool) -> Result<()> {
        let (seen, managers) = (self.managers.identify(name)?, self.managers.with_retry_for(Duration::ZERO));
        await_fence(|| {
            let answer = managers.unassign(name, seen, host, force);
            if matches!(answer, Err(CallError::TooEarly(_))) && force {
                parvol_gateway::await_plain_owner(&managers, &managers.volume(name)?, seen, false)?;
            }
            answer
        })?;
        report(self.json, &self.managers.volume(name)?, |_| format!("{name} is not assigned to {host}."))
    }
}

/// Repeats the call while it is too early, and says why.
fn await_fence(call: impl Fn() -> Result<VolumeView, CallError>) -> Result<()> {
    let (mut told, mut answered) = (String::new(), Instant::now());
    while let Err(error) = call() {
        match error {
            CallError::TooEarly(reason) => {
                if reason != told {
                    eprintln!("Waiting: {reason}.");
                }
                (told, answered) = (reason, Instant::now());
            }
            CallError::Unreachable(_) if answered.elapsed() < 2 * TIMEOUT => {}
            error => return Err(error.into()),
        }
        std::thread::sleep(RETRY);
    }
    Ok(())
}
