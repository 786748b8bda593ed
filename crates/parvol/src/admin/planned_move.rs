//! `parvol volume move`: keeps asking for a planned move until the standby serves.

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use parvol_api::ErrorCode;
use parvol_api::remote::CallError;
use parvol_api::standby::{Move, StandbyState};
use serde_json::json;

use super::{Admin, TIMEOUT};
use crate::output::report;

const POLL: Duration = Duration::from_millis(200);

impl Admin {
    pub fn move_volume(&self, name: &str, to: Option<&str>) -> Result<()> {
        let (seen, managers) = (self.managers.identify(name)?, self.managers.with_retry_for(2 * TIMEOUT));
        let mut progress = managers.request_move(name, seen, &Move { to: to.map(String::from) })?;
        let to = progress.to.clone();
        if progress.state != StandbyState::Serving {
            eprintln!("Waiting for the owner of {name} to stop, and for {to} to mount it.");
        }
        while progress.state != StandbyState::Serving {
            thread::sleep(POLL);
            progress = match managers.request_move(name, seen, &Move { to: Some(to.clone()) }) {
                Err(CallError::Changed(_)) => bail!(
                    "{name} has been attached since, and {to} does not serve it; see that standby's log, and `parvol \
                     volume show {name}`"
                ),
                Err(CallError::Rejected(_, ErrorCode::Refused))
                    if progress.state == StandbyState::Starting =>
                {
                    bail!(
                        "{to} has ended without serving {name}; see that standby's log, and `parvol volume show {name}`"
                    )
                }
                progress => progress?,
            };
        }
        report(self.json, &json!({ "name": name, "to": to }), |_| format!("{name} is served by {to}."))
    }
}
