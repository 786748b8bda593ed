//! A prototype, for `journal/many-disks.md` alone: a server's disks share one connection to each other server.
//!
//! One more thread owns those connections, and carries whole frames between them and the disks' threads. It has no
//! TLS, no back-pressure and no classes of traffic, all of which would only add to its cost. It is on when
//! `PARVOL_SHARED_PORT` is set, and finds servers by the node ids of `parvol dev`.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, Sender};

use bytes::{Buf, Bytes, BytesMut};
use parvol_io::{Conn, Net, NetEvent, Reactor, Sockets, Waker};
use parvol_types::access::Principal;
use parvol_types::{NodeId, TrafficClass};
use parvol_wire::{FrameError, Hello, Payload, RawFrame};

/// A kind, the two nodes, the caller's serial number and a length.
const HEAD_BYTES: usize = 20;
const OPEN: u32 = 0;
const FRAME: u32 = 1;
const CLOSE: u32 = 2;
const VIRTUAL: u64 = 1 << 62;

/// What would otherwise be a connection between two nodes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Stream {
    caller: u32,
    callee: u32,
    serial: u32,
}

type Outgoing = (u32, Stream, Vec<u8>, Bytes);
type Incoming = (u32, Stream, BytesMut);

enum Command {
    Join(u32, Sender<Vec<Incoming>>, Waker),
    Send(u32, Vec<Outgoing>),
}

fn server_address(node: u32, port: u16) -> SocketAddr {
    ([127, 77, 0, (node % 10_000) as u8], port).into()
}

fn run_network(mut reactor: Reactor, commands: &Receiver<Command>, port: u16) {
    let (mut disks, mut dialled, mut accepted) = (HashMap::new(), HashMap::new(), HashMap::new());
    loop {
        let net = reactor.net();
        for command in commands.try_iter() {
            let (from, batch) = match command {
                Command::Join(node, sender, waker) => {
                    disks.insert(node, (sender, waker));
                    continue;
                }
                Command::Send(from, batch) => (from, batch),
            };
            for (kind, stream, head, payload) in batch {
                let conn = if from == stream.caller {
                    *dialled
                        .entry(server_address(stream.callee, port))
                        .or_insert_with_key(|to| net.connect(*to))
                } else {
                    accepted[&(stream.caller % 10_000)]
                };
                let words =
                    [kind, stream.caller, stream.callee, stream.serial, (head.len() + payload.len()) as u32];
                net.send_copy(conn, words.map(u32::to_le_bytes).as_flattened());
                net.send_copy(conn, &head);
                net.send(conn, payload);
            }
        }
        let mut batches = BTreeMap::<u32, Vec<Incoming>>::new();
        while let Some(event) = net.poll() {
            match event {
                NetEvent::Closed(conn) => dialled.retain(|_, open| *open != conn),
                NetEvent::Received(conn) => {
                    while let Some((kind, stream, frame)) = take_message(net, conn) {
                        if kind == OPEN {
                            accepted.insert(stream.caller % 10_000, conn);
                        }
                        let to =
                            if disks.contains_key(&stream.caller) { stream.caller } else { stream.callee };
                        batches.entry(to).or_default().push((kind, stream, frame));
                    }
                }
                _ => {}
            }
        }
        for (to, batch) in batches {
            if let Some((sender, waker)) = disks.get(&to) {
                sender.send(batch).ok();
                waker.wake();
            }
        }
        reactor.wait(None);
    }
}

fn take_message(net: &mut Sockets, conn: Conn) -> Option<Incoming> {
    let inbox = net.inbox(conn)?;
    let mut head = inbox.get(..HEAD_BYTES)?;
    let [kind, caller, callee, serial, len] = std::array::from_fn(|_| head.get_u32_le());
    if inbox.len() < HEAD_BYTES + len as usize {
        net.expect(conn, HEAD_BYTES + len as usize);
        return None;
    }
    inbox.advance(HEAD_BYTES);
    Some((kind, Stream { caller, callee, serial }, inbox.split_to(len as usize)))
}

/// One disk's end.
pub struct Shard {
    node: u32,
    network: (Sender<Command>, Waker),
    incoming: Receiver<Vec<Incoming>>,
    outgoing: Vec<Outgoing>,
    serial: u32,
    conns: HashMap<Stream, Conn>,
    streams: BTreeMap<Conn, (Stream, VecDeque<BytesMut>)>,
    events: VecDeque<NetEvent>,
}

