//! Each volume's standby hosts, when one may take over, and planned moves (C25).
//!
//! [`parvol_api::standby`] has the terms. Nothing here is stored: the standbys and whoever wants a move keep calling.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::lease::{REQUEST_LAPSES, has_cgroup};
use parvol_api::standby::{MoveProgress, StandbyAdvice, StandbyReport, StandbyState, Verdict};
use parvol_api::{GATEWAY_SILENCE, HEARTBEAT, Health, Owner, OwnerProcess, Rejection, Status, VolumeSeen};
use parvol_types::limits::{MAX_NAME_BYTES, REPLICAS, STANDBY_HOSTS};
use parvol_types::text::printable;
use parvol_types::version::Program;
use parvol_types::{Time, VolumeId};

use super::status::{abridge, roughly};
use super::{Cluster, OwnerPresence};

/// For how long `status` misses a standby that has vanished.
const MISSED_FOR: Duration = Duration::from_secs(24 * 3600);
const MAX_OBSTACLE_BYTES: usize = 4 * MAX_NAME_BYTES;
/// No database may run for this long before that is a problem. A takeover or a move needs less.
const UNSERVED_WAIT: Duration = Duration::from_secs(30);
/// A standby that is silent for no longer than this may be restarting, as after each failure of its command.
const RESTART_WAIT: Duration = Duration::from_secs(10);

/// One volume's.
#[derive(Debug, Default)]
pub(super) struct Standbys {
    known: Vec<Standby>,
    planned_move: Option<PlannedMove>,
    /// When the owner was last found to be silent while too few of the volume's nodes reported.
    unobserved_at: Option<Time>,
    /// The first and the last report of a standby since a host was last found to serve.
    unserved: Option<(Time, Time)>,
}

#[derive(Debug)]
struct Standby {
    name: String,
    report: StandbyReport,
    heard_at: Time,
    /// Whether another has started on its host since then.
    has_successor: bool,
    /// When it last broke a silence.
    returned_at: Option<Time>,
    /// What it runs, and so what its next mount would.
    program: Option<Program>,
}

#[derive(Debug)]
struct PlannedMove {
    to: OwnerProcess,
    /// The number of the epoch that is to end, and the name of its owner.
    from: (u64, Option<String>),
    requested_at: Time,
}

impl Standby {
    fn is_running(&self, now: Time) -> bool {
        now - self.heard_at < GATEWAY_SILENCE
    }

    fn is_waiting(&self, now: Time) -> bool {
        self.is_running(now) && self.report.state == StandbyState::Waiting && self.report.obstacle.is_none()
    }
}

fn is_mount_of(owner: Option<&Owner>, standby: &StandbyReport) -> bool {
    let process = owner.and_then(|owner| owner.process);
    process.is_some_and(|it| it.host == standby.process.host && Some(it.pid) == standby.mount_pid)
}

impl Standbys {
    fn hear(&mut self, now: Time, report: StandbyReport) {
        let obstacle = report.obstacle.as_deref().map(|it| printable(it, MAX_OBSTACLE_BYTES));
        let report = StandbyReport { host: printable(&report.host, MAX_NAME_BYTES), obstacle, ..report };
        let before = self.known.extract_if(.., |it| it.report.process == report.process).next();
        let returned_at =
            before.as_ref().and_then(|it| if it.is_running(now) { it.returned_at } else { Some(now) });
        if before.is_none() {
            // It may have been restarted too soon for its predecessor to count as silent.
            self.known.iter_mut().for_each(|it| it.has_successor |= it.report.host == report.host);
        }
        if report.state != StandbyState::Leaving {
            let name = format!("process {} on {}", report.process.pid, report.host);
            self.known.push(Standby {
                name,
                report,
                heard_at: now,
                has_successor: false,
                returned_at,
                program: None,
            });
            self.known.drain(..self.known.len().saturating_sub(STANDBY_HOSTS));
        }
    }

    /// The outage that this standby has just come out of may have hidden the owner too.
    fn has_just_returned(&self, now: Time, process: OwnerProcess) -> bool {
        let own = self.known.iter().find(|it| it.report.process == process);
        own.and_then(|it| it.returned_at).is_some_and(|at| now - at < GATEWAY_SILENCE)
    }

    /// The one whose mount is this owner.
    fn holder(&self, now: Time, owner: Option<&Owner>) -> Option<&Standby> {
        self.known.iter().find(|it| it.is_running(now) && is_mount_of(owner, &it.report))
    }

