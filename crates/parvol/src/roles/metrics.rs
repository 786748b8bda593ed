//! What nodes and gateways tell of their measurements. Each figure is asked of the event loop, which
//! owns it, so recording shares nothing between threads.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result};
use parvol_io::mailbox;
use parvol_manager::metrics::Page;
use parvol_tls::Credential;

use crate::address;
use crate::cli::Global;

/// Opens a port for Prometheus, under the same rule as every other (C14). Nothing waits if its address is late.
pub fn export(
    global: &Global,
    address: SocketAddr,
    credential: Option<&Credential>,
    measure: impl Fn() -> Option<Page> + Send + Sync + 'static,
) -> Result<()> {
    global.check_exposure(address, credential)?;
    let credential = credential.cloned();
    let serve = move || -> Result<()> {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot serve metrics on {address}"))?;
        tracing::info!("serving metrics on {}", listener.local_addr()?);
        Ok(parvol_manager::server::export(listener, credential, measure)?)
    };
    if !address::is_missing(address) {
        return serve();
    }
    Ok(mailbox::spawn("metrics address", move || {
        address::wait_for(address, || true);
        serve().unwrap_or_else(|error| tracing::error!("{error:#}"));
    })?)
}
