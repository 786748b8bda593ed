//! Head-of-line blocking: what a slow replica or a lost packet does to log appends, and how much of
//! that out-of-order acks prevent. Every condition is made for real, outside the code that ships.

mod condition;
mod network;
mod plot;
mod results;
mod slow_disk;
mod subject;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;

use self::condition::Condition;
pub use self::network::isolate;
use self::results::{Case, Results};
use self::subject::Subject;
use crate::fio::{Fio, Length};
use crate::options::Options;
use crate::workload::Workload;

const ORDERINGS: [&str; 2] = ["parallel", "strict"];
/// The depth of the workloads as they are defined, at which the targets are judged.
const FULL_DEPTH: u32 = 64;

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Head-of-line blocking")]
pub struct Settings {
    /// Instead, run steady with slow replicas and lost packets, with parallel and with strict ordering
    #[arg(long = "blocking", conflicts_with_all = ["workloads", "ordering", "uri", "age", "ramp", "new", "devices"])]
    pub is_wanted: bool,
    /// What goes wrong [default: each in turn]
    #[arg(long, value_delimiter = ',', requires = "is_wanted")]
    conditions: Vec<Condition>,
    /// The most writes in flight. Steady at 64 runs in every round, and all else in the first
    #[arg(long, value_delimiter = ',', default_value = "1,8,32,64", value_parser = clap::value_parser!(u32).range(1..=64))]
    depths: Vec<u32>,
    /// How long those other runs last [default: --seconds]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    sweep_seconds: Option<u64>,
    /// Where the plot goes
    #[arg(long, default_value = "target/blocking.svg", value_name = "PATH")]
    plot: PathBuf,
}

pub fn bench(options: &Options, data: &Path, fio: &Fio, durable: bool) -> Result<()> {
    ensure!(options.size <= options.chunk_size, "a node is the leader only if the volume is one chunk");
    network::prepare()?;
    let settings = &options.blocking;
    let sweep_seconds = settings.sweep_seconds.unwrap_or(options.seconds);
    let sweep = fio.lasting(Length::Seconds(sweep_seconds));
    let start = |ordering| Subject::start(options, ordering, data, fio, durable);
    let mut subjects = ORDERINGS.into_iter().map(start).collect::<Result<Vec<_>>>()?;

    let mut results = Results::new(options, sweep_seconds, durable);
    for round in 1..=options.rounds {
        for condition in Condition::among(&settings.conditions) {
            subjects.iter_mut().try_for_each(|subject| subject.arrange(condition))?;
            for case in cases(condition, &settings.depths).filter(|case| round == 1 || case.is_judged()) {
                for subject in &mut subjects {
                    let trial = subject.measure(if case.is_judged() { fio } else { &sweep }, case);
                    let trial = trial.with_context(|| format!("{case} with {}", subject.ordering()))?;
                    eprintln!("round {round} of {}: {trial}", options.rounds);
                    results.trials.push(trial);
                }
            }
        }
        // So that nobody always goes first.
        subjects.rotate_left(1);
    }
    subjects.iter().try_for_each(Subject::compare_replicas)?;
    println!("{}", if options.json { serde_json::to_string(&results)? } else { results.to_string() });
    plot::draw(&results, &settings.plot).with_context(|| format!("cannot draw {}", settings.plot.display()))
}

/// A healthy cluster also takes pages flat out, which is the experiment in the PolarFS paper.
fn cases(condition: Condition, depths: &[u32]) -> impl Iterator<Item = Case> {
    let flat_out = (condition == Condition::Healthy).then_some(Workload::Pages);
    let at_each = move |workload| depths.iter().map(move |&depth| Case { condition, workload, depth });
    [Workload::Steady].into_iter().chain(flat_out).flat_map(at_each)
}
