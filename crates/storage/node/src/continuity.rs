//! The proof that this process has run without a break, and so has forgotten nothing (C8, C9).
//!
//! A machine may be set back together with its memory, so nothing inside it can tell. Its peers can: a TCP
//! connection that has carried a ping since the snapshot no longer works, and one that has not is closed within
//! seconds. So the answer to a ping on an old connection proves every connection that was open when that ping left.
//!
//! - A connection carries group messages only once both of its ends have proved it.
//! - A node that has no proved connection left to ping on is *isolated*. It is so when it starts, too. Its
//!   replicas do nothing until it reaches a peer, and are then reopened as untrusted replicas (`crate::reopen`).
//! - A node that has just been given its first replicas has forgotten nothing, unless it was restored to that moment.
//!   Once a peer answers, it draws a number. A manager confirms only one such number, and the connection proves the rest.
//! - Both ends give up a silent connection, and a node that was itself held up gives up all of them.
//! - Until a restored node notices, it must write nothing that it has decided (`decisions`).
//! - A machine that signals its resumes needs no witness for that, and a signal isolates it (`resumes`).
//! - A peer can also show it that its machine was restored, which the managers must then hear of (`cookies`).

mod cookies;
mod decisions;
mod leases;
pub(crate) mod resumes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_consensus::{Settings, planted};
use parvol_io::Conn;
use parvol_types::control::Newness;
use parvol_types::timing::OVERDUE;
use parvol_types::{NodeId, ServerId, Time, TrustId};
use parvol_wire::{Payload, Transport};

pub(crate) use self::cookies::Cookies;
pub(crate) use self::decisions::Decisions;
use self::leases::Leases;
use crate::{Config, HostId, PeerMessage};

/// About what a waiting message takes beside its payload.
const MESSAGE_BYTES: u64 = 256;

/// Numbers connections in the order in which they were seen to be open at both ends. One that is still being
/// dialled has none, because a restored machine could complete it.
type Serial = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Isolated,
    /// It has just been given its first replicas, and they hear nothing yet. The time of its first step
    /// with them is filled in by that step.
    New(Option<Time>, Option<Contact>),
    Proved,
}

/// A new node's first answer from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Contact {
    /// Drawn after that answer, so each life of a node that is restored to before it has its own.
    number: u64,
    /// The connections that were open by then, or that those have proved since.
    through: Serial,
    is_confirmed: bool,
}

/// The connection on which this node pings one peer.
#[derive(Default)]
struct PingLink {
    /// Given by its first pong.
    serial: Option<Serial>,
    /// The latest serial when the last ping left.
    pinged_after: Serial,
    host: Option<HostId>,
    server: Option<ServerId>,
    /// Whether an earlier connection to this peer was proved.
    was_proved: bool,
}

/// A connection that this node has dialled and that carries no group message yet.
#[derive(Default)]
struct Unopened {
    /// Given when the other end says that it has proved it.
    serial: Option<Serial>,
    waiting: Vec<(PeerMessage, Payload)>,
    waiting_bytes: u64,
}

pub(crate) struct Continuity {
    state: State,
    /// Read only for its planted fault.
    settings: Settings,
    host: Option<HostId>,
    server: Option<ServerId>,
    hang_up_after: Duration,
    latest: Serial,
    proved_through: Serial,
    links: BTreeMap<NodeId, PingLink>,
    dialled: BTreeMap<Conn, Unopened>,
    /// The accepted connections that are not proved yet, and whether the caller waits to hear of that.
    accepted: BTreeMap<Conn, (Serial, bool)>,
    leases: Leases,
    /// The connection on which each peer's present run first pinged this node.
    first_calls: BTreeMap<NodeId, (TrustId, Conn)>,
    pub decisions: Decisions,
    /// When the next step is due at the latest.
    step_due: Option<Time>,
}

