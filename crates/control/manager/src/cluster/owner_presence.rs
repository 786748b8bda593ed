//! Whether a volume's owner is gone: neither this manager nor any node hears it.
//!
//! An owner needs no manager (C12), so its silence here proves nothing. But it asks some chunk's leader several times a
//! second, and nodes report whom they hear. A wrong verdict harms no data, since whoever acts on it fences the owner (C6).

use std::time::Duration;

use parvol_api::{GATEWAY_SILENCE, HEARTBEAT};
use parvol_types::control::{NodeReport, OWNER_FADES_FOR};
use parvol_types::{NodeId, Time, VolumeId};

use super::health::Assessment;
use super::{Cluster, all_chunks};

/// A node's report names the owners that it has heard for at least this long.
const REPORT_COVERS: Duration = HEARTBEAT.saturating_mul(2);

/// What a manager can say of a volume's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerPresence {
    /// There is none.
    None,
    /// It reports to this manager.
    Reporting,
    /// It does not, but this node hears it.
    HeardBy(NodeId),
    /// It does not report, and it is too early to say more.
    Unwatched,
    /// Nobody is known to hear it, but this node may be running, and does not say whom it hears.
    HiddenBy(NodeId),
    /// Nobody has heard it for this long.
    Gone(Duration),
}

/// The present run of nodes' reports without a break. A manager that has started, or was paused or cut off, has missed owners too.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Listening {
    since: Time,
    last_at: Option<Time>,
}

impl Cluster {
    /// Takes the owners that a node's report names. It is believed only about the volumes that it holds.
    pub(super) fn note_running_owners(&mut self, now: Time, report: &NodeReport) {
        if self.listening.last_at.replace(now).is_none_or(|last| now - last >= REPORT_COVERS) {
            self.listening.since = now;
        }
        for &(volume, epoch) in &report.running_owners {
            if self.latest_epoch(volume) == Some(epoch) && self.holds_part_of(report.node, volume) {
                self.volumes[&volume].recent.owner_heard = Some((epoch, report.node, now));
            }
        }
        for &(volume, epoch, millis) in &report.store.fading_owners {
            if self.latest_epoch(volume) == Some(epoch) && self.holds_part_of(report.node, volume) {
                let at = now + OWNER_FADES_FOR.saturating_sub(Duration::from_millis(millis.into()));
                let faded = &mut self.volumes[&volume].recent.owner_faded;
                *faded = Some((epoch, at)).max(*faded);
            }
        }
    }

    pub(super) fn holds_part_of(&self, node: NodeId, volume: VolumeId) -> bool {
        self.nodes[&node].chunks.range(all_chunks(volume)).next().is_some()
    }

    pub(super) fn node_that_hears_owner(&self, now: Time, volume: VolumeId) -> Option<NodeId> {
        let (epoch, node, at) = self.volumes[&volume].recent.owner_heard?;
        (Some(epoch) == self.latest_epoch(volume) && now - at < REPORT_COVERS).then_some(node)
    }

    /// Of a volume that exists.
    pub fn owner_presence(&self, now: Time, volume: VolumeId) -> OwnerPresence {
        let Some((epoch, _)) = self.owner(volume) else { return OwnerPresence::None };
        let reported_at = self.last_gateway_report(volume, epoch).unwrap_or(self.started);
        let heard = self.volumes[&volume].recent.owner_heard.filter(|it| it.0 == epoch);
        if now - reported_at < GATEWAY_SILENCE {
            let is_known = self.last_gateway_report(volume, epoch).is_some();
            return if is_known { OwnerPresence::Reporting } else { OwnerPresence::Unwatched };
        } else if let Some(node) = self.node_that_hears_owner(now, volume) {
            // Reports go on naming an owner for a while after its death.
            let has_outlived_its_reports = now - reported_at >= GATEWAY_SILENCE + REPORT_COVERS;
            return if has_outlived_its_reports {
                OwnerPresence::HeardBy(node)
            } else {
                OwnerPresence::Unwatched
            };
        }
        let Listening { since, last_at } = self.listening;
        match self.node_that_may_hide_owner(now, volume) {
            Some(id) => OwnerPresence::HiddenBy(id),
            None if last_at.is_none_or(|at| now - at >= REPORT_COVERS) || now - since < GATEWAY_SILENCE => {
                OwnerPresence::Unwatched
            }
            None => OwnerPresence::Gone(now - reported_at.max(since).max(heard.map_or(since, |it| it.2))),
        }
    }

    /// Whether the owner's own host may take it for dead. A new manager says so before it would say [`OwnerPresence::Gone`],
    /// since the nodes began to listen before it did, and their first reports cover some of that time.
    pub fn is_owner_missed(&self, now: Time, volume: VolumeId) -> bool {
        let Some((epoch, _)) = self.owner(volume) else { return false };
        let (recent, Listening { since, last_at }) = (&self.volumes[&volume].recent, self.listening);
        let was_heard = self.last_gateway_report(volume, epoch).is_some()
            || recent.owner_heard.is_some_and(|it| it.0 == epoch)
            || recent.owner_faded.is_some_and(|it| it.0 == epoch);
        let have_nodes_listened = || {
            let holders = self.nodes.iter().filter(|(id, _)| self.holds_part_of(**id, volume));
            let uptimes = holders.filter_map(|(_, node)| node.live(now)).map(|it| it.report.meters.uptime);
            last_at
                .is_some_and(|at| now - at < REPORT_COVERS && at - since + REPORT_COVERS >= GATEWAY_SILENCE)
                && uptimes.min().is_some_and(|least| least >= GATEWAY_SILENCE)
                && self.node_that_may_hide_owner(now, volume).is_none()
        };
        matches!(self.owner_presence(now, volume), OwnerPresence::Gone(_))
            || !was_heard && have_nodes_listened()
    }

    /// For how long nobody has heard an owner that has only just fallen silent, by the nodes' own clocks. This needs no time of
    /// listening, so a new manager knows it as soon as all have reported.
    pub(super) fn owner_faded_for(&self, now: Time, volume: VolumeId) -> Option<Duration> {
        let recent = &self.volumes[&volume].recent;
        let (epoch, until) =
            recent.owner_faded.filter(|it| Some(it.0) == self.latest_epoch(volume) && now < it.1)?;
        let is_reporting =
            self.last_gateway_report(volume, epoch).is_some_and(|at| now - at < GATEWAY_SILENCE);
        // A report that has waited for a dead manager names the owner as running, and the next one corrects that.
        let has_reported_since = |at| {
            let mut holders = self.nodes.iter().filter(|(id, _)| self.holds_part_of(**id, volume));
            holders.all(|(_, node)| node.live(now).is_none_or(|heard| heard.at > at))
        };
        let is_silent = !is_reporting
            && recent.owner_heard.is_none_or(|(_, _, at)| has_reported_since(at))
            && self.node_that_may_hide_owner(now, volume).is_none();
        is_silent.then(|| OWNER_FADES_FOR - (until - now))
    }

    fn node_that_may_hide_owner(&self, now: Time, volume: VolumeId) -> Option<NodeId> {
        let assessment = Assessment::new(self, now);
        let may_hide = |&(&id, node): &(&NodeId, &super::Node)| {
            let is_late = node.live(now).is_some_and(|it| now - it.at >= REPORT_COVERS);
            (is_late || assessment.is_unknown(id)) && self.holds_part_of(id, volume)
        };
        self.nodes.iter().find(may_hide).map(|(&id, _)| id)
    }
}
