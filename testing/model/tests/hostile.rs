//! Malformed, stale and false input may cost a right answer. It must not panic, loop, allocate
//! without bound, or make a replica save what it cannot open again.
//!
//! Random bytes seldom decode, so this takes the groups of a random walk, lets them go on talking,
//! and tampers with the numbers in what they say.

use std::collections::VecDeque;

use parvol_consensus::{Effect, Group, HardState, Identity, Links, Message, Receipts, Settings};
use parvol_model::walk::{VOUCHING, Walk};
use parvol_model::{Packet, Step, sectors};
use parvol_types::control::Target;
use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN, MIB};
use parvol_types::request::{Command, CrossChunkId, Decision, Op};
use parvol_types::{EntryId, Incarnation, NodeId, ReplicaId, Seq};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

struct AllUp;

impl Links for AllUp {
    fn is_up(&self, _: NodeId) -> bool {
        true
    }

    fn is_drained(&self, _: NodeId) -> bool {
        true
    }

    fn reserve(&mut self, _: NodeId, _: u64) -> bool {
        true
    }
}

struct Bedlam {
    random: ChaCha8Rng,
    settings: Settings,
    groups: Vec<Group>,
    in_flight: VecDeque<(ReplicaId, ReplicaId, Message)>,
    old: Vec<Message>,
    /// The share of inputs that are tampered with.
    mischief: f64,
    lies: usize,
    /// Whether replicas start from false states. Only without those must the invariants hold.
    forges_disks: bool,
    restarts: Vec<(usize, Group)>,
}

