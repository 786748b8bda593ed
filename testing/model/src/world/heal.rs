//! Ends the faults, and demands that everything comes right by itself.

use parvol_consensus::Action;
use parvol_types::{Index, Range, ReplicaId};

use super::{HostId, Step, World};
use crate::{Promise, Violation};

/// How often every timer may run out before the world counts as stuck.
const TIMEOUT: usize = 100;
/// How often they run out before an owner vouches, or does so again.
const ROUNDS_BETWEEN_VOUCHES: usize = 8;
/// How many packets may pass without a timeout before it counts as spinning.
const CHATTER: usize = 100_000;

impl World {
    /// Starts every host and repairs every link. Then every request must be answered, every group
    /// must reach its target and fall quiet, and the last owner must read what the disks all hold.
    ///
    /// Nobody is told which packets were lost.
    pub fn heal(&mut self) -> Result<(), Violation> {
        if self.has_log_only_replica() && !self.setup.black_box {
            self.try_losing_each_disk()?;
        }
        self.end_faults()?;
        if self.setup.is_short_of_space() {
            match self.serve_while_full() {
                // A limit of C11 costs time, and never data.
                Err(stall) if stall.promise == Promise::Live && self.is_at_a_limit() => {
                    // A limit is a wait, and never an endless exchange of packets.
                    self.drain()?;
                    self.sights.note(crate::Sight::Limit, true);
                    self.give_room_and_trust()?;
                }
                served => served?,
            }
        }
        self.run_until(Self::unrest)?;
        for chunk in 0..self.setup.chunks {
            self.read_whole(chunk)?;
            self.compare_disks(chunk, self.leaders(chunk).next().expect("it has just served a read"))?;
        }
        Promise::Live.require(self.unrest().is_none(), || "a read left a group awake".to_owned())
    }

    /// Like [`heal`](Self::heal), where the log may have forked. The chunk may then wait, but only after a resume that
    /// a peer has missed, and with a replica that `status` would name.
    pub fn heal_or_name_a_fork(&mut self) -> Result<(), Violation> {
        self.heal().or_else(|violation| {
            let is_named =
                self.groups().any(|it| it.marks().has_lost_writes || it.marks().forked_from.is_some());
            if violation.promise == Promise::Live && self.has_missed_resume && is_named {
                Ok(())
            } else {
                Err(violation)
            }
        })
    }

    pub(super) fn end_faults(&mut self) -> Result<(), Violation> {
        (self.batching, self.is_owner_gone) = (false, false);
        self.erase_original()?;
        self.name_owner(self.owners.latest(), false);
        self.recover_targets();
        for at in 0..self.hosts.len() {
            self.step(Step::Start(at))?;
            self.on_process(at, |process| process.links.reset())?;
        }
        for at in 0..self.hosts.len() {
            if self.hosts[at].unannounced {
                self.step(Step::Announce(at))?;
            }
        }
        Ok(())
    }

    /// The operator enlarges every disk, and vouches for those that are in fact current.
    pub fn give_room_and_trust(&mut self) -> Result<(), Violation> {
        self.setup.capacities = Default::default();
        for host in &mut self.hosts {
            host.disk.capacity = None;
            host.process.iter_mut().for_each(|process| process.links.rooms.clear());
        }
        (0..self.hosts.len()).try_for_each(|at| self.trust_if_current(at))
    }

    pub(super) fn trust_if_current(&mut self, at: HostId) -> Result<(), Violation> {
        if self.hosts[at].forgetful {
            return Ok(());
        }
        // The operator's word holds for one era, so it follows the last vouch, or is repeated after it.
        let vouches = self.vouches().iter().filter(|(chunk, _)| *chunk == self.hosts[at].chunk);
        let floor = vouches.map(|(_, vouch)| vouch.term).max().unwrap_or_default();
        self.on_process(at, |process| {
            process.group.raise_term(floor);
            process.group.trust();
        })
    }

