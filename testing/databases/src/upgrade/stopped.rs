//! The changelog's steps for the upgrade from 0.1.0, which stops everything (C19).

use std::fs;
use std::path::Path;

use anyhow::Result;
use parvol_testbed::wait_until;

use super::machines::Version::{Newer, Older};
use super::machines::{MANAGERS, Machines, NODES};
use crate::cluster::Host;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::loaded::{Loaded, check_receipts};
use crate::site::Site;

const NOT_MIXED: &str = "versions cannot be mixed";

pub fn run(site: &Site, engine: &dyn Engine, first: &Path, forgets_a_node: bool) -> Result<()> {
    let mut machines = Machines::start(site, first, &site.options.binary()?)?;
    let host = Host::mount(site, &machines.dir(Older), "db", "--format")?;
    Database::create(site, engine, host.path())?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    let mut loaded = Loaded::start(site, host, database, 0)?;
    loaded.goes_on()?;

    machines.settle(Older)?;
    let before = loaded.stop()?;
    let nodes = &NODES[..NODES.len() - usize::from(forgets_a_node)];
    nodes.iter().chain(&MANAGERS).try_for_each(|name| machines.stop(name))?;
    MANAGERS.iter().chain(nodes).try_for_each(|name| machines.run(name, Newer))?;
    if forgets_a_node {
        upgrade_the_forgotten_node(&mut machines)?;
    }
    machines.settle(Newer)?;

    let mount = |arguments| {
        let host = Host::mount(site, &machines.dir(Newer), "db", arguments)?;
        anyhow::Ok((Database::start(site, engine, host.path(), Commits::Durable)?, host))
    };
    let (database, host) = mount("")?;
    let mut loaded = Loaded::start(site, host, database, 1)?;
    loaded.goes_on()?;
    let after = loaded.crash()?;
    let (database, host) = mount("--force")?;
    check_receipts(&database, 0, &before)?;
    check_receipts(&database, 1, &after)?;
    database.check()?;
    database.stop()?;
    host.unmount()?;

    try_to_go_back(&mut machines)?;
    machines.compare_replicas("db")?;
    println!("{}: upgraded from 0.1.0 with all {} commits", engine.name(), before.values().sum::<u64>());
    Ok(())
}

/// The last node still runs the old program. Everyone says so, and it joins once it has the new one.
fn upgrade_the_forgotten_node(machines: &mut Machines) -> Result<()> {
    wait_until("the old node says why it is alone", || {
        Ok(fs::read_to_string(machines.path("node-3.log"))?.contains(NOT_MIXED))
    })?;
    machines.await_log("node-1", "speaks version 3 of the protocol")?;
    machines.refuses(Older, "volume delete db", NOT_MIXED)?;
    machines.stop("node-3")?;
    machines.run("node-3", Newer)
}

fn try_to_go_back(machines: &mut Machines) -> Result<()> {
    let stopped = || MANAGERS.iter().chain(&NODES[..1]);
    stopped().try_for_each(|name| machines.stop(name))?;
    machines.check_store_is_refused("node-1", "version")?;
    for command in ["run", "recover"] {
        machines.refuses(Older, &format!("manager {command} --config manager.toml"), "another version")?;
    }
    stopped().try_for_each(|name| machines.run(name, Newer))
}
