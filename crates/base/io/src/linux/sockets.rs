//! A process's connections: edge-triggered epoll, and system calls that never block.

mod handover;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parvol_types::limits::accepts_per_turn;
use parvol_types::timing::BEAT;
use parvol_types::{Time, TrafficClass};
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::Shutdown;
use slab::Slab;

pub use self::handover::DetachedSocket;
use super::connection::{Connection, READABLE};
use super::inbox::Blocks;
use super::io_budget::IoBudget;
use super::listener::Listener;
use super::outbox::Outbox;
use super::tcp::{self, Delivery, Peer, TcpProbe};
use super::watch::{Watched, Watches};
use crate::{Conn, Framing, Net, NetEvent, PeerIdentity, Remote};

/// A `Conn` is a serial number above the slot in the table. Serial 0 names what is not a connection.
const SLOT_BITS: u32 = 20;
const OUTSIDER: u64 = 0;
const LISTENERS: u64 = 1;

/// How long a dialled connection may go without an acknowledgment, and how often it is looked at.
const DELIVERY: Duration = Duration::from_secs(1);

const EVENTS_PER_WAIT: usize = 256;

const HUNG_UP: EventFlags = EventFlags::RDHUP.union(EventFlags::HUP).union(EventFlags::ERR);

#[derive(Default)]
struct Table(Slab<Connection>);

impl Table {
    fn slot(conn: Conn) -> usize {
        (conn.0 % (1 << SLOT_BITS)) as usize
    }

    fn get(&self, conn: Conn) -> Option<&Connection> {
        self.0.get(Self::slot(conn)).filter(|it| it.id == conn.0)
    }

    fn get_mut(&mut self, conn: Conn) -> Option<&mut Connection> {
        self.0.get_mut(Self::slot(conn)).filter(|it| it.id == conn.0)
    }

    fn remove(&mut self, conn: Conn) -> Option<Connection> {
        self.get(conn)?;
        Some(self.0.remove(Self::slot(conn)))
    }
}

/// The real [`Net`], from [`Reactor::net`](super::Reactor::net).
pub struct Sockets {
    epoll: Rc<OwnedFd>,
    ready: Vec<Event>,
    listeners: Vec<Listener>,
    watches: Watches,
    table: Table,
    serial: u64,
    blocks: Blocks,
    /// Connections that are readable or whose inbox holds memory.
    active: Vec<Conn>,
    /// Connections with something to flush and room for it, the longest kept waiting first.
    unflushed: VecDeque<Conn>,
    pub(super) io_budget: IoBudget,
    /// Dialled connections that have sent something, with the time to see whether it arrived.
    watched: VecDeque<(Time, Conn)>,
    events: VecDeque<NetEvent>,
}

impl Sockets {
    pub(super) fn new(epoll: OwnedFd) -> Self {
        Self {
            epoll: Rc::new(epoll),
            ready: Vec::with_capacity(EVENTS_PER_WAIT),
            listeners: Vec::new(),
            watches: Watches::default(),
            table: Table::default(),
            serial: 0,
            blocks: Blocks::default(),
            active: Vec::new(),
            unflushed: VecDeque::new(),
            io_budget: IoBudget::default(),
            watched: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    /// An epoll instance for [`Self::new`], whose waits end each time that `waker` becomes readable.
    pub(super) fn create_epoll(waker: impl AsFd) -> io::Result<OwnedFd> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, waker, EventData::new_u64(OUTSIDER), READABLE)?;
        Ok(epoll)
    }

    /// Accepts TCP connections, and tells the address, which matters if its port was 0.
    pub fn listen_tcp(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let (listener, bound) = Listener::tcp(address, Peer::Redialling)?;
        self.listen(listener).map(|()| bound)
    }

    /// The same for callers that do not dial again. Their connections outlast a long outage, but resume later after it.
    pub fn listen_tcp_for_clients(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let (listener, bound) = Listener::tcp(address, Peer::Client)?;
        self.listen(listener).map(|()| bound)
    }

