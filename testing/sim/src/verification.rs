//! `volume verify` in the midst of writes and faults. It may give up on a replica, but never accuse one.

use parvol_client::{Finding, Verifier};
use parvol_io::virt::{Host, VirtNet};
use parvol_types::Time;
use parvol_types::control::Layout;

use crate::process::Process;
use crate::recorder::{act_as, count};
use crate::{Plan, Rng, Violation};

pub(crate) struct Verification {
    verifier: Verifier,
    net: VirtNet,
    process: Process,
}

impl Verification {
    pub fn start(layout: Layout, host: &Host, plan: &Plan, rng: &mut Rng) -> Self {
        let verifier = Verifier::new(layout).expect("the manager's layouts are sound");
        Self { verifier, net: host.start(), process: Process::start(plan, rng) }
    }

    pub fn next_step(&mut self) -> Option<Time> {
        self.process.next_step(self.net.has_news()).filter(|_| !self.verifier.is_done())
    }

    pub fn step_if_due(&mut self, now: Time) -> Result<(), Violation> {
        if self.next_step().is_none_or(|due| now < due) {
            return Ok(());
        }
        act_as("verifier", 1);
        self.verifier.step(self.process.clock(now), &mut self.net);
        self.process.stepped(now, self.verifier.deadline());
        count("verifications", self.verifier.is_done().into());
        let difference = self.verifier.findings().iter().find(|it| matches!(it, Finding::Difference { .. }));
        difference.map_or(Ok(()), |difference| Err(Violation::Diverged(format!("{difference:?}"))))
    }
}
