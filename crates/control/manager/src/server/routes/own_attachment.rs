//! The manager as a volume's gateway, with no client. It does that to detach a volume, to roll it back, and to take a
//! snapshot of one that has no owner.

use std::error::Error;

use parvol_api::{Attachment, GatewayReport, Rejection};
use parvol_client::{Options, State, Volume};
use parvol_io::Reactor;
use parvol_tls::{Callers, Credential, Grant, TlsTransport};
use parvol_types::access::VolumeKey;
use tokio::runtime::Handle;

use super::volumes::continue_session;
use super::{Active, watermarks};
use crate::server::Manager;
use crate::server::active_manager::ActiveManager;

/// Takes the volume over, and calls `is_done` after each step. Returns false if the volume gets a later owner first,
/// or this manager ceases to be active. Blocks.
pub(super) fn run(
    active: &Active,
    manager: &Manager,
    mut attachment: Attachment,
    runtime: &Handle,
    mut is_done: impl FnMut(&mut Volume) -> bool,
) -> Result<bool, Box<dyn Error>> {
    let active_manager: &ActiveManager = &active.0;
    runtime.block_on(watermarks::await_handover(active, &mut attachment));
    let Attachment { layout, epoch, .. } = attachment;
    let (id, credential) = (layout.volume, manager.credential());
    let key = VolumeKey { cluster: layout.cluster, volume: id };
    let grant = credential.as_ref().and_then(|own| Grant::sign(own, key, epoch, own.certificate()));
    let (mut reactor, mut tls) =
        (Reactor::new()?, TlsTransport::new(credential.clone(), grant, Callers::Anyone));
    let mut volume = Volume::attach(layout, epoch, Options::default())?;
    volume.set_fresh_seeds(parvol_io::fresh_seed);
    let (began, mut refresh_at) = (parvol_io::now(), parvol_io::now());
    while !active_manager.has_ended() {
        let now = parvol_io::now();
        if credential.as_ref().is_some_and(Credential::is_superseded) {
            return Err("the manager's credential was renewed meanwhile".into());
        } else if now >= refresh_at {
            let meters = volume.meters(now);
            let report = GatewayReport { epoch, uptime: now - began, meters, ..GatewayReport::default() };
            active_manager.update(|cluster, now| cluster.hear_gateway(now, id, &report));
            match active_manager.read(|cluster, now| {
                cluster.check_not_rolled_back(id).and_then(|()| cluster.confirmed_attachment(now, id))
            }) {
                Err(Rejection::Unconfirmed) => {}
                latest => volume.set_layout(latest?.layout)?,
            }
            refresh_at = now + parvol_api::HEARTBEAT;
        }
        if let Some(query) = volume.poll_manager_query(now) {
            let reply = runtime.block_on(continue_session(active, manager, id, query));
            volume.handle_manager_reply(parvol_io::now(), reply.ok());
        }
        volume.step(parvol_io::now(), &mut tls.over(reactor.net()));
        match volume.state() {
            State::Attaching | State::Ready if is_done(&mut volume) => {
                volume.handover(true).map(|it| watermarks::store(active_manager, id, &it)).transpose()?;
                return Ok(true);
            }
            State::Attaching | State::Ready => {}
            State::Fenced { .. } => return Ok(false),
            _ => return Err("a chunk refused the takeover".into()),
        }
        let deadlines = [volume.deadline(), volume.manager_deadline(), Some(refresh_at)];
        tls.wait(&mut reactor, deadlines.into_iter().flatten().min());
    }
    Ok(false)
}
