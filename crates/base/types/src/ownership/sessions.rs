//! A manager's side of the owners' sessions. None outlives its memory, or a set-back of either side's machine.

use std::collections::BTreeMap;

use super::{OwnerQuery, SESSION_LAPSE, SessionToken};
use crate::set_back::{Cookie, Issuer, SetBack, Testimony};
use crate::{BootId, NodeId, Time, TimelineId, VolumeId};

#[derive(Clone, Copy, Debug)]
struct Session {
    token: SessionToken,
    given_at: Time,
    machine: Option<BootId>,
}

/// All that one tenure of a manager keeps of them.
#[derive(Clone, Debug, Default)]
pub struct Sessions {
    machine: Option<BootId>,
    sessions: BTreeMap<VolumeId, Session>,
    last_token: SessionToken,
    cookies: Issuer,
    /// The last that each node has reported.
    set_backs: BTreeMap<NodeId, SetBack>,
}

impl Sessions {
    /// The timeline is random, so no other manager gives out the same tokens and cookies.
    pub fn new(timeline: TimelineId, machine: Option<BootId>, now: Time) -> Self {
        let (last_token, cookies) = (SessionToken(timeline.0), Issuer::new(timeline.0, now));
        Self { machine, last_token, cookies, ..Self::default() }
    }

    /// Takes a query of the volume's latest owner. Returns the next token, and whether the session is unbroken.
    pub fn answer(&mut self, now: Time, volume: VolumeId, query: &OwnerQuery) -> (SessionToken, bool) {
        self.last_token.0 = self.last_token.0.wrapping_add(1);
        let next = Session { token: self.last_token, given_at: now, machine: query.machine };
        let last = self.sessions.insert(volume, next);
        // What an owner passes on ends no session but its own.
        let is_set_back = |it| self.shows_set_back(now, it) || self.is_news_of(query.machine, it);
        let is_continued = last
            .is_some_and(|last| Some(last.token) == query.token && now - last.given_at < SESSION_LAPSE)
            && !query.testimonies.iter().any(is_set_back);
        (next.token, is_continued)
    }

    /// Takes the testimonies in a node's report. Returns whether they show that this manager has been set back.
    #[must_use]
    pub fn hear(&mut self, now: Time, node: NodeId, testimonies: &[Testimony]) -> bool {
        let is_set_back = testimonies.iter().any(|it| self.shows_set_back(now, it));
        if is_set_back {
            self.sessions.clear();
        }
        if let Some(own) = testimonies.iter().find(|it| it.node == node) {
            self.cookies.note(node, own.manager);
            if let Some(set_back) = own.set_back
                && self.set_backs.insert(node, set_back) != Some(set_back)
            {
                self.sessions.retain(|_, session| session.machine != Some(set_back.machine));
            }
        }
        is_set_back
    }

    /// The cookie for the reply to that report.
    pub fn cookie(&mut self, now: Time, node: NodeId) -> Option<Cookie> {
        // No two lives get a report in the same nanosecond.
        self.cookies.offer(now, node, || 0)
    }

    /// The volume is gone.
    pub fn forget(&mut self, volume: VolumeId) {
        self.sessions.remove(&volume);
    }

    fn shows_set_back(&self, now: Time, testimony: &Testimony) -> bool {
        self.cookies.judge(now, testimony.node, testimony.manager).is_some()
            || self.is_news_of(self.machine, testimony)
    }

    fn is_news_of(&self, machine: Option<BootId>, testimony: &Testimony) -> bool {
        testimony
            .set_back
            .is_some_and(|it| Some(it.machine) == machine && self.set_backs.get(&testimony.node) != Some(&it))
    }
}
