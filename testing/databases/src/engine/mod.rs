//! What differs between the databases: their commands, their loads and their own checks.

mod mariadb;
mod postgresql;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rustix::process::Signal;

use crate::site::Site;

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    Postgresql,
    Mariadb,
}

impl Kind {
    pub fn engine(self, site: &Site) -> Result<Box<dyn Engine>> {
        Ok(match self {
            Self::Postgresql => Box::new(postgresql::Postgresql::new(site)?),
            Self::Mariadb => Box::new(mariadb::Mariadb { options: site.options.clone() }),
        })
    }
}

/// Where one server keeps things.
pub struct Home {
    pub data: PathBuf,
    /// Its socket, and its clients' records.
    pub run: PathBuf,
}

/// When a server confirms a commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Commits {
    Durable,
    /// Before it has been written, which a crash must show up.
    Careless,
}

/// How many commits each client saw confirmed.
pub type Confirmed = BTreeMap<u32, u64>;

pub struct Figures {
    pub per_second: f64,
    /// Of whole transactions.
    pub p99: Duration,
}

pub trait Engine {
    fn name(&self) -> &'static str;
    fn create(&self, home: &Home) -> Result<()>;
    fn server(&self, home: &Home, commits: Commits) -> Command;
    /// Asks the server for a clean shutdown.
    fn stop_signal(&self) -> Signal;
    /// Reads SQL, prints each row at once with tabs between its columns, and ends at the first error.
    fn shell(&self, home: &Home) -> Command;
    /// The same for one statement.
    fn query(&self, home: &Home, sql: &str) -> Command;
    /// Makes the load's tables.
    fn fill(&self, home: &Home) -> Command;

    /// The usual load, unchanged.
    fn timed_load(&self, home: &Home, seconds: u64) -> Command;
    /// The usual load that reads as well as writes.
    fn mixed_load(&self, home: &Home, seconds: u64) -> Command {
        self.timed_load(home, seconds)
    }
    fn figures(&self, home: &Home, output: &str) -> Result<Figures>;

    /// The same load until the server dies. Each client numbers its transactions from 1, puts a
    /// receipt for each into it, and notes those that are confirmed.
    fn recorded_load(&self, home: &Home, round: u32) -> Result<Command>;
    fn confirmed(&self, home: &Home) -> Result<Confirmed>;

    /// The database's own check of its tables, and what the load's transactions keep true.
    fn check(&self, home: &Home) -> Result<()>;

    fn page_bytes(&self) -> u64;
    fn holds_pages(&self, file: &Path) -> bool;
    /// The files that a commit waits for.
    fn log_files(&self, home: &Home) -> Result<Vec<PathBuf>>;
}

/// The number that follows a label in a report.
fn number_after(label: &str, output: &str) -> Result<f64> {
    let number = output.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
    number.with_context(|| format!("no `{label}` in:\n{output}"))
}

/// The files of a directory whose names begin alike, by the rest of their names.
fn files_named(directory: &Path, prefix: &str) -> Result<Vec<(String, PathBuf)>> {
    let rest = |path: PathBuf| Some((path.file_name()?.to_str()?.strip_prefix(prefix)?.to_owned(), path));
    Ok(directory.read_dir()?.flatten().filter_map(|entry| rest(entry.path())).collect())
}
