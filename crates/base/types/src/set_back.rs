//! Evidence that a machine has been set back with its memory, which no partition, crash or restart can give (C8).
//!
//! A process gives each node that it talks to a [`Cookie`], and the next one once that node has shown it back. The node
//! keeps the latest, over any loss of connections. So a restored process is shown a cookie that it never issued, or that
//! its clock has fallen behind, however long it has run since.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BootId, NodeId, Time};

#[cfg(test)]
mod tests;

/// How far a clock may fall behind between two cookies. It is less than any silence after which a peer hangs up.
const CLOCK_SLACK: Duration = Duration::from_secs(1);
/// The pace of a clock may change by one part in this many.
const CLOCK_DRIFT: u32 = 1000;
/// Allowed for the first cookie's way to its holder, when that pace is measured.
const DELAY: Duration = Duration::from_millis(50);

/// Whether a clock that counted `own` while another counted `other` has fallen further behind than drift explains.
pub fn has_lost_time(own: Duration, other: Duration) -> bool {
    own + CLOCK_SLACK < other - other / CLOCK_DRIFT
}

/// Marks a moment in its issuer's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cookie {
    /// Counts the cookies that one holder has taken, over all runs of their issuer.
    serial: u64,
    /// Names the clock that `nanos` was read from.
    clock: u64,
    /// When this copy was sent. A holder measures the clock's pace from it, so a later offer of the cookie has a later time.
    nanos: u64,
    /// Tells it from the cookie of another life with the same serial.
    nonce: u64,
}

impl Cookie {
    fn is_copy_of(self, other: Self) -> bool {
        Self { nanos: other.nanos, ..self } == other
    }
}

/// A cookie as its holder shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The latest that it has taken.
    pub cookie: Cookie,
    /// The least that the cookie's clock can read by now, if it has kept its pace.
    pub least_nanos: u64,
}

/// What a [`Sighting`] tells its issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Another life of this process issued the cookie.
    ForeignCookie,
    /// Its machine was set back, or was frozen with its clock. Nothing tells the two apart.
    LostTime,
}

/// A node has had [`Evidence`] about its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetBack {
    /// The machine.
    pub machine: BootId,
    /// Differs each time.
    pub number: u64,
}

/// What one node can tell a manager about set-backs. It sends this itself, and through whoever needs the manager's word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The node.
    pub node: NodeId,
    /// The latest of its own machine.
    pub set_back: Option<SetBack>,
    /// The cookie that it holds of the managers.
    pub manager: Option<Sighting>,
}

/// One run's cookies.
#[derive(Clone, Debug, Default)]
pub struct Issuer {
    clock: u64,
    started: Time,
    /// The latest cookie of each node that has answered, and whether it has shown that one.
    latest: BTreeMap<NodeId, (Cookie, bool)>,
}

impl Issuer {
    /// Runs with the same `clock` must read the same one.
    pub fn new(clock: u64, now: Time) -> Self {
        Self { clock, started: now, latest: BTreeMap::new() }
    }

    /// The cookie to send to a node, which is the same until the node has shown it. There is none before its first answer.
    /// `nonce` must differ between the lives of a restored process, unless the nanoseconds of `now` do.
    pub fn offer(&mut self, now: Time, holder: NodeId, nonce: impl FnOnce() -> u64) -> Option<Cookie> {
        let (cookie, is_shown) = self.latest.get_mut(&holder)?;
        if std::mem::take(is_shown) {
            let serial = cookie.serial.saturating_add(1);
            let nonce = nonce().wrapping_add(now.nanos);
            *cookie = Cookie { serial, clock: self.clock, nanos: now.nanos, nonce };
        }
        Some(Cookie { nanos: now.nanos, ..*cookie })
    }

    /// Judges what a node has shown, however late that arrives.
    pub fn judge(&self, now: Time, holder: NodeId, sighting: Option<Sighting>) -> Option<Evidence> {
        let Sighting { cookie, least_nanos } = sighting?;
        let is_own_clock = cookie.clock == self.clock;
        let is_of_this_run = is_own_clock && cookie.nanos >= self.started.nanos;
        let is_foreign = match self.latest.get(&holder) {
            // A later run may have had another clock. An earlier one's last cookie may have arrived late.
            Some(&(own, _)) => {
                cookie.serial >= own.serial && !cookie.is_copy_of(own) && (is_of_this_run || !is_own_clock)
            }
            None => is_of_this_run,
        };
        // A node at another's former address takes the cookie that was meant for that one.
        if is_foreign && !self.latest.values().any(|&(own, _)| cookie.is_copy_of(own)) {
            Some(Evidence::ForeignCookie)
        } else {
            (is_own_clock && (now + CLOCK_SLACK).nanos < least_nanos).then_some(Evidence::LostTime)
        }
    }

    /// Goes on from what a node has shown, once that has been [judged](Self::judge).
    pub fn note(&mut self, holder: NodeId, sighting: Option<Sighting>) {
        let cookie = sighting.map(|it| it.cookie).unwrap_or_default();
        if self.latest.get(&holder).is_none_or(|(own, _)| own.serial <= cookie.serial) {
            self.latest.insert(holder, (cookie, true));
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Held {
    cookie: Cookie,
    taken_at: Time,
}

/// The cookies that a node has taken from one issuer. All are of one clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holder {
    /// The last two. An issuer has seen the earlier one's age before it can displace it.
    last: [Option<Held>; 2],
    /// It gives the pace of the issuer's clock, so that a skewed one does not seem to lose time.
    first: Option<Held>,
}

impl Holder {
    /// Takes a cookie that has just arrived, if its issuer has seen the one before.
    pub fn take(&mut self, now: Time, cookie: Cookie) {
        if self.last[0].is_none_or(|held| held.cookie.serial < cookie.serial) {
            let (new, is_same_clock) =
                (Held { cookie, taken_at: now }, |it: &Held| it.cookie.clock == cookie.clock);
            self.last = [Some(new), self.last[0].filter(is_same_clock)];
            self.first = self.first.filter(is_same_clock).or(Some(new));
        }
    }

    /// What to show the issuer.
    pub fn show(&self, now: Time) -> Option<Sighting> {
        let first = self.first?;
        let least = |held: &Held| {
            let [since, at] = [first.cookie, held.cookie].map(|it| Time { nanos: it.nanos });
            let own = (held.taken_at - first.taken_at).as_nanos();
            let theirs = (at - since).saturating_sub(DELAY).as_nanos().min(own);
            let age = now - held.taken_at;
            let passed = (age - age / CLOCK_DRIFT).as_nanos() * theirs / own.max(1);
            at.nanos.saturating_add(passed as u64)
        };
        Some(Sighting {
            cookie: self.last[0]?.cookie,
            least_nanos: self.last.iter().flatten().map(least).max()?,
        })
    }
}
