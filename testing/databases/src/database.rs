//! A running database server, of either kind.

use std::path::Path;

use anyhow::Result;
use parvol_testbed::{Process, run};

use crate::cluster::Host;
use crate::engine::{Commits, Engine, Home};
use crate::site::{Cgroup, Site, make_home};

/// Every recorded transaction leaves a row here.
const RECEIPTS: &str =
    "CREATE TABLE receipts (round int, client int, number int, PRIMARY KEY (round, client, number))";

/// Dropping it kills the server.
pub struct Database<'a> {
    pub engine: &'a dyn Engine,
    pub home: Home,
    pub server: Process,
}

impl<'a> Database<'a> {
    /// Makes a database under `root`, fills it and shuts it down.
    pub fn create(site: &Site, engine: &'a dyn Engine, root: &Path) -> Result<()> {
        let home = home(site, root)?;
        make_home(&home.data)?;
        engine.create(&home)?;
        let database = Self::start(site, engine, root, Commits::Durable)?;
        database.query(RECEIPTS)?;
        run(&mut engine.fill(&database.home))?;
        database.stop()
    }

    /// Returns when it has recovered and answers.
    pub fn start(site: &Site, engine: &'a dyn Engine, root: &Path, commits: Commits) -> Result<Self> {
        Self::start_in(site, engine, root, commits, None)
    }

    /// The same on a mount, and in its cgroup if it has one.
    pub fn start_on(site: &Site, engine: &'a dyn Engine, host: &Host, commits: Commits) -> Result<Self> {
        Self::start_in(site, engine, host.path(), commits, host.cgroup.as_ref())
    }

    fn start_in(
        site: &Site,
        engine: &'a dyn Engine,
        root: &Path,
        commits: Commits,
        cgroup: Option<&Cgroup>,
    ) -> Result<Self> {
        let home = home(site, root)?;
        let command = engine.server(&home, commits);
        let mut command = cgroup.map(|cgroup| cgroup.unprivileged(&command)).unwrap_or(command);
        let mut server = Process::start(&mut command, &site.fresh("database.log"))?;
        server.await_that("the database answers", |_| run(&mut engine.query(&home, "SELECT 1")).is_ok())?;
        Ok(Self { engine, home, server })
    }

    pub fn query(&self, sql: &str) -> Result<String> {
        run(&mut self.engine.query(&self.home, sql))
    }

    pub fn check(&self) -> Result<()> {
        self.engine.check(&self.home)
    }

    pub fn stop(mut self) -> Result<()> {
        self.server.stop(self.engine.stop_signal()).map(drop)
    }
}

fn home(site: &Site, root: &Path) -> Result<Home> {
    let run = site.fresh("run");
    make_home(&run)?;
    Ok(Home { data: root.join("data"), run })
}
