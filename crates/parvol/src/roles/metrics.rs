//! What nodes and gateways tell of their measurements. Each figure is asked of the event loop, which
//! owns it, so recording shares nothing between threads.

use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use anyhow::{Context, Result};
use parvol_api::remote::Managers;
use parvol_api::{GatewayReport, HEARTBEAT};
use parvol_manager::metrics::Page;
use parvol_tls::Credential;
use parvol_types::VolumeId;

use super::follower::News;
use crate::cli::Global;
use crate::mailbox::Mailbox;

/// Gives the event loop's answer, or `None` once it has gone.
pub fn ask<M: Send + 'static, T>(mailbox: &Mailbox<M>, question: fn(SyncSender<T>) -> M) -> Option<T> {
    let (reply, answer) = mpsc::sync_channel(1);
    mailbox.send(question(reply));
    answer.recv().ok()
}

/// Opens a port for Prometheus, under the same rule as every other (C14).
pub fn export(
    global: &Global,
    address: SocketAddr,
    credential: Option<&Credential>,
    measure: impl Fn() -> Option<Page> + Send + Sync + 'static,
) -> Result<()> {
    global.check_exposure(address, credential)?;
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot serve metrics on {address}"))?;
    tracing::info!("serving metrics on {}", listener.local_addr()?);
    Ok(parvol_manager::server::export(listener, credential.cloned(), measure)?)
}

/// Reports for a gateway and has it check chunks each second, until its event loop has gone.
/// The next report makes up for a lost one.
pub fn report(mut managers: Managers, volume: VolumeId, mailbox: &Mailbox<News>) {
    while let Some(report) = ask::<_, GatewayReport>(mailbox, News::Measure) {
        if let Some(renewed) = managers.credential().and_then(Credential::renewed) {
            managers = managers.with_credential(Some(renewed));
        }
        let unseen_chunk = managers.report(volume, &report).ok().flatten();
        mailbox.send(News::CheckHealth(unseen_chunk));
        thread::sleep(HEARTBEAT);
    }
}
