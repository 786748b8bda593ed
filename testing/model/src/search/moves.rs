//! The choices that a search has, and what each costs.

use parvol_consensus::{Body, Group, Timer};
use parvol_types::limits::REPLICAS;
use parvol_types::{EntryId, Epoch, Range, ReplicaId, Term};

use super::{ANY, Budget, Deed, Search};
use crate::shared::Shared;
use crate::{Envelope, HostId, Job, RequestId, Sights, Step, Violation, World};

#[derive(Clone, Debug, Hash)]
#[allow(clippy::derived_hash_with_manual_eq, reason = "equality is by that hash")]
pub enum Position {
    Open(Box<Game>),
    /// The faults are over. Games that differ only in what they had left meet here.
    Healing(Box<World>),
    Healed,
    Broken(Violation),
}

#[derive(Clone, Debug, Hash)]
pub struct Game {
    pub world: World,
    left: Budget,
    /// How much of the script is done.
    played: usize,
    delayed: Vec<Shared<Envelope>>,
    /// One bit for each host on the far side of a partition.
    cut: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    /// A packet arrives or a sync finishes.
    Take(Step),
    Lose(usize),
    Delay(usize),
    Repeat(usize),
    Stall(HostId, usize),
    /// Something happens from outside, perhaps during a partition.
    Prod(Prod, u64),
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Prod {
    /// The next deed, and the host that gets its request.
    Play(Option<HostId>),
    Submit(RequestId, HostId),
    Read(Epoch, HostId),
    Stand(HostId, Term),
    Timeout(HostId),
    Deadline(HostId),
    PauseResyncs(HostId),
    /// With one bit for each queued change that lands first.
    Crash(HostId, u64),
    Backup(HostId),
    Restore(HostId),
    Snapshot(HostId),
    SetBack(HostId),
    Reopen(HostId),
    SwitchCopies,
    BackUpMetadata,
    RestoreMetadata,
    /// With one bit for each host that it is for.
    Vouch(Epoch, u64),
    /// One of the vouches reaches a host, which stands.
    StandVouched(usize, HostId),
    SubmitLate(RequestId, HostId),
    SubmitUnheard(RequestId, HostId),
    Check(Epoch, HostId),
    Rot(HostId, EntryId),
    /// A delayed packet arrives.
    Release(usize),
    /// A stalled sync finishes.
    Resume(HostId, usize),
}

/// As for stateright itself, positions with one hash are one position.
impl PartialEq for Position {
    fn eq(&self, other: &Self) -> bool {
        Shared::new(self).digest() == Shared::new(other).digest()
    }
}

fn bit(n: usize) -> u64 {
    1 << n
}

fn subsets(bits: u64) -> impl Iterator<Item = u64> {
    std::iter::successors(Some(bits), move |&subset| Some(subset.checked_sub(1)? & bits))
}

fn spend(left: &mut u8) {
    *left -= u8::from(*left != ANY);
}

impl Search {
    pub(super) fn start(&self) -> Position {
        let mut world = World::new(self.setup);
        if self.calls_rolls {
            world.call_rolls();
        }
        let opened = (0..self.setup.chunks)
            .try_for_each(|chunk| world.step(Step::Stand(chunk * REPLICAS, Term(1))))
            .and_then(|()| world.drain())
            .and_then(|()| (self.opening)(&mut world));
        world.sights = Sights::default();
        let game = Game { world, left: self.budget, played: 0, delayed: Vec::new(), cut: 0 };
        opened.map_or_else(Position::Broken, |()| Position::Open(Box::new(game)))
    }

    pub(super) fn list_moves(&self, game: &Game, moves: &mut Vec<Move>) {
        let Budget { losses, delays, duplicates, interruptions, .. } = game.left;
        for step in game.due().take(if self.any_order { usize::MAX } else { 1 }) {
            moves.push(Move::Take(step));
            let others = match step {
                Step::Deliver(n) => {
                    vec![(losses, Move::Lose(n)), (delays, Move::Delay(n)), (duplicates, Move::Repeat(n))]
                }
                Step::Sync(at, n) => vec![(delays, Move::Stall(at, n))],
                _ => Vec::new(),
            };
            moves.extend(others.into_iter().filter(|other| other.0 > 0).map(|other| other.1));
        }
        let calm = moves.is_empty();
        if calm || interruptions > 0 || self.any_order {
            for (prod, chunk) in self.prods(game) {
                let mut hosts =
                    chunk.filter(|_| calm && game.left.cuts > 0).map_or(vec![], |it| game.world.hosts_of(it));
                // The last host, which may be the one that is about to join, stays on the near side.
                if prod != Prod::Play(None) {
                    hosts.pop();
                }
                moves.extend(subsets(hosts.into_iter().map(bit).sum()).map(|cut| Move::Prod(prod, cut)));
            }
        }
        if calm && game.played == self.script.len() {
            moves.push(Move::Heal);
        }
    }

