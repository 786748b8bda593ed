//! Taking a volume's next epoch from the managers, and giving it back.

use std::cell::Cell;
use std::mem::discriminant;
use std::thread;
use std::time::Duration;

use parvol_api::lease::{is_plain_mount, may_be_leased, successor_name};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attach, Attachment, Owner, VolumeIdentity, WatchCursor};
use parvol_encryption::KeySource;
use parvol_io::now;
use parvol_tls::Credential;
use parvol_types::watermark::Handover;
use parvol_types::{ClusterId, Epoch, SnapshotId, Time, VolumeId};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::plain_owner::await_plain_owner;
use crate::resume::{OwnerWatch, Verdict};
use crate::{Config, Error, Loss};

/// Names one attachment of one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentId {
    /// The configuration may name other managers by the time that a successor reads it.
    pub cluster: ClusterId,
    /// No other volume of the cluster ever has this number.
    pub volume: VolumeId,
    /// No other attachment of the volume ever has this epoch.
    pub epoch: Epoch,
    /// The snapshot that it reads. It then has no epoch.
    #[serde(default)]
    pub snapshot: Option<SnapshotId>,
}

/// How long a takeover waits for a manager, and for how long it may choose the owner that it replaces. One that was
/// forgotten must not fence an owner that came long after it.
pub(crate) const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// It covers an election in etcd and then a change of manager, and is well within systemd's 90 s for a stop.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const OWNER_POLL: Duration = Duration::from_millis(500);
const RELEASE_POLL: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Taken {
    pub attachment: Attachment,
    /// Whether the volume may have had an owner.
    pub is_takeover: bool,
    /// Whether a mount's lease may still be running.
    pub is_leased: bool,
    /// As the managers have it.
    pub owner: Owner,
    /// For the attachment's wrapped key. It is unlocked already, unless the volume was replaced meanwhile.
    pub keys: KeySource,
}

/// Waits for a manager, and for as long as that waits for the volume's nodes. Gives `None` if told to stop first.
///
/// `inherited` is what the gateways that this one succeeds may have failed to hand on.
pub(crate) fn take(
    managers: &Managers,
    config: &Config,
    (owner, inherited): (&Owner, &[Handover]),
    is_stopped: impl Fn() -> bool,
    takeover_timeout: Duration,
) -> Result<Option<Taken>, Error> {
    // A standby replaces only a mount that has a lease.
    let is_leased = Cell::new(config.claim.is_some_and(|claim| claim.is_takeover));
    let mut force = config.force || config.succeeds.is_some() || is_leased.get();
    let (mut replaces, mut watch) = (None, OwnerWatch::default());
    let (mut warned_of, mut last_heard) = (None, now());
    let mut takeover = Takeover { began: now(), timeout: takeover_timeout, seen: None };
    // These name a volume whose key was checked before.
    let mut keys = (config.succeeds.is_some() || config.claim.is_some()).then(|| config.keys.clone());
    while !is_stopped() {
        if config.force && now() - last_heard >= takeover_timeout {
            return Err(Error::TakeoverExpired(takeover_timeout));
        }
        let request = || {
            let name = successor_name(&owner.name, is_leased.get());
            Attach { owner: Owner { name, ..owner.clone() }, force }
        };
        let replace = |seen| {
            let volume = managers.volume(&config.name)?;
            // The answer to an earlier request of this process may have been lost.
            let is_own = config.process.is_some() && volume.owner_process == config.process;
            if !is_own {
                let is_silent = await_plain_owner(managers, &volume, seen, config.host_is_off)
                    .inspect_err(|_| thread::sleep(RELEASE_POLL))?;
                // This answer may be from a manager that is no longer active.
                let is_outdated = volume.summary.epoch.number < seen.epoch;
                let other = volume.summary.owner.filter(|owner| !is_plain_mount(owner));
                is_leased.update(|it| {
                    it || is_silent
                        || is_outdated
                        || other.as_deref().is_some_and(|it| may_be_leased(it, volume.has_owner_served))
                });
            }
            managers.attach_exactly(&config.name, seen, &request())
        };
        let answer = match (config.succeeds, replaces, config.claim) {
            _ if keys.is_none() => match managers.wrapped_key(&config.name) {
                Ok((_, wrapped_key)) => {
                    keys = Some(config.keys.unlocked(&config.name, wrapped_key.as_ref())?);
                    continue;
                }
                Err(error) => Err(error),
            },
            (Some(last), ..) => succeed(managers, &config.name, (last, inherited), &request())?,
            (None, Some(seen), _) => replace(seen),
            (None, None, Some(claim)) => managers.claim(&config.name, claim, &request()),
            _ if config.resume => match look_at_owner(managers, config, &mut watch)? {
                Ok(Verdict::Free(seen)) => match managers.attach_exactly(&config.name, seen, &request()) {
                    Err(CallError::Changed(_)) => continue,
                    answer => answer,
                },
                Ok(Verdict::Unsure) => {
                    thread::sleep(OWNER_POLL);
                    continue;
                }
                Ok(Verdict::Dead(seen)) => {
                    info!("resuming {}, whose owner was a process of this host and is dead", config.name);
                    (replaces, force) = (Some(seen), true);
                    continue;
                }
                Err(error) => Err(error),
            },
            _ if config.force => takeover.ask(|| managers.identify(&config.name), replace)?,
            _ => managers.attach(&config.name, &request()),
        };
        if let Err(CallError::TooEarly(_)) = answer {
            last_heard = now();
        }
        match answer {
            Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))) => {
                let told = (
                    discriminant(&reason),
                    matches!(reason, CallError::TooEarly(_)).then(|| reason.to_string()),
                );
                if warned_of.replace(told) != warned_of {
                    warn!("the attachment waits: {reason}");
                }
            }
            attachment => {
                let (attachment, owner) = (attachment?, request().owner);
                let (is_leased, keys) = (is_leased.get(), keys.unwrap_or_default());
                return Ok(Some(Taken { attachment, is_takeover: force, is_leased, owner, keys }));
            }
        }
    }
    Ok(None)
}

