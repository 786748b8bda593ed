//! Rounds of: take snapshots of PostgreSQL's two volumes under load while a node fails, spoil the books, roll both back,
//! and check what the database then has (C21, C26).

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::Signal;

use crate::cluster::{Cluster, Host};
use crate::database::Database;
use crate::engine::{Commits, Engine, Kind};
use crate::loaded::Loaded;
use crate::probe;
use crate::site::Site;

/// What each rollback must undo. The checkpoint takes it to both volumes.
const MISTAKE: [&str; 2] = ["UPDATE pgbench_branches SET bbalance = bbalance + 1000000", "CHECKPOINT"];

#[derive(Args)]
pub struct Options {
    /// How many rollbacks; twelve meet each node, kind of failure and moment
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Take the two snapshots one after the other, to see the check fail
    #[arg(long)]
    apart: bool,
}

struct Trial<'a> {
    site: &'a Site,
    engine: &'a dyn Engine,
    cluster: Cluster<'a>,
    /// Leads to the log's present mount point.
    log_link: PathBuf,
}

/// The database, and the mounts of `db` and `wal`.
type Running<'a> = (Database<'a>, Host, Host);

pub fn run(site: &Site, options: &Options) -> Result<()> {
    let engine = &*Kind::Postgresql.engine(site)?;
    let mut trial =
        Trial { site, engine, cluster: Cluster::with_log_volume(site)?, log_link: site.fresh("wal") };
    trial.create()?;
    let mut running = trial.start()?;
    for round in 0..options.rounds {
        running = trial.play(running, round, options.apart).with_context(|| format!("in round {round}"))?;
    }
    let (database, data, log) = running;
    database.stop()?;
    [data, log].into_iter().try_for_each(|host| host.unmount().map(drop))?;
    trial.cluster.run_on_image(Command::new("/sbin/e2fsck").arg("-fn"))?;
    trial.cluster.compare_replicas()?;
    trial.cluster.run("volume verify wal")?;
    println!("PostgreSQL: sound after each of {} rollbacks, and all replicas are the same", options.rounds);
    Ok(())
}

impl<'a> Trial<'a> {
    fn mount(&self, arguments: &str) -> Result<(Host, Host)> {
        let (data, log) = (self.cluster.mount(arguments)?, self.cluster.mount_named("wal", arguments)?);
        fs::remove_file(&self.log_link).ok();
        symlink(log.path(), &self.log_link)?;
        Ok((data, log))
    }

    fn create(&self) -> Result<()> {
        let (data, log) = self.mount("--format")?;
        Database::create(self.site, self.engine, data.path())?;
        let inside = data.path().join("data/pg_wal");
        parvol_testbed::run(Command::new("mv").args::<_, &Path>([&inside, log.path()]))?;
        symlink(self.log_link.join("pg_wal"), inside)?;
        [data, log].into_iter().try_for_each(|host| host.unmount().map(drop))
    }

    fn start(&self) -> Result<Running<'a>> {
        let (data, log) = self.mount("")?;
        // Another process may have the number that it names by now.
        fs::remove_file(data.path().join("data/postmaster.pid")).ok();
        Ok((Database::start(self.site, self.engine, data.path(), Commits::Durable)?, data, log))
    }

    /// In every second round the node misses the snapshots. In the others it fails after them. It misses the rollback
    /// unless that is every fifth.
    fn play(&mut self, (database, data, log): Running<'a>, round: u32, apart: bool) -> Result<Running<'a>> {
        let (node, misses_snapshots) = (round % 3 + 1, round.is_multiple_of(2));
        let (stop, misses_rollback) =
            (if round % 4 < 2 { Signal::KILL } else { Signal::STOP }, round % 5 != 4);
        let earlier = count(&database, "true")?;
        let mut loaded = Loaded::start(self.site, data, database, round)?;
        loaded.goes_on()?;
        let (confirmed, snapshots) = (loaded.probe_commits, format!("db@{round} wal@{round}"));
        if misses_snapshots {
            self.cluster.signal(node, stop)?;
        }
        if apart {
            self.cluster.run(&format!("snapshot create wal@{round}"))?;
            loaded.goes_on()?;
            loaded.database.query("CHECKPOINT")?;
            self.cluster.run(&format!("snapshot create db@{round}"))?;
        } else {
            self.cluster.run(&format!("snapshot create {snapshots}"))?;
        }
        if !misses_snapshots {
            self.cluster.signal(node, stop)?;
        }
        MISTAKE.iter().try_for_each(|sql| loaded.database.query(sql).map(drop))?;
        loaded.goes_on()?;
        [loaded.kill_database()?, log].into_iter().try_for_each(|host| host.unmount().map(drop))?;

        let bring_back = |cluster: &mut Cluster| match stop {
            Signal::KILL => cluster.restart(node),
            _ => cluster.signal(node, Signal::CONT),
        };
        if !misses_rollback {
            bring_back(&mut self.cluster)?;
        }
        let began = Instant::now();
        let flag = if apart { " --different-instants" } else { "" };
        self.cluster.run(&format!("volume rollback {snapshots} --yes{flag}"))?;
        let took = began.elapsed();
        if misses_rollback {
            bring_back(&mut self.cluster)?;
        }

        let running = self.start()?;
        let kept = check(&running.0, round, earlier, confirmed)?;
        self.cluster.await_health()?;
        if let Some(last) = round.checked_sub(1) {
            ["db", "wal"]
                .iter()
                .try_for_each(|it| self.cluster.run(&format!("snapshot delete {it}@{last} --yes")))?;
        }
        let fate = if stop == Signal::KILL { "killed" } else { "paused" };
        println!(
            "PostgreSQL: round {round}, node {node} {fate}: rolled back in {took:.1?}, sound with {kept} new commits"
        );
        Ok(running)
    }
}

fn count(database: &Database, condition: &str) -> Result<usize> {
    Ok(database.query(&format!("SELECT count(*) FROM receipts WHERE {condition}"))?.trim().parse()?)
}

/// Gives how many of this round's commits the database has.
fn check(database: &Database, round: u32, earlier: usize, confirmed: usize) -> Result<usize> {
    let old = count(database, &format!("round < {round}"))?;
    ensure!(old == earlier, "earlier rounds had {earlier} commits, and now have {old}");
    let found = count(database, &format!("round = {round} AND client = {}", probe::CLIENT))?;
    ensure!(found >= confirmed, "commits are lost: {confirmed} preceded the snapshots, and {found} are left");
    let gaps =
        database.query("SELECT round, client FROM receipts GROUP BY 1, 2 HAVING count(*) <> max(number)")?;
    ensure!(
        gaps.trim().is_empty(),
        "commits are lost: the receipts of these rounds and clients have gaps: {gaps}"
    );
    database.check()?;
    count(database, &format!("round = {round}"))
}