impl Bedlam {
    fn after_walk(seed: u64) -> Self {
        let settings = std::cell::Cell::new(None);
        let mut walk = Walk::new(seed, |setup| {
            setup.chunks = 1;
            settings.set(Some(setup.settings));
        });
        walk.wander().unwrap();
        (0..3).try_for_each(|at| walk.world.step(Step::Start(at))).unwrap();
        let packets = walk.world.run_if(|_| false).unwrap();
        let old = packets.into_iter().filter_map(|envelope| match envelope.packet {
            Packet::Message(message, _) => Some(message),
            _ => None,
        });
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            settings: settings.get().unwrap(),
            groups: walk.world.groups().cloned().collect(),
            in_flight: VecDeque::new(),
            old: old.collect(),
            mischief: [0.02, 0.1, 0.5][seed as usize % 3],
            lies: 0,
            forges_disks: seed < VOUCHING,
            restarts: Vec::new(),
        }
    }

    /// The value, or what a tampered encoding of it decodes to.
    fn tamper<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Option<T> {
        if !self.random.random_bool(self.mischief) {
            return Some(value);
        }
        let bytes = postcard::to_stdvec(&value).unwrap();
        let mut numbers: Vec<Vec<u8>> =
            bytes.split_inclusive(|byte| byte & 0x80 == 0).map(Vec::from).collect();
        for _ in 0..self.random.random_range(1..=3) {
            let at = self.random.random_range(0..numbers.len());
            let was: u64 = postcard::from_bytes(&numbers[at]).unwrap_or(0);
            let step = *[1, 1, 1, 2, 3, 64, 512, 1024, MAX_INDEX_SET_SPAN].choose(&mut self.random).unwrap();
            let extreme =
                *[MAX_COUNTER / 64, MAX_COUNTER, u32::MAX.into(), u64::MAX].choose(&mut self.random).unwrap();
            let near = [
                was.wrapping_add(step),
                was.wrapping_sub(step),
                was.saturating_sub(step),
                was + u64::from(was < 9),
            ];
            let far = [0, extreme, self.random.random(), self.random.random_range(0..16)];
            let lie = postcard::to_stdvec([near, far].concat().choose(&mut self.random).unwrap()).unwrap();
            if self.random.random_bool(0.1) { numbers.insert(at, lie) } else { numbers[at] = lie }
        }
        let decoded = postcard::from_bytes(&numbers.concat()).ok();
        self.lies += usize::from(decoded.is_some());
        decoded
    }

    fn act(&mut self) -> Option<()> {
        let at = self.random.random_range(0..self.groups.len());
        let other = self.groups.choose(&mut self.random)?.id();
        match self.random.random_range(0..103) {
            0..70 => {
                let (from, to, message) = self.in_flight.pop_front()?;
                self.old.push(message.clone());
                let (from, message) = self.tamper((from, message))?;
                self.groups.iter_mut().find(|group| group.id() == to)?.handle_message(from, message, &AllUp);
            }
            70..76 => {
                let message = self.old.choose(&mut self.random)?.clone();
                let term = if self.random.random() { self.groups[at].term() } else { message.term };
                let message = self.tamper(Message { term, ..message })?;
                self.groups[at].handle_message(other, message, &AllUp);
            }
            76..92 => self.command()?,
            92..95 => self.groups[at].handle_timeout(&AllUp),
            95..98 => self.copy(at)?,
            98..100 => self.prod(at, other)?,
            _ => self.vouch(at)?,
        }
        Some(())
    }

    fn command(&mut self) -> Option<()> {
        let at = self.groups.iter().position(Group::is_serving)?;
        let chunk_state = self.groups[at].chunk_state();
        let (epoch, seq) =
            (chunk_state.epoch, Seq(chunk_state.done.last().0 + self.random.random_range(0..8)));
        let (border, range) = (CrossChunkId { epoch, seq }, sectors(self.random.random_range(0..3), 2));
        let resolved = chunk_state.intent.map_or(border, |intent| intent.border);
        let ops = [
            Op::Write(range),
            Op::Write(range),
            Op::Zero(range),
            Op::Cancel(range),
            Op::Prepare(border, range),
        ];
        let more = [Op::Decide(border, range), Op::Abort(border), Op::Resolve(resolved, Decision::Commit)];
        let op = *[&ops[..], &more].concat().choose(&mut self.random)?;
        let command = self.tamper(Command {
            epoch,
            seq,
            after: [chunk_state.done.prefix()][..].into(),
            op,
            fingerprint: Default::default(),
        })?;
        let (epoch, range) = self.tamper((epoch, range))?;
        let group = &mut self.groups[at];
        let _ =
            (group.submit(&command, &mut AllUp), group.read(epoch, range), group.fence(epoch, &mut AllUp));
        Some(())
    }

    fn vouch(&mut self, at: usize) -> Option<()> {
        let (group, mut receipts) = (&self.groups[at], Receipts::default());
        let members = group.chunk_state().members.clone();
        let target = Target { generation: members.generation, voters: members.voters[..3].to_vec() };
        let known_to = Vec::from_iter(members.all().map(|member| member.node));
        let identify = |it: &Group| Identity { untrusted: true, known_to: known_to.clone(), ..it.identity() };
        let identities: Vec<_> = self.groups.iter().map(identify).collect();
        let (epoch, term, status, source, identities) = self.tamper((
            group.chunk_state().epoch,
            group.term(),
            group.status(),
            group.provenance(),
            identities,
        ))?;
        let _ =
            (receipts.accept(term), self.groups.choose_mut(&mut self.random)?.admit_repair(source.into()));
        receipts.acknowledge_all(&status);
        let vouch = receipts.vouch(epoch, &identities, &target, std::slice::from_ref(&target))?;
        let (vouch, expected) = self.tamper((vouch, receipts.expected()))?;
        let _ = (self.groups[at].check_owner(epoch, &expected), self.groups[at].vouch(vouch));
        Some(())
    }

    fn copy(&mut self, at: usize) -> Option<()> {
        let source = self.groups.choose(&mut self.random)?;
        let (from, term, checkpoint) = (source.id(), source.term(), source.checkpoint());
        let hashes = source.hashes_for_resync(self.groups[at].id());
        let (term, since, checkpoint, hashes) =
            self.tamper((term, self.groups[at].applied().prefix(), checkpoint, hashes))?;
        self.groups[at].compare_before_resync(term, &hashes);
        self.groups[at].begin_resync(from, term, since, checkpoint.index);
        let stamp = self.tamper(checkpoint.chunk_state.last_write)?;
        self.groups[at].note_copied(stamp, None);
        if self.random.random_bool(0.8) {
            self.groups[at].finish_resync(checkpoint);
        }
        Some(())
    }

    fn prod(&mut self, at: usize, other: ReplicaId) -> Option<()> {
        let members = self.groups[at].chunk_state().members.clone();
        let voters = members.voters.into_iter().take(2).chain([other]).collect();
        let target = self.tamper(Target { generation: members.generation.wrapping_add(1), voters })?;
        let id = EntryId { index: self.groups[at].applied().last().next(), term: self.groups[at].term() };
        let id = self.tamper(id)?;
        match self.random.random_range(0..6) {
            0 => self.groups[at].set_target(target),
            1 => self.groups[at].handle_damaged(id),
            2 => self.groups[at].handle_resync_ended(other),
            3 => self.groups[at].transfer(other),
            4 => self.groups[at].trust(),
            _ => self.groups[at].compact(),
        }
        Some(())
    }

    fn poll(&mut self, at: usize) {
        let mut effects = Vec::new();
        self.groups[at].poll(&mut AllUp, &mut effects);
        if !self.forges_disks {
            self.groups[at].check_invariants();
        }
        let _ = (self.groups[at].timer(&AllUp), self.groups[at].report(&AllUp));
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.in_flight.push_back((self.groups[at].id(), to, message)),
                Effect::Append(entry) => self.groups[at].handle_appended(entry.id),
                Effect::Store { range, .. } | Effect::Zero { range, .. } => {
                    assert!(range.is_sectors_within(self.settings.chunk_bytes));
                }
                Effect::Save { state, urgent } => {
                    assert!(state.is_well_formed(self.settings.chunk_bytes), "{state:?}");
                    if urgent {
                        self.groups[at].handle_saved();
                    }
                    self.reopen(at, *state);
                }
                _ => {}
            }
        }
    }

    /// Now and then a replica starts from a false state that passes for sound.
    fn reopen(&mut self, at: usize, state: HardState) {
        if self.forges_disks
            && self.random.random_bool(0.02)
            && let Some(state) = self.tamper(state).filter(|it| it.is_well_formed(self.settings.chunk_bytes))
        {
            let id = self.groups[at].id();
            self.restarts
                .push((at, Group::open(self.settings, id, Incarnation(self.random.random()), state, vec![])));
        }
    }
}

