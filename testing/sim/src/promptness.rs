//! C7: beside a sound majority, a request waits for seconds at most.

use std::time::Duration;

use crate::audit::TIMEOUT;
use crate::recorder::act_as;
use crate::{Plan, Simulation, Violation};

/// A node that fails in part is given up after 8 s at the latest, and an election follows.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

impl Plan {
    /// How long a gateway may take over its requests while their chunks have sound majorities.
    pub(crate) fn answer_within(&self) -> Duration {
        self.by_the_slowest_clock(ANSWER_WITHIN)
    }

    pub(crate) fn by_the_slowest_clock(&self, time: Duration) -> Duration {
        time * 1000 / (1000 - self.drift as u32)
    }
}

impl Simulation {
    /// Runs until every request is answered. A gateway's time counts from now, or from when it starts or is resumed.
    pub(crate) fn demand_answers_in_time(&mut self, awaited: &'static str) -> Result<(), Violation> {
        act_as("audit", 0);
        tracing::trace!(awaited, "waits");
        let (start, most) = (self.now(), self.plan.answer_within());
        self.run_until(TIMEOUT, |simulation| {
            let mut busy = simulation.gateways.iter().filter(|gateway| !gateway.is_idle());
            simulation.is_idle()
                || busy.any(|it| it.running_since.is_some_and(|at| simulation.now() - at.max(start) >= most))
        })?;
        if self.is_idle() { Ok(()) } else { Err(self.stuck(awaited)) }
    }
}
