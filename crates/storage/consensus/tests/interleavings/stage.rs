//! Replicas whose every message, sync and timeout happens when a scenario says so.

use std::collections::{BTreeMap, VecDeque};

use parvol_consensus::{
    Admission, Asked, Effect, Entry, Group, HardState, Links, Message, Ordering, Recovered, RollCall,
    Settings,
};
use parvol_types::control::{InitialConfig, Target};
use parvol_types::format::{Codec, decode_all, encode_after};
use parvol_types::limits::{MIN_CHUNK_BYTES, SECTOR_BYTES};
use parvol_types::request::{Command, Op, RequestError};
use parvol_types::{EntryId, Epoch, Fingerprint, Incarnation, Index, NodeId, Range, ReplicaId, Seq};

/// The founders.
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
/// A replica that is not yet a member.
pub const D: usize = 3;

pub fn id(who: usize) -> ReplicaId {
    ReplicaId { node: NodeId(who as u32), serial: who as u32 }
}

pub fn sector(number: u64) -> Range {
    Range::new(number * SECTOR_BYTES, SECTOR_BYTES)
}

/// What survives a crash.
#[derive(Clone)]
pub struct Disk {
    state: HardState,
    entries: BTreeMap<EntryId, Recovered>,
}

impl Disk {
    /// Leaves only what this format stores.
    pub fn rewrite_as<F>(&mut self)
    where
        HardState: Codec<F>,
        Entry: Codec<F>,
    {
        fn rewrite<F, T: Codec<F>>(value: &mut T) {
            *value = decode_all::<F, T>(&encode_after::<F, T>(&[], value)).expect("it was just encoded");
        }
        rewrite::<F, _>(&mut self.state);
        self.entries.values_mut().for_each(|found| rewrite::<F, _>(&mut found.entry));
    }
}

pub struct Replica {
    pub group: Group,
    pub disk: Disk,
    /// While set, nothing becomes durable.
    pub slow_disk: bool,
    unsynced: Vec<Effect>,
}

pub struct Letter {
    pub from: usize,
    pub to: usize,
    pub message: Message,
}

/// Which nodes run, the clock, without which no roll is called, and the node that is stalled.
#[derive(Clone, Copy)]
pub struct Up(pub [bool; 4], pub Option<u64>, pub Option<NodeId>);

impl Links for Up {
    /// No host is resumed here, and no owner answers.
    fn is_wait_waived(&self, _: impl Iterator<Item = NodeId>) -> bool {
        true
    }

    fn clock(&self) -> Option<u64> {
        self.1
    }

    fn is_lost(&mut self, node: NodeId, _: RollCall) -> bool {
        !self.0[node.0 as usize]
    }

    fn is_stalled(&self, node: NodeId) -> bool {
        self.2 == Some(node)
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.0[node.0 as usize] && !self.is_stalled(node)
    }

    fn is_drained(&self, _: NodeId) -> bool {
        true
    }

    fn reserve(&mut self, _: NodeId, _: u64) -> bool {
        true
    }
}

pub struct Stage {
    pub replicas: Vec<Replica>,
    pub in_flight: VecDeque<Letter>,
    /// The commands that have been acknowledged.
    pub answered: Vec<u64>,
    /// The copies that leaders have asked for: to whom, and since when.
    pub copies: Vec<(ReplicaId, Index)>,
    up: Up,
    starts: u64,
}

impl Stage {
    /// A quiet group that `A` leads.
    pub fn new() -> Self {
        let initial_config = InitialConfig { voters: vec![id(A), id(B), id(C)], epoch: Epoch::new(1) };
        let disk = Disk { state: HardState::initial_config(&initial_config), entries: BTreeMap::new() };
        let mut stage = Self {
            replicas: [A, B, C, D].map(|who| Replica::open(who, disk.clone(), 0)).into(),
            in_flight: VecDeque::new(),
            answered: Vec::new(),
            copies: Vec::new(),
            up: Up([true; 4], None, None),
            starts: 0,
        };
        stage.time_out(A);
        stage.calm();
        assert!(stage.group(A).is_serving());
        stage
    }

    /// Its peers do without it, and it still answers their roll calls.
    pub fn stall(&mut self, who: usize) {
        self.up.2 = Some(id(who).node);
        self.replicas[who].slow_disk = true;
    }

    pub fn end_stall(&mut self) {
        self.up.2 = None;
    }

    pub fn call_rolls(&mut self) {
        self.up.1 = Some(0);
    }

    pub fn group(&mut self, who: usize) -> &mut Group {
        &mut self.replicas[who].group
    }

    pub fn submit(&mut self, who: usize, seq: u64, after: &[u64], op: Op) -> Result<Admission, RequestError> {
        let after = after.iter().copied().map(Seq).collect();
        self.replicas[who].group.submit(
            &Command { epoch: Epoch::new(1), seq: Seq(seq), after, op, fingerprint: Fingerprint(seq) },
            &mut self.up,
        )
    }

    pub fn fence(&mut self, who: usize, epoch: Epoch) {
        self.replicas[who].group.fence(epoch, &mut self.up).unwrap();
    }

    /// Has a leader make an entry that overlaps no other.
    pub fn write(&mut self, who: usize, seq: u64) -> EntryId {
        match self.submit(who, seq, &[], Op::Write(sector(seq))) {
            Ok(Admission::Appended(entry)) => entry,
            other => panic!("write {seq} was not appended: {other:?}"),
        }
    }

    pub fn has_applied(&mut self, who: usize, seq: u64) -> bool {
        self.group(who).chunk_state().done.contains(Seq(seq))
    }

    /// Tells a leader to replace `C` with `D`.
    pub fn replace_c(&mut self, who: usize) {
        self.group(who).set_target(Target { generation: 1, voters: vec![id(A), id(B), id(D)] });
    }

