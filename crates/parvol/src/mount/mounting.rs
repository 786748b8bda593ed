//! The life of a mount's file system, from a ready device until it has gone.

use std::path::Path;
use std::sync::mpsc::{Receiver, Sender};

use anyhow::{Context, Error, Result, ensure};
use parvol_gateway::kernel::Overlay;
use parvol_mount::{
    Cgroup, Device, DirtyLimit, Driver, Fence, Growth, Message, Mount, MountPoint, PrivateDirectory,
    Supervisor, Trimmer,
};
use serde_json::json;
use tracing::info;

use super::command::Command;
use super::control::Ready;
use super::sentinel::Sentinel;
use super::{cgroups, gateways, snapshot};
use crate::cli::{self, Global, OnFence};
use crate::{output, systemd};

pub struct Mounting<'a> {
    pub global: &'a Global,
    pub options: &'a cli::Mount,
    pub driver: Driver,
    pub is_read_only: bool,
    pub point: &'a MountPoint,
    pub overlay: Option<&'a Overlay>,
    /// With the command's.
    pub cgroups: &'a [Cgroup],
    pub command: Option<&'a Command>,
    pub fence: &'a Fence,
    pub sentinel: &'a Sentinel,
    pub gateways: &'a gateways::Handle,
    pub supervisor: Sender<Message>,
    pub messages: Receiver<Message>,
}

impl Mounting<'_> {
    /// Returns when the file system has gone, or has been cut off. `directory` is needed only until it is mounted.
    pub fn run(&self, device: &mut dyn Device, ready: Ready, directory: PrivateDirectory) -> Result<()> {
        let Self { options, point, overlay, fence, .. } = *self;
        let kind = file_system(options, device, ready)?;
        let limit = DirtyLimit::new(device, ready.reserve_bytes);
        // A database that did not wait for the mount may have started in the directory meanwhile.
        point.check()?;
        self.cgroups.iter().try_for_each(|cgroup| fence.freezer().add(cgroup.clone()))?;
        let of_snapshot = overlay.map(|_| snapshot::mount_options(options.options.as_deref()));
        let mount =
            Mount::new(device, &kind, point.path(), of_snapshot.as_deref().or(options.options.as_deref()))?;
        overlay.iter().try_for_each(|overlay| snapshot::end_replay(overlay, device))?;
        drop(directory);
        fence.set_target(Some(mount.id()));
        let supervised =
            self.supervise(&mount, device, kind, limit.as_ref()).inspect_err(|_| fence.freezer().kill());
        fence.set_target(None);
        supervised
    }

    fn supervise(
        &self,
        mount: &Mount,
        device: &mut dyn Device,
        kind: String,
        limit: Option<&DirtyLimit>,
    ) -> Result<()> {
        let Self { options, point, fence, .. } = *self;
        let (kills_writers, gateways) = (options.on_fence == OnFence::Stop, self.gateways.clone());
        self.sentinel.watch(mount.id(), device, kills_writers)?;

        cgroups::listen(device.path(), fence.freezer().clone(), move || gateways.note_cgroup())?;
        let trimmer =
            Trimmer::new(device.node(), &kind, options.options.as_deref()).filter(|_| !self.is_read_only);
        let may_grow = !options.no_grow && !self.is_read_only;
        let growth = Growth::begin(self.driver, device, point.path(), may_grow.then_some(kind));
        announce(self.global, options, device, point.path());
        self.command.iter().try_for_each(|command| command.start(self.supervisor.clone()))?;
        let on_loss = &|reason: &Error| {
            self.gateways.abort();
            systemd::stopping(reason);
        };
        Supervisor { mount, device, point, limit, growth, trimmer, fence, kills_writers, on_loss }
            .run(&self.messages)
    }
}

/// The type of the volume's file system, which is made first if that is allowed.
fn file_system(options: &cli::Mount, device: &mut dyn Device, ready: Ready) -> Result<String> {
    let name = &options.name;
    if let Some(kind) = parvol_mount::probe(device)? {
        return Ok(kind);
    }
    ensure!(!name.contains('@'), "{name} has no file system; look at it through `parvol attach`");
    let format = options.new_file_system();
    let format = format
        .with_context(|| format!("{name} has no file system; if it is new, add --format to make one"))?;
    // That no signature was found proves nothing: a raw database has none.
    ensure!(
        ready.is_blank,
        "{name} has no file system but is not blank, so it was not formatted; look at it through `parvol attach`"
    );
    info!("making {} on {name}", format.kind());
    format.make(device, ready.size_bytes)?;
    Ok(format.kind().into())
}

fn announce(global: &Global, options: &cli::Mount, device: &dyn Device, point: &Path) {
    let (name, device, point) = (&options.name, device.path().to_string_lossy(), point.to_string_lossy());
    let sentence = format!("{name} is mounted at {point} from {device}");
    output::announce(global.json, &json!({ "name": name, "mountpoint": point, "device": device }), &sentence);
}
