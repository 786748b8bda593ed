//! Mutual TLS as a wrapper around a [`Net`], with the same bounds and the same back-pressure.
//!
//! Bytes are encrypted only as the socket takes them, and decrypted only as the inbox has room, so a
//! connection holds at most one more turn's worth each way than it would in the clear. Nothing that
//! a caller sends is passed up before its standing is known.

mod admission;
mod session;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parvol_io::{
    Blocks, Conn, DetachedSocket, Framing, Net, NetEvent, PeerIdentity, Reactor, Remote, Sockets, TcpProbe,
};
use parvol_types::access::Principal;
use parvol_types::limits::{
    HANDSHAKES_PER_ACCEPT, SEAL_BYTES, SHORT_TRANSFER_BYTES, SOCKET_TURN_BYTES, accepts_per_turn,
};
use parvol_types::{NodeId, Time, TrafficClass};

pub use self::admission::Callers;
use self::admission::Refused;
use self::session::Session;
use crate::{Credential, Grant, node_name};

/// Anyone can cause a refusal, so they cannot all be logged.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// The TLS state of one event loop's connections. The default one has no credential, and passes
/// everything through.
#[derive(Default)]
pub struct TlsTransport {
    credential: Option<Credential>,
    grant: Option<Grant>,
    callers: Callers,
    sessions: BTreeMap<Conn, Box<Session>>,
    /// Sessions with something to encrypt.
    unsealed: BTreeSet<Conn>,
    /// Sessions with something to decrypt, once their inboxes have room.
    unopened: BTreeSet<Conn>,
    /// Sessions whose inboxes hold memory.
    holding: BTreeSet<Conn>,
    /// Unauthenticated callers whose handshakes wait for a turn, so that a crowd of them cannot hold up the loop.
    queue: VecDeque<Conn>,
    /// Sessions to be closed, because a renewal or a revocation has withdrawn the trust in their other ends.
    distrusted: Vec<Conn>,
    /// How many revocations there were when the sessions were last checked.
    revocations_seen: usize,
    /// The nodes that have proved who they are, and then refused our credential as revoked.
    revokers: BTreeSet<NodeId>,
    blocks: Blocks,
    handshakes_this_turn: usize,
    /// How long the last turn took.
    turn_time: Duration,
    events: VecDeque<NetEvent>,
    quiet_until: Option<Time>,
}

impl TlsTransport {
    /// With a credential, every call to a node is encrypted, and `callers` says who may call.
    pub fn new(credential: Option<Credential>, grant: Option<Grant>, callers: Callers) -> Self {
        let callers = if credential.is_some() { callers } else { Callers::Anyone };
        Self { credential, grant, callers, ..Self::default() }
    }

    /// Who may call.
    pub fn callers(&self) -> Callers {
        self.callers
    }

    /// How many nodes have ever refused a credential of this transport as revoked.
    pub fn nodes_that_call_us_revoked(&self) -> usize {
        self.revokers.len()
    }

    /// Changes what later connections show. Those that are open go on, unless the credential
    /// [shuts them out](Credential::shuts_out). The next poll closes those.
    pub fn renew(&mut self, credential: Credential, grant: Grant) {
        self.grant = Some(grant);
        self.switch_to(credential);
    }

    /// Whether [`Self::refresh`] has anything to do.
    pub fn is_outdated(&self) -> bool {
        self.credential.as_ref().is_some_and(|credential| {
            credential.revocations().count() != self.revocations_seen
                || self.grant.is_none() && credential.is_superseded()
        })
    }

    /// Closes the connections of revoked credentials, and takes up a renewed one unless a grant is tied to the old.
    pub fn refresh(&mut self) {
        let Some(present) = &self.credential else { return };
        self.switch_to(if self.grant.is_some() { present.clone() } else { present.latest() });
    }

    fn switch_to(&mut self, credential: Credential) {
        self.revocations_seen = credential.revocations().count();
        if let Some(earlier) = &self.credential {
            let distrusted =
                self.sessions.iter().filter(|(_, session)| session.is_shut_out(&credential, earlier));
            self.distrusted.extend(distrusted.map(|(&conn, _)| conn));
        }
        self.credential = Some(credential);
    }

    /// The network to use in place of `net`, which must be the same one each time.
    pub fn over<'a, N: Net>(&'a mut self, net: &'a mut N) -> TlsNet<'a, N> {
        TlsNet { tls_transport: self, net }
    }

    /// In place of [`Reactor::wait`], which knows nothing of the work that is left here.
    pub fn wait(&mut self, reactor: &mut Reactor, deadline: Option<Time>) {
        let has_work = !self.sessions.is_empty() && self.end_turn(reactor.net());
        reactor.wait(if has_work { Some(parvol_io::now()) } else { deadline });
        self.turn_time = reactor.turn_time();
    }

