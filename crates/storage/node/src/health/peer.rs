//! Whether a peer answers, and whether it can also do work.

use std::time::Duration;

use parvol_types::timing::{HANG_UP, HICCUP, HOLD_DOWN, IDLE_PING, STUCK};
use parvol_types::{NodeId, Time};
use parvol_wire::PathCheck;

use super::disk::{Hang, SuspectDisk};
use super::link::LinkEstimate;
use super::{Grade, HoldDown, SLOWER_BY};
use crate::Condition;
use crate::blocks::BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    /// Its disk has stalled. What is sent to it still arrives.
    Stalled,
    /// It is no longer stalled. Nothing that was sent to it meanwhile was dropped.
    Recovered,
    /// Any other change of its health, or a connection has broken.
    Disrupted,
}

/// All of it is as of the peer's last pong, but for its silence and this node's own path check.
#[derive(Default)]
pub(crate) struct PeerHealth {
    node: NodeId,
    grade: Grade,
    pub link: LinkEstimate,
    condition: Condition,
    /// When the pong came. A peer that was idle until now may have sent it before a slowness that both share began.
    condition_at: Time,
    has_answered: bool,
    /// This node's check of the path to the peer. [`Peers`](crate::peers::Peers) does its I/O.
    pub path_check: PathCheck,
    is_path_down: bool,
    hold_down: HoldDown,
    /// Whether a keep-alive on one of its connections has long gone unanswered.
    pub has_mute_connection: bool,
    /// A little after a queue to the peer was last seen to move. A socket on a slow link takes bytes in bursts, which
    /// may be much further apart than two pongs.
    draining_until: Time,
    is_draining: bool,
}

impl PeerHealth {
    pub fn new(node: NodeId) -> Self {
        Self { node, ..Self::default() }
    }

    /// What is assumed of a node that is not a peer.
    pub fn unknown() -> Self {
        Self { grade: Grade::Down, ..Self::default() }
    }

    pub fn grade(&self) -> Grade {
        self.grade
    }

    /// One that has lately been stuck counts as slow, so that a disk that hangs now and then does not stall its chunks
    /// each time.
    pub fn grade_as_successor(&self, now: Time) -> Grade {
        if self.hold_down.is_on(now) { self.grade.max(Grade::Slow) } else { self.grade }
    }

    pub fn is_up(&self) -> bool {
        self.grade <= Grade::Slow
    }

    /// Whether it answers pings although its disk, or the path to it, does not work.
    pub fn is_stalled(&self) -> bool {
        self.grade == Grade::Stuck
    }

    /// Whether it answers pings.
    pub fn is_reachable(&self) -> bool {
        self.grade != Grade::Down
    }

    /// Whether it has lately answered a ping of this run. It is assumed to be reachable from the start, and for the
    /// whole of a long `peer_timeout`.
    pub fn is_reached(&self, now: Time) -> bool {
        self.has_answered && self.is_reachable() && now < self.condition_at + IDLE_PING + HANG_UP
    }

    /// Whether its disk or the link to it is working through a queue. A busy disk is no excuse for what never reaches it.
    pub fn is_busy(&self) -> bool {
        self.condition.is_behind && !self.has_mute_connection || self.is_draining
    }

    /// Whether both ends find this link slow, and the peer has a much quicker one.
    pub(super) fn has_quicker_links(&self, least_delay: Duration, now: Time) -> bool {
        let delay = self.link.persistent_delay(now);
        delay >= least_delay
            && self.condition.quickest_link.is_some_and(|quickest| quickest <= delay / SLOWER_BY)
    }

    /// Whether a hang of this node's disk is not one that they share.
    pub(super) fn has_written_during(&self, hang: Hang, now: Time) -> bool {
        let Condition { disk_wait, writes, .. } = self.condition;
        // Its own writes may be of one block each, and say no more than this about a long one.
        let long_write = disk_wait.saturating_mul(hang.oldest_write_bytes.div_ceil(BLOCK_BYTES) as u32);
        (now - self.condition_at).max(long_write) <= hang.time / 2
            && writes.is_some_and(|writes| writes.latency.max(disk_wait) <= hang.time / SLOWER_BY)
    }

    pub(super) fn has_faster_disk(&self, own: SuspectDisk, now: Time) -> bool {
        let theirs = if own.mostly_reads { self.condition.reads } else { self.condition.writes };
        now - self.condition_at <= HICCUP && theirs.is_some_and(|theirs| own.speed.is_outdone_by(theirs))
    }

    /// Whether the last check of the path has failed, on either side.
    pub fn is_path_down(&self) -> bool {
        self.is_path_down
    }

    /// Whether this node's check of the path has just passed, and the peer has not said that its own failed.
    pub fn has_working_path(&self, now: Time) -> bool {
        self.path_check.has_passed(now) && !self.condition.has_failed_path_check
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
        (self.condition, self.condition_at, self.has_answered) = (condition, now, true);
        if has_moving_queue {
            self.draining_until = now + STUCK;
        }
        self.is_draining = now < self.draining_until;
        self.is_path_down = self.path_check.has_failed() || condition.has_failed_path_check;
        if self.path_check.has_failed() {
            self.path_check.request(now);
        }
        // A disk that is about as slow as this node's is no reason for an election: they may share the cause.
        let is_disk_stalled = condition.stalled_for.is_some_and(|wait| wait / 2 > own_wait);
        let grade = match condition.is_slow {
            _ if is_disk_stalled || self.is_path_down => Grade::Stuck,
            true => Grade::Slow,
            false => Grade::Good,
        };
        self.set_grade(grade, now)
    }

    /// A ping has gone unanswered, or its connection has closed.
    pub fn on_silence(&mut self, now: Time) -> Option<PeerChange> {
        self.set_grade(Grade::Down, now)
    }

    fn set_grade(&mut self, grade: Grade, now: Time) -> Option<PeerChange> {
        let before = Some(std::mem::replace(&mut self.grade, grade)).filter(|&before| before != grade)?;
        tracing::info!(peer = %self.node, health = ?grade, "a peer's health changed");
        if before == Grade::Stuck {
            self.hold_down.note_fault(HOLD_DOWN, now);
        }
        match before {
            Grade::Good | Grade::Slow if self.is_up() => None,
            Grade::Good | Grade::Slow if self.is_stalled() && !self.is_path_down => Some(PeerChange::Stalled),
            Grade::Stuck if self.is_up() => Some(PeerChange::Recovered),
            _ => Some(PeerChange::Disrupted),
        }
    }
}
