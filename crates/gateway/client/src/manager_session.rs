//! The owner's side of its session with the manager: when to ask, and whether the session is unbroken.
//!
//! [`parvol_types::ownership`] describes the exchange.

use std::time::Duration;

use parvol_types::ownership::{OwnerQuery, OwnerReply, SESSION_LAPSE, SessionToken};
use parvol_types::{BootId, Epoch, Time};

/// The tokens show a restore of one side once a query has passed since its snapshot.
const QUERY_EVERY: Duration = Duration::from_secs(1);
/// The pause after a query that failed, or whose reply named another owner.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// How a reply leaves the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Continuity {
    /// The call failed, or the manager names another owner.
    Ended,
    Begun,
    Continued,
}

#[derive(Debug)]
pub(crate) struct ManagerSession {
    pub machine: Option<BootId>,
    epoch: Epoch,
    /// The last reply's token, and when its query was made. Showing a token uses it up.
    token: Option<(SessionToken, Time)>,
    /// When the unanswered query was made.
    asked_at: Option<Time>,
    routine_at: Time,
    urgent_at: Time,
}

impl ManagerSession {
    pub fn new(epoch: Epoch) -> Self {
        let (routine_at, urgent_at) = Default::default();
        Self { machine: None, epoch, token: None, asked_at: None, routine_at, urgent_at }
    }

    /// When the next query is due. `None` while one is unanswered.
    pub fn deadline(&self, wants_confirmation: bool) -> Option<Time> {
        self.asked_at.is_none().then_some(if wants_confirmation { self.urgent_at } else { self.routine_at })
    }

    pub fn query(&mut self, now: Time, wants_confirmation: bool) -> OwnerQuery {
        self.asked_at = Some(now);
        let (epoch, machine, token) = (self.epoch, self.machine, self.token.map(|(token, _)| token));
        OwnerQuery { epoch, machine, token, wants_confirmation, ..OwnerQuery::default() }
    }

    pub fn answered(&mut self, now: Time, reply: Option<&OwnerReply>) -> Continuity {
        let asked_at = self.asked_at.take().expect("a reply follows a query");
        let shown = self.token.take();
        let Some(reply) = reply.filter(|reply| reply.epoch == self.epoch) else {
            (self.urgent_at, self.routine_at) = (now + RETRY_AFTER, now + RETRY_AFTER);
            return Continuity::Ended;
        };
        (self.urgent_at, self.routine_at) = (now, asked_at + QUERY_EVERY);
        self.token = Some((reply.token, asked_at));
        if reply.is_continued && shown.is_some_and(|(_, since)| now - since < SESSION_LAPSE) {
            Continuity::Continued
        } else {
            Continuity::Begun
        }
    }
}
