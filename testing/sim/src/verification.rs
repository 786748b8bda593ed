//! `volume verify` in the midst of writes and faults. It may give up on a replica, but never accuse one.
//! It must end, and in a healthy cluster it must pass.

use std::time::Duration;

use parvol_client::{Finding, Verifier};
use parvol_io::virt::{Host, VirtNet};
use parvol_types::control::Layout;
use parvol_types::{Time, VolumeId};

use crate::process::Process;
use crate::recorder::{act_as, count};
use crate::{Plan, Rng, Simulation, Violation};

/// It waits a minute for each replica that has moved or been deleted.
const ENDS_WITHIN: Duration = Duration::from_secs(190);

pub(crate) struct Verification {
    volume: VolumeId,
    verifier: Verifier,
    net: VirtNet,
    process: Process,
}

impl Verification {
    pub fn start(layout: Layout, host: &Host, plan: &Plan, rng: &mut Rng) -> Self {
        let volume = layout.volume;
        let verifier = Verifier::new(layout).expect("the manager's layouts are sound");
        Self { volume, verifier, net: host.start(), process: Process::start(plan, rng) }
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

impl Simulation {
    /// Awaits the verification that a storm began. If that gave up, another follows in the healthy cluster.
    pub(crate) fn demand_verification(&mut self) -> Result<(), Violation> {
        let Some((volume, _)) = self.await_findings()? else { return Ok(()) };
        let attachment = self.control.attachment(self.now(), volume);
        let Some(attachment) = attachment.filter(|_| self.histories.contains_key(&volume)) else {
            return Ok(());
        };
        let host = self.new_host();
        self.verification = Some(Verification::start(attachment.layout, &host, &self.plan, &mut self.rng));
        count("verifications that had to pass", 1);
        self.await_findings()?.map_or(Ok(()), |(_, findings)| {
            Err(Violation::Stuck { awaited: "a verification to pass", state: format!("  {findings:?}") })
        })
    }

    fn await_findings(&mut self) -> Result<Option<(VolumeId, Vec<Finding>)>, Violation> {
        self.demand_within(self.plan.by_the_slowest_clock(ENDS_WITHIN), "a verification to end", |it| {
            it.verification.iter().all(|it| it.verifier.is_done())
        })?;
        let failed = self.verification.as_ref().filter(|it| !it.verifier.findings().is_empty());
        Ok(failed.map(|it| (it.volume, it.verifier.findings().to_vec())))
    }
}