impl Shard {
    pub fn join(node: NodeId, waker: Waker) -> Option<Self> {
        static NETWORK: OnceLock<(Sender<Command>, Waker)> = OnceLock::new();
        let port = std::env::var("PARVOL_SHARED_PORT").ok()?.parse().ok()?;
        let network = NETWORK.get_or_init(|| {
            let ((sender, commands), waker) = (mpsc::channel(), Waker::new().unwrap());
            let own = waker.clone();
            let run = move || {
                let mut reactor = Reactor::with_waker(own).unwrap();
                reactor.set_long_turns(true);
                reactor.net().listen_tcp(server_address(node.0, port)).unwrap();
                run_network(reactor, &commands, port);
            };
            parvol_io::mailbox::spawn("network", run).unwrap();
            (sender, waker)
        });
        let (sender, incoming) = mpsc::channel();
        network.0.send(Command::Join(node.0, sender, waker)).ok()?;
        let (outgoing, serial, conns, streams, events) = Default::default();
        Some(Self {
            node: node.0,
            network: network.clone(),
            incoming,
            outgoing,
            serial,
            conns,
            streams,
            events,
        })
    }

    fn add(&mut self, stream: Stream) -> Conn {
        self.serial += 1;
        let conn = Conn(VIRTUAL | u64::from(self.serial));
        self.conns.insert(stream, conn);
        self.streams.insert(conn, (stream, VecDeque::new()));
        conn
    }

    fn remove(&mut self, conn: Conn) -> Option<Stream> {
        let (stream, _) = self.streams.remove(&conn)?;
        self.conns.remove(&stream).map(|_| stream)
    }

    fn poll(&mut self) -> Option<NetEvent> {
        while self.events.is_empty() {
            for (kind, stream, frame) in self.incoming.try_recv().ok()? {
                let event = match (kind, self.conns.get(&stream).copied()) {
                    (OPEN, _) => NetEvent::Accepted(self.add(stream)),
                    (FRAME, Some(conn)) => {
                        self.streams.get_mut(&conn)?.1.push_back(frame);
                        NetEvent::Received(conn)
                    }
                    (_, Some(conn)) => NetEvent::Closed(conn),
                    (_, None) => continue,
                };
                self.events.push_back(event);
            }
        }
        let event = self.events.pop_front()?;
        if let NetEvent::Closed(conn) = event {
            self.remove(conn);
        }
        Some(event)
    }
}

/// Peers through the shard, and gateways on the disk's own sockets.
pub struct SharedTransport<'a>(pub &'a mut Shard, pub &'a mut dyn parvol_wire::Transport);

impl parvol_wire::Transport for SharedTransport<'_> {
    fn connect_node(&mut self, node: NodeId, _: SocketAddr) -> Conn {
        let stream = Stream { caller: self.0.node, callee: node.0, serial: self.0.serial };
        self.0.outgoing.push((OPEN, stream, Vec::new(), Bytes::new()));
        self.0.add(stream)
    }

    fn principal(&self, _: Conn) -> Principal {
        Principal::Unchecked
    }

    fn set_class(&mut self, conn: Conn, class: TrafficClass) {
        self.1.set_class(conn, class);
    }

    fn send_frame(&mut self, conn: Conn, head: &[u8], payload: &Payload) {
        match self.0.streams.get(&conn) {
            Some(&(stream, _)) => {
                self.0.outgoing.push((FRAME, stream, head.to_vec(), payload.bytes().clone()))
            }
            None => self.1.send_frame(conn, head, payload),
        }
    }

    fn flush(&mut self) {
        if !self.0.outgoing.is_empty() {
            self.0.network.0.send(Command::Send(self.0.node, std::mem::take(&mut self.0.outgoing))).ok();
            self.0.network.1.wake();
        }
        self.1.flush();
    }

    fn unsent_bytes(&self, conn: Conn) -> usize {
        self.1.unsent_bytes(conn)
    }

    fn receive_hello(&mut self, conn: Conn) -> Result<Option<Hello>, FrameError> {
        if conn.0 < VIRTUAL {
            return self.1.receive_hello(conn);
        }
        Ok(parvol_wire::receive(self, conn)?.map(|frame| frame.header))
    }

    fn receive_frame(&mut self, conn: Conn) -> Result<Option<RawFrame>, FrameError> {
        match self.0.streams.get_mut(&conn) {
            Some((_, frames)) => frames.pop_front().map(parvol_wire::whole_frame).transpose(),
            None => self.1.receive_frame(conn),
        }
    }

    fn close(&mut self, conn: Conn) {
        match self.0.remove(conn) {
            Some(stream) => self.0.outgoing.push((CLOSE, stream, Vec::new(), Bytes::new())),
            None => self.1.close(conn),
        }
    }

    fn poll(&mut self) -> Option<NetEvent> {
        self.0.poll().or_else(|| self.1.poll())
    }
}