/// An attachment by force. It replaces only an epoch that it has read within `timeout` of its beginning, however long
/// it then waits or is paused.
struct Takeover {
    began: Time,
    timeout: Duration,
    seen: Option<VolumeIdentity>,
}

impl Takeover {
    /// Gives the managers' answer. Fails if the volume may have an owner that came too long after it began.
    fn ask(
        &mut self,
        identify: impl Fn() -> Result<VolumeIdentity, CallError>,
        attach: impl Fn(VolumeIdentity) -> Result<Attachment, CallError>,
    ) -> Result<Result<Attachment, CallError>, Error> {
        loop {
            match self.seen.map(&attach) {
                None | Some(Err(CallError::Changed(_))) => {}
                Some(answer) => return Ok(answer),
            }
            let latest = match identify() {
                Ok(latest) => latest,
                Err(error) => return Ok(Err(error)),
            };
            // The clock is read after the epoch, since a pause can fall anywhere.
            if now() - self.began >= self.timeout {
                return Err(Error::TakeoverExpired(self.timeout));
            }
            self.seen = Some(VolumeIdentity { epoch: latest.epoch, ..self.seen.unwrap_or(latest) });
        }
    }
}

/// Gives the verdict, or the managers' error. Fails if the owner must be left alone.
fn look_at_owner(
    managers: &Managers,
    config: &Config,
    watch: &mut OwnerWatch,
) -> Result<Result<Verdict, CallError>, Error> {
    let volume = match managers.volume(&config.name) {
        Ok(volume) => volume,
        Err(error) => return Ok(Err(error)),
    };
    // The answer to an earlier request of this process may have been lost.
    let is_ours = volume
        .owner_process
        .is_some_and(|it| Some(it) == config.process || config.earlier_processes.contains(&it));
    let latest = (volume.summary.id, volume.last_owned_epoch.unwrap_or(volume.summary.epoch));
    if !is_ours && config.resumes_only.is_some_and(|last| latest != (last.volume, last.epoch)) {
        return Err(Error::LostBeforeRestart(config.name.clone()));
    }
    let verdict = watch.look(now(), config.process, &volume);
    let (name, owner) = (volume.summary.name, volume.summary.owner.unwrap_or_default());
    verdict.map(Ok).map_err(|reason| Error::NotResumed { name, owner, reason })
}

/// Hands over for `last`, asks for the epoch after it, and gives the managers' answer. Fails if the volume has gone to someone else.
fn succeed(
    managers: &Managers,
    name: &str,
    (last, handovers): (AttachmentId, &[Handover]),
    request: &Attach,
) -> Result<Result<Attachment, CallError>, Error> {
    let latest = match managers.layout(last.volume, WatchCursor::default()) {
        Ok(Some((_, latest))) if latest.layout.cluster == last.cluster => latest.epoch,
        Err(CallError::NotFound(_)) if managers.cluster() == Ok(last.cluster) => {
            return Err(Error::Deleted(name.into()));
        }
        Ok(_) => return Ok(Err(CallError::Unreachable("none knows the volume's cluster".into()))),
        Err(error) => return Ok(Err(error)),
    };
    if let Err(error) = try_hand_over(managers, last.volume, handovers) {
        return Ok(Err(error));
    }
    let fenced = Loss::Fenced { name: name.into(), by: latest };
    // The request names only the epoch's number, which restored metadata may have given to another owner too.
    if latest.number == last.epoch.number && latest != last.epoch {
        return Err(fenced.into());
    }
    // A later epoch may be the answer to an earlier try of this request, which the manager can tell.
    match managers.attach_exactly(name, VolumeIdentity { id: last.volume, epoch: last.epoch.number }, request)
    {
        Err(CallError::Changed(_)) if latest > last.epoch => Err(fenced.into()),
        answer => Ok(answer),
    }
}

