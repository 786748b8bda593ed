//! The figures, and the table of them.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use comfy_table::{CellAlignment, Table, presets};
use serde::{Deserialize, Serialize};

use crate::cluster::Cpu;
use crate::target::{CEPH, ENCRYPTED, FLOOR, LOCAL, MOUNT, NEW, PARVOL, TLS, VM};
use crate::windows::Windows;
use crate::workload::{Stream, Workload};

/// A target that takes less of the offered rate has an easier job, so its waits do not count.
pub const DELIVERED: f64 = 0.98;

/// One stream in one run.
#[derive(Debug, Deserialize, Serialize)]
pub struct Figures {
    pub stream: Stream,
    pub requests: u64,
    #[serde(default)]
    pub bytes: u64,
    pub offered_per_second: Option<u32>,
    pub per_second: f64,
    pub p50_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub max_us: f64,
    pub windows: Option<Windows>,
}

impl Figures {
    /// Of requests that were timed here and not by fio. `offered` is how many were due, unless it ran flat out.
    pub fn of_waits(
        stream: Stream,
        mut waits: Vec<Duration>,
        bytes: u64,
        offered: Option<usize>,
        length: Duration,
    ) -> Result<Self> {
        ensure!(!waits.is_empty(), "no request of the {stream} was answered");
        waits.sort_unstable();
        let quantile_us =
            |per_mille: usize| waits[(waits.len() * per_mille).div_ceil(1000) - 1].as_secs_f64() * 1e6;
        let per_second = |count: usize| count as f64 / length.as_secs_f64();
        Ok(Self {
            stream,
            requests: waits.len() as u64,
            bytes,
            // Rounded down, so that a target that took every write has delivered all of it.
            offered_per_second: offered.map(|count| per_second(count) as u32),
            per_second: per_second(waits.len()),
            p50_us: quantile_us(500),
            p99_us: quantile_us(990),
            p999_us: quantile_us(999),
            max_us: quantile_us(1000),
            windows: None,
        })
    }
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
    /// The bytes that a node wrote to its disk for each byte that it was given to store.
    pub write_amplification: Option<f64>,
    /// Whether it began although the disk had not calmed down, or the local file was slow in the same turns.
    #[serde(default)]
    pub disk_was_slow: bool,
    /// Whether a later run took its place for that reason.
    #[serde(default)]
    pub was_repeated: bool,
    /// Names the targets that took turns with each other.
    #[serde(default)]
    pub group: usize,
}

impl Run {
    pub fn new(workload: Workload, target: &str, streams: Vec<Figures>) -> Self {
        Self {
            workload,
            target: target.into(),
            streams,
            cpu_us: None,
            write_amplification: None,
            disk_was_slow: false,
            was_repeated: false,
            group: 0,
        }
    }

    /// Of all streams together.
    pub fn per_second(&self) -> f64 {
        self.streams.iter().map(|it| it.per_second).sum()
    }

    pub fn delivered(&self) -> f64 {
        delivered(&self.streams)
    }
}

