//! Slows a chunk's writes while a follower cannot catch up with them.
//!
//! Each pass of a resync sends what was written during the one before. Once passes have failed to shrink, the leader
//! admits writes at half the rate at which the follower stores pieces, and afterwards entries, until it has caught up.
//! So each pass is at most half of the last. A write that must wait is parked before it has a slot, as if it had
//! arrived later, so order is not affected. Reads and fences never wait here.
//!
//! A database's log must not wait behind a flood. So urgent writes and trims pass those that wait, as long as they
//! take no more than half of what is admitted.
//!
//! A chunk must not depend on a follower that it has a majority without (C7). So the throttle is suspended within
//! [`GRACE`] if the follower stops or is very slow, and at once if it is down or full. The exception is a new replica of a
//! chunk that is short of one, once it has been reported as stuck and is still there: it need only do
//! [`LEAST_BYTES_PER_SECOND`], since it must catch up just once (C13).

use std::collections::VecDeque;
use std::time::Duration;

use parvol_consensus::{Group, Links};
use parvol_types::limits::{MIB, REPAIR_PIECE_BYTES, REPLICAS, URGENT_WRITE_BYTES};
use parvol_types::request::Op;
use parvol_types::timing::{Backoff, MEMORY, OVERDUE, STUCK};
use parvol_types::{Index, Range, ReplicaId, Time, TrafficClass};
use parvol_wire::Payload;

use crate::blocks::BLOCK_BYTES;
use crate::peers::Peers;

/// Writes are slowed after this many passes that were not a quarter smaller than the one before.
const SETBACKS_TO_THROTTLE: u32 = 2;
/// After this many of them in a row, the resync no longer counts as making progress.
const SETBACKS_TO_GIVE_UP: u32 = 8;
/// A follower is very slow if it stores less than this, or less than this fraction of what was being written.
const LEAST_BYTES_PER_SECOND: u64 = 2 * MIB;
const GREATEST_SHORTFALL: u64 = 8;
/// How far it may fall behind that rate.
const GRACE: Duration = OVERDUE;
const SUSPENSION: Backoff = Backoff::doubling(OVERDUE, 6);
/// The most that may be written at once after a quiet time.
const BURST_BYTES: i64 = 2 * MIB as i64;

/// One throttle for each follower that has been sent a resync, and has not caught up since.
#[derive(Default)]
pub(crate) struct WriteThrottle {
    followers: Vec<FollowerThrottle>,
    /// Whether a write waits. Later ones then wait behind it, so that none starves.
    is_holding: bool,
}

struct FollowerThrottle {
    to: ReplicaId,
    pass_bytes: u64,
    setbacks: u32,
    setbacks_in_a_row: u32,
    /// Whether it began as a learner, while fewer than [`REPLICAS`] voters were in sync.
    is_needed: bool,
    last_progress: Time,
    /// The slot and cost of each write that the follower may yet get from the log.
    unstored: VecDeque<(Index, u64)>,
    state: State,
    suspensions: u32,
}

enum State {
    /// It measures the rate of writes, and does not slow them before `until`.
    Off { since: Time, written_bytes: u64, until: Time },
    /// Progress moves `until` on, by the time that it would take at `least_bytes_per_second`.
    /// A write that passes others is charged to both credits, and does not count as the last write.
    On { until: Time, least_bytes_per_second: u64, credit_bytes: i64, passing_bytes: i64, last_write: Time },
}

/// What a resync has to send for an operation. A trim is sent without data, but for its edges.
pub(super) fn cost_bytes(op: Op) -> u64 {
    match op {
        Op::Write(range) | Op::Prepare(_, range) | Op::Decide(_, range) => {
            (range.end().div_ceil(BLOCK_BYTES) - range.offset / BLOCK_BYTES) * BLOCK_BYTES
        }
        Op::Zero(_) => BLOCK_BYTES,
        Op::Abort(_) | Op::Resolve(..) | Op::Cancel(_) | Op::Freeze(_) => 0,
    }
}

