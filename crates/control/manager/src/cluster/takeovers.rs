//! Of takeovers that wait for a volume to be confirmed, the last to come wins (C6).
//!
//! The order is in the volume's [notes](super::epoch_notes). A new manager counts each as having asked when it started.

use std::time::Duration;

use parvol_api::{Attach, Owner, Rejection};
use parvol_types::{Time, VolumeId};

use super::{Change, Cluster};

/// A takeover that waits asks again every 2 s. One that is silent for this long no longer holds up an earlier one.
const SILENCE: Duration = Duration::from_secs(5);
const TAKEOVERS_PER_VOLUME: usize = 16;

impl Cluster {
    /// Gives a takeover that has been told to wait its place in the order. [`Self::note_waiting_attach`] follows.
    pub fn queue_takeover(&self, id: VolumeId, request: &Attach) -> Vec<Change> {
        let Some(volume) = self.volumes.get(&id).filter(|_| request.force) else { return Vec::new() };
        // The owner's own host also uses force, to replace a gateway that has died. That must not outrank an operator.
        let host = |owner: &Owner| owner.process.map(|process| process.host);
        if volume.record.owner.as_ref().and_then(host).is_some_and(|it| Some(it) == host(&request.owner))
            || volume.notes.takeovers.contains(&request.owner.token)
        {
            return Vec::new();
        }
        vec![self.edit_epoch_notes(id, |notes| {
            notes.takeovers.push(request.owner.token);
            notes.takeovers.drain(..notes.takeovers.len().saturating_sub(TAKEOVERS_PER_VOLUME));
        })]
    }

    /// Notes that an attachment has been told to wait.
    pub fn note_waiting_attach(&mut self, now: Time, id: VolumeId, request: &Attach) {
        let Some(volume) = self.volumes.get_mut(&id) else { return };
        volume.recent.takeovers.insert(request.owner.token, now);
        volume.recent.takeovers.retain(|token, _| volume.notes.takeovers.contains(token));
    }

    /// Fails if the sender has waited, and a takeover that came after it is still asking or has got the volume.
    pub fn check_takeover_order(&self, now: Time, name: &str, sender: &Owner) -> Result<(), Rejection> {
        let volume = &self.volumes[&self.lookup(name)?];
        let later = || volume.notes.takeovers.iter().skip_while(|&&token| token != sender.token).skip(1);
        let asked = |token| volume.recent.takeovers.get(token).copied().unwrap_or(self.started);
        match &volume.record.owner {
            Some(owner) if owner == sender => Ok(()),
            Some(owner) if later().any(|&token| token == owner.token) => {
                Err(Rejection::LaterTakeoverWon(owner.name.clone()))
            }
            _ if later().any(|token| now - asked(token) < SILENCE) => Err(Rejection::LaterTakeoverWaits),
            _ => Ok(()),
        }
    }
}
