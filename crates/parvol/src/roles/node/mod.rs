//! `parvol node run`: a server, which runs a storage node for each of its disks. `server` starts and stops them, and
//! this file is the life of one. A node serves without a manager (C12), and starts without one unless its address
//! has changed.

mod control;
mod device_lock;
mod disk;
mod format;
mod handle;
mod mount_table;
mod own_address;
mod plan;
mod preflight;
mod retirement;
mod server;
mod start;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result, bail};
use parvol_api::HeartbeatReply;
use parvol_api::reporter::Reporter;
use parvol_io::{Reactor, ResumeSignals, fresh_seed, now};
use parvol_node::{Node, SpecError};
use parvol_tls::{Callers, Credential, TlsTransport};
use parvol_types::Incarnation;
use parvol_workers::{Policy, ThreadedTransport};
use tracing::{error, info};

use self::control::{Control, Request};
pub use self::format::format;
use self::handle::NodeHandle;
use self::plan::NodePlan;
pub use self::server::{has_ended, run};
use crate::{address, security};

/// Why a node whose disk is sound has stopped serving.
enum End {
    Stopped,
    Replaced,
    Duplicate(SocketAddr),
}

/// Runs one disk on this thread, until it fails or is asked to stop.
fn run_node(handle: &NodeHandle, requests: Receiver<Request>) -> Result<()> {
    let plan @ NodePlan { disk: config, location, .. } = &handle.plan;
    handle.note_opening();
    let go_on = || !handle.is_stopping();
    if !address::wait_for(config.listen, go_on) {
        return Ok(());
    }
    let mut reactor = Reactor::with_waker(handle.waker()).context("cannot start the event loop")?;
    let (mut node, label, backing) = start::open(plan, &mut reactor)?;
    // However this ends, the sockets close before the node is dropped, which waits for its disk.
    let (mut reactor, requests) = (reactor, requests);
    handle.note_opened(backing);
    plan.shared.revocations.extend(node.revoked());
    security::watch(plan.credential.as_ref())?;
    if handle.is_stopping() {
        return Ok(());
    }
    let incarnation = Incarnation(rand::random());
    start::check_not_refused(&mut node, plan.replace)?;
    if own_address::is_taken(plan, &node, go_on)? {
        return start::stop_duplicate(node, location.address);
    }
    let listening = reactor.net().listen_tcp(config.listen);
    listening.with_context(|| format!("cannot listen on {}", config.listen))?;
    let link = Arc::new(plan.shared.link.join(plan.managers.clone()));
    let mut reporter = Reporter::new(location.clone(), incarnation);
    if let Some(HeartbeatReply::Duplicate(address)) =
        start::register(&node, &link.managers(), &mut reporter, node.may_be_clone(), go_on)?
    {
        return start::stop_duplicate(node, address);
    }
    let (replicas, disk) = (node.report().replicas.len(), node.report().disk.0);
    info!(
        "node {} listens on {} and holds {replicas} replicas on disk {disk:016x}",
        config.id, config.listen
    );
    info!("{}", ResumeSignals::own().describe(plan.shared.config.never_restored));
    let control = Control::start(config.id, link.clone(), reporter, handle.mailbox())?;
    handle.note_serving();
    node.note_serving(parvol_io::now());

    let failed = |error| plan.shared.retired.note(&label, &error);
    let tls = TlsTransport::new(plan.credential.as_ref().map(Credential::latest), None, Callers::Cluster);
    let transport = ThreadedTransport::new(tls, Policy::for_this_machine()).with_digester(node.digester());
    let end = serve(&mut node, &mut reactor, transport, &requests, &control, handle).map_err(failed)?;
    if let End::Duplicate(address) = end {
        drop(reactor);
        return start::stop_duplicate(node, address);
    } else if let End::Replaced = end {
        // Its next run will not know that the machine was set back.
        if node.testimonies().iter().any(|it| it.set_back.is_some()) {
            control::send_last(&link.managers(), Reporter::new(location.clone(), incarnation), node.report());
        }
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
    if !handle.is_overdue() {
        control::send_last(&link.managers(), Reporter::new(location.clone(), incarnation), report);
    }
    info!("node {} has stopped", config.id);
    Ok(())
}

fn serve(
    node: &mut Node,
    reactor: &mut Reactor,
    mut transport: ThreadedTransport,
    requests: &Receiver<Request>,
    control: &Control,
    handle: &NodeHandle,
) -> io::Result<End> {
    let mut announced = node.report_version();
    let mut pending_node_spec = None;
    while !handle.is_stopping() {
        let mut measurements = Vec::new();
        while let Ok(request) = requests.try_recv() {
            match request {
                Request::Reconcile(node_spec, sender) => pending_node_spec = Some((node_spec, sender)),
                Request::Report => {
                    let report = node.report();
                    control.ask(report.node, node.owner_questions());
                    control.deliver(report);
                }
                Request::OwnersGone(answers) => node.on_owners_gone(answers),
                Request::Relayed(latest) => node.on_relayed(&mut transport.over(reactor.net()), &latest),
                Request::Measure(reply) => measurements.push(reply),
                Request::Keep(cookie) => node.keep_cookie(now(), cookie),
                Request::Inventory(reply) => _ = reply.send(node.inventory()),
                Request::Replaced => return Ok(End::Replaced),
                Request::Duplicate(address) => return Ok(End::Duplicate(address)),
            }
        }
        if let Some((node_spec, _sender)) = pending_node_spec.take_if(|_| node.is_ready_for_node_spec()) {
            match node.reconcile(*node_spec) {
                Ok(()) => handle.plan.shared.revocations.extend(node.revoked()),
                Err(SpecError::Stale) => {}
                Err(spec_error) => error!("{spec_error}"),
            }
        }
        node.step(now(), &mut transport.over(reactor.net()), fresh_seed)?;
        // Only a step notices that the process was paused, which makes its replicas untrusted.
        measurements.into_iter().for_each(|reply| _ = reply.send(node.report()));
        control.relay(node.take_handovers());
        if node.is_superseded_by_majority() {
            return Ok(End::Replaced);
        }
        if std::mem::replace(&mut announced, node.report_version()) != announced {
            control.announce();
        }
        reactor.set_long_turns(node.is_streaming());
        let has_node_spec = pending_node_spec.is_some() && node.is_ready_for_node_spec();
        transport.wait(reactor, if has_node_spec { Some(now()) } else { node.deadline() });
    }
    Ok(End::Stopped)
}
