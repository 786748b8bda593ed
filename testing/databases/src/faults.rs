//! Rounds of: commit, lose each node for a while, lose the gateway, lose the database's host, and start again on another.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parvol_testbed::{Process, pass};
use rustix::process::Signal;

use crate::cluster::{Cluster, Host};
use crate::database::Database;
use crate::engine::{Commits, Confirmed, Engine};
use crate::probe::{self, Probe};
use crate::site::{Site, make_home};

/// This many commits show that the database is going on.
const PROGRESS: usize = 200;
/// How long a database that was fenced is left to confirm what it must not.
const AFTERLIFE: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Options {
    /// How many hosts are lost; they crash and are fenced while running, in turn
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Let the database confirm commits before it writes them, to see the check fail
    #[arg(long)]
    careless: bool,
}

/// A host and all that runs on it. Dropping it is a crash, in which the disk goes first.
struct Loaded<'a> {
    host: Host,
    database: Database<'a>,
    load: Process,
    probe: Probe,
    probe_commits: usize,
}

pub fn run(site: &Site, engine: &dyn Engine, options: &Options) -> Result<()> {
    let commits = if options.careless { Commits::Careless } else { Commits::Durable };
    // Small chunks, so that every node leads some and that writes cross borders.
    let mut cluster = Cluster::start(site, "64M")?;
    let mut host = cluster.mount("--format")?;
    Database::create(site, engine, host.path())?;
    let mut database = Database::start(site, engine, host.path(), commits)?;
    let mut history = Vec::new();

    for round in 0..options.rounds {
        let load =
            Process::start(&mut engine.recorded_load(&database.home, round)?, &site.fresh("load.log"))?;
        let probe = Probe::start(&database, round)?;
        let mut loaded = Loaded { host, database, load, probe, probe_commits: 0 };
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

        let successor = if round % 2 == 0 { None } else { Some(cluster.mount("--force")?) };
        let fate = successor.as_ref().map_or(Ok("crashed"), |_| pass(AFTERLIFE).map(|()| "was fenced"))?;
        let confirmed = loaded.crash()?;
        ensure!(confirmed.len() > site.options.clients as usize, "only {confirmed:?} committed");
        let (count, start) = (confirmed.values().sum::<u64>(), Instant::now());
        history.push(confirmed);

        host = successor.map_or_else(|| cluster.mount("--force"), Ok)?;
        database = Database::start(site, engine, host.path(), commits)?;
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
    let load = Process::start(&mut engine.recorded_load(&database.home, 0)?, &site.fresh("load.log"))?;
    let probe = Probe::start(&database, 0)?;
    let mut loaded = Loaded { host, database, load, probe, probe_commits: 0 };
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

impl Loaded<'_> {
    /// Waits for more commits, with no client having seen an error, and gives the longest.
    fn goes_on(&mut self) -> Result<Duration> {
        let waits = self.probe.await_commits(PROGRESS)?;
        self.probe_commits += waits.len();
        self.load.ensure_running()?;
        ensure!(!self.load.log().contains("abort"), "a client failed:\n{}", self.load.log());
        Ok(waits.into_iter().max().unwrap_or_default())
    }

    /// Nothing is flushed or unmounted. Gives what the clients were told until then.
    fn crash(mut self) -> Result<Confirmed> {
        self.host.kill();
        self.database.server.kill();
        self.load.wait()?;
        let mut confirmed = self.database.engine.confirmed(&self.database.home)?;
        confirmed.insert(probe::CLIENT, (self.probe_commits + self.probe.finish()?.len()) as u64);
        Ok(confirmed)
    }
}

/// Each client's receipts run from 1 without a gap, to its last confirmed one or to the one after.
fn check_receipts(database: &Database, round: u32, confirmed: &Confirmed) -> Result<()> {
    let sql =
        format!("SELECT client, count(*), max(number) FROM receipts WHERE round = {round} GROUP BY client");
    let rows = database.query(&sql)?;
    for (client, &told) in confirmed {
        let row = rows.lines().find_map(|row| row.strip_prefix(&format!("{client}\t"))).unwrap_or("0\t0");
        let (count, last) = row.split_once('\t').with_context(|| format!("a strange row: {row}"))?;
        let (count, last): (u64, u64) = (count.parse()?, last.parse()?);
        ensure!(
            count == last && (told..=told + 1).contains(&count),
            "commits are lost: in round {round} client {client} saw {told} confirmed, and the database has \
             {count} of them, up to number {last}"
        );
    }
    Ok(())
}
