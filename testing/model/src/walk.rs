//! Seeded random walks: every feature and every fault at once, with 64 writes in flight.
//!
//! A seed draws the settings too, and switches each kind of trouble off, low or high, because a
//! bug that needs a long calm hides from a walk in which everything always goes wrong. Some seeds
//! are storms, with more trouble than work, because other bugs need three failed elections in a row.

mod forks;
mod resumes;

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parvol_consensus::{Ordering, Settings};
use parvol_types::Epoch;
use parvol_types::limits::{RETAIN_BYTES, RETAIN_ENTRIES, SECTOR_BYTES};
use parvol_types::version::Level;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Envelope, HostId, Job, Link, Promise, Setup, Sight, Sights, Step, Violation, World, sectors};

const IN_FLIGHT: usize = 64;
const MAX_HOSTS: usize = 16;
/// From this seed until the next of these, a reader beside the owners makes the reads.
pub const READERS: u64 = 500_000_000;
/// From this seed on, hosts have unequal, finite space.
pub const SHORT_OF_SPACE: u64 = 1_000_000_000;
/// From this seed on, one founder is small, and the walk goes where it has to stand in for another.
pub const ONE_SMALL_DISK: u64 = 2_000_000_000;
/// From this seed on, every start makes an untrusted replica, more kinds of things are restored, and owners vouch.
/// The seed's remainder by four chooses among the three kinds of space above.
pub const VOUCHING: u64 = 3_000_000_000;
/// From this seed on, replicas also compare their logs. No peer misses a restore, so they must never find a fork.
pub const ROLL_CALLS: u64 = 4_000_000_000;
/// From this seed until the next of these, they also need witnesses, and the owner may be gone for a while.
pub const WITNESSES: u64 = 4_500_000_000;
/// From this seed until the next of these, the cluster is still at the oldest level.
pub const OLDEST_LEVEL: u64 = 5_000_000_000;
/// From this seed on, no disk is restored or damaged, and leaders often crash so that they must be mended. Every other
/// four seeds are at the oldest level.
pub const MENDING: u64 = 6_000_000_000;
/// From this seed on, a peer misses a restore, and the log may fork. Replicas retain as many entries as those that ship.
pub const FORKS: u64 = 7_000_000_000;
/// From this seed on, they retain few.
pub const FORKS_OF_SHORT_LOGS: u64 = 8_000_000_000;
/// From this seed on, a machine is resumed and nobody notices. Replicas need witnesses.
pub const RESUMES: u64 = 9_000_000_000;
/// From this seed on, those walks also keep owners' objections.
pub const OBJECTIONS: u64 = RESUMES + 500_000;
/// From this seed on, their writes are also pages, about which the owner is asked late.
pub const PAGES: u64 = OBJECTIONS + 250_000;
/// Such a walk tries the death of one host and the restart of others after this many turns.
const TURNS_BETWEEN_TWO_FAULTS: u32 = 2_000;
/// While a replica is log-only, such a walk tries the loss of each disk after this many turns.
const TURNS_BETWEEN_LOSSES: u32 = 300;
/// Any walk tries that in a blackout just after a step of a change of members, at most this often.
const TURNS_BETWEEN_BLACKOUTS: u32 = 1_500;

type Act = fn(&mut Walk, HostId) -> Result<(), Violation>;

/// What keeps a volume going, with how often it happens.
const WORK: &[(u32, Act)] = &[
    (40_000, Walk::deliver),
    (30_000, Walk::sync),
    (10_000, Walk::write),
    (10_000, Walk::retry),
    (2_000, Walk::read),
];

/// What gets over trouble. It quickens along with the trouble.
const RELIEF: &[(u32, Act)] = &[
    (1_000, |walk, at| walk.step(Step::Timeout(at))),
    (400, Walk::repair),
    (50, Walk::release),
    (100, |walk, at| walk.step(Step::BreakResyncs(at))),
];