    fn unserved_since(&self, now: Time) -> Option<Time> {
        self.unserved.filter(|&(_, last)| now - last < RESTART_WAIT).map(|(first, _)| first)
    }

    pub fn waiting(&self, now: Time) -> Vec<String> {
        let mut names =
            Vec::from_iter(self.known.iter().filter(|it| it.is_waiting(now)).map(|it| it.name.clone()));
        names.sort();
        names
    }

    /// The name and the program of each that runs, whether it waits or serves.
    pub fn programs(&self, now: Time) -> impl Iterator<Item = (&str, Program)> {
        let running = self.known.iter().filter(move |it| it.is_running(now));
        running.filter_map(|it| Some((it.name.as_str(), it.program?)))
    }

    /// Those that have fallen silent and have not been replaced.
    fn missed(&self, now: Time) -> impl Iterator<Item = &Standby> {
        self.known
            .iter()
            .filter(move |it| !it.is_running(now) && now - it.heard_at < MISSED_FOR && !it.has_successor)
    }
}

impl Cluster {
    /// It lapses when nobody asks for it any more, or the volume has had another owner.
    fn planned_move(&self, now: Time, id: VolumeId) -> Option<&PlannedMove> {
        let planned = self.volumes.get(&id)?.recent.standbys.planned_move.as_ref();
        planned.filter(|it| {
            now - it.requested_at < REQUEST_LAPSES && it.from.0 == self.last_owned_epoch(id).number
        })
    }

    /// Takes a standby's report.
    pub fn hear_standby_host(
        &mut self,
        now: Time,
        id: VolumeId,
        report: StandbyReport,
    ) -> Result<StandbyAdvice, Rejection> {
        self.check_metadata(now)?;
        let missing = if self.is_unknown(id) { Rejection::VolumeUnknown } else { Rejection::VolumeGone };
        self.volumes.get_mut(&id).ok_or(missing)?.recent.standbys.hear(now, report.clone());
        if self.gateway_silence(now, id).is_some() && !self.is_observed(now, id) {
            self.volumes[&id].recent.standbys.unobserved_at = Some(now);
        }
        let record = self.with_reported_owner(id);
        // One that will take nothing may be of a volume that has been retired.
        if report.obstacle.is_none() {
            self.note_service(now, id, record.owner.as_ref());
        }
        let move_to = self.planned_move(now, id).map(|it| it.to);
        let has_just_returned = self.volumes[&id].recent.standbys.has_just_returned(now, report.process);
        let is_target = move_to == Some(report.process);
        let verdict = match &record.owner {
            None if is_target => Verdict::Offered,
            None => Verdict::Free,
            owner if is_mount_of(owner.as_ref(), &report) && move_to.is_some() => Verdict::GiveWay,
            owner if is_mount_of(owner.as_ref(), &report) => Verdict::Yours,
            Some(owner) => match self.judge_owner(now, id, owner, Duration::from_millis(report.after_millis))
            {
                Verdict::Owned | Verdict::Unsupported if is_target => Verdict::Pending,
                Verdict::Gone if has_just_returned => Verdict::Pending,
                verdict => verdict,
            },
        };
        let owner = record.owner.map(|owner| owner.name);
        Ok(StandbyAdvice {
            name: record.name,
            epoch: record.epoch.number,
            last_owned_epoch: self.last_owned_epoch(id).number,
            owner,
            verdict,
        })
    }

    /// Takes the program that the call with such a report has named.
    pub fn note_standby_program(&mut self, id: VolumeId, process: OwnerProcess, program: Option<Program>) {
        let known = self.volumes.get_mut(&id).into_iter().flat_map(|it| &mut it.recent.standbys.known);
        known.filter(|it| it.report.process == process).for_each(|it| it.program = program);
    }

    /// An owner that is no standby's mount is taken to run the database, unless it is silent.
    fn note_service(&mut self, now: Time, id: VolumeId, owner: Option<&Owner>) {
        let standbys = &self.volumes[&id].recent.standbys;
        let is_served = match standbys.holder(now, owner) {
            Some(holder) => holder.report.state == StandbyState::Serving,
            None => owner.is_some() && self.owner_silence(now, id).is_none(),
        };
        let unserved = (!is_served).then(|| (standbys.unserved_since(now).unwrap_or(now), now));
        self.volumes[&id].recent.standbys.unserved = unserved;
    }

