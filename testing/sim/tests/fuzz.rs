//! Garbage and well-formed lies, thrown at running nodes (C15).
//!
//! A liar with a node's or an owner's credentials can ruin the volume that it lies about. It must not
//! crash a node, leave it unable to start, make it hoard memory, or disturb another volume.

use std::time::Duration;

use bytes::Bytes;
use parvol_consensus::{Body, Message};
use parvol_io::{Conn, Net};
use parvol_node::{BlockRepairMessage, GroupMessage, PeerMessage, ResyncMessage};
use parvol_sim::{Fault, Plan, Probe, Simulation, Violation};
use parvol_types::limits::{KIB, MAX_COUNTER, MAX_INDEX_SET_SPAN, MIB, MIN_CHUNK_BYTES, SECTOR_BYTES};
use parvol_types::{ChunkId, Index, NodeId, Term, VolumeId};
use parvol_wire::{Caller, Payload, Request, RequestBody};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;

#[global_allocator]
static MEMORY: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const RUINED: VolumeId = VolumeId(2);
const CHUNK: ChunkId = ChunkId { volume: RUINED, index: 0 };
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// For three nodes, their drives and the network together.
const MOST_MEMORY_BYTES: u64 = 256 * MIB;

struct Liar {
    rng: ChaCha8Rng,
    probe: Probe,
    /// What is true of the replica that it lies to. Lies near the truth get furthest.
    term: u64,
    applied: u64,
    /// The chance of a number that is far from it.
    wildness: f64,
}

impl Liar {
    fn number(&mut self) -> u64 {
        let near = self.rng.random_range(0..4);
        if self.rng.random_bool(self.wildness) {
            let far = [MAX_INDEX_SET_SPAN, MIN_CHUNK_BYTES, u32::MAX.into(), MAX_COUNTER, u64::MAX - 2];
            return far.choose(&mut self.rng).unwrap() - 1 + near;
        }
        match self.rng.random_range(0..10) {
            0..4 => near,
            4 => self.rng.random_range(0..20),
            5 => self.term + near / 3,
            6 | 7 => (self.applied + near).saturating_sub(1),
            _ => SECTOR_BYTES * self.rng.random_range(0..32),
        }
    }

    /// Postcard spells everything as numbers, so a run of them is often a message of any shape.
    fn invent<T: DeserializeOwned>(&mut self, variant: u64) -> Option<T> {
        (0..300).find_map(|_| {
            let numbers: [u64; 32] = std::array::from_fn(|at| if at == 0 { variant } else { self.number() });
            postcard::from_bytes(&postcard::to_allocvec(&numbers).unwrap()).ok()
        })
    }

    fn payload(&mut self, fitting_bytes: u64) -> Payload {
        let bytes = if self.rng.random_ratio(9, 10) { fitting_bytes } else { self.number() };
        Payload::new(Bytes::from(vec![0xee; bytes.min(64 * KIB) as usize]))
    }

    fn lie_as_a_client(&mut self, conn: Conn) -> Option<()> {
        let variant = self.rng.random_range(0..8);
        let ask: RequestBody = self.invent(variant)?;
        let payload = self.payload(if let RequestBody::Command(command) = &ask {
            command.op.payload_bytes()
        } else {
            0
        });
        let chunk = if self.rng.random_ratio(9, 10) { CHUNK } else { self.invent(1)? };
        parvol_wire::send_with(&mut self.probe.net, conn, &Request::new(1, chunk, ask), &payload);
        Some(())
    }

    fn group_message(&mut self) -> Option<(GroupMessage, u64)> {
        let (kind, variant) = (self.rng.random_range(0..10), self.rng.random_range(0..18));
        if kind == 0 {
            return Some((GroupMessage::Repair(0, self.invent::<BlockRepairMessage>(variant % 3)?), 0));
        }
        if kind <= 2 {
            let message: ResyncMessage = self.invent(variant % 7)?;
            let bytes = match &message {
                ResyncMessage::Piece(piece) => piece.written.first().map_or(0, |part| part.len),
                ResyncMessage::End(checkpoint) => {
                    checkpoint.chunk_state.intent.map_or(0, |intent| intent.range.len)
                }
                _ => 0,
            };
            return Some((GroupMessage::Resync(0, message), bytes));
        }
        let mut body: Body = self.invent(variant)?;
        let term = match &mut body {
            Body::NewTerm(term_history) if kind > 3 => {
                let (terms, skipped) =
                    ([(self.term, self.number()), (self.term + 1, self.number())], [self.number()]);
                let skipped = &skipped[..self.rng.random_range(0..2)];
                *term_history =
                    postcard::from_bytes(&postcard::to_allocvec(&(&terms[..], skipped)).unwrap()).ok()?;
                term_history.term()
            }
            Body::Append(entry, _) | Body::FetchReply(entry) if kind > 4 => {
                (entry.id.term, entry.id.index) =
                    (Term(self.term), Index(self.applied + self.rng.random_range(1..4)));
                entry.id.term
            }
            _ if kind > 3 => Term(self.term),
            _ => Term(self.number()),
        };
        let message = Message { term, body };
        let bytes = message.entry().map_or(0, |entry| entry.payload_bytes());
        Some((GroupMessage::Consensus(message), bytes))
    }

