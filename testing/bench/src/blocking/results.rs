//! The trials, and the tables of them.

use std::collections::BTreeSet;
use std::fmt;

use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;

use super::condition::{Condition, Goal};
use super::network::Packets;
use super::{FULL_DEPTH, ORDERINGS};
use crate::options::Options;
use crate::report::{DELIVERED, Figures, Run, Spread};
use crate::workload::{Job, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Case {
    pub workload: Workload,
    pub condition: Condition,
    /// The most page writes in flight. Log appends go beside them, one at a time.
    pub depth: u32,
}

impl Case {
    pub fn jobs(self) -> Vec<Job> {
        self.workload.jobs().into_iter().map(|job| Job { depth: job.depth.min(self.depth), ..job }).collect()
    }

    pub fn is_judged(self) -> bool {
        (self.workload, self.depth) == (Workload::Steady, FULL_DEPTH)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:22} depth {:2}", self.condition, self.depth)
    }
}

/// One case with one ordering, once.
#[derive(Debug, Serialize)]
pub struct Trial {
    pub case: Case,
    pub run: Run,
    pub packets: Packets,
    /// How many of a disk's operations were held back.
    pub delayed: u64,
}

impl Trial {
    pub fn p99_us(&self) -> f64 {
        self.run.streams[0].p99_us
    }

    pub fn pages_per_second(&self) -> f64 {
        self.run.streams.last().map_or(0.0, |pages| pages.per_second)
    }

    fn p999_us(&self) -> f64 {
        self.run.streams[0].p999_us
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { case, run, packets, delayed } = self;
        let Figures { p999_us, max_us, .. } = run.streams[0];
        write!(f, "{case} {run}, p99.9 {p999_us:.0} us, max {max_us:.0} us; ")?;
        write!(f, "{} dropped, {delayed} delayed", packets.dropped)
    }
}

#[derive(Debug, Serialize)]
pub struct Results {
    settings: String,
    pub durable: bool,
    pub trials: Vec<Trial>,
}

impl Results {
    pub fn new(options: &Options, sweep_seconds: u64, durable: bool) -> Self {
        let Options { rounds, seconds, size, .. } = options;
        let settings = format!(
            "Steady at depth {FULL_DEPTH}: medians (and ranges) of {rounds} rounds of {seconds} s. All else: \
             one run of {sweep_seconds} s. One chunk of {} MiB, MTU 1500",
            size >> 20
        );
        Self { settings, durable, trials: Vec::new() }
    }

    pub fn cases(&self) -> BTreeSet<Case> {
        self.trials.iter().map(|trial| trial.case).collect()
    }

    /// The case must be one of [`Self::cases`].
    pub fn spread(&self, case: Case, ordering: &str, value: impl Fn(&Trial) -> f64) -> Spread {
        let trials = self.trials.iter().filter(|trial| trial.case == case && trial.run.target == ordering);
        Spread::of(trials.map(value)).expect("every case ran with both orderings")
    }

    fn verdict(&self, case: Case, goal: Goal) -> String {
        let median = |case, value: fn(&Trial) -> f64| self.spread(case, ORDERINGS[0], value).median;
        let healthy = median(Case { condition: Condition::Healthy, ..case }, Trial::p99_us);
        let (what, value, bound, unit) = match goal {
            Goal::P99Within(times) => ("p99", median(case, Trial::p99_us) / healthy, times, "x"),
            Goal::P99UnderMs(ms) => ("p99", median(case, Trial::p99_us) / 1e3, ms, " ms"),
            Goal::P999UnderMs(ms) => ("p99.9", median(case, Trial::p999_us) / 1e3, ms, " ms"),
        };
        let verdict = match (value <= bound, median(case, |trial| trial.run.delivered()) >= DELIVERED) {
            (false, _) => "MISSED",
            (true, false) => "NOT AT THE OFFERED RATE",
            (true, true) => "met",
        };
        format!("{}: {what} {value:.2}{unit} against {bound}{unit}, {verdict}", case.condition)
    }

    fn comparison(&self) -> Table {
        let header = ["", "", "depth", "p50, us", "strict", "p99, us", "strict", "pages/s", "strict"];
        let values: [fn(&Trial) -> f64; 3] =
            [|trial| trial.run.streams[0].p50_us, Trial::p99_us, Trial::pages_per_second];
        let rows = self.cases().into_iter().map(|case| {
            let medians =
                values.iter().flat_map(|value| ORDERINGS.map(|it| self.spread(case, it, value).median));
            let labels = [case.workload.to_string(), case.condition.to_string(), case.depth.to_string()];
            labels.into_iter().chain(medians.map(|median| format!("{median:.0}"))).collect()
        });
        table(&header, 2, rows)
    }

    fn tails(&self) -> Table {
        let header = ["parallel", "log p99, us", "p99.9", "max", "pages/s", "dropped", "%"];
        let rows = self.cases().into_iter().filter(|case| case.is_judged()).map(|case| {
            let spread = |value: fn(&Trial) -> f64| self.spread(case, ORDERINGS[0], value);
            let Spread { least, median, most } = spread(Trial::p99_us);
            vec![
                case.condition.to_string(),
                format!("{median:.0} ({least:.0}-{most:.0})"),
                format!("{:.0}", spread(Trial::p999_us).median),
                format!("{:.0}", spread(|trial| trial.run.streams[0].max_us).most),
                format!("{:.0}", spread(Trial::pages_per_second).median),
                format!("{:.0}", spread(|trial| trial.packets.dropped as f64).median),
                format!(
                    "{:.2}",
                    spread(|it| 100.0 * it.packets.dropped as f64 / it.packets.arrived as f64).median
                ),
            ]
        });
        table(&header, 1, rows)
    }
}

fn table(header: &[&str], labels: usize, rows: impl Iterator<Item = Vec<String>>) -> Table {
    let mut table = Table::new();
    table.load_style(presets::ASCII_MARKDOWN).set_header(header).add_rows(rows);
    table.column_iter_mut().skip(labels).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}.", self.settings)?;
        writeln!(f, "Waits are of log appends under steady, and of pages when those run flat out.")?;
        writeln!(f, "\n{}\n\n{}\n", self.comparison(), self.tails())?;
        for case in self.cases().into_iter().filter(|case| case.is_judged()) {
            case.condition
                .goals()
                .iter()
                .try_for_each(|&goal| writeln!(f, "{}", self.verdict(case, goal)))?;
        }
        if !self.durable {
            writeln!(f, "! The directory is in memory: NOTHING WAS DURABLE.")?;
        }
        write!(f, "After each run, every block was read back and held its last write.")
    }
}
