//! A database under a recorded load, and the check that it has kept what it confirmed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_testbed::Process;

use crate::cluster::Host;
use crate::database::Database;
use crate::engine::Confirmed;
use crate::probe::{self, Probe};
use crate::site::Site;

/// This many commits show that the database is going on.
const PROGRESS: usize = 200;

/// A host and all that runs on it. Dropping it is a crash, in which the disk goes first.
pub struct Loaded<'a> {
    pub host: Host,
    pub database: Database<'a>,
    load: Process,
    probe: Probe,
    pub probe_commits: usize,
}

impl<'a> Loaded<'a> {
    pub fn start(site: &Site, host: Host, database: Database<'a>, round: u32) -> Result<Self> {
        let mut load = database.engine.recorded_load(&database.home, round)?;
        let load = Process::start(&mut load, &site.fresh("load.log"))?;
        Ok(Self { probe: Probe::start(&database, round)?, host, database, load, probe_commits: 0 })
    }

    /// Waits for more commits, with no client having seen an error, and gives the longest.
    pub fn goes_on(&mut self) -> Result<Duration> {
        let waits = self.probe.await_commits(PROGRESS)?;
        self.probe_commits += waits.len();
        self.load.ensure_running()?;
        ensure!(!self.load.log().contains("abort"), "a client failed:\n{}", self.load.log());
        Ok(waits.into_iter().max().unwrap_or_default())
    }

    /// Nothing is flushed or unmounted. Gives what the clients were told until then.
    pub fn crash(mut self) -> Result<Confirmed> {
        self.host.kill();
        self.database.server.kill();
        self.confirmed()
    }

    /// Kills the database, and gives its host.
    pub fn kill_database(mut self) -> Result<Host> {
        self.database.server.kill();
        self.load.wait()?;
        Ok(self.host)
    }

    fn confirmed(mut self) -> Result<Confirmed> {
        self.load.wait()?;
        let mut confirmed = self.database.engine.confirmed(&self.database.home)?;
        confirmed.insert(probe::CLIENT, (self.probe_commits + self.probe.finish()?.len()) as u64);
        Ok(confirmed)
    }
}

/// Each client's receipts run from 1 without a gap, to its last confirmed one or to the one after.
pub fn check_receipts(database: &Database, round: u32, confirmed: &Confirmed) -> Result<()> {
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
