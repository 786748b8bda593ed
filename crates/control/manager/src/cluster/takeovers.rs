//! Of takeovers that wait for a volume to be confirmed, the last to come wins (C6).
//!
//! The order is not stored, so takeovers that wait through a change of manager are ordered anew.

use std::time::Duration;

use parvol_api::{Attach, Owner, Rejection};
use parvol_types::{Time, VolumeId};

use super::Cluster;

/// A takeover that waits asks again every 2 s. One that is silent for this long no longer holds up an earlier one.
const SILENCE: Duration = Duration::from_secs(5);
const TAKEOVERS_PER_VOLUME: usize = 16;

/// The token of each takeover that has been told to wait, and when it last was, in the order of their coming.
pub(super) type WaitingTakeovers = Vec<(u64, Time)>;

impl Cluster {
    /// Notes that an attachment has been told to wait.
    pub fn note_waiting_attach(&mut self, now: Time, id: VolumeId, request: &Attach) {
        let Some(volume) = self.volumes.get_mut(&id).filter(|_| request.force) else { return };
        // The owner's own host also uses force, to replace a gateway that has died. That must not outrank an operator.
        let host = |owner: &Owner| owner.process.map(|process| process.host);
        if volume.record.owner.as_ref().and_then(host).is_some_and(|it| Some(it) == host(&request.owner)) {
            return;
        }
        let waiting = &mut volume.recent.takeovers;
        match waiting.iter_mut().find(|(token, _)| *token == request.owner.token) {
            Some((_, asked)) => *asked = now,
            None => waiting.push((request.owner.token, now)),
        }
        waiting.drain(..waiting.len().saturating_sub(TAKEOVERS_PER_VOLUME));
    }

    /// Fails if the sender has waited, and a takeover that came after it is still asking or has got the volume.
    pub fn check_takeover_order(&self, now: Time, name: &str, sender: &Owner) -> Result<(), Rejection> {
        let volume = &self.volumes[&self.lookup(name)?];
        let later = || volume.recent.takeovers.iter().skip_while(|(token, _)| *token != sender.token).skip(1);
        match &volume.record.owner {
            Some(owner) if owner == sender => Ok(()),
            Some(owner) if later().any(|(token, _)| *token == owner.token) => {
                Err(Rejection::LaterTakeoverWon(owner.name.clone()))
            }
            _ if later().any(|&(_, asked)| now - asked < SILENCE) => Err(Rejection::LaterTakeoverWaits),
            _ => Ok(()),
        }
    }
}
