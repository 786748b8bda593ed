//! Head-of-line blocking: what a slow replica or a lost packet does to log appends, and how much of
//! that out-of-order acks prevent. Every condition is made for real, outside the code that ships.

pub mod plot;
mod results;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parvol_testbed::{DiskLayout, Disks};

use self::results::{Case, Results, Trial};
use crate::options::{Build, Options};
use crate::trouble::{Condition, Load, Subject};
use crate::workload::Workload;

const ORDERINGS: [&str; 2] = ["parallel", "strict"];
/// The depth of the workloads as they are defined.
const FULL_DEPTH: u32 = 64;

#[derive(Args, Clone, Debug)]
#[group(skip)]
#[command(next_help_heading = "Head-of-line blocking")]
pub struct Settings {
    /// Instead, run steady with slow replicas and lost packets, with parallel and with strict ordering
    #[arg(long = "blocking", conflicts_with_all = ["workloads", "ordering", "uri", "trouble", "ramp", "new", "devices"])]
    pub is_wanted: bool,
    /// What goes wrong: any of those of --trouble that three nodes and one volume allow
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "loss,slow-follower,loss-and-slow-follower",
        hide_possible_values = true,
        requires = "is_wanted"
    )]
    conditions: Vec<Condition>,
    /// The most page writes in flight
    #[arg(long, value_delimiter = ',', default_value = "1,8,32,64", value_parser = clap::value_parser!(u32).range(1..=64))]
    depths: Vec<u32>,
    /// How long pages are written flat out [default: --seconds]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    sweep_seconds: Option<u64>,
    /// Where the plot goes
    #[arg(long, default_value = "target/blocking.svg", value_name = "PATH")]
    plot: PathBuf,
}

pub fn bench(options: &Options, all: &Disks, scratch: &Path, durable: bool) -> Result<()> {
    ensure!(options.size <= options.chunk_size, "a node is the leader only if the volume is one chunk");
    let settings = &options.blocking;
    let sweep_seconds = settings.sweep_seconds.unwrap_or(options.seconds);
    let start = |ordering: &str, disks: &Disks, scratch: &Path| {
        let mut options = options.clone();
        options.ordering = ordering.into();
        let build = Build { name: ordering.into(), tls: options.tls, ..options.builds().swap_remove(0) };
        Subject::start(&options, build, disks, scratch, durable)
    };

    let mut results = Results::new(options, sweep_seconds, durable);
    // The healthy run is what the others are compared with.
    let conditions: BTreeSet<_> = settings.conditions.iter().copied().chain([Condition::Healthy]).collect();
    for round in 1..=options.rounds {
        // Two clusters that are alike can differ by a third in speed, for as long as they run.
        let (disks, scratch) = (Disks::new(DiskLayout::One, all.local())?, tempfile::tempdir_in(scratch)?);
        let subjects = ORDERINGS.into_iter().map(|ordering| start(ordering, &disks, scratch.path()));
        let mut subjects = subjects.collect::<Result<Vec<_>>>()?;
        // So that nobody always goes first.
        subjects.rotate_left(round as usize % 2);
        for case in conditions.iter().flat_map(|&condition| cases(condition, &settings.depths)) {
            let seconds = if case.workload == Workload::Steady { options.seconds } else { sweep_seconds };
            let load = Load { jobs: case.jobs(options), seconds, has_small_packets: true };
            for subject in &mut subjects {
                let outcome = subject.measure(case.condition, &load).with_context(|| case.to_string())?;
                eprintln!("round {round} of {}: {case} {outcome}", options.rounds);
                results.trials.push(Trial { case, outcome });
            }
        }
        subjects.iter().try_for_each(Subject::compare_replicas)?;
    }
    println!("{}", if options.json { serde_json::to_string(&results)? } else { results.to_string() });
    plot::draw(&results.to_string(), &settings.plot)
        .with_context(|| format!("cannot draw {}", settings.plot.display()))
}

/// Pages flat out are the experiment in the PolarFS paper.
fn cases(condition: Condition, depths: &[u32]) -> impl Iterator<Item = Case> {
    let at_each = move |workload| depths.iter().map(move |&depth| Case { condition, workload, depth });
    [Workload::Steady, Workload::Pages].into_iter().flat_map(at_each)
}
