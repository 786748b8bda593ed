//! The same load on the local disk and on a volume, in turn, so that both meet the machine in the same state.

use std::path::Path;
use std::time::Duration;
use std::{array, fmt, fs};

use anyhow::Result;
use clap::Args;
use comfy_table::{Table, presets};
use parvol_testbed::Process;

use crate::cluster::{Cluster, Host};
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::probe::{Probe, p99};
use crate::site::{MountPoint, Site};

const DISKS: [&str; 2] = ["local disk", "volume"];
/// A mount may hold a 64th of a node in dirty pages. With nodes only as large as the volume, the kernel would throttle
/// the database as it does on no real cluster. A node's file grows only as far as it needs to.
const NODE_MIB: u64 = 64 << 10;

#[derive(Args)]
pub struct Options {
    /// How often the load runs on each disk
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// How long each run lasts
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=240))]
    pub seconds: u64,
}

impl fmt::Display for Options {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "median (range) of {} runs of {} s", self.rounds, self.seconds)
    }
}

/// A directory on the disk under test, and a mounted volume whose three replicas share that disk.
pub struct Disks<'a> {
    local: MountPoint,
    host: Host,
    cluster: Cluster<'a>,
}

impl<'a> Disks<'a> {
    pub fn new(site: &'a Site) -> Result<Self> {
        let cluster = Cluster::with_node_capacity(site, "10G", NODE_MIB.max(site.disk_mib()))?;
        let local = site.disk.path().join("local");
        fs::create_dir(&local)?;
        Ok(Self { local: MountPoint::showing(site, &local)?, host: cluster.mount("--format")?, cluster })
    }

    pub fn roots(&self) -> [&Path; 2] {
        [&self.local.0, self.host.path()]
    }

    /// Calls `measure` with each root in each round, and gives a table of the figures.
    pub fn compare<const N: usize>(
        &self,
        options: &Options,
        heads: [&str; N],
        measure: impl Fn(&Path, u32) -> Result<[f64; N]>,
    ) -> Result<String> {
        let mut runs: [Vec<[f64; N]>; 2] = Default::default();
        for round in 0..options.rounds {
            // So that neither always goes first.
            for disk in [round, round + 1].map(|turn| turn as usize % 2) {
                let run = measure(self.roots()[disk], round)?;
                let figures = heads.iter().zip(run).map(|(head, figure)| format!("{head} {figure:.0}"));
                eprintln!("{}: {}", DISKS[disk], figures.collect::<Vec<_>>().join("; "));
                runs[disk].push(run);
            }
        }
        Ok(table(heads, &runs))
    }

    /// Unmounts the volume, and compares its replicas.
    pub fn finish(self) -> Result<()> {
        self.host.unmount()?;
        self.cluster.compare_replicas()
    }
}

pub fn run(site: &Site, engine: &dyn Engine, options: &Options) -> Result<()> {
    let disks = Disks::new(site)?;
    disks.roots().iter().try_for_each(|root| Database::create(site, engine, root))?;
    let heads = ["transactions/s", "their p99, µs", "commit p99, µs"];
    let table = disks.compare(options, heads, |root, round| measure(site, engine, root, round, options))?;
    disks.finish()?;
    println!(
        "{}, {} clients on {} MiB: {options}\n{table}\n",
        engine.name(),
        site.options.clients,
        site.options.mib
    );
    Ok(())
}

/// The server runs only for its turn, so that its checkpoints do not fall into another's.
fn measure(site: &Site, engine: &dyn Engine, root: &Path, round: u32, options: &Options) -> Result<[f64; 3]> {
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
    let micros = |wait: Duration| wait.as_secs_f64() * 1e6;
    Ok([figures.per_second, micros(figures.p99), micros(commit)])
}

fn table<const N: usize>(heads: [&str; N], runs: &[Vec<[f64; N]>; 2]) -> String {
    // For each disk and figure: the median, the least and the most.
    let summaries = runs.each_ref().map(|runs| {
        array::from_fn::<_, N, _>(|column| {
            let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
            values.sort_by(f64::total_cmp);
            (values[values.len() / 2], values[0], values[values.len() - 1])
        })
    });
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header([""].into_iter().chain(heads));
    let mut add_row =
        |name: &str, cells: [String; N]| _ = table.add_row([name.to_owned()].into_iter().chain(cells));
    for (disk, summary) in DISKS.iter().zip(summaries) {
        add_row(disk, summary.map(|(median, least, most)| format!("{median:.0} ({least:.0}-{most:.0})")));
    }
    add_row(
        "ratio",
        array::from_fn(|column| format!("{:.2}", summaries[1][column].0 / summaries[0][column].0)),
    );
    table.trim_fmt()
}
