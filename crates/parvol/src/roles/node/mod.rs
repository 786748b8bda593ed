//! `parvol node run`: the event loop of a storage node. It serves without a manager (C12), and
//! starts without one unless its address has changed.

mod control;
mod device_lock;
mod disk;
mod format;
mod retirement;
mod start;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::Receiver;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use parvol_api::reporter::Reporter;
use parvol_api::{HeartbeatReply, Location};
use parvol_io::mailbox::Mailbox;
use parvol_io::{Reactor, now};
use parvol_manager::metrics::{NodeFigures, Page};
use parvol_node::{Node, SpecError};
use parvol_tls::{Callers, Role, TlsTransport};
use parvol_types::Incarnation;
use rand::TryRngCore;
use rand::rngs::OsRng;
use tracing::{error, info};

use self::control::{Control, Request};
pub use self::format::format;
use super::metrics;
use crate::cli::Global;
use crate::config::{self, NodeConfig};
use crate::process::{self, PidFile};
use crate::security;

/// Why a node whose disk is sound has stopped serving.
enum End {
    Stopped,
    Replaced,
    Duplicate(SocketAddr),
}

pub fn run(global: &Global, replace: bool, retired_dir: Option<&Path>) -> Result<()> {
    let (config, base) = global.load::<NodeConfig>()?;
    let credential = security::load_as(&Role::Node(config.id), base, config.credential.as_deref())?;
    global.check_exposure(config.listen, credential.as_ref())?;
    let location = Location {
        address: config::advertised(config.listen, config.advertise)?,
        host: start::host_name(&config),
        rack: config.rack.clone(),
    };
    let managers = config::managers(config.managers.clone(), credential.clone())?;
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let (mailbox, requests) = Mailbox::of(&reactor);
    process::forward(process::stop_signals(global.supervised)?, mailbox.clone(), || Request::Stop)?;
    let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;
    if let Some(address) = config.metrics {
        let mailbox = mailbox.clone();
        metrics::export(global, address, credential.as_ref(), move || {
            let report = mailbox.ask(Request::Measure)?;
            Some(Page { nodes: vec![NodeFigures::new(&report, &report.replicas)], ..Page::default() })
        })?;
    }

    let go_on = || !requests.try_iter().any(|request| matches!(request, Request::Stop));
    let incarnation = Incarnation(rand::random());
    let (mut node, retirement) = start::open(&config, base, retired_dir, &mut reactor)?;
    start::check_not_refused(&mut node, replace)?;
    let listening = reactor.net().listen_tcp(config.listen);
    listening.with_context(|| format!("cannot listen on {}", config.listen))?;
    let mut reporter = Reporter::new(location.clone(), incarnation);
    if let Some(HeartbeatReply::Duplicate(address)) =
        start::register(&node, &managers, &mut reporter, node.may_be_clone(), go_on)?
    {
        return start::stop_duplicate(node, address);
    }
    let (replicas, disk) = (node.report().replicas.len(), node.report().disk.0);
    info!(
        "node {} listens on {} and holds {replicas} replicas on disk {disk:016x}",
        config.id, config.listen
    );
    let control = Control::start(managers.clone(), reporter, mailbox)?;

    let failed = |error| retirement.note(&error);
    let tls_transport = TlsTransport::new(credential, None, Callers::Cluster);
    let end = serve(&mut node, &mut reactor, tls_transport, &requests, &control).map_err(failed)?;
    if let End::Duplicate(address) = end {
        drop(reactor);
        return start::stop_duplicate(node, address);
    } else if let End::Replaced = end {
        bail!(
            "another copy of this disk has taken over as node {}; run only one of them, and if you start this one \
             again it catches up before it votes",
            config.id
        );
    }
    // Peers fail over as soon as the sockets close.
    drop((reactor, requests, control));
    let report = node.report();
    node.stop().map_err(failed)?;
    control::send_last(&managers, Reporter::new(location, incarnation), report);
    info!("node {} has stopped", config.id);
    Ok(())
}

/// A snapshot of the machine holds this process's random state. It holds the kernel's too, unless the hypervisor
/// announces each restore, so the clocks' nanoseconds are mixed in.
fn fresh_seed() -> u64 {
    let from_kernel = OsRng.try_next_u64().expect("the kernel gave randomness when this process started");
    RandomState::new().hash_one((from_kernel, SystemTime::now(), now().nanos))
}

fn serve(
    node: &mut Node,
    reactor: &mut Reactor,
    mut tls_transport: TlsTransport,
    requests: &Receiver<Request>,
    control: &Control,
) -> io::Result<End> {
    let mut announced = node.report_version();
    let mut pending_node_spec = None;
    loop {
        while let Ok(request) = requests.try_recv() {
            match request {
                Request::Reconcile(node_spec, sender) => pending_node_spec = Some((node_spec, sender)),
                Request::Report => control.deliver(node.report()),
                Request::Measure(reply) => _ = reply.send(node.report()),
                Request::Inventory(reply) => _ = reply.send(node.inventory()),
                Request::Stop => return Ok(End::Stopped),
                Request::Replaced => return Ok(End::Replaced),
                Request::Duplicate(address) => return Ok(End::Duplicate(address)),
            }
        }
        if let Some((node_spec, _sender)) = pending_node_spec.take_if(|_| node.is_ready_for_node_spec()) {
            match node.reconcile(*node_spec) {
                Ok(()) | Err(SpecError::Stale) => {}
                Err(spec_error) => error!("{spec_error}"),
            }
        }
        node.step(now(), &mut tls_transport.over(reactor.net()), fresh_seed)?;
        if node.is_superseded() {
            return Ok(End::Replaced);
        }
        if std::mem::replace(&mut announced, node.report_version()) != announced {
            control.announce();
        }
        reactor.set_long_turns(node.is_streaming());
        let has_node_spec = pending_node_spec.is_some() && node.is_ready_for_node_spec();
        tls_transport.wait(reactor, if has_node_spec { Some(now()) } else { node.deadline() });
    }
}
