//! Detaching a volume.
//!
//! An owner that seems dead may only be cut off, so forgetting it is not enough. The manager takes the volume over
//! as a gateway would, which fences the owner (C6), and then releases it. `journal/api-for-scripts.md` has the options.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::error::Error;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Path, Query, State};
use parvol_api::lease::{LEASE_WAIT, may_be_leased, successor_name};
use parvol_api::{Attach, Attachment, Detach, Owner, Rejection, VolumeSeen, VolumeView};
use parvol_client::Volume;
use parvol_types::{Epoch, Time, VolumeId};
use tokio::runtime::Handle;
use utoipa_axum::routes;

use super::{Active, Answer, Routes, json, own_attachment};
use crate::cluster::{Change, Cluster, OwnerPresence};
use crate::server::Manager;
use crate::server::access::Caller;
use crate::server::active_manager::{Denial, lock};

/// Owns a volume while it is fenced. Anyone may replace it, so a detach that a failover has cut short can be repeated.
const OWNER: &str = "a manager that is detaching it";
const DEFAULT_WAIT_SECONDS: u16 = 60;
const POLL: Duration = Duration::from_millis(100);

/// The detaches that this manager has begun, each with the epoch that it is about.
#[derive(Default)]
pub struct Detaches(Mutex<BTreeMap<VolumeId, (Epoch, Stage)>>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Fencing,
    /// Every chunk is fenced, and a mount may still have its lease.
    OutlastingLease,
}

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(detach))
}

