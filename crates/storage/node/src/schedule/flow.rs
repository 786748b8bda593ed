//! What one tenant reads from a disk, or writes to it.

use std::time::Duration;

use parvol_types::timing::{OVERDUE, SILENCE, TICK};
use parvol_types::{NodeId, Time, VolumeId};

use super::log::Log;

/// Who shares a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tenant {
    Owner(VolumeId),
    /// All others who read a volume or its snapshots: read-only attachments, backups, clones and verifications.
    Readers(VolumeId),
    /// Resyncs and the scrub.
    Background,
}

/// A limit on a flow's rate, which this node or a follower has set for the sake of its own disk.
struct Pace {
    node: NodeId,
    /// The time from one request to the next, as a multiple of the time that the disk needs for it.
    slowdown: f64,
    expires: Time,
    paid_until: Time,
}

#[derive(Default)]
pub(super) struct Flow {
    /// What has been admitted here and is not done, for each of the store's write queues. Reads use the first.
    pub outstanding_bytes: [u64; 4],
    /// What it may still start in this round of deficit round-robin. A long request leaves it negative.
    pub deficit: i64,
    /// The round that the deficit has been brought up to.
    pub round: i64,
    /// When it was last refused for want of room or of its turn, unless it has been admitted since.
    pub refused_at: Option<Time>,
    /// Its window has just been full. Until then it counts as waiting, also if its next request has yet to arrive.
    pub backlogged_until: Time,
    pub active_at: Time,
    /// The disk's time for what it has started in this period, as a leader or as a follower.
    pub used: Duration,
    /// That time in the last period, as a fraction of the period.
    pub usage: f64,
    /// The leaders that have sent its entries in this period.
    pub leaders: Vec<NodeId>,
    /// What this node asks of all of them, and of itself.
    pub slowdown: Option<f64>,
    pub log: Log,
    paces: Vec<Pace>,
}

impl Flow {
    /// It lapses unless it is set again, so a lost message or a dead follower holds nothing back for long.
    pub fn set_pace(&mut self, node: NodeId, slowdown: f64, now: Time) {
        let expires = now + SILENCE;
        match self.paces.iter_mut().find(|pace| pace.node == node) {
            Some(pace) => (pace.slowdown, pace.expires) = (slowdown, expires),
            None => self.paces.push(Pace { node, slowdown, expires, paid_until: now }),
        }
    }

    pub fn expire_paces(&mut self, now: Time) {
        self.paces.retain(|pace| now < pace.expires);
    }

    pub fn is_paced(&self) -> bool {
        !self.paces.is_empty()
    }

    /// When it may start a request that uses the disks of the nodes that `uses` picks.
    pub fn due(&self, uses: impl Fn(NodeId) -> bool) -> Time {
        let paces = self.paces.iter().filter(|pace| uses(pace.node));
        paces.map(|pace| pace.paid_until.min(pace.expires)).max().unwrap_or_default()
    }

    /// Counts such a request, which takes a disk this long.
    pub fn pay(&mut self, time: Duration, uses: impl Fn(NodeId) -> bool, now: Time) {
        // A step may come late, and that time is made up for.
        let earliest = Time { nanos: now.nanos.saturating_sub(TICK.as_nanos() as u64) };
        for pace in self.paces.iter_mut().filter(|pace| uses(pace.node)) {
            // Just after a disk has hung, its costs are far too high.
            pace.paid_until =
                (pace.paid_until.max(earliest) + time.mul_f64(pace.slowdown)).min(now + OVERDUE);
        }
    }

    pub fn is_active(&self, now: Time) -> bool {
        self.outstanding_bytes != [0; 4] || now - self.active_at < SILENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_request_holds_a_flow_for_a_second_at_most_however_often_its_pace_is_renewed() {
        let (mut flow, start, second) = (Flow::default(), Time::default(), Duration::from_secs(1));
        flow.set_pace(NodeId(1), 2.0, start);
        flow.pay(60 * second, |_| true, start);
        flow.set_pace(NodeId(1), 2.0, start + second);
        assert_eq!(flow.due(|_| true), start + second);
    }
}
