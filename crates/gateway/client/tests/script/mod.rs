//! Nodes that speak the protocol from a script: one copy of each chunk, no consensus, and a
//! leader that the test appoints. They let a test stop the world between any two messages.
#![allow(dead_code, reason = "each crate's tests use a part")]

use std::collections::{BTreeMap, BTreeSet};

use parvol_io::virt::{Host, VirtNet, World};
use parvol_io::{Conn, Net, NetEvent};
use parvol_types::control::{Layout, NodeAddress};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::request::{Applied, Outcome, RequestError};
use parvol_types::version::Level;
use parvol_types::vouch::Identity;
use parvol_types::{ClusterId, Incarnation, NodeId, ReplicaId, Term, VolumeId};
use parvol_wire::{self as wire, Payload, Request, RequestBody, Response, ResponseBody};

pub use self::chunk::Chunk;

mod chunk;

pub const CHUNK: u64 = MIN_CHUNK_BYTES;
pub const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const PORT: u16 = 7000;

pub fn replica_on(node: NodeId) -> ReplicaId {
    ReplicaId { node, serial: node.0 }
}

/// What a test does with a request, in place of the usual.
pub enum Twist {
    Hold,
    /// Answers a command as one that is already done.
    Repeated(Applied),
    /// Gives this answer to another request, with its tag, as TCP does if it takes the one for a repeat of the other.
    Replayed(u64, ResponseBody, Vec<u8>),
    ResponseBody(Result<ResponseBody, RequestError>),
}

type Rule = Box<dyn FnMut(NodeId, &Request) -> Option<Twist>>;

#[derive(Clone)]
pub struct Arrival {
    pub node: NodeId,
    pub conn: Conn,
    pub request: Request,
    pub payload: Payload,
}

pub struct Script {
    pub world: World,
    pub chunks: Vec<Chunk>,
    pub leaders: Vec<Option<NodeId>>,
    /// The term of every answer.
    pub term: Term,
    pub level: Level,
    pub untrusted_replicas: BTreeSet<NodeId>,
    pub paused: BTreeSet<NodeId>,
    /// Whether the nodes close each new connection, as when the owner's grant has expired.
    pub refuses_connections: bool,
    /// Every request that has arrived.
    pub log: Vec<Arrival>,
    nodes: Vec<NodeId>,
    rule: Rule,
    nets: BTreeMap<NodeId, VirtNet>,
    greeted: BTreeSet<Conn>,
    parked: Vec<Arrival>,
}

impl Script {
    /// Three nodes, of which the first leads every chunk.
    pub fn new(seed: u64, chunks: usize) -> Self {
        Self::with_nodes(seed, chunks, NODES.len() as u32)
    }

    /// Each three nodes hold a chunk in turn, and the first of them leads it.
    pub fn with_nodes(seed: u64, chunks: usize, nodes: u32) -> Self {
        let mut script = Self {
            world: World::new(seed),
            chunks: vec![Chunk::default(); chunks],
            leaders: Vec::new(),
            term: Term(1),
            level: Level::NEWEST,
            untrusted_replicas: BTreeSet::new(),
            paused: BTreeSet::new(),
            refuses_connections: false,
            log: Vec::new(),
            nodes: (0..nodes).map(NodeId).collect(),
            rule: Box::new(|_, _| None),
            nets: BTreeMap::new(),
            greeted: BTreeSet::new(),
            parked: Vec::new(),
        };
        script.leaders = (0..chunks).map(|chunk| Some(script.replicas(chunk)[0])).collect();
        (0..nodes).for_each(|node| script.restart(NodeId(node)));
        script
    }

    pub fn replicas(&self, chunk: usize) -> [NodeId; 3] {
        [0, 1, 2].map(|place| self.nodes[(3 * chunk + place) % self.nodes.len()])
    }

    pub fn layout(&self, chunks: usize) -> Layout {
        Layout {
            level: self.level,
            floors: Vec::new(),
            watermarks: None,
            positions: Vec::new(),
            cluster: ClusterId(1),
            volume: VolumeId(1),
            size_bytes: chunks as u64 * CHUNK,
            chunk_bytes: CHUNK,
            chunks: (0..chunks).map(|chunk| self.replicas(chunk).to_vec()).collect(),
            nodes: self
                .nodes
                .iter()
                .map(|&node| NodeAddress { node, address: self.host(node).address(PORT) })
                .collect(),
        }
    }

