//! The same load on the local disk and on a volume, in turn, so that both meet the machine in the same state.

use std::time::Duration;
use std::{array, fs};

use anyhow::Result;
use clap::Args;
use comfy_table::{Table, presets};
use parvol_testbed::{DiskLayout, Disks, Machines, Process};

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::probe::{Probe, p99};
use crate::site::{MountPoint, Site};

const DISKS: [&str; 2] = ["local disk", "volume"];
const HEADS: [&str; 3] = ["transactions/s", "their p99, µs", "commit p99, µs"];

type Figures = [f64; HEADS.len()];

#[derive(Args)]
pub struct Options {
    /// How many turns the local disk and the volume each have
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// How long each turn lasts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=240))]
    seconds: u64,
    /// Where the copies lie. Each is measured by itself
    #[arg(long, value_delimiter = ',', default_value = "each,one")]
    disks: Vec<DiskLayout>,
    /// What the nodes take their machines for. Each is measured by itself
    #[arg(long, value_delimiter = ',', default_value = "metal,vm")]
    machines: Vec<Machines>,
}

impl Options {
    pub fn shapes(&self) -> impl Iterator<Item = (DiskLayout, Machines)> {
        self.disks.iter().flat_map(|&layout| self.machines.iter().map(move |&machines| (layout, machines)))
    }
}

pub fn run(
    site: &Site,
    engine: &dyn Engine,
    options: &Options,
    (layout, machines): (DiskLayout, Machines),
) -> Result<()> {
    let disks = Disks::new(layout, site.disk.path())?;
    let cluster = Cluster::deploy(site, &disks, machines)?;
    let local = disks.local().join("local");
    fs::create_dir(&local)?;
    let (local, host) = (MountPoint::showing(site, &local)?, cluster.mount("--format")?);
    let roots = [&*local.0, host.path()];
    roots.iter().try_for_each(|root| Database::create(site, engine, root))?;
    let start = |root| Database::start(site, engine, root, Commits::Durable);
    let databases = [start(roots[0])?, start(roots[1])?];

    let mut runs: [Vec<Figures>; 2] = Default::default();
    for round in 0..options.rounds {
        // In random order, so that whatever the machine does meets both alike.
        let first = usize::from(rand::random::<bool>());
        for disk in [first, 1 - first] {
            runs[disk].push(measure(site, engine, &databases[disk], round, options)?);
            // Or its dirty pages would be written in the other's turn.
            parvol_testbed::run(std::process::Command::new("sync").arg("--file-system").arg(roots[disk]))?;
        }
    }
    databases.into_iter().try_for_each(|database| database.check().and_then(|()| database.stop()))?;
    host.unmount()?;
    cluster.compare_replicas()?;
    let (Options { rounds, seconds, .. }, crate::Options { clients, mib, .. }) = (options, &site.options);
    println!("{}, {clients} clients on {mib} MiB; {machines}; {layout}", engine.name());
    println!("Median (range) of {rounds} turns of {seconds} s\n{}\n", table(&runs));
    Ok(())
}

fn measure(
    site: &Site,
    engine: &dyn Engine,
    database: &Database,
    round: u32,
    options: &Options,
) -> Result<Figures> {
    let mut load = engine.timed_load(&database.home, options.seconds);
    let mut load = Process::start(&mut load, &site.fresh("load.log"))?;
    let mut probe = Probe::start(database, round)?;
    let output = load.finish()?;
    let commit = p99(probe.await_commits(0)?)?;
    drop(probe);
    let figures = engine.figures(&database.home, &output)?;
    let micros = |wait: Duration| wait.as_secs_f64() * 1e6;
    Ok([figures.per_second, micros(figures.p99), micros(commit)])
}

fn table(runs: &[Vec<Figures>; 2]) -> String {
    // For each disk and figure: the median, the least and the most.
    let summaries = runs.each_ref().map(|runs| {
        array::from_fn::<_, { HEADS.len() }, _>(|column| {
            let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
            values.sort_by(f64::total_cmp);
            (values[values.len() / 2], values[0], values[values.len() - 1])
        })
    });
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header([""].into_iter().chain(HEADS));
    let mut add_row = |name: &str, cells: [String; HEADS.len()]| {
        _ = table.add_row([name.to_owned()].into_iter().chain(cells))
    };
    for (disk, summary) in DISKS.iter().zip(summaries) {
        add_row(disk, summary.map(|(median, least, most)| format!("{median:.0} ({least:.0}-{most:.0})")));
    }
    add_row(
        "ratio",
        array::from_fn(|column| format!("{:.2}", summaries[1][column].0 / summaries[0][column].0)),
    );
    table.trim_fmt()
}
