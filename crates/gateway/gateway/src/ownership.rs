//! Taking a volume's next epoch from the managers, and giving it back.

use std::mem::discriminant;
use std::time::Duration;

use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attach, Attachment, Owner};
use parvol_io::now;
use parvol_tls::Credential;
use parvol_types::{Epoch, VolumeId};
use tracing::warn;

use crate::{Config, Error};

/// How long a takeover waits for a manager. One that was forgotten must not fence an owner that came long after it.
pub(crate) const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);

/// Waits for a manager, and for as long as that waits for the volume's nodes. Gives `None` if told to stop first.
pub(crate) fn take(
    managers: &Managers,
    config: &Config,
    owner: &Owner,
    is_stopped: impl Fn() -> bool,
    takeover_timeout: Duration,
) -> Result<Option<Attachment>, Error> {
    let request = Attach { owner: owner.clone(), force: config.force };
    let (mut warned_of, mut last_heard) = (None, now());
    let may_fence_anyone = config.force && config.replaces.is_none();
    while !is_stopped() {
        if may_fence_anyone && now() - last_heard >= takeover_timeout {
            return Err(Error::TakeoverExpired(takeover_timeout));
        }
        let answer = match config.replaces {
            Some(seen) => managers.attach_exactly(&config.name, seen, &request),
            None => managers.attach(&config.name, &request),
        };
        if let Err(CallError::TooEarly(_)) = answer {
            last_heard = now();
        }
        match answer {
            Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))) => {
                if warned_of.replace(discriminant(&reason)) != warned_of {
                    warn!("the attachment waits: {reason}");
                }
            }
            attachment => return Ok(Some(attachment?)),
        }
    }
    Ok(None)
}

/// The credential that the gateway began with may have expired, or its authority may have been replaced.
pub(crate) fn release(managers: &Managers, volume: VolumeId, epoch: Epoch) -> Result<(), CallError> {
    let release =
        |managers: &Managers| managers.with_retry_for(Duration::from_secs(2)).release(volume, epoch);
    match managers.credential().and_then(Credential::renewed) {
        Some(renewed) => release(&managers.with_credential(Some(renewed))).or_else(|_| release(managers)),
        None => release(managers),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_gives_up_when_no_manager_answers() {
        let config = Config { name: "db".into(), force: true, ..Config::default() };
        let owner = Owner { name: "test".into(), token: 1 };
        let stop_at = now() + Duration::from_secs(30);
        let managers = Managers::new(vec!["127.0.0.1:1".into()]);
        let error = take(&managers, &config, &owner, || now() >= stop_at, Duration::from_millis(250))
            .expect_err("it went on waiting");
        assert!(error.to_string().contains("repeat the takeover"), "{error}");
    }
}
