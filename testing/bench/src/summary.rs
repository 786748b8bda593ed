//! A report in a line for each workload and target: short enough to paste, and enough to draw from.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use clap::ValueEnum;

use crate::report::{Report, Run, Spread};
use crate::target::LOCAL;
use crate::workload::Workload;

const HEADER: &str = "workload target per_s delivered% p50_us p99 worst_p99 p99.9 max cpu_us range x_local";

/// The figure by which a workload is judged.
#[derive(Clone, Copy)]
pub enum Headline {
    Rate,
    P50,
    P99,
}

impl Headline {
    pub fn of(workload: Workload) -> Self {
        match workload {
            Workload::Commit
            | Workload::Steady
            | Workload::Busy
            | Workload::SmallPages
            | Workload::LargeAppends
            | Workload::DeepLog
            | Workload::TwoLogs
            | Workload::StripedLog
            | Workload::PoissonLog
            | Workload::EagerLog
            | Workload::Postgresql
            | Workload::Mariadb => Self::P99,
            Workload::Pages
            | Workload::Uniform
            | Workload::First
            | Workload::LargeWrites
            | Workload::LargeReads => Self::Rate,
            Workload::Read => Self::P50,
        }
    }
}

/// Medians of the rounds, except where a field says otherwise.
pub struct Line {
    pub workload: Workload,
    pub target: String,
    per_second: f64,
    /// In the worst round.
    pub delivered: f64,
    p50_us: f64,
    p99_us: f64,
    worst_p99_us: f64,
    p999_us: f64,
    /// Of all rounds.
    max_us: f64,
    /// The nodes' and the gateway's, as far as they are known.
    cpu_us: String,
    /// Of the headline.
    range: (f64, f64),
    /// Of the headline, or a dash.
    to_local: String,
}

impl Line {
    fn of(report: &Report, workload: Workload, target: &str) -> Option<Self> {
        let spread = |value: fn(&Run) -> f64| Spread::of(report.runs(workload, target).map(value));
        let (rate, p50) = (spread(Run::per_second)?, spread(|run| run.streams[0].p50_us)?);
        let p99 = spread(|run| run.streams[0].p99_us)?;
        let figure: fn(&Run) -> f64 = match Headline::of(workload) {
            Headline::Rate => Run::per_second,
            Headline::P50 => |run| run.streams[0].p50_us,
            Headline::P99 => |run| run.streams[0].p99_us,
        };
        let headline = spread(figure)?;
        let to_local =
            report.ratio(workload, [target, LOCAL], |run| Some(figure(run))).filter(|_| target != LOCAL);
        let cpu = || report.runs(workload, target).filter_map(|run| run.cpu_us);
        let parts = [Spread::of(cpu().map(|it| it.nodes)), Spread::of(cpu().filter_map(|it| it.gateway))];
        let parts: Vec<_> = parts.iter().flatten().map(|it| format!("{:.0}", it.median)).collect();
        Some(Self {
            workload,
            target: target.into(),
            per_second: rate.median,
            delivered: spread(Run::delivered)?.least,
            p50_us: p50.median,
            p99_us: p99.median,
            worst_p99_us: p99.most,
            p999_us: spread(|run| run.streams[0].p999_us)?.median,
            max_us: spread(|run| run.streams[0].max_us)?.most,
            cpu_us: if parts.is_empty() { "-".into() } else { parts.join("+") },
            range: (headline.least, headline.most),
            to_local: to_local.map_or("-".into(), |ratio| format!("{ratio:.2}")),
        })
    }

    pub fn headline(&self) -> Spread {
        let median = match Headline::of(self.workload) {
            Headline::Rate => self.per_second,
            Headline::P50 => self.p50_us,
            Headline::P99 => self.p99_us,
        };
        Spread { least: self.range.0, median, most: self.range.1 }
    }

    fn parse(workload: Workload, words: &[&str]) -> Result<Self> {
        let &[target, rate, percent, p50, p99, worst_p99, p999, max, cpu, range, ref to_local @ ..] = words
        else {
            bail!("a line has these fields: {HEADER}");
        };
        let (least, most) = range.split_once('-').context("a range is written like 80-120")?;
        Ok(Self {
            workload,
            target: target.into(),
            per_second: rate.parse()?,
            delivered: percent.parse::<f64>()? / 100.0,
            p50_us: p50.parse()?,
            p99_us: p99.parse()?,
            worst_p99_us: worst_p99.parse()?,
            p999_us: p999.parse()?,
            max_us: max.parse()?,
            cpu_us: cpu.into(),
            range: (least.parse()?, most.parse()?),
            to_local: to_local.first().unwrap_or(&"-").to_string(),
        })
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, target, per_second, p50_us, p99_us, worst_p99_us, p999_us, max_us, .. } = self;
        // Rounded down, so that a near miss of the offered rate never reads as a hit.
        let percent = (self.delivered * 1e3).floor() / 10.0;
        write!(
            f,
            "{workload} {target} {per_second:.0} {percent} {p50_us:.0} {p99_us:.0} {worst_p99_us:.0} "
        )?;
        write!(
            f,
            "{p999_us:.0} {max_us:.0} {} {:.0}-{:.0} {}",
            self.cpu_us, self.range.0, self.range.1, self.to_local
        )
    }
}

pub struct Summary {
    pub settings: String,
    pub lines: Vec<Line>,
}

impl From<&Report> for Summary {
    fn from(report: &Report) -> Self {
        let targets = report.targets();
        let workloads: BTreeSet<_> = report.runs.iter().map(|run| run.workload).collect();
        let lines_of = |&workload| targets.iter().filter_map(move |it| Line::of(report, workload, it));
        let place = if report.durable { "" } else { "; in memory: NOT DURABLE" };
        Self {
            settings: format!("{}{place}", report.settings),
            lines: workloads.iter().flat_map(lines_of).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "# {}\n{HEADER}", self.settings)?;
        self.lines.iter().try_for_each(|line| write!(f, "\n{line}"))
    }
}

/// From a report in JSON, or from lines among other output. The first `#` line gives the settings.
impl FromStr for Summary {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.starts_with('{') {
            return Ok(Self::from(&serde_json::from_str::<Report>(text)?));
        }
        let mut lines = Vec::new();
        for line in text.lines() {
            let words: Vec<_> = line.split_whitespace().collect();
            if let Some(Ok(workload)) = words.first().map(|word| Workload::from_str(word, false)) {
                lines.push(Line::parse(workload, &words[1..]).map_err(|error| anyhow!("{line:?}: {error}"))?);
            }
        }
        ensure!(!lines.is_empty(), "no line begins with a workload");
        let settings = text.lines().find_map(|line| line.strip_prefix("# ")).unwrap_or_default();
        Ok(Self { settings: settings.into(), lines })
    }
}