    /// The memory that it decrypts into.
    pub fn blocks(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Whether the trust in its other end has been withdrawn. It shows no more input, and the next poll closes it.
    pub fn is_distrusted(&self, conn: Conn) -> bool {
        self.distrusted.contains(&conn)
    }

    /// Takes an open connection out, with its session. It must not be distrusted. See [`Sockets::detach`].
    pub fn detach(&mut self, sockets: &mut Sockets, conn: Conn) -> Option<Detached> {
        assert!(!self.is_distrusted(conn), "a distrusted connection would escape its close");
        Some(Detached { socket: sockets.detach(conn)?, session: self.forget(conn) })
    }

    /// See [`Sockets::attach`]. A connection that has been admitted needs no credential here.
    pub fn attach(&mut self, sockets: &mut Sockets, conn: Conn, Detached { socket, session }: Detached) {
        sockets.attach(conn, socket);
        if let Some(mut session) = session {
            session.backed_up = true;
            self.sessions.insert(conn, session);
            for set in [&mut self.unsealed, &mut self.unopened, &mut self.holding] {
                set.insert(conn);
            }
        }
    }

    /// Whether a connection on this thread has a session.
    pub fn is_encrypted(&self, conn: Conn) -> bool {
        self.sessions.contains_key(&conn)
    }

    /// See [`Net::principal`].
    pub fn principal(&self, conn: Conn) -> Principal {
        match self.sessions.get(&conn) {
            Some(session) => session.principal,
            None if self.callers == Callers::Anyone => Principal::Unchecked,
            None => Principal::Unauthenticated,
        }
    }

    /// See [`Net::peer_identity`].
    pub fn peer_identity(&self, net: &impl Net, conn: Conn) -> Option<PeerIdentity> {
        let credential = self.sessions.get(&conn).and_then(|it| crate::identity::id_of(it.certificate()?));
        credential.map(PeerIdentity::Credential).or_else(|| net.peer_identity(conn))
    }

    /// See [`Net::unsent_bytes`].
    pub fn unsent_bytes(&self, net: &impl Net, conn: Conn) -> usize {
        net.unsent_bytes(conn) + self.sessions.get(&conn).map_or(0, |it| it.unsealed_bytes())
    }

    /// See [`Net::remote`].
    pub fn remote(&self, net: &impl Net, conn: Conn) -> Remote {
        match net.remote(conn) {
            Remote::Finished if self.sessions.get(&conn).is_some_and(|it| !it.has_opened_all) => {
                Remote::HalfClosed
            }
            remote => remote,
        }
    }

    /// See [`Net::inbox`].
    pub fn inbox<'a>(&'a mut self, net: &'a mut impl Net, conn: Conn) -> Option<&'a mut BytesMut> {
        let is_distrusted = self.is_distrusted(conn);
        match self.sessions.get_mut(&conn) {
            Some(session) if is_distrusted || session.principal == Principal::Unauthenticated => {
                Some(&mut session.nothing)
            }
            Some(session) => Some(&mut session.inbox),
            None => net.inbox(conn),
        }
    }

    /// Gives whether there is more to do without news from the network.
    fn end_turn(&mut self, net: &mut impl Net) -> bool {
        self.over(net).flush();
        self.handshakes_this_turn = 0;
        self.holding.retain(|conn| self.sessions.get_mut(conn).is_some_and(|session| session.holds_memory()));
        !self.events.is_empty()
            || !self.distrusted.is_empty()
            || !self.queue.is_empty()
            || self.unopened.iter().any(|conn| self.sessions[conn].has_room())
            || self.unsealed.iter().any(|&conn| net.unsent_bytes(conn) == 0)
    }

    fn forget(&mut self, conn: Conn) -> Option<Box<Session>> {
        self.unsealed.remove(&conn);
        self.unopened.remove(&conn);
        self.sessions.remove(&conn)
    }
}

/// A connection between two threads.
pub struct Detached {
    socket: DetachedSocket,
    session: Option<Box<Session>>,
}

/// A [`Net`] seen through a [`TlsTransport`].
pub struct TlsNet<'a, N> {
    tls_transport: &'a mut TlsTransport,
    net: &'a mut N,
}

