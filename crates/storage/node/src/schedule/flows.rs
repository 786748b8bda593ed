//! All tenants' reads, or all their writes, and the deficit round-robin between them.
//!
//! No request is queued here. One that is refused stays at the head of its own connection, and is offered again.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::limits::{KIB, MAX_REQUEST_BYTES};
use parvol_types::timing::{BEAT, MEMORY};
use parvol_types::{NodeId, Time};

use super::cost::CostModel;
use super::flow::{Flow, Tenant};

/// What an owner may start in each round.
const QUANTUM_BYTES: i64 = 256 * KIB as i64;
/// Other tenants get that divided by this, which is their least rate.
const BACKGROUND_DIVISOR: i64 = 2;
/// A request takes about as much of the processor as moving this many bytes does.
const REQUEST_BYTES: u64 = 16 * KIB;
/// A tenant that has waited for nobody takes no more debt than this into a time of contention.
const MOST_DEBT_BYTES: i64 = MAX_REQUEST_BYTES as i64;
/// A tenant that has a deficit may be unable to use it for seconds, because its own window is full. The others go on after this.
const LONGEST_ROUND: Duration = BEAT.saturating_mul(2);

#[derive(Default)]
pub(super) struct Flows {
    pub by_tenant: BTreeMap<Tenant, Flow>,
    pub cost: CostModel,
    /// Those that have been refused, and may still be waiting.
    refused: Vec<Tenant>,
    round: i64,
    round_began: Time,
    /// When the last step began, and this one.
    steps: (Time, Time),
}

fn quantum(tenant: Tenant) -> i64 {
    if let Tenant::Owner(_) = tenant { QUANTUM_BYTES } else { QUANTUM_BYTES / BACKGROUND_DIVISOR }
}

/// The deficit of a flow by some later round. What it has not used is not saved up.
fn deficit_in(round: i64, tenant: Tenant, flow: &Flow) -> i64 {
    (round - flow.round).saturating_mul(quantum(tenant)).saturating_add(flow.deficit).min(quantum(tenant))
}

impl Flows {
    pub fn begin_step(&mut self, now: Time) {
        self.steps = (self.steps.1, now);
    }

    pub fn flow(&mut self, tenant: Tenant, now: Time) -> &mut Flow {
        let flow = self.by_tenant.entry(tenant).or_default();
        (flow.deficit, flow.round, flow.active_at) = (deficit_in(self.round, tenant, flow), self.round, now);
        flow
    }

    /// Whether a tenant may start a request. Rounds pass until it, or a tenant that waits, has some deficit.
    pub fn has_turn(&mut self, tenant: Tenant, now: Time) -> bool {
        if self.flow(tenant, now).deficit > 0 {
            return true;
        }
        let Self { by_tenant, refused, round, round_began, steps, .. } = self;
        // One that waits asks again in every step.
        let waits =
            |flow: &Flow| flow.refused_at.is_some_and(|at| at >= steps.0) || now < flow.backlogged_until;
        refused.retain(|other| by_tenant.get(other).is_some_and(waits));
        let rounds_to_wait = |&tenant: &Tenant| {
            (quantum(tenant) - deficit_in(*round, tenant, &by_tenant[&tenant])) / quantum(tenant)
        };
        let rounds = refused.iter().map(rounds_to_wait).fold(rounds_to_wait(&tenant), i64::min);
        if rounds > 0 || now - *round_began >= LONGEST_ROUND {
            (*round, *round_began) = (*round + rounds.max(1), now);
        }
        self.flow(tenant, now).deficit > 0
    }

    /// Rounds wait only for owners. The store serves the others last, and that must not set the speed of all.
    pub fn note_refused(&mut self, tenant: Tenant, now: Time) {
        self.flow(tenant, now).refused_at = Some(now);
        if matches!(tenant, Tenant::Owner(_)) && !self.refused.contains(&tenant) {
            self.refused.push(tenant);
        }
    }

    /// Counts a request that this node has admitted, and that uses the disks of the nodes that `uses` picks.
    pub fn charge(
        &mut self,
        tenant: Tenant,
        bytes: u64,
        uses: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> &mut Flow {
        let time = self.cost.time(bytes);
        let flow = self.flow(tenant, now);
        flow.deficit = (flow.deficit - (bytes + REQUEST_BYTES) as i64).max(-MOST_DEBT_BYTES);
        flow.refused_at = None;
        flow.used += time;
        flow.pay(time, uses, now);
        flow
    }

    pub fn end_period(&mut self, elapsed: Duration, now: Time) {
        self.cost.end_period(elapsed);
        self.by_tenant.retain(|_, flow| {
            flow.usage = std::mem::take(&mut flow.used).div_duration_f64(elapsed);
            flow.expire_paces(now);
            flow.is_active(now) || now - flow.active_at < MEMORY
        });
        self.refused.retain(|tenant| self.by_tenant.contains_key(tenant));
    }

    pub fn active(&self, now: Time) -> impl Iterator<Item = Tenant> {
        self.by_tenant.iter().filter(move |(_, flow)| flow.is_active(now)).map(|(&tenant, _)| tenant)
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::VolumeId;
    use parvol_types::timing::TICK;

    use super::*;

    /// Bug 573.
    #[test]
    fn an_owner_that_cannot_use_its_turn_slows_the_others_and_does_not_stop_them() {
        for other in [Tenant::Background, Tenant::Owner(VolumeId(2))] {
            let (mut flows, mut turns) = (Flows::default(), 0);
            for now in (1..=1000).map(|ticks| Time::default() + ticks * TICK) {
                flows.begin_step(now);
                flows.note_refused(Tenant::Owner(VolumeId(1)), now);
                if flows.has_turn(other, now) {
                    flows.charge(other, quantum(other) as u64 - REQUEST_BYTES, |_| true, now);
                    turns += 1;
                }
            }
            assert_eq!(turns, 20, "{other:?}");
        }
    }
}
