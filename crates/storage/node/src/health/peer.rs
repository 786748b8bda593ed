//! Whether a peer answers, and whether it can also do work.

use std::time::Duration;

use parvol_types::{NodeId, Time};
use parvol_wire::PathCheck;

use crate::{Condition, DiskLoad};

/// How long a peer that was stalled must be up before it is handed a leadership. It doubles with each
/// relapse, so that a disk that hangs now and then does not stall its chunks each time.
const FIRST_PROBATION: Duration = Duration::from_secs(2);
const LONGEST_PROBATION: Duration = Duration::from_secs(32);
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);
/// The same wait for a peer that has declined to lead.
const DECLINED_PROBATION: Duration = Duration::from_secs(10);
/// A socket on a slow link takes bytes in bursts, which may be much further apart than two pongs.
const DRAINING_LINGERS: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum PeerState {
    /// A new peer is believed to be up, so that nothing waits for a first ping.
    #[default]
    Up,
    /// It answers pings, but its disk is stuck or a check of the path has failed.
    Stalled,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    /// It is no longer stalled. Nothing that was sent to it meanwhile was dropped.
    Recovered,
    /// Any other change of its health, or a connection has broken.
    Disrupted,
}

/// All of it is as of the peer's last pong, but for its silence and this node's own path check.
#[derive(Default)]
pub(crate) struct PeerHealth {
    node: NodeId,
    state: PeerState,
    condition: Condition,
    /// This node's check of the path to the peer. [`Peers`](crate::peers::Peers) does its I/O.
    pub path_check: PathCheck,
    is_path_down: bool,
    probation_length: Duration,
    probation_ends: Time,
    /// A little after a queue to the peer was last seen to move.
    draining_until: Time,
    is_draining: bool,
}

impl PeerHealth {
    pub fn new(node: NodeId) -> Self {
        Self { node, ..Self::default() }
    }

    /// What is assumed of a node that is not a peer.
    pub fn unknown() -> Self {
        Self { state: PeerState::Silent, ..Self::default() }
    }

    pub fn is_up(&self) -> bool {
        self.state == PeerState::Up
    }

    /// Whether it answers pings although its disk, or the path to it, does not work.
    pub fn is_stalled(&self) -> bool {
        self.state == PeerState::Stalled
    }

    /// Whether it answers pings.
    pub fn is_reachable(&self) -> bool {
        self.state != PeerState::Silent
    }

    /// Whether its disk or the link to it is working through a queue.
    pub fn is_busy(&self) -> bool {
        self.condition.is_behind || self.is_draining
    }

    pub fn disk_load(&self) -> DiskLoad {
        self.condition.load
    }

    /// Whether the last check of the path has failed, on either side.
    pub fn is_path_down(&self) -> bool {
        self.is_path_down
    }

    /// Whether it must not yet be handed a leadership.
    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.probation_ends
    }

    /// `own_wait` is how long this node's disk keeps it waiting, and `has_moving_queue` says that a connection
    /// to the peer is backed up but has got further since the last pong.
    pub fn on_pong(
        &mut self,
        condition: Condition,
        has_moving_queue: bool,
        own_wait: Duration,
        now: Time,
    ) -> Option<PeerChange> {
        self.condition = condition;
        if has_moving_queue {
            self.draining_until = now + DRAINING_LINGERS;
        }
        self.is_draining = now < self.draining_until;
        if condition.declines_lead {
            self.probation_ends = self.probation_ends.max(now + DECLINED_PROBATION);
        }
        self.is_path_down = self.path_check.has_failed() || condition.has_failed_path_check;
        if self.path_check.has_failed() {
            self.path_check.request(now);
        }
        // A disk that is about as slow as this node's is no reason for an election: they may share the cause.
        let is_disk_stalled = condition.stalled_for.is_some_and(|wait| wait / 2 > own_wait);
        self.set_state(
            if is_disk_stalled || self.is_path_down { PeerState::Stalled } else { PeerState::Up },
            now,
        )
    }

    /// A ping has gone unanswered, or its connection has closed.
    pub fn on_silence(&mut self, now: Time) -> Option<PeerChange> {
        self.set_state(PeerState::Silent, now)
    }

    fn set_state(&mut self, state: PeerState, now: Time) -> Option<PeerChange> {
        let before = Some(std::mem::replace(&mut self.state, state)).filter(|&before| before != state)?;
        tracing::info!(peer = %self.node, health = ?state, "a peer's health changed");
        if before != PeerState::Stalled {
            return Some(PeerChange::Disrupted);
        }
        let is_relapse = now - self.probation_ends < RELAPSE_WITHIN;
        let doubled = if is_relapse { self.probation_length * 2 } else { Duration::ZERO };
        self.probation_length = doubled.clamp(FIRST_PROBATION, LONGEST_PROBATION);
        self.probation_ends = now + self.probation_length;
        Some(if self.is_up() { PeerChange::Recovered } else { PeerChange::Disrupted })
    }
}
