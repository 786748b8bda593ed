//! `parvol mount`: a gateway on one thread, and a file system on top of it that this one looks after.
//!
//! The gateway serves until the file system has let go of it, whoever asks it to stop: only a
//! repeated signal takes the disk from under a running database.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parvol_gateway::Event;
use parvol_mount::{Device, DirtyLimit, Driver, Guard, Mount};
use serde_json::json;
use signal_hook::consts::SIGHUP;
use tracing::{error, info, warn};

use crate::cli::{self, Global};
use crate::output::report;
use crate::process;
use crate::roles::gateway;

/// How often the mount is looked at.
const WATCH: Duration = Duration::from_millis(200);
/// Signals closer together than this are one request: some supervisors send each of theirs twice.
const ECHO: Duration = Duration::from_secs(1);
/// How long stopping may take before the operator is told how to end the wait.
const LONG: Duration = Duration::from_secs(10);

enum News {
    Gateway(Event),
    GatewayEnded,
    Stop,
    /// The gateway has been told to stop, whatever uses it.
    CutOff,
}

pub fn run(global: &Global, options: &cli::Mount) -> Result<()> {
    // A takeover cannot be undone, so everything that can be checked is checked before it.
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
    let (tell, news) = mpsc::channel();
    let (stop_gateway, stops) = mpsc::channel();
    hear_signals(tell.clone(), stop_gateway.clone())?;

    thread::scope(|scope| {
        let attach = options.attach(&socket);
        let gateway = scope.spawn(move || {
            let pass_on = |event| _ = tell.send(News::Gateway(event));
            let served = gateway::serve(global, &attach, stops.into_iter(), &pass_on);
            tell.send(News::GatewayEnded).ok();
            served
        });
        let mounted = match news.recv() {
            Ok(News::Gateway(Event::Ready { reserve_bytes, .. })) => {
                driver.connect(&socket).and_then(|mut device| {
                    let kind = file_system(options, &mut *device, &socket)?;
                    // The other half is for the journal, and for whatever frees space.
                    let limit = DirtyLimit::new(&*device, reserve_bytes / 2);
                    let mount = Mount::new(&*device, &kind, &point.path, options.options.as_deref())?;
                    drop(cleaner);
                    announce(global, options, &*device, &point.path);
                    watch(&mount, &mut *device, limit.as_ref(), &point, &news)
                })
            }
            _ => Ok(()),
        };
        stop_gateway.send(()).ok();
        // If the gateway failed, that is the reason for whatever else did.
        gateway.join().expect("a panic ends the process").and(mounted)
    })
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
    let mounted = json!({ "name": name, "mountpoint": point, "device": device });
    report(global.json, &mounted, |_| format!("{name} is mounted at {point} from {device}")).ok();
}

/// Returns when the file system has gone. It is unmounted on a signal, and when it has lost its disk.
fn watch(
    mount: &Mount,
    device: &mut dyn Device,
    limit: Option<&DirtyLimit>,
    place: &MountPoint,
    news: &Receiver<News>,
) -> Result<()> {
    let point = place.path.display();
    let (mut stopping, mut loss, mut busy_since, mut advised) = (false, None, None, false);
    loop {
        let trouble = match news.recv_timeout(WATCH) {
            Ok(News::Gateway(Event::Lost(reason))) => Some(anyhow!(reason)),
            Ok(News::GatewayEnded) => Some(anyhow!("the gateway has stopped")),
            Ok(News::CutOff) => return Err(cut_off(&point)),
            Ok(News::Stop) if loss.is_some() => break,
            Ok(News::Stop) => {
                stopping = true;
                None
            }
            _ => device.check().err(),
        };
        if let Some(trouble) = trouble.filter(|_| loss.is_none()) {
            error!("{trouble}; nothing more can be written to {point}");
            loss = Some(trouble);
        }
        if !stopping && loss.is_none() && mount.is_mounted() {
            limit.inspect(|limit| limit.renew());
            continue;
        }
        if mount.unmount().is_ok() {
            if !device.is_unused() && !mount.has_users() {
                place.remove();
            }
            if device.is_unused() {
                // An unmount succeeds even if its writes fail.
                loss = loss.or_else(|| parvol_mount::flush(device).err());
                ensure!(!news.try_iter().any(|news| matches!(news, News::CutOff)), cut_off(&point));
                break;
            }
        }
        // The advice comes only when another signal would count.
        if !advised && busy_since.get_or_insert_with(Instant::now).elapsed() >= ECHO {
            advised = true;
            warn!(
                "{point} is busy and will be unmounted once it is free: stop what uses it (`fuser -vm` on it \
                 lists that; a container may hold it too), or send another signal to cut it off as a crash would"
            );
        }
    }
    loss.map_or(Ok(()), Err).with_context(|| format!("{point} was lost, and kept only what had been synced"))
}

fn cut_off(point: &impl std::fmt::Display) -> anyhow::Error {
    anyhow!("{point} was cut off, and kept only what had been synced; the next mount replays its journal")
}

/// A repeated signal goes straight to the gateway, because the other thread may be waiting for a
/// chunk that has no majority.
fn hear_signals(tell: Sender<News>, stop_gateway: Sender<()>) -> Result<()> {
    // A database must not lose its disk because a terminal was closed.
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let mut signals = process::stop_signals(false)?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut first = None;
        for _ in signals.forever() {
            if first.is_none() {
                thread::spawn(|| {
                    thread::sleep(LONG);
                    warn!("still stopping; another signal cuts the file system off as a crash would");
                });
            }
            if first.get_or_insert_with(Instant::now).elapsed() < ECHO {
                tell.send(News::Stop).ok();
            } else {
                tell.send(News::CutOff).ok();
                // Twice, so that it does not wait for requests in progress.
                stop_gateway.send(()).and(stop_gateway.send(())).ok();
            }
        }
    })?;
    Ok(())
}

/// A directory with nothing mounted on it. If it had to be made, it is removed again.
struct MountPoint {
    path: PathBuf,
    made: bool,
}

impl MountPoint {
    fn prepare(given: &Path) -> Result<Self> {
        let (shown, made) = (given.display(), fs::create_dir(given).is_ok());
        let Some(path) = given.canonicalize().ok().filter(|path| path.is_dir()) else {
            bail!("{shown} is not a directory and could not be made one; choose another mount point")
        };
        ensure!(
            fs::metadata(&path)?.dev() == fs::metadata(path.join(".."))?.dev(),
            "something is mounted at {shown} already; run `umount {shown}` first"
        );
        Ok(Self { path, made })
    }

    /// That also unmounts the copies of the mount that new mount namespaces took with them, used or not.
    fn remove(&self) {
        if self.made {
            fs::remove_dir(&self.path).ok();
        }
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        self.remove();
    }
}
