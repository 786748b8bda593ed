//! Passes on the volumes of a standby whose command cannot start. Released, they would wake no other.

use std::thread;
use std::time::{Duration, Instant};

use parvol_api::VolumeIdentity;
use parvol_api::remote::{CallError, Managers};
use parvol_api::standby::{Move, StandbyState};
use tracing::{info, warn};

/// How long another standby has to begin.
const WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

/// Asks for a planned move of the first volume, which the others follow. That is refused if it has had a later owner than `own`.
pub fn to_another_host(managers: &Managers, name: &str, own: VolumeIdentity) {
    let (deadline, mut request) = (Instant::now() + WAIT, Move { to: None });
    let refusal = loop {
        match managers.request_move(name, own, &request) {
            Ok(progress) if progress.state != StandbyState::Waiting => {
                return info!("the command has failed at its start, so {name} goes to {}", progress.to);
            }
            _ if Instant::now() >= deadline => break "none has begun in time".into(),
            Ok(progress) => request.to = Some(progress.to),
            Err(CallError::Unreachable(_) | CallError::TooEarly(_)) => {}
            Err(error) => break error.to_string(),
        }
        thread::sleep(POLL);
    };
    warn!("the command has failed at its start, and {name} was moved to no other standby: {refusal}");
}
