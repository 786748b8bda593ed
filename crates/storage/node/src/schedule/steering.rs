//! Slows the tenants that make a log wait, as far as that log needs and no further than to nearly half of the disk.
//!
//! It runs once in each period. `journal/fair-scheduler.md` has the alternatives and the measurements.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::{CELL_NODES, DISK_BACKLOG_BYTES, READ_SLICE_BYTES};

use super::BackgroundPace;
use super::flow::{Flow, Tenant};
use super::flows::Flows;
use super::log::Company;

/// The usage that no tenant is slowed below. Peaks that were seen in company are lower than what a tenant would get alone.
const FLOOR: f64 = 0.45;
/// How far a usage may be from another, and count as the same.
const MARGIN: f64 = 1.25;
/// Below this, a slowdown holds nothing back and is lifted.
const LEAST_SLOWDOWN: f64 = 0.5;
/// This brings a volume to the floor even if every node of a cell leads some of it.
pub(super) const MOST_SLOWDOWN: f64 = CELL_NODES as f64 / FLOOR;
/// The most that one period loosens a limit, and tightens it.
const PRESSURES: (f64, f64) = (0.8, 3.0);

/// A volume whose log is being written.
struct Protected {
    tenant: Tenant,
    pressure: f64,
    usage: f64,
}

#[derive(Default)]
pub(super) struct Steering {
    /// How much of long reads the disk may have at once. There is no limit while no log is written.
    pub read_window_bytes: Option<u64>,
    /// Whether a long read has started in this period.
    pub has_long_reads: bool,
    /// Whether a leader's entry has had to wait in it, and with it those of all volumes that share its connection.
    pub has_held_entries: bool,
}

impl Steering {
    pub fn end_period(
        &mut self,
        reads: &mut Flows,
        writes: &mut Flows,
        background: &mut BackgroundPace,
        elapsed: Duration,
        now: Time,
    ) {
        let were_reads_waiting = reads.cost.was_never_idle();
        reads.end_period(elapsed, now);
        writes.end_period(elapsed, now);
        let logs = self.assess_logs(reads, writes, background.company(), elapsed, now);

        let worst = logs.iter().map(|log| log.pressure).reduce(f64::max);
        let read_usage: f64 = reads.by_tenant.values().map(|flow| flow.usage).sum();
        background.end_period(worst, elapsed);
        self.read_window_bytes = worst.map(|pressure| {
            let pressure = match were_reads_waiting {
                true if read_usage < FLOOR / MARGIN => PRESSURES.0,
                true => pressure,
                // Reads that keep up have no use for a longer window.
                false => pressure.max(MARGIN),
            };
            let bytes = self.read_window_bytes.unwrap_or(0) as f64 / pressure;
            (bytes as u64).clamp(READ_SLICE_BYTES, DISK_BACKLOG_BYTES)
        });

        let is_crowded = self.has_held_entries
            && writes.active(now).filter(|it| matches!(it, Tenant::Owner(_))).count() > 1;
        for (&tenant, flow) in reads.by_tenant.iter_mut().chain(&mut writes.by_tenant) {
            if tenant == Tenant::Background || flow.slowdown.is_none() && flow.usage <= FLOOR {
                continue;
            }
            let others = logs.iter().filter(|log| log.tenant != tenant);
            let (pressure, floor) = match others.max_by(|a, b| a.pressure.total_cmp(&b.pressure)) {
                _ if is_crowded => (PRESSURES.1, FLOOR),
                // Of two volumes with logs, neither is slowed to less than the other takes.
                Some(log) if logs.iter().any(|own| own.tenant == tenant) => {
                    (log.pressure, FLOOR.max(MARGIN * log.usage))
                }
                Some(log) => (log.pressure, FLOOR),
                None => (0.0, FLOOR),
            };
            flow.slowdown = next_slowdown(flow, pressure, floor);
        }
        (self.has_long_reads, self.has_held_entries) = (false, false);
    }

    fn assess_logs(
        &self,
        reads: &Flows,
        writes: &mut Flows,
        background: Company,
        elapsed: Duration,
        now: Time,
    ) -> Vec<Protected> {
        let flows = reads.by_tenant.iter().chain(&writes.by_tenant);
        let heavy: Vec<_> =
            flows.map(|(&tenant, flow)| (tenant, flow.usage)).filter(|it| it.1 > FLOOR / 4.0).collect();
        let may_slow_reads = self.has_long_reads && self.read_window_bytes != Some(READ_SLICE_BYTES);
        let logs = writes.by_tenant.iter_mut().filter_map(|(&tenant, flow)| {
            let heaviest = heavy.iter().filter(|it| it.0 != tenant).map(|it| it.1).reduce(f64::max);
            let company = match heaviest {
                _ if may_slow_reads => Company::Busy,
                Some(usage) if usage > MARGIN * FLOOR.max(MARGIN * flow.usage) => Company::Busy,
                None if !self.has_long_reads => Company::Quiet,
                _ => Company::AtFloor,
            };
            flow.log.end_period(elapsed, company.max(background), now);
            let pressure = flow.log.pressure(now)?.clamp(PRESSURES.0, PRESSURES.1);
            let usage = flow.usage + reads.by_tenant.get(&tenant).map_or(0.0, |flow| flow.usage);
            Some(Protected { tenant, pressure, usage })
        });
        logs.collect()
    }
}

/// Follows the pressure, unless that would take the flow's usage below the floor.
fn next_slowdown(flow: &Flow, pressure: f64, floor: f64) -> Option<f64> {
    // Each leader paces by itself, so this much is needed before all together are held to what one disk can do.
    let leaders = (flow.leaders.len() + 1) as f64;
    let factor = pressure.min(flow.usage / floor).max(PRESSURES.0 * PRESSURES.0);
    let slowdown = flow.slowdown.or((factor > 1.0).then_some(leaders / 2.0))? * factor;
    // Another node's limit may be the one that binds. This one still evens out bursts.
    let slowdown = if pressure > 1.0 && floor < 1.0 { slowdown.max(1.0) } else { slowdown };
    (slowdown >= LEAST_SLOWDOWN).then_some(slowdown.min(leaders / floor))
}
