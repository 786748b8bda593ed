//! A manager's side of the owners' sessions. None outlives its memory, or a set-back of either side's machine.

use std::collections::{BTreeMap, VecDeque};

use super::{OwnerQuery, OwnerReply, SESSION_LAPSE, SessionToken};
use crate::set_back::{Cookie, Issuer, SetBack, Testimony};
use crate::{BootId, NodeId, Time, TimelineId, VolumeId};

/// A copy of a query may be overtaken by this many later queries, and still do no harm.
const RECALLED_QUERIES: usize = 16;

#[derive(Clone, Debug)]
struct Session {
    token: SessionToken,
    given_at: Time,
    machine: Option<BootId>,
    /// What was said with that token.
    is_continued: bool,
    /// Those of its last queries, the latest first.
    nonces: VecDeque<u64>,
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

    /// Takes a query of the volume's latest owner. Returns the parts of the reply that concern the session.
    pub fn answer(&mut self, now: Time, volume: VolumeId, query: &OwnerQuery) -> OwnerReply {
        // What an owner passes on ends no session but its own.
        let shows_restore = |it| self.shows_set_back(now, it) || self.is_news_of(query.machine, it);
        let is_sound = !query.testimonies.iter().any(shows_restore);
        let reply = OwnerReply { epoch: query.epoch, clock: Some(now), ..OwnerReply::default() };
        if let Some(session) = self.sessions.get_mut(&volume) {
            match session.nonces.iter().position(|&it| Some(it) == query.nonce) {
                Some(0) => {
                    session.is_continued &= is_sound;
                    return OwnerReply { token: session.token, is_continued: session.is_continued, ..reply };
                }
                // Nobody waits for this reply but a restored owner, and that gets no token that it could use.
                Some(_) => return reply,
                None => {}
            }
        }
        let last = self.sessions.remove(&volume);
        let is_continued = is_sound
            && last.as_ref().is_some_and(|last| {
                Some(last.token) == query.token
                    && (query.nonce.is_some() || now - last.given_at < SESSION_LAPSE)
            });
        let earlier = last.filter(|_| query.nonce.is_some()).into_iter().flat_map(|last| last.nonces);
        let nonces = query.nonce.into_iter().chain(earlier).take(RECALLED_QUERIES).collect();
        self.last_token.0 = self.last_token.0.wrapping_add(1);
        let token = self.last_token;
        self.sessions
            .insert(volume, Session { token, given_at: now, machine: query.machine, is_continued, nonces });
        OwnerReply { token, is_continued, ..reply }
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

    /// Whether that node holds a cookie of another life of this manager. Ask before its report is [heard](Self::hear).
    pub fn has_foreign_cookie(&self, now: Time, node: NodeId, testimonies: &[Testimony]) -> bool {
        let mut own = testimonies.iter().filter(|it| it.node == node);
        own.any(|it| {
            self.cookies.judge(now, node, it.manager) == Some(crate::set_back::Evidence::ForeignCookie)
        })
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