/// What goes wrong, with how often it does at the low setting.
const TROUBLE: &[(u32, Act)] = &[
    (300, |walk, _| walk.on_packet(Step::Lose)),
    (300, |walk, _| walk.on_packet(Step::Duplicate)),
    (1_000, |walk, _| walk.on_packet(Step::Deliver)),
    (100, Walk::hold),
    (100, Walk::replay),
    (200, Walk::cancel),
    (20, Walk::cut),
    (20, Walk::slow_down),
    (20, Walk::misjudge),
    (20, |walk, at| walk.step(Step::Crash(at))),
    (5, Walk::cut_power),
    (30, Walk::roll_back),
    (30, Walk::rot),
    (20, Walk::stand),
    (20, Walk::transfer),
    (20, |walk, at| walk.step(Step::Wake(at))),
    (50, |walk, at| walk.step(Step::Compact(at))),
    (10, |walk, at| if walk.world.hosts.len() < MAX_HOSTS { walk.step(Step::Replace(at)) } else { Ok(()) }),
    (10, |walk, at| walk.step(Step::Reinstate(at))),
    (10, |walk, at| walk.step(Step::Withdraw(at))),
    (10, |walk, at| {
        walk.step([Step::TakeOverFromBackup(1 + at as u64 / 3), Step::TakeOver, Step::TakeOver][at % 3])
    }),
];

/// What is added to the work where owners vouch.
const VOUCHING_WORK: &[(u32, Act)] = &[
    (500, Walk::check),
    (300, Walk::vouch),
    (300, Walk::deliver_vouch),
    (100, |walk, at| walk.step(Step::TellFloor(at))),
];

/// What is added to the trouble.
const RESTORES: &[(u32, Act)] = &[
    (60, Walk::roll_back),
    (30, Walk::swap_disks),
    (60, Walk::set_back),
    (10, Walk::roll_back_metadata),
    (60, Walk::lose_a_commit),
    (500, Walk::submit_late),
    (30, Walk::start_clone),
    (60, Walk::delay_decisions),
    (100, |walk, _| walk.step(Step::SwitchCopies)),
];

/// A seed below [`VOUCHING`] with the same kind of space.
fn kind_of_space(seed: u64) -> u64 {
    match seed {
        ..VOUCHING => seed,
        VOUCHING..FORKS => [0, 0, SHORT_OF_SPACE, ONE_SMALL_DISK][seed as usize % 4],
        FORKS.. => 0,
    }
}

/// How a walk ended.
#[derive(Clone, Debug)]
pub struct Walked {
    /// Its seed.
    pub seed: u64,
    /// What it reached.
    pub sights: Sights,
    /// How many requests its owners made.
    pub requests: usize,
    /// The first check that failed.
    pub violation: Option<Violation>,
}

/// One walk.
pub struct Walk {
    seed: u64,
    random: ChaCha8Rng,
    /// Where it is.
    pub world: World,
    /// The share of events after which a host does not poll at once.
    batching: f64,
    /// Ways on which packets vanish, and ways on which they wait.
    cut: Vec<(HostId, HostId)>,
    slow: Vec<(HostId, HostId)>,
    slow_disk: Option<HostId>,
    /// Packets that may turn up many terms later.
    held: Vec<Envelope>,
    /// How many requests the owners keep in flight.
    load: usize,
    /// How often it tries the loss of each voter with every disk full. Bug 88 keeps that from being the default.
    pub turns_between_full_disks: Option<u32>,
    /// Whether to print every step.
    pub verbose: bool,
}

/// Walks the seeds on several threads, and stops early once `wanted` holds for a walk.
pub fn walk_all(
    seeds: std::ops::Range<u64>,
    threads: usize,
    adjust: impl Fn(&mut Setup) + Sync,
    wanted: impl Fn(&Walked) -> bool + Sync,
) -> Vec<Walked> {
    let (next, end, walks) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end), Mutex::new(Vec::new()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|&seed| seed < end.load(Relaxed)) {
            let walked = Walk::new(seed, &adjust).run();
            if wanted(&walked) {
                end.fetch_min(seed + 1, Relaxed);
            }
            walks.lock().expect("no walk panics").push(walked);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut walks = walks.into_inner().expect("no walk panics");
    walks.retain(|walked| walked.seed < end.load(Relaxed));
    walks.sort_by_key(|walked| walked.seed);
    walks
}