    /// A sentence, if the volume has standbys and its database has not run for long.
    pub(super) fn explain_unserved(&self, now: Time, id: VolumeId) -> Option<String> {
        let standbys = &self.volumes[&id].recent.standbys;
        let lasted = Some(now - standbys.unserved_since(now)?).filter(|&it| it >= UNSERVED_WAIT)?;
        let record = self.with_reported_owner(id);
        let advice = match (standbys.holder(now, record.owner.as_ref()), &record.owner) {
            (Some(holder), _) => format!("see the log of {}, which is starting or stopping it", holder.name),
            (None, Some(_)) => "its owner is silent".into(),
            (None, None) => format!("run `parvol volume move {}`, or stop its standbys", record.name),
        };
        Some(format!("No host has run the database of {} for {}: {advice}.", record.name, roughly(lasted)))
    }

    pub(super) fn add_unserved_problems(&self, now: Time, status: &mut Status) {
        let problems =
            abridge(self.volumes_by_name().filter_map(|(id, _)| self.explain_unserved(now, id)), |it| it);
        if !problems.is_empty() {
            status.health = status.health.max(Health::Degraded);
        }
        status.problems.extend(problems);
    }

    /// Fails if the volume has an owner that a standby may not replace. The sender may be repeating its request.
    pub fn check_gone(
        &self,
        now: Time,
        id: VolumeId,
        sender: &Owner,
        after: Duration,
    ) -> Result<(), Rejection> {
        let record = self.with_reported_owner(id);
        match record.owner.filter(|it| it != sender && self.judge_owner(now, id, it, after) != Verdict::Gone)
        {
            Some(owner) => Err(Rejection::OwnerNotGone(owner.name)),
            None => Ok(()),
        }
    }

    fn judge_owner(&self, now: Time, id: VolumeId, owner: &Owner, after: Duration) -> Verdict {
        let was_unobserved =
            self.volumes[&id].recent.standbys.unobserved_at.is_some_and(|at| now - at < after);
        match self.owner_presence(now, id) {
            _ if !has_cgroup(&owner.name) => Verdict::Unsupported,
            _ if self.owner_faded_for(now, id).is_some_and(|it| it >= after) && self.is_observed(now, id) => {
                Verdict::Gone
            }
            OwnerPresence::Gone(_) if was_unobserved || !self.is_observed(now, id) => Verdict::Owned,
            // Nodes go on naming an owner for at least this long after they have last heard it.
            OwnerPresence::Gone(silence) if silence + HEARTBEAT >= after => Verdict::Gone,
            OwnerPresence::Gone(_) | OwnerPresence::Unwatched | OwnerPresence::HiddenBy(_) => {
                Verdict::Pending
            }
            OwnerPresence::None | OwnerPresence::Reporting | OwnerPresence::HeardBy(_) => Verdict::Owned,
        }
    }

    /// Whether a majority of each chunk reports. Otherwise the owner may be working with that majority beyond a partition,
    /// and no takeover could finish anyway.
    fn is_observed(&self, now: Time, id: VolumeId) -> bool {
        self.chunks_of(id).all(|(chunk, record)| {
            let up = record.target.iter().filter(|it| self.nodes[&it.replica.node].live(now).is_some());
            record.leaving.is_empty() && up.count() > REPLICAS / 2
                || self.serving(now, chunk, record).is_some()
        })
    }

