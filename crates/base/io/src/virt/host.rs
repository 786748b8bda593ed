//! A virtual machine's place on the network, and a process's handle on it.

use std::cell::RefCell;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rand::seq::IndexedRandom;

use super::network::{End, Network, Pid, SuspendedNet};
use crate::{Conn, Net, NetEvent, Remote};

/// One machine. A cut is silent: nothing is closed, and the bytes go on when it is repaired.
#[derive(Clone)]
pub struct Host {
    ip: IpAddr,
    network: Rc<RefCell<Network>>,
}

impl Host {
    pub(super) fn new(ip: IpAddr, network: Rc<RefCell<Network>>) -> Self {
        Self { ip, network }
    }

    /// The address of one of its ports.
    pub fn address(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.ip, port)
    }

    /// Starts a process that only connects. Power is back if it was lost.
    pub fn start(&self) -> VirtNet {
        self.process(None)
    }

    /// Starts a process that also listens. One that had the port has crashed if it had not yet.
    pub fn listen(&self, port: u16) -> VirtNet {
        self.process(Some(port))
    }

    fn process(&self, port: Option<u16>) -> VirtNet {
        let pid = self.network.borrow_mut().start(self.ip, port);
        self.handle(pid)
    }

    /// Sets the machine back to a snapshot, and gives the handle of the process that ran then. As with TCP,
    /// a connection goes on if no byte has passed on it since. Any other is silent in both directions until
    /// one end closes it, and the other end is then reset when it sends.
    pub fn resume(&self, suspended: &SuspendedNet) -> VirtNet {
        self.network.borrow_mut().resume(suspended);
        self.handle(suspended.pid)
    }

    /// Whether some connection that the snapshot's process had dialled, and been answered on, would go on.
    pub fn has_intact_call(&self, suspended: &SuspendedNet) -> bool {
        self.network.borrow().has_intact_call(suspended)
    }

    fn handle(&self, pid: Pid) -> VirtNet {
        VirtNet { pid, network: self.network.clone(), lent: None }
    }

    /// Its processes and sockets vanish without a word. A peer learns of it only by sending
    /// something once a process has been started here again.
    pub fn lose_power(&self) {
        self.network.borrow_mut().lose_power(self.ip);
    }

    /// Gives up the calls that were closed before they reached their peers, as a kernel does.
    pub fn abort_handshakes(&self) {
        self.network.borrow_mut().abort_handshakes(self.ip);
    }

    /// Loses what this host sends to `other`, one way.
    pub fn cut_to(&self, other: &Host) {
        self.network.borrow_mut().cuts.insert((self.ip, other.ip));
    }

    /// Loses the packets of over 1,500 bytes that this host sends to `other`, as a wrong MTU does. A
    /// connection stands still behind the first of them.
    pub fn cut_large_packets_to(&self, other: &Host) {
        self.network.borrow_mut().large_cuts.insert((self.ip, other.ip));
    }

    /// Loses the large packets that it sends on the connections that are open now, as a bad member of a
    /// group of links does. New connections work.
    pub fn cut_large_packets_on_open_connections(&self) {
        let ends = &mut self.network.borrow_mut().ends;
        ends.values_mut().filter(|end| end.ip == self.ip).for_each(|end| end.loses_large_packets = true);
    }

    /// Makes every packet that it sends take this much longer.
    pub fn delay(&self, delay: Duration) {
        self.network.borrow_mut().delays.insert(self.ip, delay);
    }

    /// Undoes [`Self::cut_to`] and [`Self::cut_large_packets_to`].
    pub fn reconnect_to(&self, other: &Host) {
        let mut network = self.network.borrow_mut();
        network.cuts.remove(&(self.ip, other.ip));
        network.large_cuts.remove(&(self.ip, other.ip));
        network.retransmit();
    }

    /// Loses everything between this host and all others, or stops doing so.
    pub fn isolate(&self, isolated: bool) {
        let mut network = self.network.borrow_mut();
        if isolated {
            network.isolated.insert(self.ip);
        } else if network.isolated.remove(&self.ip) {
            network.retransmit();
        }
    }

    /// Loses everything on the connections to one of its ports, as a firewall does, or stops doing so.
    /// The connections that this host opens are not affected.
    pub fn block_port(&self, port: u16, blocked: bool) {
        let mut network = self.network.borrow_mut();
        if blocked {
            network.blocked_ports.insert(self.address(port));
        } else if network.blocked_ports.remove(&self.address(port)) {
            network.retransmit();
        }
    }

    /// The reverse of [`Self::block_port`]: it can be called, and its own calls are lost.
    pub fn block_calls(&self, blocked: bool) {
        let mut network = self.network.borrow_mut();
        if blocked {
            network.blocked_callers.insert(self.ip);
        } else if network.blocked_callers.remove(&self.ip) {
            network.retransmit();
        }
    }

    /// Leaves its processes without file descriptors, or stops doing so. Open connections go on, new
    /// ones to it wait unaccepted, and its own attempts to connect fail.
    pub fn exhaust_descriptors(&self, exhausted: bool) {
        let mut network = self.network.borrow_mut();
        if exhausted {
            network.out_of_descriptors.insert(self.ip);
        } else if network.out_of_descriptors.remove(&self.ip) {
            network.retransmit();
        }
    }

    /// Refuses new connections, or stops doing so.
    pub fn refuse(&self, refusing: bool) {
        let hosts = &mut self.network.borrow_mut().refusing;
        if refusing {
            hosts.insert(self.ip);
        } else {
            hosts.remove(&self.ip);
        }
    }

    /// Breaks one of its connections, drawn at random. False if it has none.
    pub fn reset_one(&self) -> bool {
        self.with_one(Network::reset)
    }

    /// Breaks every connection that it has or has had, so that nothing more arrives from it.
    pub fn reset_all(&self) {
        let network = &mut *self.network.borrow_mut();
        network.conns(|end| end.ip == self.ip).into_iter().for_each(|conn| network.reset(conn));
    }

    /// Holds up what it sends on one of its connections, drawn at random. False if it has none.
    pub fn stall_one(&self, duration: Duration) -> bool {
        self.with_one(|network, conn| {
            network.ends.get_mut(&conn).expect("listed").stalled_until = network.clock.get() + duration;
        })
    }

    fn with_one(&self, act: impl FnOnce(&mut Network, Conn)) -> bool {
        let network = &mut *self.network.borrow_mut();
        let conns = network.conns(|end| end.ip == self.ip && end.owner.is_some());
        conns.choose(&mut network.rng).map(|&conn| act(network, conn)).is_some()
    }
}