    /// A new owner must be able to attach, and to read everything.
    pub(super) fn take_over_and_read(&mut self) -> Result<(), Violation> {
        // The old owner's stalled writes are refused from now on, so every request is owed an answer.
        self.step(Step::TakeOver)?;
        self.run_until(Self::unserved)?;
        for chunk in 0..self.setup.chunks {
            // The group is not at rest, so the first read may be how its leader learns of a later term.
            if !self.try_to_read(chunk)? {
                self.run_until(Self::unserved)?;
                self.read_whole(chunk)?;
            }
        }
        Ok(())
    }

    /// The latest owner must be able to read a chunk, which has a leader.
    fn read_whole(&mut self, chunk: usize) -> Result<(), Violation> {
        Promise::Live.require(self.try_to_read(chunk)?, || format!("chunk {chunk} cannot be read"))
    }

    /// Returns whether the read was answered.
    fn try_to_read(&mut self, chunk: usize) -> Result<bool, Violation> {
        let whole = Range::new(0, self.setup.settings.chunk_bytes);
        let leader = self.leaders(chunk).next().expect("the chunk has a leader");
        let sights = std::mem::take(&mut self.sights);
        self.step(Step::Read(self.owners.latest(), whole, leader))?;
        self.drain()?;
        Ok(std::mem::replace(&mut self.sights, sights).contains(crate::Sight::Read))
    }

    /// Syncs and delivers, oldest first, until nothing is in flight.
    pub fn drain(&mut self) -> Result<(), Violation> {
        self.run(|_| {})
    }

    pub(super) fn run(&mut self, mut before_each_step: impl FnMut(&mut Self)) -> Result<(), Violation> {
        for _ in 0..CHATTER {
            before_each_step(self);
            let step = (0..self.hosts.len()).find_map(|at| self.next_on_disk(at));
            let Some(step) = step.or((!self.network.is_empty()).then_some(Step::Deliver(0))) else {
                return Ok(());
            };
            self.step(step)?;
            if self.network.len() > CHATTER / 10 {
                break;
            }
        }
        Promise::Live.require(false, || {
            format!("the packets never end: {:?}", self.network.iter().take(4).collect::<Vec<_>>())
        })
    }

    /// The step that finishes the oldest thing that a host's group awaits from its disk.
    pub fn next_on_disk(&self, at: HostId) -> Option<Step> {
        let disk = &self.hosts[at].disk;
        let report = (!disk.unreported.is_empty()).then_some(Step::Report(at, 0));
        report.or_else(|| disk.awaited().next().map(|n| Step::Sync(at, n)))
    }

    /// Lets timers run out until nothing is `missing`, which must happen.
    pub(super) fn run_until(&mut self, missing: fn(&Self) -> Option<String>) -> Result<(), Violation> {
        for round in 0..TIMEOUT {
            self.drain()?;
            self.check_chunks()?;
            self.retry()?;
            self.replace_the_refused()?;
            self.retire()?;
            if missing(self).is_none() {
                return Ok(());
            }
            if round % ROUNDS_BETWEEN_VOUCHES == ROUNDS_BETWEEN_VOUCHES - 1 && self.vouching.is_some() {
                (0..self.setup.chunks).try_for_each(|chunk| self.vouch_for(&self.hosts_of(chunk)))?;
            }
            if round == TIMEOUT / 2 {
                self.call_operator()?;
            }
            // Real timers are drawn at random, so no host is always the first.
            for turn in 0..self.hosts.len() {
                let at = (turn + round) % self.hosts.len();
                let Some(process) = &self.hosts[at].process else { continue };
                let (is_resyncing, is_idle) = (process.is_resyncing(), process.is_idle());
                if is_resyncing {
                    self.step(Step::BreakResyncs(at))?;
                    // A leader asks its followers where they stand, and has their answers well within a timeout.
                    self.drain()?;
                }
                // A copy to a full host never ends, and the timer must not wait for it.
                if !is_idle && (!is_resyncing || self.setup.is_short_of_space()) {
                    self.step(Step::Timeout(at))?;
                }
                self.drain()?;
            }
        }
        Promise::Live.require(false, || missing(self).unwrap_or("it came too late".to_owned()))
    }

