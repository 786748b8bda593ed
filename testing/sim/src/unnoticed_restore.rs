//! A node is resumed from a snapshot so soon that one peer notices nothing, or two nodes are resumed together.
//! The replica that knows better stays in reach, so every answer must be right (C8).

use std::time::Duration;

use parvol_types::NodeId;
use rand::Rng as _;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// Long enough for dead connections to be replaced, and for an election after that.
const A_WHILE: Duration = Duration::from_secs(10);

impl Simulation {
    /// Plays one in a healthy cluster, then heals it and audits.
    pub(crate) fn restore_unnoticed(&mut self) -> Result<(), Violation> {
        self.burst(40);
        self.settle()?;
        let (chunk, mut group) = self.groups().into_iter().choose(&mut self.rng).expect("there is a chunk");
        group.shuffle(&mut self.rng);
        let [first, second] = [0, 1].map(|at| group[at].replica.node);
        let restored: &[NodeId] = if self.rng.random_ratio(1, 3) { &[first, second] } else { &[first] };
        tracing::trace!(%chunk, ?restored, %second, "an unnoticed restore begins");

        self.work_for_a_moment(Duration::from_millis(2))?;
        restored.iter().for_each(|&node| self.inflict(Fault::SaveMemory, node));
        if restored.len() == 1 {
            self.host(first).cut_to(&self.host(second));
            self.host(second).cut_to(&self.host(first));
        }
        for _ in 0..self.rng.random_range(1..4) {
            let most = one_of(&mut self.rng, [1, 5, 100]);
            self.work_for_a_moment(Duration::from_millis(most))?;
        }
        // Otherwise both copies of a write may be lost, which no promise covers.
        if restored.len() > 1 {
            self.settle()?;
        }
        restored.iter().for_each(|&node| self.machine(node).lose_power());
        restored.iter().for_each(|&node| self.resume(node, true));
        self.world.heal_net();
        let event = one_of(&mut self.rng, [Fault::HoldUp, Fault::KillGateway, Fault::TakeOver]);
        self.inflict(event, second);
        self.burst(20);
        self.run_for(A_WHILE)?;

        count("restores that a peer did not notice", 1);
        self.heal()?;
        self.run_for(A_WHILE)?;
        self.release_two_older_copies(restored)?;
        self.audit()
    }

    /// Two disks that are known to be old stop their chunks until the operator runs what `status` gives (C9).
    /// The third replica has every write, so all are still owed.
    fn release_two_older_copies(&mut self, restored: &[NodeId]) -> Result<(), Violation> {
        let &[one, other] = restored else { return Ok(()) };
        let command = format!("`parvol node trust {} {} --accept-loss`", one.min(other), one.max(other));
        if !self.problems().iter().any(|problem| problem.contains(&command)) {
            return Ok(());
        }
        count("limit of C9: two older copies waited for the operator", 1);
        restored.iter().try_for_each(|&node| {
            self.demand_within(A_WHILE, "`node trust --accept-loss` to work", |simulation| {
                let now = simulation.now();
                simulation.control.decide(|cluster| Ok(cluster.reserve_periods(now, node)));
                simulation.control.trust(|cluster| cluster.accept_loss(now, node))
            })
        })
    }

    fn work_for_a_moment(&mut self, most: Duration) -> Result<(), Violation> {
        self.burst(20);
        let moment = self.rng.random_range(Duration::ZERO..most);
        self.run_for(moment)
    }
}