    /// Each with the chunk in which it may cause packets.
    fn prods(&self, game: &Game) -> Vec<(Prod, Option<usize>)> {
        let (world, mut prods) = (&game.world, Vec::new());
        match self.script.get(game.played) {
            Some(&Deed::Issue(_, Job::Write(range) | Job::Zero(range))) => {
                let chunk = (range.offset / self.setup.settings.chunk_bytes) as usize;
                prods.extend(world.leaders(chunk).map(|at| (Prod::Play(Some(at)), Some(chunk))));
                // Its first answer may be lost.
                prods.extend(world.vouching.is_some().then_some((Prod::Play(None), None)));
            }
            Some(&(Deed::Replace(at) | Deed::Reinstate(at))) => {
                prods.push((Prod::Play(None), Some(world.hosts[at].chunk)))
            }
            Some(Deed::TakeOver | Deed::TakeOverFromBackup(_)) => prods.push((Prod::Play(None), None)),
            None => {}
        }
        for (id, request) in world.owners.requests.iter().enumerate() {
            prods.extend(world.leaders(request.chunk).map(|at| (Prod::Submit(id, at), Some(request.chunk))));
        }
        prods.extend(game.vouching_prods());
        for (n, envelope) in game.delayed.iter().enumerate() {
            prods.push((Prod::Release(n), Some(world.hosts[envelope.to].chunk)));
        }
        for (at, host) in world.hosts.iter().enumerate() {
            let is_imaged = self.imaged.is_none_or(|only| only == at);
            let own = game.prods_at(at).into_iter().filter(|&prod| is_imaged || prod != Prod::Backup(at));
            let may_give_up = self.calls_rolls && game.left.deadlines > 0 && host.process.is_some();
            let own = own.chain(may_give_up.then_some(Prod::Deadline(at)));
            prods.extend(own.map(|prod| (prod, Some(host.chunk))));
        }
        prods
    }

    /// Makes a move, and every later one for which there is no choice.
    pub(super) fn make(
        &self,
        from: &Position,
        next: Move,
        transcript: Option<&mut Vec<String>>,
    ) -> Option<Position> {
        let game = match from {
            Position::Open(game) => game,
            Position::Healing(world) => {
                let heal = if world.has_witnesses { World::heal } else { World::heal_or_name_a_fork };
                return Some(heal(&mut world.clone()).map_or_else(Position::Broken, |()| Position::Healed));
            }
            Position::Healed | Position::Broken(_) => return None,
        };
        if next == Move::Heal {
            let mut world = Box::new(game.world.clone());
            world.network.extend_from_slice(&game.delayed);
            world.sights = Sights::default();
            world.discard_images();
            world.discard_vouches();
            if !world.has_log_only_replica() {
                world.land_unawaited();
            }
            return Some(Position::Healing(world));
        }
        let mut turn = Turn { search: self, game: game.clone(), has_cut_a_packet: false, transcript };
        turn.game.world.sights = Sights::default();
        Some(match turn.make(next).and_then(|()| turn.run_on()) {
            Err(violation) => Position::Broken(violation),
            Ok(()) if turn.is_wasted(next, game) => return None,
            Ok(()) => Position::Open(turn.game),
        })
    }
}

impl Game {
    /// What is ready to happen by itself, in the order of the plain schedule.
    fn due(&self) -> impl Iterator<Item = Step> {
        let syncs = self.world.hosts.iter().enumerate().flat_map(|(at, host)| {
            host.disk.awaited().filter(|&n| !host.disk.is_stalled(n)).map(move |n| Step::Sync(at, n))
        });
        syncs.chain((0..self.world.network.len()).map(Step::Deliver))
    }

