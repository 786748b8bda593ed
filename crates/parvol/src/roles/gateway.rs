//! `parvol attach`: a gateway with the NBD front end.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use parvol_api::remote::Managers;
use parvol_gateway::{Config, Event, Gateway};
use parvol_io::mailbox;
use parvol_manager::metrics::Page;
use parvol_nbd::{ClusterCopy, Endpoint, Server, Writers};
use rustix::fs::{Access, access};
use serde_json::json;
use tracing::{error, info};

use super::last_attachment::LastAttachment;
use super::metrics;
use crate::admin::Admin;
use crate::cli::{Attach, Global};
use crate::process::{self, PidFile};
use crate::{address, output, systemd};

pub fn run(global: &Global, options: &Attach) -> Result<()> {
    let (name, mut signals) = (&options.name, process::stop_signals(global.supervised)?);
    if let Some(listen) = options.listen.filter(|&listen| address::is_missing(listen)) {
        global.check_exposure(listen, Admin::connect(global)?.managers.credential())?;
        if !address::wait_for(listen, || signals.pending().next().is_none()) {
            return Ok(());
        }
    }
    let stops = std::iter::from_fn(move || signals.forever().next().map(drop));
    serve(global, options, stops, &|event| match event {
        Event::Ready { uri, .. } => {
            let sentence = format!("{name} is ready at {uri}");
            output::announce(global.json, &json!({ "name": name, "uri": uri }), &sentence);
            if options.listen.is_some() && !options.read_only && !options.shared {
                info!(
                    "with that URI a client outlives only one broken connection; for more, give each of its starts a new name after \"{name}/\""
                );
            }
        }
        Event::Lost(reason) => error!("{reason}"),
        Event::Unlocked(_)
        | Event::Attached(_)
        | Event::Grown(_)
        | Event::Reserve(_)
        | Event::Checking
        | Event::LastClientLeft => {}
    })
}

/// Serves until the first of `stops` and the requests then in progress, or until the second.
fn serve(
    global: &Global,
    options: &Attach,
    stops: impl Iterator<Item = ()> + Send + 'static,
    tell: &dyn Fn(Event),
) -> Result<()> {
    anyhow::ensure!(
        parvol_api::split_snapshot_name(&options.name).is_none() || !(options.force || options.resume),
        "{} is a snapshot, which has no owner; leave out --force and --resume",
        options.name
    );
    let admin = Admin::connect(global)?;
    let (keys, Admin { managers, never_restored, .. }) = (admin.keys(&options.key.key_file)?, admin);
    options.listen.map(|address| global.check_exposure(address, managers.credential())).transpose()?;
    let _pid_file = options.pid_file.as_deref().map(PidFile::claim).transpose()?;
    let last = LastAttachment::of(&options.name).filter(|_| options.resume);
    let config = Config {
        name: options.name.clone(),
        keys,
        owner: owner_name(),
        process: parvol_gateway::this_process(),
        force: options.force,
        host_is_off: options.host_is_off,
        resume: options.resume,
        resumes_only: last.as_ref().map_or(Ok(None), LastAttachment::read)?,
        earlier_processes: last.as_ref().map(LastAttachment::note_start).unwrap_or_default(),
        is_read_only: options.read_only,
        io_timeout: options.io_timeout,
        never_restored,
        ..Config::default()
    };
    let is_writable = !options.read_only && parvol_api::split_snapshot_name(&options.name).is_none();
    let is_stopped = Arc::new(AtomicBool::new(false));
    let noted = is_stopped.clone();
    let stops = stops.inspect(move |()| noted.store(true, Ordering::Relaxed));
    let gateway = prepare(global, managers.clone(), config, options.metrics, stops)?;
    let endpoint = match (&options.socket, options.listen) {
        (Some(path), _) => Endpoint::Unix(path.clone()),
        (None, Some(address)) => {
            Endpoint::Tcp { address, tls: managers.credential().is_some() && !global.insecure }
        }
        (None, None) => unreachable!("the command line demands one"),
    };
    let writers = if options.shared { Writers::All } else { Writers::Newest };
    let handle = gateway.handle();
    let state = state_directory(&endpoint);
    if let Some(directory) = state.as_ref().filter(|_| is_writable) {
        fs::create_dir_all(directory).and_then(|()| Ok(access(directory, Access::WRITE_OK)?)).with_context(
            || {
                format!(
                    "cannot keep the file of NBD clients in {}; name another in STATE_DIRECTORY",
                    directory.display()
                )
            },
        )?;
    }
    let copy = ClusterCopy::default();
    let server = Server::new(&options.name, endpoint, writers).with_state_directory(state);
    let server = server.with_cluster_copy(copy.clone()).forgetting_clients(options.forget_clients);
    gateway.serve(server, &|event| {
        match &event {
            Event::Attached(attachment) => {
                last.iter().for_each(|last| last.write(*attachment));
                if is_writable && options.listen.is_some() {
                    copy.load(&managers, *attachment, || is_stopped.load(Ordering::Relaxed));
                }
            }
            // systemd kills a service that says this and stays, and may then start it again.
            Event::Lost(reason) if systemd::is_listening() => {
                systemd::stopping(reason);
                let handle = handle.clone();
                mailbox::spawn("stop", move || handle.stop()).ok();
            }
            _ => {}
        }
        tell(event);
    })?;
    Ok(())
}

/// A service has its own, since systemd removes its socket's directory at a stop. Otherwise only a port needs the user's.
fn state_directory(endpoint: &Endpoint) -> Option<PathBuf> {
    let is_port = matches!(endpoint, Endpoint::Tcp { .. });
    process::service_state_directory().or_else(|| is_port.then(process::user_state_directory))
}

/// How the managers describe this process to whoever else wants its volume.
pub fn owner_name() -> String {
    format!("process {} on {}", std::process::id(), process::host_name())
}

/// Makes a gateway that obeys `stops` and serves its metrics, for any front end.
pub fn prepare(
    global: &Global,
    managers: Managers,
    config: Config,
    metrics: Option<SocketAddr>,
    stops: impl Iterator<Item = ()> + Send + 'static,
) -> Result<Gateway> {
    let name = config.name.clone();
    let gateway = Gateway::new(managers.clone(), config)?;
    let handle = gateway.handle();
    mailbox::spawn("stops", move || stops.for_each(|()| handle.stop()))?;
    if let Some(address) = metrics {
        let handle = gateway.handle();
        metrics::export(global, address, metrics::IfTaken::Fail, managers.credential(), move || {
            Some(Page { gateways: vec![(name.clone(), handle.measure()?.meters)], ..Page::default() })
        })?;
    }
    Ok(gateway)
}
