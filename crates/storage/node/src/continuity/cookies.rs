//! The cookies that a node gives its peers, and those that it holds for them and for the managers.
//!
//! A node needs no evidence to stop trusting its replicas. A gateway or a manager on its machine does, since it goes on
//! through a partition. [`parvol_types::set_back`] describes the exchange.

use std::collections::BTreeMap;

use parvol_consensus::{Settings, planted};
use parvol_types::set_back::{Cookie, Holder, Issuer, SetBack, Sighting, Testimony};
use parvol_types::{BootId, NodeId, Time, TrustId};

use crate::Config;

/// How many peers' testimonies a new node passes on.
const MOST_RELAYED: usize = 8;

pub(crate) struct Cookies {
    me: NodeId,
    machine: Option<BootId>,
    /// Read only for its planted faults.
    settings: Settings,
    issuer: Issuer,
    of_peers: BTreeMap<NodeId, Holder>,
    of_managers: Holder,
    set_back: Option<SetBack>,
    /// Whether that has changed since the last step.
    pub has_news: bool,
    /// What the peers have said while this node was new.
    relayed: BTreeMap<NodeId, Testimony>,
}

impl Cookies {
    /// `trust` names the clock of a node that does not know its machine.
    pub fn new(config: &Config, trust: TrustId, now: Time) -> Self {
        Self {
            me: config.id,
            machine: config.boot,
            settings: config.group,
            issuer: Issuer::new(config.boot.map_or(trust.0, |boot| boot.0), now),
            of_peers: BTreeMap::new(),
            of_managers: Holder::default(),
            set_back: None,
            has_news: false,
            relayed: BTreeMap::new(),
        }
    }

    pub fn on_managers_cookie(&mut self, now: Time, cookie: Cookie) {
        self.of_managers.take(now, cookie);
    }

    /// The cookie for a ping.
    pub fn offer(&mut self, now: Time, to: NodeId, fresh_seed: &dyn Fn() -> u64) -> Option<Cookie> {
        self.issuer.offer(now, to, || if planted!(self.settings, RepeatCookies) { 0 } else { fresh_seed() })
    }

    /// Takes the cookie of a peer's ping, and returns what the pong shows.
    pub fn on_ping(&mut self, now: Time, from: NodeId, cookie: Option<Cookie>) -> Option<Sighting> {
        let holder = self.of_peers.entry(from).or_default();
        cookie.into_iter().for_each(|cookie| holder.take(now, cookie));
        show(holder, now, &self.settings).filter(|_| !planted!(self.settings, HidePeersCookies))
    }

    pub fn on_pong(&mut self, now: Time, from: NodeId, shown: Option<Sighting>) {
        let evidence = self.issuer.judge(now, from, shown);
        self.issuer.note(from, shown);
        let Some((evidence, shown)) = evidence.zip(shown) else { return };
        if self.set_back.is_none() {
            tracing::warn!(peer = %from, ?evidence, "a peer shows that this machine has been set back, or frozen with its clock");
        }
        self.note_set_back(shown.least_nanos);
    }

    /// A cookie, or a peer's log, has shown that this machine was set back. `number` differs each time.
    pub fn note_set_back(&mut self, number: u64) {
        self.set_back = self.machine.map(|machine| SetBack { machine, number });
        self.has_news |= self.set_back.is_some();
    }

    pub fn testimony(&self, now: Time) -> Testimony {
        let manager = show(&self.of_managers, now, &self.settings);
        let manager = manager.filter(|_| !planted!(self.settings, HideManagersCookies));
        Testimony { node: self.me, set_back: self.set_back, manager }
    }

    pub fn relay(&mut self, from: NodeId, testimony: Testimony) {
        if self.relayed.len() == MOST_RELAYED {
            self.relayed.pop_last();
        }
        self.relayed.insert(from, Testimony { node: from, ..testimony });
    }

    /// A manager that confirms a new node must not have been restored with it, and may not have heard those peers yet.
    pub fn testimonies(&self, now: Time, is_new: bool) -> Vec<Testimony> {
        let relayed = self.relayed.values().filter(|_| is_new && !planted!(self.settings, RelayNoTestimony));
        [self.testimony(now)].into_iter().chain(relayed.copied()).collect()
    }
}

fn show(holder: &Holder, now: Time, settings: &Settings) -> Option<Sighting> {
    holder
        .show(now)
        .map(|it| if planted!(settings, HideLostTime) { Sighting { least_nanos: 0, ..it } } else { it })
}
