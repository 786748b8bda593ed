//! A node that starts calls its own `advertise` address, to see whether it is already running there.
//!
//! Managers and peers take a process that names the node's address for the node after a restart. If it listens on that
//! very address, binding it is the proof. With `advertise` it may be anywhere.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_io::{NetEvent, Reactor, now};
use parvol_node::{Node, PeerMessage};
use parvol_tls::{Callers, Credential, TlsTransport};
use parvol_types::ClusterId;
use parvol_wire::{Caller, DiskIdentity, Hello, Transport};
use tracing::warn;

use super::plan::NodePlan;
use super::start::RETRY;

/// An address that does not answer holds up each start for this long.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a process with this node's id and cluster answers there. Call it before the node listens.
pub fn is_taken(plan: &NodePlan, node: &Node, go_on: impl Fn() -> bool) -> Result<bool> {
    let (id, address) = (plan.disk.id, plan.location.address);
    if address == plan.disk.listen {
        return Ok(false);
    }
    let cluster = node.report().cluster.map_or_else(|| ask_for_cluster(plan, go_on), Ok)?;
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let mut tls = TlsTransport::new(plan.credential.as_ref().map(Credential::latest), None, Callers::Cluster);
    let conn = {
        let net = &mut tls.over(reactor.net());
        let conn = net.connect_node(id, address);
        parvol_wire::send(
            net,
            conn,
            &Hello::new(cluster, Caller::Node { node: id, disk: DiskIdentity::default() }),
        );
        let ping =
            PeerMessage::Ping { claim: Default::default(), cookie: None, is_new: false, measure: None };
        parvol_wire::send(net, conn, &ping);
        net.flush();
        conn
    };
    let deadline = now() + TIMEOUT;
    while now() < deadline {
        tls.wait(&mut reactor, Some(deadline));
        let net = &mut tls.over(reactor.net());
        while let Some(event) = net.poll() {
            // Other messages may come before the pong.
            while let Ok(Some(frame)) = parvol_wire::receive(net, conn) {
                if let PeerMessage::Pong(pong) = frame.header {
                    return Ok(pong.node == id);
                }
            }
            if matches!(event, NetEvent::Closed(..)) {
                return Ok(false);
            }
        }
    }
    Ok(false)
}

/// An empty disk has nothing to serve, so it can wait for a manager.
fn ask_for_cluster(plan: &NodePlan, go_on: impl Fn() -> bool) -> Result<ClusterId> {
    let mut is_waiting = false;
    loop {
        match plan.managers.with_timeout(TIMEOUT).cluster() {
            Ok(cluster) => return Ok(cluster),
            Err(error) if !is_waiting => {
                warn!("waiting, because this disk has joined no cluster, and {error}")
            }
            Err(_) => {}
        }
        is_waiting = true;
        ensure!(go_on(), "stopped before it had started");
        std::thread::sleep(RETRY);
    }
}