    fn throw_garbage(&mut self, conn: Conn) {
        let request = Request::new(1, CHUNK, RequestBody::Ping);
        let mut bytes = parvol_wire::encode_head(&request, &self.payload(0)).to_vec();
        match self.rng.random_range(0..4) {
            0 => bytes = (0..self.rng.random_range(1..2000)).map(|_| self.rng.random()).collect(),
            1 => bytes.truncate(self.rng.random_range(1..bytes.len())),
            2 => *bytes.choose_mut(&mut self.rng).unwrap() ^= 1 << self.rng.random_range(0..8),
            _ => {
                bytes = parvol_wire::encode_head(&[(); 20].map(|()| self.number()), &Payload::EMPTY).to_vec()
            }
        }
        self.probe.net.send_copy(conn, &bytes);
    }

    /// One connection, and a run of lies on it. Answers are never read.
    fn call(&mut self, cluster: &mut Simulation) -> Option<()> {
        let mut nodes = NODES;
        nodes.rotate_left(self.rng.random_range(0..3));
        let [node, other, _] = nodes;
        let (group, from) = (cluster.group(node, CHUNK)?, cluster.group(other, CHUNK)?.id().serial);
        let to = group.id();
        (self.term, self.applied) = (group.term().0, group.applied().prefix().0);
        let callers =
            [Caller::Node { node: other, disk: Default::default() }, Caller::Client { volume: RUINED }];
        let caller = callers.get([0, 0, 0, 1, 2][self.rng.random_range(0..5)]).copied();
        let conn = self.probe.connect(cluster, node, caller);
        for _ in 0..self.rng.random_range(1..40) {
            match caller {
                Some(Caller::Client { .. } | Caller::Reader { .. }) => _ = self.lie_as_a_client(conn),
                Some(Caller::Node { .. }) => {
                    let Some((group_message, bytes)) = self.group_message() else { continue };
                    let (message, payload) =
                        (PeerMessage::Group { chunk: CHUNK, from, to, group_message }, self.payload(bytes));
                    parvol_wire::send_with(&mut self.probe.net, conn, &message, &payload);
                }
                None => {}
            }
        }
        if self.rng.random() {
            self.throw_garbage(conn);
        }
        Some(())
    }
}

fn fuzz(seed: u64) -> Result<(), Violation> {
    let mut cluster = Simulation::start(Plan { volumes: vec![2, 1], ..Plan::plain(seed) })?;
    cluster.burst(50);
    cluster.demand_answers()?;
    cluster.detach(RUINED);
    let mut liar = Liar {
        rng: ChaCha8Rng::seed_from_u64(seed),
        probe: Probe::new(&mut cluster, RUINED),
        term: 0,
        applied: 0,
        wildness: [0.0, 0.01, 0.1][seed as usize % 3],
    };
    for _ in 0..4 {
        for _ in 0..15 {
            cluster.burst(4);
            liar.call(&mut cluster);
            cluster.run_for(Duration::from_millis(liar.rng.random_range(0..100)))?;
        }
        cluster.demand_answers()?;
        let node = *NODES.choose(&mut liar.rng).unwrap();
        cluster.inflict(Fault::Kill, node);
        cluster.heal()?;
    }
    cluster.delete(RUINED);
    cluster.audit()
}

/// `FUZZ_SEEDS=10000 cargo test -p parvol-sim --test fuzz` goes on for longer.
#[test]
fn lies_and_garbage_disturb_nobody_else() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(150, |seeds| seeds.parse().expect("a number"));
    for seed in 0..seeds {
        println!("seed {seed}");
        assert_eq!(fuzz(seed), Ok(()), "seed {seed}");
        assert!(MEMORY.peak_usage() as u64 <= MOST_MEMORY_BYTES, "seed {seed}");
    }
}
