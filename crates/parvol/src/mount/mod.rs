//! `parvol mount`: a file system on top of a gateway. This process is off the data path. One of its threads looks after
//! the file system, and another keeps a gateway running in a child process.
//!
//! The gateway serves until the file system has let go of it, whoever asks it to stop: only a
//! repeated signal takes the disk from under a running database.

pub mod cgroups;
pub mod command;
mod control;
mod first_process;
pub mod gateway_process;
mod gateways;
mod launcher;
mod mounting;
mod release;
pub mod sentinel;
mod signals;
mod snapshot;
pub mod standby;

use std::path::Path;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use parvol_gateway::Lease;
use parvol_mount::{
    Cgroup, Device, Driver, Fence, FileSystemId, Freezer, Message, MountPoint, PrivateDirectory,
};
use tracing::warn;

use self::command::Command;
use self::gateways::Gateways;
use self::mounting::Mounting;
use self::sentinel::Sentinel;
use crate::cli::{self, Global, OnFence};
use crate::keys;
use crate::process::PidFile;

/// How long killed writers have to let go of the device, after a mount was cut off.
const EXIT_WAIT: Duration = Duration::from_secs(1);

/// What the options mean on a host that has been found fit for them.
struct Checked {
    driver: Driver,
    is_read_only: bool,
    /// With the command's.
    cgroups: Vec<Cgroup>,
    command: Option<Command>,
}

impl Checked {
    fn new(options: &cli::Mount) -> Result<Self> {
        let driver = options.driver.map_or_else(Driver::best, Driver::from);
        driver.check()?;
        let is_read_only =
            options.name.contains('@') || options.options.as_deref().is_some_and(parvol_mount::is_read_only);
        if options.on_fence == OnFence::Stop && !is_read_only {
            parvol_mount::check_privileges()?;
        }
        parvol_mount::become_io_flusher()?;
        options.new_file_system().into_iter().try_for_each(parvol_mount::format::Format::check)?;
        let mut cgroups = Result::<Vec<_>>::from_iter(options.cgroup.iter().map(|path| Cgroup::at(path)))?;
        cgroups.iter().try_for_each(Cgroup::check)?;
        let command = Command::prepare(&options.command, cgroups.first(), &options.mountpoint)?;
        cgroups.extend(command.as_ref().map(|command| command.cgroup.clone()));
        Ok(Self { driver, is_read_only, cgroups, command })
    }
}

pub fn run(global: &Global, options: &cli::Mount) -> Result<()> {
    if options.standby {
        return standby::run(global, options);
    }
    first_process::step_aside()?;
    options.assignment.iter().try_for_each(standby::Assignment::follow_parent)?;
    let keys =
        options.assignment.map_or_else(|| keys::read(&options.key.key_file), |it| it.receive_keys())?;
    let overlay = snapshot::prepare(options)?;
    let mut signals = signals::catch()?;
    let Checked { driver, is_read_only, cgroups, command } = Checked::new(options)?;
    let kills_writers = options.on_fence == OnFence::Stop;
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
    let lease = Lease::new()?;
    // A snapshot never changes.
    let freezer = Freezer::new(overlay.is_none().then(|| lease.clone()))?;
    let fence = &Fence::new(freezer.clone());
    let sentinel = Sentinel::start(driver, &connection, fence)?;
    let disconnector = driver.disconnector(&connection)?;
    let mut gateways = Gateways::new(global, options, driver, connection, overlay.as_ref(), fence, lease)?;
    gateways.set_keys(keys);
    let handle = gateways.handle();

    let (supervisor, messages) = mpsc::channel();
    // It gets `None` if the volume will never be ready.
    let (readiness, ready) = mpsc::channel();
    let give_up = readiness.clone();
    signals::forward(
        signals,
        supervisor.clone(),
        move || _ = give_up.send(None),
        handle.clone(),
        command.as_ref().map(Command::handle),
        options.assignment,
    )?;
    let mounting = Mounting {
        global,
        options,
        driver,
        is_read_only,
        point: &point,
        overlay: overlay.as_ref(),
        cgroups: &cgroups,
        command: command.as_ref(),
        fence,
        sentinel: &sentinel,
        gateways: &handle,
        supervisor: supervisor.clone(),
        messages,
    };

    let connected = Mutex::new(None);
    let connected = &|| connected.lock().expect("a panic ends the process");

    thread::scope(|scope| {
        let gateways = scope.spawn(move || {
            let (served, unreleased) = gateways.run(&|ready| _ = readiness.send(Some(ready)), &supervisor);
            fence.shut_down(kills_writers);
            // The other thread may be waiting for a tool, such as `umount`, that waits for the device.
            disconnector.zip(connected().as_ref()).into_iter().for_each(|(it, device)| it.disconnect(device));
            readiness.send(None).ok();
            supervisor.send(Message::Lost(anyhow!("the gateway has stopped"))).ok();
            (
                served.map_err(|error| if is_read_only { without_advice_to_force(error) } else { error }),
                unreleased,
            )
        });
        let mut have_users_stopped = true;
        let mounted = ready.recv().ok().flatten().map_or(Ok(()), |ready| {
            let device = &mut *export.connect(ready.size_bytes)?;
            *connected() = Some(device.node().clone());
            let mounted = mounting.run(device, ready, directory);
            have_users_stopped = mounted.is_ok() || freezer.has_cgroup() || await_unused(device);
            *connected() = None;
            mounted
        });
        freezer.close();
        handle.stop(have_users_stopped);
        let (served, unreleased) = gateways.join().expect("a panic ends the process");
        match unreleased {
            Some(volume) if have_users_stopped => volume.release(global),
            Some(_) => warn!(
                "the volume was not released, since its file system is still in use; stop that, and mount again with --resume"
            ),
            None => {}
        }
        // If the gateway failed, that is the reason for whatever else did.
        served.and(mounted).and_then(|()| command.iter().try_for_each(Command::outcome))
    })
}

fn await_unused(device: &dyn Device) -> bool {
    let deadline = Instant::now() + EXIT_WAIT;
    while !device.is_unused() && Instant::now() < deadline {
        thread::sleep(EXIT_WAIT / 50);
    }
    device.is_unused()
}

/// `parvol mount-evict`. A mount runs it when it loses its volume, and the mount's unit does after a kill.
pub fn evict(options: &cli::MountEvict) -> Result<()> {
    let target = match options.device.as_deref().zip(options.number) {
        Some((device, number)) => Some(FileSystemId::new(&options.mountpoint, device, number)?),
        None => FileSystemId::at(&options.mountpoint)?,
    };
    target.iter().for_each(|target| parvol_mount::evict(target, options.on_fence == OnFence::Stop));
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
