//! Connections to nodes, and the judgement of whether a node is there.
//!
//! A node that owes an answer and says nothing is pinged. Its event loop answers pings at once, so
//! a slow request never looks like a dead node. A node that owes nothing is sent nothing.
//!
//! Pings do not show that data gets through. So a call that waits long has the path to its node checked. Its own
//! connection is pinged too, since one can die while the node's others work.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_io::{Conn, NetEvent};
use parvol_types::control::Layout;
use parvol_types::limits::PAGE_CHANNEL_BYTES;
use parvol_types::timing::{BEAT, Backoff, HANG_UP, OVERDUE, POLL, SILENCE};
use parvol_types::{ChunkId, NodeId, Time, TrafficClass, VolumeId};
use parvol_wire::{
    self as wire, Caller, Frame, Hello, PathCheck, Payload, Request, RequestBody, Response, ResponseBody,
    Transport,
};
use tracing::{debug, warn};

use crate::patience::{Lateness, Patience, RecentWaits};

/// The tag of requests whose answers say only that the node is there.
pub(crate) const IGNORED_TAG: u64 = 0;

/// A connection to a node. Urgent transfers have their own, and so has each size of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Channel {
    /// Fences, pings and the search for leaders.
    Control,
    /// It has a spare connection, for when the first waits for a lost packet.
    Urgent,
    /// So has this one. A node may hold reads back, and a log must not wait behind them.
    ShortReads,
    Pages,
    Bulk,
    /// Half of the long reads, since one thread sends all that one connection carries.
    LongReads,
}

impl Channel {
    pub fn for_read(bytes: u64, tag: u64) -> Self {
        match Self::for_transfer(TrafficClass::by_size(bytes), bytes) {
            Self::Urgent => Self::ShortReads,
            Self::Bulk if tag % 2 == 1 => Self::LongReads,
            channel => channel,
        }
    }

    /// The place of its spare connection, if it is urgent enough to have one.
    pub fn spare(self) -> Option<usize> {
        [Self::Urgent, Self::ShortReads].iter().position(|&urgent| urgent == self)
    }

    pub fn for_transfer(class: TrafficClass, bytes: u64) -> Self {
        if class == TrafficClass::Urgent {
            Self::Urgent
        } else if bytes <= PAGE_CHANNEL_BYTES {
            Self::Pages
        } else {
            Self::Bulk
        }
    }
}

#[derive(Debug)]
struct Link {
    address: SocketAddr,
    /// Whether the connections lead to an earlier address.
    moved: bool,
    channels: [Option<Conn>; 6],
    spares: [Option<Conn>; 2],
    /// Until then a channel that has no connection uses another's.
    stands_in_until: Time,
    /// Since when the node has owed an answer and said nothing.
    quiet_since: Option<Time>,
    lateness: Lateness,
    waits: RecentWaits,
    pinged: Option<Time>,
    /// Present from the loss of its connections until it is heard again.
    outage: Option<Outage>,
    path: PathCheck,
    /// Whether the node's last echo said that it may be leaving our connections unread.
    is_busy: bool,
}

#[derive(Clone, Copy, Debug)]
struct Outage {
    since: Time,
    redial_at: Time,
}

#[derive(Debug)]
struct Connection {
    node: NodeId,
    /// When it was dialled, until the node has answered on it.
    new_since: Option<Time>,
    /// When bytes were last seen to arrive or to leave the queue, and what was queued at the last look.
    moved_at: Time,
    unsent_bytes: usize,
    /// When it was sent a ping, if no bytes have arrived since.
    pinged_at: Option<Time>,
}

#[derive(Debug)]
pub(crate) struct Links {
    hello: Hello,
    volume: VolumeId,
    links: BTreeMap<NodeId, Link>,
    nodes: BTreeMap<Conn, Connection>,
    patience: Patience,
    /// Of all nodes, since most of a large volume's have answered few calls of late.
    waits: RecentWaits,
}

impl Links {
    pub fn new(layout: &Layout) -> Self {
        let hello = Hello::new(layout.cluster, Caller::Client { volume: layout.volume });
        let mut links = Self {
            hello,
            volume: layout.volume,
            links: BTreeMap::new(),
            nodes: BTreeMap::new(),
            patience: Patience::default(),
            waits: RecentWaits::default(),
        };
        links.set_layout(layout);
        links
    }

    /// Nodes that the layout no longer names are kept: a group may be ahead of it or behind.
    /// Must come before the first connection.
    pub fn call_as_reader(&mut self) {
        self.hello.from = Caller::Reader { volume: self.volume };
    }