impl Walk {
    /// Draws a world from the seed, and lets `adjust` have the last word.
    pub fn new(seed: u64, adjust: impl Fn(&mut Setup)) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut pick = |values: &[u64]| *values.choose(&mut random).expect("there is a choice");
        let ordering = if pick(&[0, 1, 1, 1]) == 0 { Ordering::Strict } else { Ordering::Parallel };
        let settings = Settings {
            window: pick(&[4, 16, 100, 1024]),
            checkpoint_entries: pick(&[1, 4, 64]),
            checkpoint_bytes: pick(&[8, 4096]) * SECTOR_BYTES,
            retain_entries: pick(&[0, 3, 40, 16_384]),
            retain_bytes: pick(&[16, 1 << 20, 1 << 20]) * SECTOR_BYTES,
            timeout: pick(&[1, 3]) as u8,
            ..Settings::new(pick(&[4, 16, 64, 256]) * SECTOR_BYTES, ordering)
        };
        let mut setup =
            Setup { chunks: pick(&[1, 2]) as usize, settings, black_box: false, capacities: [None; 5] };
        let batching = pick(&[0, 0, 3, 8]) as f64 / 10.0;
        if kind_of_space(seed) >= SHORT_OF_SPACE {
            setup.capacities =
                [(); 5].map(|()| Some(pick(&[0, 0, 2, 3, 5, 8, 20]) as usize).filter(|&writes| writes > 0));
        }
        if kind_of_space(seed) >= ONE_SMALL_DISK {
            setup.chunks = pick(&[1, 1, 1, 2]) as usize;
            setup.settings.term_history_items = pick(&[3, 8, 8192, 8192]) as usize;
            let (small, is_alone) = (pick(&[0, 1, 2]) as usize, pick(&[0, 1, 1]) == 1);
            let capacity = setup.capacities[small].or(Some(3));
            if is_alone {
                setup.capacities = [None; 5];
            }
            setup.capacities[small] = capacity;
        }
        if (OLDEST_LEVEL..FORKS).contains(&seed) && (seed < MENDING || seed % 8 < 4) {
            setup.settings.level = Level::OLDEST;
        }

