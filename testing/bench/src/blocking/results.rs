//! The trials, and the tables of them.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::{FULL_DEPTH, ORDERINGS};
use crate::options::Options;
use crate::report::{DELIVERED, Figures, Spread, delivered};
use crate::trouble::{Condition, Outcome, footer, table};
use crate::workload::{Job, Workload};

/// Each figure with parallel ordering, and then with strict.
const HEADER: [&str; 11] = [
    "condition",
    "depth",
    "p50",
    "strict",
    "p99",
    "strict",
    "p99.9",
    "strict",
    "pages/s",
    "strict",
    "delivered%",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Case {
    pub workload: Workload,
    pub condition: Condition,
    /// The most page writes in flight. Log appends go beside them, one at a time.
    pub depth: u32,
}

impl Case {
    pub fn jobs(self, options: &Options) -> Vec<Job> {
        if self.workload == Workload::Pages {
            return self.workload.jobs_at_depth(self.depth);
        }
        let mut jobs = options.trouble.steady();
        // A shallow queue cannot carry the whole rate.
        let per_second = jobs[1].per_second.map(|rate| (rate * self.depth).div_ceil(FULL_DEPTH));
        jobs[1] = Job { depth: self.depth, per_second, ..jobs[1] };
        jobs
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
    pub outcome: Outcome,
}

#[derive(Debug, Serialize)]
pub struct Results {
    settings: String,
    pub durable: bool,
    #[serde(skip)]
    is_brief: bool,
    pub trials: Vec<Trial>,
}

impl Results {
    pub fn new(options: &Options, sweep_seconds: u64, durable: bool) -> Self {
        let (Options { rounds, seconds, size, .. }, [appends, pages]) = (options, options.trouble.rates);
        let settings = format!(
            "Medians of {rounds} rounds; one chunk of {} MiB, MTU 1500. The log's waits in us: {seconds} s of {appends} \
             appends a second beside {pages} pages times depth/{FULL_DEPTH}. Pages/s: {sweep_seconds} s flat out",
            size >> 20
        );
        Self { settings, durable, is_brief: options.brief, trials: Vec::new() }
    }

    /// Those in which the log is measured.
    pub fn cases(&self) -> BTreeSet<Case> {
        self.trials.iter().map(|trial| trial.case).filter(|case| case.workload == Workload::Steady).collect()
    }

    /// Of a case that ran.
    pub fn spread(&self, case: Case, ordering: &str, value: impl Fn(&[Figures]) -> f64) -> Spread {
        let trials = self.trials.iter().filter(|it| it.case == case && it.outcome.target == ordering);
        Spread::of(trials.map(|it| value(&it.outcome.streams))).expect("every case ran with both orderings")
    }

    fn cells(&self, case: Case) -> Vec<String> {
        let least_delivered = |ordering| self.spread(case, ordering, delivered).least;
        let waits: [fn(&[Figures]) -> f64; 3] = [|it| it[0].p50_us, |it| it[0].p99_us, |it| it[0].p999_us];
        let mut cells = vec![case.condition.to_string(), case.depth.to_string()];
        for wait in waits {
            cells.extend(ORDERINGS.map(|ordering| {
                let mark = if least_delivered(ordering) < DELIVERED { "!" } else { "" };
                format!("{:.0}{mark}", self.spread(case, ordering, wait).median)
            }));
        }
        let flat_out = Case { workload: Workload::Pages, ..case };
        cells.extend(
            ORDERINGS.map(|it| format!("{:.0}", self.spread(flat_out, it, |it| it[0].per_second).median)),
        );
        let least = ORDERINGS.map(least_delivered).into_iter().fold(1.0, f64::min);
        cells.push(((least * 1e3).floor() / 10.0).to_string());
        cells
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.cases().into_iter().map(|case| self.cells(case));
        writeln!(f, "# {}\n{}", self.settings, table(&HEADER, rows, self.is_brief))?;
        writeln!(f, "A wait marked ! does not count: a round delivered less than 98% of the rate.")?;
        f.write_str(&footer(self.durable))
    }
}
