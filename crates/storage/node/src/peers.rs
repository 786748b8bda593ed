//! The connections to other nodes, and who is alive: once for each pair of nodes, never per group.
//!
//! A node sends only on connections that it dialled. The answer to a ping vouches for both directions
//! and for the peer's disk. [`Peers`] does the I/O, and each peer's components decide.

mod channels;
mod pings;
mod probes;
mod spare_route;
mod turns;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_consensus::{Body, Message, RollCall};
use parvol_io::Conn;
use parvol_types::control::{Newness, NodeAddress};
use parvol_types::limits::PEER_BACKLOG_BYTES;
use parvol_types::timing::{HICCUP, IDLE_PING, OVERDUE, STUCK};
use parvol_types::{BootId, ChunkId, NodeId, Time, TrafficClass, TrustId};
use parvol_wire::{Caller, DiskIdentity, Hello, Payload, Transport};

pub(crate) use self::channels::Channel;
use self::channels::PeerChannels;
use self::pings::{PingSchedule, hang_up_after};
use self::probes::Probes;
use crate::continuity::{Continuity, Cookies};
use crate::health::{PeerChange, PeerHealth, RoundTrips};
use crate::space::Credit;
use crate::{Config, GroupMessage, HostId, Measurement, PeerMessage, Recognition};

/// How many peers are pinged at once to prove a new connection. One answer is enough.
const PROOF_PINGS: usize = 3;
/// How many peers a node measures its links against, beside those that are busy anyway.
const REFERENCE_PEERS: usize = 3;

struct Peer {
    address: SocketAddr,
    channels: PeerChannels,
    pings: PingSchedule,
    health: PeerHealth,
    credit: Credit,
    /// As of its last pong.
    boot: Option<BootId>,
    /// Whether it is on this host, so that the link to it says nothing of the network.
    is_local: bool,
    /// Whether its last pong said that it has durably stored this disk's trust id.
    has_stored_trust_id: bool,
    /// Whether the next pong was asked for early, to prove a connection.
    is_asked_for_proof: bool,
    /// Whether the unanswered ping left before this node drew that id, or had it rechecked.
    was_asked_too_early: bool,
    may_reconnect_at: Time,
    next_keep_alives: Time,
    /// The connection on which it last pinged this node, while that seems to be open.
    pinged_on: Option<Conn>,
}

pub(crate) struct Peers {
    id: NodeId,
    host: Option<HostId>,
    timeout: Duration,
    pub continuity: Continuity,
    pub cookies: Cookies,
    /// Nothing is dialled until the node knows its cluster.
    hello: Option<Hello>,
    peers: BTreeMap<NodeId, Peer>,
    /// The health of every node that is not a peer.
    unknown: PeerHealth,
    dialled: BTreeMap<Conn, NodeId>,
    /// The connections of the path checks, as of the last [`Self::advance`].
    checked: Vec<Conn>,
    probes: Probes,
    /// The same for the probes.
    probing: Vec<Conn>,
    unwanted: Vec<Conn>,
    next_due: Option<Time>,
    /// Peers whose health has changed, or to which messages may have been lost.
    pub changed: Vec<(NodeId, PeerChange)>,
    /// Present once a pong has come.
    pub round_trips: Option<RoundTrips>,
    /// Those that have come back on connections which this node has dialled.
    pub roll_call_answers: Vec<(NodeId, PeerMessage)>,
    /// Whether a peer has said that this is an old copy of the disk.
    pub is_superseded: bool,
}

impl Peers {
    pub fn new(config: &Config, trust: TrustId, now: Time) -> Self {
        let continuity = Continuity::new(config, IDLE_PING, hang_up_after(config.peer_timeout));
        Self {
            id: config.id,
            host: config.host,
            timeout: config.peer_timeout,
            round_trips: None,
            probes: Probes::new(config.peer_timeout, continuity.lease()),
            continuity,
            cookies: Cookies::new(config, trust, now),
            hello: None,
            peers: BTreeMap::new(),
            unknown: PeerHealth::unknown(),
            dialled: BTreeMap::new(),
            checked: Vec::new(),
            probing: Vec::new(),
            unwanted: Vec::new(),
            next_due: None,
            changed: Vec::new(),
            roll_call_answers: Vec::new(),
            is_superseded: false,
        }
    }