impl Continuity {
    /// Peers ping at least every `ping_every`, and give up on an answer after `hang_up_after`.
    pub fn new(config: &Config, ping_every: Duration, hang_up_after: Duration) -> Self {
        Self {
            state: State::Isolated,
            settings: config.group,
            host: config.host,
            server: config.server,
            hang_up_after,
            latest: 0,
            proved_through: 0,
            links: BTreeMap::new(),
            dialled: BTreeMap::new(),
            accepted: BTreeMap::new(),
            // The last part allows for a ping that is late, or whose sender's clock is slower than this node's.
            leases: Leases::new(ping_every + hang_up_after + OVERDUE),
            decisions: Decisions::default(),
            first_calls: BTreeMap::new(),
            step_due: None,
        }
    }

    /// How long a peer's connections outlast its last ping.
    pub fn lease(&self) -> Duration {
        self.leases.length()
    }

    pub fn is_isolated(&self) -> bool {
        self.state == State::Isolated
    }

    /// The node has found out by other means that it may have forgotten something.
    pub fn isolate(&mut self) {
        self.state = State::Isolated;
    }

    /// The node holds no replica, and a manager says that it never held those that it is about to make.
    pub fn note_first_replicas(&mut self) {
        if self.is_isolated() {
            self.state = State::New(None, None);
        }
    }

    pub fn newness(&self) -> Newness {
        match self.state {
            State::New(_, contact) => contact.map_or(Newness::Calling, |it| Newness::Contact(it.number)),
            State::Isolated | State::Proved => Newness::None,
        }
    }

    /// Whether the node is new, and must now [name its contact](Self::name_contact).
    pub fn has_made_contact(&self) -> bool {
        self.newness() == Newness::Calling && self.has_link_within(self.latest)
    }

    pub fn name_contact(&mut self, number: u64) {
        if let State::New(_, contact) = &mut self.state {
            *contact = Some(Contact { number, through: self.latest, is_confirmed: false });
        }
    }

    /// A manager has heard of a contact, and says whether the node's replicas were unused until then.
    pub fn on_contact_echoed(&mut self, number: u64, is_first: bool) {
        if let State::New(_, Some(contact)) = &mut self.state
            && contact.number == number
        {
            contact.is_confirmed |= is_first;
            if !contact.is_confirmed {
                self.state = State::Isolated;
            }
        }
    }

    /// Begins a step. Returns whether the process was resumed, or held up for so long, that it must hang up on every peer.
    pub fn begin_step(&mut self, net: &mut dyn Transport, now: Time, was_resumed: bool) -> bool {
        if let State::New(since, _) = &mut self.state
            && now - *since.get_or_insert(now) >= self.leases.length()
        {
            self.state = State::Isolated;
        }
        let was_held_up = was_resumed || self.step_due.is_some_and(|due| now >= due + self.hang_up_after);
        if was_held_up && planted!(self.settings, ForgiveHoldUp) {
            self.leases = Leases::new(self.leases.length());
            return false;
        }
        if was_held_up {
            self.state = State::Isolated;
            self.leases.end_all();
        }
        if let State::New(_, Some(Contact { through, is_confirmed: true, .. })) = self.state {
            self.state = State::Isolated;
            if self.has_link_within(through) {
                self.state = State::Proved;
                self.prove_through(net, through);
            }
        }
        was_held_up
    }

    pub fn expect_step_by(&mut self, due: Option<Time>) {
        self.step_due = due;
    }

    /// Whether the node is isolated, and a peer now answers it.
    pub fn can_rejoin(&self) -> bool {
        self.is_isolated() && self.has_link_within(self.latest)
    }

    /// The node has just drawn new identities, under which it has forgotten nothing.
    pub fn rejoin(&mut self, net: &mut dyn Transport) {
        self.state = State::Proved;
        self.prove_through(net, self.latest);
    }