    /// An owner that may vouch asks each leader for its status, which also tells the leader of its floor.
    fn check_chunks(&mut self) -> Result<(), Violation> {
        if self.vouching.is_some() {
            (0..self.hosts.len()).try_for_each(|at| self.step(Step::Check(self.owners.latest(), at)))?;
        }
        self.drain()
    }

    /// Puts every unanswered request to whoever claims to lead, for as long as that gets answers.
    fn retry(&mut self) -> Result<(), Violation> {
        loop {
            let before: Vec<_> = self.owners.unanswered().collect();
            for &id in &before {
                for at in self.leaders(self.owners.requests[id].chunk).collect::<Vec<_>>() {
                    self.step(Step::Submit(id, at))?;
                }
            }
            self.drain()?;
            if self.owners.unanswered().eq(before) {
                return Ok(());
            }
        }
    }

    /// One stall is right: the voters' only copy of an entry is damaged, and an untrusted replica might have had another.
    /// So is one at the limit of C11. Then the operator vouches for the disks that are in fact current.
    fn call_operator(&mut self) -> Result<(), Violation> {
        for chunk in 0..self.setup.chunks {
            let hosts = self.hosts_of(chunk);
            let is_damaged =
                self.leaders(chunk).count() == 0 && hosts.iter().any(|&at| self.is_beyond_repair(at));
            if is_damaged || self.lacks_headroom(chunk) {
                hosts.into_iter().try_for_each(|at| self.trust_if_current(at))?;
            }
        }
        Ok(())
    }

    /// Whether a host has a damaged entry, and voters to count by of whom none has a sound copy.
    fn is_beyond_repair(&self, at: HostId) -> bool {
        let image = &self.hosts[at].disk.live;
        let pending = image.records.values().filter_map(|record| match &record.entry.action {
            Action::Members(members) => Some(&**members),
            _ => None,
        });
        let lacks = |voter: &ReplicaId, id| {
            self.hosts[voter.serial as usize].disk.live.records.get(id).is_none_or(|record| record.damaged)
        };
        pending.chain([&image.state.checkpoint.chunk_state.members]).any(|members| {
            let mut damaged = image.records.iter().filter(|(_, record)| record.damaged);
            damaged.any(|(id, _)| members.voters.iter().all(|voter| lacks(voter, id)))
        })
    }

    /// The first chunk without a leader, or request without an answer.
    pub(super) fn unserved(&self) -> Option<String> {
        if let Some(chunk) = (0..self.setup.chunks).find(|&chunk| self.leaders(chunk).count() != 1) {
            return Some(format!("chunk {chunk} does not have one leader"));
        }
        self.owners.unanswered().next().map(|id| format!("{:?} is unanswered", self.owners.requests[id]))
    }

    /// The first reason why the world is not at rest.
    pub(super) fn unrest(&self) -> Option<String> {
        if let Some(unserved) = self.unserved() {
            return Some(unserved);
        }
        self.hosts.iter().enumerate().find_map(|(at, host)| {
            let process = host.process.as_ref()?;
            let reasons = [
                (!self.is_on_target(at), "is off target"),
                (process.group.is_untrusted(), "is still untrusted"),
                (!process.is_idle(), "is still waiting"),
                (!host.disk.live.records.is_empty(), "still holds entries"),
            ];
            reasons.iter().find(|reason| reason.0).map(|reason| format!("host {at} {}", reason.1))
        })
    }

    fn compare_disks(&self, chunk: usize, leader: HostId) -> Result<(), Violation> {
        let contents = |at: HostId| {
            let image = &self.hosts[at].disk.live;
            let (mut blocks, mut checkpoint) = (image.blocks.clone(), image.state.checkpoint.clone());
            // Two branches that have released the same commands need no repair, but recall other slots for them.
            if self.may_fork && !self.has_witnesses {
                blocks.iter_mut().for_each(|block| block.stamp = Index(0));
                checkpoint.chunk_state.last_write = Index(0);
            }
            (blocks, checkpoint)
        };
        self.hosts_of(chunk).into_iter().try_for_each(|at| {
            Promise::Final.require(contents(at) == contents(leader), || {
                format!("the disks of hosts {at} and {leader} differ at rest")
            })
        })
    }
}