    /// Asks the owner that was `seen` to make way for a standby, or says how far that has come.
    pub fn request_move(
        &mut self,
        now: Time,
        name: &str,
        seen: VolumeSeen,
        to: Option<&str>,
    ) -> Result<MoveProgress, Rejection> {
        self.check_same_volume(name, VolumeSeen { epoch: None, ..seen })?;
        let id = self.lookup(name)?;
        let (record, standbys) = (self.with_reported_owner(id), &self.volumes[&id].recent.standbys);
        let running = || standbys.known.iter().filter(|it| it.is_running(now));
        let is_named = |it: &&Standby| to.is_none_or(|to| to == it.name || to == it.report.host);
        let holder = standbys.holder(now, record.owner.as_ref());
        let chosen = running().filter(is_named).filter(|it| it.is_waiting(now)).min_by_key(|it| &it.name);
        // It no longer waits once it has begun, which may be before it has the volume.
        let begun = running().filter(is_named).find(|it| {
            to.is_some()
                && (it.report.state == StandbyState::Starting || holder.is_some_and(|h| h.name == it.name))
        });
        let is_new = now - self.started < GATEWAY_SILENCE;
        let target = match chosen.or(begun) {
            Some(target) => target,
            None if is_new => return Err(Rejection::MembersNotYetHeard),
            None => {
                let (to, waiting) = (to.map(|to| printable(to, MAX_NAME_BYTES)), standbys.waiting(now));
                return Err(Rejection::NoStandby { volume: name.into(), to, waiting });
            }
        };
        let progress = MoveProgress { to: target.name.clone(), state: target.report.state };
        if progress.state != StandbyState::Waiting {
            // The target may take long to attach, and the audit log must then still name the owner that made way.
            if self.planned_move(now, id).is_some_and(|it| it.to == target.report.process) {
                self.volumes[&id]
                    .recent
                    .standbys
                    .planned_move
                    .iter_mut()
                    .for_each(|it| it.requested_at = now);
            }
            return Ok(progress);
        }
        let epoch = self.last_owned_epoch(id).number;
        if seen.epoch.is_some_and(|seen| !(epoch..=record.epoch.number).contains(&seen)) {
            return Err(Rejection::EpochChanged);
        }
        // No database is stopped for an attachment that would be refused, or could not finish.
        self.check_confirmed(id)?;
        self.check_not_rolled_back(id)?;
        let (to, earlier) = (target.report.process, self.planned_move(now, id));
        match &record.owner {
            _ if earlier.is_some_and(|it| it.to != to) => return Err(Rejection::OtherMove),
            None => {}
            Some(_) if holder.is_none() && is_new => return Err(Rejection::MembersNotYetHeard),
            Some(owner) if holder.is_none() => return Err(Rejection::CannotGiveWay(owner.name.clone())),
            Some(_) if !self.is_observed(now, id) => return Err(Rejection::MoveWithoutMajority),
            Some(_) => {}
        }
        let from = record.owner.map(|it| it.name).or_else(|| earlier?.from.1.clone());
        self.volumes[&id].recent.standbys.planned_move =
            Some(PlannedMove { to, from: (epoch, from), requested_at: now });
        Ok(progress)
    }

    /// The name of the owner that has just made way for a planned move.
    pub fn moved_owner(&self, now: Time, id: VolumeId) -> Option<String> {
        self.planned_move(now, id)?.from.1.clone()
    }

    /// Those that wait, for each volume that has some.
    pub(super) fn waiting_standbys(&self, now: Time) -> BTreeMap<String, Vec<String>> {
        let all = self.volumes.values().map(|it| (&it.record.name, it.recent.standbys.waiting(now)));
        all.filter(|(_, names)| !names.is_empty()).map(|(volume, names)| (volume.clone(), names)).collect()
    }

    pub(super) fn standby_warnings(&self, now: Time) -> Vec<String> {
        let volumes = || self.volumes_by_name().map(|(id, it)| (id, &it.record, &it.recent.standbys));
        let missed =
            volumes().flat_map(|(_, record, standbys)| standbys.missed(now).map(move |it| (record, it)));
        let mut warnings = abridge(missed, |(record, it)| {
            let silence = roughly(now - it.heard_at);
            format!("The standby for {}, {}, has not reported for {silence}.", record.name, it.name)
        });
        let hindered = volumes().flat_map(|(_, record, standbys)| {
            let running = standbys.known.iter().filter(move |it| it.is_running(now));
            running.filter_map(move |it| Some((&record.name, &it.name, it.report.obstacle.as_ref()?)))
        });
        warnings.extend(abridge(hindered, |(volume, standby, obstacle)| {
            format!("The standby for {volume}, {standby}, will take nothing, because {obstacle}.")
        }));
        let idle = volumes().filter(|&(id, record, standbys)| {
            standbys.known.iter().any(|it| it.is_waiting(now))
                && self.planned_move(now, id).is_none()
                && !record.owner.as_ref().is_some_and(|owner| has_cgroup(&owner.name))
        });
        warnings.extend(abridge(idle, |(_, record, _)| match (&record.name, &record.owner) {
            (name, None) => format!("{name} has no owner, and its standbys wait for `parvol volume move {name}`."),
            (name, Some(Owner { name: owner, .. })) => {
                format!("No standby will take {name} over, since its owner, {owner}, is not a mount with a cgroup.")
            }
        }));
        warnings
    }
}