    /// The peers whose pongs prove connections, each with whether its last ping left too early to prove them all.
    /// There are none while every connection is proved.
    pub fn provers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        let is_needed = self.state == State::Proved && self.proved_through < self.latest;
        let provers = self.links.iter().take_while(move |_| is_needed).filter(|(_, link)| self.proves(link));
        provers.map(|(&node, link)| (node, link.pinged_after < self.latest))
    }

    pub fn on_ping_sent(&mut self, to: NodeId) {
        self.links.entry(to).or_default().pinged_after = self.latest;
    }

    pub fn on_pong(
        &mut self,
        net: &mut dyn Transport,
        from: NodeId,
        host: Option<HostId>,
        server: Option<ServerId>,
    ) {
        let Some(link) = self.links.get_mut(&from) else { return };
        (link.host, link.server) = (host, server);
        link.serial.get_or_insert_with(|| next(&mut self.latest));
        let link = &self.links[&from];
        match self.state {
            State::New(since, Some(contact)) if self.is_within(link, contact.through) => {
                let through = contact.through.max(link.pinged_after);
                self.state = State::New(since, Some(Contact { through, ..contact }));
            }
            State::Proved if self.proves(link) => self.prove_through(net, link.pinged_after),
            _ => {}
        }
    }

    /// Whether this peer's answers show that the node has run without a break.
    pub fn is_prover(&self, node: NodeId) -> bool {
        self.state == State::Proved && self.links.get(&node).is_some_and(|link| self.proves(link))
    }

    /// It came on the connection on which this node pings the peer.
    pub fn on_challenge_reply(&mut self, from: NodeId, number: u64, now: Time) {
        if self.is_prover(from) {
            self.decisions.on_echo(from, number, now);
        }
    }

    pub fn is_confirmed(&self, decision: u64) -> bool {
        self.decisions.is_confirmed(decision) || planted!(self.settings, WriteUnconfirmed)
    }

    /// The connection on which this node pings a peer is gone.
    pub fn on_hang_up(&mut self, node: NodeId) {
        let Some(link) = self.links.get_mut(&node) else { return };
        link.was_proved |= link.serial.take().is_some_and(|serial| serial <= self.proved_through);
        if self.state == State::Proved && !self.links.values().any(|link| self.proves(link)) {
            self.state = State::Isolated;
        }
    }

    /// The node is no longer a peer, or has another address.
    pub fn forget(&mut self, node: NodeId) {
        self.on_hang_up(node);
        self.links.remove(&node);
        self.forget_calls(node);
    }

    /// The node shares no group with this one any more, so it may be new when it next does.
    pub fn forget_calls(&mut self, node: NodeId) {
        self.first_calls.remove(&node);
    }

    /// Asks the other end of a new connection to prove it.
    pub fn on_dialled(&mut self, net: &mut dyn Transport, conn: Conn) {
        self.dialled.insert(conn, Unopened::default());
        parvol_wire::send(net, conn, &PeerMessage::Prove);
    }

    /// The other end has done so.
    pub fn on_proved_by_peer(&mut self, conn: Conn) {
        if let Some(unopened) = self.dialled.get_mut(&conn) {
            unopened.serial.get_or_insert_with(|| next(&mut self.latest));
        }
    }

    /// Sends a message on a connection that this node has dialled, as soon as both ends have proved it.
    pub fn send(&mut self, net: &mut dyn Transport, conn: Conn, message: &PeerMessage, payload: &Payload) {
        assert!(!self.is_isolated(), "an isolated node sends nothing but pings");
        let Some(unopened) = self.dialled.get_mut(&conn) else {
            return parvol_wire::send_with(net, conn, message, payload);
        };
        unopened.waiting_bytes += MESSAGE_BYTES + payload.len() as u64;
        unopened.waiting.push((message.clone(), payload.clone()));
    }

    /// What [`Self::send`] has been given and the socket has not taken. The caller bounds this.
    pub fn unsent_bytes(&self, net: &dyn Transport, conn: Option<Conn>) -> u64 {
        let waiting_bytes = |conn| self.dialled.get(&conn).map_or(0, |unopened| unopened.waiting_bytes);
        conn.map_or(0, |conn| net.unsent_bytes(conn) as u64 + waiting_bytes(conn))
    }

    /// Whether any of that waits for a proof or for the socket.
    pub fn is_backed_up(&self, net: &dyn Transport, conn: Conn) -> bool {
        net.is_backed_up(conn) || self.dialled.get(&conn).is_some_and(|unopened| unopened.waiting_bytes > 0)
    }

    /// A peer has called.
    pub fn on_hello(&mut self, conn: Conn, from: NodeId, now: Time) {
        self.on_client_hello(conn);
        if !planted!(self.settings, KeepSilentConnections) {
            self.leases.begin(from, conn, now);
        }
    }

    pub fn on_client_hello(&mut self, conn: Conn) {
        self.accepted.insert(conn, (next(&mut self.latest), false));
    }

    pub fn on_asked_to_prove(&mut self, net: &mut dyn Transport, conn: Conn) {
        match self.accepted.get_mut(&conn) {
            Some((_, is_awaited)) => *is_awaited = true,
            None => parvol_wire::send(net, conn, &PeerMessage::Proved),
        }
    }

    pub fn on_ping(&mut self, conn: Conn, from: NodeId, now: Time) {
        self.leases.renew(from, conn, now);
    }

    /// Whether this run of a peer has pinged on an earlier connection too.
    pub fn has_called_before(&mut self, from: NodeId, trust: TrustId, conn: Conn) -> bool {
        let first = self.first_calls.entry(from).or_insert((trust, conn));
        if first.0 != trust {
            *first = (trust, conn);
        }
        first.1 != conn
    }

    /// A peer says that of this node. If it takes itself for new, it may have been set back to that moment,
    /// even together with the manager.
    pub fn note_earlier_call(&mut self) {
        if let State::New(..) = self.state {
            self.state = State::Isolated;
        }
    }

    /// Whether group messages may be taken from a connection that a peer has dialled.
    pub fn admits(&self, conn: Conn) -> bool {
        self.state == State::Proved && !self.accepted.contains_key(&conn)
    }

    /// The accepted connections that must now be closed.
    pub fn take_expired(&mut self, now: Time) -> Vec<Conn> {
        self.leases.take_expired(now)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.leases.deadline().into_iter().chain(self.decisions.deadline()).min()
    }

    pub fn on_closed(&mut self, conn: Conn) {
        self.dialled.remove(&conn);
        self.accepted.remove(&conn);
    }

    /// Nothing more will be taken from a connection that a peer has dialled.
    pub fn end_lease(&mut self, conn: Conn, from: NodeId) {
        self.leases.end(from, conn);
    }

    fn prove_through(&mut self, net: &mut dyn Transport, serial: Serial) {
        if serial <= self.proved_through {
            return;
        }
        self.proved_through = serial;
        self.dialled.retain(|&conn, unopened| {
            let is_proved = unopened.serial.is_some_and(|its| its <= serial);
            for (message, payload) in unopened.waiting.iter().take_while(|_| is_proved) {
                parvol_wire::send_with(net, conn, message, payload);
            }
            !is_proved
        });
        self.accepted.retain(|&conn, &mut (its, is_awaited)| {
            if its <= serial && is_awaited {
                parvol_wire::send(net, conn, &PeerMessage::Proved);
            }
            its > serial
        });
    }

    fn has_link_within(&self, through: Serial) -> bool {
        self.links.values().any(|link| self.is_within(link, through))
    }

    fn is_within(&self, link: &PingLink, through: Serial) -> bool {
        link.serial.is_some_and(|serial| serial <= through) && self.counts(link)
    }

    fn proves(&self, link: &PingLink) -> bool {
        self.is_proved(link) && self.counts(link)
    }

    fn is_proved(&self, link: &PingLink) -> bool {
        link.serial.is_some_and(|serial| {
            serial <= self.proved_through || planted!(self.settings, NewConnectionProves)
        })
    }

    /// A peer on this host would be restored together with this node. It counts only until the node has had
    /// peers on two other hosts, because until then it may be all that one failure leaves. A peer in this very
    /// process never counts.
    fn counts(&self, link: &PingLink) -> bool {
        if link.server.is_some() && link.server == self.server {
            return false;
        }
        let is_local = |link: &PingLink| link.host.is_some() && link.host == self.host;
        let others =
            self.links.iter().filter(|(_, it)| !is_local(it) && (it.was_proved || self.is_proved(it)));
        !is_local(link) || others.map(|(&node, it)| it.host.ok_or(node)).collect::<BTreeSet<_>>().len() < 2
    }
}

fn next(latest: &mut Serial) -> Serial {
    *latest += 1;
    *latest
}