    pub fn set_layout(&mut self, layout: &Layout) {
        self.hello.levels.oldest = self.hello.levels.oldest.max(layout.level);
        for node in &layout.nodes {
            let link = self.links.entry(node.node).or_insert(Link {
                address: node.address,
                moved: false,
                channels: [None; 6],
                spares: [None; 2],
                stands_in_until: Time::default(),
                quiet_since: None,
                lateness: Lateness::default(),
                waits: RecentWaits::default(),
                pinged: None,
                outage: None,
                path: PathCheck::default(),
                is_busy: false,
            });
            link.moved |= link.address != node.address;
            link.address = node.address;
        }
    }

    /// The node at the other end, if the connection is ours and open.
    pub fn node_of(&self, conn: Conn) -> Option<NodeId> {
        self.nodes.get(&conn).map(|connection| connection.node)
    }

    /// Whether there is no reason to think that the node does not hear us. The connections of one that is silent are
    /// kept for a while, so that nothing has to be sent again if it was only short of a processor.
    pub fn is_reachable(&self, now: Time, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| {
            let timeout = || link.pong_timeout(now, self.patience, SILENCE);
            link.outage.is_none() && link.pinged.is_none_or(|pinged| now - pinged < timeout())
        })
    }

    /// A node has given its final answer to a call that it has had for this long.
    pub fn note_wait(&mut self, now: Time, node: NodeId, wait: Duration) {
        self.waits.note(now, wait);
        self.links.get_mut(&node).into_iter().for_each(|link| link.waits.note(now, wait));
    }

    /// What a timeout for a call to this node comes to. Every remedy for a late call asks here.
    pub fn call_timeout(&self, now: Time, node: Option<NodeId>, timeout: Duration) -> Duration {
        let link = node.and_then(|node| self.links.get(&node));
        self.patience
            .stretch_for_call(timeout, link.map_or(Duration::ZERO, |it| it.usual_wait(now, &self.waits)))
    }

    /// Starts to check the path to a node, unless that has just been done.
    pub fn check_path(&mut self, now: Time, net: &mut impl Transport, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.path.request(now);
            link.advance_path_check(now, net, node, (&self.hello, self.volume));
        }
    }

    /// The same with as long a message as the last check of `other` had, so that the two can be compared.
    pub fn check_path_like(&mut self, now: Time, net: &mut impl Transport, node: NodeId, other: NodeId) {
        self.lengthen_path_check(now, node, self.checked_bytes(other));
        self.check_path(now, net, node);
    }

    /// A message of this length may be what the path loses.
    pub fn lengthen_path_check(&mut self, now: Time, node: NodeId, bytes: usize) {
        if let Some(link) = self.links.get_mut(&node) {
            link.path.lengthen(now, bytes);
        }
    }

    pub fn has_passed_path_check_like(&self, now: Time, node: NodeId, other: NodeId) -> bool {
        self.has_passed_path_check(now, node) && self.checked_bytes(node) >= self.checked_bytes(other)
    }

    fn checked_bytes(&self, node: NodeId) -> usize {
        self.links.get(&node).map_or(0, |link| link.path.checked_bytes())
    }

    pub fn has_passed_path_check(&self, now: Time, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.path.has_passed(now))
    }

    pub fn has_failed_path_check(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.path.has_failed())
    }

    /// Has a quiet connection show that it works, however long the answers on it take.
    pub fn ping_if_quiet(&mut self, now: Time, net: &mut impl Transport, conn: Conn) {
        if let Some(connection) = self.nodes.get_mut(&conn)
            && now - connection.moved_at >= OVERDUE
            && connection.pinged_at.is_none()
        {
            connection.pinged_at = Some(now);
            wire::send(net, conn, &ping(self.volume));
        }
    }

    /// The same for all of a node's connections.
    pub fn ping_all_quiet(&mut self, now: Time, net: &mut impl Transport, node: NodeId) {
        let Some(&Link { channels, spares, .. }) = self.links.get(&node) else { return };
        channels.into_iter().chain(spares).flatten().for_each(|conn| self.ping_if_quiet(now, net, conn));
    }

    /// For how long such a ping has gone unanswered.
    pub fn ping_wait(&self, now: Time, conn: Conn) -> Duration {
        self.nodes.get(&conn).and_then(|it| it.pinged_at).map_or(Duration::ZERO, |at| now - at)
    }

    /// Whether nothing has moved on a connection for this long, although its node is not busy and a new
    /// connection may work.
    pub fn is_dead(&mut self, now: Time, net: &mut impl Transport, conn: Conn, timeout: Duration) -> bool {
        let Some(connection) = self.nodes.get_mut(&conn) else { return false };
        // What the socket has yet to be offered would count as progress once it is taken.
        net.flush();
        let (link, unsent_bytes) = (&self.links[&connection.node], net.unsent_bytes(conn));
        // A socket takes a short queue whole, whether or not anything gets through.
        let is_draining =
            (1..std::mem::replace(&mut connection.unsent_bytes, unsent_bytes)).contains(&unsent_bytes);
        if is_draining || link.is_busy {
            connection.moved_at = now;
        }
        now - connection.moved_at >= timeout
            && (link.path.has_passed(now) || link.path.has_failed_lengthened(now))
    }

    /// Takes the event if it is about a path check.
    pub fn handle_path_check(&mut self, now: Time, net: &mut impl Transport, event: NetEvent) {
        let checked = self.links.iter_mut().find(|(_, link)| link.path.conn() == Some(event.conn()));
        let Some((&node, link)) = checked else { return };
        let had_failed = link.path.has_failed();
        if let NetEvent::Closed(_) = event {
            link.path.on_closed(now);
        } else if let Ok(Some(echo)) = wire::receive::<Response>(net, event.conn()) {
            link.is_busy = echo.header.answer.is_err();
            link.path.on_echo(now, net, &echo.payload);
        }
        // TCP may have backed off for minutes on the connections that the fault held up.
        if had_failed && !link.path.has_failed() {
            self.hang_up(now, net, node);
        }
    }

    /// Whether it is time to find out if an unreachable node is back, by sending it something small.
    pub fn may_redial(&self, now: Time, node: NodeId) -> bool {
        self.redial_at(node).is_some_and(|redial_at| now >= redial_at)
    }

    /// When that is, unless an attempt is under way.
    pub fn redial_at(&self, node: NodeId) -> Option<Time> {
        Some(self.links.get(&node).filter(|link| link.quiet_since.is_none())?.outage?.redial_at)
    }

    /// Queues a request for a node that is reachable or may be redialled.
    pub fn send(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (node, channel): (NodeId, Channel),
        request: &Request,
        payload: &Payload,
    ) -> Conn {
        self.await_answer(now, node);
        self.send_unanswered(now, net, (node, channel), request, payload)
    }

    /// The same for one that gets no answer.
    pub fn send_unanswered(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (node, channel): (NodeId, Channel),
        request: &Request,
        payload: &Payload,
    ) -> Conn {
        let link = self.links.get_mut(&node).expect("a reachable node has an address");
        let may_dial = link.channels[channel as usize].is_some() || link.stands_in_until <= now;
        let stand_in = if may_dial { None } else { link.working_conn(&self.nodes) };
        let dial = || {
            let conn = net.connect_node(node, link.address);
            if channel.spare().is_some() {
                net.set_class(conn, TrafficClass::Urgent);
            }
            wire::send(net, conn, &self.hello);
            self.nodes.insert(
                conn,
                Connection { node, new_since: Some(now), moved_at: now, unsent_bytes: 0, pinged_at: None },
            );
            conn
        };
        let conn = stand_in.unwrap_or_else(|| *link.channels[channel as usize].get_or_insert_with(dial));
        wire::send_with(net, conn, request.packed().as_ref().unwrap_or(request), payload);
        conn
    }

    /// Sends a node's small requests over its spare connection from now on, if they use `slow`.
    pub fn avoid(&mut self, (node, channel): (NodeId, Channel), slow: Conn) {
        if let Some(link) = self.links.get_mut(&node)
            && let Some(spare) = channel.spare()
            && link.channels[channel as usize] == Some(slow)
        {
            std::mem::swap(&mut link.channels[channel as usize], &mut link.spares[spare]);
        }
    }

    /// The node still owes an answer, whatever else it has said.
    pub fn await_answer(&mut self, now: Time, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.quiet_since.get_or_insert(now);
        }
    }

    /// The next response on a connection that has news. A node that talks nonsense is hung up on.
    pub fn receive(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        conn: Conn,
    ) -> Option<(NodeId, Frame<Response>)> {
        let connection = self.nodes.get_mut(&conn)?;
        (connection.moved_at, connection.pinged_at) = (now, None);
        let node = connection.node;
        match wire::receive(net, conn) {
            Ok(frame) => {
                let link = self.links.get_mut(&node).expect("a connection has a link");
                let is_pong = frame
                    .as_ref()
                    .is_some_and(|it: &Frame<Response>| matches!(it.header.answer, Ok(ResponseBody::Pong)));
                link.lateness.note_heard(now, is_pong);
                (link.quiet_since, link.pinged) = (None, None);
                if frame.is_some() {
                    (link.outage, connection.new_since) = (None, None);
                }
                Some((node, frame?))
            }
            Err(error) => {
                warn!(%node, "hanging up: {error}");
                self.hang_up(now, net, node);
                None
            }
        }
    }

    /// The loss of a connection that has worked takes the node's others with it. The failure of a new one does not,
    /// because they could not be replaced: a credential may have expired since they were opened.
    pub fn on_closed(&mut self, now: Time, net: &mut impl Transport, conn: Conn) {
        let Some(&Connection { node, new_since, .. }) = self.nodes.get(&conn) else { return };
        let link = self.links.get_mut(&node).expect("a connection has a link");
        let Some(since) = new_since.filter(|_| link.working_conn(&self.nodes).is_some()) else {
            return self.hang_up(now, net, node);
        };
        link.lateness.forget_pings();
        link.stands_in_until = now + OVERDUE + 4 * (now - since);
        link.pinged.take_if(|_| link.channels[Channel::Control as usize] == Some(conn));
        for slot in link.channels.iter_mut().chain(&mut link.spares) {
            slot.take_if(|open| *open == conn);
        }
        self.nodes.remove(&conn);
        net.close(conn);
    }

    /// Closes all of a node's connections. What they carried is lost.
    pub fn hang_up(&mut self, now: Time, net: &mut impl Transport, node: NodeId) {
        let link = self.links.get_mut(&node).expect("only a known node is hung up on");
        for conn in link.channels.iter_mut().chain(&mut link.spares).filter_map(Option::take) {
            self.nodes.remove(&conn);
            net.close(conn);
        }
        if link.outage.is_none() {
            debug!(%node, address = %link.address, "lost the connections to a node");
        }
        let since = link.outage.map_or(now, |outage| outage.since);
        let redial_at = now + Backoff { first: POLL, longest: SILENCE }.clamp((now - since) / 4);
        (link.quiet_since, link.pinged, link.moved) = (None, None, false);
        link.lateness.forget_pings();
        link.outage = Some(Outage { since, redial_at });
    }

    /// Pings the nodes that are quiet, and hangs up on those that stay so. It must run on every beat while an answer is owed.
    pub fn watch(&mut self, now: Time, net: &mut impl Transport) {
        self.patience = Patience::new(now, self.links.values().map(|link| &link.lateness));
        for (&node, link) in &mut self.links {
            link.advance_path_check(now, net, node, (&self.hello, self.volume));
        }
        let is_quiet = |link: &Link| {
            link.quiet_since.is_some_and(|since| now - since >= BEAT.max(link.usual_wait(now, &self.waits)))
        };
        let troubled = self.links.iter().filter(|(_, link)| link.moved || is_quiet(link));
        for node in troubled.map(|(node, _)| *node).collect::<Vec<_>>() {
            let link = self.links.get_mut(&node).expect("it was just listed");
            let timeout = link.pong_timeout(now, self.patience, HANG_UP);
            if link.moved || link.pinged.is_some_and(|pinged| now - pinged >= timeout) {
                self.hang_up(now, net, node);
            } else if link.pinged.is_none() {
                link.pinged = Some(now);
                link.lateness.note_ping(now);
                self.send(now, net, (node, Channel::Control), &ping(self.volume), &Payload::EMPTY);
            }
        }
    }
}

