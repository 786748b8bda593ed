//! The trials, and the table of them.

use std::collections::BTreeMap;
use std::fmt;

use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;

use super::condition::{Condition, Goal};
use super::subject::Outcome;
use crate::options::Options;
use crate::report::{DELIVERED, Figures, Spread, delivered};

const HEADER: [&str; 13] = [
    "beside",
    "target",
    "healthy_p99",
    "p99",
    "x",
    "range",
    "p99.9",
    "x",
    "max",
    "delivered%",
    "rival_MB/s",
    "alone",
    "goal",
];

/// One condition on one cluster, once.
#[derive(Debug, Serialize)]
pub struct Trial {
    pub condition: Condition,
    pub healthy: Outcome,
    pub troubled: Outcome,
    /// The condition without the measured volume's load.
    pub alone: Option<Outcome>,
}

impl Trial {
    fn log(&self) -> &Figures {
        &self.troubled.streams[0]
    }

    fn times_healthy(&self, wait: fn(&Figures) -> f64) -> f64 {
        wait(self.log()) / wait(&self.healthy.streams[0])
    }
}

/// The rounds of one condition on one cluster.
struct Row<'a>(Vec<&'a Trial>);

impl Row<'_> {
    fn spread(&self, value: impl Fn(&Trial) -> f64) -> Spread {
        Spread::of(self.0.iter().map(|trial| value(trial))).expect("a row has a trial")
    }

    fn p99_ratio(&self) -> Spread {
        self.spread(|trial| trial.times_healthy(|log| log.p99_us))
    }

    /// In the worst round.
    fn delivered(&self, run: fn(&Trial) -> &Outcome) -> f64 {
        self.spread(|trial| delivered(&run(trial).streams)).least
    }

    /// Beside the load, and alone.
    fn rival(&self) -> [Option<f64>; 2] {
        let runs: [fn(&Trial) -> Option<&Outcome>; 2] = [|it| Some(&it.troubled), |it| it.alone.as_ref()];
        runs.map(|run| Some(Spread::of(self.0.iter().filter_map(|it| run(it)?.rival_mb_per_second))?.median))
    }

    /// `None` if what it needs was not measured.
    fn meets(&self, goal: Goal) -> Option<bool> {
        let [beside, alone] = self.rival();
        Some(match goal {
            Goal::P99Within(times) => self.p99_ratio().median <= times,
            Goal::P99UnderMs(ms) => self.spread(|it| it.log().p99_us).median <= ms * 1e3,
            Goal::P999UnderMs(ms) => self.spread(|it| it.log().p999_us).median <= ms * 1e3,
            Goal::RivalKeeps(share) => beside? >= share * alone?,
            Goal::RivalMbPerSecond(speed) => beside? >= speed,
        })
    }

    fn verdict(&self) -> String {
        let goals = self.0[0].condition.goals();
        let missed = goals.iter().filter(|&&goal| self.meets(goal) == Some(false)).map(|goal| match goal {
            Goal::P99Within(_) | Goal::P99UnderMs(_) => "p99",
            Goal::P999UnderMs(_) => "p99.9",
            Goal::RivalKeeps(_) | Goal::RivalMbPerSecond(_) => "rival",
        });
        let rate = (self.delivered(|it| &it.troubled) < DELIVERED).then_some("rate");
        // A healthy run that is overloaded has a long tail, which flatters the ratio.
        let healthy_rate = (self.delivered(|it| &it.healthy) < DELIVERED).then_some("healthy-rate");
        let missed: Vec<_> = missed.chain(rate).chain(healthy_rate).collect();
        if !missed.is_empty() {
            return format!("MISSED:{}", missed.join(","));
        }
        let is_judged = !goals.is_empty() && goals.iter().all(|&goal| self.meets(goal).is_some());
        if is_judged { "met" } else { "-" }.into()
    }

    fn cells(&self) -> Vec<String> {
        let (Spread { least, median, most }, first) = (self.p99_ratio(), self.0[0]);
        let [beside, alone] = self.rival().map(|speed| speed.map_or("-".into(), |it| format!("{it:.0}")));
        vec![
            first.condition.to_string(),
            first.troubled.target.clone(),
            format!("{:.0}", self.spread(|it| it.healthy.streams[0].p99_us).median),
            format!("{:.0}", self.spread(|it| it.log().p99_us).median),
            format!("{median:.2}"),
            format!("{least:.1}-{most:.1}"),
            format!("{:.0}", self.spread(|it| it.log().p999_us).median),
            format!("{:.1}", self.spread(|it| it.times_healthy(|log| log.p999_us)).median),
            format!("{:.0}", self.spread(|it| it.log().max_us).most),
            // Rounded down, so that a near miss of the offered rate never reads as a hit.
            format!("{}", (self.delivered(|it| &it.troubled) * 1e3).floor() / 10.0),
            beside,
            alone,
            self.verdict(),
        ]
    }
}

