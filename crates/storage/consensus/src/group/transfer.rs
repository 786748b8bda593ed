//! A leader hands over: it stops admitting, lets its successor catch up, and tells it to stand.
//!
//! The successor asks for votes only once it has saved its new term, which takes long on a busy disk. A leader that gave
//! up before that would admit entries which it lacks, and be elected again. So it says at once that it stands, and the
//! leader waits for it.
//!
//! A transfer that fails is followed by a pause, in which the leader admits entries and starts no other. A needed one has
//! also failed if the same replica is the next to lead, as it is if only it hears some voter.

use parvol_types::{Index, NodeId, ReplicaId};

use super::leadership::Leader;
use super::witnesses::Witnesses;
use super::{Group, Role, send};
use crate::Body;

/// The pause after a failed transfer, as a multiple of the patience. It outlasts a gateway's back-off.
const PAUSE: u8 = 4;
/// How often the time that a successor gets to catch up can double.
const MOST_DOUBLINGS: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transfer {
    to: ReplicaId,
    told: bool,
    /// Whether the successor has said that it stands.
    stands: bool,
    /// Whether the group cannot do without it.
    is_needed: bool,
    timeouts_left: u8,
}

/// What a leader remembers of its transfers that came to nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FailedTransfers {
    last_successor: Option<ReplicaId>,
    pause_timeouts: u8,
    /// How many needed ones ended before the successor had caught up.
    doublings: u8,
}

impl FailedTransfers {
    /// The pause that follows a transfer to this successor.
    pub fn after(successor: ReplicaId, timeout: u8) -> Self {
        Self { last_successor: Some(successor), pause_timeouts: timeout.saturating_mul(PAUSE), doublings: 0 }
    }
}

impl Leader {
    /// Whether a transfer, or the pause after one, waits for a timeout.
    pub(super) fn is_timing_transfer(&self) -> bool {
        self.transfer.is_some() || self.failed_transfers.pause_timeouts > 0
    }

    /// The last slot that a successor must have. Entries for which this leader finds no witnesses have not left it, and are
    /// dropped when it steps down. The successor may hear the witnesses that it does not (C7).
    fn last_to_hand_over(&self) -> Index {
        if self.witnesses.as_ref().is_some_and(Witnesses::is_overdue) {
            self.last_witnessed()
        } else {
            self.last
        }
    }

    pub(super) fn awaits_successor(&self) -> bool {
        self.transfer.is_some_and(|transfer| transfer.stands)
    }

    /// Its request for a vote may have been lost.
    pub(super) fn doubt_successor_on(&mut self, node: NodeId) {
        self.transfer.iter_mut().for_each(|transfer| transfer.stands &= transfer.to.node != node);
    }

    /// Counts a timeout, and gives up on a transfer whose time is over.
    pub(super) fn age_transfer(&mut self, timeout: u8) {
        let failed = &mut self.failed_transfers;
        failed.pause_timeouts = failed.pause_timeouts.saturating_sub(1);
        let Some(transfer) = self.transfer.take() else { return };
        if let Some(timeouts_left) = transfer.timeouts_left.checked_sub(1) {
            self.transfer = Some(Transfer { timeouts_left, ..transfer });
            return;
        }
        *failed = FailedTransfers {
            doublings: MOST_DOUBLINGS.min(failed.doublings + u8::from(transfer.is_needed && !transfer.told)),
            ..FailedTransfers::after(transfer.to, timeout)
        };
        // It may have been mute since its last ack. It is no successor again until it has answered.
        if let Some(peer) = self.follower(transfer.to) {
            (peer.heard, peer.asked) = (false, false);
        }
    }
}

impl Group {
    /// Starts to hand the leadership to a voter, if this replica serves and that one is close behind. It does not
    /// while another waits for room: the successor may have released what that one lacks, and would have to resync it.
    pub fn transfer(&mut self, to: ReplicaId) {
        if !self.is_waiting_for_room_of_a_voter() {
            self.start_transfer(to, false);
        }
    }

    /// Starts a transfer that the group needs, to the first of these voters that is fit to lead. They take
    /// turns if transfers fail.
    pub(super) fn transfer_to_any(&mut self, successors: &[ReplicaId]) {
        let Role::Leader(leader) = &self.role else { return };
        let failed = successors.iter().position(|&id| Some(id) == leader.failed_transfers.last_successor);
        let (tried, untried) = successors.split_at(failed.map_or(0, |at| at + 1));
        untried.iter().chain(tried).for_each(|&to| self.start_transfer(to, true));
    }

    fn start_transfer(&mut self, to: ReplicaId, is_needed: bool) {
        if let Role::Leader(leader) = &mut self.role
            && leader.serving
            && !leader.is_timing_transfer()
            && leader.voters().any(|peer| {
                peer.id == to
                    && peer.heard
                    && peer.counts()
                    && !peer.is_short_of_room()
                    && peer.stored.reaches(leader.last, self.settings.window)
            })
        {
            // On busy disks the entries in flight take long. Only a needed transfer may hold writes up for that.
            let doublings = if is_needed { leader.failed_transfers.doublings } else { 0 };
            let timeouts_left = self.settings.timeout.saturating_mul(1 << doublings);
            leader.transfer = Some(Transfer { to, told: false, stands: false, is_needed, timeouts_left });
        }
    }

    /// Asks the leader to hand over to this replica.
    pub fn request_lead(&mut self) {
        if let Some(leader) = self.leader().filter(|&leader| leader != self.me) {
            self.send(leader, Body::TransferLeader);
        }
    }

    pub(super) fn advance_transfer(&mut self) {
        if let Role::Leader(leader) = &mut self.role
            && leader.transfer.is_some()
            && let last = leader.last_to_hand_over()
            && let Some(transfer) = leader.transfer.as_mut().filter(|transfer| !transfer.told)
            && self.log.applied.prefix() == last
            && leader.followers.iter().any(|peer| peer.id == transfer.to && peer.stored.prefix() == last)
        {
            transfer.told = true;
            self.told_successor = transfer.is_needed.then_some(transfer.to);
            transfer.timeouts_left = transfer.timeouts_left.min(self.settings.timeout);
            self.effects.push(send(self.term, transfer.to, Body::TimeoutNow));
        }
    }

    pub(super) fn on_take_over(&mut self, from: ReplicaId) {
        if self.hear_leader(from).is_some() {
            self.send(from, Body::TimeoutNowReply);
            self.campaign(crate::vouch::next_term(self.term));
        }
    }

    /// A leader that learnt of this one's term from any other message than its request could no longer vote in it.
    pub(super) fn awaits_successor(&self, id: ReplicaId) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.transfer.is_some_and(|it| it.stands && it.to == id))
    }

    pub(super) fn on_successor_standing(&mut self, from: ReplicaId) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(transfer) = leader.transfer.as_mut().filter(|it| it.told && it.to == from)
        {
            (transfer.stands, transfer.timeouts_left) = (true, 0);
        }
    }
}