fn is_urgent(payload: &Payload) -> bool {
    payload.is_empty()
        || payload.class() == TrafficClass::Urgent && payload.len() as u64 <= URGENT_WRITE_BYTES
}

impl FollowerThrottle {
    fn new(to: ReplicaId, now: Time) -> Self {
        Self {
            to,
            pass_bytes: u64::MAX,
            setbacks: 0,
            setbacks_in_a_row: 0,
            is_needed: false,
            last_progress: now,
            unstored: VecDeque::new(),
            state: State::Off { since: now, written_bytes: 0, until: now },
            suspensions: 0,
        }
    }

    fn note_progress(&mut self, now: Time, bytes: u64) {
        self.last_progress = now;
        match &mut self.state {
            State::On { until, least_bytes_per_second, credit_bytes, passing_bytes, .. } => {
                let earned = Duration::from_secs_f64(bytes as f64 / *least_bytes_per_second as f64);
                *until = (*until + earned).min(now + GRACE);
                *credit_bytes = (*credit_bytes + bytes as i64 / 2).min(BURST_BYTES);
                *passing_bytes = (*passing_bytes + bytes as i64 / 4).min(BURST_BYTES);
            }
            &mut State::Off { since, written_bytes, until } => {
                if self.setbacks >= SETBACKS_TO_THROTTLE && until <= now {
                    let rate = (written_bytes as f64 / (now - since).max(GRACE).as_secs_f64()) as u64;
                    let is_last_resort = self.is_needed && self.setbacks >= SETBACKS_TO_GIVE_UP;
                    let share = if is_last_resort { 0 } else { rate / GREATEST_SHORTFALL };
                    self.state = State::On {
                        until: now + GRACE,
                        least_bytes_per_second: share.max(LEAST_BYTES_PER_SECOND),
                        credit_bytes: BURST_BYTES,
                        passing_bytes: BURST_BYTES,
                        last_write: now,
                    };
                }
            }
        }
    }

    fn suspend_if_due(&mut self, peers: &Peers, now: Time) {
        let node = self.to.node;
        if let State::On { until, .. } = self.state
            && (until <= now || !peers.table.is_up(node) || peers.table.is_full(node))
        {
            self.state =
                State::Off { since: now, written_bytes: 0, until: now + SUSPENSION.after(self.suspensions) };
            self.suspensions += 1;
        }
    }

    /// However large the last write was, the next waits no longer than [`STUCK`].
    fn holds_back(&self, now: Time) -> bool {
        matches!(self.state, State::On { until, credit_bytes: ..0, last_write, .. }
            if now < until.min(last_write + STUCK))
    }

    /// Forgets the writes through a slot, and returns their cost.
    fn take_through(&mut self, index: Index) -> u64 {
        let count = self.unstored.partition_point(|&(slot, _)| slot <= index);
        self.unstored.drain(..count).map(|(_, bytes)| bytes).sum()
    }
}

impl WriteThrottle {
    /// A pass begins to send this much. One that resumes another need only be smaller than that was.
    pub(super) fn note_pass(&mut self, now: Time, to: ReplicaId, bytes: u64, is_resumed: bool) {
        if self.of(to).is_none() {
            self.followers.push(FollowerThrottle::new(to, now));
        }
        let throttle = self.of(to).expect("it was just made");
        let before = std::mem::replace(&mut throttle.pass_bytes, bytes);
        let is_setback = if is_resumed { bytes >= before } else { bytes > before - before / 4 };
        throttle.setbacks += u32::from(is_setback);
        if !is_resumed {
            throttle.setbacks_in_a_row = if is_setback { throttle.setbacks_in_a_row + 1 } else { 0 };
        }
    }

    /// The follower has stored a piece.
    pub(super) fn note_piece(&mut self, now: Time, to: ReplicaId, range: Range) {
        if let Some(throttle) = self.of(to).filter(|_| range.len > 0) {
            throttle.note_progress(now, range.len.min(REPAIR_PIECE_BYTES));
        }
    }