    /// Hangs up on every peer if this process has been held up for as long as they wait. It may have been
    /// restored meanwhile.
    pub fn begin_step(&mut self, net: &mut dyn Transport, now: Time) {
        if self.continuity.begin_step(net, now) {
            for node in Vec::from_iter(self.peers.keys().copied()) {
                self.hang_up(net, now, node);
            }
        }
    }

    pub fn end_step(&mut self, now: Time) {
        self.continuity.expect_step_by(self.next_due.map(|due| due.max(now)));
    }

    /// Ends the node's isolation, and tells its peers of its new trust id.
    pub fn rejoin(&mut self, net: &mut dyn Transport, now: Time, identity: DiskIdentity) {
        if let Some(disk) = self.identity() {
            // Peers name again whatever is dropped here to make room.
            let displaced = Some(disk.displaced).filter(|ids| ids.contains(&None)).unwrap_or_default();
            *disk = DiskIdentity { displaced, ..identity };
        }
        self.announce_identity(net, now);
        self.continuity.rejoin(net);
    }

    fn identity(&mut self) -> Option<&mut DiskIdentity> {
        match &mut self.hello.as_mut()?.from {
            Caller::Node { disk, .. } => Some(disk),
            Caller::Client { .. } | Caller::Reader { .. } => None,
        }
    }

    /// Tells every peer of a trust id under which another copy of this disk has run. If there is no room to, the peer
    /// that named it does not count as knowing this copy, so nothing that it votes in is readmitted.
    fn displace(&mut self, net: &mut dyn Transport, now: Time, other: TrustId, named_by: NodeId) {
        let Some(disk) = self.identity().filter(|disk| !disk.displaced.contains(&Some(other))) else {
            return;
        };
        if let Some(free) = disk.displaced.iter_mut().find(|place| place.is_none()) {
            *free = Some(other);
            self.announce_identity(net, now);
        } else if let Some(peer) = self.peers.get_mut(&named_by) {
            peer.has_stored_trust_id = false;
        }
    }

    fn announce_identity(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(&mut identity) = self.identity() else { return };
        for peer in self.peers.values_mut() {
            peer.forget_recognition();
            if let Some(conn) = peer.channels.conn(Channel::Control) {
                parvol_wire::send(net, conn, &PeerMessage::Reopened(Box::new(identity)));
                peer.pings.hurry(now);
            }
        }
        self.next_due = Some(now);
    }

    /// Messages to or from a peer may have been dropped.
    pub fn note_lost_messages(&mut self, node: NodeId) {
        if self.is_reachable(node) {
            self.changed.push((node, PeerChange::Disrupted));
        }
    }

    /// A peer that pings on a new connection has given up its old ones, even if this node has not seen them close.
    pub fn on_ping(&mut self, conn: Conn, node: NodeId, now: Time) {
        self.continuity.on_ping(conn, node, now);
        if self
            .peers
            .get_mut(&node)
            .and_then(|peer| peer.pinged_on.replace(conn))
            .is_some_and(|old| old != conn)
        {
            self.note_lost_messages(node);
        }
    }

    /// A connection that a peer had dialled is closed.
    pub fn on_call_ended(&mut self, conn: Conn, node: NodeId) {
        self.continuity.end_lease(conn, node);
        self.peers.get_mut(&node).and_then(|peer| peer.pinged_on.take_if(|it| *it == conn));
        self.note_lost_messages(node);
    }

