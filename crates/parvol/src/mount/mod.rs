//! `parvol mount`: a gateway on one thread, and a file system on top of it that this one looks after.
//!
//! The gateway serves until the file system has let go of it, whoever asks it to stop: only a
//! repeated signal takes the disk from under a running database.

mod signals;

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Error, Result, anyhow, ensure};
use parvol_gateway::Event;
use parvol_mount::{Device, DirtyLimit, Driver, Guard, Message, Mount, MountPoint, Supervisor};
use serde_json::json;
use tracing::info;

use crate::cli::{self, Global, OnFence};
use crate::output::report;
use crate::roles::gateway;
use crate::systemd;

pub fn run(global: &Global, options: &cli::Mount) -> Result<()> {
    let driver = options.driver.map_or_else(Driver::best, Driver::from);
    driver.check()?;
    if options.format {
        parvol_mount::check_formatter()?;
    }
    let point = MountPoint::prepare(&options.mountpoint)?;
    let private = Permissions::from_mode(0o700);
    let directory = tempfile::Builder::new().prefix("parvol-").permissions(private).tempdir_in("/run")?;
    let socket = directory.path().join("nbd");
    let cleaner = Guard::removing(directory.path())?;
    // Memory is freed by writing through this process, which must therefore not wait for that.
    rustix::process::configure_io_flusher_behavior(true).ok();
    if options.force {
        check_takeover(options, driver, &point, directory.path())?;
    }

    let (supervisor, messages) = mpsc::channel();
    let (ready, reserve_bytes) = mpsc::channel();
    let (stop_gateway, stops) = mpsc::channel();
    let stop = stop_gateway.clone();
    // Twice, so that it does not wait for requests in progress.
    let abort_gateway = move || _ = stop.send(()).and(stop.send(()));
    let give_up = ready.clone();
    signals::forward(supervisor.clone(), move || _ = give_up.send(None), abort_gateway.clone())?;
    let on_loss = &|reason: &Error| {
        abort_gateway();
        systemd::stopping(reason);
    };

    thread::scope(|scope| {
        let gateway = scope.spawn(|| serve(global, options, &socket, stops, ready, supervisor));
        let mounted = reserve_bytes.recv().ok().flatten().map_or(Ok(()), |reserve_bytes| {
            let device = &mut *driver.connect(&socket)?;
            let kind = file_system(options, device, &socket)?;
            // The other half is for the journal, and for whatever frees space.
            let limit = DirtyLimit::new(device, reserve_bytes / 2);
            // A database that did not wait for the mount may have started in the directory meanwhile.
            point.check()?;
            let mount = &Mount::new(device, &kind, point.path(), options.options.as_deref())?;
            drop(cleaner);
            announce(global, options, device, point.path());
            let kills_writers = options.on_fence == OnFence::Stop;
            Supervisor { mount, device, point: &point, limit: limit.as_ref(), kills_writers, on_loss }
                .run(&messages)
        });
        stop_gateway.send(()).ok();
        // If the gateway failed, that is the reason for whatever else did.
        gateway.join().expect("a panic ends the process").and(mounted)
    })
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

/// Runs the gateway. `ready` gets the smallest reserve of the volume's nodes once the socket accepts, and `None` at the end.
fn serve(
    global: &Global,
    options: &cli::Mount,
    socket: &Path,
    stops: Receiver<()>,
    ready: Sender<Option<u64>>,
    supervisor: Sender<Message>,
) -> Result<()> {
    let served = gateway::serve(global, &options.attach(socket), stops.into_iter(), &|event| match event {
        Event::Ready { reserve_bytes, .. } => _ = ready.send(Some(reserve_bytes)),
        Event::Lost(reason) => _ = supervisor.send(Message::Lost(reason.into())),
        Event::LastClientLeft => _ = supervisor.send(Message::Disconnected),
    });
    ready.send(None).ok();
    supervisor.send(Message::Lost(anyhow!("the gateway has stopped"))).ok();
    let is_read_only = options.options.as_deref().is_some_and(parvol_mount::is_read_only);
    served.map_err(|error| if is_read_only { without_advice_to_force(error) } else { error })
}

/// The manager suggests `--force` for an owned volume. Whoever only wants to read does not mean to stop the owner.
fn without_advice_to_force(error: Error) -> Error {
    match error.to_string().rsplit_once("; ") {
        Some((fact, advice)) if advice.contains("--force") => {
            anyhow!("{fact}; even a read-only mount must be the volume's only owner, so read the files there")
        }
        _ => error,
    }
}

/// The type of the volume's file system, which is made first if that is allowed.
fn file_system(options: &cli::Mount, device: &mut dyn Device, socket: &Path) -> Result<String> {
    let name = &options.name;
    if let Some(kind) = parvol_mount::probe(device)? {
        return Ok(kind);
    }
    ensure!(options.format, "{name} has no file system; if it is new, add --format to make one");
    ensure!(
        parvol_mount::is_blank(socket)?,
        "{name} has no file system but is not blank, so it was not formatted; look at it through `parvol \
         attach`, or use a new volume"
    );
    info!("making ext4 on {name}");
    parvol_mount::format(device)?;
    Ok("ext4".into())
}

fn announce(global: &Global, options: &cli::Mount, device: &dyn Device, point: &Path) {
    let (name, device, point) = (&options.name, device.path().to_string_lossy(), point.to_string_lossy());
    let sentence = format!("{name} is mounted at {point} from {device}");
    systemd::ready(&sentence);
    report(global.json, &json!({ "name": name, "mountpoint": point, "device": device }), |_| sentence).ok();
}
