//! `parvol manager run`.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parvol_manager::metadata::{Embedded, Etcd, Store};
use parvol_manager::server::Server;
use parvol_tls::{Credential, Grant, Role};

use crate::cli::Global;
use crate::config::{self, ManagerConfig};
use crate::process::{self, PidFile};
use crate::security;

pub fn run(global: &Global) -> Result<()> {
    let (config, base) = global.load::<ManagerConfig>()?;
    let credential = security::load_as(&Role::Manager, base, config.credential.as_deref())?;
    ensure!(
        credential.as_ref().is_none_or(Grant::can_sign),
        "a manager needs a P-256 key to sign grants; make one with `parvol tls issue manager`"
    );
    global.check_exposure(config.listen, credential.as_ref())?;
    let address = config::advertised(config.listen, config.advertise)?;
    let mut signals = process::stop_signals(global.supervised)?;
    let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;
    let store: Arc<dyn Store> = match (&config.metadata, config.etcd.as_slice()) {
        (Some(path), []) => Arc::new(Embedded::open(&base.join(path))?),
        (None, [_, ..]) => Arc::new(etcd(&config, base, credential.as_ref())?),
        _ => bail!("a manager keeps its metadata in one place; set either `metadata` or `etcd`"),
    };
    let listener =
        TcpListener::bind(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
    // The usual backlog of 128 would let a burst of callers cost each other a second.
    rustix::net::listen(&listener, i32::MAX)?;
    let _server = Server::start(listener, address.to_string(), store, config.policy(), credential)?;
    signals.forever().next();
    Ok(())
}

fn etcd(config: &ManagerConfig, base: &Path, own: Option<&Credential>) -> Result<Etcd> {
    let credential = security::load(base, config.etcd_credential.as_deref())?;
    ensure!(
        credential.is_some() || !config.etcd.iter().any(|url| url.starts_with("https:")),
        "an etcd at https:// needs a credential; set `etcd_credential`"
    );
    ensure!(
        !own.zip(credential.as_ref()).is_some_and(|(own, etcds)| own.shares_authority_with(etcds)),
        "an etcd that trusts the cluster's authority lets every client change the metadata; give etcd an \
         authority of its own"
    );
    Ok(Etcd::new(&config.etcd, config.etcd_prefix.as_deref().unwrap_or("/parvol"), credential.as_ref()))
}
