//! `parvol node run`: the event loop of a storage node. It starts and serves without a manager (C12).

mod control;

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_io::{Disk, MappedWitness, Polling, Reactor, Witness, now};
use parvol_manager::api::{Farewell, Location};
use parvol_manager::metrics::{NodeFigures, Page};
use parvol_manager::remote::Managers;
use parvol_manager::reporter::Reporter;
use parvol_node::{CleanMark, Config, Disobeyed, Node, StoreOptions};
use parvol_tls::{Callers, Role, Shield};
use parvol_types::{Incarnation, NodeId};
use tracing::{error, info, warn};

use self::control::{Control, Request};
use super::metrics;
use crate::cli::Global;
use crate::config::{self, NodeConfig, Ordering};
use crate::mailbox::Mailbox;
use crate::process::{self, PidFile};
use crate::security;

/// How long a node waits for a manager to hand over its mark, when it has nothing else to prove its disk
/// with, or to take it.
const MARK_PATIENCE: Duration = Duration::from_secs(3);
/// How long it waits for each manager when the mark only has to be forgotten.
const MARK_TIMEOUT: Duration = Duration::from_millis(500);

pub fn run(global: &Global) -> Result<()> {
    let (config, base) = global.load::<NodeConfig>()?;
    let credential = security::load_as(&Role::Node(config.id), base, config.credential.as_deref())?;
    global.check_exposure(config.listen, credential.as_ref())?;
    let location = Location {
        address: config::advertised(config.listen, config.advertise)?,
        host: config.host.clone().unwrap_or_else(process::host_name),
        rack: config.rack.clone(),
    };
    let managers = config::managers(config.managers.clone(), credential.clone())?;
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let (mailbox, requests) = Mailbox::of(&reactor);
    mailbox.forward(process::stop_signals(global.supervised)?, || Request::Stop)?;
    let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;
    if let Some(address) = config.metrics {
        let mailbox = mailbox.clone();
        metrics::export(global, address, credential.as_ref(), move || {
            let report = metrics::ask(&mailbox, Request::Measure)?;
            Some(Page { nodes: vec![NodeFigures::new(&report, &report.replicas)], ..Page::default() })
        })?;
    }

    let mut node = open(&config, base, &mut reactor, &managers)?;
    let listening = reactor.net().listen_tcp(config.listen);
    listening.with_context(|| format!("cannot listen on {}", config.listen))?;
    let (report, incarnation) = (node.report(), Incarnation(rand::random()));
    info!("node {} listens on {} and holds {} replicas", config.id, config.listen, report.replicas.len());
    let control = Control::start(managers.clone(), Reporter::new(location, incarnation), mailbox)?;

    let failed = "the disk failed and is retired; replace it, and its replicas are rebuilt";
    let shield = Shield::new(credential, None, Callers::Cluster);
    serve(&mut node, &mut reactor, shield, &requests, &control).context(failed)?;
    // Peers fail over as soon as the sockets close.
    drop((reactor, requests, control));
    let CleanMark(mark) = node.close().context(failed)?;
    let farewell = Farewell { disk: report.disk, incarnation, mark: mark.to_vec() };
    if let Err(error) = managers.with_timeout(MARK_PATIENCE).leave_farewell(config.id, &farewell) {
        warn!("if this machine restarts, the node must catch up before it votes, since {error}");
    }
    info!("node {} has stopped", config.id);
    Ok(())
}

fn serve(
    node: &mut Node,
    reactor: &mut Reactor,
    mut shield: Shield,
    requests: &Receiver<Request>,
    control: &Control,
) -> Result<()> {
    let mut announced = node.report_version();
    loop {
        while let Ok(request) = requests.try_recv() {
            match request {
                Request::Obey(orders) => match node.obey(*orders) {
                    Ok(()) | Err(Disobeyed::Stale) => {}
                    Err(disobeyed) => error!("{disobeyed}"),
                },
                Request::Report => control.deliver(node.report()),
                Request::Measure(reply) => _ = reply.send(node.report()),
                Request::Stop => return Ok(()),
            }
        }
        node.step(now(), &mut shield.over(reactor.net()))?;
        if std::mem::replace(&mut announced, node.report_version()) != announced {
            control.announce();
        }
        reactor.set_polling(if node.is_streaming() { Polling::Never } else { Polling::Adaptive });
        shield.wait(reactor, node.deadline());
    }
}

fn open(config: &NodeConfig, base: &Path, reactor: &mut Reactor, managers: &Managers) -> Result<Node> {
    let data = base.join(&config.data);
    let path = store_path(&data).with_context(|| format!("cannot use {}", data.display()))?;
    let disk = reactor.open_disk(&path)?;
    let directory =
        config.witness_dir.as_ref().map_or_else(MappedWitness::default_directory, |dir| base.join(dir));
    let witness = MappedWitness::open_in(&directory, &witness_name(config.id, &path))?;

    let mut options = StoreOptions::new(config.capacity.0, rand::random());
    options.initial_bytes = config.initial_size.map_or(options.initial_bytes, |size| size.0);
    if disk.is_device() {
        options.capacity_bytes = options.capacity_bytes.min(disk.size_bytes());
    }
    // Asking makes the manager forget the mark, which must not outlive the disk's next write.
    let needed = witness.get().is_none() && disk.size_bytes() > 0;
    let asking =
        if needed { managers.with_patience(MARK_PATIENCE) } else { managers.with_timeout(MARK_TIMEOUT) };
    let farewell = asking.take_farewell(config.id).unwrap_or_else(|error| {
        warn!("starting alone, since {error}");
        None
    });
    options.clean_mark = farewell.and_then(|farewell| farewell.mark.try_into().ok()).map(CleanMark);

    let ordering = match config.ordering {
        Ordering::Parallel => parvol_node::Ordering::Parallel,
        Ordering::Strict => parvol_node::Ordering::Strict,
    };
    let mut settings = Config::new(config.id, ordering);
    settings.peer_timeout = config.peer_timeout.unwrap_or(settings.peer_timeout);
    settings.disk_timeout = config.disk_timeout.unwrap_or(settings.disk_timeout);
    settings.copy_bytes_per_second =
        config.copy_rate.map_or(settings.copy_bytes_per_second, |rate| rate.0.max(1));
    settings.scrub_bytes_per_second =
        config.scrub_rate.map_or(settings.scrub_bytes_per_second, |rate| rate.0.max(1));
    settings.scrub_pause = config.scrub_pause.unwrap_or(settings.scrub_pause);
    Ok(Node::open(settings, disk, witness, options, now())?)
}

/// The block device itself, or a file in the directory, which is made if it is missing.
fn store_path(data: &Path) -> std::io::Result<PathBuf> {
    if fs::metadata(data).is_ok_and(|found| found.file_type().is_block_device()) {
        return data.canonicalize();
    }
    let missing = data.ancestors().take_while(|dir| !dir.as_os_str().is_empty() && !dir.exists()).count();
    fs::create_dir_all(data)?;
    let data = data.canonicalize()?;
    // What is synced into a new directory is durable only once the directory's own name is.
    for parent in data.ancestors().skip(1).take(missing) {
        File::open(parent)?.sync_all()?;
    }
    Ok(data.join("store"))
}

/// The same for every run on one path, and different between clusters that share a machine.
fn witness_name(id: NodeId, store: &Path) -> String {
    let digest = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, store.as_os_str().as_bytes());
    format!("node-{id}-{digest:016x}")
}
