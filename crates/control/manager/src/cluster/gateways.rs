//! What each volume's owner says of its I/O. Only the gateway knows whether requests are answered.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{GATEWAY_SILENCE, GatewayReport, GatewayState};
use parvol_types::meters::VolumeMeters;
use parvol_types::version::Program;
use parvol_types::{Epoch, Time, VolumeId};

use super::Cluster;

/// A request that has waited this long is slow. One that has been the oldest for this long is stalled:
/// in a long queue that moves, the oldest request keeps changing. Failures that go on for this long,
/// with no write succeeding, are more than an election or a busy machine explains.
const STALL: Duration = Duration::from_secs(2);
/// How long a failed request counts. It exceeds [`STALL`], so a client that keeps retrying a request
/// that keeps timing out is at every moment at least slow.
const FAILURE_COUNTS: Duration = Duration::from_secs(3);
/// While most requests succeed, failures count only if this many reports in a row have some. With a short
/// I/O timeout, any pause of the machine fails a few.
const FAILING_REPORTS: u32 = 4;

/// The reports of each volume's latest owner.
#[derive(Debug, Default)]
pub(super) struct Gateways(BTreeMap<VolumeId, Reported>);

#[derive(Debug)]
struct Reported {
    epoch: Epoch,
    pid: Option<u32>,
    program: Option<Program>,
    at: Time,
    broken: bool,
    failures: u64,
    writes: u64,
    successes: u64,
    /// How many reports in a row, up to this one, have had new failures.
    failing_reports: u32,
    /// The first and the last report of the latest run of failures. A write that succeeds restarts the run.
    failed: Option<(Time, Time)>,
    oldest_wait: Duration,
    /// When the oldest request was made. This and the next are by the gateway's clock.
    oldest_made: Duration,
    /// When that request was first reported as the oldest.
    oldest_since: Duration,
    stalled: bool,
}

impl Reported {
    /// The run of failures, if its last one still counts.
    fn failing(&self, now: Time) -> Option<(Time, Time)> {
        self.failed.filter(|&(_, last)| now - last < FAILURE_COUNTS)
    }

    fn failing_reports_with(&self, meters: &VolumeMeters) -> u32 {
        if meters.failures > self.failures { self.failing_reports.saturating_add(1) } else { 0 }
    }

    /// The run of failures, once a report has given these totals.
    fn failed_with(&self, now: Time, meters: &VolumeMeters) -> Option<(Time, Time)> {
        let run = self.failing(now);
        let failures = meters.failures.saturating_sub(self.failures);
        let most_failed = failures > 0 && failures >= successes(meters).saturating_sub(self.successes);
        let counts = most_failed || self.failing_reports_with(meters) >= FAILING_REPORTS;
        let last = if counts { now } else { run?.1 };
        let unbroken = run.filter(|_| meters.writes.count() == self.writes);
        Some((unbroken.map_or(last, |(first, _)| first), last))
    }
}

fn successes(meters: &VolumeMeters) -> u64 {
    meters.writes.count().saturating_add(meters.reads.count())
}

impl Gateways {
    fn hear(&mut self, now: Time, volume: VolumeId, report: &GatewayReport) {
        let GatewayReport { epoch, pid, program, uptime, broken, ref meters } = *report;
        let before = self.0.get(&volume).filter(|before| before.epoch == epoch);
        let oldest_made = uptime.saturating_sub(meters.oldest_wait);
        let unmoved = before.filter(|before| before.oldest_made == oldest_made);
        let oldest_since = unmoved.map_or(uptime, |before| before.oldest_since);
        let reported = Reported {
            epoch,
            pid,
            program,
            at: now,
            broken,
            failures: meters.failures,
            writes: meters.writes.count(),
            successes: successes(meters),
            failing_reports: before.map_or(0, |before| before.failing_reports_with(meters)),
            failed: before.and_then(|before| before.failed_with(now, meters)),
            oldest_wait: meters.oldest_wait,
            oldest_made,
            oldest_since,
            stalled: uptime.saturating_sub(oldest_since) >= STALL,
        };
        self.0.insert(volume, reported);
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.remove(&volume);
    }
}

impl Cluster {
    /// Takes in a gateway's report, and gives whether it is from the volume's latest owner.
    pub fn hear_gateway(&mut self, now: Time, volume: VolumeId, report: &GatewayReport) -> bool {
        self.note_owner_alive(now, volume, report.epoch);
        let is_latest = self.latest_epoch(volume) == Some(report.epoch);
        if is_latest {
            self.gateways.hear(now, volume, report);
        }
        is_latest
    }

    /// The process that the volume's owner has reported from, if it has an owner.
    pub(super) fn gateway_pid(&self, volume: VolumeId) -> Option<u32> {
        let record = self.with_reported_owner(volume);
        self.gateways.0.get(&volume).filter(|last| record.owner.is_some() && last.epoch == record.epoch)?.pid
    }

    /// If the volume has an owner, what that runs, unless it has not said so to this manager.
    pub(super) fn owner_program(&self, now: Time, volume: VolumeId) -> Option<Option<Program>> {
        self.gateway(now, volume)?;
        let last = self.gateways.0.get(&volume).filter(|last| Some(last.epoch) == self.latest_epoch(volume));
        Some(last.and_then(|last| last.program))
    }

    /// For how long the owner of a volume that exists has been silent, if it is.
    pub fn gateway_silence(&self, now: Time, volume: VolumeId) -> Option<Duration> {
        self.gateway(now, volume).filter(|&(state, _)| state == GatewayState::Silent).map(|(_, time)| time)
    }

    /// Whether the owner is silent only because this manager has just started.
    pub(super) fn is_owner_not_yet_heard(&self, now: Time, volume: VolumeId) -> bool {
        self.gateway_silence(now, volume).is_some_and(|silence| silence < GATEWAY_SILENCE)
    }

    /// For how long the volume's owner has been silent, if it is and no node is known to hear it either.
    pub(super) fn owner_silence(&self, now: Time, volume: VolumeId) -> Option<Duration> {
        self.gateway_silence(now, volume).filter(|_| self.node_that_hears_owner(now, volume).is_none())
    }

    /// When the owner of this epoch last reported, if it has to this manager.
    pub(super) fn last_gateway_report(&self, volume: VolumeId, epoch: Epoch) -> Option<Time> {
        self.gateways.0.get(&volume).filter(|last| last.epoch == epoch).map(|last| last.at)
    }

    /// The state of the volume's owner, if it has one, and for how long it has been silent or its oldest
    /// request has waited.
    pub(super) fn gateway(&self, now: Time, volume: VolumeId) -> Option<(GatewayState, Duration)> {
        let record = self.with_reported_owner(volume);
        record.owner.as_ref()?;
        // A command that was filling the volume leaves nobody waiting when it dies.
        let silent = |since| record.fill.is_none().then(|| (GatewayState::Silent, now - since));
        let Some(last) = self.gateways.0.get(&volume).filter(|last| last.epoch == record.epoch) else {
            return silent(self.started);
        };
        if now - last.at >= GATEWAY_SILENCE {
            return silent(last.at);
        }
        let state = if last.broken {
            GatewayState::Broken
        } else if last.stalled {
            GatewayState::Stalled
        } else if last.failing(now).is_some_and(|(first, latest)| latest - first >= STALL) {
            GatewayState::Failing
        } else if last.oldest_wait >= STALL || last.failing(now).is_some() {
            GatewayState::Slow
        } else {
            GatewayState::Serving
        };
        Some((state, last.oldest_wait))
    }
}