    /// Whether a roll call may end without a peer's answer.
    pub fn is_lost(&mut self, node: NodeId, call: RollCall, now: Time) -> bool {
        let is_silent = !self.is_reachable(node);
        let is_lost = !self.knows(node) || self.probes.is_lost(node, call, is_silent, now);
        self.need_news_of(node, now);
        if is_silent && !is_lost {
            self.next_due = Some(now);
        }
        is_lost
    }

    /// Has a peer that seems to answer pinged soon.
    pub fn need_news_of(&mut self, node: NodeId, now: Time) {
        if self
            .peers
            .get_mut(&node)
            .is_some_and(|peer| peer.health.is_reachable() && peer.pings.need_news(now))
        {
            self.next_due = Some(now);
        }
    }

    pub fn configure(&mut self, hello: Hello, addresses: &[NodeAddress], now: Time) {
        let displaced = self.identity().map(|disk| disk.displaced).unwrap_or_default();
        self.hello = Some(hello);
        self.identity().expect("a node calls as a node").displaced = displaced;
        let mut before = std::mem::take(&mut self.peers);
        for &NodeAddress { node, address } in addresses {
            let peer = if before.get(&node).is_some_and(|peer| peer.address == address) {
                before.remove(&node).expect("it was just seen")
            } else {
                self.changed.push((node, PeerChange::Disrupted));
                Peer::new(node, address, now)
            };
            self.peers.insert(node, peer);
        }
        for (node, peer) in before {
            self.continuity.forget(node);
            self.unwanted.extend(peer.channels.conns().chain(peer.health.path_check.conn()));
            self.changed.push((node, PeerChange::Disrupted));
        }
        self.next_due = Some(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_due.into_iter().chain(self.continuity.deadline()).min()
    }

    pub fn health(&self, node: NodeId) -> &PeerHealth {
        self.peers.get(&node).map_or(&self.unknown, |peer| &peer.health)
    }

    /// The machine on which a peer last answered.
    pub fn boot(&self, node: NodeId) -> Option<BootId> {
        self.peers.get(&node)?.boot
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.health(node).is_up()
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.health(node).is_stalled()
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.health(node).is_reachable()
    }

    pub fn is_any_busy(&self) -> bool {
        self.peers.values().any(|peer| peer.health.is_up() && peer.health.is_busy())
    }

    /// Starts to check the path to a peer, unless that has just been done.
    pub fn check_path(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.health.is_reachable()) {
            peer.health.path_check.request(now);
            self.next_due = self.next_due.into_iter().chain(peer.health.path_check.deadline()).min();
        }
    }

    /// Has a peer pinged on every beat for a while.
    pub fn watch(&mut self, node: NodeId, now: Time) {
        if self.peers.get_mut(&node).is_some_and(|peer| peer.is_comparable() && peer.pings.watch(now)) {
            self.next_due = Some(now);
        }
    }

    /// The same for the few peers that follow this node, so that no node is everyone's reference.
    pub fn watch_references(&mut self, now: Time) {
        let in_turn = self.peers.range(self.id..).chain(self.peers.range(..self.id));
        let references = in_turn.filter(|(_, peer)| peer.is_comparable()).take(REFERENCE_PEERS);
        for node in Vec::from_iter(references.map(|(&node, _)| node)) {
            self.watch(node, now);
        }
    }

    /// The peers on other hosts that answer, and are pinged on every beat.
    pub fn watched(&self, now: Time) -> impl Iterator<Item = &PeerHealth> {
        let is_watched = move |peer: &&Peer| peer.is_comparable() && peer.pings.is_watched(now);
        self.peers.values().filter(is_watched).map(|peer| &peer.health)
    }

    /// Asks whether each connection for entries still gets through. Many groups may ask for that at once.
    pub fn send_keep_alives(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        let may_send = self.is_reachable(node) && !self.continuity.is_isolated();
        let Some(peer) = self.peers.get_mut(&node).filter(|it| may_send && it.next_keep_alives <= now) else {
            return;
        };
        peer.next_keep_alives = now + OVERDUE;
        for channel in peer.channels.expect_keep_alives(now) {
            if let Some(conn) = self.dial(net, node, channel) {
                self.continuity.send(net, conn, &PeerMessage::KeepAlive, &Payload::EMPTY);
            }
        }
    }