    /// Accepts connections on a Unix socket. It replaces a dead process's socket and never a live
    /// one's, and is removed when listening stops.
    pub fn listen_unix(&mut self, path: &Path) -> io::Result<()> {
        self.listen(Listener::unix(path)?)
    }

    /// Closes every listener. Connections live on.
    pub fn stop_listening(&mut self) {
        self.listeners.clear();
    }

    /// The memory that it receives into.
    pub fn blocks(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Who is at the other end of a TCP connection.
    pub fn peer_address(&self, conn: Conn) -> Option<SocketAddr> {
        rustix::net::getpeername(self.table.get(conn)?.socket.as_ref()?).ok()??.try_into().ok()
    }

    fn listen(&mut self, listener: Listener) -> io::Result<()> {
        epoll::add(&self.epoll, &listener.socket, EventData::new_u64(LISTENERS), READABLE)?;
        self.listeners.push(listener);
        Ok(())
    }

    /// Ends [`Self::wait`] each time that something else becomes readable.
    pub(super) fn wake_on(&self, source: impl AsFd) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, source, EventData::new_u64(OUTSIDER), READABLE)?)
    }

    pub(super) fn watch<T: AsFd>(&mut self, source: T) -> io::Result<Watched<T>> {
        self.watches.add(&self.epoll, source)
    }

    /// Waits for the kernel's news, for ever if `timeout` is `None`, and notes it for [`Self::turn`]. Returns the
    /// number of events.
    pub(super) fn wait(&mut self, timeout: Option<Duration>) -> usize {
        let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
        match epoll::wait(&self.epoll, rustix::buffer::spare_capacity(&mut self.ready), timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(errno) => panic!("epoll refused a well-formed call: {errno}"),
        }
        let events = self.ready.len();
        for Event { flags, data, .. } in self.ready.drain(..) {
            let conn = Conn(data.u64());
            if conn.0 == LISTENERS {
                self.listeners.iter_mut().for_each(|listener| listener.ready = true);
            }
            let Some(it) = self.table.get_mut(conn) else {
                self.watches.note(conn.0);
                continue;
            };
            it.hung_up |= flags.intersects(HUNG_UP);
            it.may_half_close &= !flags.intersects(EventFlags::HUP | EventFlags::ERR);
            if it.hung_up || flags.contains(EventFlags::IN) {
                it.mark_readable(&mut self.active);
            }
            if flags.contains(EventFlags::OUT) {
                it.mark_unflushed(&mut self.unflushed);
            }
        }
        events
    }

    /// Accepts, and receives what is short and a ration of what is not. True if there is news to poll.
    pub(super) fn turn(&mut self, has_long_writes: bool, since_last_turn: Duration) -> bool {
        for _ in 0..accepts_per_turn(since_last_turn) {
            let Some(socket) = self.listeners.iter_mut().find_map(Listener::accept) else { break };
            if let Ok(conn) = self.adopt(Some(socket)) {
                self.events.push_back(NetEvent::Accepted(conn));
            }
        }
        // Before any is read into, so that the block that they pin can be used from its start.
        self.active.retain(|&conn| self.table.get_mut(conn).is_some_and(Connection::stays_active));
        self.io_budget.begin_turn();
        let (mut bulk_waits, mut served) = (false, 0);
        for &conn in &self.active {
            let it = self.table.get_mut(conn).expect("retained");
            if it.brings_bulk {
                bulk_waits |= it.can_receive();
            } else {
                self.events.extend(it.receive(&mut self.blocks, &mut self.io_budget));
            }
        }
        // After so long a turn, short messages would gain nothing that counts, and bulk would wait for seconds.
        let is_late = since_last_turn >= BEAT;
        if bulk_waits
            && (self.io_budget.may_receive(has_long_writes || !self.unflushed.is_empty()) || is_late)
        {
            while served < self.active.len() && self.io_budget.has_more() {
                let it = self.table.get_mut(self.active[served]).expect("retained");
                if it.brings_bulk {
                    self.events.extend(it.receive(&mut self.blocks, &mut self.io_budget));
                }
                served += 1;
            }
            self.active.rotate_left(served);
        }
        self.watches.take_new_input() || !self.events.is_empty()
    }

    /// Closes dialled connections whose path has died. Pings on another connection may still get through,
    /// and TCP alone would go on trying for up to a quarter of an hour, where a new connection may work at
    /// once. It sets no deadline: whoever awaits an answer wakes often enough.
    pub(super) fn abandon_dead_paths(&mut self, now: Time) {
        while let Some(&(_, conn)) = self.watched.front().filter(|&&(due, _)| due <= now) {
            self.watched.pop_front();
            let Some(it) = self.table.get_mut(conn) else { continue };
            let Some(socket) = &it.socket else {
                it.watched = false;
                continue;
            };
            match tcp::delivery(socket, DELIVERY) {
                Delivery::Done if !it.blocked => it.watched = false,
                Delivery::Done | Delivery::UnderWay => self.watched.push_back((now + DELIVERY, conn)),
                Delivery::Hopeless => _ = rustix::net::shutdown(socket, Shutdown::Both),
            }
        }
    }

    /// Whether there is work that epoll will not announce.
    pub(super) fn has_work(&self) -> bool {
        let can_receive = |&conn| self.table.get(conn).is_some_and(Connection::can_receive);
        !self.events.is_empty()
            || !self.unflushed.is_empty()
            || self.active.iter().any(can_receive)
            || self.listeners.iter().any(Listener::has_work)
    }

    fn adopt(&mut self, socket: Option<OwnedFd>) -> io::Result<Conn> {
        let entry = self.table.0.vacant_entry();
        self.serial += 1;
        let id = self.serial << SLOT_BITS | entry.key() as u64;
        assert_eq!(Table::slot(Conn(id)), entry.key(), "more connections than a process has descriptors");
        if let Some(socket) = &socket {
            epoll::add(&self.epoll, socket, EventData::new_u64(id), READABLE)?;
        }
        entry.insert(Connection { id, socket: socket.map(Arc::new), ..Connection::default() });
        Ok(Conn(id))
    }

    fn outbox(&mut self, conn: Conn, adding_bytes: usize) -> Option<&mut Outbox> {
        let it = self.table.get_mut(conn).filter(|it| adding_bytes > 0 && !it.broken)?;
        if it.outbox.is_empty() {
            it.mark_unflushed(&mut self.unflushed);
        }
        Some(&mut it.outbox)
    }

    /// Sends once. If there is more, and room for it, the connection goes to the back of the queue.
    fn flush_one(&mut self, conn: Conn) {
        let Some(it) = self.table.get_mut(conn) else { return };
        if it.dialled && !std::mem::replace(&mut it.watched, true) {
            self.watched.push_back((super::now() + DELIVERY, conn));
        }
        let queued = it.outbox.len();
        if it.send(&self.epoll, self.io_budget.turn_bytes()).is_err() {
            (it.outbox, it.blocked, it.behind) = (Outbox::default(), false, false);
            (it.broken, it.hung_up) = (true, true);
            it.mark_readable(&mut self.active);
        }
        let left = it.outbox.len();
        self.io_budget.note(queued - left, it.is_bulk(queued));
        it.note_transfer(queued - left);
        if std::mem::replace(&mut it.behind, left > 0) && left == 0 {
            self.events.push_back(NetEvent::Drained(conn));
        }
        it.unflushed = left > 0 && it.socket.is_some() && !it.blocked;
        self.unflushed.extend(it.unflushed.then_some(conn));
    }
}

