//! The connections to other nodes, and who is alive: once for each pair of nodes, never per group.
//!
//! A node sends only on connections that it dialled. The answer to a ping vouches for both directions
//! and for the peer's disk. [`Peers`] does the I/O, and the [`PeerTable`] holds what is known of each peer.

mod channels;
mod dialer;
mod peer;
mod pings;
mod probes;
mod spare_route;
mod supplies;
mod table;
mod turns;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_consensus::{Body, Message, Occasion, RollCall};
use parvol_io::Conn;
use parvol_types::control::{Newness, NodeAddress};
use parvol_types::limits::{PEER_BACKLOG_BYTES, SMALL_WRITE_BYTES};
use parvol_types::lineage::DiskPosition;
use parvol_types::timing::{HICCUP, IDLE_PING, OVERDUE};
use parvol_types::{ChunkId, NodeId, Time, TrustId};
use parvol_wire::{DiskIdentity, Hello, Payload, Transport};

pub(crate) use self::channels::Channel;
use self::dialer::Dialer;
use self::peer::Peer;
use self::pings::hang_up_after;
use self::probes::Probes;
use self::supplies::Supplies;
pub(crate) use self::table::PeerTable;
use crate::Doubt;
use crate::continuity::{Continuity, Cookies};
use crate::health::{PeerChange, RoundTrips};
use crate::space::{Credit, Totals};
use crate::{Config, GroupMessage, HostId, Measurement, PeerMessage, Pong, Recognition};

/// How many peers are pinged at once to prove a new connection. One answer is enough.
const PROOF_PINGS: usize = 3;

pub(crate) struct Peers {
    host: Option<HostId>,
    timeout: Duration,
    pub table: PeerTable,
    /// Those in the table that the managers no longer name. They stay for as long as they alone prove that this node
    /// has run without a break. Otherwise a change of all its peers would leave its next replicas untrusted.
    former: BTreeSet<NodeId>,
    dialer: Dialer,
    pub supplies: Supplies,
    pub continuity: Continuity,
    pub cookies: Cookies,
    /// The connections of the path checks, as of the last [`Self::advance`].
    checked: Vec<Conn>,
    probes: Probes,
    /// The same for the probes.
    probing: Vec<Conn>,
    unwanted: Vec<Conn>,
    /// Present once a pong has come.
    pub round_trips: Option<RoundTrips>,
    /// Those that have come back on connections which this node has dialled.
    pub roll_call_answers: Vec<(NodeId, PeerMessage)>,
    /// How far this node's disk has got, for the next pings.
    pub own_position: Option<DiskPosition>,
    /// What peers have kept of that, until the node has compared it with its disk.
    pub shown_positions: Vec<DiskPosition>,
    /// The peers whose last pong said that this is an old copy of the disk.
    pub refusing: BTreeSet<NodeId>,
}

impl Peers {
    pub fn new(config: &Config, trust: TrustId, now: Time) -> Self {
        let continuity = Continuity::new(config, IDLE_PING, hang_up_after(config.peer_timeout));
        Self {
            host: config.host,
            timeout: config.peer_timeout,
            round_trips: None,
            probes: Probes::new(config.peer_timeout, continuity.lease()),
            continuity,
            cookies: Cookies::new(config, trust, now),
            table: PeerTable::new(config.id),
            former: BTreeSet::new(),
            dialer: Dialer::default(),
            supplies: Supplies::default(),
            checked: Vec::new(),
            probing: Vec::new(),
            unwanted: Vec::new(),
            roll_call_answers: Vec::new(),
            own_position: None,
            shown_positions: Vec::new(),
            refusing: BTreeSet::new(),
        }
    }

    /// Hangs up on every peer if this process has been held up for as long as they wait. It may have been
    /// restored meanwhile. It does the same if it is known to have been.
    pub fn begin_step(&mut self, net: &mut dyn Transport, now: Time, was_resumed: bool) {
        if self.continuity.begin_step(net, now, was_resumed) {
            for node in Vec::from_iter(self.table.ids()) {
                self.hang_up(net, now, node);
            }
        }
    }

    pub fn end_step(&mut self, now: Time) {
        self.continuity.expect_step_by(self.table.next_due().map(|due| due.max(now)));
    }