    /// In ascending order.
    pub fn reachable(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.health.is_reachable()).map(|(&node, _)| node)
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    /// Whether the managers have given the peer another address than this one.
    pub fn is_elsewhere(&self, node: NodeId, address: SocketAddr) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.address != address)
    }

    pub fn has_stored_trust_id(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_stored_trust_id)
    }

    /// Makes that false until the peer has answered a new ping.
    pub fn recheck_trust_id(&mut self, node: NodeId, now: Time) {
        self.peers.get_mut(&node).into_iter().for_each(Peer::forget_recognition);
        self.ping_now(node, now);
    }

    /// Whether a peer was refusing writes when it last answered a ping.
    pub fn is_full(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.credit.is_peer_full())
    }

    /// Lets `action` use a peer's credit, and pings the peer if more is then needed.
    pub fn use_credit<T>(
        &mut self,
        node: NodeId,
        now: Time,
        action: impl FnOnce(&mut Credit) -> T,
    ) -> Option<T> {
        let credit = &mut self.peers.get_mut(&node)?.credit;
        let result = action(credit);
        if credit.is_urgent() {
            self.ping_now(node, now);
        }
        Some(result)
    }

    /// Pings a peer in this step or the next, unless a ping is unanswered.
    pub fn ping_now(&mut self, node: NodeId, now: Time) {
        if self.peers.get_mut(&node).is_some_and(|peer| peer.pings.hurry(now)) {
            self.next_due = Some(now);
        }
    }

    /// Whether all entries that were sent to a peer have left.
    pub fn is_drained(&self, net: &dyn Transport, node: NodeId) -> bool {
        self.peers
            .get(&node)
            .is_none_or(|peer| peer.channels.is_drained(|conn| self.continuity.is_backed_up(net, conn)))
    }

    /// The room that a peer keeps from writes, as of its last grant.
    pub fn headroom_bytes(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.credit.headroom_bytes())
    }

    /// Takes room for one entry in a peer's backlog, if there is any and it is this chunk's turn.
    pub fn reserve(
        &mut self,
        net: &dyn Transport,
        now: Time,
        node: NodeId,
        chunk: ChunkId,
        payload_bytes: u64,
    ) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        peer.channels.reserve(chunk, payload_bytes, |conn| self.continuity.unsent_bytes(net, conn), now)
    }

    /// Queues a message, or drops it if this node is isolated, or the peer is silent or far behind with reading.
    pub fn send(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        to: NodeId,
        channel: Channel,
        message: &PeerMessage,
        payload: &Payload,
    ) {
        let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.health.is_reachable()) else { return };
        if self.continuity.is_isolated() {
            return;
        }
        if peer.pings.note_message(misses_a_leader(message), now) {
            self.next_due = Some(now);
        }
        let way = peer.channels.route(
            channel,
            message,
            payload,
            |conn| self.continuity.unsent_bytes(net, conn),
            now,
        );
        if let Some(conn) = self.dial(net, to, way)
            && (channel != Channel::Control
                || self.continuity.unsent_bytes(net, Some(conn)) <= PEER_BACKLOG_BYTES)
        {
            self.continuity.send(net, conn, message, payload);
        }
        // Proving a spare connection once it is needed could wait for the very packet that it is to go round.
        if let Some(spare) = channel.spare(message) {
            self.dial(net, to, spare);
        }
    }

    /// The channel for an entry that has room reserved: that of its class, unless that one is backed up.
    pub fn channel_for_entry(&self, net: &dyn Transport, to: NodeId, payload: &Payload) -> Channel {
        let Some(peer) = self.peers.get(&to) else { return Channel::for_payload(payload) };
        peer.channels.channel_for_entry(payload, |conn| self.continuity.unsent_bytes(net, conn))
    }

    /// An urgent entry may be waiting for a lost packet. Those that follow take the other connection.
    pub fn divert_entries(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.channels.divert_entries(now);
        }
    }

    /// The same for acks.
    pub fn divert_acks(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.channels.divert_acks(now);
        }
    }

    /// The payload of the entries of this size that have room [reserved](Self::reserve) and are not yet queued.
    pub fn reserved_bytes(&self, node: NodeId, payload_bytes: u64) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.channels.reserved_bytes(payload_bytes))
    }

    /// An entry for which room was [reserved](Self::reserve) is queued, or never will be.
    pub fn unreserve(&mut self, node: NodeId, payload_bytes: u64) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.channels.unreserve(payload_bytes);
        }
    }

    /// The peer has called, so there is no point in waiting to call it.
    pub fn on_hello(&mut self, conn: Conn, node: NodeId, now: Time) {
        self.continuity.on_hello(conn, node, now);
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.health.is_reachable()) {
            peer.pings.redial_now(now);
            self.next_due = Some(now);
        }
    }

    pub fn has_dialled(&self, conn: Conn) -> bool {
        self.dialled.contains_key(&conn) || self.checked.contains(&conn) || self.probing.contains(&conn)
    }

    /// Reads the answers on a connection that this node dialled. `own_wait` is how long its own disk takes, and
    /// `is_own` says whether this copy of the disk has run under a trust id.
    pub fn on_received(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        conn: Conn,
        own_wait: Duration,
        is_own: impl Fn(TrustId) -> bool,
    ) {
        let Some(&from) = self.dialled.get(&conn) else {
            self.probes.end(net, conn, true);
            if let Some(peer) = self.checked_on(conn)
                && let Ok(Some(echo)) = parvol_wire::receive::<PeerMessage>(net, conn)
            {
                peer.health.path_check.on_echo(now, net, &echo.payload);
            }
            return;
        };
        while let Some(frame) = parvol_wire::receive::<PeerMessage>(net, conn).transpose() {
            let message = frame.map(|frame| frame.header);
            if let Ok(PeerMessage::ChallengeReply(number)) = message {
                self.continuity.on_challenge_reply(from, number);
                continue;
            }
            if message.as_ref().is_ok_and(PeerMessage::is_roll_call_answer) {
                self.roll_call_answers.extend(message.map(|answer| (from, answer)));
                continue;
            }
            if let (Ok(PeerMessage::KeepAlive), Some(peer)) = (&message, self.peers.get_mut(&from)) {
                peer.channels.on_keep_alive(conn);
                continue;
            }
            if matches!(message, Ok(PeerMessage::Proved)) {
                self.continuity.on_proved_by_peer(conn);
                continue;
            }
            let (
                Ok(PeerMessage::Pong {
                    node,
                    host,
                    boot,
                    server,
                    condition,
                    grant,
                    recognition,
                    has_called_before,
                    unnamed,
                    shown,
                    testimony,
                }),
                Some(peer),
            ) = (message, self.peers.get_mut(&from))
            else {
                return self.hang_up(net, now, from);
            };
            if node != from {
                return self.hang_up(net, now, from);
            }
            (peer.boot, peer.is_local) = (boot, host.is_some() && host == self.host);
            peer.time_round_trip(self.round_trips.get_or_insert_default(), now);
            peer.health.has_mute_connection =
                now < peer.next_keep_alives + OVERDUE && peer.channels.is_any_mute(now);
            peer.credit.on_grant(grant);
            self.probes.on_pong(from, now);
            if !peer.was_asked_too_early {
                peer.has_stored_trust_id = recognition == Recognition::Stored;
                self.is_superseded |= recognition == Recognition::Superseded;
            }
            self.cookies.on_pong(now, from, shown);
            testimony.into_iter().for_each(|it| self.cookies.relay(from, *it));
            if has_called_before {
                self.continuity.note_earlier_call();
            }
            if !self.is_superseded {
                self.continuity.on_pong(net, from, host, server);
            }
            let is_stalled = condition.stalled_for.is_some() || peer.health.is_stalled();
            peer.pings.on_pong(is_stalled || peer.credit.is_unsettled() || !peer.has_stored_trust_id, now);
            let was_path_down = peer.health.is_path_down();
            // A proof comes just as a new socket fills, which says nothing of whether its bytes get through.
            let has_moving_queue =
                !std::mem::take(&mut peer.is_asked_for_proof) && peer.channels.has_moving_queue(net);
            let change = peer.health.on_pong(*condition, has_moving_queue, own_wait, now);
            // TCP may have backed off for minutes on the connections that the fault held up.
            if was_path_down && !peer.health.is_path_down() {
                self.close_data_channels(net, from);
            }
            self.changed.extend(change.map(|change| (from, change)));
            self.next_due = Some(now);
            if let Some(other) = unnamed.filter(|&it| recognition != Recognition::Superseded && !is_own(it)) {
                self.displace(net, now, other, from);
            }
        }
    }

    pub fn on_closed(&mut self, net: &mut dyn Transport, now: Time, conn: Conn) {
        if self.probing.contains(&conn) {
            self.probes.end(net, conn, false);
        }
        if self.checked.contains(&conn)
            && let Some(peer) = self.checked_on(conn)
        {
            peer.health.path_check.on_closed(now);
            self.next_due = Some(now);
        }
        let Some(node) = self.dialled.remove(&conn) else { return };
        self.continuity.on_closed(conn);
        let Some(peer) = self.peers.get_mut(&node) else { return };
        if peer.channels.conn(Channel::Control) == Some(conn) {
            self.hang_up(net, now, node);
        } else if peer.channels.forget(conn) {
            self.changed.push((node, PeerChange::Disrupted));
        }
    }

    /// Pings, and gives up on peers, as is due. `reservations` gives the room that this node's leaders
    /// have reserved on each peer.
    pub fn advance(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        measure: Option<Measurement>,
        reservations: impl FnOnce() -> BTreeMap<NodeId, u64>,
        fresh_seed: &dyn Fn() -> u64,
    ) {
        self.ping_for_proof(now);
        let Some(due) = self.next_due.filter(|&due| due <= now) else { return };
        for conn in std::mem::take(&mut self.unwanted) {
            self.close(net, conn);
        }
        // A node that was itself held up allows for answers that it has yet to read.
        if now - due > HICCUP {
            for peer in self.peers.values_mut() {
                peer.pings.restart_wait(now);
                peer.health.path_check.cancel(net);
            }
        }
        let (reservations, timeout) = (LazyCell::new(reservations), self.timeout);
        let overdue = self.peers.iter().filter(|(_, peer)| peer.due(timeout) <= now);
        for (node, asked) in
            overdue.map(|(&node, peer)| (node, peer.pings.unanswered_since())).collect::<Vec<_>>()
        {
            match asked {
                None => self.ping(
                    net,
                    now,
                    node,
                    reservations.get(&node).copied().unwrap_or(0),
                    measure,
                    fresh_seed,
                ),
                Some(asked) if now - asked < hang_up_after(timeout) => self.note_silence(now, node),
                Some(_) => self.hang_up(net, now, node),
            }
        }
        self.advance_path_checks(net, now);
        self.advance_probes(net, now);
        self.checked = self.peers.values().filter_map(|peer| peer.health.path_check.conn()).collect();
        self.next_due = self
            .peers
            .values()
            .flat_map(|peer| peer.health.path_check.deadline().into_iter().chain([peer.due(timeout)]))
            .chain(self.probes.deadline())
            .min();
    }

    /// Asks for the confirmation of this step's decisions, and again for those that are late.
    pub fn challenge(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(challenge) = self.continuity.decisions.poll_challenge(now) else { return };
        let conn_to = |node: NodeId| {
            let peer = self
                .peers
                .get(&node)
                .filter(|it| it.health.is_reachable() && self.continuity.is_prover(node))?;
            peer.channels.conn(Channel::Control)
        };
        let quickest = challenge.to.and_then(conn_to);
        let others = self.peers.keys().take_while(|_| quickest.is_none()).copied().filter_map(conn_to);
        for conn in quickest.into_iter().chain(others.take(challenge.peers)) {
            parvol_wire::send(net, conn, &PeerMessage::Challenge(challenge.number));
        }
    }

    fn ping_for_proof(&mut self, now: Time) {
        let provers =
            self.continuity.provers().filter(|&(node, _)| self.is_reachable(node)).take(PROOF_PINGS);
        for (node, _) in Vec::from_iter(provers.filter(|&(_, is_due)| is_due)) {
            if let Some(peer) = self.peers.get_mut(&node)
                && peer.pings.hurry(now)
            {
                (peer.is_asked_for_proof, self.next_due) = (true, Some(now));
            }
        }
    }

    fn close(&mut self, net: &mut dyn Transport, conn: Conn) {
        self.dialled.remove(&conn);
        self.continuity.on_closed(conn);
        net.close(conn);
    }

    fn ping(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        node: NodeId,
        reserved_bytes: u64,
        measure: Option<Measurement>,
        fresh_seed: &dyn Fn() -> u64,
    ) {
        if let Some(conn) = self.dial(net, node, Channel::Control)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            let (claim, cookie) =
                (peer.credit.claim(reserved_bytes), self.cookies.offer(now, node, fresh_seed));
            let is_new = self.continuity.newness() != Newness::None;
            parvol_wire::send(net, conn, &PeerMessage::Ping { claim, cookie, is_new, measure });
            peer.pings.on_ping_sent(now);
            self.probes.on_ping_sent(node, peer.health.is_reachable(), now);
            peer.was_asked_too_early = false;
            self.continuity.on_ping_sent(node);
        }
    }

    fn dial(&mut self, net: &mut dyn Transport, node: NodeId, channel: Channel) -> Option<Conn> {
        let (peer, hello) = (self.peers.get_mut(&node)?, self.hello.as_ref()?);
        Some(peer.channels.conn_or_dial(channel, || {
            let conn = net.connect_node(node, peer.address);
            if matches!(channel, Channel::Urgent | Channel::SpareUrgent) {
                net.set_class(conn, TrafficClass::Urgent);
            }
            parvol_wire::send(net, conn, hello);
            self.continuity.on_dialled(net, conn);
            self.dialled.insert(conn, node);
            conn
        }))
    }

    fn hang_up(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.credit = Credit::default();
        peer.pings.on_hang_up(now);
        peer.channels.take_all().for_each(|conn| self.close(net, conn));
        self.continuity.on_hang_up(node);
        self.note_silence(now, node);
        self.next_due = Some(now);
    }

    fn note_silence(&mut self, now: Time, node: NodeId) {
        let change = self.peers.get_mut(&node).and_then(|peer| peer.health.on_silence(now));
        self.changed.extend(change.map(|change| (node, change)));
    }

    /// Replaces the connections to a peer, in case one of them is dead. Many groups may ask for that at once.
    pub fn reconnect(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.may_reconnect_at <= now) {
            peer.may_reconnect_at = now + STUCK;
            tracing::info!(peer = %node, "replacing the connections to a peer that stores nothing");
            self.close_data_channels(net, node);
        }
    }

    pub fn close_all_data_channels(&mut self, net: &mut dyn Transport) {
        for node in Vec::from_iter(self.peers.keys().copied()) {
            self.close_data_channels(net, node);
        }
    }

    /// Closes all connections to a peer but the one for pings. They are dialled again on demand.
    fn close_data_channels(&mut self, net: &mut dyn Transport, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        for conn in peer.channels.take_all_but_control() {
            self.close(net, conn);
        }
        self.changed.push((node, PeerChange::Disrupted));
    }

    fn advance_path_checks(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(hello) = &self.hello else { return };
        for (&node, peer) in &mut self.peers {
            if !peer.health.is_reachable() {
                // The check would fail for that reason alone, and hold up the peer's return.
                peer.health.path_check.cancel(net);
            }
            let had_failed = peer.health.path_check.has_failed();
            peer.health
                .path_check
                .advance(now, net, |net, payload| echo(net, hello, (node, peer.address), payload));
            if peer.health.path_check.has_failed() && !had_failed {
                tracing::warn!(peer = %node, "a peer answers pings, but no large message on a new connection");
                peer.pings.hurry(now);
            }
        }
    }

    fn advance_probes(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(hello) = &self.hello else { return };
        let dial = |net: &mut dyn Transport, node| {
            self.peers.get(&node).map(|peer| echo(net, hello, (node, peer.address), &Payload::EMPTY))
        };
        self.probes.advance(net, now, dial);
        self.probing = self.probes.conns().collect();
    }

    /// The peer whose path check uses a connection.
    fn checked_on(&mut self, conn: Conn) -> Option<&mut Peer> {
        self.peers.values_mut().find(|peer| peer.health.path_check.conn() == Some(conn))
    }

    /// `entry_read_bytes` gives the payload that the store is reading for entries to a peer.
    pub fn check_invariants(&self, entry_read_bytes: impl Fn(NodeId) -> u64) {
        let mut open = 0;
        for (&node, peer) in &self.peers {
            for conn in peer.channels.conns() {
                assert_eq!(self.dialled.get(&conn), Some(&node), "a connection's peer");
                open += 1;
            }
            let reserved_bytes = peer.channels.all_reserved_bytes();
            assert!(
                reserved_bytes == 0 || reserved_bytes <= entry_read_bytes(node),
                "room in the queue to {node} is reserved for nothing"
            );
        }
        assert!(self.dialled.len() <= open + self.unwanted.len(), "a connection belongs to no peer");
        assert!(self.peers.is_empty() || self.next_due.is_some(), "no peer will be pinged again");
    }
}