    pub fn host(&self, node: NodeId) -> Host {
        self.world.host([10, 0, 0, node.0 as u8 + 1])
    }

    pub fn set_rule(&mut self, rule: impl FnMut(NodeId, &Request) -> Option<Twist> + 'static) {
        self.rule = Box::new(rule);
    }

    /// Keeps back the requests that `held` picks, and lets go of all others.
    pub fn hold(&mut self, held: impl Fn(&Request) -> bool + 'static) {
        self.set_rule(move |_, request| held(request).then_some(Twist::Hold));
    }

    pub fn kill(&mut self, node: NodeId) {
        self.nets.remove(&node);
        self.parked.retain(|arrival| arrival.node != node);
    }

    pub fn restart(&mut self, node: NodeId) {
        self.kill(node);
        self.nets.insert(node, self.host(node).listen(PORT));
    }

    pub fn step(&mut self) {
        for node in self.nodes.clone() {
            if !self.paused.contains(&node) {
                self.receive(node);
            }
        }
        loop {
            let mut parked = std::mem::take(&mut self.parked);
            let before = parked.len();
            parked.retain(|arrival| self.paused.contains(&arrival.node) || !self.serve(arrival));
            self.parked = parked;
            if self.parked.len() == before {
                break;
            }
        }
    }

    fn receive(&mut self, node: NodeId) {
        let Some(net) = self.nets.get_mut(&node) else { return };
        while let Some(event) = net.poll() {
            let NetEvent::Received(conn) = event else { continue };
            if self.refuses_connections && !self.greeted.contains(&conn) {
                net.close(conn);
                continue;
            }
            if !self.greeted.contains(&conn) && wire::receive_hello(net, conn).unwrap().is_none() {
                continue;
            }
            self.greeted.insert(conn);
            while let Some(mut frame) = wire::receive::<Request>(net, conn).unwrap() {
                frame.header.unpack();
                let arrival = Arrival { node, conn, request: frame.header, payload: frame.payload };
                if matches!(arrival.request.ask, RequestBody::Command(_)) {
                    self.parked.retain(|old| (old.node, &old.request) != (node, &arrival.request));
                }
                self.log.push(Arrival { payload: Payload::EMPTY, ..arrival.clone() });
                self.parked.push(arrival);
            }
        }
    }

    /// Returns whether the request was answered.
    fn serve(&mut self, Arrival { node, conn, request, payload }: &Arrival) -> bool {
        let chunk = request.chunk.index as usize;
        let is_untrusted = self.untrusted_replicas.contains(node);
        let (mut applied, mut tag) = (None, request.tag);
        let (answer, data) = match (&request.ask, self.leaders[chunk]) {
            (RequestBody::Ping, _) => (Ok(ResponseBody::Pong), payload.bytes().to_vec()),
            (ask, leader) => match (self.rule)(*node, request) {
                Some(Twist::Hold) => return false,
                Some(Twist::ResponseBody(answer)) => (answer, Vec::new()),
                Some(Twist::Replayed(other, answer, data)) => {
                    tag = other;
                    (Ok(answer), data)
                }
                Some(Twist::Repeated(done)) => {
                    applied = Some(done);
                    (Ok(ResponseBody::Outcome(Outcome::Done)), Vec::new())
                }
                None if *ask == RequestBody::Lead => {
                    self.leaders[chunk] = Some(*node);
                    (Err(RequestError::Busy), Vec::new())
                }
                None if matches!(ask, RequestBody::Identify | RequestBody::Vouch(_)) => {
                    let identity = Identity {
                        replica: replica_on(*node),
                        incarnation: Incarnation(1),
                        term: self.term,
                        untrusted: is_untrusted,
                        is_leader: leader == Some(*node),
                        voters: self.replicas(chunk).map(replica_on).into(),
                        known_to: self.replicas(chunk).into(),
                    };
                    (Ok(ResponseBody::Identity(Box::new(identity), Box::default())), Vec::new())
                }
                None if leader != Some(*node) => (Err(RequestError::NotLeader { leader }), Vec::new()),
                None => match self.chunks[chunk].serve(ask, payload.bytes()) {
                    Some(served) => served,
                    None => return false,
                },
            },
        };
        let net = self.nets.get_mut(node).expect("a dead node has nothing parked");
        wire::send_with(
            net,
            *conn,
            &Response { tag, term: self.term, ticks: None, is_untrusted, applied, answer },
            &Payload::new(data.into()),
        );
        true
    }
}
