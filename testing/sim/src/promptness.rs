//! C7: beside a sound majority, a request waits for seconds at most.

use std::time::Duration;

use parvol_types::Time;

use crate::audit::TIMEOUT;
use crate::gateway::Gateway;
use crate::recorder::act_as;
use crate::{Plan, Simulation, Violation};

/// A node that fails in part is given up after 8 s at the latest, and an election follows.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// A takeover then waits this long for that node (C6).
const ROLL_CALL: Duration = Duration::from_secs(5);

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
    /// Runs until every request is answered. A gateway's time counts from now, or from when it starts, has taken over or is resumed.
    pub(crate) fn demand_answers_in_time(&mut self, awaited: &'static str) -> Result<(), Violation> {
        act_as("audit", 0);
        tracing::trace!(awaited, "waits");
        let (start, most) = (self.now(), self.plan.answer_within());
        let most_for_takeover = self.plan.by_the_slowest_clock(ANSWER_WITHIN + ROLL_CALL);
        let is_late = |gateway: &Gateway, now: Time| {
            let most = if gateway.is_taking_over { most_for_takeover } else { most };
            !gateway.is_idle() && gateway.running_since.is_some_and(|since| now - since.max(start) >= most)
        };
        self.run_until(TIMEOUT, |simulation| {
            simulation.is_idle() || simulation.gateways.iter().any(|it| is_late(it, simulation.now()))
        })?;
        if self.is_idle() { Ok(()) } else { Err(self.stuck(awaited)) }
    }
}
