//! Two disks of one chunk go back to their backups, and may have been the only holders of some writes (C9).
//!
//! The managers have had time to store how far both had got. So the chunk either has every write, or waits for the operator
//! and says so. The seed decides what the disks forget, when each returns, and who is left that remembers.

use std::time::Duration;

use parvol_types::NodeId;
use rand::Rng as _;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::plan::one_of;
use crate::recorder::count;
use crate::rollback::{A_WHILE, ABSENCES, EVENTS};
use crate::{Fault, Simulation, Violation};

/// The 2 s of C9, on the slowest clock that a plan draws.
const POSITIONS_STORED: Duration = Duration::from_secs(4);
const AFTERWARDS: [Fault; 4] = [Fault::HoldUp, Fault::Reset, Fault::KillGateway, Fault::TakeOver];

impl Simulation {
    /// Plays that in a healthy cluster. Returns whether the cluster is whole again, without the operator.
    pub(crate) fn restore_two_disks(&mut self) -> Result<bool, Violation> {
        self.burst(40);
        self.settle()?;
        let (chunk, mut group) = self.groups().into_iter().choose(&mut self.rng).expect("there is a chunk");
        group.shuffle(&mut self.rng);
        let [first, second, third] = [0, 1, 2].map(|at| group[at].replica.node);
        tracing::trace!(%chunk, %first, %second, %third, "two restores begin");

        let absence = self.rng.random_ratio(3, 4).then(|| one_of(&mut self.rng, ABSENCES));
        absence.into_iter().try_for_each(|absence| self.inflict_under_load(absence, third))?;
        self.broken = absence.map(|_| third);
        for node in [first, second] {
            self.inflict(Fault::BackUp, node);
            for _ in 0..self.rng.random_range(0..3) {
                let (event, node) = (one_of(&mut self.rng, EVENTS), one_of(&mut self.rng, [first, second]));
                self.inflict_under_load(event, node)?;
                self.cure(Fault::Pause, node);
            }
        }
        self.cure(Fault::TakeOverFromPaused, first);
        self.burst(20);
        self.run_for(A_WHILE)?;
        self.gateways.iter_mut().for_each(|gateway| gateway.appetite = 0);
        self.run_for(POSITIONS_STORED)?;
        self.broken = None;

        let mut returns = vec![(Fault::RollBack, second)];
        self.inflict(Fault::RollBack, first);
        // The first may have begun to catch up, or have just done so.
        if self.rng.random() {
            self.cure(Fault::RollBack, first);
            self.inflict_under_load(Fault::HoldUp, first)?;
        } else {
            returns.push((Fault::RollBack, first));
        }
        self.inflict(Fault::RollBack, second);
        returns.extend(absence.map(|absence| (absence, third)));
        if self.rng.random() {
            self.inflict(Fault::StopManager, first);
            returns.insert(0, (Fault::StopManager, first));
        }
        // A reader waits only a second for a manager, which is a limit of C9.
        let kept = usize::from(!self.readers.is_empty() && self.control.cluster.is_none());
        returns[kept..].shuffle(&mut self.rng);
        for (fault, node) in returns {
            self.cure(fault, node);
            let event = one_of(&mut self.rng, AFTERWARDS);
            self.inflict_under_load(event, node)?;
        }
        self.heal()?;
        self.await_both_disks([first, second])
    }

    /// A disk may be found to be old only after its chunks have served again.
    fn await_both_disks(&mut self, restored: [NodeId; 2]) -> Result<bool, Violation> {
        self.inflict_under_load(Fault::TakeOver, restored[0])?;
        self.run_for(3 * A_WHILE)?;
        let waits = self
            .problems()
            .iter()
            .any(|problem| problem.contains("older cop") && problem.contains("--accept-loss"));
        if waits {
            count("two restored disks that waited for the operator", 1);
        } else {
            self.audit()?;
            count("two restored disks that caught up", 1);
        }
        Ok(!waits)
    }
}