    /// Ends the node's isolation, and tells its peers of its new trust id.
    pub fn rejoin(&mut self, net: &mut dyn Transport, now: Time, identity: DiskIdentity) {
        if let Some(disk) = self.dialer.identity() {
            // Peers name again whatever is dropped here to make room.
            let displaced = Some(disk.displaced).filter(|ids| ids.contains(&None)).unwrap_or_default();
            *disk = DiskIdentity { displaced, ..identity };
        }
        self.announce_identity(net, now);
        self.continuity.rejoin(net);
        self.refusing.clear();
    }

    /// Tells every peer of a trust id under which another copy of this disk has run. If there is no room to, the peer
    /// that named it does not count as knowing this copy, so nothing that it votes in is readmitted.
    fn displace(&mut self, net: &mut dyn Transport, now: Time, other: TrustId, named_by: NodeId) {
        let Some(disk) = self.dialer.identity().filter(|disk| !disk.displaced.contains(&Some(other))) else {
            return;
        };
        if let Some(free) = disk.displaced.iter_mut().find(|place| place.is_none()) {
            *free = Some(other);
            self.announce_identity(net, now);
        } else if let Some(peer) = self.table.get_mut(named_by) {
            peer.has_stored_trust_id = false;
        }
    }

    fn announce_identity(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(&mut identity) = self.dialer.identity() else { return };
        for peer in self.table.iter_mut() {
            peer.forget_recognition();
            if let Some(conn) = peer.channels.conn(Channel::Control) {
                parvol_wire::send(net, conn, &PeerMessage::Reopened(Box::new(identity)));
                peer.pings.hurry(now);
            }
        }
        self.table.mark_due(now);
    }

    /// A peer that pings on a new connection has given up its old ones, even if this node has not seen them close.
    pub fn on_ping(&mut self, conn: Conn, node: NodeId, now: Time) {
        self.continuity.on_ping(conn, node, now);
        if self
            .table
            .get_mut(node)
            .and_then(|peer| peer.pinged_on.replace(conn))
            .is_some_and(|old| old != conn)
        {
            self.table.note_lost_messages(node);
        }
    }

    /// A connection that a peer had dialled is closed.
    pub fn on_call_ended(&mut self, conn: Conn, node: NodeId) {
        self.continuity.end_lease(conn, node);
        self.supplies.on_closed(conn);
        self.table.get_mut(node).and_then(|peer| peer.pinged_on.take_if(|it| *it == conn));
        self.table.note_lost_messages(node);
    }

    /// Whether this run of a node has pinged on an earlier connection too, since it last became a peer.
    pub fn has_called_before(&mut self, node: NodeId, trust: TrustId, conn: Conn) -> bool {
        self.table.knows(node)
            && !self.former.contains(&node)
            && self.continuity.has_called_before(node, trust, conn)
    }

    /// Whether entries that follow a peer's votes keep arriving, for any chunk.
    pub fn is_supplying(&self, node: NodeId, now: Time) -> bool {
        self.table.is_up(node) && self.supplies.are_arriving(node, now)
    }

    /// Whether a roll call may end without a peer's answer.
    pub fn is_lost(&mut self, node: NodeId, call: RollCall, now: Time) -> bool {
        let is_silent = !self.table.is_reachable(node);
        let is_lost =
            !self.table.knows(node) || self.probes.is_lost(node, call, self.table.health(node), now);
        self.table.need_news_of(node, now);
        if !is_lost && call.occasion == Occasion::Request && now - (Time { nanos: call.began }) >= OVERDUE {
            self.table.check_path(node, now);
        }
        if is_silent && !is_lost {
            self.table.mark_due(now);
        }
        is_lost
    }

    /// Whether an election might now wait seconds for this peer, which does not work and yet is not lost.
    pub fn may_hold_up_election(&mut self, node: NodeId, now: Time) -> bool {
        (!self.table.is_up(node) || self.probes.is_mute(node))
            && !self.is_lost(node, RollCall { began: now.nanos, occasion: Occasion::Election }, now)
    }

    pub fn configure(&mut self, hello: Hello, addresses: &[NodeAddress], now: Time) {
        self.dialer.set_hello(hello);
        self.former = self.table.ids().collect();
        for named in addresses {
            self.former.remove(&named.node);
        }
        self.former.iter().for_each(|&node| self.continuity.forget_calls(node));
        let former = self.table.addresses().filter(|it| self.former.contains(&it.node));
        self.set_table(&Vec::from_iter(addresses.iter().copied().chain(former)), now);
        self.drop_former_peers(now);
    }