fn rave(seed: u64) -> usize {
    let mut bedlam = Bedlam::after_walk(seed);
    for _ in 0..3_000 {
        let used = allocation_counter::measure(|| {
            bedlam.act();
            (0..bedlam.groups.len()).for_each(|at| bedlam.poll(at));
        });
        assert!(used.bytes_max < 8 * MIB, "one input took {} bytes", used.bytes_max);
        bedlam.in_flight.truncate(256);
        for (at, group) in std::mem::take(&mut bedlam.restarts) {
            bedlam.groups[at] = group;
        }
    }
    bedlam.lies
}

#[test]
fn lies_crash_nothing() {
    let seeds: u64 = std::env::var("PARVOL_SEEDS").map_or(600, |seeds| seeds.parse().unwrap());
    let threads = parvol_model::threads();
    let rave = |seed| std::panic::catch_unwind(|| rave(seed)).unwrap_or_else(|_| panic!("in seed {seed}"));
    let lies: usize = std::thread::scope(|scope| {
        let share = |first| {
            scope.spawn(move || {
                (first..seeds)
                    .step_by(threads)
                    .flat_map(|seed| [seed, VOUCHING + seed])
                    .map(rave)
                    .sum::<usize>()
            })
        };
        let shares: Vec<_> = (0..threads as u64).map(share).collect();
        shares.into_iter().map(|share| share.join().unwrap()).sum()
    });
    println!("{lies} tampered inputs decoded");
    assert!(lies as u64 > 100 * seeds, "too few lies got past the decoder to show anything");
}