    /// Each with the chunk in which it may cause packets. These searches have only one.
    fn vouching_prods(&self) -> Vec<(Prod, Option<usize>)> {
        let (world, left, mut prods) = (&self.world, self.left, Vec::new());
        let Some(vouching) = &world.vouching else { return prods };
        let hosts = world.hosts_of(0);
        prods.extend((left.switches > 0).then_some((Prod::SwitchCopies, None)));
        if vouching.has_backup() {
            prods.push((Prod::RestoreMetadata, None));
        } else if left.metadata_rollbacks > 0 {
            prods.push((Prod::BackUpMetadata, None));
        }
        for epoch in world.owners.epochs().filter(|&it| left.vouches > 0 && world.owners.is_attached(it)) {
            if !world.may_vouch(epoch, 0) {
                prods.extend(
                    world.leaders(0).map(|at| (Prod::Check(epoch, at), Some(0))).filter(|_| left.reads > 0),
                );
                continue;
            }
            let is_untrusted = |&&at: &&HostId| world.group(at).is_some_and(Group::is_untrusted);
            let untrusted: u64 = hosts.iter().filter(is_untrusted).copied().map(bit).sum();
            let most = if hosts.len() == REPLICAS { 2 } else { hosts.len() as u32 };
            let sets = subsets(hosts.iter().copied().map(bit).sum());
            let sets = sets.filter(|set| set & untrusted != 0 && (2..=most).contains(&set.count_ones()));
            prods.extend(sets.map(|set| (Prod::Vouch(epoch, set), None)));
        }
        for (n, (_, vouch)) in world.vouches().iter().enumerate().filter(|_| left.elections > 0) {
            prods.extend(
                vouch.replicas.iter().map(|(id, _)| (Prod::StandVouched(n, id.serial as usize), Some(0))),
            );
        }
        for (id, at) in world.owners.unanswered().flat_map(|id| world.leaders(0).map(move |at| (id, at))) {
            let is_late = !world.vouches().is_empty() || world.may_fork;
            prods.push((
                if is_late { Prod::SubmitLate(id, at) } else { Prod::SubmitUnheard(id, at) },
                Some(0),
            ));
        }
        prods
    }

    fn prods_at(&self, at: HostId) -> Vec<Prod> {
        let (world, left, mut prods) = (&self.world, self.left, Vec::new());
        let (host, disk) = (&world.hosts[at], &world.hosts[at].disk);
        let Some(process) = &host.process else { return prods };
        let group = &process.group;
        if left.reads > 0 && group.is_serving() {
            let owners = world.owners.epochs().filter(|&it| world.owners.is_attached(it));
            prods.extend(owners.map(|epoch| Prod::Read(epoch, at)));
        }
        if left.elections > 0 && !group.is_serving() {
            let terms =
                world.hosts_of(host.chunk).into_iter().filter_map(|peer| Some(world.group(peer)?.term()));
            prods.push(Prod::Stand(at, group.term().next()));
            prods
                .extend(terms.max().filter(|&max| max > group.term()).map(|max| Prod::Stand(at, max.next())));
        }
        if left.timeouts > 0
            && matches!(group.timer(&process.links), Some(Timer::Retransmit | Timer::IdleCheckpoint(_)))
        {
            prods.push(Prod::Timeout(at));
        }
        if world.setup.is_short_of_space() && process.may_pause_resyncs() {
            prods.push(Prod::PauseResyncs(at));
        }
        if left.crashes > 0 {
            let appends: u64 = disk.unsynced().filter(|&n| !disk.is_ordered(n)).map(bit).sum();
            for ordered in disk.unsynced().filter(|&n| disk.is_ordered(n)).map(bit).chain([0]) {
                let free = appends & !ordered.saturating_sub(1);
                prods.extend(subsets(free).map(|subset| Prod::Crash(at, ordered | subset)));
            }
        }
        if host.backup.is_some() {
            prods.push(Prod::Restore(at));
        } else if left.rollbacks > 0 {
            prods.push(Prod::Backup(at));
        }
        if host.is_unproved {
            prods.push(Prod::Reopen(at));
        } else if host.snapshot.is_some() {
            prods.push(Prod::SetBack(at));
        } else if left.setbacks > 0 {
            prods.push(Prod::Snapshot(at));
        }
        if left.damages > 0 && world.may_lose_data(at) {
            prods.extend(disk.resting().map(|id| Prod::Rot(at, id)));
        }
        prods.extend(disk.awaited().filter(|&n| disk.is_stalled(n)).map(|n| Prod::Resume(at, n)));
        prods
    }
}

/// A move being made.
struct Turn<'a> {
    search: &'a Search,
    game: Box<Game>,
    has_cut_a_packet: bool,
    transcript: Option<&'a mut Vec<String>>,
}

