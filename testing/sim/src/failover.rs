//! What a healthy cluster must bear with no operator (C7, C9, C12).
//!
//! One node fails, perhaps with the manager or with the gateways. While it is away, a second node fails and
//! returns, and the owners must vouch for it.

use std::time::Duration;

use parvol_types::NodeId;
use rand::Rng as _;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::plan::one_of;
use crate::recorder::count;
use crate::rollback::ABSENCES;
use crate::storm::OUTAGES;
use crate::{Fault, Simulation, Violation};

/// From a node's death until every chunk serves, by a process's own clock.
const FAIL_OVER_WITHIN: Duration = Duration::from_secs(4);
/// From a second node's return until every chunk serves, by a process's own clock.
const RESUME_WITHIN: Duration = Duration::from_secs(5);

impl Simulation {
    /// Plays that in a cluster that has had no fault, then heals it and audits.
    pub(crate) fn fail_over(&mut self) -> Result<(), Violation> {
        // The new owners have no I/O timeout, which would hide a stall.
        self.replace_owners()?;
        self.settle()?;
        let mut nodes: Vec<NodeId> = self.machines.iter().map(|machine| machine.id).collect();
        nodes.shuffle(&mut self.rng);
        let (first, outage) = (nodes[0], one_of(&mut self.rng, OUTAGES));
        self.inflict_in_a_burst(outage, first)?;
        match self.rng.random_range(0..3) {
            0 => self.inflict(Fault::StopManager, first),
            1 => self.replace_owners()?,
            _ => {}
        }
        // A takeover waits for a silent node (C6).
        let is_plain = matches!(outage, Fault::Kill | Fault::Pause | Fault::PowerLoss | Fault::Isolate)
            && !self.gateways.iter().any(|gateway| gateway.is_attaching());
        let most = if is_plain {
            self.plan.by_the_slowest_clock(FAIL_OVER_WITHIN)
        } else {
            self.plan.answer_within()
        };
        self.demand_every_chunk_within(most, "answers after one failure")?;

        // From here on it is dead, since a node that fails in part may cost more time.
        self.inflict(Fault::Kill, first);
        self.cure(Fault::StopManager, first);
        // The plan may make an exchange with the manager far slower than HTTP is.
        let resume_within = self.plan.by_the_slowest_clock(RESUME_WITHIN) + 2 * self.plan.control_pause;
        for _ in 0..self.rng.random_range(1..4) {
            self.run_for(resume_within)?;
            let second = *nodes[1..].choose(&mut self.rng).expect("there are three nodes");
            // An owner that loses power with the second node cannot vouch for it (C9).
            let has_gateway = self.gateways.iter().any(|gateway| gateway.server() == Some(second));
            let absence = match one_of(&mut self.rng, ABSENCES) {
                Fault::PowerLoss if has_gateway => Fault::Kill,
                absence => absence,
            };
            self.inflict_in_a_burst(absence, second)?;
            let away = Duration::from_millis(one_of(&mut self.rng, [10, 500, 3000, 10_000]));
            self.run_for(away)?;
            self.cure(absence, second);
            self.demand_every_chunk_within(resume_within, "answers once a second node had returned")?;
            count(&format!("returns beside a dead node: {absence:?}"), 1);
        }
        self.heal()?;
        self.audit()
    }

    fn inflict_in_a_burst(&mut self, fault: Fault, node: NodeId) -> Result<(), Violation> {
        let requests = one_of(&mut self.rng, [0, 10, 40]);
        self.burst(requests);
        let fuse = self.draw_fuse();
        self.run_for(fuse)?;
        self.inflict(fault, node);
        Ok(())
    }

    fn demand_every_chunk_within(&mut self, most: Duration, awaited: &'static str) -> Result<(), Violation> {
        self.volumes().into_iter().for_each(|volume| self.ask_every_chunk(volume, true));
        self.demand_within(most, awaited, |simulation| simulation.is_idle())
    }
}
