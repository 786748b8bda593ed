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
//! Once such a follower has caught up, [flow control](super::flow_control) keeps it in sync for as long as the flood lasts.
//!
//! A chunk must not depend on a follower that it has a majority without (C7). So the throttle is suspended within
//! [`GRACE`] if the follower stops or is very slow, and at once if it is down or full. The exception is a new replica of a
//! chunk that is short of one, once its passes have long failed to shrink: it need only do
//! [`LEAST_BYTES_PER_SECOND`], since it must catch up just once (C13).

use std::time::Duration;

use parvol_consensus::{Group, Links, Settings};
use parvol_types::limits::{MIB, REPAIR_PIECE_BYTES, REPLICAS, URGENT_WRITE_BYTES};
use parvol_types::request::Op;
use parvol_types::timing::{Backoff, GIVE_UP, MEMORY, OVERDUE, STUCK};
use parvol_types::{Index, Range, ReplicaId, Time, TrafficClass};
use parvol_wire::Payload;

use super::flow_control::{Backlog, Writes};
use crate::blocks::BLOCK_BYTES;
use crate::peers::Peers;

/// Writes are slowed after this many passes that were not a quarter smaller than the one before.
const SETBACKS_TO_THROTTLE: u32 = 2;
/// After this many of them in a row, the resync no longer counts as making progress.
const SETBACKS_TO_GIVE_UP: u32 = 8;
/// Once the throttle has been suspended this often, one more setback is enough. A slow follower's passes are long.
const SUSPENSIONS_TO_GIVE_UP: u32 = 3;
/// A needed follower's passes get this long to shrink, however few of them fit in that time.
const LAST_RESORT_AFTER: Duration = GIVE_UP.saturating_mul(2);
/// A follower is very slow if it stores less than this, or less than this fraction of what was being written.
const LEAST_BYTES_PER_SECOND: u64 = 2 * MIB;
const GREATEST_SHORTFALL: u64 = 8;
/// How far it may fall behind that rate.
const GRACE: Duration = OVERDUE;
const SUSPENSION: Backoff = Backoff::doubling(OVERDUE, 6);
/// The most that may be written at once after a quiet time.
const BURST_BYTES: i64 = 2 * MIB as i64;

/// One throttle for each follower that has lately been sent a resync, or been waited for.
#[derive(Default)]
pub(crate) struct WriteThrottle {
    followers: Vec<FollowerThrottle>,
    /// Whether a write waits for credit. Later ones then wait behind it, so that none starves.
    is_holding: bool,
    advanced_at: Time,
}

struct FollowerThrottle {
    to: ReplicaId,
    pass_bytes: u64,
    setbacks: u32,
    setbacks_in_a_row: u32,
    /// Whether it began as a learner, while fewer than [`REPLICAS`] voters were in sync.
    is_needed: bool,
    is_behind: bool,
    behind_since: Time,
    /// Whether it has caught up, and fallen out of the log again although it stayed up.
    has_relapsed: bool,
    /// Whether a write waits for its backlog.
    is_awaited: bool,
    /// When that was last so, or when it last made progress while it was behind.
    last_use: Time,
    /// The writes that the follower may yet get from the log.
    unstored: Writes,
    state: State,
    suspensions: u32,
}

enum State {
    /// It measures the rate of writes, and does not slow them before `until`.
    Off { since: Time, written_bytes: u64, until: Time },
    /// Progress moves `until` on, by the time that it would take at the least useful rate. `write_rate` is that of the
    /// writes before they were slowed.
    On { until: Time, write_rate: u64, limit: Limit },
}

enum Limit {
    /// While the follower is behind. A write that passes others is charged to both credits, and does not count as the last write.
    Credit { credit_bytes: i64, passing_bytes: i64, last_write: Time },
    /// Once it has caught up.
    Backlog(Backlog),
}

impl Limit {
    fn charge(&mut self, now: Time, index: Index, bytes: u64, is_urgent: bool) {
        match self {
            Self::Credit { credit_bytes, passing_bytes: passing_bytes @ 1.., .. } if is_urgent => {
                *credit_bytes -= bytes as i64;
                *passing_bytes -= bytes as i64;
            }
            Self::Credit { credit_bytes, last_write, .. } => {
                (*credit_bytes, *last_write) = ((*credit_bytes).max(0) - bytes as i64, now)
            }
            Self::Backlog(backlog) => backlog.push(index, bytes, is_urgent),
        }
    }
}

