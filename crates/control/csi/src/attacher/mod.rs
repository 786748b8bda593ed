//! Keeps each volume assigned to the node that its VolumeAttachment names, and lets that go only once the node is fenced.
//!
//! Every replica of the controller does this, with no leader. Each pass reads the volumes *before* the attachments, and
//! each request names the epoch that was read. So a replica that has been paused undoes nothing.

mod failover;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{VolumeIdentity, VolumeSummary};
use serde_json::{Value, json};
use tracing::{info, warn};

use crate::identity::DRIVER;
use crate::kubernetes::{Kubernetes, items, text};
use crate::locks::Locks;

const ATTACHMENTS: &str = "/apis/storage.k8s.io/v1/volumeattachments";
const FINALIZER: &str = "parvol.csi/fence";
/// The annotation that names the volume, since the PersistentVolume may be deleted first.
const VOLUME: &str = "parvol.csi/volume";
const PERIOD: Duration = Duration::from_secs(1);

pub struct Attacher {
    managers: Managers,
    kubernetes: Kubernetes,
    deletes_pods: bool,
    locks: Locks,
}

/// A VolumeAttachment.
#[derive(Clone)]
struct Attachment(Value);

/// What one pass has read.
struct Pass {
    volumes: Result<BTreeMap<String, VolumeSummary>, CallError>,
    attachments: Vec<Attachment>,
}

impl Attachment {
    fn path(&self) -> String {
        format!("{ATTACHMENTS}/{}", text(&self.0["metadata"]["name"]))
    }

    fn node(&self) -> &str {
        text(&self.0["spec"]["nodeName"])
    }

    fn volume(&self) -> &str {
        text(&self.0["metadata"]["annotations"][VOLUME])
    }

    fn persistent_volume(&self) -> String {
        format!("/api/v1/persistentvolumes/{}", text(&self.0["spec"]["source"]["persistentVolumeName"]))
    }

    fn finalizers(&self) -> &[Value] {
        items(&self.0["metadata"]["finalizers"])
    }

    fn is_deleted(&self) -> bool {
        !self.0["metadata"]["deletionTimestamp"].is_null()
    }

    fn is_settled(&self, volume: &VolumeSummary) -> bool {
        !self.is_deleted()
            && self.0["status"]["attached"] == true
            && volume.host.as_deref() == Some(self.node())
    }
}

pub fn identity(volume: &VolumeSummary) -> VolumeIdentity {
    VolumeIdentity { id: volume.id, epoch: volume.epoch.number }
}

/// Repeats a call that is too early, such as a fence that is under way, for up to about half a minute.
pub fn await_fence<T>(call: impl Fn() -> Result<T, CallError>) -> Result<(), CallError> {
    for _ in 0..30 {
        match call() {
            Err(CallError::TooEarly(_)) => thread::sleep(PERIOD / 10),
            answer => return answer.map(drop),
        }
    }
    call().map(drop)
}

impl Attacher {
    pub fn new(managers: Managers, kubernetes: Kubernetes, deletes_pods: bool) -> Arc<Self> {
        Arc::new(Self { managers, kubernetes, deletes_pods, locks: Locks::default() })
    }

    pub fn run(self: Arc<Self>) {
        loop {
            self.start_pass().unwrap_or_else(|error| warn!("cannot read the VolumeAttachments: {error:#}"));
            thread::sleep(PERIOD);
        }
    }

    /// Each attachment that needs work gets a thread, since a fence takes seconds.
    fn start_pass(self: &Arc<Self>) -> Result<()> {
        let volumes =
            self.managers.volumes().map(|all| all.into_iter().map(|it| (it.name.clone(), it)).collect());
        let all = self.kubernetes.get(ATTACHMENTS)?;
        let ours = items(&all["items"]).iter().filter(|it| it["spec"]["attacher"] == DRIVER);
        let pass = Arc::new(Pass { volumes, attachments: ours.cloned().map(Attachment).collect() });
        for attachment in &pass.attachments {
            let is_well = match &pass.volumes {
                Ok(all) => all
                    .get(attachment.volume())
                    .is_some_and(|it| attachment.is_settled(it) && !failover::is_unserved(it)),
                Err(_) => !attachment.is_deleted() && attachment.0["status"]["attached"] == true,
            };
            if !is_well && let Some(lock) = self.locks.try_take(&attachment.path()) {
                let (attacher, pass, mut attachment) = (self.clone(), pass.clone(), attachment.clone());
                thread::Builder::new().spawn(move || {
                    attacher
                        .advance(&mut attachment, &pass)
                        .unwrap_or_else(|error| attacher.report(&attachment, &error));
                    drop(lock);
                })?;
            }
        }
        Ok(())
    }