#[derive(Debug, Serialize)]
pub struct Results {
    settings: String,
    durable: bool,
    #[serde(skip)]
    is_brief: bool,
    pub trials: Vec<Trial>,
}

impl Results {
    pub fn new(options: &Options, durable: bool) -> Self {
        let [appends, pages] = options.trouble.rates;
        let settings = format!("{}; {appends} appends and {pages} pages a second", options.describe());
        Self { settings, durable, is_brief: options.brief, trials: Vec::new() }
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for trial in &self.trials {
            rows.entry((trial.condition, &trial.troubled.target)).or_default().push(trial);
        }
        let rows = rows.into_values().map(|trials| Row(trials).cells());
        writeln!(f, "# {}\n{}", self.settings, table(&HEADER, rows, self.is_brief))?;
        writeln!(
            f,
            "The log's waits in us, and x its healthy ones: medians, but the worst max and delivery."
        )?;
        f.write_str(&footer(self.durable))
    }
}

/// Its first two columns are labels. A brief one has only a space between its cells.
pub fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>, is_brief: bool) -> String {
    if is_brief {
        return rows.fold(header.join(" "), |text, row| text + "\n" + &row.join(" "));
    }
    let mut table = Table::new();
    table.load_style(presets::ASCII_MARKDOWN).set_header(header).add_rows(rows);
    table.column_iter_mut().skip(2).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.to_string()
}

pub fn footer(durable: bool) -> String {
    let warning = if durable { "" } else { "! The directory is in memory: NOTHING WAS DURABLE.\n" };
    format!("{warning}After each run, every block was read back and held its last write.")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::workload::Stream;

    /// A second in which 100 appends were due.
    fn outcome(appends: usize, wait_ms: u64, rival_mb_per_second: Option<f64>) -> Outcome {
        let waits = vec![Duration::from_millis(wait_ms); appends];
        let log = Figures::of_waits(Stream::Log, waits, 0, Some(100), Duration::from_secs(1)).unwrap();
        Outcome { streams: vec![log], rival_mb_per_second, ..Outcome::default() }
    }

    #[test]
    fn a_goal_is_met_only_at_the_offered_rate_and_with_the_neighbours_share() {
        let verdict = |healthy_appends, troubled, alone: Option<f64>| {
            let (healthy, alone) =
                (outcome(healthy_appends, 1, None), alone.map(|it| outcome(1, 1, Some(it))));
            Row(vec![&Trial { condition: Condition::LargeReads, healthy, troubled, alone }]).verdict()
        };
        assert_eq!(verdict(100, outcome(98, 2, Some(400.0)), Some(900.0)), "met");
        assert_eq!(verdict(100, outcome(98, 2, Some(400.0)), None), "-");
        assert_eq!(verdict(100, outcome(97, 2, Some(400.0)), Some(900.0)), "MISSED:rate");
        assert_eq!(verdict(97, outcome(98, 2, Some(400.0)), Some(900.0)), "MISSED:healthy-rate");
        assert_eq!(verdict(100, outcome(98, 3, Some(200.0)), Some(900.0)), "MISSED:p99,rival");
    }
}
