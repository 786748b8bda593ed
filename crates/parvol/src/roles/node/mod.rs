//! `parvol node run`: the event loop of a storage node. It serves without a manager (C12), and
//! starts without one unless it has left a [`mark`] with them.

mod control;
mod mark;

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result};
use parvol_io::{Disk, MappedWitness, Polling, Reactor, now};
use parvol_manager::api::{Farewell, Location};
use parvol_manager::metrics::{NodeFigures, Page};
use parvol_manager::reporter::Reporter;
use parvol_node::{CleanMark, Config, Disobeyed, Node, StoreOptions};
use parvol_tls::{Callers, Role, Shield};
use parvol_types::{Incarnation, NodeId};
use tracing::{error, info, warn};

use self::control::{Control, Request};
use self::mark::Mark;
use super::metrics;
use crate::cli::Global;
use crate::config::{self, NodeConfig, Ordering};
use crate::mailbox::Mailbox;
use crate::process::{self, PidFile};
use crate::security;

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

    let data = base.join(&config.data);
    let mark = Mark::new(config.id, if data.exists() && !data.is_dir() { base } else { &data }, &managers);
    let left = mark.take(|| !requests.try_iter().any(|request| matches!(request, Request::Stop)))?;
    let mut node = open(&config, base, &mut reactor, left)?;
    let listening = reactor.net().listen_tcp(config.listen);
    listening.with_context(|| format!("cannot listen on {}", config.listen))?;
    let (report, incarnation) = (node.report(), Incarnation(rand::random()));
    info!("node {} listens on {} and holds {} replicas", config.id, config.listen, report.replicas.len());
    let control = Control::start(managers, Reporter::new(location, incarnation), mailbox)?;

    let failed = "the disk failed and is retired; replace it, and its replicas are rebuilt";
    let shield = Shield::new(credential, None, Callers::Cluster);
    serve(&mut node, &mut reactor, shield, &requests, &control).context(failed)?;
    // Peers fail over as soon as the sockets close.
    drop((reactor, requests, control));
    let CleanMark(words) = node.close().context(failed)?;
    let farewell = Farewell { disk: report.disk, incarnation, mark: words.to_vec() };
    if let Err(error) = mark.leave(&farewell) {
        warn!("if this machine restarts, the node must catch up before it votes, since {error:#}");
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

fn open(config: &NodeConfig, base: &Path, reactor: &mut Reactor, mark: Option<CleanMark>) -> Result<Node> {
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
    options.clean_mark = mark;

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
