//! The log's tail beside greedy neighbours, rebuilds and slow machines, against its value on the same cluster
//! just before. Every condition is made for real, outside the code that ships.

mod condition;
mod delay;
mod figure_table;
mod load;
pub mod many_volumes;
pub mod network;
mod nodes;
mod results;
mod slow_disk;
pub mod snapshot_costs;
mod snapshots;
mod subject;
mod versions;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::Result;
use clap::{Args, ValueEnum};
use parvol_testbed::Disks;

pub use self::condition::Condition;
use self::results::{Results, Trial};
pub use self::results::{footer, table};
pub use self::subject::{Load, Outcome, Subject};
use crate::options::Options;
use crate::probe::Probe;
use crate::workload::{Job, Workload};

/// A rate needs less time than a tail.
const MOST_SECONDS_ALONE: u64 = 3;

#[derive(Args, Clone, Debug)]
#[group(skip)]
#[command(next_help_heading = "Trouble")]
pub struct Settings {
    /// Instead, run steady on four nodes beside each of these, or all, and compare with a healthy run just before
    ///
    /// The defaults are then 3 rounds, and two volumes of 1G in chunks of 64M.
    #[arg(long, num_args = 0.., value_delimiter = ',', value_name = "CONDITIONS")]
    #[arg(conflicts_with_all = ["workloads", "uri", "ramp", "new", "devices", "ceph", "save"])]
    trouble: Option<Vec<Condition>>,
    /// Instead, time snapshots, reads through 200 of them, a backup to memory, its restore and a clone
    #[arg(long, conflicts_with_all = ["trouble", "is_wanted", "workloads", "uri", "ceph", "save", "json"])]
    pub snapshots: bool,
    /// Instead, write pages to this many volumes at once, in six chunks of each and with TLS: paced, and flat out
    #[arg(long, num_args = 0..=1, default_missing_value = "100", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=400))]
    #[arg(conflicts_with_all = ["trouble", "is_wanted", "snapshots", "workloads", "through", "tls", "uri", "ceph", "save", "json"])]
    pub volumes: Option<u32>,
    /// Do not measure what a neighbour, a drain or a rebuild gets on an idle cluster
    #[arg(long, requires = "trouble")]
    skip_alone: bool,
    /// Appends and pages a second; for --blocking 500,4000, which strict ordering can carry too
    #[arg(long, value_parser = rates, value_name = "APPENDS,PAGES")]
    #[arg(default_value = "1000,12000", default_value_if("is_wanted", "true", "500,4000"))]
    pub rates: [u32; 2],
}

impl Settings {
    pub fn is_wanted(&self) -> bool {
        self.trouble.is_some()
    }

    /// The log, and the pages.
    pub fn steady(&self) -> Vec<Job> {
        let jobs = Workload::Steady.jobs().into_iter().zip(self.rates);
        jobs.map(|(job, rate)| Job { per_second: Some(rate), ..job }).collect()
    }
}

fn rates(text: &str) -> Result<[u32; 2], &'static str> {
    let rate = |text: &str| text.parse().ok().filter(|rate| (1..=1_000_000).contains(rate));
    let both = text.split_once(',').and_then(|(appends, pages)| Some([rate(appends)?, rate(pages)?]));
    both.ok_or("write two rates like 1000,12000")
}

pub fn bench(options: &Options, disks: &Disks, scratch: &Path, durable: bool) -> Result<()> {
    let settings = &options.trouble;
    let chosen = settings.trouble.as_deref().filter(|it| !it.is_empty());
    let probe = durable.then(|| Probe::calibrate(&disks.local().join("probe"))).transpose()?;
    let start = |build| Subject::start(options, build, disks, scratch, durable);
    let mut subjects = options.builds().into_iter().map(start).collect::<Result<Vec<_>>>()?;

    let mut results = Results::new(options, durable);
    for round in 1..=options.rounds {
        let measure = |subject: &mut Subject, condition, load: &Load| -> Result<_> {
            if !probe.as_ref().map_or(Ok(true), Probe::await_calm)? {
                eprintln!("the disk is still slow");
            }
            let outcome = subject.measure(condition, load)?;
            eprintln!("round {round} of {}: {condition:17} {outcome}", options.rounds);
            Ok(outcome)
        };
        for &condition in chosen.unwrap_or(Condition::value_variants()) {
            let (seconds, has_small_packets) = (options.seconds, condition.lost_per_thousand() > 0);
            let load = Load { jobs: settings.steady(), seconds, has_small_packets };
            let idle = Load { jobs: Vec::new(), seconds: seconds.min(MOST_SECONDS_ALONE), has_small_packets };
            for subject in &mut subjects {
                let healthy = measure(subject, Condition::Healthy, &load)?;
                let troubled = measure(subject, condition, &load)?;
                let alone = (condition.is_greedy() && !settings.skip_alone)
                    .then(|| measure(subject, condition, &idle));
                results.trials.push(Trial { condition, healthy, troubled, alone: alone.transpose()? });
            }
        }
        // So that nobody always goes first.
        subjects.rotate_left(1);
    }
    subjects.iter().try_for_each(Subject::compare_replicas)?;
    println!("{}", if options.json { serde_json::to_string(&results)? } else { results.to_string() });
    Ok(())
}

/// Does `step` again and again on another thread, for as long as `work` runs.
fn repeat_during<T>(
    mut step: impl FnMut() -> Result<()> + Send,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let repeater = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                step()?;
            }
            Ok(())
        });
        let done = work();
        is_done.store(true, Ordering::Relaxed);
        repeater.join().expect("a step does not panic").and(done)
    })
}
