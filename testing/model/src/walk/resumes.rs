//! A walk in which a machine is resumed from an image of its memory, nobody notices, and only witnesses keep the log whole.
//!
//! Each life may reach other witnesses, and gets the same requests in another order. The packets of the first may arrive
//! during the second, and answers to the first may reach the second.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Act, IN_FLIGHT, MAX_HOSTS, RELIEF, WORK, Walk};
use crate::{HostId, Link, RequestId, Step, Violation};

/// What may go wrong at any time.
const MISHAPS: &[(u32, Act)] = &[
    (1_000, |walk, _| walk.on_packet(Step::Lose)),
    (300, |walk, _| walk.on_packet(Step::Duplicate)),
    (1_000, |walk, _| walk.on_packet(Step::Deliver)),
    (1_000, Walk::hold),
    (500, Walk::release),
    (500, |walk, at| walk.step(Step::Timeout(at))),
    (500, Walk::cancel),
    (200, Walk::stand),
    (100, Walk::transfer),
    (100, Walk::replay),
    (2_000, Walk::read_live),
];

/// What may also go wrong once all hosts reach each other again.
const AFTERWARDS: &[(u32, Act)] = &[
    (100, |walk, at| walk.step(Step::Crash(at))),
    (20, Walk::cut_power),
    (50, |walk, _| walk.step(Step::TakeOver)),
    (50, Walk::replace),
];

impl Walk {
    pub(super) fn wander_through_a_resume(&mut self) -> Result<(), Violation> {
        self.load = *[2, 4, 8, IN_FLIGHT].choose(&mut self.random).expect("there is a choice");
        self.world.heal()?;
        let mut acts = WORK.to_vec();
        self.add_some(MISHAPS, &mut acts);
        self.take_turns(&acts, 300)?;

        let any = self.any_host();
        let resumed = self.world.leaders(0).next().filter(|_| self.random.random_bool(0.7)).unwrap_or(any);
        let mut peers = self.peers(resumed);
        peers.shuffle(&mut self.random);
        let [unaware, holder] = peers[..] else { unreachable!("a group has three founders") };
        // The holder may count as lost only while the owner remembers, and so stays.
        let is_holder_lost = self.random.random_bool(0.3);
        if !is_holder_lost {
            self.add_some(&[(200, |walk, _| walk.step(Step::TakeOver)), (200, Walk::replace)], &mut acts);
            if self.random.random_bool(0.3) {
                self.world.put_owners_beside(resumed);
            }
        }
        self.step(Step::Snapshot(resumed))?;
        let in_flight = self.send_a_burst(resumed)?;
        self.live(resumed, unaware, &in_flight, &acts)?;

        if self.random.random() {
            self.world.network.retain(|it| it.from != resumed && it.to != resumed);
        }
        self.step(Step::ResumeUnnoticed(resumed))?;
        if self.random.random_bool(0.2) {
            let restarted = *peers.choose(&mut self.random).expect("there are two");
            let restart = [Step::Crash(restarted), Step::Start(restarted), Step::Announce(restarted)];
            restart.into_iter().try_for_each(|step| self.step(step))?;
        }
        for at in [resumed, unaware].into_iter().filter(|_| is_holder_lost) {
            self.step(Step::Link(at, holder, Link::Down))?;
        }
        self.live(resumed, holder, &in_flight, &acts)?;

        self.cut.clear();
        self.world.tell_target(resumed)?;
        for at in [resumed, unaware] {
            self.step(Step::Link(at, holder, Link::Up))?;
        }
        [resumed, holder].into_iter().try_for_each(|at| self.step(Step::Announce(at)))?;
        acts.extend(RELIEF);
        self.add_some(AFTERWARDS, &mut acts);
        self.take_turns(&acts, 3_000)
    }

    /// One life of a host, which mostly does not reach `shunned`, and otherwise may not reach the owners.
    fn live(
        &mut self,
        at: HostId,
        shunned: HostId,
        in_flight: &[RequestId],
        acts: &[(u32, Act)],
    ) -> Result<(), Violation> {
        self.cut = match self.random.random_range(0..10) {
            0..4 => vec![(at, shunned), (shunned, at)],
            4..6 => self.peers(shunned).into_iter().flat_map(|it| [(it, shunned), (shunned, it)]).collect(),
            6..8 => vec![(at, at)],
            _ => Vec::new(),
        };
        self.submit_some(in_flight, at)?;
        if self.random.random_bool(0.3) {
            let candidate = self.peers(shunned).choose(&mut self.random).copied().unwrap_or(at);
            self.stand(candidate)?;
        }
        self.take_turns(acts, 600)
    }

    fn replace(&mut self, at: HostId) -> Result<(), Violation> {
        if self.world.hosts.len() < MAX_HOSTS { self.step(Step::Replace(at)) } else { Ok(()) }
    }

    fn read_live(&mut self, at: HostId) -> Result<(), Violation> {
        self.step(Step::ReadLive(parvol_types::Range::new(0, self.world.setup.settings.chunk_bytes), at))
    }
}
