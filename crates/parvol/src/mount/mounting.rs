//! The life of a mount's file system, from a ready device until it has gone.

use std::path::Path;
use std::sync::mpsc::{Receiver, Sender};

use anyhow::{Context, Error, Result, ensure};
use parvol_gateway::kernel::Overlay;
use parvol_mount::{
    Cgroup, Device, DirtyLimit, Driver, Fence, Growth, Message, Mount, MountPoint, Placement,
    PrivateDirectory, Supervisor, Trimmer,
};
use serde_json::json;
use tracing::info;

use super::command::Command;
use super::control::Ready;
use super::sentinel::Sentinel;
use super::standby::Notice;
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
        self.cgroups.iter().for_each(|cgroup| self.placement(device).mark(cgroup));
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
        self.start_command(self.placement(device))?;
        let on_loss = &|reason: &Error| {
            // It may be too new to be in its cgroup.
            self.command.iter().for_each(|command| command.handle().kill());
            options.assignment.iter().for_each(|standby| standby.tell(&Notice::Lost));
            self.gateways.abort();
            systemd::stopping(reason);
        };
        Supervisor { mount, device, point, limit, growth, trimmer, fence, kills_writers, on_loss }
            .run(&self.messages)
    }

    fn placement(&self, device: &dyn Device) -> Placement {
        Placement { device: device.path().into(), point: self.point.path().into() }
    }

    /// A standby starts its own, once it has heard from all its mounts.
    fn start_command(&self, placement: Placement) -> Result<()> {
        if let Some(standby) = self.options.assignment {
            standby.tell(&Notice::Mounted { device: placement.device.into(), point: placement.point.into() });
        } else if let Some(command) = self.command {
            let supervisor = self.supervisor.clone();
            command.start(&[placement], move || _ = supervisor.send(Message::CommandEnded))?;
        }
        Ok(())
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
