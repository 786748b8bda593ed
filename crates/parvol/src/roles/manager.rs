//! `parvol manager run`.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parvol_manager::metadata::{Embedded, Etcd, Store};
use parvol_manager::server::Server;

use crate::cli::Global;
use crate::config::{self, ManagerConfig};
use crate::process::{self, PidFile};

pub fn run(global: &Global) -> Result<()> {
    let (config, base) = global.load::<ManagerConfig>()?;
    global.check_exposure(config.listen)?;
    let address = config::advertised(config.listen, config.advertise)?;
    let mut signals = process::stop_signals(global.supervised)?;
    let _pid_file = config.pid_file.as_ref().map(|path| PidFile::claim(&base.join(path))).transpose()?;
    let store: Arc<dyn Store> = match (&config.metadata, config.etcd.as_slice()) {
        (Some(path), []) => Arc::new(Embedded::open(&base.join(path))?),
        (None, [_, ..]) => {
            Arc::new(Etcd::new(&config.etcd, config.etcd_prefix.as_deref().unwrap_or("/parvol")))
        }
        _ => bail!("a manager keeps its metadata in one place; set either `metadata` or `etcd`"),
    };
    let listener =
        TcpListener::bind(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
    let _server = Server::start(listener, address.to_string(), store, config.policy())?;
    signals.forever().next();
    Ok(())
}