        // A slot of a forked log names no single entry, so only answers, copies of writes and final disks are judged.
        setup.black_box = seed >= FORKS;
        if (FORKS..FORKS_OF_SHORT_LOGS).contains(&seed) {
            (setup.settings.retain_entries, setup.settings.retain_bytes) = (RETAIN_ENTRIES, RETAIN_BYTES);
        }
        adjust(&mut setup);
        let mut world = World::new(setup);
        if seed >= VOUCHING {
            world.distrust_every_start();
        }
        if seed >= ROLL_CALLS {
            world.call_rolls();
        }
        if (WITNESSES..OLDEST_LEVEL).contains(&seed) || seed >= RESUMES {
            world.require_witnesses();
        }
        if seed >= OBJECTIONS {
            world.keep_objections();
        }
        if seed >= PAGES {
            world.take_writes_for_pages();
        }
        world.may_fork = seed >= FORKS;
        Self {
            seed,
            random,
            world,
            batching,
            cut: vec![],
            slow: vec![],
            slow_disk: None,
            held: vec![],
            load: IN_FLIGHT,
            turns_between_full_disks: None,
            verbose: false,
        }
    }

    /// Walks, then heals.
    pub fn run(mut self) -> Walked {
        let heal = match self.seed {
            FORKS..RESUMES => World::heal_or_name_a_fork,
            _ => World::heal,
        };
        let violation = self.wander().and_then(|()| heal(&mut self.world));
        let is_set_aside = self.seed < FORKS && self.world.sights.contains(Sight::SetAside);
        let has_forked = is_set_aside || self.seed < FORKS && self.world.sights.contains(Sight::Fork);
        let violation =
            Promise::Invariant.require(!has_forked, || "a false fork".into()).and(violation).err();
        if self.verbose {
            (0..self.world.hosts.len()).for_each(|at| {
                println!(
                    "host {at} with room for {}: {:?}",
                    self.world.hosts[at].disk.room(),
                    self.world.group(at)
                )
            });
        }
        let requests = self.world.owners.requests.len();
        Walked { seed: self.seed, sights: self.world.sights, requests, violation }
    }

    /// Takes the walk's steps and leaves its faults unhealed.
    pub fn wander(&mut self) -> Result<(), Violation> {
        if self.seed >= RESUMES {
            return self.wander_through_a_resume();
        }
        if self.seed >= FORKS {
            return self.wander_through_a_fork();
        }
        let pace: u32 = [1, 1, 4, 16, 40][self.random.random_range(0..5)];
        if pace > 1 {
            self.load = [2, 8, IN_FLIGHT][self.random.random_range(0..3)];
        }
        let mut acts = WORK.to_vec();
        acts.extend(RELIEF.iter().map(|&(weight, act)| (weight * pace.div_ceil(4), act)));
        let is_vouching = self.seed >= VOUCHING;
        acts.extend(VOUCHING_WORK.iter().filter(|_| is_vouching));
        if self.world.has_witnesses {
            acts.push((20, |walk, at| walk.step(Step::OwnerGone(at % 3 == 0))));
        }
        if self.seed >= MENDING {
            acts.push((400, Walk::die_past_an_orphan));
        }
        for &(weight, act) in
            TROUBLE.iter().chain(RESTORES.iter().filter(|_| is_vouching && self.seed < MENDING))
        {
            acts.push((weight * pace * [0, 0, 1, 1, 1, 8][self.random.random_range(0..6)], act));
        }
        if self.world.setup.is_short_of_space() && self.random.random() {
            acts.push((10, |walk, at| walk.step(Step::Shrink(at))));
        }
        if self.world.setup.is_short_of_space() && self.random.random() {
            acts.push((2_000, |walk, at| walk.step(Step::PauseResyncs(at))));
        }
        let has_small_disk = kind_of_space(self.seed) >= ONE_SMALL_DISK;
        if has_small_disk {
            self.load = [1, 2, 2, 4, 8, IN_FLIGHT][self.random.random_range(0..6)];
            // Trims keep a full group going, and a failure that is noticed makes it need its full replica.
            let more: [(u32, Act); 2] = [(5_000, Walk::trim), (20 * pace, Walk::crash_in_plain_sight)];
            acts.extend(more.into_iter().filter(|_| self.random.random_bool(0.6)));
        }
        let weights = WeightedIndex::new(acts.iter().map(|act| act.0)).expect("work has weight");
        let mut next_blackout = 0;
        for turn in 1..=self.random.random_range(1_000..30_000) {
            let progress = (turn >= next_blackout).then(|| self.world.membership_progress());
            let at = self.any_host();
            acts[self.random.sample(&weights)].1(self, at)?;
            if self.batching > 0.0 && self.random.random_bool(0.3) {
                self.step(Step::Poll(at))?;
            }
            if has_small_disk && turn % TURNS_BETWEEN_LOSSES == 0 && self.world.has_log_only_replica() {
                self.world.try_losing_each_disk()?;
            }
            if self.turns_between_full_disks.is_some_and(|turns| turn % turns == 0) {
                self.world.try_losing_each_voter_while_full()?;
            }
            if is_vouching && turn % TURNS_BETWEEN_TWO_FAULTS == 0 {
                let mut restarted = self.peers(at);
                restarted.retain(|_| self.random.random_bool(0.7));
                self.world.try_two_faults(at, &restarted)?;
            }
            if progress.is_some_and(|before| before < self.world.membership_progress()) {
                next_blackout = turn + TURNS_BETWEEN_BLACKOUTS;
                self.world.try_losing_each_disk_in_a_blackout()?;
            }
        }
        if has_small_disk { self.world.try_losing_each_disk() } else { Ok(()) }
    }

    fn step(&mut self, step: Step) -> Result<(), Violation> {
        if self.verbose {
            println!("{}", self.world.describe(step));
        }
        self.world.batching = self.random.random_bool(self.batching);
        self.world.step(step)
    }

    fn any_host(&mut self) -> HostId {
        self.random.random_range(0..self.world.hosts.len())
    }

    /// Mostly the latest owner.
    fn any_owner(&mut self) -> Epoch {
        let back = *[0, 0, 0, 0, 0, 1, 1, 2].choose(&mut self.random).unwrap_or(&0);
        self.world.owners.epochs().rev().take(back + 1).last().expect("there is a first owner")
    }

    fn on_packet(&mut self, step: fn(usize) -> Step) -> Result<(), Violation> {
        (0..self.world.network.len()).choose(&mut self.random).map_or(Ok(()), |n| self.step(step(n)))
    }

    fn deliver(&mut self, _: HostId) -> Result<(), Violation> {
        for _ in 0..=self.world.network.len() / 64 {
            let ways = self.world.network().map(|envelope| (envelope.from, envelope.to)).enumerate();
            let oldest = ways.filter(|(_, way)| !self.slow.contains(way)).take(4);
            let Some((n, way)) = oldest.choose(&mut self.random) else { break };
            self.step(if self.cut.contains(&way) { Step::Lose(n) } else { Step::Deliver(n) })?;
        }
        Ok(())
    }

    fn hold(&mut self, _: HostId) -> Result<(), Violation> {
        let Some((n, envelope)) = self.world.network().enumerate().choose(&mut self.random) else {
            return Ok(());
        };
        self.held.push(envelope.clone());
        self.step(Step::Lose(n))
    }

    fn release(&mut self, _: HostId) -> Result<(), Violation> {
        // Recent ones are the likeliest to matter still.
        let Some(n) = (0..self.held.len()).rev().take(8).choose(&mut self.random) else { return Ok(()) };
        self.world.post(self.held.remove(n));
        self.step(Step::Deliver(0))
    }

    fn sync(&mut self, at: HostId) -> Result<(), Violation> {
        if self.slow_disk == Some(at) {
            return Ok(());
        }
        let disk = &self.world.hosts[at].disk;
        let lazily = self.random.random_bool(0.9).then(|| disk.awaited().take(8).choose(&mut self.random));
        if let Some(n) = lazily.unwrap_or_else(|| disk.unsynced().choose(&mut self.random)) {
            self.step(Step::Land(at, n))?;
        }
        while let Some(n) = (0..self.world.hosts[at].disk.unreported.len()).choose(&mut self.random)
            && self.random.random_bool(0.8)
        {
            self.step(Step::Report(at, n))?;
        }
        Ok(())
    }

    fn write(&mut self, _: HostId) -> Result<(), Violation> {
        let in_flight = self.world.owners.unanswered().len();
        self.world.sights.note(Sight::FullLoad, in_flight >= IN_FLIGHT);
        if in_flight >= self.load {
            return Ok(());
        }
        let job = self.any_write();
        self.issue(job)
    }

    fn any_write(&mut self) -> Job {
        let chunk = self.world.setup.settings.chunk_bytes / SECTOR_BYTES;
        let volume = chunk * self.world.setup.chunks as u64;
        // The end of the first chunk is hot, which makes both overlaps and cross-chunk writes.
        let first = self.random.random_range(0..volume);
        let first = if self.random.random_bool(0.2) { chunk - 1 - first % 3 } else { first };
        let count = self.random.random_range(1..=3).min(volume - first);
        let zeroes = self.random.random_bool(0.1) && (first >= chunk || first + count <= chunk);
        (if zeroes { Job::Zero } else { Job::Write })(sectors(first, count))
    }

    /// A trim of any length in the first chunk, which stalled writes do not hold back.
    fn trim(&mut self, _: HostId) -> Result<(), Violation> {
        if self.world.owners.unanswered().len() >= self.load + 2 {
            return Ok(());
        }
        let chunk = self.world.setup.settings.chunk_bytes / SECTOR_BYTES;
        let first = self.random.random_range(0..chunk);
        let count = self.random.random_range(1..=chunk - first);
        self.issue(Job::Zero(sectors(first, count)))
    }

    fn issue(&mut self, job: Job) -> Result<(), Violation> {
        let (owner, id) = (self.any_owner(), self.world.owners.requests.len());
        self.step(Step::Issue(owner, job))?;
        if id < self.world.owners.requests.len() { self.submit(id) } else { Ok(()) }
    }

    fn retry(&mut self, _: HostId) -> Result<(), Violation> {
        let oldest = self.world.owners.unanswered().take(self.random.random_range(1..=IN_FLIGHT));
        oldest.choose(&mut self.random).map_or(Ok(()), |id| self.submit(id))
    }

    fn cancel(&mut self, _: HostId) -> Result<(), Violation> {
        let id = self.world.owners.unanswered().choose(&mut self.random);
        id.map_or(Ok(()), |id| self.step(Step::Cancel(id)))
    }

    /// An old request, answered or not, turns up again.
    fn replay(&mut self, _: HostId) -> Result<(), Violation> {
        let recent = (0..self.world.owners.requests.len()).rev().take(4 * IN_FLIGHT);
        recent.choose(&mut self.random).map_or(Ok(()), |id| self.submit(id))
    }

    fn submit(&mut self, id: usize) -> Result<(), Violation> {
        let leaders = self.world.leaders(self.world.owners.requests[id].chunk);
        let Some(at) = leaders.choose(&mut self.random) else { return Ok(()) };
        let heard = self.random.random_bool(0.95);
        self.step(if heard { Step::Submit(id, at) } else { Step::SubmitUnheard(id, at) })
    }

    fn read(&mut self, at: HostId) -> Result<(), Violation> {
        let chunk = self.world.setup.settings.chunk_bytes / SECTOR_BYTES;
        let count = self.random.random_range(1..=chunk);
        let range = sectors(self.random.random_range(0..=chunk - count), count);
        if (READERS..SHORT_OF_SPACE).contains(&self.seed) {
            return self.step(Step::ReadLive(range, at));
        }
        let owner = self.any_owner();
        self.step(Step::Read(owner, range, at))
    }

    /// Undoes whatever is wrong with one host.
    fn repair(&mut self, at: HostId) -> Result<(), Violation> {
        if self.world.hosts[at].unannounced {
            self.step(Step::Announce(at))?;
        }
        self.step(Step::Start(at))?;
        if self.random.random_bool(0.7) {
            return Ok(());
        }
        self.slow_disk.take_if(|slow| *slow == at);
        self.cut.retain(|way| way.0 != at && way.1 != at);
        self.slow.retain(|way| way.0 != at && way.1 != at);
        self.step(Step::Scrub(at))?;
        self.peers(at).into_iter().try_for_each(|peer| self.step(Step::Link(at, peer, Link::Up)))
    }

    fn peers(&self, at: HostId) -> Vec<HostId> {
        self.world.hosts_of(self.world.hosts[at].chunk).into_iter().filter(|&peer| peer != at).collect()
    }

    /// All ways to and from a host, or some.
    fn ways(&mut self, at: HostId) -> Vec<(HostId, HostId)> {
        let share = if self.random.random() { 1.0 } else { 0.5 };
        let ways = self.peers(at).into_iter().flat_map(|peer| [(at, peer), (peer, at)]);
        ways.filter(|_| self.random.random_bool(share)).collect()
    }

    fn cut(&mut self, at: HostId) -> Result<(), Violation> {
        let ways = self.ways(at);
        self.cut.extend(&ways);
        let noticed = self.random.random();
        ways.into_iter()
            .filter(|_| noticed)
            .try_for_each(|(from, to)| self.step(Step::Link(to, from, Link::Down)))
    }

    fn slow_down(&mut self, at: HostId) -> Result<(), Violation> {
        if self.random.random() {
            self.slow_disk = Some(at);
        } else {
            self.slow = self.ways(at);
        }
        Ok(())
    }

    fn misjudge(&mut self, at: HostId) -> Result<(), Violation> {
        let link =
            [Link::Full, Link::Full, Link::Stalled, Link::Down][self.random.random::<u32>() as usize >> 30];
        self.peers(at).choose(&mut self.random).map_or(Ok(()), |&peer| self.step(Step::Link(at, peer, link)))
    }

    /// A host stops while all others run, and they know it at once.
    fn crash_in_plain_sight(&mut self, at: HostId) -> Result<(), Violation> {
        if self.world.hosts.iter().any(|host| !host.retired && host.process.is_none()) {
            return Ok(());
        }
        self.step(Step::Crash(at))?;
        self.peers(at).into_iter().try_for_each(|peer| self.step(Step::Link(peer, at, Link::Down)))
    }

    /// One host or a whole group stops, and cannot prove afterwards that its disk is current.
    fn cut_power(&mut self, at: HostId) -> Result<(), Violation> {
        let others = if self.random.random() { self.peers(at) } else { Vec::new() };
        others.into_iter().chain([at]).try_for_each(|at| {
            self.step(Step::Crash(at))?;
            self.step(Step::StartUntrusted(at))
        })
    }

    fn roll_back(&mut self, at: HostId) -> Result<(), Violation> {
        if self.seed >= MENDING {
            return Ok(());
        }
        match self.world.hosts[at].backup {
            None => self.step(Step::Backup(at)),
            Some(_) if self.world.may_lose_data(at) => self.step(Step::Restore(at)),
            Some(_) => Ok(()),
        }
    }

    fn swap_disks(&mut self, at: HostId) -> Result<(), Violation> {
        if self.world.may_lose_data(at) { self.step(Step::SwapDisks(at)) } else { Ok(()) }
    }

    fn set_back(&mut self, at: HostId) -> Result<(), Violation> {
        match self.world.hosts[at].snapshot {
            None => self.step(Step::Snapshot(at)),
            Some(_) if self.world.may_lose_data(at) && !self.world.hosts[at].retired => {
                self.step(Step::Resume(at))
            }
            Some(_) => Ok(()),
        }
    }

    /// Half the time the owner vouches for the clone and one peer, which are cut off from the rest.
    fn start_clone(&mut self, at: HostId) -> Result<(), Violation> {
        let peer = self.peers(at).choose(&mut self.random).copied();
        let Some(peer) = peer.filter(|_| self.world.may_lose_data(at)) else { return Ok(()) };
        if self.random.random() {
            return self.step(Step::StartClone(at, None));
        }
        let rest = self.peers(peer).into_iter().filter(|&other| other != at);
        self.cut = rest.flat_map(|other| [(peer, other), (other, peer), (at, other)]).collect();
        self.step(Step::StartClone(at, Some(peer)))?;
        self.vouch_among(vec![at, peer])
    }

    fn delay_decisions(&mut self, at: HostId) -> Result<(), Violation> {
        let is_unconfirmed = self.random.random_bool(0.3);
        self.step(Step::Unconfirmed(at, is_unconfirmed))
    }

    fn roll_back_metadata(&mut self, _: HostId) -> Result<(), Violation> {
        let has_backup = self.world.vouching.as_ref().is_some_and(|vouching| vouching.has_backup());
        self.step(if has_backup { Step::RestoreMetadata } else { Step::BackUpMetadata })
    }

    /// What makes replicas diverge, and chance seldom does: a leader commits with one follower's help, the answers
    /// are lost, that follower is restored, and the owner vouches for it and the others.
    fn lose_a_commit(&mut self, at: HostId) -> Result<(), Violation> {
        let leader = self.world.leaders(self.world.hosts[at].chunk).find(|&leader| leader != at);
        let Some(leader) = leader.filter(|_| self.world.may_lose_data(at)) else { return Ok(()) };
        self.step(Step::Backup(at))?;
        let chunk = self.world.hosts[at].chunk;
        for id in self.world.owners.unanswered().take(8).collect::<Vec<_>>() {
            if self.world.owners.requests[id].chunk == chunk {
                self.step(Step::SubmitUnheard(id, leader))?;
            }
        }
        for _ in 0..self.random.random_range(10..60) {
            self.world.on_process(leader, |process| process.waiting.clear())?;
            let is_lost = |it: &Envelope| it.from == leader && it.to != at && it.slot().is_some();
            self.world.network.retain(|it| !is_lost(it));
            self.deliver(at)?;
            self.world.hosts_of(chunk).into_iter().try_for_each(|at| self.sync(at))?;
        }
        if !self.world.may_lose_data(at) {
            return Ok(());
        }
        if self.random.random() {
            self.step(Step::Crash(leader))?
        } else {
            self.cut(leader)?
        }
        [Step::Restore(at), Step::Start(at)].into_iter().try_for_each(|step| self.step(step))?;
        self.vouch_among(self.peers(leader))
    }

    /// What leaves a replica in doubt: a leader applies entries past one that nobody else gets, and dies. Another host
    /// restarts, and the owner vouches.
    fn die_past_an_orphan(&mut self, at: HostId) -> Result<(), Violation> {
        let chunk = self.world.hosts[at].chunk;
        let Some(leader) = self.world.leaders(chunk).find(|&leader| leader != at) else { return Ok(()) };
        self.step(Step::Check(self.world.owners.latest(), leader))?;
        self.world.drain()?;
        let orphan = self.world.group(leader).map(|group| group.held_slots().end);
        let chunk_sectors = self.world.setup.settings.chunk_bytes / SECTOR_BYTES;
        let in_flight = self.world.owners.unanswered().len();
        for _ in (in_flight..IN_FLIGHT).take(3) {
            let sector = chunk as u64 * chunk_sectors + self.random.random_range(0..chunk_sectors);
            self.issue(Job::Write(sectors(sector, 1)))?;
        }
        for _ in 0..self.random.random_range(10..60) {
            self.world.network.retain(|it| it.from != leader || it.slot() != orphan);
            self.deliver(at)?;
            self.world.hosts_of(chunk).into_iter().try_for_each(|at| self.sync(at))?;
        }
        self.world.flush(leader)?;
        self.world.network.retain(|it| it.from != leader);
        [Step::Crash(leader), Step::Crash(at), Step::Start(at)]
            .into_iter()
            .try_for_each(|step| self.step(step))?;
        self.peers(leader)
            .into_iter()
            .try_for_each(|peer| self.step(Step::Link(peer, leader, Link::Down)))?;
        self.vouch_among(self.peers(leader))?;
        // The election may get any part of the way.
        (0..self.random.random_range(0..60)).try_for_each(|_| {
            self.deliver(at)?;
            self.world.hosts_of(chunk).into_iter().try_for_each(|at| self.sync(at))
        })
    }

    fn check(&mut self, at: HostId) -> Result<(), Violation> {
        let owner = self.any_owner();
        self.step(Step::Check(owner, at))
    }

    /// Mostly where the chunk has no leader.
    fn vouch(&mut self, at: HostId) -> Result<(), Violation> {
        let chunk = self.world.hosts[at].chunk;
        if self.world.leaders(chunk).next().is_some() && self.random.random_bool(0.9) {
            return Ok(());
        }
        let hosts = if self.random.random() { self.peers(at) } else { self.world.hosts_of(chunk) };
        self.vouch_among(hosts)
    }

    /// Some owners ask the manager only later, and some vouches arrive only later.
    fn vouch_among(&mut self, mut hosts: Vec<HostId>) -> Result<(), Violation> {
        let (owner, chunk, n) =
            (self.any_owner(), self.world.hosts[hosts[0]].chunk, self.world.vouches().len());
        hosts.retain(|_| self.random.random_bool(0.9));
        hosts.iter().try_for_each(|&at| self.step(Step::Identify(owner, at)))?;
        if self.random.random_bool(0.9) {
            self.step(Step::AskManager(owner, chunk))?;
        }
        let arrives = n < self.world.vouches().len() && self.random.random_bool(0.8);
        hosts.into_iter().filter(|_| arrives).try_for_each(|at| self.step(Step::Vouch(n, at)))
    }

    fn deliver_vouch(&mut self, at: HostId) -> Result<(), Violation> {
        let recent = (0..self.world.vouches().len()).rev().take(4).choose(&mut self.random);
        recent.map_or(Ok(()), |n| self.step(Step::Vouch(n, at)))
    }

    fn submit_late(&mut self, at: HostId) -> Result<(), Violation> {
        let (owners, chunk) = (&self.world.owners, self.world.hosts[at].chunk);
        let id =
            owners.unanswered().filter(|&id| owners.requests[id].chunk == chunk).choose(&mut self.random);
        id.map_or(Ok(()), |id| self.step(Step::SubmitLate(id, at)))
    }

    fn rot(&mut self, at: HostId) -> Result<(), Violation> {
        if self.seed >= MENDING {
            return Ok(());
        }
        let id = self.world.hosts[at].disk.resting().choose(&mut self.random);
        let Some(id) = id.filter(|_| self.world.may_destroy_data(at)) else { return Ok(()) };
        self.step(Step::Rot(at, id))?;
        if self.random.random() { self.step(Step::Scrub(at)) } else { Ok(()) }
    }

    fn stand(&mut self, at: HostId) -> Result<(), Violation> {
        self.world
            .group(at)
            .map(|group| group.term().next())
            .map_or(Ok(()), |term| self.step(Step::Stand(at, term)))
    }

    fn transfer(&mut self, at: HostId) -> Result<(), Violation> {
        let step =
            if self.random.random() { Step::RequestLead(at) } else { Step::Transfer(self.any_host(), at) };
        self.step(step)
    }
}