impl Net for Sockets {
    fn connect(&mut self, address: SocketAddr) -> Conn {
        let dialled = tcp::connect(address).and_then(|socket| self.adopt(Some(socket)));
        let conn = dialled.unwrap_or_else(|error| {
            tracing::debug!("cannot connect to {address}: {error}");
            let conn = self.reserve();
            self.events.push_back(NetEvent::Closed(conn));
            conn
        });
        self.table.get_mut(conn).expect("it was just adopted").dialled = true;
        conn
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        if let Some(it) = self.table.get_mut(conn) {
            it.is_urgent = class == TrafficClass::Urgent;
            it.brings_bulk &= !it.is_urgent;
        }
    }

    fn set_framing(&mut self, conn: Conn, framing: Option<Framing>) {
        if let Some(it) = self.table.get_mut(conn) {
            it.framing = framing;
        }
    }

    fn send_copy(&mut self, conn: Conn, bytes: &[u8]) {
        if let Some(outbox) = self.outbox(conn, bytes.len()) {
            outbox.push_copy(bytes);
        }
    }

    fn send(&mut self, conn: Conn, bytes: Bytes) {
        if let Some(outbox) = self.outbox(conn, bytes.len()) {
            outbox.push(bytes);
        }
    }

    fn flush(&mut self) {
        let is_short = |it: &Connection| !it.is_bulk(it.outbox.len());
        let table = &self.table;
        self.unflushed.make_contiguous().sort_by_key(|&conn| !table.get(conn).is_none_or(is_short));
        while let Some(&conn) = self.unflushed.front()
            && (self.io_budget.has_more() || self.table.get(conn).is_none_or(is_short))
        {
            self.unflushed.pop_front();
            self.flush_one(conn);
        }
        for &conn in &self.unflushed {
            self.table.get_mut(conn).expect("the closed ones were sorted first").behind = true;
        }
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.table.get(conn).map_or(0, |it| it.outbox.len())
    }

