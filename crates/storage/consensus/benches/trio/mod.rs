//! Three replicas under a database's page writes. Every packet and sync takes a few ticks, so
//! things finish out of order, and every input is recorded so that it can be timed alone.
#![allow(dead_code, reason = "each benchmark uses a part")]

use std::collections::{BTreeMap, VecDeque};

use parvol_consensus::{Asked, Effect, Group, HardState, Links, Message, Ordering, Settings};
use parvol_types::control::InitialConfig;
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, GIB, KIB};
use parvol_types::request::{Command, Op};
use parvol_types::{EntryId, Epoch, Incarnation, NodeId, Range, ReplicaId, Seq};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const IN_FLIGHT: usize = 64;

/// 16 KiB pages of 3 GiB, by Zipf's law with an exponent of 0.9.
pub fn page(random: &mut impl Rng) -> Range {
    let pages = rand_distr::Zipf::new((3 * GIB / (16 * KIB)) as f64, 0.9).unwrap();
    Range::new((random.sample(pages) as u64 - 1) * 16 * KIB, 16 * KIB)
}

pub fn id(at: usize) -> ReplicaId {
    ReplicaId { node: NodeId(at as u32), serial: at as u32 }
}

pub fn founder(at: usize, ordering: Ordering) -> Group {
    let state =
        HardState::initial_config(&InitialConfig { voters: (0..3).map(id).collect(), epoch: Epoch::new(1) });
    Group::open(Settings::new(DEFAULT_CHUNK_BYTES, ordering), id(at), Incarnation(1), state, Vec::new())
}

/// The node that is down, if any.
#[derive(Clone, Copy)]
pub struct Down(pub Option<NodeId>);

impl Links for Down {
    fn is_up(&self, node: NodeId) -> bool {
        self.0 != Some(node)
    }

    fn is_drained(&self, _: NodeId) -> bool {
        true
    }

    fn reserve(&mut self, _: NodeId, _: u64) -> bool {
        true
    }
}

#[derive(Clone)]
pub enum Input {
    Command(Command),
    Message(ReplicaId, Message),
    Appended(EntryId),
    Saved,
    Timeout,
    Poll,
}

impl Input {
    pub fn feed(self, group: &mut Group, links: &mut Down, effects: &mut Vec<Effect>) {
        match self {
            Self::Command(command) => drop(group.submit(&command, links).unwrap()),
            Self::Message(from, message) => group.handle_message(from, message, links),
            Self::Appended(id) => group.handle_appended(id),
            Self::Saved => group.handle_saved(),
            Self::Timeout => group.handle_timeout(links),
            Self::Poll => group.poll(links, effects),
        }
    }
}

pub struct Trio {
    pub groups: Vec<Group>,
    pub links: Down,
    /// Whether a replica polls once a tick, or after every input.
    pub batching: bool,
    pub recorded: Option<[Vec<Input>; 3]>,
    /// Says which messages are lost.
    pub loses: fn(usize, &Message) -> bool,
    random: ChaCha8Rng,
    ticks: VecDeque<Vec<(usize, Input)>>,
    issued: Seq,
    unanswered: BTreeMap<Seq, Range>,
}

impl Trio {
    /// Replica 0 leads.
    pub fn new(ordering: Ordering, batching: bool, recording: bool) -> Self {
        let mut trio = Self {
            groups: (0..3).map(|at| founder(at, ordering)).collect(),
            links: Down(None),
            batching,
            recorded: recording.then(Default::default),
            loses: |_, _| false,
            random: ChaCha8Rng::seed_from_u64(1),
            ticks: (0..4).map(|_| Vec::new()).collect(),
            issued: Seq(0),
            unanswered: BTreeMap::new(),
        };
        trio.take(0, Input::Timeout);
        trio.finish();
        assert!(trio.groups[0].is_serving());
        trio
    }

    /// Keeps 64 writes in flight until this many are answered.
    pub fn write(&mut self, writes: u64) {
        let last = self.issued.0 + writes;
        while self.issued.0 < last {
            while self.unanswered.len() < IN_FLIGHT && self.issued.0 < last {
                self.issue();
            }
            self.tick();
        }
        self.finish();
        assert!(self.unanswered.is_empty());
    }

    pub fn issue(&mut self) {
        let range = page(&mut self.random);
        let after = self.unanswered.iter().rev().filter(|open| *open.1 == range).map(|open| *open.0).take(1);
        self.issued = self.issued.next();
        let command = Command {
            epoch: Epoch::new(1),
            seq: self.issued,
            after: after.collect(),
            op: Op::Write(range),
            fingerprint: Default::default(),
        };
        self.unanswered.insert(self.issued, range);
        self.take(0, Input::Command(command));
    }

    /// Lets timers run out until there are none.
    pub fn rest(&mut self) {
        while let Some(at) = self.groups.iter().position(|group| group.timer(&self.links).is_some()) {
            self.take(at, Input::Timeout);
            self.finish();
        }
    }

    /// Runs until nothing is in flight.
    pub fn finish(&mut self) {
        self.tick();
        while self.ticks.iter().any(|due| !due.is_empty()) {
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.ticks.push_back(Vec::new());
        for (at, input) in self.ticks.pop_front().unwrap() {
            self.take(at, input);
        }
        if self.batching || self.links.0.is_some() {
            (0..3).for_each(|at| self.feed(at, Input::Poll));
        }
    }

    fn take(&mut self, at: usize, input: Input) {
        self.feed(at, input);
        if !self.batching {
            self.feed(at, Input::Poll);
        }
    }

    fn feed(&mut self, at: usize, input: Input) {
        if !self.links.is_up(id(at).node) {
            return;
        }
        if let Some(recorded) = &mut self.recorded {
            recorded[at].push(input.clone());
        }
        let mut effects = Vec::new();
        input.feed(&mut self.groups[at], &mut self.links, &mut effects);
        for effect in effects {
            let later = match effect {
                Effect::Send { to, message } if !(self.loses)(to.node.0 as usize, &message) => {
                    (to.node.0 as usize, Input::Message(id(at), message))
                }
                Effect::Append(entry) => (at, Input::Appended(entry.id)),
                Effect::Save { urgent: true, .. } => (at, Input::Saved),
                Effect::Answer { asked: Asked::Command(_, seq), .. } => {
                    self.unanswered.remove(&seq);
                    continue;
                }
                _ => continue,
            };
            let delay = self.random.random_range(0..self.ticks.len());
            self.ticks[delay].push(later);
        }
    }
}
