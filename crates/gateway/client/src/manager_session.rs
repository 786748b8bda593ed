//! The owner's side of its session with the manager: when to ask, and whether the session is unbroken.
//!
//! [`parvol_types::ownership`] describes the exchange.

use std::time::Duration;

use parvol_types::ownership::{OwnerQuery, OwnerReply, SESSION_LAPSE, SessionToken};
use parvol_types::resumes::ResumeWatch;
use parvol_types::set_back::has_lost_time;
use parvol_types::timing::HANG_UP;
use parvol_types::{BootId, Epoch, Time};

#[cfg(test)]
mod tests;

/// The tokens show a restore of one side once a query has passed since its snapshot.
const QUERY_EVERY: Duration = Duration::from_secs(1);
/// The pause after a query that failed, or whose reply named another owner.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// How a reply leaves the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Continuity {
    /// The call failed. The next reply will tell.
    Unknown,
    /// The manager names another owner.
    Ended,
    Begun,
    Continued,
}

/// A query that was answered. The manager read its clock between the owner's two readings.
#[derive(Clone, Copy, Debug)]
struct Exchange {
    asked_at: Time,
    answered_at: Time,
    managers_clock: Option<Time>,
}

impl Exchange {
    /// The time until a later exchange, by the manager's clock.
    fn managers_time_to(self, later: Self) -> Option<Duration> {
        Some(later.managers_clock? - self.managers_clock?)
    }

    /// Whether neither clock has fallen behind the other until then.
    fn clocks_agree_until(self, later: Self) -> bool {
        let (least, most) = (later.asked_at - self.answered_at, later.answered_at - self.asked_at);
        self.managers_time_to(later).is_some_and(|it| !has_lost_time(it, least) && !has_lost_time(most, it))
    }
}

#[derive(Clone, Copy, Debug)]
struct Session {
    token: SessionToken,
    first: Exchange,
    last: Exchange,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ManagerSession {
    pub machine: Option<BootId>,
    pub resumes: ResumeWatch,
    /// Whether those show every resume, so that a pause hides none.
    pub has_waiver: bool,
    epoch: Epoch,
    session: Option<Session>,
    /// That of all queries since the last reply.
    nonce: Option<u64>,
    has_failed: bool,
    /// When the unanswered query was made.
    asked_at: Option<Time>,
    routine_at: Time,
    urgent_at: Time,
    ran_at: Time,
    /// When this process last went on after a long pause, which may have been a restore that set its clock right.
    resumed_at: Time,
}

impl ManagerSession {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// When the next query is due. `None` while one is unanswered.
    pub fn deadline(&self, wants_confirmation: bool) -> Option<Time> {
        self.asked_at.is_none().then_some(if wants_confirmation { self.urgent_at } else { self.routine_at })
    }

    /// Whether the last query that has ended got no reply.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn note_running(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.ran_at, now) >= HANG_UP {
            self.resumed_at = now;
        }
    }

    /// Returns whether the machine has signalled a resume since the last call. The next reply then begins another session.
    pub fn end_if_resumed(&mut self) -> bool {
        let has_resumed = self.resumes.take();
        self.session.take_if(|_| has_resumed);
        has_resumed
    }

    /// `nonce` must differ between the lives of a restored process.
    pub fn query(&mut self, now: Time, nonce: u64, wants_confirmation: bool) -> OwnerQuery {
        self.asked_at = Some(now);
        let (epoch, machine, token) = (self.epoch, self.machine, self.session.map(|it| it.token));
        let nonce = Some(*self.nonce.get_or_insert(nonce));
        OwnerQuery { epoch, machine, token, nonce, wants_confirmation, ..OwnerQuery::default() }
    }

    pub fn answered(&mut self, now: Time, reply: Option<&OwnerReply>) -> Continuity {
        self.note_running(now);
        let asked_at = self.asked_at.take().expect("a reply follows a query");
        (self.urgent_at, self.routine_at) = (now + RETRY_AFTER, now + RETRY_AFTER);
        self.has_failed = reply.is_none();
        let Some(reply) = reply else { return Continuity::Unknown };
        let before = self.session.take();
        self.nonce = None;
        if reply.epoch != self.epoch {
            return Continuity::Ended;
        }
        (self.urgent_at, self.routine_at) = (now, asked_at + QUERY_EVERY);
        let last = Exchange { asked_at, answered_at: now, managers_clock: reply.clock };
        let continued = before.filter(|&before| reply.is_continued && self.hides_no_restore(before, last));
        self.session =
            Some(Session { token: reply.token, first: continued.map_or(last, |it| it.first), last });
        if continued.is_some() { Continuity::Continued } else { Continuity::Begun }
    }

    /// No token shows a restore between two exchanges. It sets a clock back, or else looks like a pause. Clocks that
    /// have not kept the same pace so far could hide that.
    fn hides_no_restore(&self, Session { first, last, .. }: Session, next: Exchange) -> bool {
        // A manager that gives no clock applies the lapse itself. One that does must not have gone back in time.
        if next.managers_clock.is_some_and(|clock| last.managers_clock.is_none_or(|before| clock < before)) {
            return false;
        }
        let gap = (next.answered_at - last.asked_at).max(last.managers_time_to(next).unwrap_or_default());
        gap < SESSION_LAPSE
            || (self.has_waiver || self.resumed_at <= last.asked_at)
                && first.clocks_agree_until(last)
                && last.clocks_agree_until(next)
    }
}
