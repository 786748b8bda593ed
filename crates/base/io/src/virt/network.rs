//! Byte streams between virtual hosts, which fail as TCP does.
//!
//! Bytes go from an end's `queued` (the process's memory) over its `wire` to the peer's `arrived`
//! (the two sockets, which together hold a bounded amount) and into the peer's `inbox`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parvol_types::Time;
use parvol_types::limits::INBOX_BYTES;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{Clock, Latency};
use crate::{Conn, NetEvent, Remote};

/// How the network behaves.
#[derive(Clone, Copy, Debug)]
pub struct NetConfig {
    /// Of each fragment, one way. A straggler holds up the rest of its connection, like a lost packet.
    pub latency: Latency,
    /// What the sockets hold in one direction before the sender is pushed back.
    pub socket_bytes: usize,
    /// The chance that a fragment is cut short at a random byte.
    pub split_chance: f64,
}

impl Default for NetConfig {
    fn default() -> Self {
        let latency = Latency::micros(20, 200).with_tail(0.01, Duration::from_millis(2));
        Self { latency, socket_bytes: 256 << 10, split_chance: 0.3 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pid(u64);

#[derive(Clone)]
pub(super) struct Process {
    pub ip: IpAddr,
    port: Option<u16>,
    pub events: VecDeque<NetEvent>,
}

#[derive(Clone)]
enum Packet {
    Open,
    Data(Bytes),
    /// The sender will send no more, and still receives.
    HalfClose,
    Close,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// The peer is gone, which the owner learns once it has received everything.
    Ending,
    /// The owner has `Closed` waiting.
    Ended,
}

#[derive(Clone)]
pub(super) struct End {
    pub ip: IpAddr,
    pub peer_ip: IpAddr,
    /// The address that was dialled.
    server: SocketAddr,
    /// `None` once closed, while the wire empties.
    pub owner: Option<Pid>,
    phase: Phase,
    pub queued: BytesMut,
    /// Whether the socket refused some of what is queued.
    blocked: bool,
    wire: VecDeque<(Time, Packet)>,
    /// Sent and not yet in the peer's inbox.
    window_bytes: usize,
    pub stalled_until: Time,
    pub loses_large_packets: bool,
    pub arrived: BytesMut,
    /// How many bytes have ever been added to `arrived`.
    pub arrived_bytes: u64,
    /// How many of its own bytes have reached the peer's socket.
    delivered_bytes: u64,
    /// One end was set back, so their sequence numbers disagree and each ignores the other's packets.
    is_out_of_sequence: bool,
    pub inbox: BytesMut,
    /// How long the front of the inbox was when the owner borrowed it.
    pub lent_bytes: usize,
    pub expected_bytes: usize,
    pub may_half_close: bool,
    is_half_closed: bool,
    has_received_all: bool,
}

impl End {
    fn new(ip: IpAddr, peer_ip: IpAddr, server: SocketAddr, owner: Pid) -> Self {
        Self {
            ip,
            peer_ip,
            server,
            owner: Some(owner),
            phase: Phase::Open,
            queued: BytesMut::new(),
            blocked: false,
            wire: VecDeque::new(),
            window_bytes: 0,
            stalled_until: Time::default(),
            loses_large_packets: false,
            arrived: BytesMut::new(),
            arrived_bytes: 0,
            delivered_bytes: 0,
            is_out_of_sequence: false,
            inbox: BytesMut::new(),
            lent_bytes: 0,
            expected_bytes: 0,
            may_half_close: false,
            is_half_closed: false,
            has_received_all: false,
        }
    }

    pub fn remote(&self) -> Remote {
        match self.phase {
            Phase::Open if self.has_received_all => Remote::Finished,
            Phase::Open if self.is_half_closed => Remote::HalfClosed,
            Phase::Open => Remote::Open,
            Phase::Ending | Phase::Ended => Remote::Gone,
        }
    }

    /// How many bytes have ever reached the inbox.
    pub fn received_bytes(&self) -> u64 {
        self.arrived_bytes - self.arrived.len() as u64
    }

    fn is_in_sequence_with(&self, peer: &Self) -> bool {
        !(self.is_out_of_sequence || peer.is_out_of_sequence || self.is_dialling())
            && (self.delivered_bytes, self.arrived_bytes) == (peer.arrived_bytes, peer.delivered_bytes)
    }

    fn is_dialling(&self) -> bool {
        matches!(self.wire.front(), Some((_, Packet::Open)))
    }

    fn wire_bytes(&self) -> usize {
        self.wire.iter().map(|(_, it)| if let Packet::Data(bytes) = it { bytes.len() } else { 0 }).sum()
    }

    fn receivable_bytes(&self) -> usize {
        let room = self.expected_bytes.max(INBOX_BYTES).saturating_sub(self.lent_bytes + self.inbox.len());
        room.min(self.arrived.len())
    }
}

fn peer(conn: Conn) -> Conn {
    Conn(conn.0 ^ 1)
}

/// A process's part of a snapshot of a running machine: its sockets, and the news that it had yet to poll.
pub struct SuspendedNet {
    pub(super) pid: Pid,
    process: Process,
    ends: BTreeMap<Conn, End>,
}

pub(super) struct Network {
    pub config: NetConfig,
    pub clock: Clock,
    pub rng: ChaCha8Rng,
    next_id: u64,
    pub processes: BTreeMap<Pid, Process>,
    pub ends: BTreeMap<Conn, End>,
    /// Ends that their owner has used since the event loop last turned.
    pub touched: BTreeSet<Conn>,
    /// When to look at which end. Looking needlessly does no harm.
    agenda: BTreeSet<(Time, Conn)>,
    /// From whom to whom packets are lost.
    pub cuts: BTreeSet<(IpAddr, IpAddr)>,
    /// From whom to whom large packets are lost.
    pub large_cuts: BTreeSet<(IpAddr, IpAddr)>,
    /// How much longer each host's packets take.
    pub delays: BTreeMap<IpAddr, Duration>,
    /// The largest fragment that passes where large ones are lost.
    pub small_packet_bytes: usize,
    /// The most that one direction of a connection carries.
    pub bytes_per_second: Option<u64>,
    pub blocked_ports: BTreeSet<SocketAddr>,
    pub blocked_callers: BTreeSet<IpAddr>,
    pub out_of_descriptors: BTreeSet<IpAddr>,
    pub isolated: BTreeSet<IpAddr>,
    pub refusing: BTreeSet<IpAddr>,
    powerless: BTreeSet<IpAddr>,
}

impl Network {
    pub fn new(clock: Clock, rng: ChaCha8Rng) -> Self {
        Self {
            config: NetConfig::default(),
            clock,
            rng,
            next_id: 0,
            processes: BTreeMap::new(),
            ends: BTreeMap::new(),
            touched: BTreeSet::new(),
            agenda: BTreeSet::new(),
            cuts: BTreeSet::new(),
            large_cuts: BTreeSet::new(),
            delays: BTreeMap::new(),
            small_packet_bytes: 1500,
            bytes_per_second: None,
            blocked_ports: BTreeSet::new(),
            blocked_callers: BTreeSet::new(),
            out_of_descriptors: BTreeSet::new(),
            isolated: BTreeSet::new(),
            refusing: BTreeSet::new(),
            powerless: BTreeSet::new(),
        }
    }

    pub fn start(&mut self, ip: IpAddr, port: Option<u16>) -> Pid {
        if let Some(old) = port.and_then(|port| self.listener(ip, port)) {
            self.kill(old);
        }
        if self.powerless.remove(&ip) {
            self.retransmit();
        }
        self.next_id += 2;
        self.processes.insert(Pid(self.next_id), Process { ip, port, events: VecDeque::new() });
        Pid(self.next_id)
    }

    /// The kernel closes a dead process's sockets, and resets those with unread bytes.
    pub fn kill(&mut self, pid: Pid) {
        for conn in self.conns(|end| end.owner == Some(pid)) {
            self.ends.get_mut(&conn).expect("listed").queued.clear();
            self.close(conn);
        }
        self.processes.remove(&pid);
    }

    pub fn lose_power(&mut self, ip: IpAddr) {
        self.ends.retain(|_, end| end.ip != ip);
        self.processes.retain(|_, process| process.ip != ip);
        self.powerless.insert(ip);
    }

    pub fn suspend(&self, pid: Pid) -> SuspendedNet {
        let conns = self.conns(|end| end.owner == Some(pid));
        let ends = conns.into_iter().map(|conn| (conn, self.ends[&conn].clone())).collect();
        SuspendedNet { pid, process: self.processes[&pid].clone(), ends }
    }

    /// Replaces all that runs on a host by a snapshot. Nothing is sent to say so.
    pub fn resume(&mut self, suspended: &SuspendedNet) {
        self.lose_power(suspended.process.ip);
        self.powerless.remove(&suspended.process.ip);
        self.processes.insert(suspended.pid, suspended.process.clone());
        for (&conn, end) in &suspended.ends {
            let (mut end, was_dialling) = (end.clone(), end.is_dialling());
            if let Some(peer) = self.ends.get_mut(&peer(conn)) {
                end.is_out_of_sequence = !end.is_in_sequence_with(peer);
                peer.is_out_of_sequence = end.is_out_of_sequence;
                end.window_bytes = end.wire_bytes() + peer.arrived.len();
                peer.window_bytes = peer.wire_bytes() + end.arrived.len();
            }
            self.ends.insert(conn, end);
            self.touched.extend([conn, peer(conn)]);
            self.agenda.insert((self.clock.get(), conn));
            // The handshake fails, since the listener must not be given one `Conn` twice.
            if was_dialling {
                self.end(conn);
            }
        }
        self.retransmit();
    }

    /// Whether a snapshot has a connection that it dialled, that has answered, and that would still work.
    pub fn has_intact_call(&self, suspended: &SuspendedNet) -> bool {
        suspended.ends.iter().any(|(&conn, end)| {
            let is_intact = |peer: &End| {
                peer.owner.is_some() && peer.phase == Phase::Open && end.is_in_sequence_with(peer)
            };
            end.server.ip() != end.ip
                && end.arrived_bytes > 0
                && self.ends.get(&peer(conn)).is_some_and(is_intact)
        })
    }

    pub fn abort_handshakes(&mut self, ip: IpAddr) {
        self.ends.retain(|_, end| !(end.ip == ip && end.owner.is_none() && end.is_dialling()));
    }

    pub fn conns(&self, wanted: impl Fn(&End) -> bool) -> Vec<Conn> {
        self.ends.iter().filter(|(_, end)| wanted(end)).map(|(&conn, _)| conn).collect()
    }

    fn listener(&self, ip: IpAddr, port: u16) -> Option<Pid> {
        self.processes.iter().find(|(_, it)| it.ip == ip && it.port == Some(port)).map(|(&pid, _)| pid)
    }

    pub fn connect(&mut self, pid: Pid, address: SocketAddr) -> Conn {
        self.next_id += 2;
        let conn = Conn(self.next_id);
        if let Some(process) = self.processes.get(&pid) {
            self.ends.insert(conn, End::new(process.ip, address.ip(), address, pid));
            if self.out_of_descriptors.contains(&process.ip) {
                self.end(conn);
            } else {
                self.launch(conn, Packet::Open);
            }
        }
        conn
    }

    pub fn close(&mut self, conn: Conn) {
        self.transmit(conn);
        let end = self.ends.get_mut(&conn).expect("closed by its owner");
        end.owner = None;
        end.queued.clear();
        if end.phase != Phase::Open {
            self.ends.remove(&conn);
            return;
        }
        if !end.arrived.is_empty() {
            // With unread bytes the kernel sends a reset, and drops what it had not sent yet.
            let sent = self.rng.random_range(0..=end.wire.len());
            end.wire.truncate(sent);
        }
        self.launch(conn, Packet::Close);
    }

    pub fn half_close(&mut self, conn: Conn) {
        self.transmit(conn);
        assert!(self.ends[&conn].queued.is_empty(), "the socket must have taken all that is to be sent");
        self.launch(conn, Packet::HalfClose);
    }

    /// Breaks a connection at both ends, losing what is on the wire.
    pub fn reset(&mut self, conn: Conn) {
        self.end(conn);
        self.end(peer(conn));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.delays.clear();
        self.large_cuts.clear();
        self.blocked_ports.clear();
        self.blocked_callers.clear();
        self.out_of_descriptors.clear();
        self.isolated.clear();
        self.refusing.clear();
        self.ends
            .values_mut()
            .for_each(|end| (end.stalled_until, end.loses_large_packets) = (Time::default(), false));
        self.retransmit();
    }

    /// Lets the packets that were being lost try again.
    pub fn retransmit(&mut self) {
        for conn in self.conns(|end| !end.wire.is_empty()) {
            self.agenda.insert((self.clock.get() + self.config.latency.draw(&mut self.rng), conn));
        }
    }

    /// Flushes every process, and tells when something next happens.
    pub fn turn(&mut self) -> Option<Time> {
        let now = self.clock.get();
        for conn in std::mem::take(&mut self.touched) {
            self.transmit(conn);
            let Some(end) = self.ends.get(&conn).filter(|end| !end.arrived.is_empty()) else { continue };
            if end.receivable_bytes() > 0 {
                self.agenda.insert((now, conn));
            } else if end.lent_bytes > 0 {
                // Room made in a borrowed inbox shows only at the owner's next call, so wake it.
                self.agenda.insert((now + self.config.latency.most + Duration::from_micros(1), conn));
            }
        }
        self.agenda.first().map(|&(time, _)| time)
    }

    pub fn run(&mut self) {
        while self.agenda.first().is_some_and(|&(time, _)| time <= self.clock.get()) {
            let (_, conn) = self.agenda.pop_first().expect("not empty");
            self.deliver(conn);
            self.receive(conn);
            self.receive(peer(conn));
        }
    }

    /// Moves what the socket takes from the queue to the wire.
    pub fn transmit(&mut self, conn: Conn) {
        while let Some(end) = self.ends.get_mut(&conn).filter(|end| end.phase == Phase::Open) {
            let mut len = self.config.socket_bytes.saturating_sub(end.window_bytes).min(end.queued.len());
            if len == 0 {
                let was_blocked = std::mem::replace(&mut end.blocked, !end.queued.is_empty());
                if was_blocked && !end.blocked {
                    self.tell(conn, NetEvent::Drained(conn));
                }
                return;
            }
            if self.rng.random_bool(self.config.split_chance) {
                // Half of the cuts are near the start, where a header is.
                let longest = if self.rng.random() { len } else { len.min(64) };
                len = self.rng.random_range(1..=longest);
            }
            end.window_bytes += len;
            let fragment = end.queued.split_to(len).freeze();
            self.launch(conn, Packet::Data(fragment));
        }
    }

    fn launch(&mut self, conn: Conn, packet: Packet) {
        let mut due = self.clock.get() + self.config.latency.draw(&mut self.rng);
        let End { wire, ip, .. } = self.ends.get_mut(&conn).expect("sent from an end");
        due = due + self.delays.get(ip).copied().unwrap_or_default();
        if let (Some(bytes_per_second), Packet::Data(bytes)) = (self.bytes_per_second, &packet) {
            let begins = wire.back().map_or(due, |&(earlier, _)| due.max(earlier));
            due = begins + Duration::from_nanos(bytes.len() as u64 * 1_000_000_000 / bytes_per_second);
        }
        if wire.is_empty() {
            self.agenda.insert((due, conn));
        }
        wire.push_back((due, packet));
    }

    fn passes(&self, from: IpAddr, to: IpAddr) -> bool {
        let isolated = from != to && (self.isolated.contains(&from) || self.isolated.contains(&to));
        !isolated && !self.powerless.contains(&to) && !self.cuts.contains(&(from, to))
    }

    /// Whether a fault that spares other packets between the two hosts holds this one up.
    fn holds_up(&self, end: &End, packet: &Packet) -> bool {
        let caller = if end.ip == end.server.ip() { end.peer_ip } else { end.ip };
        self.blocked_ports.contains(&end.server)
            || self.blocked_callers.contains(&caller)
            || match packet {
                Packet::Open => self.out_of_descriptors.contains(&end.peer_ip),
                Packet::Data(bytes) => {
                    bytes.len() > self.small_packet_bytes
                        && (end.loses_large_packets || self.large_cuts.contains(&(end.ip, end.peer_ip)))
                }
                Packet::HalfClose | Packet::Close => false,
            }
    }

    /// Hands the peer's socket the packets that are due.
    fn deliver(&mut self, conn: Conn) {
        while let Some(end) = self.ends.get(&conn)
            && let Some((due, packet)) = end.wire.front()
        {
            let (ip, peer_ip, due) = (end.ip, end.peer_ip, end.stalled_until.max(*due));
            if due > self.clock.get() {
                self.agenda.insert((due, conn));
                return;
            }
            // Neither a handshake nor a reset happens without the way back.
            let needs_answer = matches!(packet, Packet::Open) || !self.ends.contains_key(&peer(conn));
            if !self.passes(ip, peer_ip)
                || (needs_answer && !self.passes(peer_ip, ip))
                || self.holds_up(end, packet)
            {
                return;
            }
            if end.is_out_of_sequence {
                // Only a socket that has been closed answers, with a reset.
                let is_open = |end: &End| end.owner.is_some() && end.phase == Phase::Open;
                if !is_open(end) || !self.ends.get(&peer(conn)).is_some_and(is_open) {
                    self.end(conn);
                    self.agenda.insert((self.clock.get(), peer(conn)));
                }
                return;
            }
            let server = end.server;
            match self.ends.get_mut(&conn).and_then(|end| end.wire.pop_front()).expect("seen").1 {
                Packet::Open => match self.listener(peer_ip, server.port()) {
                    Some(pid) if !self.refusing.contains(&peer_ip) => {
                        self.ends.insert(peer(conn), End::new(peer_ip, ip, server, pid));
                        self.tell(peer(conn), NetEvent::Accepted(peer(conn)));
                    }
                    _ => self.end(conn),
                },
                Packet::Data(bytes) => match self.ends.get_mut(&peer(conn)) {
                    Some(peer) if peer.phase == Phase::Open => {
                        peer.arrived.extend_from_slice(&bytes);
                        peer.arrived_bytes += bytes.len() as u64;
                        self.ends.get_mut(&conn).expect("seen").delivered_bytes += bytes.len() as u64;
                    }
                    _ => self.end(conn),
                },
                Packet::HalfClose => match self.ends.get_mut(&peer(conn)) {
                    Some(peer) if peer.may_half_close => peer.is_half_closed = true,
                    _ => self.end(peer(conn)),
                },
                Packet::Close => self.reset(conn),
            }
        }
    }

    /// Tells an end that its peer is gone.
    fn end(&mut self, conn: Conn) {
        let Some(end) = self.ends.get_mut(&conn) else { return };
        if end.owner.is_none() {
            self.ends.remove(&conn);
        } else if end.phase == Phase::Open {
            end.phase = Phase::Ending;
            end.wire.clear();
            self.agenda.insert((self.clock.get(), conn));
        }
    }

    /// Moves what the inbox takes out of the socket, which lets the peer send more.
    fn receive(&mut self, conn: Conn) {
        let Some(end) = self.ends.get_mut(&conn).filter(|end| end.owner.is_some()) else { return };
        let len = end.receivable_bytes();
        end.inbox.unsplit(end.arrived.split_to(len));
        let over = end.phase == Phase::Ending && end.arrived.is_empty();
        if over {
            end.phase = Phase::Ended;
        }
        let is_all = end.is_half_closed && end.arrived.is_empty();
        if std::mem::replace(&mut end.has_received_all, is_all) != is_all || len > 0 {
            self.tell(conn, NetEvent::Received(conn));
            if let Some(sender) = self.ends.get_mut(&peer(conn)) {
                sender.window_bytes -= len;
                if sender.blocked {
                    self.transmit(peer(conn));
                }
            }
        }
        if over {
            self.tell(conn, NetEvent::Closed(conn));
        }
    }

    fn tell(&mut self, conn: Conn, event: NetEvent) {
        if let Some(process) = self.ends[&conn].owner.and_then(|pid| self.processes.get_mut(&pid))
            && process.events.back() != Some(&event)
        {
            process.events.push_back(event);
        }
    }
}
