//! Deals with a mount that has died under its pods, as all do with their holder, or has lost its disk.
//!
//! It detaches the volume, which tells the controller to delete the pods. So no node needs any right in Kubernetes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use parvol_mount::{Cgroup, FileSystemId};
use tracing::warn;

use super::Node;
use super::publications::{Publication, unless_gone};
use crate::attacher::identity;
use crate::holder::Request;
use crate::locks::Locks;

const PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Watchdog {
    /// The targets whose pods have been killed.
    killed: BTreeSet<PathBuf>,
    detaches: Locks,
}

impl Node {
    pub(super) fn watch(&self) {
        let mut watchdog = Watchdog::default();
        loop {
            watchdog.look(self).unwrap_or_else(|error| warn!("cannot check the mounts: {error:#}"));
            thread::sleep(PERIOD);
        }
    }
}

impl Watchdog {
    fn look(&mut self, node: &Node) -> Result<()> {
        let (published, mounts) =
            (node.publications.all()?, node.holder.ask(&Request::List)?.unwrap_or_default());
        self.killed.retain(|target| published.iter().any(|it| it.target == *target));
        for publication in &published {
            let is_running = mounts.get(&publication.volume).is_some_and(|it| !it.has_ended);
            // A mount that has lost its disk unmounts its own directory, and then waits for the pods' to go.
            if !(is_running && FileSystemId::at(&publication.source)?.is_some()) {
                self.handle(node, publication)
                    .unwrap_or_else(|error| warn!("{}: {error:#}", publication.volume));
            }
        }
        Ok(())
    }

    fn handle(&mut self, node: &Node, publication: &Publication) -> Result<()> {
        let volume = publication.volume.clone();
        let Some(_lock) = node.locks.try_take(&volume) else { return Ok(()) };
        // It may have been unpublished since the first look.
        if !node.publications.of(&volume)?.contains(publication) {
            return Ok(());
        }
        if !self.killed.contains(&publication.target) && node.running_mount(&volume)?.is_none() {
            kill(publication)?;
            self.killed.insert(publication.target.clone());
        }
        // Waiting for a manager must not delay the killing of other pods.
        if let Some(lock) = self.detaches.try_take(&volume) {
            let managers = node.cluster.managers.clone();
            thread::Builder::new().spawn(move || {
                // It is refused for as long as the mount is heard, and once the volume is another node's.
                if let Some(owned) = managers.volume(&volume).ok().filter(|it| it.summary.owner.is_some()) {
                    managers.detach(&volume, identity(&owned.summary), false).ok();
                }
                drop(lock);
            })?;
        }
        Ok(())
    }
}

/// Does the work of the dead mount's guard and sentinel, which the runtime may have killed with it.
fn kill(publication: &Publication) -> Result<()> {
    warn!("the mount of {} has died; killing {}", publication.volume, publication.cgroup.display());
    unless_gone(fs::write(publication.cgroup.join("cgroup.kill"), "1"))?;
    FileSystemId::at(&publication.target)?.iter().for_each(|it| parvol_mount::evict(it, false));
    // A mount that died in an outage has left it frozen, and the kubelet could not restart or stop the pod.
    Ok(Cgroup::at(&publication.cgroup).iter().try_for_each(Cgroup::thaw_unless_held)?)
}