    fn has_unread_input(&mut self, conn: Conn) -> bool {
        let socket = self.table.get(conn).and_then(|it| it.socket.as_ref());
        socket.is_some_and(|socket| rustix::io::ioctl_fionread(socket).is_ok_and(|bytes| bytes > 0))
    }

    fn remote(&self, conn: Conn) -> Remote {
        self.table.get(conn).map_or(Remote::Gone, Connection::remote)
    }

    fn peer_identity(&self, conn: Conn) -> Option<PeerIdentity> {
        let socket = self.table.get(conn)?.socket.as_ref().filter(|_| self.peer_address(conn).is_none())?;
        super::peer::process(socket)
    }

    fn probe(&self, conn: Conn) -> Option<TcpProbe> {
        self.peer_address(conn)?;
        self.table.get(conn)?.socket.as_ref()?.try_clone().ok().map(TcpProbe)
    }

    fn refresh_remotes(&mut self) {
        // One call returns a bounded number of events, oldest first.
        for _ in 0..=self.table.0.len() / EVENTS_PER_WAIT + 1 {
            if self.wait(Some(Duration::ZERO)) < EVENTS_PER_WAIT {
                break;
            }
        }
    }

    fn allow_half_close(&mut self, conn: Conn) {
        if let Some(it) = self.table.get_mut(conn) {
            it.may_half_close = true;
        }
    }

    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut> {
        self.table.get_mut(conn).map(|it| &mut it.inbox)
    }

    fn expect(&mut self, conn: Conn, bytes: usize) {
        if let Some(it) = self.table.get_mut(conn) {
            it.expected_bytes = bytes;
        }
    }

    fn close(&mut self, conn: Conn) {
        if let Some(Connection { socket: Some(socket), mut outbox, .. }) = self.table.remove(conn) {
            let _ = outbox.send(&socket, usize::MAX);
        }
    }

    fn poll(&mut self) -> Option<NetEvent> {
        loop {
            let event = self.events.pop_front()?;
            if self.table.get(event.conn()).is_some() {
                if let NetEvent::Closed(conn) = event {
                    self.table.remove(conn);
                }
                return Some(event);
            }
        }
    }
}