    fn drop_former_peers(&mut self, now: Time) {
        if self.former.is_empty() {
            return;
        }
        let is_prover = |node| self.continuity.is_prover(node);
        let has_other_prover = self.table.ids().any(|node| !self.former.contains(&node) && is_prover(node));
        let (needed, dropped): (BTreeSet<_>, _) =
            self.former.iter().partition(|&&node| !has_other_prover && is_prover(node));
        if !dropped.is_empty() {
            self.former = needed;
            self.set_table(
                &Vec::from_iter(self.table.addresses().filter(|it| !dropped.contains(&it.node))),
                now,
            );
        }
    }

    fn set_table(&mut self, addresses: &[NodeAddress], now: Time) {
        for peer in self.table.configure(addresses, now) {
            self.continuity.forget(peer.id);
            self.unwanted.extend(peer.channels.conns().chain(peer.health.path_check.conn()));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.table.next_due().into_iter().chain(self.continuity.deadline()).min()
    }

    /// Asks whether each connection for entries still gets through. Many groups may ask for that at once.
    pub fn send_keep_alives(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        let Some(peer) = self.table.get_mut(node).filter(|_| !self.continuity.is_isolated()) else { return };
        for channel in peer.start_keep_alives(now) {
            if let Some(conn) = self.dialer.open(net, &mut self.continuity, peer, channel) {
                self.continuity.send(net, conn, &PeerMessage::KeepAlive, &Payload::EMPTY);
            }
        }
    }

    /// Whether all entries that were sent to a peer have left.
    pub fn is_drained(&self, net: &dyn Transport, node: NodeId) -> bool {
        self.table
            .get(node)
            .is_none_or(|peer| peer.channels.is_drained(|conn| self.continuity.is_backed_up(net, conn)))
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
        let Some(peer) = self.table.get_mut(node) else { return false };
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
        let Some(peer) = self.table.get_mut(to).filter(|peer| peer.health.is_reachable()) else { return };
        if self.continuity.is_isolated() {
            return;
        }
        let is_ping_sooner = peer.pings.note_message(misses_a_leader(message), now);
        let way = peer.channels.route(
            channel,
            message,
            payload,
            |conn| self.continuity.unsent_bytes(net, conn),
            now,
        );
        if let Some(conn) = self.dialer.open(net, &mut self.continuity, peer, way)
            && (channel != Channel::Control
                || self.continuity.unsent_bytes(net, Some(conn)) <= PEER_BACKLOG_BYTES)
        {
            self.continuity.send(net, conn, message, payload);
        }
        // Proving a spare connection once it is needed could wait for the very packet that it is to go round.
        if let Some(spare) = channel.spare(message) {
            self.dialer.open(net, &mut self.continuity, peer, spare);
        }
        if is_ping_sooner {
            self.table.mark_due(now);
        }
    }

    /// The channel for an entry that has room reserved: that of its class, unless that one is backed up.
    pub fn channel_for_entry(&self, net: &dyn Transport, to: NodeId, payload: &Payload) -> Channel {
        let Some(peer) = self.table.get(to) else { return Channel::for_payload(payload) };
        peer.channels.channel_for_entry(payload, |conn| self.continuity.unsent_bytes(net, conn))
    }

    /// Whether a channel is open, and has next to nothing queued.
    pub fn is_clear(&self, net: &dyn Transport, to: NodeId, channel: Channel) -> bool {
        let conn = self.table.get(to).and_then(|peer| peer.channels.conn(channel));
        conn.is_some() && self.continuity.unsent_bytes(net, conn) <= SMALL_WRITE_BYTES
    }

    /// An urgent entry may be waiting for a lost packet. Those that follow take the other connection.
    pub fn divert_entries(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.table.get_mut(node) {
            peer.channels.divert_entries(now);
        }
    }

    /// The same for acks.
    pub fn divert_acks(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.table.get_mut(node) {
            peer.channels.divert_acks(now);
        }
    }

    /// The payload of the entries of this size that have room [reserved](Self::reserve) and are not yet queued.
    pub fn reserved_bytes(&self, node: NodeId, payload_bytes: u64) -> u64 {
        self.table.get(node).map_or(0, |peer| peer.channels.reserved_bytes(payload_bytes))
    }

    /// By how much that has grown in this step, for entries of all sizes.
    pub fn newly_reserved_bytes(&self, node: NodeId, now: Time) -> u64 {
        self.table.get(node).map_or(0, |peer| peer.channels.newly_reserved_bytes(now))
    }

    /// An entry for which room was [reserved](Self::reserve) is queued, or never will be.
    pub fn unreserve(&mut self, node: NodeId, payload_bytes: u64) {
        if let Some(peer) = self.table.get_mut(node) {
            peer.channels.unreserve(payload_bytes);
        }
    }

    /// The peer has called, so there is no point in waiting to call it.
    pub fn on_hello(&mut self, conn: Conn, node: NodeId, now: Time) {
        self.continuity.on_hello(conn, node, now);
        if let Some(peer) = self.table.get_mut(node).filter(|peer| !peer.health.is_reachable()) {
            // It may have been restored since its last pong.
            peer.doubt = peer.doubt.max(Doubt::Unchecked);
            peer.pings.redial_now(now);
            self.table.mark_due(now);
        }
    }

    pub fn has_dialled(&self, conn: Conn) -> bool {
        self.dialer.peer_on(conn).is_some() || self.checked.contains(&conn) || self.probing.contains(&conn)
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
        let Some(from) = self.dialer.peer_on(conn) else {
            self.probes.end(net, conn, true);
            if let Some(peer) = self.checked_on(conn)
                && let Ok(Some(echo)) = parvol_wire::receive::<PeerMessage>(net, conn)
            {
                peer.health.path_check.on_echo(now, net, &echo.payload);
                let node = peer.id;
                self.probes.note_path(node, self.table.health(node), now);
            }
            return;
        };
        while let Some(frame) = parvol_wire::receive::<PeerMessage>(net, conn).transpose() {
            match (frame.map(|frame| frame.header), self.table.get_mut(from)) {
                (Ok(PeerMessage::ChallengeReply(number)), _) => {
                    self.continuity.on_challenge_reply(from, number, now)
                }
                (Ok(answer), _) if answer.is_roll_call_answer() => {
                    self.roll_call_answers.push((from, answer))
                }
                (Ok(PeerMessage::KeepAlive), Some(peer)) => peer.channels.on_keep_alive(conn),
                (Ok(PeerMessage::StandbyGrant(grant)), Some(peer)) => peer.standby.on_grant(grant),
                (Ok(PeerMessage::NoticesResumes), Some(peer)) => peer.has_claimed_waiver = true,
                (Ok(PeerMessage::Doubt(doubt)), Some(peer)) => (peer.says_doubt, peer.doubt) = (doubt, doubt),
                (Ok(PeerMessage::KeptPosition { yours, is_older_copy, own }), Some(peer)) => {
                    (peer.says_older_copy, peer.running_disk) = (is_older_copy, Some(own));
                    self.shown_positions.extend(yours);
                }
                (Ok(PeerMessage::ViewOfCopies(copies, view)), Some(_)) => {
                    self.table.on_view(from, *copies, view)
                }
                (Ok(PeerMessage::Proved), _) => self.continuity.on_proved_by_peer(conn),
                (Ok(PeerMessage::Pong(pong)), Some(_)) if pong.node == from => {
                    let unnamed = pong.unnamed.filter(|_| pong.recognition != Recognition::Superseded);
                    self.on_pong(net, now, *pong, own_wait);
                    if let Some(other) = unnamed.filter(|&it| !is_own(it)) {
                        self.displace(net, now, other, from);
                    }
                }
                _ => return self.hang_up(net, now, from),
            }
        }
    }

    fn on_pong(&mut self, net: &mut dyn Transport, now: Time, mut pong: Pong, own_wait: Duration) {
        let from = pong.node;
        let Some(peer) = self.table.get_mut(from) else { return };
        // One peer's word costs only that peer, which counts as silent from now on.
        if peer.recognition(&pong) == Some(Recognition::Superseded) {
            if self.refusing.insert(from) {
                tracing::error!(
                    "node {from} says that another copy of this disk has taken over, and ignores this one; run only \
                     one of them, and if it is to be this one, restart it"
                );
            }
            return;
        }
        self.refusing.remove(&from);
        peer.time_round_trip(self.round_trips.get_or_insert_default(), now);
        self.probes.on_pong(from, now);
        self.cookies.on_pong(now, from, pong.shown);
        pong.testimony.take().into_iter().for_each(|it| self.cookies.relay(from, *it));
        if pong.has_called_before {
            self.continuity.note_earlier_call();
        }
        self.continuity.on_pong(net, from, pong.host, pong.server);
        let was_path_down = peer.health.is_path_down();
        let change = peer.on_pong(net, &pong, self.host, own_wait, now);
        self.probes.note_path(from, &peer.health, now);
        // TCP may have backed off for minutes on the connections that the fault held up.
        if was_path_down && !peer.health.is_path_down() {
            self.close_data_channels(net, from);
        }
        if self.probes.is_mute(from) {
            self.table.check_path(from, now);
        }
        self.table.changed.extend(change.map(|change| (from, change)));
        self.table.mark_due(now);
    }

    pub fn on_closed(&mut self, net: &mut dyn Transport, now: Time, conn: Conn) {
        if self.probing.contains(&conn) {
            self.probes.end(net, conn, false);
        }
        if self.checked.contains(&conn)
            && let Some(peer) = self.checked_on(conn)
        {
            peer.health.path_check.on_closed(now);
            self.table.mark_due(now);
        }
        let Some(node) = self.dialer.forget(conn) else { return };
        self.continuity.on_closed(conn);
        let Some(peer) = self.table.get_mut(node) else { return };
        if peer.channels.conn(Channel::Control) == Some(conn) {
            self.hang_up(net, now, node);
        } else if peer.channels.forget(conn) {
            self.table.changed.push((node, PeerChange::Disrupted));
        }
    }

    /// Pings, and gives up on peers, as is due. `reservations` gives the room that this node's leaders
    /// have reserved on each peer.
    pub fn advance(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        measure: Option<Measurement>,
        reservations: impl FnOnce() -> BTreeMap<NodeId, Totals>,
        fresh_seed: &dyn Fn() -> u64,
    ) {
        self.ping_for_proof(now);
        let Some(due) = self.table.next_due().filter(|&due| due <= now) else { return };
        self.drop_former_peers(now);
        for conn in std::mem::take(&mut self.unwanted) {
            self.close(net, conn);
        }
        // A node that was itself held up allows for answers that it has yet to read.
        if now - due > HICCUP {
            for peer in self.table.iter_mut() {
                peer.pings.restart_wait(now);
                peer.health.path_check.cancel(net);
            }
        }
        self.table.update_allowance();
        let (reservations, timeout) = (LazyCell::new(reservations), self.timeout.max(self.table.allowance()));
        let overdue = self.table.iter().filter(|peer| peer.due(timeout) <= now);
        for (node, asked) in overdue.map(|peer| (peer.id, peer.pings.unanswered_since())).collect::<Vec<_>>()
        {
            match asked {
                // The other node would take each such call, and its end, for a loss of its own connections.
                None if self.table.has_lost_address(node) => self.hang_up(net, now, node),
                None => self.ping(
                    net,
                    now,
                    node,
                    reservations.get(&node).copied().unwrap_or_default(),
                    measure,
                    fresh_seed,
                ),
                Some(asked) if now - asked < hang_up_after(timeout) => self.table.note_silence(now, node),
                Some(_) => self.hang_up(net, now, node),
            }
        }
        self.table.iter_mut().for_each(|peer| peer.advance_path_check(net, &self.dialer, now));
        self.checked = self.table.iter().filter_map(|peer| peer.health.path_check.conn()).collect();
        self.probes.advance(net, now, |net, node| {
            self.table.get(node).map(|peer| self.dialer.echo(net, node, peer.address, &Payload::EMPTY))
        });
        self.probing = self.probes.conns().collect();
        self.table.reschedule(timeout, self.probes.deadline());
    }

    /// Asks for the confirmation of this step's decisions, and again for those that are late.
    pub fn challenge(&mut self, net: &mut dyn Transport, now: Time) {
        let Some(challenge) = self.continuity.decisions.poll_challenge(now) else { return };
        let conn_to = |node: NodeId| {
            let peer = self
                .table
                .get(node)
                .filter(|it| it.health.is_reachable() && self.continuity.is_prover(node))?;
            peer.channels.conn(Channel::Control)
        };
        let quickest = challenge.to.and_then(conn_to);
        let others =
            self.table.in_turn().take_while(|_| quickest.is_none()).filter_map(|peer| conn_to(peer.id));
        for conn in quickest.into_iter().chain(others.take(challenge.peers)) {
            parvol_wire::send(net, conn, &PeerMessage::Challenge(challenge.number));
        }
    }

    fn ping_for_proof(&mut self, now: Time) {
        let provers =
            self.continuity.provers().filter(|&(node, _)| self.table.is_reachable(node)).take(PROOF_PINGS);
        for (node, _) in Vec::from_iter(provers.filter(|&(_, is_due)| is_due)) {
            if let Some(peer) = self.table.get_mut(node)
                && peer.pings.hurry(now)
            {
                peer.is_asked_for_proof = true;
                self.table.mark_due(now);
            }
        }
    }

    fn close(&mut self, net: &mut dyn Transport, conn: Conn) {
        self.dialer.forget(conn);
        self.continuity.on_closed(conn);
        net.close(conn);
    }

    fn ping(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        node: NodeId,
        Totals { reserved_bytes, debt_bytes }: Totals,
        measure: Option<Measurement>,
        fresh_seed: &dyn Fn() -> u64,
    ) {
        if let Some(peer) = self.table.get_mut(node)
            && let Some(conn) = self.dialer.open(net, &mut self.continuity, peer, Channel::Control)
        {
            let (claim, cookie) =
                (peer.credit.claim(reserved_bytes), self.cookies.offer(now, node, fresh_seed));
            // Whoever is asked to measure pings back on every beat.
            let measure = measure.filter(|_| peer.pings.is_neighbour || peer.pings.is_watched(now));
            let is_new = self.continuity.newness() != Newness::None;
            if let Some(request) = peer.standby.request(debt_bytes) {
                parvol_wire::send(net, conn, &PeerMessage::StandbyRequest(request));
            }
            // Until the peer has answered this run, what it keeps may be the evidence against this disk.
            if let Some(position) = self.own_position.filter(|_| peer.has_stored_trust_id) {
                parvol_wire::send(net, conn, &PeerMessage::Position(position));
            }
            for (chunk, copies, number) in std::mem::take(&mut peer.untold_copies).into_values() {
                parvol_wire::send(net, conn, &PeerMessage::OldCopies(chunk, Box::new(copies), number));
            }
            parvol_wire::send(net, conn, &PeerMessage::Ping { claim, cookie, is_new, measure });
            peer.on_ping_sent(now);
            self.probes.on_ping_sent(node, peer.health.is_reachable(), now);
            self.continuity.on_ping_sent(node);
        }
    }

    fn hang_up(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        let Some(peer) = self.table.get_mut(node) else { return };
        peer.credit = Credit::default();
        peer.has_claimed_waiver = false;
        peer.views_of_copies.clear();
        peer.pings.on_hang_up(now);
        peer.channels.take_all().for_each(|conn| self.close(net, conn));
        self.continuity.on_hang_up(node);
        self.table.note_silence(now, node);
        self.table.mark_due(now);
    }

    /// Replaces the connections to a peer, in case one of them is dead. Many groups may ask for that at once.
    pub fn reconnect(&mut self, net: &mut dyn Transport, now: Time, node: NodeId) {
        if self.table.get_mut(node).is_some_and(|peer| peer.start_reconnect(now)) {
            tracing::info!(peer = %node, "replacing the connections to a peer that stores nothing");
            self.close_data_channels(net, node);
        }
    }

    pub fn close_all_data_channels(&mut self, net: &mut dyn Transport) {
        for node in Vec::from_iter(self.table.ids()) {
            self.close_data_channels(net, node);
        }
    }

    /// Closes all connections to a peer but the one for pings. They are dialled again on demand.
    fn close_data_channels(&mut self, net: &mut dyn Transport, node: NodeId) {
        let Some(peer) = self.table.get_mut(node) else { return };
        for conn in peer.channels.take_all_but_control() {
            self.close(net, conn);
        }
        self.table.changed.push((node, PeerChange::Disrupted));
    }

    /// The peer whose path check uses a connection.
    fn checked_on(&mut self, conn: Conn) -> Option<&mut Peer> {
        self.table.iter_mut().find(|peer| peer.health.path_check.conn() == Some(conn))
    }

    /// `entry_read_bytes` gives the payload that the store is reading for entries to a peer.
    pub fn check_invariants(&self, entry_read_bytes: impl Fn(NodeId) -> u64) {
        let mut open = 0;
        for peer @ &Peer { id: node, .. } in self.table.iter() {
            for conn in peer.channels.conns() {
                assert_eq!(self.dialer.peer_on(conn), Some(node), "a connection's peer");
                open += 1;
            }
            let reserved_bytes = peer.channels.all_reserved_bytes();
            assert!(
                reserved_bytes == 0 || reserved_bytes <= entry_read_bytes(node),
                "room in the queue to {node} is reserved for nothing"
            );
        }
        assert!(self.dialer.open_channels() <= open + self.unwanted.len(), "a connection belongs to no peer");
        assert!(self.table.count() == 0 || self.table.next_due().is_some(), "no peer will be pinged again");
    }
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