    /// Spoils a payload. The replica finds out when it next sends it, or restarts.
    pub fn rot(&mut self, who: usize, entry: EntryId) {
        self.replicas[who].disk.entries.get_mut(&entry).expect("a synced entry").damaged = true;
    }

    pub fn stop(&mut self, who: usize) {
        self.up.0[who] = false;
    }

    pub fn restart(&mut self, who: usize) {
        self.starts += 1;
        self.replicas[who] = Replica::open(who, self.replicas[who].disk.clone(), self.starts);
        self.up.0[who] = true;
        for replica in &mut self.replicas {
            replica.group.handle_disconnect(id(who).node);
        }
    }

    /// Restarts a replica as untrusted, from an image of its disk.
    pub fn restore(&mut self, who: usize, mut image: Disk) {
        image.state.untrusted = true;
        self.replicas[who].disk = image;
        self.restart(who);
    }

    /// Restarts a replica with all its entries applied to its state, and none to its blocks.
    pub fn restart_log_only(&mut self, who: usize) {
        let Replica { group, disk: Disk { state, entries }, .. } = &mut self.replicas[who];
        state.checkpoint.index = entries.keys().map(|id| id.index).max().expect("it has entries");
        state.checkpoint.chunk_state = group.chunk_state().clone();
        state.log_only_after = Some(Index(0));
        self.restart(who);
    }

    pub fn lose_power(&mut self, who: usize) {
        self.restore(who, self.replicas[who].disk.clone());
    }

    /// Lets a replica's timer run out, if it has one.
    pub fn time_out(&mut self, who: usize) -> bool {
        self.step(who);
        let group = &mut self.replicas[who].group;
        let waiting = self.up.0[who] && group.timer(&self.up).is_some();
        if waiting {
            group.handle_timeout(&self.up);
            self.step(who);
        }
        waiting
    }

    /// Delivers the messages that `passes` lets through until there are none, and returns the rest.
    pub fn run_if(&mut self, passes: impl Fn(&Letter) -> bool) -> Vec<Letter> {
        let mut held = Vec::new();
        for who in [A, B, C, D] {
            self.step(who);
        }
        while let Some(letter) = self.in_flight.pop_front() {
            if !passes(&letter) {
                held.push(letter);
            } else if self.up.0[letter.to] {
                let up = self.up;
                self.group(letter.to).handle_message(id(letter.from), letter.message, &up);
                self.step(letter.to);
            }
        }
        held
    }

    pub fn run(&mut self) {
        self.run_if(|_| true);
    }

    /// Loses every message from or to anyone else.
    pub fn run_among(&mut self, these: &[usize]) {
        self.run_if(|letter| these.contains(&letter.from) && these.contains(&letter.to));
    }

    /// Runs with no further fault, and demands that the group goes quiet.
    pub fn calm(&mut self) {
        for _ in 0..50 {
            let mut waiting = false;
            for who in [A, B, C, D] {
                self.run();
                waiting |= self.time_out(who);
            }
            if !waiting {
                return;
            }
        }
        panic!("the group never goes quiet");
    }

    pub fn leader(&mut self) -> Option<usize> {
        [A, B, C, D].into_iter().find(|&who| self.up.0[who] && self.group(who).is_serving())
    }

    /// Polls a replica and carries out its effects until it has no more.
    fn step(&mut self, who: usize) {
        while self.up.0[who] {
            let mut effects = Vec::new();
            self.replicas[who].group.poll(&mut self.up, &mut effects);
            let idle = effects.is_empty();
            effects.into_iter().for_each(|effect| self.carry_out(who, effect));
            if !self.replicas[who].sync() && idle {
                return;
            }
        }
    }

    fn carry_out(&mut self, who: usize, effect: Effect) {
        let replica = &mut self.replicas[who];
        match effect {
            Effect::Send { to, message } => match message.entry().filter(|entry| replica.is_rotten(entry.id))
            {
                Some(entry) => replica.group.handle_damaged(entry.id),
                None => self.in_flight.push_back(Letter { from: who, to: to.node.0 as usize, message }),
            },
            Effect::Answer { asked: Asked::Command(_, seq), .. } => self.answered.push(seq.0),
            Effect::Resync { to, since } => self.copies.push((to, since)),
            Effect::Append(_) | Effect::Release(_) | Effect::Save { .. } => replica.unsynced.push(effect),
            _ => {}
        }
    }
}

impl Replica {
    fn open(who: usize, disk: Disk, start: u64) -> Self {
        let settings = Settings::new(MIN_CHUNK_BYTES, Ordering::Parallel);
        let found = disk.entries.values().cloned().collect();
        let group = Group::open(settings, id(who), Incarnation(start << 32), disk.state.clone(), found);
        Self { group, disk, slow_disk: false, unsynced: Vec::new() }
    }

    pub fn is_rotten(&self, entry: EntryId) -> bool {
        self.disk.entries.get(&entry).is_some_and(|found| found.damaged)
    }

    /// Returns whether anything became durable.
    fn sync(&mut self) -> bool {
        if self.slow_disk || self.unsynced.is_empty() {
            return false;
        }
        for effect in std::mem::take(&mut self.unsynced) {
            match effect {
                Effect::Append(entry) => {
                    self.group.handle_appended(entry.id);
                    self.disk.entries.insert(entry.id, Recovered { entry, damaged: false, is_applied: None });
                }
                Effect::Release(entry) => drop(self.disk.entries.remove(&entry)),
                Effect::Save { state, urgent } => {
                    self.disk.state = *state;
                    if urgent {
                        self.group.handle_saved();
                    }
                }
                _ => unreachable!("not a disk effect"),
            }
        }
        true
    }
}