impl Peer {
    fn new(node: NodeId, address: SocketAddr, now: Time) -> Self {
        Self {
            address,
            channels: PeerChannels::default(),
            pings: PingSchedule::new(now),
            health: PeerHealth::new(node),
            credit: Credit::default(),
            boot: None,
            is_local: false,
            has_stored_trust_id: false,
            is_asked_for_proof: false,
            was_asked_too_early: false,
            may_reconnect_at: now,
            next_keep_alives: now,
            pinged_on: None,
        }
    }

    fn time_round_trip(&mut self, trips: &mut RoundTrips, now: Time) {
        let Some(due) = self.pings.due_since() else { return };
        self.health.link.on_pong(due, now);
        trips.on_any_link = trips.on_any_link.max(now - due);
        if self.pings.is_hot(now) {
            trips.on_busy_links = trips.on_busy_links.max(now - due);
        }
    }

    fn is_comparable(&self) -> bool {
        self.health.is_reachable() && !self.is_local
    }

    fn forget_recognition(&mut self) {
        self.has_stored_trust_id = false;
        self.was_asked_too_early = self.pings.unanswered_since().is_some();
    }

    fn due(&self, timeout: Duration) -> Time {
        self.pings.due(timeout, self.health.is_reachable())
    }
}

/// Asks a peer to send a payload back, on a new connection.
fn echo(
    net: &mut dyn Transport,
    hello: &Hello,
    (node, address): (NodeId, SocketAddr),
    payload: &Payload,
) -> Conn {
    let conn = net.connect_node(node, address);
    parvol_wire::send(net, conn, hello);
    parvol_wire::send_with(net, conn, &PeerMessage::Echo, payload);
    conn
}

/// Whether the sender is checking on its leader, or has given up on it.
fn misses_a_leader(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Group {
            group_message: GroupMessage::Consensus(Message { body: Body::PreVote(_), .. }),
            ..
        }
    )
}
