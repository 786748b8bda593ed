//! Rounds of: commit, lose each node for a while, lose the gateway, lose the whole cluster for longer than a lease, lose
//! the database's host, and start again on another.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use parvol_testbed::{Machines, pass};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::loaded::{Loaded, check_receipts};
use crate::probe;
use crate::site::{Site, make_home};

/// How long a database that was fenced is left to confirm what it must not.
const AFTERLIFE: Duration = Duration::from_secs(1);

/// Longer than a mount may take to freeze it.
const FROZEN_FOR: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Options {
    /// How many hosts are lost; they crash and are fenced while running, in turn
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Let the database confirm commits before it writes them, to see the check fail
    #[arg(long)]
    careless: bool,
    /// What the nodes take their machines for. All rounds run on each
    #[arg(long, value_delimiter = ',', default_value = "metal,vm")]
    pub machines: Vec<Machines>,
}

pub fn run(site: &Site, engine: &dyn Engine, options: &Options, machines: Machines) -> Result<()> {
    println!("{}: on {machines}", engine.name());
    let commits = if options.careless { Commits::Careless } else { Commits::Durable };
    // Small chunks, so that every node leads some and that writes cross borders.
    let mut cluster = Cluster::start(site, "64M")?;
    cluster.spread_over(machines)?;
    let mut host = cluster.mount_with_cgroup("--format")?;
    Database::create(site, engine, host.path())?;
    let mut database = Database::start_on(site, engine, &host, commits)?;
    let mut history = Vec::new();

    for round in 0..options.rounds {
        let mut loaded = Loaded::start(site, host, database, round)?;
        loaded.goes_on()?;
        for (node, stop) in (1..=3).zip([Signal::KILL, Signal::STOP].into_iter().cycle().skip(round as usize))
        {
            lose_node(&mut cluster, &mut loaded, node, stop)?;
        }
        cluster.kill_gateway()?;
        println!(
            "{}: the gateway was killed; the longest commit took {:.0?}",
            engine.name(),
            loaded.goes_on()?
        );
        outlast_lease(&cluster, &mut loaded)?;

        let successor = if round % 2 == 0 { None } else { Some(cluster.mount_with_cgroup("--force")?) };
        ensure!(
            successor.is_none() || !loaded.database.server.is_running(),
            "the takeover has returned, and the old database runs"
        );
        let fate = successor.as_ref().map_or(Ok("crashed"), |_| pass(AFTERLIFE).map(|()| "was fenced"))?;
        let confirmed = loaded.crash()?;
        ensure!(confirmed.len() > site.options.clients as usize, "only {confirmed:?} committed");
        let (count, start) = (confirmed.values().sum::<u64>(), Instant::now());
        history.push(confirmed);

        host = successor.map_or_else(|| cluster.mount_with_cgroup("--force"), Ok)?;
        database = Database::start_on(site, engine, &host, commits)?;
        let back = start.elapsed();
        (0..).zip(&history).try_for_each(|(round, confirmed)| check_receipts(&database, round, confirmed))?;
        database.check()?;
        println!("{}: the host {fate}; back in {back:.1?} with all {count} confirmed commits", engine.name());
    }

    database.stop()?;
    host.unmount()?;
    cluster.run_on_image(Command::new("/sbin/e2fsck").arg("-fn"))?;
    cluster.compare_replicas()?;
    println!("{}: its tables, the file system and the three replicas are sound", engine.name());
    Ok(())
}

/// Takes a snapshot under load, and starts a second server on a copy of its files while the first goes on.
pub fn start_from_snapshot(site: &Site, engine: &dyn Engine) -> Result<()> {
    let cluster = Cluster::start(site, "64M")?;
    let host = cluster.mount("--format")?;
    Database::create(site, engine, host.path())?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    let mut loaded = Loaded::start(site, host, database, 0)?;
    loaded.goes_on()?;
    let (before, snapshot) = (loaded.probe_commits, cluster.snapshot("now")?);
    let longest = loaded.goes_on()?;

    let (mounted, root) = (cluster.mount_named(&snapshot, "")?, site.fresh("copy"));
    make_home(&root)?;
    parvol_testbed::run(Command::new("cp").arg("-a").arg(mounted.path().join("data")).arg(&root))?;
    mounted.unmount()?;
    // It names the first server, which runs on this host too.
    std::fs::remove_file(root.join("data/postmaster.pid")).ok();
    let copy = Database::start(site, engine, &root, Commits::Durable)?;
    let receipts = format!("SELECT count(*) FROM receipts WHERE client = {}", probe::CLIENT);
    let count: usize = copy.query(&receipts)?.trim().parse()?;
    ensure!(
        count >= before,
        "commits are lost: {before} were confirmed before the snapshot, and it has {count}"
    );
    ensure!(
        count < loaded.probe_commits,
        "the snapshot has {count} commits, some from long after it was made"
    );
    let gaps = copy.query("SELECT client FROM receipts GROUP BY client HAVING count(*) <> max(number)")?;
    ensure!(gaps.trim().is_empty(), "commits are lost: the receipts of these clients have gaps: {gaps}");
    copy.check()?;
    loaded.goes_on()?;
    cluster.compare_replicas()?;
    println!(
        "{}: sound from a snapshot with all {before} earlier commits; the longest beside it took {longest:.0?}",
        engine.name()
    );
    Ok(())
}

fn outlast_lease(cluster: &Cluster, loaded: &mut Loaded) -> Result<()> {
    cluster.signal_all(Signal::STOP)?;
    let frozen =
        loaded.host.process.await_that("the database is frozen", |it| it.log().contains("are frozen"));
    let waited = frozen.and_then(|()| pass(FROZEN_FOR));
    cluster.signal_all(Signal::CONT).and(waited)?;
    let (name, longest) = (loaded.database.engine.name(), loaded.goes_on()?);
    println!(
        "{name}: it was frozen while the whole cluster was paused; the longest commit took {longest:.0?}"
    );
    cluster.await_health()
}

fn lose_node(cluster: &mut Cluster, loaded: &mut Loaded, node: u32, stop: Signal) -> Result<()> {
    let led = cluster.leaders()?.get(&node).copied().unwrap_or(0);
    cluster.signal(node, stop)?;
    let longest = loaded.goes_on()?;
    let fate = if stop == Signal::KILL {
        cluster.restart(node).map(|()| "killed")
    } else {
        cluster.signal(node, Signal::CONT).map(|()| "paused")
    }?;
    cluster.await_health()?;
    let (name, longest) = (loaded.database.engine.name(), longest.max(loaded.goes_on()?));
    println!(
        "{name}: node {node}, leader of {led} chunks, was {fate}; the longest commit took {longest:.0?}"
    );
    Ok(())
}
