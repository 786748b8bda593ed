//! The figures, and the table of them.

use std::collections::BTreeSet;
use std::fmt;

use comfy_table::{CellAlignment, Table, presets};
use serde::{Deserialize, Serialize};

use crate::cluster::Cpu;
use crate::target::{CEPH, LOCAL};
use crate::workload::{Stream, Workload};

/// A target that takes less of the offered rate has an easier job, so its waits do not count.
pub const DELIVERED: f64 = 0.98;

/// One stream in one run.
#[derive(Debug, Deserialize, Serialize)]
pub struct Figures {
    pub stream: Stream,
    pub requests: u64,
    pub offered_per_second: Option<u32>,
    pub per_second: f64,
    pub p50_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub max_us: f64,
}

/// One workload on one target, once.
#[derive(Debug, Deserialize, Serialize)]
pub struct Run {
    pub workload: Workload,
    pub target: String,
    /// The one that the database waits for comes first.
    pub streams: Vec<Figures>,
    /// For each request of any stream.
    pub cpu_us: Option<Cpu>,
}

impl Run {
    /// Of all streams together.
    pub fn per_second(&self) -> f64 {
        self.streams.iter().map(|it| it.per_second).sum()
    }

    /// The least share of its offered rate that any stream got.
    pub fn delivered(&self) -> f64 {
        let share = |it: &Figures| it.offered_per_second.map(|offered| it.per_second / f64::from(offered));
        self.streams.iter().filter_map(share).fold(1.0, f64::min)
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { stream, p50_us, p99_us, .. } = self.streams[0];
        let rate = self.per_second();
        write!(
            f,
            "{:7} {:8} {rate:6.0}/s, {stream} p50 {p50_us:.0} us, p99 {p99_us:.0} us",
            self.workload, self.target
        )
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Report {
    pub settings: String,
    pub durable: bool,
    pub runs: Vec<Run>,
}

type Value = Box<dyn Fn(&Run) -> Option<f64>>;

struct Row {
    label: String,
    value: Value,
}

fn rows(workload: Workload) -> Vec<Row> {
    let row = |label, value| Row { label, value };
    let jobs = workload.jobs();
    let first = jobs[0].stream;
    let mut rows = vec![
        row(format!("{first} p50, us"), Box::new(|run| Some(run.streams[0].p50_us))),
        row(format!("{first} p99, us"), Box::new(|run| Some(run.streams[0].p99_us))),
        row(format!("{first} p99.9, us"), Box::new(|run| Some(run.streams[0].p999_us))),
        row(format!("{first} max, us"), Box::new(|run| Some(run.streams[0].max_us))),
    ];
    for (at, job) in jobs.iter().enumerate() {
        rows.push(row(
            format!("{} per second", job.stream),
            Box::new(move |run| Some(run.streams[at].per_second)),
        ));
    }
    rows.push(row("nodes' CPU each, us".into(), Box::new(|run| Some(run.cpu_us?.nodes))));
    rows.push(row("gateway's CPU each, us".into(), Box::new(|run| run.cpu_us?.gateway)));
    rows
}

#[derive(Clone, Copy)]
pub struct Spread {
    pub least: f64,
    pub median: f64,
    pub most: f64,
}

impl Spread {
    pub fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let (least, most, count) = (*values.first()?, *values.last()?, values.len());
        Some(Self { least, median: values[(count - 1) / 2].midpoint(values[count / 2]), most })
    }
}

impl Report {
    /// The local file, then the others by name.
    pub fn targets(&self) -> Vec<&str> {
        let others: BTreeSet<_> =
            self.runs.iter().map(|run| &*run.target).filter(|&it| it != LOCAL).collect();
        [LOCAL].into_iter().chain(others).collect()
    }

    pub fn runs(&self, workload: Workload, target: &str) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.workload == workload && run.target == target)
    }

    fn shortfalls(&self, workload: Workload, target: &str) -> impl Iterator<Item = f64> {
        self.runs(workload, target).map(Run::delivered).filter(|&share| share < DELIVERED)
    }

    fn cells(&self, workload: Workload, row: &Row, target: &str) -> Vec<String> {
        let spread = |target| Spread::of(self.runs(workload, target).filter_map(&row.value));
        let show = |Spread { least, median, most }| format!("{median:.0} ({least:.0}-{most:.0})");
        let mut cells = vec![spread(target).map(show).unwrap_or_default()];
        if target != LOCAL {
            let short =
                [target, LOCAL].iter().any(|target| self.shortfalls(workload, target).next().is_some());
            let ratio = spread(target).zip(spread(LOCAL)).map(|(ours, local)| ours.median / local.median);
            cells.push(
                ratio.map(|ratio| format!("{ratio:.2}{}", if short { "!" } else { "" })).unwrap_or_default(),
            );
        }
        cells
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let workloads: BTreeSet<_> = self.runs.iter().map(|run| run.workload).collect();
        let all = self.targets();
        let targets = || all.iter().copied();

        let mut table = Table::new();
        let header = targets().skip(1).flat_map(|target| [target, "x local"]);
        table.load_style(presets::ASCII_MARKDOWN).set_header(["", "", LOCAL].into_iter().chain(header));
        for &workload in &workloads {
            for row in rows(workload) {
                let cells: Vec<_> = targets().flat_map(|target| self.cells(workload, &row, target)).collect();
                if cells.iter().any(|cell| !cell.is_empty()) {
                    table.add_row([workload.to_string(), row.label].into_iter().chain(cells));
                }
            }
        }
        table.column_iter_mut().skip(2).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
        writeln!(f, "\nMedians (and ranges) of {}.\n\n{table}\n", self.settings)?;

        for (workload, target) in workloads.iter().flat_map(|&it| targets().map(move |target| (it, target))) {
            if let Some(worst) = self.shortfalls(workload, target).reduce(f64::min) {
                let (rounds, percent) = (self.shortfalls(workload, target).count(), worst * 100.0);
                let what = format!("missed the offered rate in {rounds} rounds, down to {percent:.1}% of it");
                writeln!(f, "! {workload}: {target} {what}, so these waits do not count.")?;
            }
        }
        for target in targets() {
            let rate = |workload| Spread::of(self.runs(workload, target).map(Run::per_second));
            if let Some((first, pages)) = rate(Workload::First).zip(rate(Workload::Pages)) {
                writeln!(
                    f,
                    "{target} takes first writes at {:.2} of its rate of pages.",
                    first.median / pages.median
                )?;
            }
        }
        if all.contains(&CEPH) {
            writeln!(
                f,
                "Ceph may reorder overlapping writes, so any of a run's writes counted as its last."
            )?;
        }
        if !self.durable {
            writeln!(
                f,
                "! The directory is on tmpfs: NOTHING WAS DURABLE. This shows only what the software adds."
            )?;
        }
        write!(f, "After each run that wrote to a volume, every block was read back and held its last write.")
    }
}

#[cfg(test)]
#[path = "report_tests.rs"]
mod tests;
