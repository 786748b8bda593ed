//! `parvol attach`: a gateway with the NBD front end.

use anyhow::Result;
use parvol_gateway::{Config, Event, Gateway};
use parvol_io::mailbox;
use parvol_manager::metrics::Page;
use parvol_nbd::{Endpoint, Server};
use serde_json::json;
use tracing::error;

use super::metrics;
use crate::admin::Admin;
use crate::cli::{Attach, Global};
use crate::output::report;
use crate::process::{self, PidFile};
use crate::systemd;

pub fn run(global: &Global, options: &Attach) -> Result<()> {
    let (name, mut signals) = (&options.name, process::stop_signals(global.supervised)?);
    let stops = std::iter::from_fn(move || signals.forever().next().map(drop));
    serve(global, options, stops, &|event| match event {
        Event::Ready { uri, .. } => {
            let sentence = format!("{name} is ready at {uri}");
            systemd::ready(&sentence);
            report(global.json, &json!({ "name": name, "uri": uri }), |_| sentence).ok();
        }
        Event::Lost(reason) => {
            error!("{reason}");
            systemd::stopping(&reason);
        }
        Event::LastClientLeft => {}
    })
}

/// Serves until the first of `stops` and the requests then in progress, or until the second.
pub fn serve(
    global: &Global,
    options: &Attach,
    stops: impl Iterator<Item = ()> + Send + 'static,
    tell: &dyn Fn(Event),
) -> Result<()> {
    let managers = Admin::connect(global)?.managers;
    options.listen.map(|address| global.check_exposure(address, managers.credential())).transpose()?;
    let _pid_file = options.pid_file.as_deref().map(PidFile::claim).transpose()?;
    let config = Config {
        name: options.name.clone(),
        owner: format!("process {} on {}", std::process::id(), process::host_name()),
        force: options.force,
        replaces: options.replaces,
        io_timeout: options.io_timeout,
    };
    let gateway = Gateway::new(managers.clone(), config)?;
    let handle = gateway.handle();
    mailbox::spawn("stops", move || stops.for_each(|()| handle.stop()))?;
    if let Some(address) = options.metrics {
        let (handle, name) = (gateway.handle(), options.name.clone());
        metrics::export(global, address, managers.credential(), move || {
            Some(Page { gateways: vec![(name.clone(), handle.measure()?.meters)], ..Page::default() })
        })?;
    }
    let endpoint = match (&options.socket, options.listen) {
        (Some(path), _) => Endpoint::Unix(path.clone()),
        (None, Some(address)) => {
            Endpoint::Tcp { address, tls: managers.credential().is_some() && !global.insecure }
        }
        (None, None) => unreachable!("the command line demands one"),
    };
    Ok(gateway.serve(Server::new(&options.name, endpoint), tell)?)
}