impl<N: Net> TlsNet<'_, N> {
    /// Turns the news of the socket into news of what is above it.
    fn translate(&mut self, event: NetEvent) -> Option<NetEvent> {
        let conn = event.conn();
        match (event, self.tls_transport.sessions.get_mut(&conn)) {
            (NetEvent::Accepted(_), _) if self.tls_transport.callers == Callers::Cluster => {
                self.start_tls(conn)
            }
            (NetEvent::Received(_), Some(session)) if session.principal == Principal::Unauthenticated => {
                if !std::mem::replace(&mut session.queued, true) {
                    self.tls_transport.queue.push_back(conn);
                }
                return None;
            }
            (NetEvent::Received(_), Some(_)) => return self.open(conn),
            (NetEvent::Drained(_), Some(session)) => {
                // The event may be older than the last flush, which may have queued more or told of the end already.
                let is_left = session.unsealed_bytes() + self.net.unsent_bytes(conn) > 0;
                return (std::mem::replace(&mut session.backed_up, is_left) && !is_left).then_some(event);
            }
            (NetEvent::Closed(_), Some(_)) => drop(self.tls_transport.forget(conn)),
            _ => {}
        }
        Some(event)
    }

    /// Decrypts what there is room for, and admits an unauthenticated caller that has now said enough.
    fn open(&mut self, conn: Conn) -> Option<NetEvent> {
        let tls_transport = &mut *self.tls_transport;
        let is_finished = self.net.remote(conn) == Remote::Finished;
        let (session, sealed) = (tls_transport.sessions.get_mut(&conn)?, self.net.inbox(conn)?);
        let was_unauthenticated = session.principal == Principal::Unauthenticated;
        let opened = session.open(sealed, &mut tls_transport.blocks).and_then(|grown| {
            if was_unauthenticated {
                let credential = tls_transport.credential.as_ref().expect("a session has a credential");
                session.principal = tls_transport.callers.admit(session, credential)?;
            }
            Ok(grown && session.principal != Principal::Unauthenticated && !session.inbox.is_empty())
        });
        session.has_opened_all = is_finished && sealed.is_empty();
        if sealed.is_empty() {
            tls_transport.unopened.remove(&conn);
        } else {
            tls_transport.unopened.insert(conn);
        }
        if session.can_seal() {
            tls_transport.unsealed.insert(conn);
        }
        tls_transport.holding.insert(conn);
        match opened {
            Ok(grown) => (grown || session.has_opened_all).then_some(NetEvent::Received(conn)),
            Err(refused) => {
                tls_transport.revokers.extend(session.revoker(&refused));
                Some(self.refuse(conn, &refused))
            }
        }
    }

    fn refuse(&mut self, conn: Conn, refused: &Refused) -> NetEvent {
        let now = parvol_io::now();
        if self.tls_transport.quiet_until.is_none_or(|until| until <= now) {
            self.tls_transport.quiet_until = Some(now + WARN_EVERY);
            tracing::warn!("closing a connection: {refused}");
        }
        self.close(conn);
        NetEvent::Closed(conn)
    }

    /// Encrypts and sends for the chosen sessions, and sends what is queued in the clear.
    fn seal_where(&mut self, is_chosen: impl Fn(&Session) -> bool) {
        let Self { tls_transport: TlsTransport { sessions, unsealed, events, .. }, net } = self;
        unsealed.retain(|&conn| {
            let session = sessions.get_mut(&conn).expect("a session is forgotten everywhere");
            if !is_chosen(session) {
                return true;
            }
            for _ in 0..SOCKET_TURN_BYTES / SEAL_BYTES {
                if !session.can_seal() || net.unsent_bytes(conn) > 0 {
                    break;
                }
                // One at a time, so that the first is on its way while the next is encrypted.
                net.send(conn, session.seal());
                net.flush();
            }
            let is_left = session.unsealed_bytes() > 0 || net.unsent_bytes(conn) > 0;
            if std::mem::replace(&mut session.backed_up, is_left) && !is_left {
                events.push_back(NetEvent::Drained(conn));
            }
            session.can_seal()
        });
        net.flush();
    }

    fn queue(&mut self, conn: Conn, add: impl FnOnce(&mut Session)) {
        let session = self.tls_transport.sessions.get_mut(&conn).expect("the caller has looked");
        add(session);
        if session.can_seal() {
            self.tls_transport.unsealed.insert(conn);
        }
    }
}