/// What a resync has to send for an operation. A trim is sent without data, but for its edges.
pub(super) fn cost_bytes(op: Op) -> u64 {
    match op {
        Op::Write(range) | Op::Prepare(_, range) | Op::Decide(_, range) => {
            (range.end().div_ceil(BLOCK_BYTES) - range.offset / BLOCK_BYTES) * BLOCK_BYTES
        }
        Op::Zero(_) | Op::PrepareZero(..) | Op::DecideZero(..) => BLOCK_BYTES,
        Op::Abort(_) | Op::Resolve(..) | Op::Cancel(_) | Op::Freeze(_) | Op::Rollback(_) | Op::Note(_) => 0,
        Op::FenceReaders => 0,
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
            is_behind: true,
            behind_since: now,
            has_relapsed: false,
            is_awaited: false,
            last_use: now,
            unstored: Writes::default(),
            state: State::Off { since: now, written_bytes: 0, until: now },
            suspensions: 0,
        }
    }

    fn note_progress(&mut self, now: Time, bytes: u64) {
        if self.is_behind {
            self.last_use = now;
        }
        let is_last_resort = self.is_last_resort(now);
        if let State::On { until, write_rate, limit } = &mut self.state {
            let share = if is_last_resort { 0 } else { *write_rate / GREATEST_SHORTFALL };
            let earned = Duration::from_secs_f64(bytes as f64 / share.max(LEAST_BYTES_PER_SECOND) as f64);
            *until = (*until + earned).min(now + GRACE);
            if let Limit::Credit { credit_bytes, passing_bytes, .. } = limit {
                *credit_bytes = (*credit_bytes + bytes as i64 / 2).min(BURST_BYTES);
                *passing_bytes = (*passing_bytes + bytes as i64 / 4).min(BURST_BYTES);
            }
        } else if self.is_behind
            && self.setbacks >= SETBACKS_TO_THROTTLE
            && let Some(write_rate) = self.unslowed_write_rate(now)
        {
            let limit =
                Limit::Credit { credit_bytes: BURST_BYTES, passing_bytes: BURST_BYTES, last_write: now };
            self.state = State::On { until: now + GRACE, write_rate, limit };
        }
    }

    /// The bytes written in a second since the throttle was turned off, if it may be turned on now.
    fn unslowed_write_rate(&self, now: Time) -> Option<u64> {
        let State::Off { since, written_bytes, until } = self.state else { return None };
        (until <= now).then(|| (written_bytes as f64 / (now - since).max(GRACE).as_secs_f64()) as u64)
    }

    fn is_outrun(&self) -> bool {
        let is_too_slow = !self.is_needed && self.suspensions >= SUSPENSIONS_TO_GIVE_UP;
        let most_setbacks = if is_too_slow { SETBACKS_TO_THROTTLE + 1 } else { SETBACKS_TO_GIVE_UP };
        self.is_behind && self.setbacks_in_a_row >= most_setbacks
    }

    fn is_last_resort(&self, now: Time) -> bool {
        let has_taken_long = self.suspensions > 0 && now - self.behind_since >= LAST_RESORT_AFTER;
        self.is_needed && self.is_behind && (self.setbacks >= SETBACKS_TO_GIVE_UP || has_taken_long)
    }

    fn suspend_if_due(&mut self, is_failing: bool, now: Time) {
        if let State::On { until, .. } = self.state
            && (until <= now || is_failing)
        {
            self.state =
                State::Off { since: now, written_bytes: 0, until: now + SUSPENSION.after(self.suspensions) };
            self.suspensions += 1;
        }
    }

    /// However large the last write was, the next waits no longer than [`STUCK`].
    fn holds_back(&self, now: Time) -> bool {
        matches!(self.state, State::On { until, limit: Limit::Credit { credit_bytes: ..0, last_write, .. }, .. }
            if now < until.min(last_write + STUCK))
    }

    /// Only its suspensions still count against it.
    fn note_relapse(&mut self, now: Time) {
        let until = if let State::Off { until, .. } = self.state { until } else { now };
        let state = State::Off { since: now, written_bytes: 0, until };
        *self = Self { has_relapsed: true, state, suspensions: self.suspensions, ..Self::new(self.to, now) };
    }

    fn backlog(&mut self) -> Option<&mut Backlog> {
        if let State::On { limit: Limit::Backlog(backlog), .. } = &mut self.state {
            Some(backlog)
        } else {
            None
        }
    }

    /// It is taken to be slower than the writes if they had to be slowed for it, or if it had caught up before.
    fn note_caught_up(&mut self, now: Time, settings: &Settings) {
        let write_rate = match self.state {
            State::On { write_rate, .. } => Some(write_rate),
            State::Off { .. } => self.unslowed_write_rate(now).filter(|_| self.has_relapsed),
        };
        if let Some(write_rate) = write_rate {
            tracing::info!(follower = %self.to, "a follower is slower than the writes, so they go at its rate");
            let limit = Limit::Backlog(Backlog::new(settings));
            self.state = State::On { until: now + GRACE, write_rate, limit };
        }
        (self.is_behind, self.last_use) = (false, now);
    }
}

