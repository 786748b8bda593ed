//! What nodes and gateways tell of their measurements. Each figure is asked of the event loop, which
//! owns it, so recording shares nothing between threads.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_io::mailbox;
use parvol_manager::metrics::Page;
use parvol_tls::Credential;

use crate::address;
use crate::cli::Global;

const RETRY: Duration = Duration::from_secs(1);

/// What to do if another process has the port.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfTaken {
    Fail,
    /// For a server, whose predecessor keeps its ports for as long as it is stuck in a hung disk.
    Wait,
}

/// Opens a port for Prometheus, under the same rule as every other (C14). Nothing waits if its address is late.
pub fn export(
    global: &Global,
    address: SocketAddr,
    if_taken: IfTaken,
    credential: Option<&Credential>,
    measure: impl Fn() -> Option<Page> + Send + Sync + 'static,
) -> Result<()> {
    global.check_exposure(address, credential)?;
    let credential = credential.cloned();
    let serve = move |bound: io::Result<TcpListener>| -> Result<()> {
        let listener = bound.with_context(|| format!("cannot serve metrics on {address}"))?;
        tracing::info!("serving metrics on {}", listener.local_addr()?);
        Ok(parvol_manager::server::export(listener, credential, measure)?)
    };
    let must_wait = move |bound: &io::Result<_>| {
        if_taken == IfTaken::Wait
            && bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
    };
    if !address::is_missing(address) {
        let bound = TcpListener::bind(address);
        if !must_wait(&bound) {
            return serve(bound);
        }
        tracing::warn!(
            "waiting to serve metrics on {address}, which another process has; correct it if it is wrong"
        );
    }
    Ok(mailbox::spawn("metrics address", move || {
        address::wait_for(address, || true);
        let mut bound = TcpListener::bind(address);
        while must_wait(&bound) {
            std::thread::sleep(RETRY);
            bound = TcpListener::bind(address);
        }
        serve(bound).unwrap_or_else(|error| tracing::error!("{error:#}"));
    })?)
}
