//! The connections to other nodes, and who is alive: once for each pair of nodes, never per group.
//!
//! A node sends only on connections that it dialled. The answer to a ping vouches for both directions
//! and for the peer's disk. It pings a peer often only while they talk so much that pings cost little
//! beside it, or when a group misses its leader; `journal/pings.md` says why.

mod fitness;
mod turns;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_consensus::{Body, Message};
use parvol_io::{Conn, Net};
use parvol_types::control::NodeAddress;
use parvol_types::limits::{PAGE_LANE_BYTES, PEER_BACKLOG_BYTES, SMALL_WRITE_BYTES, SPARE_BACKLOG_BYTES};
use parvol_types::{ChunkId, NodeId, Time, TrafficClass};
use parvol_wire::{Caller, DiskIdentity, Hello, PathCheck, Payload};

use self::fitness::Probation;
use self::turns::Turns;
use crate::continuity::Continuity;
use crate::detour::Detour;
use crate::space::Credit;
use crate::{Condition, Config, PeerMessage, Recognition, Talk};

const BUSY_PING: Duration = Duration::from_millis(50);
const IDLE_PING: Duration = Duration::from_secs(2);
/// Each message warms a link by this much, and time cools it: heat builds above 200 messages a second.
const MESSAGE_HEAT: Duration = Duration::from_millis(5);
const HOT: Duration = Duration::from_millis(250);
/// It leaves a busy link hot for a second after the peer's silence has stopped the traffic.
const HOTTEST: Duration = Duration::from_millis(1250);
/// After this long without an answer, TCP has backed off so far that a new connection is quicker.
const HANG_UP_AFTER: Duration = Duration::from_secs(2);
const FIRST_REDIAL: Duration = Duration::from_millis(10);
const LAST_REDIAL: Duration = Duration::from_secs(2);
/// What a node that was itself held up allows for answers that it has yet to read.
const GRACE: Duration = Duration::from_millis(100);

/// How many peers are pinged at once to prove a new connection. One answer is enough.
const PROOF_PINGS: usize = 3;

/// TCP delivers in order, so each kind of traffic has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Everything without a payload. The receiver never pushes back on it.
    Control,
    Urgent,
    Page,
    Large,
    Repair,
    /// Where acks go during a [`Detour`].
    SpareAcks,
    /// The same for urgent entries.
    SpareUrgent,
}

const LANES: usize = Lane::SpareUrgent as usize + 1;

impl Lane {
    pub fn for_payload(payload: &Payload) -> Self {
        match (Self::by_size(payload.len() as u64), payload.class()) {
            (Self::Control, _) => Self::Control,
            (_, TrafficClass::Urgent) => Self::Urgent,
            (Self::Urgent, TrafficClass::Bulk) => Self::Page,
            (lane, TrafficClass::Bulk) => lane,
        }
    }

    /// The lane on which room is reserved for an entry. A group does not know its entries' classes.
    fn by_size(bytes: u64) -> Self {
        match bytes {
            0 => Self::Control,
            _ if bytes <= SMALL_WRITE_BYTES => Self::Urgent,
            _ if bytes <= PAGE_LANE_BYTES => Self::Page,
            _ => Self::Large,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Up,
    /// It answers pings, but its disk is stuck or a check of the path has failed.
    Stalled,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    /// It is no longer stalled. Nothing that was sent to it meanwhile was dropped.
    Recovered,
    /// Any other change of its health, or a connection has broken.
    Disrupted,
}

struct Peer {
    address: SocketAddr,
    lanes: [Option<Conn>; LANES],
    acks: Detour,
    urgent_entries: Detour,
    health: Health,
    /// When the unanswered ping left.
    asked: Option<Time>,
    next_ping: Time,
    /// When the link's heat will have gone.
    cold_at: Time,
    redial_after: Duration,
    /// The payload of entries that groups were allowed to send and that is not yet queued, by lane.
    reserved: [u64; LANES],
    turns: [Turns; LANES],
    credit: Credit,
    /// Whether its last pong said that it has durably stored this disk's trust id.
    has_stored_trust_id: bool,
    /// Whether the unanswered ping left before this node drew that id.
    was_asked_under_old_id: bool,
    /// As of its last pong.
    condition: Condition,
    path: PathCheck,
    /// Whether its last check of the path or this node's had failed, at its last pong.
    is_path_down: bool,
    probation: Probation,
    may_reconnect_at: Time,
    /// The payload that each lane has been given.
    queued_bytes: [u64; LANES],
    /// The connections that had a queue at the last pong, and how much of that payload had left.
    backed_up: [Option<(Conn, u64)>; LANES],
    /// A little after such a queue was last seen to move.
    draining_until: Time,
    /// Whether the last pong came before that.
    is_draining: bool,
}

pub(crate) struct Peers {
    pub continuity: Continuity,
    /// Nothing is dialled until the node knows its cluster.
    hello: Option<Hello>,
    peers: BTreeMap<NodeId, Peer>,
    dialled: BTreeMap<Conn, NodeId>,
    /// The connections of the path checks, as of the last [`Self::advance`].
    checked: Vec<Conn>,
    unwanted: Vec<Conn>,
    next_due: Option<Time>,
    /// Peers whose health has changed, or to which messages may have been lost.
    pub changed: Vec<(NodeId, PeerChange)>,
    /// Whether a peer has said that this is an old copy of the disk.
    pub is_superseded: bool,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            continuity: Continuity::new(config.host, IDLE_PING, HANG_UP_AFTER.max(config.peer_timeout)),
            hello: None,
            peers: BTreeMap::new(),
            dialled: BTreeMap::new(),
            checked: Vec::new(),
            unwanted: Vec::new(),
            next_due: None,
            changed: Vec::new(),
            is_superseded: false,
        }
    }