/// Hands over first, if there is anything to hand over.
pub(crate) fn release(
    managers: &Managers,
    (volume, epoch): (VolumeId, Epoch),
    handovers: &[Handover],
    is_stopped: impl Fn() -> bool,
) -> Result<(), CallError> {
    persist(managers, is_stopped, |managers| {
        try_hand_over(managers, volume, handovers).and_then(|()| managers.release(volume, epoch))
    })
}

/// Fails only if no manager answers. Whatever else refuses a handover, the call that follows has the more useful answer.
fn try_hand_over(managers: &Managers, volume: VolumeId, handovers: &[Handover]) -> Result<(), CallError> {
    match handovers.iter().try_for_each(|handover| managers.hand_over(volume, handover)) {
        Err(error @ CallError::Unreachable(_)) => Err(error),
        _ => Ok(()),
    }
}

/// Tells the managers what the chunks have answered, and keeps the volume.
pub(crate) fn hand_over(
    managers: &Managers,
    volume: VolumeId,
    handover: &Handover,
    is_stopped: impl Fn() -> bool,
) {
    if let Err(error) = persist(managers, is_stopped, |managers| managers.hand_over(volume, handover)) {
        warn!("the next owner cannot be told which writes were acknowledged: {error}");
    }
}

/// Outlasts a change of the active manager, unless told to stop. It does not wait if no manager runs that could take over.
fn persist(
    managers: &Managers,
    is_stopped: impl Fn() -> bool,
    call: impl Fn(&Managers) -> Result<(), CallError>,
) -> Result<(), CallError> {
    let (deadline, mut has_warned) = (now() + RELEASE_TIMEOUT, false);
    loop {
        match try_with_any_credential(managers, &call) {
            Err(CallError::Unreachable(_))
                if now() < deadline && !is_stopped() && managers.is_any_running() =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!(
                        "waiting for an active manager, to release the volume; another signal ends the wait"
                    );
                }
            }
            answer => return answer,
        }
    }
}

/// Releases the volume for gateways that have ended. `attaching` may have been given the epoch after `last`, and has not used it.
pub fn release_abandoned(
    managers: &Managers,
    name: &str,
    (last, handovers): (AttachmentId, &[Handover]),
    attaching: Option<Owner>,
) -> Result<(), Error> {
    let epoch = match attaching {
        // Its request may be on its way still. Once it has been carried out, a repeat changes nothing.
        Some(owner) => succeed(managers, name, (last, handovers), &Attach { owner, force: true })??.epoch,
        None => last.epoch,
    };
    Ok(release(managers, (last.volume, epoch), handovers, || false)?)
}

/// The credential that the gateway began with may have expired, or its authority may have been replaced.
fn try_with_any_credential(
    managers: &Managers,
    call: impl Fn(&Managers) -> Result<(), CallError>,
) -> Result<(), CallError> {
    let call = |managers: &Managers| call(&managers.with_retry_for(Duration::from_secs(2)));
    match managers.credential().and_then(Credential::renewed) {
        Some(renewed) => call(&managers.with_credential(Some(renewed))).or_else(|_| call(managers)),
        None => call(managers),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_gives_up_when_no_manager_answers() {
        let config = Config { name: "db".into(), force: true, ..Config::default() };
        let owner = Owner { name: "test".into(), token: 1, process: None };
        let stop_at = now() + Duration::from_secs(30);
        let managers = Managers::new(vec!["127.0.0.1:1".into()]);
        let error = take(&managers, &config, (&owner, &[]), || now() >= stop_at, Duration::from_millis(250))
            .expect_err("it went on waiting");
        assert!(error.to_string().contains("repeat the takeover"), "{error}");
    }

    /// Bug 803.
    #[test]
    fn a_takeover_names_a_later_owners_epoch_only_while_it_is_young() {
        let at = |epoch| VolumeIdentity { id: VolumeId(1), epoch };
        // An attempt to fence the owner of epoch 2 is told to wait.
        let attach = |seen: VolumeIdentity| match seen.epoch {
            2 => Err(CallError::TooEarly(String::new())),
            _ => Err(CallError::Changed(String::new())),
        };
        for seen in [None, Some(at(1))] {
            let ask = |timeout| Takeover { began: now(), timeout, seen }.ask(|| Ok(at(2)), attach);
            assert!(matches!(ask(Duration::MAX), Ok(Err(CallError::TooEarly(_)))));
            assert!(matches!(ask(Duration::ZERO), Err(Error::TakeoverExpired(_))));
        }
    }
}