/// The least share of its offered rate that any stream got.
pub fn delivered(streams: &[Figures]) -> f64 {
    let share = |it: &Figures| it.offered_per_second.map(|offered| it.per_second / f64::from(offered));
    streams.iter().filter_map(share).fold(1.0, f64::min)
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { stream, p50_us, p99_us, .. } = self.streams[0];
        let rate = self.per_second();
        write!(
            f,
            "{:7} {:15} {rate:6.0}/s, {stream} p50 {p50_us:.0} us, p99 {p99_us:.0} us",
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
    decimals: usize,
    has_ratios: bool,
}

fn rows(workload: Workload) -> Vec<Row> {
    let row = |label, value| Row { label, value, decimals: 0, has_ratios: true };
    let quotient =
        |label: &str, decimals, value| Row { label: label.into(), value, decimals, has_ratios: false };
    let streams = workload.streams();
    let first = streams[0];
    let mut rows = vec![
        row(format!("{first} p50, us"), Box::new(|run| Some(run.streams[0].p50_us))),
        row(format!("{first} p99, us"), Box::new(|run| Some(run.streams[0].p99_us))),
        row(format!("{first} p99.9, us"), Box::new(|run| Some(run.streams[0].p999_us))),
        row(format!("{first} max, us"), Box::new(|run| Some(run.streams[0].max_us))),
    ];
    for (at, stream) in streams.iter().enumerate() {
        rows.push(row(format!("{stream} per second"), Box::new(move |run| Some(run.streams[at].per_second))));
    }
    if workload.is_paced() {
        // Rounded down, so that a near miss of the offered rate never reads as a hit.
        rows.push(quotient("delivered, %", 1, Box::new(|run| Some((run.delivered() * 1e3).floor() / 10.0))));
    }
    let of_windows = |value: fn(&Windows) -> f64| -> Value {
        Box::new(move |run| run.streams[0].windows.as_ref().map(value))
    };
    rows.extend([
        row("median window's p99, us".into(), of_windows(|it| it.median_p99_us)),
        row("worst window's p99, us".into(), of_windows(|it| it.worst_p99_us)),
        quotient("worst over median window", 2, of_windows(|it| it.worst_p99_us / it.median_p99_us)),
        row("slowest window, per second".into(), of_windows(|it| it.least_per_second)),
        quotient("disk bytes per byte stored", 2, Box::new(|run| run.write_amplification)),
    ]);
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
    /// The local file and the floor, then the others by name.
    pub fn targets(&self) -> Vec<&str> {
        let key = |target| (target != LOCAL, target != FLOOR, target);
        let sorted: BTreeSet<_> = self.runs.iter().map(|run| key(run.target.as_str())).collect();
        sorted.into_iter().map(|(.., target)| target).collect()
    }

    /// What a target's ratios are to: the local file, the floor, and the cluster that it is a variant of.
    fn references(&self, target: &str) -> Vec<&str> {
        let first = target.strip_prefix(PARVOL).and_then(|rest| rest.strip_prefix('-')).and_then(|rest| {
            let shape = rest.strip_prefix(|it| matches!(it, '2'..='9'))?;
            Some(format!("{PARVOL}-1{shape}"))
        });
        let simpler = || [NEW, ENCRYPTED, TLS, VM].into_iter().find_map(|suffix| target.strip_suffix(suffix));
        let variant_of = first.as_deref().or_else(simpler);
        let earlier = self.targets().into_iter().take_while(|&other| other != target);
        earlier.filter(|&other| other == LOCAL || other == FLOOR || Some(other) == variant_of).collect()
    }

    pub fn runs(&self, workload: Workload, target: &str) -> impl Iterator<Item = &Run> {
        self.runs
            .iter()
            .filter(move |run| run.workload == workload && run.target == target && !run.was_repeated)
    }

    /// Of the medians. It is to those of the reference's runs that took turns with the target, if any did.
    pub fn ratio(
        &self,
        workload: Workload,
        [target, reference]: [&str; 2],
        value: impl Fn(&Run) -> Option<f64>,
    ) -> Option<f64> {
        let group = self.runs(workload, target).next()?.group;
        let theirs = || self.runs(workload, reference);
        let beside = Spread::of(theirs().filter(|run| run.group == group).filter_map(&value));
        let theirs = beside.or_else(|| Spread::of(theirs().filter_map(&value)))?;
        Some(Spread::of(self.runs(workload, target).filter_map(&value))?.median / theirs.median)
    }

    /// A line for each run on a slow disk.
    pub fn slow_runs(&self) -> impl Iterator<Item = String> {
        self.runs.iter().filter(|run| run.disk_was_slow).map(|run| {
            let Run { workload, target, streams, was_repeated, .. } = run;
            let fate = if *was_repeated { "was repeated" } else { "counts" };
            format!("! {workload} {target}: p99 {:.0} on a slow disk; it {fate}.", streams[0].p99_us)
        })
    }

    fn shortfalls(&self, workload: Workload, target: &str) -> impl Iterator<Item = f64> {
        self.runs(workload, target).map(Run::delivered).filter(|&share| share < DELIVERED)
    }

    fn cells(&self, workload: Workload, row: &Row, target: &str) -> Vec<String> {
        let spread = |target| Spread::of(self.runs(workload, target).filter_map(&row.value));
        let decimals = row.decimals;
        let show = |Spread { least, median, most }| match self.runs(workload, target).count() {
            1 => format!("{median:.decimals$}"),
            _ => format!("{median:.decimals$} ({least:.decimals$}-{most:.decimals$})"),
        };
        let ratio = |reference| {
            let ratio = self.ratio(workload, [target, reference], &row.value).filter(|_| row.has_ratios)?;
            let short = [target, reference].iter().any(|it| self.shortfalls(workload, it).next().is_some());
            Some(format!("{ratio:.2}{}", if short { "!" } else { "" }))
        };
        let ratios = self.references(target).into_iter().map(ratio);
        [spread(target).map(show)].into_iter().chain(ratios).map(Option::unwrap_or_default).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let workloads: BTreeSet<_> = self.runs.iter().map(|run| run.workload).collect();
        let all = self.targets();
        let targets = || all.iter().copied();

        let mut table = Table::new();
        let mut header = vec![String::new(); 2];
        for target in targets() {
            header.push(target.into());
            header.extend(self.references(target).iter().map(|reference| format!("x {reference}")));
        }
        table.load_style(presets::ASCII_MARKDOWN).set_header(header);
        for &workload in &workloads {
            for row in rows(workload) {
                let cells: Vec<_> = targets().flat_map(|target| self.cells(workload, &row, target)).collect();
                if cells.iter().any(|cell| !cell.is_empty()) {
                    table.add_row([workload.to_string(), row.label].into_iter().chain(cells));
                }
            }
        }
        table.column_iter_mut().skip(2).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
        writeln!(f, "\nMedians (lowest-highest round) of {}.\n\n{table}\n", self.settings)?;

        for (workload, target) in workloads.iter().flat_map(|&it| targets().map(move |target| (it, target))) {
            if let Some(worst) = self.shortfalls(workload, target).reduce(f64::min) {
                let (rounds, percent) = (self.shortfalls(workload, target).count(), worst * 100.0);
                let what = format!("missed the offered rate in {rounds} rounds, down to {percent:.1}% of it");
                writeln!(f, "! {workload}: {target} {what}, so these waits do not count.")?;
            }
        }
        self.slow_runs().try_for_each(|line| writeln!(f, "{line}"))?;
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
        if all.iter().any(|&it| it == CEPH || it.contains(MOUNT)) {
            writeln!(
                f,
                "Ceph and a file may reorder overlapping pages, so any of a round's counted as their last."
            )?;
        }
        if !self.durable {
            writeln!(f, "! The disks are in memory: NOTHING WAS DURABLE.")?;
        }
        write!(
            f,
            "After each round that wrote to a volume, every block was read back and held its last write."
        )
    }
}

#[cfg(test)]
#[path = "report_tests.rs"]
mod tests;
