//! The same database on three disks, in turn, so that all meet the same machine in the same mood.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use comfy_table::{Table, presets};
use parvol_testbed::Process;

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::local;
use crate::probe::{Probe, p99};
use crate::site::Site;

const DISKS: [&str; 3] = ["local disk", "local file, mounted", "volume"];

#[derive(Args)]
pub struct Options {
    /// How often the load runs on each disk
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// How long each run lasts
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=240))]
    seconds: u64,
}

/// Transactions a second, and the p99 of a transaction and of a commit in milliseconds.
type Run = [f64; 3];

pub fn run(site: &Site, engine: &dyn Engine, options: &Options) -> Result<()> {
    let cluster = Cluster::start(site, "10G")?;
    let (directory, file, host) =
        (local::directory(site)?, local::mounted_file(site)?, cluster.mount("--format")?);
    let roots = [&directory.0, &file.path, host.path()];
    roots.iter().try_for_each(|root| Database::create(site, engine, root))?;

    let mut runs: [Vec<Run>; 3] = Default::default();
    for round in 0..options.rounds {
        // So that none always goes first.
        for disk in (round as usize..).take(DISKS.len()).map(|turn| turn % DISKS.len()) {
            let run = measure(site, engine, roots[disk], round, options)?;
            eprintln!("{} on {}: {:.0}/s, commit p99 {:.2} ms", engine.name(), DISKS[disk], run[0], run[2]);
            runs[disk].push(run);
        }
    }
    host.unmount()?;
    cluster.compare_replicas()?;

    let (Options { rounds, seconds }, crate::Options { clients, mib, .. }) = (options, &site.options);
    println!(
        "{}, {clients} clients on {mib} MiB: median (range) of {rounds} runs of {seconds} s",
        engine.name()
    );
    println!("{}\n", table(&runs));
    Ok(())
}

/// The server runs only for its turn, so that its checkpoints do not fall into another's.
fn measure(site: &Site, engine: &dyn Engine, root: &Path, round: u32, options: &Options) -> Result<Run> {
    let database = Database::start(site, engine, root, Commits::Durable)?;
    let mut load = engine.timed_load(&database.home, options.seconds);
    let mut load = Process::start(&mut load, &site.fresh("load.log"))?;
    let mut probe = Probe::start(&database, round)?;
    let output = load.finish()?;
    let commit = p99(probe.await_commits(0)?)?;
    drop(probe);
    let figures = engine.figures(&database.home, &output)?;
    if round + 1 == options.rounds {
        database.check()?;
    }
    database.stop()?;
    parvol_testbed::run(std::process::Command::new("sync").arg("--file-system").arg(root))?;
    let millis = |wait: Duration| wait.as_secs_f64() * 1e3;
    Ok([figures.per_second, millis(figures.p99), millis(commit)])
}

fn table(runs: &[Vec<Run>; 3]) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(["", "transactions/s", "their p99, ms", "commit p99, ms"]);
    for (disk, runs) in DISKS.iter().zip(runs) {
        let cell = |(column, digits): (usize, usize)| {
            let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
            values.sort_by(f64::total_cmp);
            let (least, median, most) = (values[0], values[values.len() / 2], values[values.len() - 1]);
            format!("{median:.digits$} ({least:.digits$}-{most:.digits$})")
        };
        table.add_row([disk.to_string()].into_iter().chain([(0, 0), (1, 2), (2, 2)].map(cell)));
    }
    table.trim_fmt()
}
