//! A leader hands over: it stops admitting, lets its successor catch up, and tells it to stand.

use parvol_types::ReplicaId;

use super::{Group, Role, send};
use crate::Body;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transfer {
    to: ReplicaId,
    told: bool,
    timeouts: u8,
}

impl Transfer {
    /// The transfer after one more timeout, unless it is time to give up and admit writes again.
    pub fn aged(self, patience: u8) -> Option<Self> {
        (self.timeouts < patience).then_some(Self { timeouts: self.timeouts + 1, ..self })
    }
}

impl Group {
    /// Starts to hand the leadership to a voter, if this replica serves and that one is close behind.
    pub fn transfer(&mut self, to: ReplicaId) {
        if let Role::Leader(leader) = &mut self.role
            && leader.serving
            && leader.transfer.is_none()
            && leader.voters().any(|peer| {
                peer.id == to
                    && peer.heard
                    && peer.counts()
                    && !peer.is_short_of_room()
                    && peer.stored.reaches(leader.last, self.settings.window)
            })
        {
            leader.transfer = Some(Transfer { to, told: false, timeouts: 0 });
        }
    }

    /// Asks the leader to hand over to this replica.
    pub fn volunteer(&mut self) {
        if let Some(leader) = self.leader().filter(|&leader| leader != self.me) {
            self.send(leader, Body::Volunteer);
        }
    }

    pub(super) fn advance_transfer(&mut self) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(transfer) = leader.transfer.as_mut().filter(|transfer| !transfer.told)
            && self.log.applied.prefix() == leader.last
            && leader
                .followers
                .iter()
                .any(|peer| peer.id == transfer.to && peer.stored.prefix() == leader.last)
        {
            transfer.told = true;
            self.effects.push(send(self.term, transfer.to, Body::TakeOver));
        }
    }

    pub(super) fn on_take_over(&mut self, from: ReplicaId) {
        if self.hear_leader(from).is_some() {
            self.campaign(self.term.next());
        }
    }
}