    fn advance(&self, attachment: &mut Attachment, pass: &Pass) -> Result<()> {
        if !attachment.finalizers().contains(&FINALIZER.into()) {
            if attachment.is_deleted() {
                return Ok(());
            }
            let name = &self.kubernetes.get(&attachment.persistent_volume())?["spec"]["csi"]["volumeHandle"];
            let finalizers = [attachment.finalizers(), &[FINALIZER.into()]].concat();
            let name = name.as_str().context("its PersistentVolume has gone")?;
            let patch = json!({ "metadata": { "finalizers": finalizers, "annotations": { VOLUME: name } } });
            attachment.0 = self.kubernetes.update(&attachment.path(), &attachment.0, patch)?;
        }
        let name = attachment.volume();
        match pass.volumes.as_ref().map_err(Clone::clone)?.get(name) {
            volume if attachment.is_deleted() => self.detach(attachment, volume),
            Some(volume) if attachment.is_settled(volume) => self.fail_over(attachment, volume),
            volume => {
                self.attach(attachment, volume.with_context(|| format!("parvol has no volume {name}"))?, pass)
            }
        }
    }

    fn attach(&self, attachment: &Attachment, volume: &VolumeSummary, pass: &Pass) -> Result<()> {
        let (name, node) = (&volume.name, attachment.node());
        let is_wanted =
            |host: &str| pass.attachments.iter().any(|it| (it.volume(), it.node()) == (name, host));
        // A late request, or old metadata, can leave an assignment that nothing else would end.
        if let Some(stale) = volume.host.as_deref().filter(|&host| host != node && !is_wanted(host)) {
            return Ok(await_fence(|| self.managers.unassign(name, identity(volume), stale, false))?);
        }
        self.managers.assign(name, identity(volume), node)?;
        info!("{name} is assigned to {node}");
        self.set_status(attachment, json!({ "attached": true, "attachError": null }))
    }

    fn detach(&self, attachment: &Attachment, volume: Option<&VolumeSummary>) -> Result<()> {
        if let Some(volume) = volume {
            await_fence(|| self.managers.unassign(&volume.name, identity(volume), attachment.node(), true))?;
            info!("{} is no longer assigned to {}", volume.name, attachment.node());
        }
        let others = Vec::from_iter(attachment.finalizers().iter().filter(|it| *it != FINALIZER));
        self.kubernetes
            .update(&attachment.path(), &attachment.0, json!({ "metadata": { "finalizers": others } }))
            .map(drop)
    }

    /// Kubernetes shows the error among the pod's events. One that only a race has caused would make it back off.
    fn report(&self, attachment: &Attachment, error: &anyhow::Error) {
        let (message, field) =
            (format!("{error:#}"), if attachment.is_deleted() { "detachError" } else { "attachError" });
        if attachment.0["status"][field]["message"] != message {
            warn!("{} on {}: {message}", attachment.volume(), attachment.node());
            let is_race = matches!(error.downcast_ref(), Some(CallError::Changed(_)));
            if !is_race && attachment.0["status"]["attached"] == attachment.is_deleted() {
                self.set_status(attachment, json!({ field: { "message": message } })).ok();
            }
        }
    }

    fn set_status(&self, attachment: &Attachment, status: Value) -> Result<()> {
        self.kubernetes
            .update(&format!("{}/status", attachment.path()), &attachment.0, json!({ "status": status }))
            .map(drop)
    }
}
