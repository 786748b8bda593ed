//! Real databases on a mounted volume. It runs as root, and calls sudo if it has to.

mod bench;
mod cluster;
mod database;
mod engine;
mod extents;
mod faults;
mod loaded;
mod pages;
mod probe;
mod rollbacks;
mod site;
mod trace;
mod upgrade;

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};

use crate::engine::{Engine, Kind};
use crate::site::Site;

/// Runs PostgreSQL and MariaDB on a mounted volume
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    task: Task,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Task {
    /// Kill and pause leaders, kill the gateway and then the database's host, and look for every confirmed commit
    Faults(faults::Options),
    /// Take a snapshot under load, and start a second server from it
    Snapshot,
    /// Roll PostgreSQL, with its log on a second volume, back to snapshots that were taken under load while nodes fail
    Rollbacks(rollbacks::Options),
    /// Upgrade every role under load, one at a time, and go back once before the level is raised
    UpgradeTo {
        /// A program with a further level, from `scripts/build-version next`
        next: PathBuf,
    },
    /// The same from the last release to this program
    RollFrom {
        /// That release's program, from `scripts/build-version 0.4.0`
        last: PathBuf,
    },
    /// Measure on a local disk and on a volume, in turn
    Bench(bench::Options),
    /// Count the pages that reach the gateway in more than one request
    Pages(pages::Options),
    /// Record the requests that reach the volume under a steady load
    Trace(trace::Options),
}

#[derive(Args, Clone)]
struct Options {
    /// Which databases
    #[arg(long, global = true, value_delimiter = ',', default_value = "postgresql,mariadb")]
    engine: Vec<Kind>,
    /// About how much the tables hold; the database's cache is a quarter of that
    #[arg(long, global = true, default_value_t = 256, value_parser = clap::value_parser!(u64).range(32..))]
    mib: u64,
    /// How many clients pgbench or sysbench runs
    #[arg(long, global = true, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=64))]
    clients: u32,
    /// Options for ext4, as for `mount -o`
    #[arg(long, global = true, default_value = "defaults")]
    mount_options: String,
    /// A directory on the disk to use; what is put there is removed afterwards
    #[arg(long, global = true, default_value = "target")]
    dir: PathBuf,
    /// Where scripts/unpack has put PostgreSQL
    #[arg(long, global = true, default_value = "target/debian/postgresql")]
    postgresql: PathBuf,
    /// The binary to test [default: the one beside this program]
    #[arg(long, global = true)]
    parvol: Option<PathBuf>,
}

impl Options {
    fn binary(&self) -> Result<PathBuf> {
        Ok(self.parvol.clone().unwrap_or(env::current_exe()?.with_file_name("parvol")))
    }

    /// With less than the least, InnoDB's clients spend their time waiting for a free page.
    fn cache_mib(&self) -> u64 {
        (self.mib / 4).max(32)
    }
}

fn main() -> ExitCode {
    match run(&Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("parvol-databases: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(Cli { task, options }: &Cli) -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        let failure = Command::new("sudo").arg(env::current_exe()?).args(env::args_os().skip(1)).exec();
        return Err(failure).context("mounting takes root, and sudo did not run");
    }
    parvol_testbed::catch_signals()?;
    let with_each_engine = |task: &dyn Fn(&Site, &dyn Engine) -> Result<()>| {
        options.engine.iter().try_for_each(|kind| {
            on_new_site(options, |site| {
                let engine = kind.engine(site)?;
                task(site, &*engine).context(engine.name())
            })
        })
    };
    match task {
        Task::Faults(task) => task.machines.iter().try_for_each(|&machines| {
            with_each_engine(&|site, engine| faults::run(site, engine, task, machines))
        }),
        Task::Snapshot => with_each_engine(&faults::start_from_snapshot),
        Task::Rollbacks(task) => on_new_site(options, |site| rollbacks::run(site, task)),
        Task::UpgradeTo { next } => {
            with_each_engine(&|site, engine| upgrade::rolling::to_next(site, engine, next))
        }
        Task::RollFrom { last } => {
            with_each_engine(&|site, engine| upgrade::rolling::from_last(site, engine, last))
        }
        Task::Bench(task) => task
            .shapes()
            .try_for_each(|shape| with_each_engine(&|site, engine| bench::run(site, engine, task, shape))),
        Task::Pages(task) => with_each_engine(&|site, engine| pages::run(site, engine, task)),
        Task::Trace(task) => with_each_engine(&|site, engine| trace::run(site, engine, task)),
    }
}

fn on_new_site(options: &Options, task: impl FnOnce(&Site) -> Result<()>) -> Result<()> {
    let site = Site::new(options)?;
    task(&site).inspect_err(|_| site.print_logs())
}