impl Turn<'_> {
    fn make(&mut self, next: Move) -> Result<(), Violation> {
        let game = &mut *self.game;
        match next {
            Move::Take(step) => return self.step(step),
            Move::Lose(n) => {
                spend(&mut game.left.losses);
                return self.step(Step::Lose(n));
            }
            Move::Delay(n) => {
                spend(&mut game.left.delays);
                game.delayed.push(game.world.network.remove(n));
            }
            Move::Repeat(n) => {
                spend(&mut game.left.duplicates);
                game.delayed.push(game.world.network[n].clone());
                return self.step(Step::Deliver(n));
            }
            Move::Stall(at, n) => {
                spend(&mut game.left.delays);
                game.world.hosts[at].disk.stall(n);
            }
            Move::Prod(prod, cut) => {
                if game.due().next().is_some() && !self.search.any_order {
                    spend(&mut game.left.interruptions);
                }
                if cut != 0 {
                    spend(&mut game.left.cuts);
                    game.cut = cut;
                }
                return self.prod(prod);
            }
            Move::Heal => unreachable!("healing ends the game"),
        }
        Ok(())
    }

    fn prod(&mut self, prod: Prod) -> Result<(), Violation> {
        let Game { world, left, played, delayed, .. } = &mut *self.game;
        let whole = Range::new(0, world.setup.settings.chunk_bytes);
        let (cost, steps) = match prod {
            Prod::Play(to) => {
                *played += 1;
                let step = match self.search.script[*played - 1] {
                    Deed::Issue(epoch, job) => Step::Issue(epoch, job),
                    Deed::TakeOver => Step::TakeOver,
                    Deed::TakeOverFromBackup(forgotten) => Step::TakeOverFromBackup(forgotten),
                    Deed::Replace(at) => Step::Replace(at),
                    Deed::Reinstate(at) => Step::Reinstate(at),
                };
                let id = world.owners.requests.len();
                self.step(step)?;
                let issued = id < self.game.world.owners.requests.len();
                self.game.played -= usize::from(to.is_some() && !issued);
                return to.filter(|_| issued).map_or(Ok(()), |at| self.step(Step::Submit(id, at)));
            }
            Prod::Submit(id, at) => (None, vec![Step::Submit(id, at)]),
            Prod::Read(epoch, at) => (Some(&mut left.reads), vec![Step::Read(epoch, whole, at)]),
            Prod::Stand(at, term) => (Some(&mut left.elections), vec![Step::Stand(at, term)]),
            Prod::Timeout(at) => (Some(&mut left.timeouts), vec![Step::Timeout(at)]),
            Prod::Deadline(at) => (Some(&mut left.deadlines), vec![Step::Deadline(at)]),
            Prod::PauseResyncs(at) => (None, vec![Step::PauseResyncs(at)]),
            Prod::Crash(at, landed) => {
                let lands = (0..64).rev().filter(|n| landed >> n & 1 == 1).map(|n| Step::Land(at, n));
                let restart = [Step::Crash(at), Step::Start(at), Step::Announce(at)];
                (Some(&mut left.crashes), lands.chain(restart).collect())
            }
            Prod::Backup(at) => (Some(&mut left.rollbacks), vec![Step::Backup(at)]),
            Prod::Restore(at) => (None, vec![Step::Restore(at), Step::Start(at), Step::Announce(at)]),
            Prod::Snapshot(at) => (Some(&mut left.setbacks), vec![Step::Snapshot(at)]),
            Prod::SetBack(at) if world.may_fork => (None, vec![Step::ResumeUnnoticed(at)]),
            Prod::SetBack(at) => (None, vec![Step::Resume(at)]),
            Prod::Reopen(at) => (None, vec![Step::Start(at), Step::Announce(at)]),
            Prod::SwitchCopies => (Some(&mut left.switches), vec![Step::SwitchCopies]),
            Prod::BackUpMetadata => (Some(&mut left.metadata_rollbacks), vec![Step::BackUpMetadata]),
            Prod::RestoreMetadata => (None, vec![Step::RestoreMetadata]),
            Prod::Vouch(epoch, hosts) => {
                let identify = (0..64).filter(|at| hosts >> at & 1 == 1).map(|at| Step::Identify(epoch, at));
                (Some(&mut left.vouches), identify.chain([Step::AskManager(epoch, 0)]).collect())
            }
            Prod::StandVouched(n, at) => {
                let next = world.group(at).map_or(Term(1), |group| group.term().next());
                // As a replica does, which never stands in the vouch's own term.
                let term = next.max(world.vouches()[n].1.term.next());
                // A learner answers whatever its log only if it has the vouch too.
                let named = world.vouches()[n].1.replicas.iter().map(|it| it.0);
                let is_learner = |id: &ReplicaId| {
                    world.group(id.serial as usize).is_some_and(|it| !it.latest_members().has_voter(*id))
                };
                let told = named.filter(is_learner).map(|id| id.serial as usize).chain([at]);
                (
                    Some(&mut left.elections),
                    told.map(|to| Step::Vouch(n, to)).chain([Step::Stand(at, term)]).collect(),
                )
            }
            Prod::SubmitLate(id, at) => (None, vec![Step::SubmitLate(id, at)]),
            Prod::SubmitUnheard(id, at) => (None, vec![Step::SubmitUnheard(id, at)]),
            Prod::Check(epoch, at) => (Some(&mut left.reads), vec![Step::Check(epoch, at)]),
            Prod::Rot(at, id) => (Some(&mut left.damages), vec![Step::Rot(at, id), Step::Scrub(at)]),
            Prod::Release(n) => {
                world.network.insert(0, delayed.remove(n));
                (None, vec![Step::Deliver(0)])
            }
            Prod::Resume(at, n) => (None, vec![Step::Sync(at, n)]),
        };
        cost.map(spend);
        steps.into_iter().try_for_each(|step| self.step(step))
    }

    fn step(&mut self, step: Step) -> Result<(), Violation> {
        let Game { world, cut, .. } = &mut *self.game;
        if let Some(transcript) = &mut self.transcript {
            transcript.push(format!("    {}", world.describe(step)));
        }
        world.step(step)?;
        // Anyone may stand at any time, so a pre-vote could add no election.
        let is_pre_vote = |envelope: &Envelope| matches!(envelope.body(), Some(Body::PreVote(_)));
        world.network.retain(|it| !is_pre_vote(it));
        let crosses = |it: &mut Shared<Envelope>| *cut >> it.from & 1 != *cut >> it.to & 1;
        self.has_cut_a_packet |= world.network.extract_if(.., crosses).count() > 0;
        Ok(())
    }

    /// Whether the move has spent a cut, a vouch or an election for nothing. The same world is then reached with
    /// more left of the budget, which allows every run that this one does.
    fn is_wasted(&self, made: Move, before: &Game) -> bool {
        let Move::Prod(prod, cut) = made else { return false };
        let (world, digest) = (&self.game.world, |world: &World| {
            Shared::new((&world.hosts, &world.network, &world.vouching)).digest()
        });
        cut != 0 && self.game.cut == 0 && !self.has_cut_a_packet
            || matches!(prod, Prod::Vouch(..) | Prod::Stand(..) | Prod::StandVouched(..))
                && digest(world) == digest(&before.world)
    }

    /// Runs up to the next choice, and then removes differences that make none.
    fn run_on(&mut self) -> Result<(), Violation> {
        let Budget { losses, delays, duplicates, interruptions, crashes, rollbacks, .. } = self.game.left;
        while !self.search.any_order && (delays, interruptions) == (0, 0) {
            let Some(step) = self.game.due().next() else { break };
            if matches!(step, Step::Deliver(_)) && (losses, duplicates) != (0, 0) {
                break;
            }
            self.step(step)?;
        }
        let game = &mut *self.game;
        if game.due().next().is_none() {
            game.cut = 0;
        }
        if self.search.any_order {
            game.world.network.sort_by_key(Shared::digest);
        }
        game.delayed.sort_by_key(Shared::digest);
        // Only a crash or an image can tell whether a change that nobody awaits has landed.
        if (crashes, rollbacks) == (0, 0) {
            game.world.land_unawaited();
        }
        if game.left.elections == 0 {
            game.world.discard_vouches();
        }
        game.world.sights = game.world.sights & self.search.sights.iter().copied().collect();
        Ok(())
    }
}