impl WriteThrottle {
    /// A pass begins to send this much. One that resumes another need only be smaller than that was.
    pub(super) fn note_pass(&mut self, now: Time, to: ReplicaId, bytes: u64, is_resumed: bool) {
        if self.of(to).is_none() {
            self.followers.push(FollowerThrottle::new(to, now));
        }
        let throttle = self.of(to).expect("it was just made");
        if !throttle.is_behind {
            throttle.note_relapse(now);
        }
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
            throttle.unstored.take_through(index);
        }
    }

    /// A well-formed command has got a slot.
    pub(super) fn note_admitted(&mut self, now: Time, index: Index, op: Op, payload: &Payload) {
        let bytes = cost_bytes(op);
        for throttle in self.followers.iter_mut().filter(|_| bytes > 0) {
            throttle.unstored.push(index, bytes);
            match &mut throttle.state {
                State::Off { written_bytes, .. } => *written_bytes += bytes,
                State::On { limit, .. } => limit.charge(now, index, bytes, is_urgent(payload)),
            }
        }
    }

    /// Whether a command must wait.
    pub fn hold_back(&mut self, now: Time, op: Op, payload: &Payload) -> bool {
        if self.followers.is_empty()
            || matches!(
                op,
                Op::Abort(_)
                    | Op::Resolve(..)
                    | Op::Cancel(_)
                    | Op::Freeze(_)
                    | Op::Rollback(_)
                    | Op::Note(_)
                    | Op::FenceReaders
            )
        {
            return false;
        }
        for throttle in &mut self.followers {
            if throttle.backlog().is_some_and(|backlog| backlog.holds_back(now, is_urgent(payload))) {
                (throttle.is_awaited, throttle.last_use) = (true, now);
                return true;
            }
        }
        let is_used_up = |throttle: &FollowerThrottle| {
            matches!(throttle.state, State::On { limit: Limit::Credit { passing_bytes: ..=0, .. }, .. })
        };
        if is_urgent(payload) && !self.followers.iter().any(is_used_up) {
            return false;
        }
        self.is_holding |= self.followers.iter().any(|throttle| throttle.holds_back(now));
        self.is_holding
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding || self.followers.iter().any(|it| it.is_awaited)
    }

    /// Whether a follower has been sent a resync, and has not caught up since.
    pub(super) fn is_behind(&self, to: ReplicaId) -> bool {
        self.followers.iter().any(|it| it.to == to && it.is_behind)
    }

    /// Whether a follower is so slow that its resync will not end under this load.
    pub(super) fn is_outrun(&self, to: ReplicaId) -> bool {
        self.followers.iter().any(|it| it.to == to && it.is_outrun())
    }

    /// Counts what followers have stored from the log, and notes which have caught up.
    pub(super) fn advance(
        &mut self,
        peers: &Peers,
        group: &mut Group,
        is_resyncing: impl Fn(ReplicaId) -> bool,
        now: Time,
    ) {
        self.is_holding = false;
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        self.followers.retain_mut(|throttle| {
            let Some(stored) = group.stored_by(throttle.to) else { return false };
            let was_awaited = std::mem::take(&mut throttle.is_awaited);
            if let State::On { until, limit: Limit::Backlog(backlog), .. } = &mut throttle.state {
                backlog.advance(stored, group.applied());
                // A follower that holds nothing up may store as little as it likes.
                if !was_awaited {
                    *until = (*until + elapsed).min(now + GRACE);
                }
            }
            let is_failing = !peers.table.is_up(throttle.to.node) || peers.table.is_full(throttle.to.node);
            throttle.suspend_if_due(is_failing, now);
            let bytes = throttle.unstored.take_through(stored);
            if bytes > 0 {
                throttle.note_progress(now, bytes);
            }
            throttle.unstored.take_through(Index(group.held_slots().start.0 - 1));
            // A learner is promoted only once it is close to the end of the log, which a deep queue keeps far ahead.
            let is_learner = !group.latest_members().has_voter(throttle.to);
            let goal =
                if is_learner { Index(group.held_slots().end.0 - 1) } else { group.applied().prefix() };
            if throttle.is_behind && !is_resyncing(throttle.to) && stored >= goal {
                throttle.note_caught_up(now, group.settings());
            }
            let is_kept = (throttle.is_behind || !is_failing) && now - throttle.last_use < MEMORY;
            group.set_paced(throttle.to, is_kept && throttle.backlog().is_some());
            is_kept
        });
    }

    fn of(&mut self, to: ReplicaId) -> Option<&mut FollowerThrottle> {
        self.followers.iter_mut().find(|throttle| throttle.to == to)
    }
}