impl Link {
    /// A node that is short of a processor may be as late with a pong as with a call.
    fn pong_timeout(&self, now: Time, patience: Patience, timeout: Duration) -> Duration {
        patience.stretch(timeout).max(timeout - SILENCE + self.waits.usual(now))
    }

    fn usual_wait(&self, now: Time, of_all: &RecentWaits) -> Duration {
        self.waits.usual(now).max(of_all.usual(now))
    }

    /// One that the node has answered on. The one for pings is the last choice, since data would hold them up.
    fn working_conn(&self, connections: &BTreeMap<Conn, Connection>) -> Option<Conn> {
        let open = self.channels.into_iter().chain(self.spares).flatten();
        open.rev().find(|conn| connections[conn].new_since.is_none())
    }

    fn advance_path_check(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        node: NodeId,
        (hello, volume): (&Hello, VolumeId),
    ) {
        let had_failed = self.path.has_failed();
        self.path.advance(now, net, |net, payload| {
            let conn = net.connect_node(node, self.address);
            wire::send(net, conn, hello);
            wire::send_with(net, conn, &ping(volume), payload);
            conn
        });
        if self.path.has_failed() && !had_failed {
            warn!(%node, address = %self.address, "a node echoes no large message on a new connection");
        }
    }
}

fn ping(volume: VolumeId) -> Request {
    Request::new(IGNORED_TAG, ChunkId { volume, index: 0 }, RequestBody::Ping)
}