    /// A pass has its checkpoint at this slot, so the writes through it will be counted as pieces.
    pub(super) fn note_checkpoint(&mut self, to: ReplicaId, index: Index, group: &Group, links: &impl Links) {
        if let Some(throttle) = self.of(to) {
            throttle.is_needed |=
                group.report(links).is_some_and(|it| !it.voters.contains(&to) && it.in_sync.len() < REPLICAS);
            throttle.take_through(index);
        }
    }

    /// A well-formed command has got a slot.
    pub(super) fn note_admitted(&mut self, now: Time, index: Index, op: Op, payload: &Payload) {
        let bytes = cost_bytes(op);
        for throttle in self.followers.iter_mut().filter(|_| bytes > 0) {
            assert!(
                throttle.unstored.back().is_none_or(|&(last, _)| last < index),
                "slots are given in order"
            );
            throttle.unstored.push_back((index, bytes));
            match &mut throttle.state {
                State::Off { written_bytes, .. } => *written_bytes += bytes,
                State::On { credit_bytes, passing_bytes: passing_bytes @ 1.., .. } if is_urgent(payload) => {
                    *credit_bytes -= bytes as i64;
                    *passing_bytes -= bytes as i64;
                }
                State::On { credit_bytes, last_write, .. } => {
                    (*credit_bytes, *last_write) = ((*credit_bytes).max(0) - bytes as i64, now)
                }
            }
        }
    }

    /// Whether a command must wait.
    pub fn hold_back(&mut self, now: Time, op: Op, payload: &Payload) -> bool {
        if self.followers.is_empty()
            || matches!(op, Op::Abort(_) | Op::Resolve(..) | Op::Cancel(_) | Op::Freeze(_))
        {
            return false;
        }
        let is_used_up =
            |throttle: &FollowerThrottle| matches!(throttle.state, State::On { passing_bytes: ..=0, .. });
        if is_urgent(payload) && !self.followers.iter().any(is_used_up) {
            return false;
        }
        self.is_holding |= self.followers.iter().any(|throttle| throttle.holds_back(now));
        self.is_holding
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Whether a follower has been sent a resync, and has not caught up since.
    pub(super) fn is_behind(&self, to: ReplicaId) -> bool {
        self.followers.iter().any(|it| it.to == to)
    }

    /// Whether a follower is so slow that its resync will not end under this load.
    pub(super) fn is_outrun(&self, to: ReplicaId) -> bool {
        self.followers.iter().any(|it| it.to == to && it.setbacks_in_a_row >= SETBACKS_TO_GIVE_UP)
    }

    /// Counts what followers have stored from the log, and forgets those that have caught up.
    pub(super) fn advance(
        &mut self,
        peers: &Peers,
        group: &Group,
        is_resyncing: impl Fn(ReplicaId) -> bool,
        now: Time,
    ) {
        self.is_holding = false;
        self.followers.retain_mut(|throttle| {
            let Some(stored) = group.stored_by(throttle.to) else { return false };
            throttle.suspend_if_due(peers, now);
            let bytes = throttle.take_through(stored);
            if bytes > 0 {
                throttle.note_progress(now, bytes);
            }
            throttle.take_through(Index(group.held_slots().start.0 - 1));
            // A learner is promoted only once it is close to the end of the log, which a deep queue keeps far ahead.
            let is_learner = !group.latest_members().has_voter(throttle.to);
            let goal =
                if is_learner { Index(group.held_slots().end.0 - 1) } else { group.applied().prefix() };
            (is_resyncing(throttle.to) || stored < goal) && now - throttle.last_progress < MEMORY
        });
    }

    fn of(&mut self, to: ReplicaId) -> Option<&mut FollowerThrottle> {
        self.followers.iter_mut().find(|throttle| throttle.to == to)
    }
}