impl<N: Net> Net for TlsNet<'_, N> {
    fn connect(&mut self, address: SocketAddr) -> Conn {
        assert!(self.tls_transport.credential.is_none(), "under TLS a caller must say which node it means");
        self.net.connect(address)
    }

    fn connect_node(&mut self, node: NodeId, address: SocketAddr) -> Conn {
        let conn = self.net.connect(address);
        if let Some(credential) = &self.tls_transport.credential {
            let session = Session::calling(credential, node_name(node), Principal::Node(node));
            self.tls_transport.sessions.insert(conn, Box::new(session));
            let preamble = admission::preamble(credential, self.tls_transport.grant.as_ref());
            self.queue(conn, |session| session.push_copy(&preamble));
        }
        conn
    }

    fn principal(&self, conn: Conn) -> Principal {
        self.tls_transport.principal(conn)
    }

    fn start_tls(&mut self, conn: Conn) {
        let Some(credential) =
            self.tls_transport.credential.as_ref().filter(|_| self.net.inbox(conn).is_some())
        else {
            return;
        };
        self.tls_transport
            .sessions
            .entry(conn)
            .or_insert_with(|| Box::new(Session::answering(credential, self.tls_transport.callers)));
        if self.net.inbox(conn).is_some_and(|early| !early.is_empty()) {
            self.translate(NetEvent::Received(conn));
        }
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        if let Some(session) = self.tls_transport.sessions.get_mut(&conn) {
            session.is_urgent = class == TrafficClass::Urgent;
        }
        self.net.set_class(conn, class);
    }

    fn set_framing(&mut self, conn: Conn, framing: Option<Framing>) {
        self.net.set_framing(conn, framing);
    }

    fn send_copy(&mut self, conn: Conn, bytes: &[u8]) {
        if self.tls_transport.sessions.contains_key(&conn) {
            self.queue(conn, |session| session.push_copy(bytes));
        } else {
            self.net.send_copy(conn, bytes);
        }
    }

    fn send(&mut self, conn: Conn, bytes: Bytes) {
        if self.tls_transport.sessions.contains_key(&conn) {
            self.queue(conn, |session| session.push(bytes));
        } else {
            self.net.send(conn, bytes);
        }
    }

    fn flush(&mut self) {
        self.seal_where(|session| session.is_urgent || session.unsealed_bytes() <= SHORT_TRANSFER_BYTES);
        if !self.tls_transport.unsealed.is_empty() {
            self.seal_where(|_| true);
        }
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.tls_transport.unsent_bytes(self.net, conn)
    }

    fn has_unread_input(&mut self, conn: Conn) -> bool {
        self.tls_transport.is_encrypted(conn) && self.net.inbox(conn).is_some_and(|sealed| !sealed.is_empty())
            || self.net.has_unread_input(conn)
    }

    fn remote(&self, conn: Conn) -> Remote {
        self.tls_transport.remote(self.net, conn)
    }

    fn peer_identity(&self, conn: Conn) -> Option<PeerIdentity> {
        self.tls_transport.peer_identity(self.net, conn)
    }

    fn probe(&self, conn: Conn) -> Option<TcpProbe> {
        self.net.probe(conn)
    }

    fn refresh_remotes(&mut self) {
        self.net.refresh_remotes();
    }

    fn allow_half_close(&mut self, conn: Conn) {
        self.net.allow_half_close(conn);
    }

    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut> {
        self.tls_transport.inbox(self.net, conn)
    }

    fn expect(&mut self, conn: Conn, bytes: usize) {
        match self.tls_transport.sessions.get_mut(&conn) {
            Some(session) => session.expected_bytes = bytes,
            None => self.net.expect(conn, bytes),
        }
    }

    fn close(&mut self, conn: Conn) {
        if let Some(session) = self.tls_transport.forget(conn) {
            self.net.send(conn, session.finish());
        }
        self.net.close(conn);
    }

    fn poll(&mut self) -> Option<NetEvent> {
        loop {
            let tls_transport = &mut *self.tls_transport;
            // What has arrived is decrypted first, since the socket's `Closed` takes it away.
            let event = if let Some(conn) = tls_transport.distrusted.pop() {
                tls_transport.sessions.contains_key(&conn).then(|| self.refuse(conn, &Refused::Distrusted))
            } else if let Some(event) = tls_transport.events.pop_front() {
                tls_transport.sessions.contains_key(&event.conn()).then_some(event)
            } else if let Some(&conn) =
                tls_transport.unopened.iter().find(|conn| tls_transport.sessions[conn].has_room())
            {
                self.open(conn)
            } else if tls_transport.handshakes_this_turn
                < HANDSHAKES_PER_ACCEPT * accepts_per_turn(tls_transport.turn_time)
                && let Some(conn) = tls_transport.queue.pop_front()
            {
                if let Some(session) = tls_transport.sessions.get_mut(&conn) {
                    session.queued = false;
                    tls_transport.handshakes_this_turn += 1;
                }
                self.open(conn)
            } else {
                let event = self.net.poll()?;
                self.translate(event)
            };
            if event.is_some() {
                return event;
            }
        }
    }
}
