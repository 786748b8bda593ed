//! Moving a connection from one thread's [`Sockets`] to another's, and finding those that are worth it.

use rustix::event::epoll::{self, EventData, EventFlags};

use super::Sockets;
use crate::linux::connection::{Connection, READABLE};
use crate::{Conn, Framing, NetEvent, Remote};

/// An open socket with its inbox and its unsent bytes, between two threads. Dropping it closes the socket.
pub struct DetachedSocket(Connection);

impl Sockets {
    /// Takes an open connection out. Its name stays reserved until it is reattached or closed, and if it may
    /// be half-closed, [`Net::remote`](crate::Net::remote) still tells when its other end hangs up.
    pub fn detach(&mut self, conn: Conn) -> Option<DetachedSocket> {
        let it = self.table.get_mut(conn)?;
        let socket = it.socket.as_ref()?;
        if it.may_half_close {
            epoll::modify(&self.epoll, socket, EventData::new_u64(it.id), READABLE - EventFlags::IN)
        } else {
            epoll::delete(&self.epoll, socket)
        }
        .expect("epoll has every open socket");
        let Connection { id, active, unflushed, watched, hung_up, may_half_close, .. } = *it;
        let _lent_socket = may_half_close.then(|| socket.clone());
        let rest = Connection {
            id,
            active,
            unflushed,
            watched,
            hung_up,
            may_half_close,
            _lent_socket,
            ..Default::default()
        };
        Some(DetachedSocket(std::mem::replace(it, rest)))
    }

    /// A new name, for [`Self::attach`].
    pub fn reserve(&mut self) -> Conn {
        self.adopt(None).expect("only a socket can be refused")
    }

    /// Gives a connection a reserved name. `Drained` follows once it has nothing to send.
    pub fn attach(&mut self, conn: Conn, DetachedSocket(detached): DetachedSocket) {
        let it = self.table.get_mut(conn).expect("the name is reserved");
        let Connection { id, active, unflushed, watched, is_urgent, .. } = *it;
        let hung_up = it.hung_up || detached.hung_up;
        let may_half_close = detached.may_half_close && it.remote() != Remote::Gone;
        *it = Connection { id, active, unflushed, watched, is_urgent, hung_up, may_half_close, ..detached };
        (it.blocked, it.behind, it.streamed_bytes) = (false, true, 0);
        it.is_paused = false;
        let socket = it.socket.as_ref().expect("only an open connection is detached");
        epoll::delete(&self.epoll, socket).ok();
        if epoll::add(&self.epoll, socket, EventData::new_u64(id), READABLE).is_err() {
            it.socket = None;
            self.events.push_back(NetEvent::Closed(conn));
        }
        it.mark_readable(&mut self.active);
        it.mark_unflushed(&mut self.unflushed);
    }

    /// Stops receiving as if the inbox were full, or goes on.
    pub fn set_paused(&mut self, conn: Conn, is_paused: bool) {
        if let Some(it) = self.table.get_mut(conn) {
            it.is_paused = is_paused;
        }
    }

    /// The open, framed connections that are not urgent, and whose long transfers since the last call add up to
    /// at least this much, each with that sum.
    pub fn take_streaming(&mut self, least_bytes: usize) -> Vec<(Conn, Framing, usize)> {
        if !std::mem::take(&mut self.io_budget.has_moved_bulk) && least_bytes > 0 {
            return Vec::new();
        }
        let streaming = self.table.0.iter_mut().filter_map(|(_, it)| {
            let bytes = std::mem::take(&mut it.streamed_bytes);
            let may_move = it.socket.is_some() && !it.hung_up && !it.is_urgent;
            it.framing
                .filter(|_| bytes >= least_bytes && may_move)
                .map(|framing| (Conn(it.id), framing, bytes))
        });
        streaming.collect()
    }
}
