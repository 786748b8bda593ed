//! One [`Net`] for a loop's connections, wherever each of them is.

use std::net::SocketAddr;

use bytes::{Bytes, BytesMut};
use parvol_io::{Conn, Digest, Framing, Net, NetEvent, PeerIdentity, Remote, Sockets, TcpProbe};
use parvol_tls::TlsNet;
use parvol_types::access::Principal;
use parvol_types::{NodeId, TrafficClass};

use crate::ThreadedTransport;
use crate::worker::Command;

/// [`Sockets`] seen through a [`ThreadedTransport`]. Calls that a stream of whole messages does not need first take
/// the connection back, which waits for one turn of its worker.
pub struct ThreadedNet<'a> {
    pub(crate) transport: &'a mut ThreadedTransport,
    pub(crate) sockets: &'a mut Sockets,
}

impl ThreadedNet<'_> {
    /// The connections that are on this thread.
    fn inline(&mut self) -> TlsNet<'_, Sockets> {
        self.transport.tls.over(self.sockets)
    }

    fn recalled(&mut self, conn: Conn) -> TlsNet<'_, Sockets> {
        self.transport.recall(self.sockets, conn);
        self.inline()
    }
}

impl Net for ThreadedNet<'_> {
    fn connect(&mut self, address: SocketAddr) -> Conn {
        self.inline().connect(address)
    }

    fn connect_node(&mut self, node: NodeId, address: SocketAddr) -> Conn {
        self.inline().connect_node(node, address)
    }

    fn principal(&self, conn: Conn) -> Principal {
        self.transport
            .offloaded
            .get(&conn)
            .map_or_else(|| self.transport.tls.principal(conn), |it| it.principal)
    }

    fn start_tls(&mut self, conn: Conn) {
        self.recalled(conn).start_tls(conn);
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        if class == TrafficClass::Urgent
            && let Some(it) = self.transport.offloaded.get_mut(&conn)
        {
            it.recall(&self.transport.pool);
        }
        self.inline().set_class(conn, class);
    }

    fn set_framing(&mut self, conn: Conn, framing: Option<Framing>) {
        self.recalled(conn).set_framing(conn, framing);
    }

    fn is_scanned(&self, conn: Conn) -> bool {
        self.transport.offloaded.contains_key(&conn)
    }

    fn take_digest(&mut self, conn: Conn) -> Digest {
        self.transport.offloaded.get_mut(&conn).map_or_else(Digest::new, |it| it.take_digest())
    }

    fn send_copy(&mut self, conn: Conn, bytes: &[u8]) {
        match self.transport.offloaded.get_mut(&conn) {
            Some(it) => it.outbox.push_copy(bytes),
            None => self.inline().send_copy(conn, bytes),
        }
    }

    fn send(&mut self, conn: Conn, bytes: Bytes) {
        match self.transport.offloaded.get_mut(&conn) {
            Some(it) => it.outbox.push(bytes),
            None => {
                self.transport.note_message(conn, bytes.len());
                self.inline().send(conn, bytes);
            }
        }
    }

    fn flush(&mut self) {
        // What is urgent is on this thread.
        self.inline().flush();
        self.transport.offloaded.values_mut().for_each(|it| it.flush(&self.transport.pool));
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        match self.transport.offloaded.get(&conn) {
            Some(it) => it.unsent_bytes(),
            None => self.transport.tls.unsent_bytes(self.sockets, conn),
        }
    }

    fn is_backed_up(&self, conn: Conn) -> bool {
        self.transport
            .offloaded
            .get(&conn)
            .map_or_else(|| self.unsent_bytes(conn) > 0, |it| it.is_backed_up())
    }

    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut> {
        match self.transport.offloaded.get_mut(&conn) {
            Some(it) => Some(it.inbox()),
            None => self.transport.tls.inbox(self.sockets, conn),
        }
    }

    fn expect(&mut self, conn: Conn, bytes: usize) {
        self.transport.note_message(conn, bytes);
        self.recalled(conn).expect(conn, bytes);
    }

    fn has_unread_input(&mut self, conn: Conn) -> bool {
        // The caller may have looked at the inbox before the recall added to it.
        self.transport.recall(self.sockets, conn) && self.inbox(conn).is_some_and(|inbox| !inbox.is_empty())
            || self.inline().has_unread_input(conn)
    }

    fn remote(&self, conn: Conn) -> Remote {
        let seen = self.transport.tls.remote(self.sockets, conn);
        self.transport.offloaded.get(&conn).map_or(seen, |it| it.remote(seen))
    }

    fn peer_identity(&self, conn: Conn) -> Option<PeerIdentity> {
        self.transport.tls.peer_identity(self.sockets, conn)
    }

    fn probe(&self, conn: Conn) -> Option<TcpProbe> {
        self.sockets.probe(conn)
    }

    fn refresh_remotes(&mut self) {
        self.inline().refresh_remotes();
    }

    fn allow_half_close(&mut self, conn: Conn) {
        self.recalled(conn).allow_half_close(conn);
    }

    fn close(&mut self, conn: Conn) {
        let transport = &mut *self.transport;
        match transport.offloaded.get_mut(&conn) {
            Some(it) if it.is_recalled() => _ = transport.recall(self.sockets, conn),
            Some(it) => {
                it.flush(&transport.pool);
                transport.pool.send(it.worker, Command::Close(conn));
            }
            None => {}
        }
        transport.forget(conn);
        transport.events.retain(|event| event.conn() != conn);
        self.inline().close(conn);
    }

    fn poll(&mut self) -> Option<NetEvent> {
        // This thread's connections go first, since they include the urgent ones. But what one brought back from
        // a worker must be announced before its socket can say that it has closed.
        let ThreadedTransport { events, offloaded, .. } = &mut *self.transport;
        if let Some(at) = events.iter().position(|event| !offloaded.contains_key(&event.conn())) {
            return events.remove(at);
        }
        while let Some(event) = self.inline().poll() {
            // An event from before its connection was offloaded may no longer hold.
            let offloaded = self.transport.offloaded.get(&event.conn());
            if offloaded.is_none_or(|it| matches!(event, NetEvent::Drained(_)) && it.unsent_bytes() == 0) {
                return Some(event);
            }
        }
        let event = self.transport.events.pop_front()?;
        if let NetEvent::Closed(conn) = event {
            self.close(conn);
        }
        Some(event)
    }
}
