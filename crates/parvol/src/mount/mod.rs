//! `parvol mount`: a file system on top of a gateway. This process is off the data path. One of its threads looks after
//! the file system, and another keeps a gateway running in a child process.
//!
//! The gateway serves until the file system has let go of it, whoever asks it to stop: only a
//! repeated signal takes the disk from under a running database.

mod control;
pub mod gateway_process;
mod gateways;
mod launcher;
pub mod sentinel;
mod signals;
mod snapshot;

use std::io::stdin;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Error, Result, anyhow, ensure};
use parvol_gateway::Lease;
use parvol_mount::{
    Device, DirtyLimit, Driver, Fence, FileSystemId, Growth, Message, Mount, MountPoint, PrivateDirectory,
    SharedGate, Supervisor,
};
use serde_json::json;
use tracing::info;

use self::control::Ready;
use self::gateways::Gateways;
use self::sentinel::Sentinel;
use crate::cli::{self, Global, OnFence};
use crate::process::PidFile;
use crate::{output, systemd};

pub fn run(global: &Global, options: &cli::Mount) -> Result<()> {
    let overlay = snapshot::prepare(options)?;
    let driver = options.driver.map_or_else(Driver::best, Driver::from);
    driver.check()?;
    let is_read_only =
        overlay.is_some() || options.options.as_deref().is_some_and(parvol_mount::is_read_only);
    let kills_writers = options.on_fence == OnFence::Stop;
    if kills_writers && !is_read_only {
        parvol_mount::check_privileges()?;
    }
    parvol_mount::become_io_flusher()?;
    let mut signals = signals::catch()?;
    if options.format {
        parvol_mount::check_formatter()?;
    }
    let point = MountPoint::prepare(&options.mountpoint)?;
    let directory = PrivateDirectory::new()?;
    if options.force {
        check_takeover(options, driver, &point, directory.path())?;
    }
    if signals::take_stop(&mut signals) {
        return Ok(());
    }
    let _pid_file = options.pid_file.as_deref().map(PidFile::claim).transpose()?;
    let (connection, export) = driver.open(&directory.path().join("volume"))?;
    let fence = &Fence::new(SharedGate::new()?);
    let lease = Lease::new()?;
    // A snapshot never changes.
    let sentinel = Sentinel::start(&connection, overlay.is_none().then_some(&lease), fence)?;
    let gateways = Gateways::new(global, options, driver, connection, overlay.as_ref(), fence, lease)?;
    let handle = gateways.handle();

    let (supervisor, messages) = mpsc::channel();
    // It gets `None` if the volume will never be ready.
    let (readiness, ready) = mpsc::channel();
    let give_up = readiness.clone();
    signals::forward(signals, supervisor.clone(), move || _ = give_up.send(None), handle.clone())?;
    let on_loss = &|reason: &Error| {
        handle.abort();
        systemd::stopping(reason);
    };

    thread::scope(|scope| {
        let gateways = scope.spawn(move || {
            let served = gateways.run(&|ready| _ = readiness.send(Some(ready)), &supervisor);
            fence.shut_down(kills_writers);
            readiness.send(None).ok();
            supervisor.send(Message::Lost(anyhow!("the gateway has stopped"))).ok();
            served.map_err(|error| if is_read_only { without_advice_to_force(error) } else { error })
        });
        let mounted = ready.recv().ok().flatten().map_or(Ok(()), |ready| {
            let Ready { size_bytes, reserve_bytes, is_blank } = ready;
            let device = &mut *export.connect(size_bytes)?;
            let kind = file_system(options, device, is_blank)?;
            let limit = DirtyLimit::new(device, reserve_bytes);
            // A database that did not wait for the mount may have started in the directory meanwhile.
            point.check()?;
            let of_snapshot = overlay.as_ref().map(|_| snapshot::mount_options(options.options.as_deref()));
            let mount = &Mount::new(
                device,
                &kind,
                point.path(),
                of_snapshot.as_deref().or(options.options.as_deref()),
            )?;
            overlay.iter().try_for_each(|overlay| snapshot::end_replay(overlay, device))?;
            drop(directory);
            let may_grow = !options.no_grow && !is_read_only;
            fence.set_target(Some(mount.id()));
            sentinel.watch(mount.id(), device, kills_writers)?;
            let growth = Growth::begin(driver, device, point.path(), may_grow.then_some(kind));
            announce(global, options, device, point.path());
            let (point, limit) = (&point, limit.as_ref());
            let supervised =
                Supervisor { mount, device, point, limit, growth, fence, kills_writers, on_loss }
                    .run(&messages);
            fence.set_target(None);
            supervised
        });
        handle.stop();
        // If the gateway failed, that is the reason for whatever else did.
        gateways.join().expect("a panic ends the process").and(mounted)
    })
}