/// Fence a volume's owner, and leave the volume with none
///
/// Without `force`, the owner must be gone: for four seconds the manager has not heard it, and no node hears it. After a 425, repeat the call.
#[utoipa::path(post, path = "/v1/volumes/{name}/detach", tag = "volumes",
    params(Detach, VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn detach(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(request): Query<Detach>,
    Query(seen): Query<VolumeSeen>,
) -> Answer {
    let deadline = deadline(request);
    let active = active.current()?;
    // However long this waits, it is about the attachment that it found.
    let found = active
        .0
        .read(|cluster, _| caller.check_name(cluster, &name).and_then(|()| cluster.identify(&name)))?;
    let seen = VolumeSeen { id: seen.id.or(Some(found.id.0)), epoch: seen.epoch.or(Some(found.epoch)) };
    let job =
        Job { active: Active(active.0.clone(), None), manager, caller, name, seen, force: request.force };
    finish(&active, job, deadline).await
}

/// Gives the volume to the manager, in place of its owner if it has one. A [`Job`] then fences and releases it.
pub(super) fn begin(cluster: &Cluster, name: &str) -> Result<Vec<Change>, Rejection> {
    let volume = cluster.lookup(name)?;
    let is_leased = cluster
        .owner(volume)
        .is_some_and(|(_, owner)| may_be_leased(&owner, cluster.has_owner_served(volume)));
    let successor = Owner { name: successor_name(OWNER, is_leased), token: rand::random(), process: None };
    cluster.attach(name, &Attach { owner: successor, force: true })
}

/// Whether that has been done.
pub(super) fn has_begun(owner: &str) -> bool {
    owner.starts_with(OWNER)
}

pub(super) fn deadline(request: Detach) -> Instant {
    Instant::now() + Duration::from_secs(request.wait.unwrap_or(DEFAULT_WAIT_SECONDS).into())
}

/// Answers with the volume once it has no owner.
pub(super) async fn finish(active: &Active, job: Job, deadline: Instant) -> Answer {
    loop {
        let job = job.clone();
        match active.block(move |_| job.advance()).await {
            Err(Denial::Rejected(
                Rejection::OwnerWatched
                | Rejection::OwnerHidden(_)
                | Rejection::StillFencing(_)
                | Rejection::LeaseRuns
                | Rejection::Unconfirmed,
            )) if Instant::now() < deadline => tokio::time::sleep(POLL).await,
            outcome => return json(outcome?),
        }
    }
}

#[derive(Clone)]
pub(super) struct Job {
    pub active: Active,
    pub manager: Arc<Manager>,
    pub caller: Caller,
    pub name: String,
    pub seen: VolumeSeen,
    pub force: bool,
}

impl Job {
    /// Takes the next step, and gives the volume once it has no owner. Blocks.
    fn advance(&self) -> Result<VolumeView, Denial> {
        let has_new_epoch = Cell::new(false);
        self.active.0.decide(
            |cluster, now| self.take_over(cluster, now).inspect(|it| has_new_epoch.set(!it.is_empty())),
            |cluster, now| {
                let volume = cluster.lookup(&self.name)?;
                if has_new_epoch.get() {
                    self.start_fencing(cluster.attachment(now, volume)?);
                }
                match cluster.owner(volume) {
                    Some((epoch, _)) if self.stage(volume, epoch) == Some(Stage::OutlastingLease) => {
                        Err(Rejection::LeaseRuns)
                    }
                    Some(_) => Err(Rejection::StillFencing(self.name.clone())),
                    None => cluster.volume_view(now, &self.name),
                }
            },
        )
    }

    fn stage(&self, volume: VolumeId, epoch: Epoch) -> Option<Stage> {
        lock(&self.active.0.detaches.0).get(&volume).filter(|(of, _)| *of == epoch).map(|&(_, stage)| stage)
    }

    fn take_over(&self, cluster: &Cluster, now: Time) -> Result<Vec<Change>, Rejection> {
        let (name, volume) = (&self.name, cluster.lookup(&self.name)?);
        self.caller.check_name(cluster, name)?;
        cluster.check_same_volume(name, VolumeSeen { epoch: None, ..self.seen })?;
        cluster.check_confirmed(volume)?;
        let Some((epoch, owner)) = cluster.owner(volume) else { return Ok(Vec::new()) };
        let is_repeat = has_begun(&owner);
        if self.stage(volume, epoch).is_some() {
            return Ok(Vec::new());
        } else if !is_repeat {
            cluster.check_same_volume(name, self.seen)?;
        }
        if !is_repeat && !self.force {
            let (volume, presence, owner) =
                (name.clone(), cluster.owner_presence(now, volume), owner.clone());
            match presence {
                OwnerPresence::Reporting => return Err(Rejection::OwnerRuns { volume, owner }),
                OwnerPresence::HeardBy(node) => {
                    return Err(Rejection::OwnerReachesNodes { volume, owner, node });
                }
                OwnerPresence::Unwatched => return Err(Rejection::OwnerWatched),
                OwnerPresence::HiddenBy(node) => return Err(Rejection::OwnerHidden(node)),
                OwnerPresence::None | OwnerPresence::Gone(_) => {}
            }
        }
        let changes = begin(cluster, name)?;
        let event = self.caller.did("detach", name, &format!("from {owner}"));
        Ok(if is_repeat { changes } else { cluster.audited(changes, event) })
    }

    fn start_fencing(&self, attachment: Attachment) {
        let (volume, epoch) = (attachment.layout.volume, attachment.epoch);
        let (job, runtime) = (self.clone(), Handle::current());
        lock(&self.active.0.detaches.0).insert(volume, (epoch, Stage::Fencing));
        let fence = move || job.end(volume, epoch, job.fence(attachment, &runtime));
        if let Err(error) = thread::Builder::new().name("detach".into()).spawn(fence) {
            self.end(volume, epoch, Err(error.into()));
        }
    }

    /// After a failure, the next request begins again in a new epoch.
    fn end(&self, volume: VolumeId, epoch: Epoch, outcome: Result<(), Box<dyn Error>>) {
        if let Err(error) = outcome {
            tracing::warn!("{} was not detached: {error}", self.name);
        }
        lock(&self.active.0.detaches.0).retain(|&id, &mut (of, _)| (id, of) != (volume, epoch));
    }

    /// Returns once the volume is released, or is no longer this manager's to release.
    fn fence(&self, attachment: Attachment, runtime: &Handle) -> Result<(), Box<dyn Error>> {
        let (id, epoch) = (attachment.layout.volume, attachment.epoch);
        let is_leased = attachment.owner.as_deref().is_some_and(|owner| may_be_leased(owner, false));
        let mut fenced_at = None;
        let is_fenced = |volume: &mut Volume| {
            let begin_wait = || {
                let mut detaches = lock(&self.active.0.detaches.0);
                detaches
                    .get_mut(&id)
                    .filter(|it| it.0 == epoch)
                    .into_iter()
                    .for_each(|it| it.1 = Stage::OutlastingLease);
                Instant::now()
            };
            volume.state() == parvol_client::State::Ready
                && (!is_leased || fenced_at.get_or_insert_with(begin_wait).elapsed() >= LEASE_WAIT)
        };
        if own_attachment::run(&self.active, &self.manager, attachment, runtime, is_fenced)? {
            self.active.0.decide(|cluster, _| Ok(cluster.release(id, epoch)), |_, _| Ok(()))?;
        }
        Ok(())
    }
}