/// A process's connections. Dropping it is a crash: peers see them close.
pub struct VirtNet {
    pid: Pid,
    /// The inbox last asked for, since a reference cannot reach into the shared network.
    lent: Option<(Conn, BytesMut)>,
    network: Rc<RefCell<Network>>,
}

impl VirtNet {
    /// Whether a real event loop would wake for the network.
    pub fn has_news(&mut self) -> bool {
        self.give_back();
        self.network.borrow().processes.get(&self.pid).is_some_and(|process| !process.events.is_empty())
    }

    /// Takes the process's part of a snapshot of the running machine. Its connections go on.
    pub fn suspend(&mut self) -> SuspendedNet {
        self.give_back();
        self.network.borrow().suspend(self.pid)
    }

    /// How many bytes have ever reached the inbox of an open connection.
    pub fn received_bytes(&self, conn: Conn) -> Option<u64> {
        self.with(conn, |end| end.received_bytes())
    }

    /// Shuts a connection down for sending. Its socket must have room for all that is queued.
    pub fn half_close(&mut self, conn: Conn) {
        if self.with(conn, |_| ()).is_some() {
            self.network.borrow_mut().half_close(conn);
        }
    }

    /// Acts on a connection of this process that is still open.
    fn with<T>(&self, conn: Conn, act: impl FnOnce(&mut End) -> T) -> Option<T> {
        let network = &mut *self.network.borrow_mut();
        let end = network.ends.get_mut(&conn).filter(|end| end.owner == Some(self.pid))?;
        network.touched.insert(conn);
        Some(act(end))
    }

    fn give_back(&mut self) {
        if let Some((conn, mut front)) = self.lent.take() {
            self.with(conn, |end| {
                front.unsplit(std::mem::take(&mut end.inbox));
                (end.inbox, end.lent_bytes) = (front, 0);
            });
        }
    }
}

impl Net for VirtNet {
    fn connect(&mut self, address: SocketAddr) -> Conn {
        self.network.borrow_mut().connect(self.pid, address)
    }

    fn send_copy(&mut self, conn: Conn, bytes: &[u8]) {
        self.with(conn, |end| end.queued.extend_from_slice(bytes));
    }

    fn send(&mut self, conn: Conn, bytes: Bytes) {
        self.send_copy(conn, &bytes);
    }

    fn flush(&mut self) {
        let mut network = self.network.borrow_mut();
        for conn in network.touched.clone() {
            if network.ends.get(&conn).is_some_and(|end| end.owner == Some(self.pid)) {
                network.transmit(conn);
            }
        }
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.with(conn, |end| end.queued.len()).unwrap_or(0)
    }

    fn has_unread_input(&mut self, conn: Conn) -> bool {
        self.with(conn, |end| !end.arrived.is_empty()).unwrap_or(false)
    }

    fn remote(&self, conn: Conn) -> Remote {
        self.with(conn, |end| end.remote()).unwrap_or(Remote::Gone)
    }

    fn allow_half_close(&mut self, conn: Conn) {
        self.with(conn, |end| end.may_half_close = true);
    }

    fn inbox(&mut self, conn: Conn) -> Option<&mut BytesMut> {
        self.give_back();
        let inbox = self.with(conn, |end| {
            end.lent_bytes = end.inbox.len();
            std::mem::take(&mut end.inbox)
        })?;
        Some(&mut self.lent.insert((conn, inbox)).1)
    }

    fn expect(&mut self, conn: Conn, bytes: usize) {
        self.with(conn, |end| end.expected_bytes = bytes);
    }

    fn close(&mut self, conn: Conn) {
        if self.with(conn, |_| ()).is_some() {
            self.network.borrow_mut().close(conn);
        }
    }

    fn poll(&mut self) -> Option<NetEvent> {
        self.give_back();
        let mut network = self.network.borrow_mut();
        loop {
            let event = network.processes.get_mut(&self.pid)?.events.pop_front()?;
            if network.ends.get(&event.conn()).is_some_and(|end| end.owner.is_some()) {
                if let NetEvent::Closed(conn) = event {
                    network.close(conn);
                }
                return Some(event);
            }
        }
    }
}

impl Drop for VirtNet {
    fn drop(&mut self) {
        self.network.borrow_mut().kill(self.pid);
    }
}