/// `parvol mount-evict`. A mount runs it when it loses its volume, and the mount's unit does after a kill.
pub fn evict(options: &cli::MountEvict) -> Result<()> {
    let target = match options.device.as_deref().zip(options.number) {
        Some((device, number)) => Some(FileSystemId::new(&options.mountpoint, device, number)?),
        None => FileSystemId::at(&options.mountpoint)?,
    };
    // Only a mount or its sentinel names the device.
    let input = options.device.is_some().then(stdin);
    let gate = input.as_ref().map(AsFd::as_fd);
    target.iter().for_each(|target| parvol_mount::evict(target, gate, options.on_fence == OnFence::Stop));
    Ok(())
}

/// A takeover stops the owner's database and cannot be undone, so it is not begun if the mount is known to fail.
fn check_takeover(options: &cli::Mount, driver: Driver, point: &MountPoint, private: &Path) -> Result<()> {
    let (name, list) = (&options.name, options.options.as_deref());
    ensure!(
        !list.is_some_and(parvol_mount::is_read_only),
        "a read-only mount owns {name} like any other, so taking it over would stop its present owner; stop that \
         owner, or run `parvol volume detach {name}` if it is dead, and mount without --force"
    );
    parvol_mount::try_mount(driver, point, list, private).with_context(|| {
        let with = list.map(|list| format!(" with the options {list}")).unwrap_or_default();
        format!("{name} was not taken over, because a trial mount failed on a scratch disk{with}")
    })
}

/// The manager suggests `--force` for an owned volume. Whoever only wants to read does not mean to stop the owner.
fn without_advice_to_force(error: Error) -> Error {
    match error.to_string().rsplit_once("; ") {
        Some((fact, advice)) if advice.contains("--force") => {
            anyhow!(
                "{fact}; even a read-only mount must be the volume's only owner, so read the files there, or mount a snapshot"
            )
        }
        _ => error,
    }
}

/// The type of the volume's file system, which is made first if that is allowed.
fn file_system(options: &cli::Mount, device: &mut dyn Device, is_blank: bool) -> Result<String> {
    let name = &options.name;
    if let Some(kind) = parvol_mount::probe(device)? {
        return Ok(kind);
    }
    ensure!(!name.contains('@'), "{name} has no file system; look at it through `parvol attach`");
    ensure!(options.format, "{name} has no file system; if it is new, add --format to make one");
    // That no signature was found proves nothing: a raw database has none.
    ensure!(
        is_blank,
        "{name} has no file system but is not blank, so it was not formatted; look at it through `parvol \
         attach`, or if its first format was interrupted, use a new volume"
    );
    info!("making ext4 on {name}");
    parvol_mount::format(device)?;
    Ok("ext4".into())
}

fn announce(global: &Global, options: &cli::Mount, device: &dyn Device, point: &Path) {
    let (name, device, point) = (&options.name, device.path().to_string_lossy(), point.to_string_lossy());
    let sentence = format!("{name} is mounted at {point} from {device}");
    output::announce(global.json, &json!({ "name": name, "mountpoint": point, "device": device }), &sentence);
}
