//! A walk through a restore of memory that one peer does not notice, so that the log may fork.
//!
//! No host ever counts as lost, since C8 does not cover a restore beside a lost replica. No write is cancelled
//! once the image is taken, which would reach bug 1101.

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Act, IN_FLIGHT, MAX_HOSTS, WORK, Walk};
use crate::{HostId, RequestId, Step, Violation};

/// What may go wrong at any time.
const MISHAPS: &[(u32, Act)] = &[
    (1_000, |walk, _| walk.on_packet(Step::Lose)),
    (300, |walk, _| walk.on_packet(Step::Duplicate)),
    (200, |walk, at| walk.step(Step::Timeout(at))),
];

/// What may go wrong once the restored host reaches both peers again.
const AFTERWARDS: &[(u32, Act)] = &[
    (1_000, |walk, _| walk.on_packet(Step::Deliver)),
    (100, Walk::hold),
    (100, Walk::replay),
    (100, |walk, at| walk.step(Step::Crash(at))),
    (20, Walk::cut_power),
    (100, Walk::stand),
    (100, Walk::transfer),
    (50, |walk, _| walk.step(Step::TakeOver)),
    (50, |walk, at| if walk.world.hosts.len() < MAX_HOSTS { walk.step(Step::Replace(at)) } else { Ok(()) }),
];

impl Walk {
    pub(super) fn wander_through_a_fork(&mut self) -> Result<(), Violation> {
        self.load = *[2, 4, 8, IN_FLIGHT].choose(&mut self.random).expect("there is a choice");
        self.world.heal()?;
        let mut acts = WORK.to_vec();
        self.add_some(MISHAPS, &mut acts);
        self.take_turns(&[&acts[..], &[(200, Walk::cancel)]].concat(), 300)?;

        let any = self.any_host();
        let restored = self.world.leaders(0).next().filter(|_| self.random.random_bool(0.9)).unwrap_or(any);
        let mut peers = self.peers(restored);
        peers.shuffle(&mut self.random);
        let [unaware, witness] = peers[..] else { unreachable!("a group has three founders") };
        self.step(Step::Snapshot(restored))?;
        let in_flight = self.send_a_burst(restored)?;
        // A peer may also hear the two lives on different connections.
        if self.random.random_bool(0.7) {
            self.cut = vec![(restored, unaware), (unaware, restored)];
        }
        self.submit_some(&in_flight, restored)?;
        self.take_turns(&acts, 300)?;

        self.world.network.retain(|it| (it.from, it.to) != (restored, unaware) && it.to != restored);
        self.step(Step::ResumeUnnoticed(restored))?;
        self.cut = vec![(restored, witness), (witness, restored)];
        self.submit_some(&in_flight, restored)?;
        self.take_turns(&acts, 300)?;

        self.world.network.retain(|it| !self.cut.contains(&(it.from, it.to)));
        self.cut.clear();
        [restored, witness].into_iter().try_for_each(|at| self.step(Step::Announce(at)))?;
        acts.extend(super::RELIEF);
        self.add_some(AFTERWARDS, &mut acts);
        self.take_turns(&acts, 3_000)
    }

    /// Returns the requests that are then on their way to a host, and so may reach it in either life.
    pub(super) fn send_a_burst(&mut self, to: HostId) -> Result<Vec<RequestId>, Violation> {
        for _ in 0..self.random.random_range(1..=self.load) {
            let job = self.any_write();
            self.step(Step::Issue(self.world.owners.latest(), job))?;
        }
        let (owners, chunk) = (&self.world.owners, self.world.hosts[to].chunk);
        Ok(owners.unanswered().filter(|&id| owners.requests[id].chunk == chunk).collect())
    }

    pub(super) fn submit_some(&mut self, requests: &[RequestId], at: HostId) -> Result<(), Violation> {
        let count = self.random.random_range(0..=requests.len());
        let chosen: Vec<_> = requests.choose_multiple(&mut self.random, count).copied().collect();
        chosen.into_iter().try_for_each(|id| self.step(Step::SubmitLate(id, at)))
    }

    /// Switches each kind of trouble off, low or high.
    pub(super) fn add_some(&mut self, trouble: &[(u32, Act)], acts: &mut Vec<(u32, Act)>) {
        let mut level = || [0, 0, 1, 1, 8][self.random.random_range(0..5)];
        acts.extend(trouble.iter().map(|&(weight, act)| (weight * level(), act)));
    }

    /// Mostly takes far fewer than `most`.
    pub(super) fn take_turns(&mut self, acts: &[(u32, Act)], most: u32) -> Result<(), Violation> {
        let weights = WeightedIndex::new(acts.iter().map(|act| act.0)).expect("work has weight");
        for _ in 0..self.random.random_range(0..most) >> self.random.random_range(0..4) {
            let at = self.any_host();
            acts[self.random.sample(&weights)].1(self, at)?;
            if self.batching > 0.0 && self.random.random_bool(0.3) {
                self.step(Step::Poll(at))?;
            }
        }
        Ok(())
    }
}