    /// Hangs up on every peer if this process has been held up for as long as they wait. It may have been
    /// restored meanwhile.
    pub fn begin_step(&mut self, net: &mut dyn Net, now: Time) {
        if self.continuity.begin_step(now) {
            for node in Vec::from_iter(self.peers.keys().copied()) {
                self.hang_up(net, now, node);
            }
        }
    }

    pub fn end_step(&mut self, now: Time) {
        self.continuity.expect_step_by(self.next_due.map(|due| due.max(now)));
    }

    /// Ends the node's isolation, and tells its peers of its new trust id.
    pub fn rejoin(&mut self, net: &mut dyn Net, now: Time, identity: DiskIdentity) {
        if let Some(Hello { from: Caller::Node { disk, .. }, .. }) = &mut self.hello {
            *disk = identity;
        }
        for peer in self.peers.values_mut() {
            (peer.has_stored_trust_id, peer.was_asked_under_old_id) = (false, peer.asked.is_some());
            if let Some(conn) = peer.lanes[Lane::Control as usize] {
                parvol_wire::send(net, conn, &PeerMessage::Reopened(Box::new(identity)));
                peer.next_ping = now;
            }
        }
        self.next_due = Some(now);
        self.continuity.rejoin(net);
    }

    /// Messages to or from a peer may have been dropped.
    pub fn note_lost_messages(&mut self, node: NodeId) {
        if self.is_reachable(node) {
            self.changed.push((node, PeerChange::Disrupted));
        }
    }

    pub fn configure(&mut self, hello: Hello, addresses: &[NodeAddress], now: Time) {
        self.hello = Some(hello);
        let mut before = std::mem::take(&mut self.peers);
        for &NodeAddress { node, address } in addresses {
            let peer = if before.get(&node).is_some_and(|peer| peer.address == address) {
                before.remove(&node).expect("it was just seen")
            } else {
                self.changed.push((node, PeerChange::Disrupted));
                Peer::new(address, now)
            };
            self.peers.insert(node, peer);
        }
        for (node, peer) in before {
            self.continuity.forget(node);
            self.unwanted.extend(peer.lanes.into_iter().flatten().chain(peer.path.conn()));
            self.changed.push((node, PeerChange::Disrupted));
        }
        self.next_due = Some(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_due.into_iter().chain(self.continuity.deadline()).min()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.health == Health::Up)
    }

    /// Whether a peer answers pings.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.health != Health::Silent)
    }

    /// In ascending order.
    pub fn reachable(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.health != Health::Silent).map(|(&node, _)| node)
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
        if let Some(peer) =
            self.peers.get_mut(&node).filter(|peer| peer.asked.is_none() && peer.next_ping > now)
        {
            peer.next_ping = now;
            self.next_due = Some(now);
        }
    }

    /// Whether all entries that were sent to a peer have left.
    pub fn is_drained(&self, net: &dyn Net, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| {
            let for_entries = peer.lanes[..Lane::Repair as usize].iter();
            peer.reserved == [0; LANES]
                && for_entries.map(|&conn| self.continuity.unsent_bytes(net, conn)).sum::<u64>() == 0
        })
    }

    /// The room that a peer keeps from writes, as of its last grant.
    pub fn headroom_bytes(&self, node: NodeId) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.credit.headroom_bytes())
    }

    /// Takes room for one entry in a peer's backlog, if there is any and it is this chunk's turn.
    pub fn reserve(
        &mut self,
        net: &dyn Net,
        now: Time,
        node: NodeId,
        chunk: ChunkId,
        payload_bytes: u64,
    ) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        let lane = Lane::by_size(payload_bytes) as usize;
        let unsent = self.continuity.unsent_bytes(net, peer.lanes[lane]);
        let fits = peer.turns[lane].admit(chunk, unsent + peer.reserved[lane], now);
        if fits {
            peer.reserved[lane] += payload_bytes;
        }
        fits
    }

    /// Queues a message, or drops it if this node is isolated, or the peer is silent or far behind with reading.
    pub fn send(
        &mut self,
        net: &mut dyn Net,
        now: Time,
        to: NodeId,
        lane: Lane,
        message: &PeerMessage,
        payload: &Payload,
    ) {
        let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.health != Health::Silent) else { return };
        if self.continuity.is_isolated() {
            return;
        }
        peer.cold_at = (peer.cold_at.max(now) + MESSAGE_HEAT).min(now + HOTTEST);
        if (peer.is_hot(now) || misses_a_leader(message)) && peer.next_ping > now + BUSY_PING {
            peer.next_ping = on_the_beat(now, BUSY_PING);
            self.next_due = Some(now);
        }
        let way = peer.spare_for(net, &self.continuity, now, lane, message).unwrap_or(lane);
        peer.queued_bytes[way as usize] += payload.len() as u64;
        if let Some(conn) = self.dial(net, to, way)
            && (lane != Lane::Control || self.continuity.unsent_bytes(net, Some(conn)) <= PEER_BACKLOG_BYTES)
        {
            self.continuity.send(net, conn, message, payload);
        }
    }

    /// The lane for an entry that has room reserved: that of its class, unless that one is backed up.
    pub fn lane_for_entry(&self, net: &dyn Net, to: NodeId, payload: &Payload) -> Lane {
        let lane = Lane::for_payload(payload);
        let conn = self.peers.get(&to).and_then(|peer| peer.lanes[lane as usize]);
        let is_backed_up = self.continuity.unsent_bytes(net, conn) >= PEER_BACKLOG_BYTES;
        if is_backed_up { Lane::by_size(payload.len() as u64) } else { lane }
    }

    /// An urgent entry may be waiting for a lost packet. Those that follow take the other connection.
    pub fn divert_entries(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.urgent_entries.switch(now);
        }
    }

    /// The same for acks.
    pub fn divert_acks(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.acks.switch(now);
        }
    }

    /// The payload of the entries of this size that have room [reserved](Self::reserve) and are not yet queued.
    pub fn reserved_bytes(&self, node: NodeId, payload_bytes: u64) -> u64 {
        self.peers.get(&node).map_or(0, |peer| peer.reserved[Lane::by_size(payload_bytes) as usize])
    }

    /// An entry for which room was [reserved](Self::reserve) is queued, or never will be.
    pub fn unreserve(&mut self, node: NodeId, payload_bytes: u64) {
        if let Some(peer) = self.peers.get_mut(&node) {
            let reserved = &mut peer.reserved[Lane::by_size(payload_bytes) as usize];
            *reserved = reserved.saturating_sub(payload_bytes);
        }
    }

    /// The peer has called, so there is no point in waiting to call it.
    pub fn on_hello(&mut self, conn: Conn, node: NodeId, now: Time) {
        self.continuity.on_hello(conn, node, now);
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.health == Health::Silent) {
            (peer.next_ping, peer.redial_after) = (now, FIRST_REDIAL);
            self.next_due = Some(now);
        }
    }

    pub fn has_dialled(&self, conn: Conn) -> bool {
        self.dialled.contains_key(&conn) || self.checked.contains(&conn)
    }

    /// Reads the answers on a connection that this node dialled. `own_wait` is how long its own disk takes.
    pub fn on_received(&mut self, net: &mut dyn Net, now: Time, conn: Conn, own_wait: Duration) {
        let Some(&from) = self.dialled.get(&conn) else {
            if let Some(peer) = self.checked_on(conn)
                && let Ok(Some(echo)) = parvol_wire::receive::<PeerMessage>(net, conn)
            {
                peer.path.on_echo(now, net, &echo.payload);
            }
            return;
        };
        while let Some(frame) = parvol_wire::receive::<PeerMessage>(net, conn).transpose() {
            let message = frame.map(|frame| frame.header);
            if matches!(message, Ok(PeerMessage::Proved)) {
                self.continuity.on_proved_by_peer(conn);
                continue;
            }
            let (Ok(PeerMessage::Pong { node, host, condition, grant, recognition }), Some(peer)) =
                (message, self.peers.get_mut(&from))
            else {
                return self.hang_up(net, now, from);
            };
            if node != from {
                return self.hang_up(net, now, from);
            }
            (peer.asked, peer.redial_after) = (None, FIRST_REDIAL);
            peer.credit.on_grant(grant);
            if !peer.was_asked_under_old_id {
                peer.has_stored_trust_id = recognition == Recognition::Stored;
                self.is_superseded |= recognition == Recognition::Superseded;
            }
            if !self.is_superseded {
                self.continuity.on_pong(net, from, host);
            }
            let stalled = condition.stalled_for.is_some() || peer.health == Health::Stalled;
            let is_busy =
                peer.is_hot(now) || stalled || peer.credit.is_unsettled() || !peer.has_stored_trust_id;
            peer.next_ping = on_the_beat(now, if is_busy { BUSY_PING } else { IDLE_PING });
            self.judge(net, now, from, condition, own_wait);
            self.next_due = Some(now);
        }
    }

    pub fn on_closed(&mut self, net: &mut dyn Net, now: Time, conn: Conn) {
        if self.checked.contains(&conn)
            && let Some(peer) = self.checked_on(conn)
        {
            peer.path.on_closed(now);
            self.next_due = Some(now);
        }
        let Some(node) = self.dialled.remove(&conn) else { return };
        self.continuity.on_closed(conn);
        let Some(peer) = self.peers.get_mut(&node) else { return };
        match peer.lanes.iter().position(|&lane| lane == Some(conn)) {
            Some(lane) if lane == Lane::Control as usize => self.hang_up(net, now, node),
            Some(lane) => {
                peer.lanes[lane] = None;
                self.changed.push((node, PeerChange::Disrupted));
            }
            None => {}
        }
    }

    /// Pings, and gives up on peers, as is due. `reservations` gives the room that this node's leaders
    /// have reserved on each peer.
    pub fn advance(
        &mut self,
        net: &mut dyn Net,
        now: Time,
        timeout: Duration,
        reservations: impl FnOnce() -> BTreeMap<NodeId, u64>,
    ) {
        self.ping_for_proof(now);
        let Some(due) = self.next_due.filter(|&due| due <= now) else { return };
        for conn in std::mem::take(&mut self.unwanted) {
            self.close(net, conn);
        }
        if now - due > GRACE {
            self.peers.values_mut().filter_map(|peer| peer.asked.as_mut()).for_each(|asked| *asked = now);
            self.peers.values_mut().for_each(|peer| peer.path.cancel(net));
        }
        let reservations = LazyCell::new(reservations);
        let overdue = self.peers.iter().filter(|(_, peer)| peer.due(timeout) <= now);
        for (node, asked) in overdue.map(|(&node, peer)| (node, peer.asked)).collect::<Vec<_>>() {
            match asked {
                None => self.ping(net, now, node, reservations.get(&node).copied().unwrap_or(0)),
                Some(asked) if now - asked < HANG_UP_AFTER.max(timeout) => {
                    self.set_health(now, node, Health::Silent)
                }
                Some(_) => self.hang_up(net, now, node),
            }
        }
        self.advance_path_checks(net, now);
        self.checked = self.peers.values().filter_map(|peer| peer.path.conn()).collect();
        self.next_due = self
            .peers
            .values()
            .flat_map(|peer| peer.path.deadline().into_iter().chain([peer.due(timeout)]))
            .min();
    }

    fn ping_for_proof(&mut self, now: Time) {
        let provers =
            self.continuity.provers().filter(|&(node, _)| self.is_reachable(node)).take(PROOF_PINGS);
        for (node, _) in Vec::from_iter(provers.filter(|&(_, is_due)| is_due)) {
            self.ping_now(node, now);
        }
    }

    fn close(&mut self, net: &mut dyn Net, conn: Conn) {
        self.dialled.remove(&conn);
        self.continuity.on_closed(conn);
        net.close(conn);
    }

    fn ping(&mut self, net: &mut dyn Net, now: Time, node: NodeId, reserved_bytes: u64) {
        if let Some(conn) = self.dial(net, node, Lane::Control)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            parvol_wire::send(net, conn, &PeerMessage::Ping(peer.credit.claim(reserved_bytes)));
            (peer.asked, peer.was_asked_under_old_id) = (Some(now), false);
            self.continuity.on_ping_sent(node);
        }
    }

    fn dial(&mut self, net: &mut dyn Net, node: NodeId, lane: Lane) -> Option<Conn> {
        let (peer, hello) = (self.peers.get_mut(&node)?, self.hello.as_ref()?);
        Some(*peer.lanes[lane as usize].get_or_insert_with(|| {
            let conn = net.connect_node(node, peer.address);
            if matches!(lane, Lane::Urgent | Lane::SpareUrgent) {
                net.set_class(conn, TrafficClass::Urgent);
            }
            parvol_wire::send(net, conn, hello);
            self.continuity.on_dialled(net, conn);
            self.dialled.insert(conn, node);
            conn
        }))
    }

    fn hang_up(&mut self, net: &mut dyn Net, now: Time, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        let lanes = std::mem::take(&mut peer.lanes);
        peer.credit = Credit::default();
        let waited = peer.asked.take().map_or(Duration::ZERO, |asked| now - asked);
        peer.next_ping = now + peer.redial_after.saturating_sub(waited);
        peer.redial_after = (peer.redial_after * 2).min(LAST_REDIAL);
        lanes.into_iter().flatten().for_each(|conn| self.close(net, conn));
        self.continuity.on_hang_up(node);
        self.set_health(now, node, Health::Silent);
        self.next_due = Some(now);
    }

    fn set_health(&mut self, now: Time, node: NodeId, health: Health) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.health != health) {
            let was_stalled = std::mem::replace(&mut peer.health, health) == Health::Stalled;
            if was_stalled {
                peer.probation.start(now);
            }
            tracing::info!(peer = %node, ?health, "a peer's health changed");
            let has_recovered = was_stalled && health == Health::Up;
            self.changed
                .push((node, if has_recovered { PeerChange::Recovered } else { PeerChange::Disrupted }));
        }
    }

    /// `entry_read_bytes` gives the payload that the store is reading for entries to a peer.
    pub fn check_invariants(&self, entry_read_bytes: impl Fn(NodeId) -> u64) {
        let mut open = 0;
        for (&node, peer) in &self.peers {
            for conn in peer.lanes.iter().flatten() {
                assert_eq!(self.dialled.get(conn), Some(&node), "a connection's peer");
                open += 1;
            }
            let reserved_bytes: u64 = peer.reserved.iter().sum();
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
    /// A new peer is believed to be up, so that nothing waits for a first ping.
    fn new(address: SocketAddr, now: Time) -> Self {
        Self {
            address,
            lanes: [None; LANES],
            acks: Detour::default(),
            urgent_entries: Detour::default(),
            health: Health::Up,
            asked: None,
            next_ping: now,
            cold_at: now,
            redial_after: FIRST_REDIAL,
            reserved: [0; LANES],
            turns: Default::default(),
            credit: Credit::default(),
            has_stored_trust_id: false,
            was_asked_under_old_id: false,
            condition: Condition::default(),
            path: PathCheck::default(),
            is_path_down: false,
            probation: Probation::default(),
            may_reconnect_at: now,
            queued_bytes: [0; LANES],
            backed_up: [None; LANES],
            draining_until: now,
            is_draining: false,
        }
    }

    fn spare_for(
        &self,
        net: &dyn Net,
        continuity: &Continuity,
        now: Time,
        lane: Lane,
        message: &PeerMessage,
    ) -> Option<Lane> {
        let spare = match lane {
            Lane::Control if self.acks.is_taken(now) && message.is_ack() => Lane::SpareAcks,
            Lane::Urgent if self.urgent_entries.is_taken(now) => Lane::SpareUrgent,
            _ => return None,
        };
        let unsent = continuity.unsent_bytes(net, self.lanes[spare as usize]);
        (unsent <= SPARE_BACKLOG_BYTES).then_some(spare)
    }

    fn is_hot(&self, now: Time) -> bool {
        self.cold_at >= now + HOT
    }

    fn due(&self, timeout: Duration) -> Time {
        match self.asked {
            None => self.next_ping,
            Some(asked) if self.health == Health::Silent => asked + HANG_UP_AFTER.max(timeout),
            Some(asked) => asked + timeout,
        }
    }
}

/// Whether the sender is checking on its leader, or has given up on it.
fn misses_a_leader(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Group { talk: Talk::Consensus(Message { body: Body::Poll(_), .. }), .. })
}

/// The next multiple of `period`, so that one wake-up serves all peers.
fn on_the_beat(now: Time, period: Duration) -> Time {
    Time { nanos: (now.nanos + 1).next_multiple_of(period.as_nanos() as u64) }
}
